package corridor

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

var seeds = flag.Int("seeds", 300, "how many seeds the search of the ledger tries")

const (
	tick     = 20 * time.Millisecond
	testFirm = 1500
	term     = 500 * time.Millisecond // of a lease
)

var testHardware = site.Hardware{Accelerators: 2, Peak: 2000, Floor: 600, Idle: 300, Overshoot: 0.02, Actuation: 200 * time.Millisecond, Ballast: true}

// reckless proposes anything, but keeps for some seconds to one direction, so that it takes all the room that there is.
type reckless struct {
	random  *rand.Rand
	rising  bool
	wished  wishes
	quiet   *bool
	idles   bool // it stands still unless it wishes to rise
	careful planner
}

func (r *reckless) plan(now mono.Time, k *Keeper) {
	r.careful.plan(now, k)
	r.rising = r.rising != (r.random.IntN(60) == 0)
	if r.random.IntN(30) == 0 {
		r.wished = wishes{starts: site.Watts(max(r.random.IntN(4000)-3000, 0)), rise: site.Watts(max(r.random.IntN(4000)-2200, -200))}
	}
}

func (r *reckless) wishes() wishes { return r.wished }

func (r *reckless) propose(m *member, group *Group) Setting {
	if *r.quiet {
		return r.careful.propose(m, group)
	}
	if r.idles && r.wished.starts == 0 && r.wished.rise <= 0 && !group.Fresh { // It has room to lend.
		least := min(group.Limit, m.report.Firm)
		return Setting{least, least, group.Open}
	}
	move := func(watts, low site.Watts) site.Watts {
		by := site.Watts(r.random.IntN(1<<r.random.IntN(10))) - site.Watts(r.random.IntN(8))
		if !r.rising {
			by = -by
		}
		return min(max(watts+by, low), m.Hardware.Peak)
	}
	next := Setting{move(group.Limit, m.Hardware.Floor), move(group.Least, 0), group.Open || group.Job != 0 && r.random.IntN(2) == 0}
	if r.random.IntN(4) == 0 { // as narrow as can be
		next.Least = next.Limit
	}
	return next
}

// machine is a node with its hardware, which the checker alone reads.
type machine struct {
	id    site.NodeID
	node  *Node
	cards []hardware
	// server is the keeper that it talks to. Like a lease's session, it takes only ever newer replies, and only from that one.
	server          *Keeper
	asked, answered int
	taken           map[*Keeper]int
	// It is cut off until cutOff, and its agent is frozen until frozen. Either way it soon has only its allocation.
	cutOff, frozen mono.Time
	wrote          mono.Time // when its guard will have written the latest settings
	lapses         mono.Time // from when it has only its allocation
}

type hardware struct {
	inForce Setting
	writes  []write
	job     site.JobID
	running bool
}

type write struct {
	at mono.Time
	Setting
}

type packet struct {
	at, asked mono.Time
	machine   *machine
	keeper    *Keeper
	serial    int
	report    *Report
	grant     *Grant
}

// world is one feeder, with a network that loses, repeats and delays, and primaries that die.
type world struct {
	random  *rand.Rand
	now     mono.Time
	terms   Terms
	hw      site.Hardware
	writing time.Duration // the longest that a guard takes to write
	firm    site.Watts
	// eases has each allocation fall far under firm every few seconds, while the node keeps those watts.
	eases    bool
	machines []*machine
	keeper   *Keeper // nil between two
	// elected is told of each new keeper, if the feeder is one of several.
	elected func()
	drawn   Drawn
	packets []packet
	// quiet says that nothing fails yet, and restarts that agents may restart, which no bound survives for sure.
	quiet, restarts bool
	slow            time.Duration
	lastJob         site.JobID
	draws           []Range // what the hardware allowed, at each tick since quiet ended
}

func newWorld(seed uint64) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 1)), now: mono.Time(time.Hour), quiet: true, restarts: seed%8 < 2}
	w.hw, w.firm, w.writing = testHardware, testFirm, 100*time.Millisecond
	w.terms = Terms{Contract: Contract{Sealed: true}, Part: 1, Share: 1e6}
	for range 1 + w.random.IntN(3) {
		w.terms.Bounds = append(w.terms.Bounds, Bound{time.Duration(1+w.random.IntN(6)) * time.Second, site.Watts(700 + w.random.IntN(3000))})
	}
	w.slow = time.Duration(1+w.random.IntN(200)) * time.Millisecond
	if seed%2 == 1 { // quick hardware, on a low allocation
		w.hw.Actuation, w.writing, w.slow = 2*tick, tick, w.slow/5
		w.firm = 800 + site.Watts(w.random.IntN(200))
	}
	for i := range 2 + w.random.IntN(4) {
		m := &machine{id: site.NodeID(i + 1), node: NewNode(&w.hw), cards: make([]hardware, testHardware.Accelerators), taken: map[*Keeper]int{}}
		w.machines = append(w.machines, m)
	}
	return w
}

