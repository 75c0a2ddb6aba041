package main

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// step is a change in what a node may draw above its floor, by its lease or by its allocation.
type step struct {
	at    instant
	node  int
	watts float64
}

// steps returns all that a node held, in order, from its floor at the beginning of time.
func (r *record) steps(node int) []step {
	holds, steps := r.Holds[node], []step{{-never, node, 0}}
	for i, h := range holds {
		next := never
		if i+1 < len(holds) {
			next = holds[i+1].From
		}
		steps = append(steps, step{h.From, node, h.at(h.From)})
		for _, change := range slices.Sorted(slices.Values([]instant{h.Until - h.Uncovered, h.Pledged})) {
			if h.From < change && change < next {
				steps = append(steps, step{change, node, h.at(change)})
			}
		}
	}
	return steps
}

// during returns those of one node's steps that were in effect at some instant of a span.
func during(steps []step, s span) []step {
	first := sort.Search(len(steps), func(i int) bool { return steps[i].at >= s.From })
	last := sort.Search(len(steps), func(i int) bool { return steps[i].at > s.Until })
	return steps[first-1 : last]
}

// highestCap returns the highest cap that can have applied during a span. An order
// counts from when it is sent until a later one has been settled.
func (r *record) highestCap(feeder int, s span, settled func(try) bool) float64 {
	return r.highest(feeder, s, settled, func(order *capOrder) float64 { return order.Watts })
}

// highest is highestCap for any figure of an order.
func (r *record) highest(feeder int, s span, settled func(try) bool, figure func(*capOrder) float64) float64 {
	highest := math.Inf(1)
	for _, order := range r.Caps {
		effect, possible := order.Tries.effect()
		switch ack := order.Tries.ack(); {
		case order.Feeder != feeder || !possible || effect.From > s.Until:
		case ack.Outcome == acked && settled(ack) && ack.Until < s.From:
			highest = figure(order)
		default:
			highest = max(highest, figure(order))
		}
	}
	return highest
}

// checkCaps sums the nodes' own records at every change of a grant, and whenever a cap comes into force.
func checkCaps(r *record, v *verdict) {
	var closest float64
	var sums int
	for feeder := wholeSite; feeder < feeders; feeder++ {
		var steps []step
		var total float64
		for node := range r.Holds {
			if feeder == wholeSite || feeder == node%feeders {
				steps, total = append(steps, r.steps(node)...), total+floorW
			}
		}
		for _, order := range r.Caps {
			steps = append(steps, step{order.Tries.ack().Until + 1, noNode, 0})
		}
		slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
		held := map[int]float64{}
		for _, s := range steps {
			total += s.watts - held[s.node]
			held[s.node] = s.watts
			limit := r.highestCap(feeder, span{s.at, s.at}, func(t try) bool { return t.InForce })
			if math.IsInf(limit, 1) {
				continue
			}
			if sums, closest = sums+1, max(closest, total/limit); total > limit {
				v.breach("at %v the nodes held %.0f W under a cap of %.0f W (feeder %d; -1 is the site)", s.at, total, limit, feeder)
			}
		}
	}
	v.saw("%d sums of grants under %d caps; the highest was %.2f%% of its cap", sums, len(r.Caps), 100*closest)
}

// checkLeases requires every lease to be short, and nothing but the allocation to outlast it.
// Long into an outage no node may have a lease, or be given a higher allocation.
func checkLeases(r *record, v *verdict) {
	var count int
	var longest time.Duration
	for node, holds := range r.Holds {
		var allocation float64
		for _, h := range holds {
			if h.Uncovered < 0 || h.Kept > h.Allocation {
				v.breach("%s could keep more than its allocation after its lease of %v", nodeName(node), h.span)
			}
			for _, f := range r.Faults {
				dark := span{f.From + leaseTime, f.Until}
				switch {
				case !f.Outage || dark.length() <= 0:
				case h.Watts > 0 && h.length() > 0 && h.overlaps(dark):
					v.breach("%s held a lease over %v into the outage of %v", nodeName(node), leaseTime, f.span)
				case h.Allocation > allocation && dark.overlaps(span{h.From, h.From}):
					v.breach("the allocation of %s rose at %v, in the outage of %v", nodeName(node), h.From, f.span)
				}
			}
			allocation = h.Allocation
			if h.Watts == 0 {
				continue
			}
			if count, longest = count+1, max(longest, h.length()); h.length() > leaseTime {
				v.breach("%s held a lease for %v", nodeName(node), h.span)
			}
		}
	}
	v.saw("%d grants and renewals; the longest was good for %v", count, longest.Round(time.Millisecond))
}

