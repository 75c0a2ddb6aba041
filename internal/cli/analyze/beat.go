package analyze

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"splay/internal/base/site"
	"splay/internal/cli/smilog"
	"splay/internal/power/rhythm"
)

// beat is a steady rhythm in one GPU's readings.
type beat struct {
	period, compute time.Duration
	every           int // as in [rhythm.Model]
	pause           time.Duration
	cycles          []cycle       // those that keep it, in order
	lasted          time.Duration // their total length
	gap             time.Duration // between readings
	explained       float64       // as in [sums.variance]
	// other is a period that the GPU kept at other times; 0 if there was none.
	other time.Duration
}

// findBeat returns the rhythm that accounts for most of the samples' variance, or nil.
// It tries each threshold between bottom and top, with ever longer dips taken as ripple.
func findBeat(samples []smilog.Sample, bottom, top float64) *beat {
	gap := smilog.Gap(samples)
	if gap < time.Microsecond {
		return nil
	}
	var found []*beat
	sums, logged := newSums(samples), span(samples)
	for _, height := range thresholds {
		pulses := findPulses(samples, bottom+height*(top-bottom), min(height, 1-height)*(top-bottom)/4)
		for dip := gap * 3 / 4; dip < logged/leastCycles; dip += dip / 2 {
			cycles := cyclesOf(debounce(pulses, dip))
			for range 2 { // the commonest period, and the commonest of the rest
				b := fitBeat(cycles, gap)
				if b == nil {
					break
				}
				var total float64
				b.explained, total = sums.variance(b.cycles)
				if b.explained >= leastExplained*total && b.lasted.Seconds() >= leastSteady*logged.Seconds() {
					found = append(found, b)
				}
				cycles = slices.DeleteFunc(cycles, func(c cycle) bool { return b.at(c.start) != nil })
			}
		}
	}
	if len(found) == 0 {
		return nil
	}
	slices.SortStableFunc(found, func(a, b *beat) int { return cmp.Compare(b.explained, a.explained) })
	best := found[0]
	for _, b := range found {
		overlaps := slices.ContainsFunc(b.cycles, func(c cycle) bool { return best.at(c.start+c.length/2) != nil })
		if !overlaps && !best.near(b.period, best.period) {
			best.other = b.period
			break
		}
	}
	return best
}

// fitBeat returns the rhythm that most of the cycles keep, or nil.
func fitBeat(cycles []cycle, gap time.Duration) *beat {
	if len(cycles) < leastCycles {
		return nil
	}
	b := &beat{gap: gap}
	b.period, b.compute = typical(cycles, gap)
	b.findPauses(cycles)
	fits := func(c *cycle) bool { return c.paused || b.near(c.length, b.period) && b.near(c.compute(), b.compute) }
	for from := 0; from < len(cycles); {
		to := from
		for to < len(cycles) && fits(&cycles[to]) && (to == from || cycles[to].from == cycles[to-1].next) {
			to++
		}
		if to-from >= leastCycles {
			b.cycles = append(b.cycles, cycles[from:to]...)
		}
		from = max(to, from+1)
	}
	var period, compute, plain time.Duration
	for _, c := range b.cycles {
		if b.lasted += c.length; !c.paused {
			period, compute, plain = period+c.length, compute+c.compute(), plain+1
		}
	}
	if plain == 0 || period/plain < leastReadings*gap-gap/2 {
		return nil
	}
	if b.every > 0 {
		b.pause += b.period - period/plain
	}
	b.period, b.compute = period/plain, compute/plain
	if !b.convincing() {
		return nil
	}
	return b
}

// convincing reports whether the cycles are too much alike for chance. The fewer they are, the closer they must be.
func (b *beat) convincing() bool {
	var deviations time.Duration
	for _, c := range b.cycles {
		if !c.paused {
			deviations += ((c.length - b.period).Abs() + (c.compute() - b.compute).Abs()) / 2
		}
	}
	n := float64(len(b.cycles))
	return float64(deviations)/n <= max(deviationPerCycle*n*float64(b.period), float64(b.gap)/2)
}

func slack(period, gap time.Duration) time.Duration {
	return time.Duration(max(tolerance*float64(period), toleranceReadings*float64(gap)))
}

