package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// TestLimitSearchOfRises has floors rise beside cards that ignore their limits, and beside machines that a backup lacks.
func TestLimitSearchOfRises(t *testing.T) {
	mustHappen := []string{"cards deafened", "nodes in the shadow", "new nodes", "rises refused", "rises judged", "rises asked for in a restore"}
	searchSome(t, (*seeds+3)/4, mustHappen, func(trial *trial) {
		trial.instead = func() error { return runHallWith(t, trial, actor.directRises) }
	})
}

func (a actor) directRises() {
	a.giveAddresses()
	a.orders = []func(actor){pick(a.trial, actor.cutCap, actor.cutCap, actor.cutLimit, actor.cutOutageCap)}
	a.sleep(2 * time.Second) // for the first wiring to come into force
	if a.unlucky {
		a.spawn(onMachine((*machine).replace))
		for a.founding == 1 {
			a.sleep(100 * ms)
		}
		a.repeat(300*ms, []func(actor){onMachine((*machine).visitShadow)})
	}
	b := a.someBound("site", "feeder")
	a.order(b, a.beneath(b)*machineFloor+float64(a.random.IntN(2*machinePeak)))
	a.spawn(onMachine((*machine).deafenCard))
	a.repeat(2*time.Second, []func(actor){onMachine((*machine).deafenCard), onMachine((*machine).visitShadow), onMachine((*machine).replace)})
}

// deafenCard has the daemon find that a card ignores its limit. The plant gives both cards one draw, so only judgeRise counts it.
func (m *machine) deafenCard(a actor) {
	m.note(a, "cards deafened")
	m.deaf = true
	a.sleep(hallTime)
}

// riseRequest is what was so when a machine first asked for a higher floor.
type riseRequest struct {
	founding uint64
	// room is the highest figure that each bound has had since.
	room map[*bound]float64
	// deaf are the machines whose cards the cluster knew to ignore their limits.
	deaf []*machine
}

func (m *machine) askToRise(a actor) {
	m.request = riseRequest{founding: a.founding, room: map[*bound]float64{}}
	for _, b := range a.bounds {
		m.request.room[b] = b.ordered
	}
	m.request.deaf = slices.DeleteFunc(slices.Clone(a.machines), func(other *machine) bool { return !other.deaf || !other.toldBad })
	if a.restoring {
		a.tally["rises asked for in a restore"]++
	}
}

// judgeRise takes the answer that a machine may draw a higher floor. Each bound must have room for it beside what no order can take from the others.
func (m *machine) judgeRise(a actor, floor float64) {
	if m.request.founding != a.founding {
		return
	}
	a.tally["rises judged"]++
	for _, b := range a.bounds {
		load := floor
		for _, other := range a.machines {
			switch {
			case other == m || other.off || !b.carries(other):
			case slices.Contains(m.request.deaf, other):
				load += cardPeak + cardFloor
			default:
				load += max(other.foreign, machineFloor)
			}
		}
		if b.carries(m) && load > m.request.room[b] {
			a.fail(fmt.Errorf("at %v: %s was given a floor with which %v may draw %.0f W, and that has room for %.0f W:%s",
				a.Now(), m.name, b, load, m.request.room[b], a.describeMachines(b)))
		}
	}
}
