package faults

import (
	"math/rand/v2"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

// storm is the faults in force.
type storm struct {
	undo    []func()
	cuts    map[[2]sim.Process]int
	slow    map[[2]sim.Process]time.Duration
	loss    float64
	repeat  float64
	late    float64
	damaged map[site.ControllerID]bool // has lost writes, and not stored them again

	changing bool          // see forAWhile
	tidied   bool          // tidyUp has ended
	removals int           // ever asked for
	quiet    time.Duration // a gentle trial has no fault before this
}

type fault struct {
	name   string
	gentle bool // it hits one controller, or is an operator's routine
	strike func(t *trial, span time.Duration)
}

var faults = []fault{
	{"kill a controller", true, hitController(scenario.Kill)},
	{"pause a controller", true, hitController(scenario.Pause)},
	{"stall a disk", true, hitController(scenario.StallDisk)},
	{"fill a disk", true, hitController(sim.FillDisk)},
	{"hold up a controller's state", true, hitController(sim.Busy)},
	{"wipe a disk", true, damage(scenario.Wipe)},
	{"roll back a disk", true, damage(scenario.Rollback)},
	{"isolate a controller", true, func(t *trial, span time.Duration) { t.isolate(span, t.victim()) }},
	{"restart a controller in good order", true, (*trial).restart},
	{"add a controller", true, (*trial).addController},
	{"remove a controller", true, (*trial).removeController},
	{"set the cap", true, (*trial).setCap},
	{"set a feeder's cap", true, (*trial).setFeederCap},
	{"enrol a node", true, (*trial).enrol},
	{"step a wall clock", true, (*trial).stepClock},
	{"cut all controllers' power", false, (*trial).cutPower},
	{"starve some processes", false, (*trial).starve},
	{"split the site", false, func(t *trial, span time.Duration) { t.isolate(span, t.some(t.processes())...) }},
	{"strand a controller with some nodes", false, (*trial).strand},
	{"cut links", false, (*trial).cutLinks},
	{"slow links", false, (*trial).slowLinks},
	{"lose, repeat and reorder", false, (*trial).garble},
	{"isolate a node", false, func(t *trial, span time.Duration) { t.isolate(span, sim.NodeProcess(t.node())) }},
	{"strand a node", false, (*trial).strandNode},
	{"kill an agent", false, hitNode(scenario.Kill)},
	{"pause an agent", false, hitNode(scenario.Pause)},
	{"cut a node's power", false, hitNode(scenario.PowerOff)},
	{"break a node's sensors", false, hitNode(scenario.BadSensor)},
	{"reset a node's limits", false, hitNode(scenario.ResetLimits)},
}

// startStorm draws which kinds of fault this seed has. A few kinds, often, meet in
// ways that all kinds, seldom, would not.
func (t *trial) startStorm() {
	s := &t.storm
	s.cuts, s.slow, s.damaged = map[[2]sim.Process]int{}, map[[2]sim.Process]time.Duration{}, map[site.ControllerID]bool{}
	t.Link = s.link
	kinds := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return t.gentle && !f.gentle })
	if t.rated {
		t.every(pick(t, 700*ms, 2*time.Second, 5*time.Second), t.shakeTheDraw)
	}
	t.random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	kinds = kinds[:min(len(kinds), pick(t, 3, 6, 12, len(faults)))]
	if t.timed != nil {
		kinds = t.clockFaults(kinds)
	}
	if t.upgrade.behind > 0 {
		kinds = append(kinds, slices.Repeat([]fault{{"change a controller's release", true, (*trial).changeRelease}}, 1+len(kinds)/2)...)
	}

	t.every(2*time.Second, func() { t.Backup(pick(t, t.controllers...)) })
	t.every(pick(t, 150*ms, 300*ms, 600*ms, 1200*ms), func() {
		if t.gentle && t.unwell() != "" {
			s.quiet = max(s.quiet, t.Now()+500*ms)
		}
		if t.gentle && (t.Now() < s.quiet || t.Now() < 2*time.Second) {
			return
		}
		f, span := pick(t, kinds...), t.upTo(pick(t, 50*ms, 600*ms, 1200*ms, 3*time.Second))
		t.say("%s for %v", f.name, span.Round(ms))
		t.tally["fault: "+f.name]++
		s.quiet = t.Now() + span + time.Second
		f.strike(t, span)
	})
}

