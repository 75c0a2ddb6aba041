package allocator

import (
	"maps"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// A Host carries the site clock, and gathers the readings from which its controller starts a new one.
// It judges none of them: package controller has the rules, in clock.go.

const (
	// maxSlew is the most that one pong's opinion moves a clock that may be right.
	maxSlew = 100 * time.Microsecond
	// wallLasts is for how long a reading of another controller's wall clock counts.
	wallLasts = 2 * time.Second
	// mostWitnesses is how many nodes' memories of the last site clock a Host keeps.
	mostWitnesses = 15
	// leastLag is how far behind a node's steady time must be for a Host with a running clock to keep it.
	leastLag = 5 * time.Second
)

// Seed is the site clock that a controller has chosen, in case no other has one running.
type Seed struct {
	Clock site.Clock
	// Shift is the sum of all the steps that the stored dates have been moved by. The site time less its
	// Shift is the steady time, which runs on with no step from one site clock to the next.
	Shift time.Duration
	// Late says that the clock runs already, and that only its Shift has changed.
	Late bool
}

// Clocks is what a Host knows of the time, beside its copy of the site clock.
type Clocks struct {
	// Guess says that no site clock is known to run, so that [News.Clock] is not to be believed.
	Guess bool
	// Walls has the wall clocks of the voters that have lately been heard, this one included. Each of the others
	// reads late by as long as its message took. Voters is how many there are in all.
	Walls  map[site.ControllerID]site.Clock
	Voters int
	// Vouched says that a majority of the voters answers pings, so a site clock that they ran would have been found.
	Vouched bool
	// Steady comes with Guess. It has the steady time by each server that knows it, from itself or from its nodes.
	Steady []site.Clock
	// Called comes with Guess too. It says that a node has called this Host, whether or not it knew the time.
	Called bool
	// Behind comes without Guess. It has the steady time by each server whose nodes have counted less of it than has passed here.
	Behind []site.Clock
}

// clock is this process's copy of the site clock. A new leader carries on from
// its copy, so the site clock does not jump.
type clock struct {
	site.Clock
	running bool          // false while it is only a guess
	shift   time.Duration // as in [Seed]
	wall    site.Clock
	// witnesses has the steady time by the nodes that called while the clock was a guess.
	witnesses map[site.NodeID]site.Clock
	// behind has the steady time by the nodes that called later, and were behind by leastLag.
	behind map[site.NodeID]site.Clock
	// called says that some node called meanwhile, even one that did not know the time.
	called bool
	// changed says that the controller, which may be waiting, should hear of the clocks at once.
	changed bool
}

// peerClocks is what another server has said of the time.
type peerClocks struct {
	wall  site.Clock
	heard mono.Time // when wall came; 0 if it has not
	// boot and sent are of the message that brought wall.
	boot uint64
	sent mono.Time

	steady, behind *site.Clock
}

// SetWall takes a reading of this machine's wall clock, which may have been set since the last.
func (h *Host) SetWall(now mono.Time, wall site.Time) { h.clock.wall.Set(now, wall) }

// wallReading returns what a controller's pings say of its wall clock. An allocator's counts for nothing.
func (h *Host) wallReading(now mono.Time) site.Time {
	if h.replica != nil {
		return 0
	}
	return h.clock.wall.Site(now)
}

// takeWall takes the reading that came with a ping, unless a later one has overtaken it.
func (h *Host) takeWall(now mono.Time, from site.ControllerID, m *Message) {
	known := &h.peer(from).clocks
	if m.Wall == 0 || m.Boot == known.boot && m.Sent <= known.sent {
		return
	}
	if known.heard == 0 && !h.clock.running {
		h.clock.changed = true
	}
	known.boot, known.sent, known.heard = m.Boot, m.Sent, now
	known.wall.Set(now, m.Wall)
}

// TakeWitness notes the steady time by a node, which has counted it on its own clock since it last heard a site clock.
// Serve does that itself.
func (h *Host) TakeWitness(now mono.Time, request *wire.Request) {
	c := &h.clock
	if c.running && request.Steady == 0 || !h.Enrolled(request.Node) {
		return
	}
	if !c.running {
		c.called = true
		c.witnesses = withWitness(c.witnesses, now, request)
	} else if c.steady(now).Sub(request.Steady) > leastLag {
		c.changed = c.changed || len(c.behind) == 0
		c.behind = withWitness(c.behind, now, request)
	}
}

// withWitness adds a node's steady time to some others', if it knows that and there is room.
func withWitness(witnesses map[site.NodeID]site.Clock, now mono.Time, request *wire.Request) map[site.NodeID]site.Clock {
	_, known := witnesses[request.Node]
	if request.Steady == 0 || !known && len(witnesses) >= mostWitnesses {
		return witnesses
	}
	if witnesses == nil {
		witnesses = map[site.NodeID]site.Clock{}
	}
	witnesses[request.Node] = site.ClockAt(now, request.Steady)
	return witnesses
}

// medianWitness returns the steady time by some nodes, or 0 if there are none.
func medianWitness(now mono.Time, witnesses map[site.NodeID]site.Clock) site.Time {
	if len(witnesses) == 0 {
		return 0
	}
	earlier, _ := site.Medians(now, slices.Collect(maps.Values(witnesses)))
	return earlier
}

// steady returns the steady time as far as this Host knows it, or else 0.
func (c *clock) steady(now mono.Time) site.Time {
	if c.running {
		return c.Site(now).Add(-c.shift)
	}
	return medianWitness(now, c.witnesses)
}

// takeSteady takes the steady time from a pong.
func (h *Host) takeSteady(now mono.Time, from site.ControllerID, status *Status) {
	if !h.clock.running && status.Steady != 0 {
		h.peer(from).clocks.steady = new(site.ClockAt(now, status.Steady))
	}
	known := &h.peer(from).clocks
	h.clock.changed = h.clock.changed || known.behind == nil && status.Behind != 0
	known.behind = nil
	if status.Behind != 0 {
		known.behind = new(site.ClockAt(now, status.Behind))
	}
}

// takeSeed replaces the guess. The clock runs from there only if this Host's controller leads.
func (c *clock) takeSeed(seed *Seed) {
	if !c.running {
		c.Clock, c.shift = seed.Clock, seed.Shift
	}
	if seed.Late {
		c.setShift(seed.Shift)
	}
}

// setShift also forgets the nodes that were behind, since the step has allowed for them.
func (c *clock) setShift(shift time.Duration) {
	if shift != c.shift {
		c.behind = nil
	}
	c.shift = shift
}

// followClock takes a controller's reading of the site clock, which was made between asked and now.
func (h *Host) followClock(asked, now mono.Time, status *Status) {
	c := &h.clock
	c.changed = c.changed || !c.running
	c.setShift(status.Shift)
	c.follow(asked, now, status.Clock)
}

// clocks returns what the controller is told.
func (h *Host) clocks(now mono.Time) *Clocks {
	voters := h.voucher.Book().Voters
	clocks := &Clocks{Guess: !h.clock.running, Voters: len(voters), Vouched: h.HearsMajority(now), Called: h.clock.called}
	clocks.Walls = map[site.ControllerID]site.Clock{h.self.ID: h.clock.wall}
	for _, p := range h.peers {
		heard := p.clocks.heard != 0 && now.Sub(p.clocks.heard) < wallLasts
		if heard && slices.Contains(voters, p.id) {
			clocks.Walls[p.id] = p.clocks.wall
		}
		if clocks.Guess && p.clocks.steady != nil {
			clocks.Steady = append(clocks.Steady, *p.clocks.steady)
		}
		if p.clocks.behind != nil {
			clocks.Behind = append(clocks.Behind, *p.clocks.behind)
		}
	}
	if own := medianWitness(now, h.clock.behind); own != 0 {
		clocks.Behind = append(clocks.Behind, site.ClockAt(now, own))
	}
	if own := h.clock.steady(now); clocks.Guess && own != 0 {
		clocks.Steady = append(clocks.Steady, site.ClockAt(now, own))
	}
	return clocks
}

// tellClocks tells the controller of a change that it may be waiting for, ahead of the next regular news.
func (h *Host) tellClocks(now mono.Time) {
	if h.clock.changed {
		h.news.Clock, h.news.Clocks = new(h.clock.Clock), h.clocks(now)
	}
	h.clock.changed = false
}

func (c *clock) reading(now mono.Time) site.Time {
	if !c.running {
		return 0
	}
	return c.Site(now)
}

// follow takes a reading that was made between asked and now. It corrects at
// once as much as is surely wrong, and slowly the rest.
func (c *clock) follow(asked, now mono.Time, reading site.Time) {
	doubt := now.Sub(asked) / 2
	middle := asked.Add(doubt)
	if !c.running {
		// The answer may be that of a controller which was frozen, and read its clock as it woke. So a
		// first reading is dated at its arrival. That errs behind, by no more than the next one corrects.
		middle = now
	}
	step := reading.Sub(c.Site(middle))
	if c.running {
		unsure := max(min(step, doubt), -doubt)
		step += max(min(unsure/8, maxSlew), -maxSlew) - unsure
	}
	c.Set(middle, c.Site(middle).Add(step))
	c.running = true
}
