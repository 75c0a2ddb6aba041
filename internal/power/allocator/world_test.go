package allocator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

const ms = time.Millisecond

var hardware = site.Hardware{Accelerators: 1, Peak: 1100, Floor: 100, Actuation: 50 * ms}

// setup describes a world. Each node has a floor of 100 W and can use 1,000 more.
type setup struct {
	seed                         uint64
	controllers, feeders, nodes  int
	sparing                      bool // the Hosts act as if they were busy
	notesDeaths                  bool // as a controller does from format 5
	upgrading                    bool // the log's format has no allocations yet
	allocators                   int
	pooling                      bool // its feeders count as small ones
	cap                          site.Watts
	delay, jitter, actuation     time.Duration
	loss, repeats, late, drifted float64
}

func plain() setup {
	return setup{seed: 1, controllers: 3, feeders: 2, nodes: 8, cap: 4800, delay: 500 * time.Microsecond, actuation: 50 * ms}
}

// world runs real Hosts and Holders over a faulty network, with Raft reduced to
// one Book that commits while a leader reaches a majority. After every event it
// checks the cap against what the nodes themselves hold.
type world struct {
	setup
	t      testing.TB
	random *rand.Rand
	now    time.Duration

	reasons []lease.Reason // of the recounts that have been proposed
	events  []event        // latest first
	book    *lease.Book
	index   uint64
	leader  site.ControllerID
	term    uint64

	hosts []*process // by id, from 1
	fleet []*member  // by id, from 1
	// cut holds the links that lose everything. Nodes count from 100.
	cut    map[[2]int]bool
	slow   map[int]time.Duration // what an address adds to the delay, each way
	lapses int
	opens  int
	check  func() // if set, runs after every event too

	alive     map[site.NodeID]bool
	ended     []Ended
	answers   map[uint64]func(Answer)
	telemetry func(to site.ControllerID, telemetry *wire.Telemetry)
}

type event struct {
	at time.Duration
	do func()
}

// localClock is one machine's.
type localClock struct {
	origin mono.Time
	rate   float64
}

func (c localClock) at(t time.Duration) mono.Time { return c.origin + mono.Time(float64(t)*c.rate) }

func (c localClock) when(t mono.Time) time.Duration {
	return time.Duration(float64(t-c.origin)/c.rate) + 2
}

func newWorld(t testing.TB, s setup) *world {
	w := &world{
		setup: s, t: t, random: rand.New(rand.NewPCG(s.seed, 0)), book: &lease.Book{},
		hosts: []*process{nil}, fleet: []*member{nil},
		cut: map[[2]int]bool{}, alive: map[site.NodeID]bool{}, answers: map[uint64]func(Answer){},
	}
	w.must(w.book.SetCap(s.cap, site.Surge{}))
	for range s.controllers {
		w.book.SetVoters(append(slices.Clone(w.book.Voters), w.addHost().id))
	}
	for range s.allocators {
		p := w.addHost()
		p.allocator = true
		w.must(w.book.AddAllocator(p.id))
	}
	for i := range s.nodes {
		w.must(w.enrol(site.FeederID(i % s.feeders)))
	}
	for _, p := range w.hosts[1:] {
		p.start()
	}
	w.elect()
	return w
}

func (w *world) must(err error) {
	if err != nil {
		w.fail("%v", err)
	}
}

func (w *world) fail(format string, args ...any) {
	w.t.Helper()
	w.t.Fatalf("seed %d at %v: %s", w.seed, w.now, fmt.Sprintf(format, args...))
}

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(d) + 1))
}

func (w *world) chance(p float64) bool { return w.random.Float64() < p }

func (w *world) newClock() localClock {
	return localClock{mono.Time(1 + w.upTo(time.Hour)), 1 + w.drifted*float64(w.random.IntN(3)-1)}
}

func (w *world) after(d time.Duration, do func()) {
	at := w.now + max(d, 0)
	i, _ := slices.BinarySearchFunc(w.events, at, func(e event, at time.Duration) int { return int(at - e.at) })
	w.events = slices.Insert(w.events, i, event{at, do})
}

