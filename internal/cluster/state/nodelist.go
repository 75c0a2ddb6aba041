package state

import (
	"cmp"
	"errors"
	"slices"

	"splay/internal/base/site"
)

// Limits on each of a job's two lists of nodes.
const (
	MaxListBytes = 16 << 10
	MaxListed    = 4096
)

// namesIn returns the names in a list, in order and once each.
func namesIn(field, list string) (names []string, refusal *Refusal) {
	if list == "" {
		return nil, nil
	}
	if refusal := checkText(field, list, MaxListBytes); refusal != nil {
		return nil, refusal
	}
	for _, pattern := range site.SplitNames(list) {
		// A longer one would be costly to expand.
		if len(pattern) > MaxNameBytes && len(firstNumber.ReplaceAllString(pattern, "$1")) > MaxNameBytes {
			return nil, refuse(Invalid, "%s: %.40q is longer than a name's limit of %d bytes", field, pattern, MaxNameBytes)
		}
		more, err := site.ExpandName(pattern, MaxListed-len(names))
		if errors.Is(err, site.ErrTooMany) {
			return nil, refuse(Invalid, "%s: names over %d nodes", field, MaxListed)
		}
		if err != nil {
			return nil, refuse(Invalid, "%s: %v", field, err)
		}
		names = append(names, more...)
	}
	if len(names) == 0 {
		return nil, refuse(Invalid, "%s: %.40q names no node", field, list)
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

func (s *Spec) checkLists() *Refusal {
	included, wrong := namesIn("nodelist", s.NodeList)
	excluded, alsoWrong := namesIn("exclude", s.Exclude)
	for _, name := range included {
		if _, both := slices.BinarySearch(excluded, name); both {
			return refuse(Invalid, "nodelist and exclude: %q is in both", name)
		}
	}
	return first(wrong, alsoWrong)
}

// Listed returns how many nodes a demand's two lists name.
func (d Demand) Listed() int {
	included, _ := namesIn("", d.NodeList)
	excluded, _ := namesIn("", d.Exclude)
	return len(included) + len(excluded)
}

// NodesIn returns the nodes in one of a job's lists, in order of name, and a name there that no node has, or "".
func (s *State) NodesIn(list string) (nodes []*Node, unknown string) {
	names, _ := namesIn("", list)
	for _, name := range names {
		if node := s.NodeByName(name); node != nil {
			nodes = append(nodes, node)
		} else if unknown == "" {
			unknown = name
		}
	}
	return nodes, unknown
}

// misnamed refuses a submission that names a node which the site lacks. A node may still be removed while the job waits.
func (s *State) misnamed(spec *Spec) *Refusal {
	if _, name := s.NodesIn(spec.NodeList); name != "" {
		return refuse(NeverFits, "nodelist: there is no node %q", name)
	}
	if _, name := s.NodesIn(spec.Exclude); name != "" {
		return refuse(NeverFits, "exclude: there is no node %q", name)
	}
	return nil
}

// asListed reports whether pieces on distinct nodes obey a job's lists. As in Slurm, a job
// takes only nodes of its NodeList if that is long enough, and otherwise all of them and some others.
func (s *State) asListed(pieces []Piece, d Demand) bool {
	among := func(names []string) (count int) {
		for _, piece := range pieces {
			if _, found := slices.BinarySearch(names, s.Node(piece.Node).Name); found {
				count++
			}
		}
		return count
	}
	if d.NodeList == "" && d.Exclude == "" {
		return true
	}
	included, _ := namesIn("", d.NodeList)
	excluded, _ := namesIn("", d.Exclude)
	return among(excluded) == 0 && among(included) == min(len(included), len(pieces))
}

// unfitList refuses a job that the site could take but for its NodeList.
func (s *State) unfitList(d Demand) *Refusal {
	listed, unknown := s.NodesIn(d.NodeList)
	if unknown != "" {
		return refuse(NeverFits, "nodelist: there is no node %q", unknown)
	}
	for _, node := range listed {
		switch {
		case node.Mode != site.Schedule && !node.Lent():
			return refuse(NeverFits, "nodelist: node %s takes no jobs from splay's queue", node.Name)
		case !d.Allows(node.ModelName()):
			return refuse(NeverFits, "nodelist: node %s has %s, and not the model %q", node.Name, node.ModelName(), d.Model)
		case !d.RunsOn(node.Resources):
			return refuse(NeverFits, "nodelist: the job needs %v on each node, and node %s reports %s", d.Request, node.Name, cmp.Or(node.Resources.String(), "nothing"))
		}
	}
	advice := "a job has one model, in equal parts"
	if d.Shape != Even || d.Within != NoTier {
		advice = "with --split, --within or --segment it takes no others"
	}
	return refuse(NeverFits, "nodelist: the job does not fit those nodes, which are %s; %s", describeKinds(d.kindsOf(listed)), advice)
}
