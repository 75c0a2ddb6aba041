package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"splay/internal/base/site"
)

// machines is a site as it really is, beside a cluster that is now and then restored from an old backup.
type machines struct {
	*testing.T
	random *rand.Rand
	state  *State
	now    site.Time
	// wiring is the operator's file, and on has the peak of each machine that a cluster let in and that is still powered.
	wiring Wiring
	on     map[string]site.Watts
}

// do applies a command, and checks that a refusal changes nothing and that a snapshot loses nothing.
func (m *machines) do(c Command) *Refusal {
	m.Helper()
	m.now += 1e9
	c.At = m.now
	before := m.state.Encode()
	copied := must(Decode(before))
	result, _ := m.state.Apply(&c)
	copied.Apply(must(DecodeCommand(c.Encode())))
	if after := m.state.Encode(); result.Refusal != nil && !bytes.Equal(before, after) || !bytes.Equal(after, copied.Encode()) {
		m.Fatalf("%+v, with the refusal %v, changed a state that it should not have, or a copy in another way", c, result.Refusal)
	}
	if book, total := m.state.Book().Floors(), m.state.Total().Floors; book != total {
		m.Fatalf("the book reserves %v, and the nodes %v", book, total)
	}
	return result.Refusal
}

// carryOut is do for a command that must be carried out.
func (m *machines) carryOut(c Command) {
	m.Helper()
	if refusal := m.do(c); refusal != nil {
		m.Fatal(refusal)
	}
}

func (m *machines) anyName() string { return fmt.Sprintf("gpu%02d", m.random.IntN(12)) }

func (m *machines) enrol() {
	gpus := 1 + m.random.IntN(3)
	spec := NodeSpec{Name: m.anyName(), Proof: fmt.Sprint(gpus), Hardware: site.Hardware{Accelerators: gpus, Floor: 300, Peak: 1000}}
	if m.random.IntN(8) == 0 {
		spec.Feeder = 1
	}
	if peak, on := m.on[spec.Name]; on && peak != spec.Hardware.NodePeak() {
		return // one name is one machine
	}
	known := m.state.NodeByName(spec.Name)
	if m.do(Command{Enrol: &spec, Settles: true}) != nil {
		return
	}
	racks, _ := m.wiring.index(nil)
	if rack := racks.rackOf(spec.Name); (known == nil || known.Absent) && (rack == nil || rack.Feeder != spec.Feeder || rack.NodePeak < spec.Hardware.NodePeak()) {
		m.Fatalf("%+v has enrolled under the wiring %+v", spec, m.wiring)
	}
	if rack := racks.rackOf(spec.Name); rack != nil && rack.NodePeak >= spec.Hardware.NodePeak() { // or else the file is untrue to an old record
		m.on[spec.Name] = spec.Hardware.NodePeak()
	}
}

func (m *machines) rewire() {
	from, to := m.random.IntN(4), 6+m.random.IntN(6)
	wiring := Wiring{Racks: []Rack{
		{Name: "a", Nodes: fmt.Sprintf("gpu[%02d-04]", from), NodePeak: site.Watts(2000 + 1000*m.random.IntN(2))},
		{Name: "b", Nodes: fmt.Sprintf("gpu05 gpu[06-%02d]", to), NodePeak: 3000},
	}}
	if !m.state.Book().Held && m.do(Command{SetWiring: &wiring}) == nil {
		m.wiring = wiring
	}
}

func (m *machines) powerOff() {
	if node := m.state.NodeByName(m.anyName()); node != nil {
		delete(m.on, node.Name)
		m.carryOut(Command{RemoveNode: &RemoveNode{Node: node.ID}})
	}
}

// confirm checks the invariant: once the power returns, each machine that is on has reported, or its peak is reserved.
func (m *machines) confirm() (checked int) {
	if !m.state.Book().Held || m.do(Command{ConfirmCap: &ConfirmCap{Watts: m.state.Book().Cap}}) != nil {
		return 0
	}
	for name, peak := range m.on {
		switch node := m.state.NodeByName(name); {
		case node == nil:
			m.Fatalf("%s is on, and has no record", name)
		case node.Unreported && (node.Reserved() < peak || !node.Unsettled):
			m.Fatalf("%s can draw %v and may run anything, and its record is %+v", name, peak, node)
		case node.Absent:
			checked++
		}
	}
	return checked
}

