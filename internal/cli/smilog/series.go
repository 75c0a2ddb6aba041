package smilog

import (
	"cmp"
	"fmt"
	"slices"
)

// labels are those of one of Prometheus's series. dcgm-exporter gives gpu, UUID and Hostname, and Prometheus adds instance.
//
// One card may have many series. A new one begins whenever its pod or job changes, and each of its MIG instances
// repeats the whole card's draw. So series are joined by their card, and of its readings at one instant only the first counts.
type labels map[string]string

func (l labels) metric() string { return l["__name__"] }

// isPower reports whether the series is of a draw. One that a function has made has no name, and is taken on trust.
func (l labels) isPower(chosen []string) bool {
	if len(chosen) > 0 {
		return slices.Contains(chosen, l.metric())
	}
	return l.metric() == "" || headingOf(l.metric()).isPower()
}

func notPower(metric string) error {
	return fmt.Errorf("%.80q is not known to be a GPU's power; ask for %s, or name the metric with --column", metric, dcgmPower)
}

// bestMetric returns the name of the quickest sensor among those of some series.
func bestMetric(names []string) string {
	return slices.MaxFunc(names, func(a, b string) int {
		return cmp.Or(cmp.Compare(headingOf(a).rank(), headingOf(b).rank()), cmp.Compare(a, b))
	})
}

// seriesLayout returns the layout of a log in which each column, or each series, names its own card.
func seriesLayout(metric string) *layout {
	l := &layout{date: -1, gpu: -1, host: -1, unique: -1, place: -1, series: true}
	if metric == "" {
		l.note = "the series do not name their metric, and were taken to be each GPU's watts"
	}
	return l
}

// cardNames gives each card one name, and no two cards the same.
type cardNames struct {
	byUUID map[string]power
	owners map[string]string // the uuid or the instance that has each name
}

func newCardNames() *cardNames { return &cardNames{map[string]power{}, map[string]string{}} }

// of returns the card whose draw a series is.
func (c *cardNames) of(l labels) (power, error) {
	uuid := cmp.Or(l["UUID"], l["uuid"])
	if known, ok := c.byUUID[uuid]; ok {
		return known, nil
	}
	index, owner := cmp.Or(l["gpu"], uuid), cmp.Or(uuid, l["instance"])
	if index == "" {
		return power{}, fmt.Errorf("a series has no label gpu or UUID; ask for %s itself, and not for a sum or a mean over GPUs", dcgmPower)
	}
	// Exporters in containers may all have one host name.
	node := cmp.Or(l["Hostname"], l["hostname"], l["instance"])
	if other, taken := c.owners[cardName(node, index)]; taken && other != owner {
		node = cmp.Or(l["instance"], uuid)
	}
	p := power{heading: l.metric(), gpu: cardName(node, index), node: node, uuid: uuid}
	c.owners[p.gpu] = owner
	if uuid != "" {
		c.byUUID[uuid] = p
	}
	return p, nil
}

func cardName(node, index string) string {
	if node == "" {
		return index
	}
	return node + ":" + index
}
