package analyze

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"gonum.org/v1/gonum/stat"
)

// Workload is the jobs that logs show at their busiest, in the terms of a simulation.
type Workload struct {
	// Jobs covers every GPU, the idle ones too.
	Jobs    []Profile
	PerNode int // the GPUs of a typical node
	// Gap is the time between readings. If it is over SlowGap, no job's own rhythm is known.
	Gap   time.Duration
	Notes []string
}

// Profile is one job. Its watts are those of each GPU.
type Profile struct {
	GPUs int
	// Levels are the draws in equal parts of its time, from the lowest.
	Levels []float64
	// Rhythm is nil unless one that accounts for Levels was seen.
	Rhythm *Rhythm

	identities []string // of its GPUs
	period     float64  // its own, even if that is not all that it does; 0 if it has none
}

// Rhythm is a job's cycle. Times are seconds.
type Rhythm struct {
	Period, Duty, Jitter float64
	// Compute are the draws in equal parts of the compute phase, in order.
	Compute  []float64
	Exchange float64
	// Every n-th exchange is Pause longer, if Every is not 0.
	Every int
	Pause float64
	// Locked says that the job is in step with the others of its Period.
	Locked bool
}

// Describe returns the workloads of the logs that can show a rhythm, and of those that are too slow to. Either may be nil.
func Describe(sources []Source) (quick, slow *Workload, err error) {
	sources, err = joinNodesFiles(sources)
	if err != nil {
		return nil, nil, err
	}
	bySlowness := map[bool][]Source{}
	for _, s := range sources {
		isSlow := s.gap() > SlowGap
		bySlowness[isSlow] = append(bySlowness[isSlow], s)
	}
	quick, err = describe(bySlowness[false])
	if err != nil {
		return nil, nil, err
	}
	slow, err = describe(bySlowness[true])
	return quick, slow, err
}

func describe(sources []Source) (*Workload, error) {
	if len(sources) == 0 {
		return nil, nil //nolint:nilnil // there are no logs of this kind
	}
	w := &Workload{Notes: firstNotes(sources)}
	for _, s := range sources {
		w.Gap = max(w.Gap, s.gap())
	}
	gap := min(w.Gap, MaxSpan)
	window := max(busyWindow, min(busyReadings*gap, longestBusy), (leastLevelReadings+1)*gap)
	if window > longestBusy {
		w.Notes = append(w.Notes, fmt.Sprintf("Warning: readings %v apart show the site only over its busiest %v. If it was busier for part of that time, the plan is too hopeful; ask for a step of 30s", w.Gap, window))
	}
	from := busiest(sources, window)
	all, absent := nodesWithin(sources, from, from+window)
	if len(all) == 0 {
		return nil, fmt.Errorf("%s: no GPU has the %d readings that it takes to tell its levels; record for longer", sources[0].Name, leastLevelReadings)
	}
	if absent > 0 {
		w.Notes = append(w.Notes, fmt.Sprintf("Warning: %d GPUs have next to no readings in the busiest %v of the logs, and are left out; record all nodes at once, in one time zone", absent, window))
	}
	nodes := spread(all, mostProfiled)
	if len(nodes) < len(all) {
		w.Notes = append(w.Notes, fmt.Sprintf("%d of the %d logged nodes stand for them all", len(nodes), len(all)))
	}
	rows := slices.Concat(inParallel(nodes, credibleJobs)...)
	var sizes []int
	var longest time.Duration
	for _, node := range nodes {
		sizes = append(sizes, len(node.GPUs))
		longest = max(longest, span(node.GPUs[0].Samples))
	}
	if longest < time.Minute {
		w.Notes = append(w.Notes, fmt.Sprintf("Warning: the logs cover only %.0f s, which says little of a site; record two minutes or more", longest.Seconds()))
	}
	slices.Sort(sizes)
	w.PerNode = median(sizes)
	if sizes[0] < slices.Max(sizes) {
		w.Notes = append(w.Notes, fmt.Sprintf("Warning: the logged nodes have from %d to %d GPUs, but the plan takes all nodes to be alike; plan each kind from its own logs", sizes[0], slices.Max(sizes)))
	}

	// Nodes are scraped at different instants, so slow logs cannot show which of them run one job.
	var cohorts []Cohort
	dated := !slices.ContainsFunc(nodes, func(s Source) bool { return s.Undated })
	if dated && w.Gap <= SlowGap && len(rows)-countRhythmic(rows) <= mostCorrelated {
		rows = joinNodes(rows)
		together := measureSite(rows, from, from+window)
		if together != nil && together.InStep >= 0.5 {
			cohorts = together.Cohorts
		}
	}
	w.Jobs = inParallel(rows, func(job Job) Profile { return job.profile(cohorts) })
	return w, nil
}

// inParallel returns the result for each of some items, in their order.
func inParallel[T, R any](items []T, resultOf func(T) R) []R {
	results := make([]R, len(items))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, item := range items {
		group.Go(func() error {
			results[i] = resultOf(item)
			return nil
		})
	}
	_ = group.Wait() // none fails
	return results
}