func (w *world) run(d time.Duration) {
	end := w.now + d
	for len(w.events) > 0 && w.events[len(w.events)-1].at <= end {
		e := w.events[len(w.events)-1]
		w.now, w.events = e.at, w.events[:len(w.events)-1]
		e.do()
		w.checkCap()
		w.checkRatings()
		if w.check != nil {
			w.check()
		}
	}
	w.now = end
}

// until runs until done, and fails if that takes longer than limit.
func (w *world) until(limit time.Duration, what string, done func() bool) time.Duration {
	w.t.Helper()
	start := w.now
	for !done() {
		if w.now-start > limit {
			w.fail("waited over %v until %s; the book is %+v\n%v", limit, what, w.book, w.fleet[1:])
		}
		w.run(5 * ms)
	}
	return w.now - start
}

func (w *world) checkCap() {
	var out [16]site.Watts
	for _, m := range w.fleet[1:] {
		out[m.feeder] += m.entitled()
	}
	for i, f := range w.book.Feeders {
		most := f.Charge
		if w.pooling {
			most = f.Carries()
		}
		if out[i] > most || f.InForce != 0 && f.Reserved+out[i] > f.InForce {
			w.fail("the nodes of feeder %d may draw %v, over its charge: %+v\n%v", i, out[i], f, w.fleet[1:])
		}
	}
	if w.entitled() > w.book.Charges() {
		w.fail("the nodes may draw %v, over the charges: %+v\n%v", w.entitled(), w.book, w.fleet[1:])
	}
}

// checkRatings checks what the Book reports in force against the ratings that the nodes use.
func (w *world) checkRatings() {
	var parts [16]float64 // of the cap, by feeder
	var total float64
	for _, m := range w.fleet[1:] {
		f, surge := &w.book.Feeders[m.feeder], m.surge
		if w.now >= m.expiry || !surge.Rated() {
			continue
		}
		if !surge.Within(w.book.SurgeInForce()) || f.InForce != 0 && !surge.Within(f.SurgeInForce()) {
			w.fail("node %d uses a rating of %v, which is no longer in force: %+v", m.id, surge, w.book)
		}
		if m.ticket <= w.book.Covered {
			part := m.floorShare * float64(hardware.NodeFloor())
			parts[m.feeder], total = parts[m.feeder]+part, total+part
		}
		if total > float64(w.book.InForce) || f.InForce != 0 && parts[m.feeder] > float64(f.InForce) {
			w.fail("the nodes' parts of the cap add up to %v: %+v", parts, w.book)
		}
	}
}

// entitled returns what the nodes may draw above their floors.
func (w *world) entitled() (total site.Watts) {
	for _, m := range w.fleet[1:] {
		total += m.entitled()
	}
	return total
}

// tallies returns what the replicated state would sum up.
func (w *world) tallies() []Tally {
	tallies := make([]Tally, len(w.book.Feeders))
	for _, m := range w.fleet[1:] {
		tallies[m.feeder].Basis += m.node().Weight
		tallies[m.feeder].Recorded += m.recorded
	}
	return tallies
}

// tell tells the controllers of a change in a node's record.
func (w *world) tell(m *member) {
	w.index++
	for _, p := range w.hosts[1:] {
		p.update(Update{Nodes: []Node{m.node()}, Tallies: w.tallies(), Applied: w.index, Allots: !w.upgrading, NotesDeaths: w.notesDeaths})
	}
}

func (w *world) held() (total site.Watts) {
	for _, m := range w.fleet[1:] {
		total += m.holds()
	}
	return total
}

// transmit delivers a datagram any number of times.
func (w *world) transmit(from, to int, deliver func()) {
	for again := true; again; again = w.chance(w.repeats) {
		if w.cut[[2]int{from, to}] || w.chance(w.loss) {
			continue
		}
		delay := w.delay + w.upTo(w.jitter) + w.slow[from] + w.slow[to]
		if w.chance(w.late) {
			delay += w.upTo(1500 * ms)
		}
		w.after(delay, deliver)
	}
}

func (w *world) sever(a, b int, cut bool) { w.cut[[2]int{a, b}], w.cut[[2]int{b, a}] = cut, cut }

// isolate cuts one address off from all others, or restores it.
func (w *world) isolate(address int, cut bool) {
	for id := 1; id < len(w.hosts); id++ {
		w.sever(address, id, cut)
	}
	for _, m := range w.fleet[1:] {
		w.sever(address, m.address(), cut)
	}
}