func (s *storm) link(from, to sim.Process, random *rand.Rand) sim.Fate {
	link := [2]sim.Process{from, to}
	if s.cuts[link] > 0 || s.loss > 0 && random.Float64() < s.loss {
		return sim.Fate{Drop: true}
	}
	fate := sim.Fate{Delay: s.slow[link]}
	linger := func() time.Duration { return 1 + time.Duration(random.Int64N(int64(2*time.Second)))>>random.IntN(6) }
	if s.late > 0 && random.Float64() < s.late {
		fate.Delay += linger()
	}
	if s.repeat > 0 && random.Float64() < s.repeat {
		fate.Repeat = linger()
	}
	return fate
}

// lasts undoes a fault after its span, or at the healing if that is sooner.
func (t *trial) lasts(span time.Duration, undo func()) {
	done := false
	once := func() {
		if !done {
			done = true
			undo()
		}
	}
	t.storm.undo = append(t.storm.undo, once)
	t.after(span, once)
}

func (t *trial) heal() {
	t.say("heal")
	for _, undo := range t.storm.undo {
		undo()
	}
	t.Link = nil
	t.followBook()
	t.meter.healed = t.meter.book
	t.tidyUp()
}

// victim picks a controller or an allocator, favouring the leader and the feeders' primaries.
func (t *trial) victim() sim.Process {
	id := pick(t, t.Leader(), pick(t, t.meter.book.Feeders...).Primary.ID, pick(t, t.controllers...), pick(t, t.controllers...))
	id = max(id, 1)
	t.say("  controller %d", id)
	return sim.ControllerProcess(id)
}

func (t *trial) node() int {
	node := t.random.IntN(t.scenario.Site.Nodes)
	t.say("  node %d", node)
	return node
}

func (t *trial) processes() []sim.Process {
	all := []sim.Process{sim.Client}
	for _, id := range t.controllers {
		all = append(all, sim.ControllerProcess(id))
	}
	for i := range t.allocators {
		all = append(all, sim.Process(t.scenario.Site.Controllers+1+i))
	}
	for node := range t.scenario.Site.Nodes {
		all = append(all, sim.NodeProcess(node))
	}
	return all
}

func (t *trial) some(all []sim.Process) []sim.Process {
	some := slices.DeleteFunc(all, func(sim.Process) bool { return t.random.IntN(2) == 0 })
	t.say("  processes %v", some)
	return some
}

func (t *trial) isolate(span time.Duration, targets ...sim.Process) {
	oneWay := t.random.IntN(3) == 0
	t.say("  one way: %v", oneWay)
	t.lasts(span, t.Isolate(oneWay, targets...))
}

// strand lasts long enough for the others to recount.
func (t *trial) strand(span time.Duration) {
	nodes := t.processes()[1+len(t.controllers)+t.allocators:]
	t.isolate(span+time.Second, append(t.some(nodes), t.victim())...)
}

// links picks some of one controller's links, in one direction or both.
func (t *trial) links() (links [][2]sim.Process) {
	one, way := t.victim(), pick(t, "out", "in", "both")
	t.say("  %s", way)
	for _, other := range t.some(t.processes()) {
		if way != "in" {
			links = append(links, [2]sim.Process{one, other})
		}
		if way != "out" {
			links = append(links, [2]sim.Process{other, one})
		}
	}
	return links
}

func (t *trial) cutLinks(span time.Duration) {
	for _, link := range t.links() {
		t.storm.cuts[link]++
		t.lasts(span, func() { t.storm.cuts[link]-- })
	}
}

func (t *trial) slowLinks(span time.Duration) {
	delay, links := t.upTo(pick(t, 300*ms, 1500*ms)), t.links()
	t.say("  by %v", delay)
	if t.random.IntN(2) == 0 { // all that one node hears
		node := sim.NodeProcess(t.node())
		links = nil
		for _, from := range t.processes() {
			links = append(links, [2]sim.Process{from, node})
		}
	}
	for _, link := range links {
		t.storm.slow[link] += delay
		t.lasts(span, func() { t.storm.slow[link] -= delay })
	}
}

