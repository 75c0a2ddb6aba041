package sim

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/cluster/vouch"
	"splay/internal/power/wire"
)

// The machines of package vouch run among the controllers, since nodes in different lanes cannot reach each other.
// They read only what changes between windows: a node's clock, and the faults that are in force.

// vouching is a node's part in package vouch.
type vouching struct {
	sender                 // a separate stream of chance, which the node's lane does not touch
	witness *vouch.Witness // nil while the agent is dead
	timed   []*timedTask
}

// timedTask is a task that has a deadline. All but its holder is its supervisor's or on its disk, and outlasts an agent.
type timedTask struct {
	node     *node
	panel    vouch.PanelID
	members  state.Panel
	serial   uint64 // of its members
	term     time.Duration
	deadline mono.Time
	over     bool

	holder *vouch.Holder // nil while the agent is dead
	reads  int           // how many it has begun
	stale  time.Duration // when it next reads though its witnesses answer
}

// newTask is a task that a node has just been given.
type newTask struct {
	node *node
	wire.Task
}

// reviveVouching follows a change in the faults of a node.
func (n *node) reviveVouching() {
	v := &n.vouching
	switch {
	case n.agent == nil:
		v.witness = nil
		for _, t := range v.timed {
			t.holder = nil
			t.over = t.over || n.unpowered > 0
		}
	case v.witness == nil:
		v.witness = vouch.NewWitness(n.clock.local(n.now), v.random.Uint64())
		for _, t := range v.timed {
			t.hold(0)
		}
	}
}

// claim gives a new task its first deadline, if its job has a term. A real node has that from the answer to its claim,
// before the command begins. Claims are not simulated, so it comes here from the controller that is furthest ahead.
func (w *World) claim(task newTask) {
	n := task.node
	latest := w.latestStateOf(n.setup.ID)
	if latest == nil {
		return
	}
	job := latest.Job(task.Job)
	if job == nil || job.Term() == 0 {
		return
	}
	t := &timedTask{node: n, term: job.Term(), panel: vouch.PanelID{Job: task.Job, Attempt: task.Attempt}}
	n.vouching.timed = append(n.vouching.timed, t)
	if now := n.clock.local(w.now); t.wantedIn(latest) {
		t.members, t.panel.Index = job.PanelOf(task.Rank)
		handover, _ := job.HandoverOf(task.Rank)
		t.serial = handover.Serial
		t.stale = w.now + vouch.Refresh
		t.deadline = now.Add(t.term)
		t.hold(now)
		w.noteRead(n.setup.ID)
	}
	t.supervise()
}

// noteRead stands for the read with which a real node's claim or confirmation begins.
func (w *World) noteRead(id site.NodeID) {
	for _, m := range w.control.all {
		if m.life != nil && !m.allocator {
			m.life.controller.NoteRead(id)
		}
	}
}

// latestStateOf returns the state that has a node's latest assignment, or nil if no controller runs.
func (w *World) latestStateOf(id site.NodeID) (latest *state.State) {
	var version uint64
	for _, m := range w.control.all {
		if m.life == nil || m.allocator {
			continue
		}
		if s := m.life.controller.State(); s.Node(id) != nil && s.Node(id).Assignment.Version > version {
			latest, version = s, s.Node(id).Assignment.Version
		}
	}
	return latest
}

// wantedIn is what the API tells a task.
func (t *timedTask) wantedIn(s *state.State) bool {
	node := s.Node(t.node.setup.ID)
	return node != nil && node.Holds(t.panel.Job, t.panel.Attempt) && !s.GivenUp(node, s.Job(t.panel.Job))
}

// supervise ends the task if its deadline has passed, and otherwise looks again then.
func (t *timedTask) supervise() {
	n := t.node
	w := n.world
	if !t.over && n.clock.local(w.now) < t.deadline && n.Runs(t.panel.Job, t.panel.Attempt) {
		w.At(n.clock.virtual(t.deadline), t.supervise)
		return
	}
	if !t.over {
		n.Expire(t.panel.Job, t.panel.Attempt)
		n.soonestEnd = 0
	}
	t.over = true
	n.vouching.timed = slices.DeleteFunc(n.vouching.timed, func(other *timedTask) bool { return other == t })
}

// hold starts the agent's side of the task, if there is an agent.
func (t *timedTask) hold(renewed mono.Time) {
	if t.node.vouching.witness != nil {
		t.holder = vouch.NewHolder(t.term, len(t.members), renewed)
		t.tickAt(t.node.world.now, t.holder)
	}
}

func (t *timedTask) tickAt(at time.Duration, holder *vouch.Holder) {
	n := t.node
	n.world.among(at, &n.vouching.sender, func() {
		if t.over || t.holder != holder {
			return
		}
		at := n.world.control.now
		if n.paused > 0 {
			t.tickAt(at+retryPause, holder)
			return
		}
		now := n.clock.local(at)
		places, read := holder.Tick(now)
		for _, place := range places {
			t.ask(holder, place, vouch.Ask{Panel: t.panel, Sent: now})
		}
		if at >= t.stale {
			t.stale = at + vouch.Refresh
			read = true
		}
		if read {
			t.read(holder, now)
		}
		t.tickAt(max(at+leastSleep, n.clock.virtual(holder.Next())), holder)
	})
}