// quorate reports whether a controller could commit as the leader.
func (w *world) quorate(id site.ControllerID) bool {
	reached := 0
	for _, voter := range w.book.Voters {
		if w.reaches(id, voter) {
			reached++
		}
	}
	return slices.Contains(w.book.Voters, id) && w.reaches(id, id) && 2*reached > len(w.book.Voters)
}

func (w *world) reaches(a, b site.ControllerID) bool {
	p := w.hosts[b]
	return p.host != nil && !p.stalled && w.now >= p.paused && (a == b || !w.cut[[2]int{int(a), int(b)}] && !w.cut[[2]int{int(b), int(a)}])
}

// elect stands in for Raft's elections and heartbeats, for ever.
func (w *world) elect() {
	if id := w.book.Voters[w.random.IntN(len(w.book.Voters))]; !w.quorate(w.leader) && w.quorate(id) && (w.leader == 0 || w.chance(0.15)) {
		w.leader = id
		w.term++
	}
	w.replicate()
	w.after(50*ms, w.elect)
}

func (w *world) replicate() {
	if !w.quorate(w.leader) {
		return
	}
	w.index++
	book := w.book.Clone()
	for _, p := range w.hosts[1:] {
		if host := p.host; !p.allocator && w.reaches(w.leader, p.id) {
			update := Update{Book: book, Ready: w.now >= p.started+2*w.delay, Applied: w.index, Role: &Role{w.leader, w.term}, Allots: !w.upgrading, NotesDeaths: w.notesDeaths}
			p.applies = max(p.applies, w.now+w.delay+w.upTo(w.jitter))
			w.after(p.applies-w.now, func() { p.call(host, func(now mono.Time) { host.Update(now, update) }) })
		}
	}
}

func (w *world) commit(change lease.Change) {
	change.Basis = w.tallies()[change.Feeder].Basis
	if w.book.Apply(change) == nil {
		if change.Step == lease.Open {
			w.opens++
		}
		w.must(w.book.Check())
		w.replicate()
	}
}

func (w *world) enrol(feeder site.FeederID) error {
	ticket, err := w.book.Enrol(feeder, hardware.NodeFloor())
	if err != nil {
		return err
	}
	m := &member{w: w, id: site.NodeID(len(w.fleet)), feeder: feeder, ticket: ticket, clock: w.newClock(), most: 1000, actuation: w.actuation}
	w.fleet = append(w.fleet, m)
	m.weighed = w.book.Reweigh(feeder)
	w.tell(m)
	m.start()
	m.work()
	return w.book.Check()
}

// settled reports whether all of the cap is handed out and every node has a lease from its primary.
func (w *world) settled() bool {
	room := false
	for _, f := range w.book.Feeders {
		if f.Epoch == 0 || f.Counting() || f.Cap != f.InForce {
			return false
		}
		if ordered := w.book.Surge; f.Loosest.Surge != ordered && (f.Cap == 0 || f.Loosest.Surge != ordered.Min(f.Surge)) {
			return false
		}
		room = room || f.Cap == 0 || f.Floors+f.Charge < f.Cap
	}
	for _, m := range w.fleet[1:] {
		if page := w.book.Feeders[m.feeder]; w.now >= m.expiry || m.ask.Server != page.Primary || m.ask.Epoch != page.Epoch {
			return false
		}
	}
	out := w.book.Floors() + w.book.Charges()
	return (out == w.book.Cap || out < w.book.Cap && !room) && !slices.ContainsFunc(w.fleet[1:], (*member).standing)
}

func (w *world) settle() {
	w.t.Helper()
	w.until(10*time.Second, "the site has settled", w.settled)
	w.run(200 * ms)
}

// process is a controller or an allocator.
type process struct {
	unsure    bool // as it last told
	w         *world
	id        site.ControllerID
	host      *Host // nil while dead
	allocator bool
	clock     localClock
	site      site.Clock
	disk      *lease.Book // what it starts from, which is always old
	started   time.Duration
	paused    time.Duration // until then
	stalled   bool
	applies   time.Duration
	updates   []Update // those that its Host has yet to take
}

func (w *world) addHost() *process {
	p := &process{w: w, id: site.ControllerID(len(w.hosts))}
	w.hosts = append(w.hosts, p)
	return p
}

