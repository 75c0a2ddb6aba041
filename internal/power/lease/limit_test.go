package lease

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/wiring"
)

var (
	firstLimitSeed = flag.Uint64("limit-seed", 0, "the first seed of TestLimitsHoldWhoeverServes")
	limitSeeds     = flag.Uint64("limit-seeds", 200, "how many seeds it runs")
)

// Here only the named limits stand between the nodes and their peaks. Every server has watts without end and
// gives all that it may, any may claim to be the primary, and an agent hands back nothing until it pleases.
func TestLimitsHoldWhoeverServes(t *testing.T) {
	var borrowed, asGuests int
	seeds := []uint64{1682, 4796, 5610, 9955, 35443} // each has found a bug
	for n := range *limitSeeds {
		seeds = append(seeds, *firstLimitSeed+n)
	}
	for _, seed := range seeds {
		c := newContest(seed)
		for c.now < mono.Time(20*time.Second) {
			c.step()
			if over := c.over(); over != "" {
				t.Fatalf("seed %d: at %v %s", seed, time.Duration(c.now), over)
			}
		}
		borrowed, asGuests = borrowed+c.borrowed, asGuests+c.asGuests
	}
	if borrowed == 0 || asGuests == 0 {
		t.Errorf("there were %d loans, and %d to guests", borrowed, asGuests)
	}
}

// Six nodes are in a row, in racks of three.
const contestants, contestSpan, rowSlice, rackSlice = 6, 1000, 400, 500

type contest struct {
	*rand.Rand
	now     mono.Time
	nodes   [contestants]contestant
	servers [3]rival
	mail    []letter
	// A fault comes once in calm steps. halved says that the row is two pools.
	calm   int
	halved bool

	borrowed, asGuests int
}

type contestant struct {
	*Holder
	want   site.Watts
	asleep mono.Time
	orphan Entitlement // of its last agent
}

type rival struct {
	*Ledger
	limits   Limits
	sessions [contestants]Session
	outlets  [contestants]Outlet
	// It names primary in its routes, hears no node until it is no longer deaf to it, and may ask for no pledges.
	primary Incarnation
	deaf    [contestants]mono.Time
	rests   mono.Time
	slow    mono.Time
}

type letter struct {
	at      mono.Time
	deliver func()
}

func newContest(seed uint64) *contest {
	c := &contest{Rand: rand.New(rand.NewPCG(seed, 7)), now: 1}
	c.calm = 10 << c.IntN(4)
	for i := range c.servers {
		s := &c.servers[i]
		s.Ledger = NewLedger(Incarnation{site.ControllerID(i + 1), uint64(i + 1)}, 0)
		s.page, s.primary = Feeder{Epoch: 1, Oldest: 1, Minted: 1}, c.servers[0].self
		s.account(1).pool = NoCap
	}
	c.connect()
	for i := range c.nodes {
		c.restart(&c.nodes[i])
	}
	return c
}

func (c *contest) connect() {
	for i := range c.servers {
		for node := range c.nodes {
			row := wiring.Slice{Pool: 10, Firm: rowSlice}
			if c.halved {
				row.Pool += wiring.PoolID(1 + node%2)
			}
			outlet := wiring.Outlet{Slices: []wiring.Slice{{Pool: wiring.PoolID(node / 3), Firm: rackSlice}, row}}
			c.servers[i].limits.Connect(&c.servers[i].outlets[node], outlet, 0, contestSpan)
		}
	}
}

func (c *contest) restart(n *contestant) {
	config := HolderConfig{Controllers: []site.ControllerID{1, 2, 3}, Boot: uint64(c.now), Seed: c.Uint64(), Lead: 20 * time.Millisecond, Span: contestSpan}
	if n.Holder != nil {
		n.orphan = n.Entitlement(c.now)
		config.Inherited, n.orphan.Fallback = n.orphan.Fallback, Fallback{}
	}
	n.Holder = NewHolder(c.now, config)
}

func (c *contest) within(d time.Duration) mono.Time {
	return c.now.Add(time.Duration(c.Int64N(int64(d))))
}

