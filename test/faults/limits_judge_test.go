package faults

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/cluster/state"
	"splay/internal/daemon/translate"
)

// Six machines stand in three racks, which have cords to two sources. Nothing here uses a sum of the product's.

// fifthsOnFirst is how much of each rack's load the first source carries while both are sound. The last rack has no other.
var fifthsOnFirst = [...]uint32{2, 3, 5}

const (
	// overloadRatio is what a source can carry just after a loss, if the wiring says so.
	overloadRatio = 1.5
	// leasesEnd is how long after the controllers no lease is left.
	leasesEnd = 700 * ms
	// calmFor is how long a sound cluster may take to make room for a card that it has been told is bad.
	calmFor = 5 * time.Second
)

var unbounded = math.Inf(1)

// bound is something that an operator can limit.
type bound struct {
	kind, name string // only a named limit has a name
	number     int
	hard       float64
	// ordered is the highest figure that the cluster may have for it.
	ordered  float64
	changing bool
}

func (b *bound) String() string { return fmt.Sprint(b.kind, " ", b.number) }

func (b *bound) feederID() *uint32 {
	if b.kind != "feeder" {
		return nil
	}
	return new(uint32(b.number))
}

// carries reports whether all of a machine's draw is on the bound, after the worst loss. A source's is that of the other.
func (b *bound) carries(m *machine) bool {
	switch b.kind {
	case "feeder":
		return int(m.feeder) == b.number
	case "rack":
		return m.rack == b.number
	case "source":
		return b.number == 0 || fifthsOnFirst[m.rack] < 5
	}
	return true
}

// promise is an answer that the draw beneath a bound is within some watts.
type promise struct {
	*bound
	watts float64
	by    string
	// asked is when the call began. The answer must allow for every card that the cluster had been told of by then.
	asked       time.Duration
	from, until time.Duration
	curtailment bool
}

type judge struct {
	bounds   []*bound
	promises []promise
	// hasWiring is false on a site with only caps, and reserve true on one whose sources have an overload.
	hasWiring, reserve bool
	// calm is since when all the controllers have run and all the machines that are on have been heard, and dark since when no controller has run.
	calm, dark time.Duration
	// broken is the first fault that was found. Only fail sets it.
	broken error
}

func (h *hall) fail(err error) {
	if h.broken == nil {
		h.broken = err
	}
}

func (h *hall) drawBounds() {
	add := func(kind string, count int, each ...float64) {
		for number := range count {
			b := &bound{kind: kind, number: number, hard: unbounded}
			if len(each) > 0 {
				b.name, b.hard = fmt.Sprint(kind, number), h.beneath(b)*pick(h.trial, each...)
				h.say("  %v can carry %v", b, b.hard)
			}
			b.ordered, h.bounds = b.hard, append(h.bounds, b)
		}
	}
	add("site", 1)
	add("outage cap", 1)
	add("feeder", h.scenario.Site.Feeders)
	h.bounds[0].ordered, h.dark = h.scenario.Site.CapW, never
	if h.hasWiring = h.random.IntN(5) > 0; h.hasWiring {
		h.reserve = h.random.IntN(3) == 0
		add("source", 2, 2200, 3000, 5000)
		add("rack", len(fifthsOnFirst), 2100, 2400, 3000, 5000)
	}
}

// beneath counts the machines on a bound.
func (h *hall) beneath(b *bound) (count float64) {
	for _, m := range h.machines {
		if b.carries(m) {
			count++
		}
	}
	return max(count, 1)
}

func (h *hall) wiringFile() *pb.SetWiringRequest {
	file := &pb.SetWiringRequest{}
	for _, b := range h.bounds {
		supply := &pb.Supply{HardW: b.hard}
		switch {
		case b.name == "":
			continue
		case b.kind == "source":
			file.Survive = append(file.Survive, &pb.Loss{Limits: []string{b.name}})
			if h.reserve {
				supply.Overload = &pb.Surge{Ratio: overloadRatio, Seconds: 4}
			}
		case fifthsOnFirst[b.number] == 5:
			supply.From = "source0"
		default:
			supply.Cords = []*pb.Cord{{To: "source0", Weight: fifthsOnFirst[b.number]}, {To: "source1", Weight: 5 - fifthsOnFirst[b.number]}}
		}
		file.Limits = append(file.Limits, &pb.NamedLimit{Name: b.name, Supply: supply})
	}
	for _, m := range h.machines {
		file.Racks = append(file.Racks, &pb.Rack{Name: m.name, Nodes: m.name, Feeder: m.feeder, NodePeakW: machinePeak, Supply: &pb.Supply{From: fmt.Sprint("rack", m.rack)}})
	}
	return file
}