func (t *timedTask) ask(holder *vouch.Holder, place int, ask vouch.Ask) {
	w := t.node.world
	witness := w.nodeByID(t.members[place])
	w.tellNode(&t.node.vouching.sender, witness, func(now mono.Time) {
		if witness.vouching.witness.Vouches(now, t.node.setup.ID, ask) {
			t.answer(&witness.vouching.sender, holder, func() { holder.Vouched(place, ask.Sent) })
		}
	})
}

// read asks each controller in its turn.
func (t *timedTask) read(holder *vouch.Holder, asked mono.Time) {
	w, from := t.node.world, &t.node.vouching.sender
	t.reads++
	id := w.control.members[(t.node.index+t.reads)%len(w.control.members)]
	w.send(from, ControllerProcess(id), func() {
		w.control.machine(id).receive(func(l *life) {
			l.controller.ReadFor(l.local(), t.node.setup.ID, func(view controller.View, err error) {
				if err != nil || !t.wantedIn(view.State) {
					return
				}
				job := view.State.Job(t.panel.Job)
				rank := view.State.Node(t.node.setup.ID).RankIn(job)
				members, _ := job.PanelOf(rank)
				handover, awaited := job.HandoverOf(rank)
				t.answer(&l.sender, holder, func() {
					holder.Wanted(asked)
					t.meet(members, handover.Serial, asked)
					if awaited {
						t.confirm(id)
					}
				})
			})
		})
	})
}

// meet takes a panel from a read, if it is a later one.
func (t *timedTask) meet(members state.Panel, serial uint64, asked mono.Time) {
	if serial > t.serial {
		t.members = members
		t.serial = serial
		t.holder = vouch.NewHolder(t.term, len(members), asked)
		t.tickAt(t.node.world.control.now, t.holder)
	}
}

// confirm tells a controller which panel the task asks, and has it read again soon, in case that is lost.
func (t *timedTask) confirm(to site.ControllerID) {
	w := t.node.world
	t.stale = min(t.stale, w.control.now+vouch.RefreshUnconfirmed)
	word := &state.ConfirmPanel{Node: t.node.setup.ID, Job: t.panel.Job, Attempt: t.panel.Attempt, Serial: t.serial}
	w.send(&t.node.vouching.sender, ControllerProcess(to), func() {
		w.control.machine(to).receive(func(l *life) {
			w.noteRead(word.Node)
			l.controller.Propose(l.local(), &state.Command{ConfirmPanel: word}, func(state.Result, error) {})
		})
	})
}

// RereadPanels has a node's tasks read their panels at once, as its agent does when it checks in with a restored cluster.
func (w *World) RereadPanels(node int) {
	for _, t := range w.nodes[node].vouching.timed {
		t.stale = 0
	}
}

// answer has the holder that asked take a yes, and tell the supervisor.
func (t *timedTask) answer(from *sender, holder *vouch.Holder, take func()) {
	t.node.world.tellNode(from, t.node, func(now mono.Time) {
		if t.holder != holder {
			return
		}
		take()
		if now < t.deadline {
			t.deadline = max(t.deadline, holder.Deadline())
		}
	})
}

// dismiss takes a leader's orders to the witnesses, and their answers back.
func (l *life) dismiss() {
	w := l.world
	for _, summons := range l.controller.Summonses(l.local()) {
		witness := w.nodeByID(summons.Witness.ID)
		w.tellNode(&l.sender, witness, func(now mono.Time) {
			answer := witness.vouching.witness.Obey(now, summons.Order)
			w.send(&witness.vouching.sender, l.process, func() {
				l.do(func(*life) { l.controller.Testify(l.local(), summons, answer) })
			})
		})
	}
}

// nodeByID returns the node that is enrolled with an id, or nil.
func (w *World) nodeByID(id site.NodeID) *node {
	if first := int(id) - 1; first < len(w.nodes) && w.nodes[first].setup.ID == id {
		return &w.nodes[first]
	}
	for i := range w.nodes {
		if w.nodes[i].setup.ID == id {
			return &w.nodes[i]
		}
	}
	return nil
}

// tellNode sends a message to a node, which may be nil. It is lost unless the agent is awake when it arrives.
func (w *World) tellNode(from *sender, to *node, take func(now mono.Time)) {
	if to == nil {
		return
	}
	w.send(from, to.vouching.process, func() {
		if to.vouching.witness != nil && to.paused == 0 {
			take(to.clock.local(w.control.now))
		}
	})
}

// send calls arrive as often as a message does.
func (w *World) send(from *sender, to Process, arrive func()) {
	trip, fate := w.route(from, to)
	if fate.Drop {
		return
	}
	at := w.control.now + trip + fate.Delay
	w.among(at, from, arrive)
	if fate.Repeat > 0 {
		w.among(at+fate.Repeat, from, arrive)
	}
}

// among has do called on the controllers' goroutine.
func (w *World) among(at time.Duration, from *sender, do func()) {
	w.control.inbox.push(delivery{at: at, order: from.order(), do: do})
}
