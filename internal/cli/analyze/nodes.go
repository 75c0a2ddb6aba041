package analyze

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"time"

	"splay/internal/cli/smilog"
)

// Two loggers on one node, of which the second starts before the first stops, write rows that two nodes of one job
// could have written as well. To take them for two nodes doubles the draw, and to take two nodes for one halves it.
// So files that look like that are refused until the user says which they are.

// staggered is further apart than the loggers of several nodes that were started together begin and end.
const staggered = 5 * time.Second

// rotationSuffix is what a rotation adds to a file's name.
var rotationSuffix = regexp.MustCompile(`(\.\d+|-\d{8}[\d-]*|\.old|\.bak)$`)

// joinNodesFiles returns one source for each node.
func joinNodesFiles(sources []Source) ([]Source, error) {
	var unstated []Source
	var names []string
	stated := map[string][]Source{}
	for _, s := range sources {
		if s.Node == "" {
			unstated = append(unstated, s)
			continue
		}
		if stated[s.Node] == nil {
			names = append(names, s.Node)
		}
		stated[s.Node] = append(stated[s.Node], s)
	}
	nodes := joinRotated(unstated)
	if err := checkUnambiguous(nodes); err != nil {
		return nil, err
	}
	for _, name := range names {
		node, err := joinStated(stated[name])
		if err != nil {
			return nil, fmt.Errorf("--node %s: %w", name, err)
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}

// joinStated joins the files that the user gives for one node. Where they overlap, the earlier one's readings count.
func joinStated(files []Source) (Source, error) {
	slices.SortStableFunc(files, func(a, b Source) int {
		aFirst, _ := a.times()
		bFirst, _ := b.times()
		return cmp.Compare(aFirst, bFirst)
	})
	for _, later := range files[1:] {
		switch {
		case files[0].Undated || later.Undated:
			return Source{}, fmt.Errorf("%s and %s cannot be put in order without dates; join them with cat", files[0].Name, later.Name)
		case !files[0].hasGPUsOf(later) || files[0].hasOtherCardsThan(later):
			return Source{}, fmt.Errorf("%s and %s do not have the same GPUs", files[0].Name, later.Name)
		}
	}
	return files[0].continuedBy(files[1:]), nil
}

// checkUnambiguous refuses two sources that may be one node's files as well as two nodes'.
func checkUnambiguous(sources []Source) error {
	firsts, lasts := make([]time.Duration, len(sources)), make([]time.Duration, len(sources))
	for i, s := range sources {
		firsts[i], lasts[i] = s.times()
	}
	finder := twinFinder{sources: sources, tracks: map[int][]*track{}}
	for i, before := range sources {
		for j, after := range sources {
			if i < j && finder.twins(i, j) {
				return ambiguous("%[2]s has the rhythm and the draws of %[1]s, and no uuids tell their cards apart", before, after)
			}
			if firsts[i] < firsts[j] && before.readsSensorOf(after) {
				return ambiguous("%[2]s has the very readings of %[1]s, as a second logger on one node would", before, after)
			}
			overlap := lasts[i] - firsts[j]
			if firsts[j] <= firsts[i] || lasts[j] <= lasts[i] || overlap < -longestRotation {
				continue
			}
			shorter := min(lasts[i]-firsts[i], lasts[j]-firsts[j])
			seam := overlap <= min(longestRotation, shorter/4) || shorter <= time.Second
			apart := firsts[j] > firsts[i]+staggered && lasts[j] > lasts[i]+staggered
			if (seam || apart && before.namedLike(after)) && before.hasGPUsOf(after) && !before.hasOtherCardsThan(after) {
				return ambiguous("%[2]s begins as %[1]s ends, so they may be one node's log or two nodes'", before, after)
			}
		}
	}
	return nil
}

// ambiguous returns the refusal of two sources. why has the first's name as its first operand, and the other's as its second.
func ambiguous(why string, one, other Source) error {
	const advice = "; if they are one node's, give --node NAME=%[1]s,%[2]s, and if each file is a node of its own, give --separate"
	return fmt.Errorf(why+advice, one.Name, other.Name)
}

// readsSensorOf reports whether a source that begins later has, for some GPU, the same exact values at about the same times.
// Two cards never agree in their noise.
func (s Source) readsSensorOf(later Source) bool {
	return s.hasGPUsOf(later) && !s.hasOtherCardsThan(later) &&
		slices.ContainsFunc(later.GPUs, func(gpu smilog.GPU) bool { return sameReadings(s.GPUs[s.find(gpu)].Samples, gpu.Samples) })
}

func sameReadings(earlier, later []smilog.Sample) bool {
	const enoughValues, mostSamples, spareMisses = 48, 1000, 3
	var values []float64
	misses := 0
	for i, sample := range later[:min(len(later), mostSamples)] {
		at := firstFrom(earlier, sample.At)
		switch {
		case at < len(earlier) && earlier[at].At == sample.At: // one collector's round, since two loggers keep their own times
			misses++
		case !slices.ContainsFunc(earlier[max(at-1, 0):min(at+1, len(earlier))], func(near smilog.Sample) bool { return near.Watts == sample.Watts }):
			misses++
		case !slices.Contains(values, sample.Watts):
			values = append(values, sample.Watts)
		}
		if misses > spareMisses+i/10 || len(values) == enoughValues {
			break
		}
	}
	return len(values) == enoughValues
}

// namedLike reports whether two sources with the same GPUs name one host, or have one name but for a rotation's suffix.
func (s Source) namedLike(other Source) bool {
	return s.GPUs[0].Node != "" && !s.Joined || rotationSuffix.ReplaceAllString(s.Name, "") == rotationSuffix.ReplaceAllString(other.Name, "")
}

// hasOtherCardsThan reports whether uuids prove that a source with the same GPUs is of another node.
func (s Source) hasOtherCardsThan(other Source) bool {
	return !slices.ContainsFunc(other.GPUs, func(gpu smilog.GPU) bool {
		own := s.GPUs[s.find(gpu)].UUID
		return own == "" || gpu.UUID == "" || own == gpu.UUID
	})
}