func (h *hall) storedWiring() *state.Wiring {
	if !h.hasWiring {
		return nil
	}
	return translate.Wiring(h.wiringFile())
}

// inForce takes an answer that a bound is kept within some watts. That stands until the operator asks for more.
func (h *hall) inForce(b *bound, watts float64, asked time.Duration, by string) {
	next := promise{bound: b, watts: max(watts, b.ordered), by: by, asked: asked, from: h.Now(), until: never}
	news := slices.ContainsFunc(h.machines, func(m *machine) bool { return m.knownBad <= asked })
	if !slices.ContainsFunc(h.promises, func(p promise) bool { return p.bound == b && !p.curtailment && p.watts <= next.watts }) {
		h.say("%s has %v in force at %v", by, b, next.watts)
	} else if !news {
		return
	}
	h.promises = slices.DeleteFunc(h.promises, func(p promise) bool {
		return p.bound == b && !p.curtailment && p.watts >= next.watts && p.asked <= asked
	})
	h.promises = append(h.promises, next)
}

// loosen is for an order that is about to be given.
func (h *hall) loosen(b *bound, watts float64) {
	b.ordered = max(b.ordered, watts)
	for _, m := range h.machines {
		if room := m.request.room; room != nil {
			room[b] = max(room[b], watts)
		}
	}
	for i := range h.promises {
		if p := &h.promises[i]; p.bound == b && !p.curtailment {
			p.watts = max(p.watts, watts)
		}
	}
}

func (h *hall) judgeDraw() {
	for _, m := range h.machines {
		if m.off || m.heard(h) {
			continue
		}
		m.lastSilent, h.calm = h.Now(), h.Now()
		// A curtailment may be missed for a node that could not learn of it, or has no agent to carry it out.
		h.promises = slices.DeleteFunc(h.promises, func(p promise) bool {
			return p.curtailment && p.carries(m) && (m.dead > 0 || m.revoked || h.Now() < max(p.asked, m.started)+2*time.Second)
		})
	}
	if h.troubled {
		h.calm = h.Now()
	}
	for _, p := range h.promises {
		if p.from <= h.Now() && h.Now() < p.until && (p.kind != "outage cap" || h.Now()-leasesEnd > h.dark) {
			h.check(p)
		}
	}
}

// check holds the draw of this instant to a promise. A card that fails later may break any promise, until the cluster has
// had time to make room for it, and for good if there is none. Until then it counts as a sound one at its floor.
func (h *hall) check(p promise) {
	var load, least, forgiven, known float64
	for _, m := range h.machines {
		if !p.carries(m) {
			continue
		}
		draw, stuck := m.draw(h)
		load, least = load+draw, least+m.mayAlwaysDraw()
		switch {
		case m.knownBad <= p.asked:
			known += stuck
		case p.kind == "outage cap" || p.curtailment || m.roomMade == 0:
			load -= stuck
		default:
			forgiven += stuck
		}
	}
	limit, kind := p.watts, p.kind
	if least > limit {
		load -= forgiven
	}
	if p.curtailment {
		kind = "curtailment"
	} else if h.reserve && kind == "source" && (p.watts > p.ordered || p.watts >= p.hard || p.changing) {
		limit *= overloadRatio
	}
	if load > 0.97*limit {
		h.tally["looks at a full "+kind]++
	}
	if known > 0 {
		h.tally["looks with a failed card counted"]++
	}
	if load > limit+1 {
		h.fail(fmt.Errorf("at %v: %v draws %.0f W, and %s, asked at %v, promised %.0f W:%s", h.Now(), p.bound, load, p.by, p.asked, limit, h.describeMachines(p.bound)))
	}
}

func (h *hall) describeMachines(b *bound) string {
	var text strings.Builder
	for _, m := range h.machines {
		if draw, _ := m.draw(h); b.carries(m) {
			fmt.Fprintf(&text, " %s %.0f%v", m.name, draw, m.states(h))
		}
	}
	return text.String()
}