func (c *contest) step() {
	c.now = c.now.Add(10 * time.Millisecond)
	if c.IntN(c.calm) == 0 {
		c.strike(&c.servers[c.IntN(len(c.servers))], &c.nodes[c.IntN(len(c.nodes))])
	}
	mail := c.mail
	c.mail = nil
	for _, l := range mail {
		if l.at <= c.now {
			l.deliver()
		} else {
			c.mail = append(c.mail, l)
		}
	}
	for i := range c.nodes {
		if c.now >= c.nodes[i].asleep {
			c.run(i)
		}
	}
}

func (c *contest) strike(s *rival, n *contestant) {
	switch until, all := c.within(2*time.Second), c.IntN(2) == 0; c.IntN(12) {
	case 0, 1, 2:
		for i := range s.deaf {
			if all || c.IntN(2) == 0 {
				s.deaf[i] = until
			}
		}
	case 3, 4, 5, 6:
		for i := range c.servers {
			if all || c.IntN(2) == 0 {
				c.servers[i].primary = s.self
			}
		}
	case 7:
		s.rests = until
	case 8:
		s.slow = until
	case 9:
		n.asleep = until
	case 10:
		c.restart(n)
	default:
		c.halved = !c.halved
		c.connect()
	}
}

func (c *contest) send(s *rival, deliver func()) {
	delay := 15 * time.Millisecond
	if c.now < s.slow {
		delay <<= c.IntN(7)
	}
	c.mail = append(c.mail, letter{c.within(delay), deliver})
}

// run is one step of an agent whose guard takes every order at once.
func (c *contest) run(node int) {
	n := &c.nodes[node]
	held, _ := n.Held(c.now)
	if c.IntN(40) == 0 {
		n.want = site.Watts(c.IntN(3)) * contestSpan / 2
	}
	n.Guarded(c.now, n.Fallback(c.now, n.want))
	n.Return(held - n.want)
	ask, to := n.Poll(c.now)
	for _, id := range to {
		s, want := &c.servers[id-1], n.want
		c.send(s, func() {
			if grant := c.serve(s, node, &ask, want); grant != nil {
				c.send(s, func() { n.Receive(c.now, id, grant) })
			}
		})
	}
}

func (c *contest) serve(s *rival, node int, ask *Ask, want site.Watts) *Grant {
	if c.now < s.deaf[node] {
		return nil
	}
	session, outlet := &s.sessions[node], &s.outlets[node]
	outcome := s.Take(session, ask)
	if outcome == Ignored {
		return nil
	}
	s.limits.Review(c.now, 0)
	grant := &Grant{
		Serial: ask.Serial, Sent: ask.Sent, Boot: s.self.Boot, Stamp: c.now, Oldest: 1, For: Term - Drift,
		Route: Route{Epoch: 1, Primary: s.primary, Up: true}, Allocation: rowSlice, Raises: true, Lend: c.now >= s.rests,
		Ceiling: Ceiling{Kind: CeilingStated, Watts: rowSlice, Loan: rowSlice},
	}
	if outcome == Opened || outcome == Served {
		outlet.Hear(mono.Never)
		s.limits.Take(c.now, outlet, session, ask)
		room := s.limits.Room(c.now, outlet, ask)
		s.Give(session, min(want, room)-session.Held())
		told := &grant.Ceiling
		told.Promise, told.Keep = true, min(room, rowSlice*site.Watts(c.IntN(8)/7))
		told.Loan = s.limits.Gave(outlet, session.Held(), told.Keep, room)
		grant.Session, grant.Given = ask.Session, session.Given()
		if told.Loan > rowSlice {
			c.borrowed++
		}
		if told.Loan > rowSlice && outlet.guest {
			c.asGuests++
		}
	}
	return grant
}

// over says which limit the nodes may now exceed, if any.
func (c *contest) over() string {
	var racks [2]site.Watts
	for i := range c.nodes {
		racks[i/3] += max(c.nodes[i].Entitlement(c.now).At(c.now), c.nodes[i].orphan.At(c.now))
	}
	if slices.Max(racks[:]) > 3*rackSlice || racks[0]+racks[1] > contestants*rowSlice {
		return fmt.Sprint("the racks may draw ", racks)
	}
	return ""
}
