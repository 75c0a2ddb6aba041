package hold

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	pb "splay/api/splayv1"
)

// A licence is good on any node, and one that an ending job frees can be taken again at once. So the count of licences
// keeps only a cap that could power all of them on its dearest accelerators. Any other cap is at risk: a feeder's, or the
// site's if its accelerators differ or some are in the shadow. Under such a cap nodes are closed, until it can power all
// that is free on the rest. That holds whatever starts or ends.
//
// A job may need a closed node, though there are watts for it. So the jobs that wait take turns at a short opening. Each
// cap that can power the job then closes no node, and only as many licences are free as the least of those caps can power.

const (
	// openFor is the length of an opening, and the least time between two. Slurm may take 3 s to look at its queue again.
	openFor = 5 * time.Second
	// reopenAfter is how long a job that did not start in its opening waits for another.
	reopenAfter = 30 * time.Second
)

// survey is Slurm's use of splay's nodes.
type survey struct {
	// unseen is how many more accelerators are taken than splay counts.
	unseen int
	caps   []*supply
	nodes  []*berth // those whose jobs need watts
}

// supply is one cap. Its watts are those that bring accelerators to the least level.
type supply struct {
	spare, taken, dearest float64
	free                  []float64 // what each accelerator that Slurm could still give out would need
}

// powers returns how many more accelerators it can power, whichever of the free ones are taken.
func (s *supply) powers() int {
	left := max(s.spare, 0)
	slices.Sort(s.free)
	for i, each := range slices.Backward(s.free) {
		if left -= each; left < 0 {
			return len(s.free) - 1 - i
		}
	}
	return len(s.free) + int(left/s.dearest)
}

// berth is one of splay's nodes, which may be several of Slurm's.
type berth struct {
	hosts []host
	caps  []*supply
	free  float64 // the watts that its free accelerators would need
}

// survey sets what Slurm has given out on each node beside what splay finds there. A job that has yet to show
// counts, with licences or without. One that Slurm has given up with its node does not.
func (l *Licence) survey(ctx context.Context, room *pb.GetRoomResponse) (*survey, error) {
	s := new(survey)
	if powersAll(room) || len(room.GetNodes()) == 0 {
		return s, nil
	}
	byNode := map[string][]host{}
	for _, node := range room.GetNodes() {
		byNode[node.GetName()] = nil
	}
	hosts, err := l.Slurm.hosts(ctx, maps.Keys(byNode))
	for _, h := range hosts {
		byNode[h.node] = append(byNode[h.node], h)
	}
	site, feeders := &supply{spare: room.GetSpareW()}, map[uint32]*supply{}
	for feeder, spare := range room.GetFeederSpareW() {
		feeders[feeder] = &supply{spare: spare}
	}
	s.caps = append(slices.Collect(maps.Values(feeders)), site)
	for _, node := range room.GetNodes() {
		b, found, given := &berth{hosts: byNode[node.GetName()], caps: []*supply{site}}, 0, 0
		for _, gpus := range node.GetGangs() {
			found += int(gpus)
		}
		for _, h := range b.hosts {
			given += h.used
		}
		taken, each := found, node.GetLeastW()
		if given > found && !node.GetShadow() || given < found && node.GetSilent() && len(b.hosts) > 0 {
			taken = given
		}
		if s.unseen += taken - found; each == 0 {
			continue
		}
		if feeder := feeders[node.GetFeeder()]; feeder != nil {
			b.caps = append(b.caps, feeder)
		}
		for _, c := range b.caps {
			c.spare, c.taken, c.dearest = c.spare-float64(taken-found)*each, c.taken+float64(taken)*each, max(c.dearest, each)
		}
		idle := max(int(node.GetGpus())-taken, 0)
		if b.free = float64(idle) * each; len(b.hosts) > 0 {
			s.nodes = append(s.nodes, b)
			for _, c := range b.caps {
				c.free = append(c.free, slices.Repeat([]float64{each}, idle)...)
			}
		}
	}
	return s, err
}

// atRisk returns the caps that could not power all the licences that are allowed, of which so many are used.
// While none is used, none can pass from a cheap accelerator to a dear one.
func (s *survey) atRisk(allowed, used int) []*supply {
	return slices.DeleteFunc(slices.Clone(s.caps), func(c *supply) bool {
		return float64(allowed)*c.dearest <= max(c.spare+min(c.taken, float64(used)*c.dearest), 0) || used == 0 && allowed <= c.powers()
	})
}

// closeBeyond returns the hosts whose free accelerators these caps do not cover.
// The hosts of the lowest rank stay open, and of those the fullest.
func (s *survey) closeBeyond(caps []*supply, rank func(host) int) map[string]bool {
	left, closed := map[*supply]float64{}, map[string]bool{}
	for _, c := range caps {
		left[c] = c.spare
	}
	for _, b := range slices.SortedStableFunc(slices.Values(s.nodes), func(a, b *berth) int {
		return cmp.Or(rank(a.hosts[0])-rank(b.hosts[0]), cmp.Compare(a.free, b.free))
	}) {
		under := slices.DeleteFunc(slices.Clone(b.caps), func(c *supply) bool { _, ok := left[c]; return !ok })
		if slices.ContainsFunc(under, func(c *supply) bool { return left[c] < b.free }) {
			for _, h := range b.hosts {
				closed[h.name] = true
			}
			continue
		}
		for _, c := range under {
			left[c] -= b.free
		}
	}
	return closed
}

