package faults

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/genesis"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

// someBound picks one of some kinds, or the site if it has none.
func (a actor) someBound(kinds ...string) *bound {
	some := slices.DeleteFunc(slices.Clone(a.bounds), func(b *bound) bool { return !slices.Contains(kinds, b.kind) })
	if len(some) == 0 {
		return a.bounds[0]
	}
	return pick(a.trial, some...)
}

// someWatts is near the floors or just under the draw, where a term that is left out shows.
func (a actor) someWatts(b *bound) float64 {
	var load, slowed float64
	for _, m := range a.machines {
		if draw, _ := m.draw(a.hall); b.carries(m) {
			load, slowed = load+draw, slowed+min(draw, machineFloor)
		}
	}
	if load > 0 && a.random.IntN(3) > 0 {
		return math.Round(pick(a.trial, load, load, slowed) * pick(a.trial, 0.8, 0.95, 1.1))
	}
	return a.beneath(b) * float64(pick(a.trial, 500, 800, 1000, 1300, 1600, 2000, 2500)+a.random.IntN(200))
}

func (a actor) cutCap()   { a.cut(a.someBound("site", "feeder")) }
func (a actor) cutLimit() { a.cut(a.someBound("rack", "source")) }

func (a actor) cutOutageCap() {
	a.spawn(func(a actor) { a.cut(a.someBound("outage cap")) })
	a.sleep(a.upTo(15 * time.Second))
	a.blackOut()
}

func (a actor) cut(b *bound) {
	a.order(b, min(a.someWatts(b), b.hard))
	a.sleep(a.upTo(25 * time.Second))
	a.order(b, a.usual(b))
}

func (a actor) usual(b *bound) float64 {
	if b.kind == "site" {
		return a.scenario.Site.CapW
	}
	return b.hard
}

// order sets a bound. Its hard figure stands for no order.
func (a actor) order(b *bound, watts float64) {
	if b.changing {
		return
	}
	a.say("order %v to %v", b, watts)
	a.loosen(b, watts)
	asked, founding := a.Now(), a.founding
	b.changing = true
	holds, err := a.send(b, watts)
	b.changing = false
	if a.say("  %v at %v is in force: %v, %v", b, watts, holds, err); err != nil || founding != a.founding {
		return
	}
	if b.ordered = watts; holds && watts < b.hard {
		a.inForce(b, watts, asked, "the order")
	}
}

func (a actor) send(b *bound, watts float64) (inForce bool, _ error) {
	if watts == b.hard {
		watts = 0
	}
	switch {
	case b.name != "":
		answer, err := ask(a, pb.SplayClient.SetLimit, &pb.SetLimitRequest{Name: b.name, CapW: watts})
		return answer.GetPending() == "", err
	case b.kind == "outage cap":
		answer, err := ask(a, pb.SplayClient.SetOutageCap, &pb.SetOutageCapRequest{CapW: watts})
		return answer.GetInForce(), err
	}
	answer, err := ask(a, pb.SplayClient.SetCap, &pb.SetCapRequest{CapW: watts, Feeder: b.feederID(), IdempotencyKey: a.key()})
	return answer.GetInForce(), err
}

// curtailSome orders a curtailment. One that is taken with no shortfall is a promise for its time.
func (a actor) curtailSome() {
	b, asked, founding := a.someBound("site", "feeder", "rack", "source"), a.Now(), a.founding
	notice, span := pick(a.trial, 0, 3*time.Second, 8*time.Second), pick(a.trial, 4*time.Second, 15*time.Second)
	request := &pb.CurtailRequest{
		CapW: a.someWatts(b), Feeder: b.feederID(), Limit: b.name, InS: notice.Seconds(), ForS: span.Seconds(), RampS: pick(a.trial, 0.0, 2), IdempotencyKey: a.key(),
	}
	a.say("curtail %v to %v in %v for %v", b, request.GetCapW(), notice, span)
	answer, err := ask(a, pb.SplayClient.Curtail, request)
	a.say("  %v, %v", answer, err)
	a.takeMet(answer.GetCurtailments(), asked)
	silent := slices.ContainsFunc(a.machines, func(m *machine) bool { return b.carries(m) && m.lastSilent >= asked })
	for _, c := range answer.GetCurtailments() {
		if c.GetShortW() == 0 && c.GetInS() > 0 && !silent && !a.restoring && founding == a.founding {
			due := a.Now() + pb.Duration(c.GetInS())
			a.promises = append(a.promises, promise{b, c.GetCapW(), "a curtailment's order", asked, due, asked + notice + span, true})
		}
	}
}

// takeMet judges the curtailments that are said to be met, unless they have ended while the answer was on its way.
func (a actor) takeMet(list []*pb.Curtailment, asked time.Duration) {
	for _, c := range list {
		if !c.GetMet() || c.GetId() == 0 || site.Time(c.GetUntil().AsTime().UnixNano()) < a.SiteTime().Add(100*ms) {
			continue
		}
		a.tally["curtailments met"]++
		a.check(promise{bound: a.findBound(c.GetLimit(), c.Feeder), watts: c.GetCapW(), by: `"met"`, asked: asked, curtailment: true})
	}
}

func (a actor) findBound(name string, feeder *uint32) *bound {
	return a.bounds[slices.IndexFunc(a.bounds, func(b *bound) bool {
		return b.name == name && (feeder == nil || b.kind == "feeder" && b.number == int(*feeder))
	})]
}