func (p *process) start() {
	w := p.w
	p.clock, p.started, p.updates = w.newClock(), w.now, nil
	host := New(p.clock.at(w.now), Config{ID: p.id, Boot: w.random.Uint64() | 1, Clock: site.Time(1 + w.upTo(time.Hour)), Allocator: p.allocator}, p)
	host.newLeveller = func() leveller { return &reckless{wants: map[site.NodeID]site.Watts{}} }
	if !w.pooling {
		host.smallFeeder = 0
	}
	if p.host = host; w.sparing {
		host.spareFrom = 0
	}
	if p.disk == nil {
		p.disk = w.book.Clone()
	}
	update := Update{Book: p.disk, Tallies: w.tallies(), Applied: w.index}
	for _, m := range w.fleet[1:] {
		update.Nodes = append(update.Nodes, m.node())
	}
	p.update(update)
	var tick func(mono.Time)
	tick = func(now mono.Time) {
		host.Tick(now)
		w.after(p.clock.when(host.Next())-w.now, func() { p.call(host, tick) })
	}
	w.after(w.upTo(lease.PingEvery), func() { p.call(host, tick) })
}

// call runs do as soon as the process runs, unless that Host has died.
func (p *process) call(host *Host, do func(now mono.Time)) {
	switch {
	case host == nil || host != p.host:
	case p.w.now < p.paused:
		p.w.after(p.paused-p.w.now, func() { p.call(host, do) })
	default:
		do(p.clock.at(p.w.now))
	}
}

func (p *process) update(update Update) {
	if p.allocator {
		update = Update{Controllers: slices.Clone(p.w.book.Voters)}
	}
	// Updates come in the log's order, even to a process that has been paused.
	p.updates = append(p.updates, update)
	p.call(p.host, func(now mono.Time) {
		next := p.updates[0]
		p.updates = p.updates[1:]
		p.host.Update(now, next)
	})
}

func (p *process) Send(to site.ControllerID, message *Message) {
	m, peer := message.Clone(), p.w.hosts[to]
	p.w.transmit(int(p.id), int(to), func() {
		peer.call(peer.host, func(now mono.Time) { peer.host.Receive(now, p.id, m) })
	})
}

func (*process) Call(site.NodeID) {}

func (p *process) Telemetry(to site.ControllerID, telemetry *wire.Telemetry) {
	if p.w.telemetry != nil {
		p.w.telemetry(to, telemetry)
	}
}

func (p *process) Tell(news News) {
	w := p.w
	for _, change := range news.Changes {
		if change.Step == lease.Open {
			if w.reasons = append(w.reasons, change.Reason); change.Reason == "" {
				w.fail("%+v has no reason", change)
			}
		}
		if w.leader == p.id && w.quorate(p.id) {
			w.transmit(0, 0, func() { w.after(w.delay, func() { w.commit(change) }) })
		}
	}
	for _, id := range news.Alive {
		w.alive[id] = true
	}
	for _, id := range news.Silent {
		w.alive[id] = false
	}
	w.ended = append(w.ended, news.Ended...)
	for _, answer := range news.Answers {
		w.answers[answer.ID](answer)
		delete(w.answers, answer.ID)
	}
	if news.Clock != nil {
		p.site, p.unsure = *news.Clock, news.Unsure
	}
}

// reckless gives every node all that it asks for, whatever the pool and the
// share. Nodes put what they want in Demand.Falling and their most in Excess.
type reckless struct{ wants map[site.NodeID]site.Watts }

func (r *reckless) Bindings() []level.Binding { return nil }

func (r *reckless) Keep(node site.NodeID) site.Watts { return site.Watts(node%3) * 1000 }

func (r *reckless) Serve(_ mono.Time, id site.NodeID, _ *site.Hardware, demand *level.Demand, books level.Books) (site.Watts, level.Offer) {
	r.wants[id] = demand.Excess
	return demand.Falling - books.Held, level.Offer{}
}

func (r *reckless) Steer(mono.Time, level.Steering) {}

func (r *reckless) Memory(mono.Time) *level.Memory { return nil }

func (r *reckless) Remember(mono.Time, *level.Memory) {}

func (r *reckless) Summary(mono.Time) (summary level.Summary) {
	for _, want := range r.wants {
		summary.Want += want
	}
	return summary
}