// firstNotes returns the first few of the sources' notes, and each only once.
func firstNotes(sources []Source) (notes []string) {
	const most = 5
	seen := map[string]bool{"": true}
	for _, s := range sources {
		for _, note := range append([]string{s.averaged()}, s.Notes...) {
			if !seen[note] {
				notes = append(notes, s.Name+": "+note)
			}
			seen[note] = true
		}
	}
	if len(notes) > most {
		notes = append(notes[:most], fmt.Sprintf("The logs have %d more notes of that kind", len(notes)-most))
	}
	return notes
}

// credibleJobs returns a node's jobs, without any rhythm that may be only a beat between theirs and the logger's.
func credibleJobs(node Source) (jobs []Job) {
	gap, identities := node.gap(), map[string]string{}
	for _, gpu := range node.GPUs {
		identities[gpu.Name] = identity(node.Name, &gpu)
	}
	for _, found := range findJobs(node) {
		var job Job
		for _, t := range found.tracks {
			if t.beat != nil && (gap > SlowGap || gap > quickGap && t.beat.period < 10*gap) {
				t.beat = nil
			}
			t.identity = identities[t.name]
			job.add(t)
		}
		jobs = append(jobs, job)
	}
	return jobs
}

func (j *Job) profile(cohorts []Cohort) Profile {
	p := Profile{GPUs: len(j.tracks), Levels: make([]float64, levelCount), period: j.timedPeriod()}
	var best *track
	for _, t := range j.tracks {
		for i, watts := range levels(sortedWatts(t.all), levelCount) {
			p.Levels[i] += watts / float64(len(j.tracks))
		}
		p.identities = append(p.identities, t.identity)
		if t.beat == j.beat {
			best = t
		}
	}
	if j.beat == nil {
		return p
	}
	// One GPU gives the rhythm, and all of them the watts, since each sensor is a few percent wrong.
	own := stat.Mean(sortedWatts(best.all), nil)
	r, cycling := best.rhythm(stat.Mean(p.Levels, nil) / own)
	if max(cycling/own, own/cycling) > 1+unexplained {
		return p
	}
	for _, c := range cohorts {
		if c.Locked && j.beat.near(j.beat.period, time.Duration(c.Period*float64(time.Second))) {
			r.Period, r.Locked = c.Period, true
		}
	}
	p.Rhythm = r
	return p
}

// levels returns the means of so many equal parts of sorted watts.
func levels(sorted []float64, parts int) []float64 {
	means := make([]float64, parts)
	// In units of 1 ÷ (readings × parts) of the time, a reading lasts parts, and a part lasts readings.
	readings := len(sorted)
	for i, watts := range sorted {
		for at, end := i*parts, (i+1)*parts; at < end; {
			part := at / readings
			until := min(end, (part+1)*readings)
			means[part] += watts * float64(until-at) / float64(readings)
			at = until
		}
	}
	return means
}

// rhythm returns the track's, with its watts multiplied by gain, and the mean reading while it was kept.
//
// To average the cycles would blur their peaks, since the edges jitter, and a limit bites on the peaks. So
// the average only ranks the parts of the compute phase, and the n-th lowest gets the n-th lowest level of the readings.
func (t *track) rhythm(gain float64) (_ *Rhythm, meanWatts float64) {
	b := t.beat
	var computing, quiet, lengths []float64
	var sums, counts [shapeParts]float64
	for _, c := range b.cycles {
		for _, s := range t.all[firstFrom(t.all, c.start):firstFrom(t.all, c.start+c.length)] {
			if s.At >= c.end {
				quiet = append(quiet, s.Watts)
				continue
			}
			part := shapeParts * (s.At - c.start) / c.compute()
			computing = append(computing, s.Watts)
			sums[part] += s.Watts
			counts[part]++
		}
		if !c.paused {
			lengths = append(lengths, c.length.Seconds())
		}
	}
	r := &Rhythm{
		Period: b.period.Seconds(), Duty: b.compute.Seconds() / b.period.Seconds(), Jitter: jitter(lengths, max(b.gap, sensorRefresh).Seconds()),
		Compute: make([]float64, shapeParts), Exchange: gain * stat.Mean(quiet, nil), Every: b.every, Pause: b.pause.Seconds(),
	}
	// One reading of the mean is added to each part, so that a part with none ranks in the middle.
	middle, ranked := stat.Mean(computing, nil), make([]int, shapeParts)
	for i := range ranked {
		ranked[i], sums[i] = i, (sums[i]+middle)/(counts[i]+1)
	}
	slices.SortStableFunc(ranked, func(a, b int) int { return cmp.Compare(sums[a], sums[b]) })
	slices.Sort(computing)
	for rank, watts := range levels(computing, shapeParts) {
		r.Compute[ranked[rank]] = gain * watts
	}
	return r, stat.Mean(slices.Concat(computing, quiet), nil)
}

// jitter returns the relative deviation of the cycles' lengths. Each of a cycle's two edges is seen up to
// a gap late, which alone gives a variance of 2 × gap² ÷ 12.
func jitter(lengths []float64, gap float64) float64 {
	mean, variance := stat.PopMeanVariance(lengths, nil)
	return math.Sqrt(max(variance-gap*gap/6, 0)) / mean
}