func (b *beat) near(x, y time.Duration) bool { return (x - y).Abs() <= slack(b.period, b.gap) }

// typical returns the length and the compute phase of the commonest cycle. Of two
// that are about as common it takes the shorter, since the longer may hold a pause.
func typical(cycles []cycle, gap time.Duration) (period, compute time.Duration) {
	lengths := make([]time.Duration, len(cycles))
	for i, c := range cycles {
		lengths[i] = c.length
	}
	slices.Sort(lengths)
	var group []time.Duration
	for from, to := len(lengths)-1, len(lengths); from >= 0; from-- {
		for lengths[to-1]-lengths[from] > 2*slack(lengths[from], gap) {
			to--
		}
		apart := len(group) > 0 && lengths[to-1] < group[0]
		if to-from >= len(group) || apart && 4*(to-from) >= 3*len(group) {
			group = lengths[from:to]
		}
	}
	var computes []time.Duration
	for _, c := range cycles {
		if c.length >= group[0] && c.length <= group[len(group)-1] {
			computes = append(computes, c.compute())
		}
	}
	slices.Sort(computes)
	return median(group), median(computes)
}

// findPauses marks the cycles with a long pause, if those come at an even count and are alike.
func (b *beat) findPauses(cycles []cycle) {
	var long, counts []int
	var lengths []time.Duration
	for i, c := range cycles {
		if c.length > b.period && !b.near(c.length, b.period) && b.near(c.compute(), b.compute) {
			if len(long) > 0 {
				counts = append(counts, i-long[len(long)-1])
			}
			long, lengths = append(long, i), append(lengths, c.length)
		}
	}
	if len(counts) < 2 {
		return
	}
	slices.Sort(lengths)
	every, length := median(slices.Sorted(slices.Values(counts))), median(lengths)
	alike := func(i int) bool { return (cycles[i].length - length).Abs() <= slack(length, b.gap) }
	regular := 0
	for i, count := range counts {
		if count == every && alike(long[i]) && alike(long[i+1]) {
			regular++
		}
	}
	if every < 2 || 4*regular < 3*len(counts) {
		return
	}
	b.every, b.pause = every, length-b.period
	for _, i := range long {
		cycles[i].paused = alike(i)
	}
	step := every - 1 - long[0]%every
	for i := range cycles {
		if cycles[i].step, step = step%every, step+1; cycles[i].paused {
			step = 0
		}
	}
}

// levels returns the median draw in each phase.
func (b *beat) levels(samples []smilog.Sample) (high, low float64) {
	var computing, quiet []smilog.Sample
	for _, c := range b.cycles {
		computing, quiet = append(computing, samples[c.from:c.to]...), append(quiet, samples[c.to:c.next]...)
	}
	return median(sortedWatts(computing)), median(sortedWatts(quiet))
}

// at returns the cycle that is under way, or nil if the rhythm is not kept then.
func (b *beat) at(t time.Duration) *cycle {
	i := sort.Search(len(b.cycles), func(i int) bool { return b.cycles[i].start > t }) - 1
	if i < 0 || t >= b.cycles[i].start+b.cycles[i].length {
		return nil
	}
	return &b.cycles[i]
}

// model returns the rhythm at an instant, as an agent would report it but for the watts.
func (b *beat) model(t time.Duration) rhythm.Model {
	c := b.at(t)
	if c == nil {
		return rhythm.Model{}
	}
	return rhythm.Model{
		Known: true, Compute: b.compute, Exchange: b.period - b.compute, Every: b.every, Pause: b.pause, Start: site.Time(c.start), Step: c.step,
	}
}

// startsWith reports whether nine in ten of the compute phases start with the other's, while both keep their rhythms.
func (b *beat) startsWith(other *beat) bool {
	if !b.near(b.period, other.period) {
		return false
	}
	// Sensors refresh at their own times, so an edge may show a reading or two apart.
	within := max(time.Duration(togetherShare*float64(b.period)), 2*b.gap)
	shared, together := 0, 0
	for _, c := range b.cycles {
		if o := other.at(c.start + within); o != nil {
			if shared++; (o.start - c.start).Abs() <= within {
				together++
			}
		}
	}
	return 2*shared >= min(len(b.cycles), len(other.cycles)) && 10*together >= 9*shared
}