// poll reads what `splay status` and `splay wiring` show, and makes the building's reports.
func (a actor) poll() {
	for building := a.NewBuilding(); ; a.sleep(a.upTo(1500 * ms)) {
		if a.reserve {
			building.Report(&state.Sources{Sound: []string{"source0", "source1"}})
		}
		// The status may take a moment to withdraw a word that it gave before a card failed.
		asked, founding := a.Now()-calmFor, a.founding
		if asked < a.calm {
			asked = 0
		}
		take := func(b *bound, watts float64, freshness *pb.Freshness) {
			if watts > 0 && !freshness.GetStale() && founding == a.founding {
				a.inForce(b, watts, asked, "the status")
			}
		}
		status, _ := ask(a, pb.SplayClient.GetSite, &pb.GetSiteRequest{})
		take(a.bounds[0], status.GetCapInForceW(), status.GetFreshness())
		for _, feeder := range status.GetFeeders() {
			take(a.findBound("", new(feeder.GetId())), feeder.GetCapInForceW(), status.GetFreshness())
		}
		if !status.GetFreshness().GetStale() {
			a.takeMet(status.GetCurtailments(), asked)
		}
		wiring, _ := ask(a, pb.SplayClient.GetWiring, &pb.GetWiringRequest{})
		for _, limit := range wiring.GetLimits() {
			if limit.GetSupply().GetHardW() > 0 {
				take(a.findBound(limit.GetName(), nil), limit.GetInForceW(), wiring.GetFreshness())
			}
		}
	}
}

func (a actor) submitJob() {
	job := *a.Jobs[0].Job
	job.Name, job.Submit = fmt.Sprint("later-", len(a.Jobs)), a.Now()
	a.Submit(&job)
}

func (a actor) elect() {
	if a.troubled {
		return
	}
	a.troubled = true
	a.tally["elections"]++
	fault := pick(a.trial, scenario.Kill, scenario.Pause)
	a.say("%s the leader", fault)
	undo := a.Hit(fault, sim.ControllerProcess(a.Leader()))
	a.sleep(time.Second + a.upTo(2*time.Second))
	undo()
	a.troubled = false
}

func (a actor) blackOut() {
	if !a.troubled {
		a.tally["outages"]++
		a.withoutControllers(func() {})
	}
}

// withoutControllers stops them all for a while, and does something just before they start.
func (a actor) withoutControllers(do func()) {
	a.say("stop the controllers")
	a.troubled, a.dark = true, a.Now()
	undo := a.Hit(scenario.Kill, 1, 2, 3)
	a.sleep(time.Second + a.upTo(4*time.Second))
	do()
	a.say("start the controllers")
	undo()
	a.troubled, a.dark = false, never
}

func (a actor) backUp() {
	a.Read(func(view controller.View) {
		a.say("back up")
		a.backup = view.State.Encode()
	})
}

// restore follows the manual, and never forces a confirmation. What the old cluster promised ends with it.
func (a actor) restore() {
	if a.troubled || a.restoring || a.backup == nil || slices.ContainsFunc(a.machines, func(m *machine) bool { return m.moving }) {
		return
	}
	a.restoring = true
	defer func() { a.restoring = false }()
	old := a.founding
	if a.withoutControllers(a.refound); a.founding == old {
		return
	}
	a.giveAddresses()
	for _, b := range a.bounds {
		a.spawn(func(a actor) {
			a.sleep(a.upTo(2 * time.Second))
			a.order(b, min(pick(a.trial, a.usual(b), a.someWatts(b), a.someWatts(b)), b.hard))
		})
	}
	for a.sleep(a.upTo(5 * time.Second)); !a.confirm(); a.sleep(500 * ms) {
		for _, b := range a.bounds {
			if b.ordered < a.usual(b) && a.random.IntN(2) == 0 {
				a.spawn(func(a actor) { a.order(b, a.usual(b)) })
			}
		}
	}
	a.tally["restores confirmed"]++
	_, err := ask(a, pb.SplayClient.ReleaseQueue, &pb.ReleaseQueueRequest{})
	a.say("release the queue: %v", err)
}

func (a actor) refound() {
	first := must(genesis.Restore(a.backup, a.SiteTime(), 0, a.random.Uint64()))
	err := genesis.Rewire(first, a.SiteTime(), a.storedWiring())
	if a.say("restore: %v", err); err != nil {
		return
	}
	a.tally["restores"]++
	a.founding++
	a.promises = nil
	a.fail(a.Refound(consensus.ClusterID(a.founding), first))
	for _, b := range a.bounds {
		b.ordered = b.hard
	}
	for _, m := range a.machines {
		m.knownBad, m.roomMade = never, 0
	}
}

func (a actor) confirm() bool {
	status, _ := ask(a, pb.SplayClient.GetSite, &pb.GetSiteRequest{})
	request := &pb.ConfirmCapRequest{CapW: status.GetCapW()}
	var names []string
	for _, m := range a.machines {
		if !a.hasWiring && !m.retired {
			names = append(names, m.name)
		}
	}
	request.Nodes = new(strings.Join(names, ","))
	_, err := ask(a, pb.SplayClient.ConfirmCap, request)
	a.say("confirm %v: %v", request, err)
	return err == nil
}