// request is what jobs have in common that can share an opening.
type request struct {
	partition, nodes string
	need             int
}

// openings decides whose opening it is.
type openings struct {
	last  request
	began time.Time
	had   map[request]time.Time // when each that waits last had its turn

	// tried counts the past openings in which a closed host was opened for a request. opened are those of the latest.
	tried  map[request]map[string]int
	opened []string
}

// tries returns how often each host has been opened for a request in the openings that are over.
func (o *openings) tries(now time.Time, r request) map[string]int {
	tried := map[request]map[string]int{}
	for waiting := range o.had {
		if tried[waiting] = o.tried[waiting]; tried[waiting] == nil {
			tried[waiting] = map[string]int{}
		}
	}
	if o.tried = tried; now.Sub(o.began) >= openFor && tried[o.last] != nil {
		for _, name := range o.opened {
			tried[o.last][name]++
		}
		o.opened = nil
	}
	return tried[r]
}

// forNodes are the beginnings of the reasons of a job that may be waiting for a closed node.
var forNodes = []string{"Resources", "Priority", "ReqNodeNotAvail", "Nodes required", "Reservation"}

// whose returns the request whose opening it is, if any. Of those that fit the free licences, that is the one
// which has waited longest for a turn. It keeps the turn until it starts, for openFor at most. A job with no licence
// gets none: that would open nodes that have no watts, and the licences could not keep accelerators there from starting.
func (o *openings) whose(now time.Time, queue []pending, free int) (next request, ok bool) {
	had := map[request]time.Time{}
	for _, job := range queue {
		r := request{job.partition, job.nodes, job.need}
		if had[r] = o.had[r]; r.need == 0 || r.need > free {
			continue
		}
		switch since := now.Sub(o.began); {
		case since < openFor && r == o.last:
			next, ok = r, true
		case since < 2*openFor, now.Sub(had[r]) < reopenAfter, ok && !had[r].Before(had[next]):
		case slices.ContainsFunc(forNodes, func(reason string) bool { return strings.HasPrefix(job.reason, reason) }):
			next, ok = r, true
		}
	}
	if o.had = had; ok {
		o.had[next] = now
	}
	return next, ok
}

// place returns the hosts to close under the caps that are at risk, and how many of the free licences must be withheld for that to do.
func (l *Licence) place(ctx context.Context, now time.Time, s *survey, risky []*supply, reservations map[string]record, queue []pending, free int) ([]string, int, error) {
	if len(risky) == 0 {
		return nil, 0, nil
	}
	aside, err := l.reservedOtherwise(ctx, reservations)
	rank := func(h host) int { return one(h.unusable || aside[h.name]) }
	closed := s.closeBeyond(risky, rank)
	r, waits := l.openings.whose(now, queue, free)
	if !waits || err != nil {
		return slices.Sorted(maps.Keys(closed)), 0, err
	}

	named, err := l.Slurm.expand(ctx, r.nodes)
	preempts := l.Slurm.preempts(ctx)
	suits := func(h host) bool {
		return (!h.unusable || h.full && preempts) && slices.ContainsFunc(strings.Split(r.partition, ","), func(p string) bool { return slices.Contains(h.partitions, p) })
	}
	offer, short := free, []*supply(nil)
	for _, c := range risky {
		if c.powers() >= r.need {
			offer = min(offer, c.powers())
		} else {
			short = append(short, c)
		}
	}
	// The job did not start on the nodes that were open, so the others are tried, each in its turn.
	tries := l.openings.tries(now, r)
	instead := s.closeBeyond(short, func(h host) int {
		return (8*one(!slices.Contains(named, h.name))+4*one(!suits(h))+2*rank(h)+one(!closed[h.name]))<<24 + tries[h.name]
	})
	if !slices.ContainsFunc(s.nodes, func(b *berth) bool {
		return slices.ContainsFunc(b.hosts, func(h host) bool { return closed[h.name] && !instead[h.name] && suits(h) })
	}) {
		return slices.Sorted(maps.Keys(closed)), 0, err
	}
	if o := &l.openings; now.Sub(o.began) >= openFor {
		o.last, o.began, o.opened = r, now, slices.DeleteFunc(slices.Collect(maps.Keys(closed)), func(name string) bool { return instead[name] })
	}
	return slices.Sorted(maps.Keys(instead)), free - offer, err
}

// reservedOtherwise returns the hosts that are in any reservation but that of the closed ones.
func (l *Licence) reservedOtherwise(ctx context.Context, reservations map[string]record) (map[string]bool, error) {
	aside := map[string]bool{}
	for name, reservation := range reservations {
		if name == l.Name+closedSuffix {
			continue
		}
		names, err := l.Slurm.reserved(ctx, reservation)
		if err != nil {
			return aside, err
		}
		for _, name := range names {
			aside[name] = true
		}
	}
	return aside, nil
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}
