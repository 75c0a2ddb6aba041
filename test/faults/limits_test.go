package faults

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

// TestLimitSearch mixes every state of a node with every kind of limit, and with elections, outages and restores.
// The cards' true draw is judged against each limit that the API has called in force or met. Its files are:
//
//	limits_judge_test.go     the building, and what has been promised of it
//	limits_operator_test.go  the orders, the restores and the controllers' faults
//	limits_machine_test.go   what befalls a machine, and what its daemon then says
//	limits_rises_test.go     the judge of each floor that rises, and trials that crowd those
//	limits_dead_test.go      the judge of the room that is made for a dead machine's peak
//	limits_api_test.go       how they all reach the API
func TestLimitSearch(t *testing.T) {
	mustHappen := []string{
		"cards failed", "nodes silenced", "agents stopped", "nodes revoked", "nodes locked out", "nodes unlocked", "nodes in the shadow",
		"nodes moved", "new nodes", "rises refused", "elections", "outages", "restores", "restores confirmed", "nodes disowned", "curtailments met",
		"looks at a full site", "looks at a full feeder", "looks at a full rack", "looks at a full source", "looks at a full outage cap",
		"looks at a full curtailment", "looks with a failed card counted",
	}
	search(t, mustHappen, func(trial *trial) { trial.instead = func() error { return runHall(t, trial) } })
}

func TestASeedOfLimitsReplays(t *testing.T) {
	for seed := range int64(8) {
		first, second := newTrial(seed), newTrial(seed)
		_, _ = runHall(t, first), runHall(t, second) // the search judges them
		if !maps.Equal(first.tally, second.tally) || first.Plant.Node(0).Joules() != second.Plant.Node(0).Joules() {
			t.Errorf("seed %d went another way the second time", seed)
		}
	}
}

const (
	hallControllers = 3
	hallMachines    = 6
	hallTime        = 40 * time.Second

	// A machine has two cards and no other load. One card that is stuck at its peak is then more than the other can make up for.
	cardPeak, cardFloor, cardIdle = 2000, 500, 100
	machinePeak, machineFloor     = 2 * cardPeak, 2 * cardFloor
)

// hall is a trial of that search. It takes only the seed, the World and the tally from its trial.
type hall struct {
	*trial
	judge
	deadWatch deadWatch
	machines  []*machine
	orders    []func(actor) // the kinds that this operator gives

	founding uint64 // of the present cluster
	backup   []byte
	// unlucky trials take their backups just before a machine changes, and restore them while it is silent.
	unlucky bool
	// troubled says that a fault of the controllers is under way, and restoring that a restore is.
	troubled, restoring bool

	lifetime context.Context //nolint:containedctx // the actors end with it
	actors   sync.WaitGroup
	slots    time.Duration
	desks    []*desk
	visiting sync.Mutex
}

func runHall(t *testing.T, trial *trial) error { return runHallWith(t, trial, actor.direct) }

func runHallWith(t *testing.T, trial *trial, direct func(actor)) error {
	keyring()
	h := &hall{trial: trial, founding: 1, unlucky: trial.seed%4 == 0}
	synctest.Test(t, func(t *testing.T) {
		var end func()
		h.lifetime, end = context.WithCancel(t.Context())
		h.build()
		time.Sleep(time.Until(time.Unix(0, int64(h.SiteTime()))))
		h.spawn(direct)
		h.spawn(actor.poll)
		for _, m := range h.machines {
			h.spawn(m.attend)
		}
		for h.Now() < hallTime && h.broken == nil {
			time.Sleep(lookEvery)
			h.RunUntil(h.Now() + lookEvery)
			h.fail(h.Err())
			h.judgeDraw()
			h.judgeDead()
		}
		end()
		h.actors.Wait()
		time.Sleep(time.Minute) // for the servers' own goroutines to end
	})
	return h.broken
}