func TestARestoreWithTheWiringOverlooksNoMachine(t *testing.T) {
	absent := 0
	for seed := range uint64(60) {
		m := &machines{T: t, random: rand.New(rand.NewPCG(seed, 35)), state: New(DefaultLeast), now: 1e18, on: map[string]site.Watts{}}
		m.carryOut(Command{SetCap: &SetCap{Watts: site.Watts(3000 + m.random.IntN(60_000))}})
		backup := m.state.Encode() // which has no wiring yet
		m.rewire()
		for range 150 {
			switch roll := m.random.IntN(20); {
			case roll < 8:
				m.enrol()
			case roll < 12:
				m.powerOff()
			case roll < 14:
				m.rewire()
			case roll < 15:
				backup = m.state.Encode()
			case roll < 16:
				m.state = must(Decode(backup))
				m.state.SkipAhead(m.now, m.random.Uint64())
				if refusal := m.state.RestoreWiring(m.now, &m.wiring); refusal != nil {
					t.Fatal(refusal)
				}
			default:
				absent += m.confirm()
			}
		}
	}
	if absent < 50 {
		t.Errorf("only %d machines were missing from a backup", absent)
	}
}

func TestANodeThatHailsTakesThePlaceOfItsAbsentRecord(t *testing.T) {
	m := &machines{T: t, state: New(DefaultLeast), now: 1e18}
	m.carryOut(Command{SetCap: &SetCap{Watts: 10_000}})
	m.state.SkipAhead(m.now, 1)
	if refusal := m.state.RestoreWiring(m.now, &Wiring{Racks: []Rack{{Name: "a", Nodes: "n[1-2]", NodePeak: 6000}}}); refusal != nil {
		t.Fatal(refusal)
	}
	confirm := Command{ConfirmCap: &ConfirmCap{Watts: 10_000}}
	if m.do(confirm) == nil || m.state.Total().Accelerators != 0 {
		t.Errorf("two peaks of 6 kW fit 10 kW, or the site has %d accelerators", m.state.Total().Accelerators)
	}
	m.carryOut(Command{Enrol: &NodeSpec{Name: "n2", Hardware: site.Hardware{Accelerators: 2, Floor: 500, Peak: 3000}}, Former: Former{Node: 7, Era: 1}})
	if refusal, total := m.do(confirm), m.state.Total(); refusal != nil || total.Floors != 7000 || total.Nodes != 2 || total.Unsettled != 2 {
		t.Errorf("want one peak and one floor, got %v and %+v", refusal, total)
	}
}

func TestAnEnrolledNodeCannotOutgrowTheWiring(t *testing.T) {
	m := &machines{T: t, state: New(DefaultLeast)}
	m.carryOut(Command{SetWiring: &Wiring{Racks: []Rack{{Name: "a", Nodes: "n", NodePeak: 1000}}}})
	spec := NodeSpec{Name: "n", Hardware: site.Hardware{Accelerators: 1, Floor: 500, Peak: 1000}}
	grown := NodeSpec{Name: "n", Mode: site.Shadow, Hardware: site.Hardware{Accelerators: 1, Floor: 9000, Peak: 9000}}
	if first, second := m.do(Command{Enrol: &spec}), m.do(Command{Enrol: &grown}); first != nil || second == nil {
		t.Errorf("at 1 kW: %v; at 9 kW: %v", first, second)
	}
}

func TestAnOrderWithNoTicketOnlyLowers(t *testing.T) {
	rated, feeder, other := site.Surge{Ratio: 1.2, Duration: 5e9}, new(site.FeederID(0)), new(site.FeederID(1))
	for name, c := range map[string]struct {
		order SetCap
		taken bool
	}{
		"a cut":                      {SetCap{Watts: 8000}, true},
		"the same":                   {SetCap{Watts: 9000, Surge: rated}, true},
		"a raise":                    {SetCap{Watts: 9001}, false},
		"a cut with more surge":      {SetCap{Watts: 8999, Surge: site.Surge{Ratio: 1.5, Duration: 1e9}}, false},
		"a deep cut with more surge": {SetCap{Watts: 6000, Surge: site.Surge{Ratio: 1.5, Duration: 9e9}}, true},
		"a surge just over the cap":  {SetCap{Watts: 6001, Surge: site.Surge{Ratio: 1.5, Duration: 9e9}}, false},
		"a feeder's rated cut":       {SetCap{Watts: 4000, Feeder: feeder, Surge: rated}, true},
		"a feeder's cut":             {SetCap{Watts: 4000, Feeder: feeder}, true},
		"a feeder's raise":           {SetCap{Watts: 6000, Feeder: feeder}, false},
		"a feeder's first rating":    {SetCap{Watts: 5000, Feeder: feeder, Surge: rated}, false},
		"a feeder's cap removed":     {SetCap{Feeder: feeder}, false},
		"a feeder's first cap":       {SetCap{Watts: 6000, Feeder: other}, true},
	} {
		m := &machines{T: t, state: New(DefaultLeast)}
		m.carryOut(Command{SetCap: &SetCap{Watts: 9000, Surge: rated}})
		m.carryOut(Command{SetCap: &SetCap{Watts: 5000, Feeder: feeder}})
		c.order.LowerOnly = true
		if refusal := m.do(Command{SetCap: &c.order}); (refusal == nil) != c.taken {
			t.Errorf("%s: %v", name, refusal)
		}
	}
}
