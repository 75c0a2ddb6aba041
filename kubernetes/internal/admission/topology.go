package admission

import (
	"strings"

	corev1 "k8s.io/api/core/v1"
)

// topology is where Kueue's topology-aware scheduling has put a set of pods.
type topology struct {
	// Levels are the labels whose values tell one domain of nodes from another.
	Levels []string `json:"levels"`
	Slices []struct {
		Domains int           `json:"domainCount"`
		Values  []levelValues `json:"valuesPerLevel"`
		Pods    struct {
			Universal  int   `json:"universal"`
			Individual []int `json:"individual"`
		} `json:"podCounts"`
	} `json:"slices"`
}

// levelValues are one label's values in the domains of a slice.
type levelValues struct {
	Universal  string `json:"universal"`
	Individual struct {
		Prefix string   `json:"prefix"`
		Roots  []string `json:"roots"`
		Suffix string   `json:"suffix"`
	} `json:"individual"`
}

func (v *levelValues) of(domain int) string {
	if own := &v.Individual; domain < len(own.Roots) {
		return own.Prefix + own.Roots[domain] + own.Suffix
	}
	return v.Universal
}

// pods returns how many pods each domain gets, by [topology.domainOf].
func (t *topology) pods() map[string]int {
	pods := map[string]int{}
	for _, slice := range t.Slices {
		for domain := range slice.Domains {
			var values []string
			for i := range slice.Values {
				values = append(values, slice.Values[i].of(domain))
			}
			count := slice.Pods.Universal
			if domain < len(slice.Pods.Individual) {
				count = slice.Pods.Individual[domain]
			}
			pods[strings.Join(values, ",")] += count
		}
	}
	return pods
}

func (t *topology) domainOf(node *corev1.Node) string {
	var values []string
	for _, level := range t.Levels {
		values = append(values, node.Labels[level])
	}
	return strings.Join(values, ",")
}