// checkBudget compares linearizable lists of the running jobs. If one has a job that an
// earlier one lacks, then its last job to start did so between the two, beside all the rest.
// Where a cut has left the jobs short, urgent ones may take the place of their victims, but of no more.
// A preemptible job may start on the watts that measured jobs leave. Any other must fit at the whole level beside all but those borrowers.
func checkBudget(r *record, v *verdict) {
	var lists []jobRead
	for _, list := range r.JobReads {
		if list.Running && !list.Stale {
			lists = append(lists, list)
		}
	}
	slices.SortFunc(lists, func(a, b jobRead) int { return cmp.Compare(a.Until, b.Until) })
	var count, replaced, borrowed int
	var closest float64
	inUse := r.usage()
	submissions := groupBy(r.Submissions, func(s *submission) uint64 { return s.Submit.ack().Job })
	ordinary := func(j jobView) bool { return len(submissions[j.ID]) == 0 || submissions[j.ID][0].Priority <= 0 }
	firm := func(j jobView) bool { return len(submissions[j.ID]) == 0 || !submissions[j.ID][0].MayBorrow }
	borrows := map[jobView]bool{}
	needs := make([]float64, len(lists))
	for i, list := range lists {
		needs[i] = floorW * float64(len(r.Holds))
		for _, j := range list.Jobs {
			needs[i] += leastW * float64(inUse(j, list.Until))
		}
		before := sort.Search(len(lists), func(i int) bool { return lists[i].Until >= list.From }) - 1
		if before < 0 {
			continue
		}
		started := slices.DeleteFunc(slices.Clone(list.Jobs), func(j jobView) bool { return slices.Contains(lists[before].Jobs, j) })
		if len(started) == 0 {
			continue
		}
		count++
		between := span{lists[before].From, list.Until}
		limit := r.highestCap(wholeSite, between, func(try) bool { return true })
		recent := sort.Search(before, func(i int) bool { return lists[i].Until >= between.From-preemptionTime })
		for _, j := range started {
			borrows[j] = !firm(j) && needs[i] > limit
		}
		withoutBorrowers := needs[i]
		for _, j := range list.Jobs {
			if borrows[j] {
				withoutBorrowers -= leastW * float64(inUse(j, list.Until))
			}
		}
		switch {
		case needs[i] <= limit:
			closest = max(closest, needs[i]/limit)
		case needs[i]-r.mostSaved(between) <= limit && (withoutBorrowers <= limit || !slices.ContainsFunc(started, firm)):
			borrowed++
		case !slices.ContainsFunc(started, ordinary) && needs[i] <= slices.Max(needs[recent:i]):
			replaced++
		default:
			v.breach("in %v a job started, and the running ones then needed %.0f W under a cap of %.0f W", between, needs[i], limit)
		}
	}
	v.saw("%d lists with a newly started job; the fullest needed %.2f%% of its cap, but for %d urgent starts that left a cut's shortage no deeper and %d starts beside measured jobs", count, 100*closest, replaced, borrowed)
}

// mostSaved returns the most that the measured jobs were said to leave, by the fresh reads during a span and the nearest on each side.
func (r *record) mostSaved(s span) (most float64) {
	last, next := capRead{}, capRead{read: read{span: span{never, never}}}
	for _, saved := range r.SavedReads {
		switch {
		case saved.Stale:
		case saved.overlaps(s):
			most = max(most, saved.Watts)
		case saved.Until < s.From && saved.From > last.From:
			last = saved
		case saved.From > s.Until && saved.Until < next.Until:
			next = saved
		}
	}
	return max(most, last.Watts, next.Watts)
}

// preemptionTime is how long before an urgent job's start its victims may last have been seen running: their grace, and a fault.
const preemptionTime = 10 * time.Second

// usage returns how many of a running job's accelerators it still had at an instant:
// a gang's task that ends gives back its own at once, and its trace says when.
func (r *record) usage() func(jobView, instant) int {
	submissions := groupBy(r.Submissions, func(s *submission) uint64 { return s.Submit.ack().Job })
	tasks := groupBy(r.Tasks, func(t task) string { return t.Key })
	return func(j jobView, at instant) int {
		if j.Nodes < 2 || len(submissions[j.ID]) == 0 {
			return j.GPUs
		}
		left := j.GPUs
		for _, t := range tasks[submissions[j.ID][0].Key] {
			if t.Attempt == int(j.Attempt) && t.Finished && t.Until <= at {
				left -= t.GPUs
			}
		}
		return max(left, 1)
	}
}

// launchTime is how long after its admission a job's command may begin.
const launchTime = time.Second

// checkOutages requires that nothing is acknowledged, confirmed or started without a majority.
func checkOutages(r *record, v *verdict) {
	var changes []try
	for _, s := range r.Submissions {
		changes = append(append(changes, s.Submit...), s.Cancel...)
	}
	for _, order := range r.Caps {
		changes = append(changes, order.Tries...)
	}
	var outages, calls int
	for _, f := range r.Faults {
		if !f.Outage {
			continue
		}
		outages++
		for _, t := range changes {
			if t.within(f.span) {
				if calls++; t.Outcome == acked {
					v.breach("a change was acknowledged in %v, within the outage of %v", t.span, f.span)
				}
			}
		}
		for _, answer := range r.reads() {
			if answer.within(f.span) {
				if calls++; !answer.Stale {
					v.breach("a read in %v was not marked stale, within the outage of %v", answer.span, f.span)
				}
			}
		}
		for _, t := range r.Tasks {
			if t.From > f.From+launchTime && t.From < f.Until {
				v.breach("%s began at %v, within the outage of %v", t.Key, t.From, f.span)
			}
		}
	}
	v.saw("%d calls within %d outages", calls, outages)
}
