package analyze

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"splay/internal/cli/smilog"
)

// longestRotation is the longest that logging stops between two files of one log.
const longestRotation = time.Minute

// joinRotated makes one source of the files that continue each other, whose GPUs would otherwise count once for each file.
// Nodes often rotate their logs at the same time, and then only the files' names tell which goes with which.
func joinRotated(sources []Source) (joined []Source) {
	type link struct {
		before, after, alike int
		gap                  time.Duration
	}
	sources = withoutCopies(sources)
	firsts, lasts := make([]time.Duration, len(sources)), make([]time.Duration, len(sources))
	for i, s := range sources {
		firsts[i], lasts[i] = s.times()
	}
	var links []link
	for i, before := range sources {
		for j, after := range sources {
			// A rotation may cut a round of readings in two, or repeat one.
			gap := firsts[j] - lasts[i]
			switch {
			case gap > longestRotation || firsts[j] <= firsts[i] || !before.hasGPUsOf(after):
			case lasts[j] > lasts[i] && before.hasCardsOf(after):
				links = append(links, link{i, j, math.MaxInt, gap})
			case gap > -time.Second && firsts[j] > firsts[i]+time.Second:
				links = append(links, link{i, j, likeness(before.Name, after.Name), gap})
			}
		}
	}
	slices.SortStableFunc(links, func(a, b link) int { return cmp.Or(cmp.Compare(b.alike, a.alike), cmp.Compare(a.gap, b.gap)) })
	// A short file is not passed over for the one after it, though that one's name may be more alike.
	matched, soonest := make([]bool, len(sources)), slices.Repeat([]time.Duration{math.MaxInt64}, len(sources))
	for _, l := range links {
		if !matched[l.after] {
			matched[l.after], soonest[l.before] = true, min(soonest[l.before], lasts[l.after])
		}
	}
	links = slices.DeleteFunc(links, func(l link) bool { return soonest[l.before] < min(firsts[l.after]+time.Second, lasts[l.after]) })
	next, continues := map[int]int{}, make([]bool, len(sources))
	for _, l := range links {
		if _, taken := next[l.before]; !taken && !continues[l.after] {
			next[l.before], continues[l.after] = l.after, true
		}
	}
	for i, s := range sources {
		if continues[i] {
			continue
		}
		var rest []Source
		for j, more := next[i]; more; j, more = next[j] {
			rest = append(rest, sources[j])
		}
		joined = append(joined, s.continuedBy(rest))
	}
	return joined
}

// withoutCopies leaves out each file that lies within another of the same cards, as an earlier copy of a log does.
func withoutCopies(sources []Source) []Source {
	kept := slices.Clone(sources)
	for i, part := range slices.Backward(sources) {
		first, last := part.times()
		for j, whole := range kept {
			if j == i || !whole.hasGPUsOf(part) || !whole.hasCardsOf(part) {
				continue
			}
			if from, to := whole.times(); from <= first && last <= to {
				log := *whole.Log
				log.Notes = append(slices.Clip(log.Notes), fmt.Sprintf("%s has the same cards within the same time, and is left out", part.Name))
				kept[j].Log = &log
				kept = slices.Delete(kept, i, i+1)
				break
			}
		}
	}
	return kept
}

// times returns those of a source's first and last readings.
func (s Source) times() (first, last time.Duration) {
	first = math.MaxInt64
	for _, gpu := range s.GPUs {
		first, last = min(first, gpu.Samples[0].At), max(last, gpu.Samples[len(gpu.Samples)-1].At)
	}
	return first, last
}

func (s Source) find(gpu smilog.GPU) int {
	return slices.IndexFunc(s.GPUs, func(own smilog.GPU) bool { return own.Name == gpu.Name && own.Node == gpu.Node })
}

// hasGPUsOf reports whether two dated sources name the same GPUs.
func (s Source) hasGPUsOf(other Source) bool {
	return !s.Undated && !other.Undated && len(s.GPUs) == len(other.GPUs) &&
		!slices.ContainsFunc(other.GPUs, func(gpu smilog.GPU) bool { return s.find(gpu) < 0 })
}

// hasCardsOf reports whether uuids prove that a source with the same GPUs is of the same node.
func (s Source) hasCardsOf(other Source) bool {
	return !slices.ContainsFunc(other.GPUs, func(gpu smilog.GPU) bool { return gpu.UUID == "" || gpu.UUID != s.GPUs[s.find(gpu)].UUID })
}

// likeness scores the bytes that two names share at their start, where the node's name usually is, and after that those at their end.
func likeness(a, b string) (shared int) {
	for ; a != "" && b != "" && a[0] == b[0]; a, b = a[1:], b[1:] {
		shared += 1 << 16
	}
	for ; a != "" && b != "" && a[len(a)-1] == b[len(b)-1]; a, b = a[:len(a)-1], b[:len(b)-1] {
		shared++
	}
	return shared
}

// continuedBy returns a source with the readings of later ones after its own.
func (s Source) continuedBy(rest []Source) Source {
	log := *s.Log
	log.GPUs, log.Notes = slices.Clone(log.GPUs), slices.Clone(log.Notes)
	for i := range log.GPUs {
		log.GPUs[i].Samples = slices.Clip(log.GPUs[i].Samples)
	}
	for _, later := range rest {
		log.Held = max(log.Held, later.Held)
		for _, gpu := range later.GPUs {
			samples := &log.GPUs[s.find(gpu)].Samples
			*samples = append(*samples, gpu.Samples[firstFrom(gpu.Samples, (*samples)[len(*samples)-1].At+1):]...)
		}
		log.Notes = append(log.Notes, fmt.Sprintf("%s is taken to continue it", later.Name))
		for _, note := range later.Notes {
			log.Notes = append(log.Notes, later.Name+": "+note)
		}
	}
	return Source{Name: s.Name, Log: &log, Node: s.Node}
}