// build draws a site whose jobs would use more than its limits allow.
func (h *hall) build() {
	text := fmt.Sprintf(`{
  "name": "hall", "seed": %d, "duration_s": 3600, "settle_s": 0,
  "site": {"cap_w": %d, "nodes": %d, "accelerators_per_node": 2, "controllers": %d, "feeders": %d, "swing_w": 1000000, "swing_seal": "off"},
  "accelerator": {"peak_w": %d, "floor_w": %d, "idle_w": %d, "overshoot": 0, "actuation_ms": %d, "ballast": %v},
  "network": {"delay_ms": %v},
  "jobs": [{"name": "steady", "count": %d, "accelerators": 2, "period_s": 2, "duty": [0.8, 0.95], "preemptible": %v}]
}`, h.seed, hallMachines*pick(h.trial, 2600, 3300, 5000), hallMachines, hallControllers, pick(h.trial, 1, 2),
		cardPeak, cardFloor, cardIdle, pick(h.trial, 10, 50), h.random.IntN(3) == 0, pick(h.trial, 1, 5), pick(h.trial, 3, 5, 6), h.random.IntN(2) == 0)
	h.scenario = must(scenario.Parse([]byte(text)))
	for i := range hallMachines {
		m := &machine{index: i, name: fmt.Sprint("node-", i), rack: i / 2, feeder: uint32(h.scenario.Feeder(i)), founding: 1, toldIn: 1, knownBad: never}
		m.Setup = sim.Setup{ID: scenario.NodeID(i), Hardware: h.scenario.Hardware()}
		h.machines = append(h.machines, m)
	}
	h.say("%s", text)
	h.drawBounds()
	h.World = must(sim.New(h.scenario, sim.Options{Wiring: h.storedWiring()}))
	h.Link = func(from, to sim.Process, _ *rand.Rand) sim.Fate {
		node, isNode := max(from, to).Node()
		return sim.Fate{Drop: isNode && (h.machines[node].cutOff || h.machines[node].founding != h.founding)}
	}
}

// giveAddresses lets the controllers' servers call each other.
func (a actor) giveAddresses() {
	for _, id := range a.Members() {
		given := false
		for ; !given; a.sleep(3 * lookEvery) {
			a.Visit(a.Leader(), func(now mono.Time, c *controller.Controller) {
				c.AddController(now, id, addressOf(id), func(err error) { given = given || err == nil })
			})
		}
	}
}

// direct starts one deed after another. A few kinds, often, meet in ways that all kinds, seldom, would not.
func (a actor) direct() {
	a.giveAddresses()
	some := func(count int, kinds ...func(actor)) []func(actor) {
		a.random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
		return kinds[:count]
	}
	a.orders = some(pick(a.trial, 1, 2, 4), actor.cutCap, actor.cutLimit, actor.cutOutageCap, actor.curtailSome)
	states := some(pick(a.trial, 2, 3, 5), onMachine((*machine).failCard), onMachine((*machine).failCard), onMachine((*machine).stopAgent), onMachine((*machine).revoke),
		onMachine((*machine).lockOut), onMachine((*machine).visitShadow), onMachine((*machine).move), onMachine((*machine).replace), actor.silence)
	upsets := some(pick(a.trial, 1, 1, 2), actor.elect, actor.blackOut, actor.restore, actor.silence)
	a.sleep(2 * time.Second) // for the first wiring to come into force
	if a.unlucky {           // while the site is still busy, so that the machine has an allocation to keep
		onMachine(pick(a.trial, (*machine).revoke, (*machine).lockOut, (*machine).move, (*machine).replace))(a)
	}
	a.spawn(func(a actor) { a.repeat(pick(a.trial, 2*time.Second, 4*time.Second), states) })
	a.spawn(func(a actor) { a.repeat(8*time.Second, upsets) })
	a.spawn(func(a actor) { a.repeat(5*time.Second, []func(actor){actor.submitJob}) })
	a.spawn(func(a actor) { a.repeat(25*time.Second, []func(actor){actor.backUp}) })
	a.backUp()
	a.repeat(3*time.Second, a.orders)
}

func (a actor) repeat(gap time.Duration, kinds []func(actor)) {
	for {
		a.sleep(a.upTo(2 * gap))
		a.spawn(pick(a.trial, kinds...))
	}
}