func (t *trial) garble(span time.Duration) {
	s := &t.storm
	s.loss, s.repeat, s.late = pick(t, 0, 0.1, 0.4), pick(t, 0, 0.1, 0.5), pick(t, 0, 0.1, 0.5)
	t.say("  loss %v, repeated %v, late %v", s.loss, s.repeat, s.late)
	t.lasts(2*span, func() { s.loss, s.repeat, s.late = 0, 0, 0 })
}

func hitController(action scenario.Action) func(*trial, time.Duration) {
	return func(t *trial, span time.Duration) { t.lasts(span, t.Hit(action, t.victim())) }
}

func hitNode(action scenario.Action) func(*trial, time.Duration) {
	return func(t *trial, span time.Duration) { t.hitNode(t.node(), action, span) }
}

func (t *trial) hitNode(node int, action scenario.Action, span time.Duration) {
	m := &t.meter
	t.countGrant(node, t.Now())
	if held := m.held[node]; action == scenario.Kill && m.orphaned[node].ends != never {
		if last := m.orphaned[node]; t.Now() < last.ends {
			held.Watts, held.Kept = max(held.Watts, last.at(t.Now())), max(held.Kept, last.Kept)
			held.Until = max(held.Until, last.Until) // This agent may have died before its first order.
		}
		m.orphaned[node] = orphan{held, never}
	}
	if action == scenario.Kill || action == scenario.PowerOff {
		// For reads, an agent's grant ends with it. The cap counts it until it expires.
		t.closeUntil(node, t.Now())
		m.record(node, t.Now(), 0)
	}
	if action == scenario.PowerOff {
		m.dark[node] = max(m.dark[node], t.Now()+span)
	}
	if action == scenario.ResetLimits {
		m.excused[node] = max(t.Now(), m.dark[node]) + 500*ms
	}
	t.lasts(span, t.Hit(action, sim.NodeProcess(node)))
}

// damage keeps the disks that have lost writes to a minority.
func damage(action scenario.Action) func(*trial, time.Duration) {
	return func(t *trial, span time.Duration) {
		victim, count := t.victim(), 1
		for _, id := range t.controllers {
			if t.stillDamaged(id) && sim.ControllerProcess(id) != victim {
				count++
			}
		}
		if 2*count >= len(t.newest.Members.Voters()) || count > 1 && t.storm.removals > 0 {
			t.say("  spared")
			t.lasts(span, t.Hit(scenario.Kill, victim))
			return
		}
		t.tally["disks that lost writes"]++
		t.storm.damaged[site.ControllerID(victim)] = true
		t.lasts(span, t.Hit(action, victim))
	}
}

// stillDamaged holds until the present leader knows a disk to have all that is applied.
func (t *trial) stillDamaged(id site.ControllerID) bool {
	own, up := t.Status(id)
	leader, _ := t.Status(own.Leader)
	if up && own.Ready && own.Standing == consensus.Current && leader.Term == own.Term && leader.Matched[id] >= max(own.Applied, t.newest.Index) {
		delete(t.storm.damaged, id)
	}
	return t.storm.damaged[id]
}

func (t *trial) cutPower(span time.Duration) {
	for _, id := range t.controllers {
		t.lasts(span+t.upTo(100*ms), t.Hit(scenario.Kill, sim.ControllerProcess(id)))
	}
}

// starve makes each answer or step cost so much that a few nodes are an overload.
func (t *trial) starve(span time.Duration) {
	cost := t.upTo(pick(t, 20*ms, 100*ms))
	t.say("  %v a step", cost)
	t.lasts(2*span, t.Starve(cost, t.some(t.processes()[1:])...))
}

func (t *trial) stepClock(time.Duration) {
	most := pick(t, time.Second, time.Hour)
	by := t.upTo(2*most) - most
	t.say("  by %v", by)
	victim := t.victim()
	t.StepWallClock(site.ControllerID(victim), by)
	t.Hit(scenario.Kill, victim)() // it reads the wall clock when it starts
}