func (w *world) chance(every time.Duration) bool {
	return !w.quiet && w.random.Int64N(int64(every/tick)) == 0
}

func (w *world) upTo(d time.Duration) mono.Time {
	return w.now.Add(time.Duration(w.random.Int64N(int64(d))))
}

func (w *world) send(p packet) {
	for range [...]int{0, 1, 1, 1, 1, 1, 1, 2}[w.random.IntN(8)] {
		if p.at = w.upTo(w.slow); w.chance(time.Second) {
			p.at = w.upTo(5 * time.Second)
		}
		w.packets = append(w.packets, p)
	}
}

func (w *world) deliver(p packet) {
	switch m := p.machine; {
	case w.now < m.cutOff:
	case p.report != nil && w.keeper != nil && p.keeper == w.keeper && p.serial > m.taken[p.keeper]:
		m.taken[p.keeper] = p.serial
		if p.grant = p.keeper.Serve(w.now, m.id, p.report.Vetted(&w.hw), 0); p.grant != nil {
			p.report, p.grant.Eases = nil, w.eases
			w.send(p)
		}
	case p.report == nil && p.keeper == m.server && p.serial > m.answered && w.now >= m.frozen && w.now.Sub(p.asked) < term:
		m.answered = p.serial
		m.lapses = p.asked.Add(term - w.hw.Actuation)
		m.node.Take(w.now, p.grant)
	}
}

func (w *world) step() {
	w.now = w.now.Add(tick)
	if w.chance(15 * time.Second) {
		w.keeper = nil
	} else if w.keeper == nil && w.random.IntN(10) == 0 {
		w.keeper = NewKeeper(w.now, w.random.Uint64(), &w.drawn)
		w.keeper.proposer = &reckless{random: w.random, quiet: &w.quiet, idles: w.elected != nil}
		if w.elected != nil {
			w.elected()
		}
	}
	if w.keeper != nil && w.now%mono.Time(5*tick) == 0 {
		w.keeper.Tend(w.now, w.terms, w.members())
	}
	due := w.packets
	w.packets = nil
	for _, p := range due {
		if p.at > w.now {
			w.packets = append(w.packets, p)
		} else {
			w.deliver(p)
		}
	}
	var draw Range
	for _, m := range w.machines {
		w.run(m)
		draw = draw.plus(w.draw(m))
	}
	if !w.quiet {
		w.draws = append(w.draws, draw)
	}
}

func (w *world) members() (members []Member) {
	for _, m := range w.machines {
		members = append(members, Member{ID: m.id, Hardware: &w.hw, Busy: slices.ContainsFunc(m.cards, func(c hardware) bool { return c.job != 0 })})
	}
	return members
}

func (w *world) run(m *machine) {
	switch {
	case w.chance(40 * time.Second):
		m.cutOff = w.upTo(12 * time.Second)
	case w.chance(60 * time.Second):
		m.frozen = w.upTo(5 * time.Second)
	case w.restarts && w.chance(40*time.Second):
		m.node, m.answered = NewNode(&w.hw), m.asked
	}
	if w.now < m.frozen {
		return
	}
	for slot := range m.cards {
		c := &m.cards[slot]
		switch {
		case c.job == 0 && w.now >= m.cutOff && w.chance(3*time.Second):
			w.lastJob++
			c.job = w.lastJob
		case c.job != 0 && w.now >= m.cutOff && w.chance(8*time.Second):
			c.job, c.running = 0, false
		}
		c.running = c.running || c.job != 0 && w.now >= m.cutOff && m.node.Open(1<<slot)
		m.node.Use(slot, Use{Job: c.job, Need: testHardware.Peak}, c.running)
	}
	if !m.node.Ordered() {
		m.node.Has([]site.Watts{600, 600}, []site.Watts{0, 0}, w.firm)
	}
	limits := 2 * w.hw.Peak
	if w.now >= m.lapses {
		limits = 2 * w.firm
	}
	if m.node.Step(w.now, limits, w.allotted(m), 0) {
		w.write(m)
	}
	if m.node.Ordered() && w.now >= m.wrote {
		m.node.Written(w.now, 0)
	}
	if w.now >= m.cutOff && w.random.IntN(5) == 0 {
		if w.keeper != nil && m.server != w.keeper && w.random.IntN(3) == 0 {
			m.server, m.answered = w.keeper, m.asked
		}
		m.asked++
		w.send(packet{asked: w.now, machine: m, keeper: m.server, serial: m.asked, report: m.node.Report(w.now)})
	}
}

