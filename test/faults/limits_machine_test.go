package faults

import (
	"context"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/daemon/translate"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

// machine is what is true of one node. The simulator runs its agent and its guard, and this plays the daemon around them.
type machine struct {
	sim.Setup
	index, rack int
	feeder      uint32
	name        string
	era         uint64

	// founding is that of the cluster whose lease or allocation it has, and toldIn that of the last which it has settled with.
	founding, toldIn uint64
	// dead counts the reasons for which its agent is not running.
	dead                                   int
	off, cutOff, revoked, disowned, moving bool
	// retired says that it stays off until it has enrolled afresh.
	retired bool
	// rising says that it has asked for the shadow.
	rising bool
	// foreign is what work that splay did not start draws on it.
	foreign float64

	// bad says that its first card takes no limit. The cluster has known that since knownBad, and had had time to make room by roomMade.
	bad, toldBad        bool
	knownBad, roomMade  time.Duration
	lastSilent, started time.Duration

	// deaf says that its first card takes every limit and may draw its peak all the same.
	deaf bool
	// request is its latest for a higher floor.
	request riseRequest

	// busy says that an operator is at work on it, and calling that its daemon is in a call.
	busy, calling bool
}

func (m *machine) reaches() bool { return !m.off && !m.cutOff && m.dead == 0 }

func (m *machine) heard(h *hall) bool { return m.reaches() && !m.revoked && m.founding == h.founding }

// draw returns what the machine draws, and how much of that a card would not if it were sound and at its floor.
func (m *machine) draw(h *hall) (watts, stuck float64) {
	if m.off {
		return 0, 0
	}
	node := h.Plant.Node(m.index)
	watts, _ = node.Draw()
	if m.bad {
		// The plant gives both cards one draw, as their job waits for the slower. A bad one may spin at its limit instead.
		sound, bad := min(watts/2, node.LimitInEffect(1)), node.LimitInEffect(0)
		watts, stuck = sound+bad, bad-min(sound, cardFloor)
	}
	return max(watts, m.foreign), stuck
}

// mayAlwaysDraw returns what no order can take from the machine.
func (m *machine) mayAlwaysDraw() float64 {
	switch {
	case m.rising || m.Mode == site.Shadow:
		return machinePeak
	case m.bad:
		return cardPeak + cardFloor
	}
	return machineFloor
}

func (m *machine) states(h *hall) []string {
	all := map[string]bool{
		"off": m.off, "cut off": m.cutOff, "no agent": m.dead > 0, "revoked": m.revoked, "disowned": m.disowned, "bad card": m.bad,
		m.Mode.String(): m.Mode != site.Schedule, "of the old cluster": m.founding != h.founding,
	}
	maps.DeleteFunc(all, func(_ string, is bool) bool { return !is })
	return slices.Sorted(maps.Keys(all))
}

// onMachine has a deed done to a machine that nobody is at work on.
func onMachine(deed func(*machine, actor)) func(actor) {
	return func(a actor) {
		if m := pick(a.trial, a.machines...); !m.busy && m.heard(a.hall) {
			m.busy = true
			deed(m, a)
			m.busy = false
		}
	}
}

func (m *machine) note(a actor, what string) {
	a.say("%s: %s", m.name, what)
	a.tally[what]++
}

func inMode(hardware site.Hardware, mode site.Mode) site.Hardware {
	if mode == site.Shadow {
		hardware.Floor, hardware.Ballast = hardware.Peak, false
	}
	return hardware
}

func (m *machine) enrolment(a actor, mode site.Mode) *pb.EnrolRequest {
	return &pb.EnrolRequest{Name: m.name, Feeder: m.feeder, Mode: pb.NodeMode(mode), Hardware: translate.HardwareMessage(inMode(a.scenario.Hardware(), mode))}
}

// call makes one of the daemon's calls, after any that is under way.
func call[Q, R any](a actor, m *machine, method func(pb.SplayClient, context.Context, Q) (R, error), request Q) (answer R, _ error) {
	for m.calling {
		a.sleep(lookEvery)
	}
	if m.cutOff || m.off {
		return answer, errNoAnswer
	}
	m.calling = true
	claims := auth.NodeClaims(m.ID)
	claims.Era = m.era
	answer, err := askAs(a, claims, method, request)
	m.calling = false
	return answer, err
}

// attend follows a restore, and keeps the cluster's record of the node true.
func (m *machine) attend(a actor) {
	for ; ; a.sleep(250 * ms) {
		status, up := a.Status(a.Leader())
		switch {
		case !m.reaches() || !up || !status.Ready:
		case m.founding != a.founding:
			m.meetRestored(a, a.Controller(a.Leader()).State().Node(m.ID))
		case !m.revoked && (m.toldIn != m.founding || m.toldBad != m.seenBad(a)):
			m.report(a)
		case m.roomMade == 0 && max(m.knownBad, a.calm) < a.Now()-calmFor:
			m.roomMade = a.Now()
		}
	}
}

func (m *machine) seenBad(a actor) bool {
	return m.deaf || m.bad && (m.toldBad || a.Inspect(m.index).Guard.Bad&1 != 0)
}

func (m *machine) report(a actor) {
	request, founding, bad := m.enrolment(a, m.Mode), m.founding, m.seenBad(a)
	request.Resumes = max(m.LastStop, 1)
	if bad {
		request.OutOfService = []uint32{0}
	}
	if a.Inspect(m.index).Assigned {
		request.SettledIn = founding
	}
	m.toldIn = 0
	answer, err := call(a, m, pb.SplayClient.Enrol, request)
	if a.say("%s reports, with a bad card %v: %v", m.name, bad, err); err != nil || founding != a.founding {
		return
	}
	if m.toldBad = bad; bad && m.bad {
		m.knownBad = min(m.knownBad, a.Now())
	}
	if !answer.GetUnsettled() {
		m.toldIn = founding
	}
}

// meetRestored starts the agent afresh if the restored cluster knows the node. If not, the node hails it until it is enrolled again.
func (m *machine) meetRestored(a actor, record *state.Node) {
	if record != nil && record.Era == m.era && !record.Revoked {
		a.say("%s starts afresh", m.name)
		m.founding, m.revoked, m.disowned = a.founding, false, false
		a.Refit(m.index, m.Setup)
		return
	}
	a.Renounce(m.index)
	a.Plant.Node(m.index).Run(nil)
	if !m.disowned {
		m.note(a, "nodes disowned")
	}
	if m.disowned = true; !m.busy && a.random.IntN(20) == 0 {
		m.busy = true
		a.spawn(func(a actor) {
			m.replace(a)
			m.busy = false
		})
	}
}

// hail gives a server the hails of the nodes that its cluster has disowned.
func (h *hall) hail(ctx context.Context, to *desk) {
	for _, m := range h.machines {
		if m.disowned && m.reaches() {
			spec := state.NodeSpec{Name: m.name, Feeder: site.FeederID(m.feeder), Mode: m.Mode, Hardware: m.Hardware}
			if m.bad {
				spec.OutOfService = 1
			}
			to.Hailed(ctx, state.Former{Node: m.ID, Era: m.era}, spec, 0)
		}
	}
}

func (m *machine) killAgent(a actor) (start func()) {
	m.dead++
	undo := a.Hit(scenario.Kill, sim.NodeProcess(m.index))
	return func() {
		m.dead--
		m.started, m.toldIn = a.Now(), 0
		undo()
	}
}

// silence may befall a machine in any other state.
func (a actor) silence() { pick(a.trial, a.machines...).silence(a) }

func (m *machine) silence(a actor) {
	span := a.upTo(pick(a.trial, 5*time.Second, 25*time.Second, 25*time.Second))
	if m.cutOff || m.off {
		return
	}
	m.note(a, "nodes silenced")
	if a.random.IntN(3) == 0 {
		start := m.killAgent(a)
		a.sleep(span)
		start()
	} else {
		m.cutOff = true
		a.sleep(span)
		m.cutOff = false
	}
	a.say("%s is no longer silenced", m.name)
}

// failCard has the driver lose a card, at the limit that it has. Or the driver reloads, and the next guard finds the card lost at its peak.
func (m *machine) failCard(a actor) {
	m.note(a, "cards failed")
	m.bad = true
	reloaded := a.random.IntN(2) == 0
	if reloaded {
		_ = a.Plant.Node(m.index).SetLimit(0, cardPeak) // it is in range, and the card is not lost yet
	}
	mend := a.Hit(scenario.LoseCard, sim.NodeProcess(m.index))
	if reloaded {
		a.Refit(m.index, m.Setup)
		m.started, m.lastSilent = a.Now(), a.Now()
	}
	a.sleep(a.upTo(2 * calmFor))
	a.spawn(pick(a.trial, m.silence, actor.blackOut, actor.cutLimit, actor.submitJob))
	a.sleep(a.upTo(30 * time.Second))
	a.say("%s has its card mended", m.name)
	mend()
	a.sleep(10 * time.Second) // for which a card must behave
	m.bad, m.knownBad, m.roomMade = false, never, 0
}

// vacate drains the node and cancels its jobs, has something done, and puts it back.
func (m *machine) vacate(a actor, do func()) {
	drained, _ := ask(a, pb.SplayClient.DrainNode, &pb.DrainNodeRequest{Node: m.name, Reason: "work"})
	for _, job := range drained.GetNode().GetJobs() {
		_, _ = ask(a, pb.SplayClient.CancelJob, &pb.CancelJobRequest{Id: job, Now: true}) // if it fails, the node is not idle
	}
	if a.sleep(time.Second); m.heard(a.hall) && a.Plant.Node(m.index).Since() == 0 {
		do()
	}
	_, _ = ask(a, pb.SplayClient.DrainNode, &pb.DrainNodeRequest{Node: m.name, Undo: true}) // it may stay drained
	a.submitJob()
}

// changeMode starts the agent again in another mode. The cards are at their floors until the cluster has taken that.
func (m *machine) changeMode(a actor, mode site.Mode) bool {
	start := m.killAgent(a)
	m.foreign, m.rising, m.Hardware = 0, true, a.scenario.Hardware()
	a.Refit(m.index, m.Setup)
	err := errNoAnswer
	m.askToRise(a)
	for err != nil && !refused(err) {
		a.sleep(200 * ms)
		_, err = call(a, m, pb.SplayClient.Enrol, m.enrolment(a, mode))
		a.say("%s asks for mode %v: %v", m.name, mode, err)
	}
	if err == nil {
		m.Mode = mode
	} else if mode == site.Shadow {
		a.tally["rises refused"]++
	}
	if m.rising, m.Hardware = false, inMode(m.Hardware, m.Mode); m.Mode == site.Shadow && err == nil {
		m.foreign = machinePeak
		m.judgeRise(a, machinePeak)
	}
	a.Refit(m.index, m.Setup)
	start()
	return err == nil
}

func (m *machine) visitShadow(a actor) {
	a.spawn(pick(a.trial, a.orders...))
	m.vacate(a, func() {
		if m.changeMode(a, site.Shadow) {
			m.note(a, "nodes in the shadow")
			a.sleep(a.upTo(20 * time.Second))
			m.changeMode(a, site.Schedule)
		}
	})
}

// stopAgent stops an idle node's agent cleanly. If the node is another scheduler's, that then starts work on it.
func (m *machine) stopAgent(a actor) {
	m.vacate(a, func() {
		adopts := a.random.IntN(2) == 0 && m.changeMode(a, site.Adopt)
		a.sleep(time.Second)
		m.note(a, "agents stopped")
		start := m.killAgent(a)
		m.LastStop = a.Inspect(m.index).Boot
		a.Refit(m.index, m.Setup)
		a.sleep(100 * ms)
		_, _ = call(a, m, pb.SplayClient.DeclareStopped, &pb.DeclareStoppedRequest{Boot: m.LastStop}) // an agent does not wait for that
		if a.sleep(3 * time.Second); adopts {
			m.foreign = machineFloor
		}
		a.spawn(pick(a.trial, actor.curtailSome, pick(a.trial, a.orders...)))
		a.sleep(a.upTo(15 * time.Second))
		m.foreign = 0
		if start(); adopts {
			m.changeMode(a, site.Schedule)
		}
	})
}

func (m *machine) powerOff(a actor) (on func()) {
	a.say("%s is powered off", m.name)
	m.off, m.disowned = true, false
	undo := a.Hit(scenario.PowerOff, sim.NodeProcess(m.index))
	for m.calling {
		a.sleep(lookEvery)
	}
	return func() {
		a.say("%s is powered on", m.name)
		m.off, m.started, m.toldIn = false, a.Now(), 0
		undo()
		a.submitJob()
	}
}

// outdateBackup makes a change to the machine, which in an unlucky trial a restore then knows nothing of.
func (m *machine) outdateBackup(a actor, change func()) {
	if !a.unlucky {
		change()
		return
	}
	a.backUp()
	a.sleep(100 * ms)
	change()
	a.sleep(2*time.Second + a.upTo(3*time.Second))
	a.spawn(m.silence)
	a.spawn(actor.restore)
	a.sleep(8 * time.Second)
}

func (m *machine) lockOut(a actor) {
	on := m.powerOff(a)
	a.sleep(100 * ms)
	if _, err := ask(a, pb.SplayClient.DeclareOff, &pb.DeclareOffRequest{Node: m.name, PoweredOff: true, LockedOut: true}); err == nil {
		m.note(a, "nodes locked out")
	}
	a.spendItsFloor()
	m.outdateBackup(a, func() { m.unlock(a, on) })
}

func (m *machine) unlock(a actor, on func()) {
	for ; ; a.sleep(time.Second) {
		_, err := ask(a, pb.SplayClient.UnlockNode, &pb.UnlockNodeRequest{Node: m.name})
		if a.say("unlock %s: %v", m.name, err); err == nil {
			break
		}
	}
	m.note(a, "nodes unlocked")
	on()
}

// revoke leaves the machine running on its allocation for a while.
func (m *machine) revoke(a actor) {
	if m.revoked = true; a.random.IntN(2) == 0 {
		a.spawn(m.silence)
	}
	if _, err := ask(a, pb.SplayClient.RevokeNode, &pb.RevokeNodeRequest{Node: m.name}); err == nil {
		m.note(a, "nodes revoked")
	}
	m.outdateBackup(a, func() {})
	a.sleep(a.upTo(20 * time.Second))
	m.replace(a)
}

func (m *machine) replace(a actor) { m.reinstall(a, a.spendItsFloor) }

// spendItsFloor gives an order while a machine is away, which may leave it no room to return.
func (a actor) spendItsFloor() {
	if !a.unlucky {
		a.spawn(pick(a.trial, a.orders...))
		a.sleep(a.upTo(8 * time.Second))
	}
}

// move takes the machine to another rack and feeder, or back to its own if the wiring is refused.
func (m *machine) move(a actor) {
	m.reinstall(a, func() {
		if a.restoring || slices.ContainsFunc(a.machines, func(m *machine) bool { return m.moving }) {
			return
		}
		rack, feeder := m.rack, m.feeder
		m.moving, m.rack, m.feeder = true, a.random.IntN(len(fifthsOnFirst)), uint32(a.random.IntN(a.scenario.Site.Feeders))
		for ; a.hasWiring; a.sleep(500 * ms) {
			_, err := ask(a, pb.SplayClient.SetWiring, a.wiringFile())
			if a.say("move %s to rack %d and feeder %d: %v", m.name, m.rack, m.feeder, err); err == nil {
				break
			} else if refused(err) {
				m.rack, m.feeder = rack, feeder
			}
		}
		m.moving = false
		m.note(a, "nodes moved")
	})
}

// reinstall retires the machine, has something done, and enrols it as a new node. It draws nothing until that is answered.
func (m *machine) reinstall(a actor, meanwhile func()) {
	on := m.powerOff(a)
	m.retired = true
	remove := func() bool {
		a.sleep(500 * ms)
		_, err := ask(a, pb.SplayClient.RemoveNode, &pb.RemoveNodeRequest{Node: m.name, PoweredOff: true})
		a.say("remove %s: %v", m.name, err)
		return err == nil || connect.CodeOf(err) == connect.CodeNotFound
	}
	for removed := false; !removed; {
		removed = remove()
	}
	meanwhile()
	m.outdateBackup(a, func() { m.enrolAfresh(a, remove, on) })
}

func (m *machine) enrolAfresh(a actor, remove func() bool, on func()) {
	request := m.enrolment(a, site.Schedule)
	m.askToRise(a)
	for request.Secret = "the secret is " + a.key(); ; a.sleep(500 * ms) {
		answer, err := ask(a, pb.SplayClient.Enrol, request)
		if a.say("enrol %s: %v", m.name, err); err == nil {
			m.Setup = sim.Setup{ID: site.NodeID(answer.GetNode()), Hardware: a.scenario.Hardware()}
			claims, _, _ := keyring()[1].Cluster.Recognise(answer.GetToken())
			m.era, m.founding, m.revoked, m.retired, m.foreign = claims.Era, a.founding, false, false, 0
			break
		} else if refused(err) {
			a.tally["rises refused"]++
			remove() // a restore may have brought its old record back
		}
	}
	m.note(a, "new nodes")
	m.judgeRise(a, machineFloor)
	a.Refit(m.index, m.Setup)
	on()
}
