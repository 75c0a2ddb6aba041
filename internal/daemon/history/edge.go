package history

import "slices"

// This file says what a tally shows of a period that takes only a part of its interval.

// within returns what a tally shows of the readings from one time up to another, or the zero tally if it has none there.
// Unless it may have been thinned, none of its excursions has a break of over a second.
//
// The times of its excursions decide the verdict. Of a minute that was over its limit from :00 to :05, from :20 to :25
// and from :40 to :45, where the last two have been joined for want of room:
//
//	:10 to :15  kept, since no excursion reaches it
//	:03 to :15  exceeded, since an excursion ends in it
//	:30 to :35  unproven, since the joined excursion may or may not have been there
//
// If the worst reading lies outside, the period's own worst is not known. worst is then the most that it can have been, and worstAt is 0.
// The low, the mean and the high stay those of the whole interval, and an excursion is given whole.
func (t *tally) within(from, to millis, thinned bool) tally {
	if t.last < from || t.first >= to {
		return tally{}
	}
	overlap := func(s stretch) millis { return min(s.to, to) - max(s.from, from) }
	elsewhere := func(s stretch) bool { return s.to < from || s.from >= to }
	part := *t
	inside := overlap(between(t.first, t.last))
	part.measured = max(t.measured-(t.last-t.first-inside), 0) // any gap may be inside
	part.over, part.unproven = 0, min(t.unproven, inside)
	part.stretches[partlyHeard] = slices.DeleteFunc(slices.Clone(t.stretches[partlyHeard]), elsewhere)
	part.stretches[excursions] = nil

	worstInside := from <= t.worstAt && t.worstAt < to
	most := t.worst
	if most.over() && (t.unproven == 0 || len(t.stretches[excursions]) > 0) { // or else it is noise, which may be anywhere
		most.value = most.bound
	}
	for _, e := range t.stretches[excursions] {
		if elsewhere(e) {
			continue
		}
		if e.worst.compare(most) > 0 {
			most = e.worst
		}
		// The first reading of an excursion is up to samplePatience after its start.
		begins, ends := e.from >= from && e.from+samplePatience < to, e.to < to
		tooLongForOutside := e.lasted-(e.to-e.from-overlap(e)) > samplePatience
		tooLongForABreak := !thinned && overlap(e) > apart[excursions]+samplePatience
		hasWorst := worstInside && e.from <= t.worstAt && t.worstAt <= e.to
		if !begins && !ends && !tooLongForOutside && !tooLongForABreak && !hasWorst {
			part.unproven = min(part.unproven+max(overlap(e), 1), max(inside, 1))
			continue
		}
		part.stretches[excursions] = append(part.stretches[excursions], e)
		part.over += max(min(e.lasted, overlap(e)), 1)
	}
	if !worstInside {
		part.worst, part.worstAt = most, 0
	}
	if !worstInside && t.high > t.worst.value { // The limit was higher at some time, so the worst reading bounds no other in watts.
		part.atMost = t.high
	}
	return part
}