// allotted returns the limit that a machine's allocation now affords.
func (w *world) allotted(m *machine) site.Watts {
	if w.eases && !w.quiet && (int(w.now/mono.Time(3*time.Second))+int(m.id))%3 == 0 {
		return w.hw.Floor + 50
	}
	return w.firm
}

// write has a machine's guard write its node's settings.
func (w *world) write(m *machine) {
	m.wrote = max(m.wrote, w.upTo(w.writing))
	for slot := range m.cards {
		c := &m.cards[slot]
		c.writes = append(c.writes, write{m.wrote.Add(time.Duration(w.random.Int64N(int64(w.hw.Actuation)))), m.node.Setting(slot)})
	}
}

// draw returns the least and the most that any jobs could make the machine draw.
func (w *world) draw(m *machine) (sum Range) {
	hw, now := &w.hw, w.now
	for slot := range m.cards {
		c := &m.cards[slot]
		for i, write := range slices.Backward(c.writes) {
			if write.at <= now {
				c.inForce, c.writes = write.Setting, c.writes[i+1:]
				break
			}
		}
		limit := max(c.inForce.Limit, hw.Floor)
		if now >= m.lapses {
			limit = min(limit, w.firm)
		}
		least := max(min(c.inForce.Least, limit), hw.Idle)
		if sum = sum.plus(Range{least, least}); c.running {
			sum.Most += hw.Cost(limit) - least
		}
	}
	return sum
}

// moved returns how far a draw could have moved in the latest window, given what it could be at each tick.
func moved(draws []Range, window time.Duration) site.Watts {
	hull := draws[len(draws)-1]
	for _, draw := range draws[max(len(draws)-int(window/tick)-1, 0):] {
		hull = hull.hull(draw)
	}
	return hull.Width()
}

// checkRanges returns an error if the draw could be outside the sum of the nodes' ranges.
func (w *world) checkRanges() error {
	var holds Range
	for _, m := range w.machines {
		holds = holds.plus(m.node.holds()).plus(Range{w.hw.Idle, w.hw.Idle}.times(len(m.cards)))
	}
	if draw := w.draws[len(w.draws)-1]; !w.restarts && !holds.contains(draw) {
		return fmt.Errorf("the draw could be %v, where the nodes' ranges add up to %v", draw, holds)
	}
	return nil
}

// search runs one seed. It returns the most of a bound that was used, and for how many ticks the bounds were said to be guaranteed.
func (w *world) search() (used float64, guaranteed int, err error) {
	for began := w.now; w.keeper == nil || w.keeper.Status(w.now).Doubt != NoDoubt; w.step() {
		if w.now.Sub(began) > time.Minute {
			return 0, 0, fmt.Errorf("a quiet site has no guarantee after a minute: %+v", w.keeper.Status(w.now))
		}
	}
	w.quiet = false
	for range 60 * time.Second / tick {
		w.step()
		if err := w.checkRanges(); err != nil {
			return 0, 0, err
		}
		var status *Status
		if w.keeper != nil {
			status = w.keeper.Status(w.now)
		}
		sure := status != nil && status.Doubt == NoDoubt
		if sure {
			guaranteed++
		}
		for i, b := range w.terms.Bounds {
			moved := moved(w.draws, b.Window)
			used = max(used, float64(moved)/float64(b.Watts))
			switch {
			case moved > b.Watts && (sure || !w.restarts):
				return 0, 0, fmt.Errorf("the draw could move by %v in %v, where the bound is %v", moved, b.Window, b.Watts)
			case sure && moved > status.Moved[i].Watts:
				return 0, 0, fmt.Errorf("the draw could move by %v in %v, where the status says %v", moved, b.Window, status.Moved[i].Watts)
			}
		}
	}
	return used, guaranteed, nil
}

func TestNoProposerOrFaultCanPassABound(t *testing.T) {
	t.Parallel()
	var near, sure int
	for seed := range uint64(*seeds) {
		w := newWorld(seed)
		used, guaranteed, err := w.search()
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if used > 0.9 {
			near++
		}
		if guaranteed > 0 {
			sure++
		}
	}
	// A ledger that refused everything, or never gave its word, would pass too.
	if near < *seeds/2 || sure < *seeds/2 {
		t.Errorf("of %d seeds, %d came within a tenth of a bound, and %d were ever guaranteed", *seeds, near, sure)
	}
}

func TestNoAllocationThatIsEasedDownCanPassABound(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds / 3) {
		w := newWorld(seed)
		w.eases = true
		if _, _, err := w.search(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}
