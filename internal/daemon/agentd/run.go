package agentd

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	pb "splay/api/splayv1"
	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/datagram"
	"splay/internal/daemon/guardd"
	"splay/internal/daemon/loop"
	"splay/internal/daemon/nvml"
	"splay/internal/power/agent"
	"splay/internal/power/guard"
	"splay/internal/power/lease"
)

// Accelerators are a node's devices, real or supplied.
type Accelerators interface {
	device.Sensors
	device.Limits
}

// machine is an enrolled node with its devices open: all that outlasts one agent.
type machine struct {
	record  *record
	devices Accelerators
	// cards are the same devices if they are real, and otherwise nil.
	cards    nvml.Node
	polled   *nvml.Polled // their sensors
	ceilings ceilings
	// ungoverned is the highest limit that a card gets back from splay, or 0 unless that is above the node's peak.
	ungoverned site.Watts
	tasks      Tasks
	work       Work                          // nil on real accelerators
	since      uint64                        // as in agent.Config
	given      func(site.JobID, uint32) bool // likewise
	meter      func(lease.Entitlement)
	timed      func(time.Duration)
	// guard says how to start the guard's process. If its Dir is empty, the guard
	// shares the agent's loop instead, and so cannot outlive it.
	guard guardd.Config
	// crowd, unless it is nil, runs the agent beside others.
	crowd *Crowd
	// moved is told where the controllers are now. It may be nil.
	moved func(datagram.Roster)
	// addresses are the controllers', from the configuration and the roster. It is nil on a node that calls no API.
	addresses atomic.Pointer[[]string]
	// otherSeeds says that the configuration names a controller's address that the roster does not.
	otherSeeds atomic.Bool
	// strays reports whether a task that is not assigned still has a process. It is nil on a node that starts none.
	strays func() bool
	// tellBegun says which ranks of gangs have begun, and is nil on such a node too.
	tellBegun func()
	// vacated reports whether a task's processes have all gone. It too is nil on a node that starts none.
	vacated func(job site.JobID, attempt uint32) bool
	// setSiteTime is told the time by which the tasks are shed. It is nil likewise.
	setSiteTime func(site.Time)
	// These are as in agent.Config.
	waiting, runs func(job site.JobID, attempt uint32) bool
	counters      device.Counters
	puller        agent.Puller
	nodeMeter     *device.Meter
	// assignedIn is the founding of the cluster that the latest assignment came from, or 0.
	assignedIn atomic.Uint64

	certificate certificate
	keys        nodeKeys

	health  health
	rosters chan datagram.Roster
	current atomic.Pointer[node]
	// unallotted says that the node was to give up its allocation before it had an agent.
	unallotted atomic.Bool

	containment *pb.Containment // nil unless it runs commands
	scripts     *pb.Scripts     // nil unless it has any
	witness     bool            // it answers other nodes' tasks
}

// serve runs the node's agent until ctx ends, and a new one after each restore of the cluster, or when a rival has gone.
func (m *machine) serve(ctx context.Context) error {
	for {
		err := m.runAgent(ctx)
		switch n := m.current.Load(); {
		case errors.Is(err, errRestored):
			m.since = 0
		case errors.Is(err, errRivalGone):
			m.since = max(m.since, n.agent.Assigned())
			m.record.mu.Lock()
			m.record.Boot = n.rival.boot
			m.record.mu.Unlock()
		default:
			return err
		}
		slog.Warn("starting afresh: " + err.Error())
	}
}

func (m *machine) runAgent(ctx context.Context) error {
	r, lastBoot := m.record, m.record.Boot
	r.mu.Lock()
	err := r.nextBoot(time.Now())
	credential := r.Credential
	m.keys.start(credential)
	r.mu.Unlock()
	if err != nil {
		return err
	}
	counts := takeCounts(r.countsPath(), lastBoot, r.Boot)
	if last := m.current.Load(); last != nil {
		counts.inherit(last.counts.now(), lastBoot, m.tasks.Ended(nil))
	}
	defer counts.keep(r.countsPath())()
	config := agent.Config{Node: credential.Node, Hardware: m.ceilings.bound(r.Hardware), Boot: r.Boot, Since: m.since, Meters: counts.now().Meters, Seed: rand.Uint64()}
	config.Shown = counts.now().Shown
	config.Deaf = m.health.deafForAgent()
	config.Marks, config.Counters, config.Waiting, config.Runs = counts.now().Marks, m.counters, m.waiting, m.runs
	config.Given = m.given
	config.Puller = m.puller
	config.Staged = m.work != nil && lastBoot == 0 // only simulated accelerators have work
	config.ReadsIdle, config.LastStop = m.polled != nil, r.LastStop
	config.NodeMeter = m.nodeMeter
	if m.current.Load() == nil { // an agent that starts afresh, as after a restore, must not take up the old cluster's tasks
		config.Curtailed = counts.now().Curtailed
	}
	// A filler follows the sensors, and a power floor stops at nine tenths of the limit, so no real least draw is sure.
	config.Adopts, config.SoftBallast = r.Mode != site.Schedule, m.cards != nil
	config.Busy, config.Occupied = m.busy(), m.occupied
	guarding, outer := m.guard, ctx
	guarding.Boot = r.Boot
	if guarding.Dir != "" {
		guarding.Legacy = guarding.Inherit(lastBoot)
		config.Inherited = guarding.Legacy
	}
	if config.Busy && config.Hardware.Gap() > 0 && lastBoot != 0 && config.Inherited.Fallback.Allocation == 0 {
		wait.For(ctx, lease.LongestPledge) // nothing says how much of the floor the last agent lent
	}
	conn, err := m.newDriver()
	if err != nil {
		return err
	}
	n := newNode(config, m.guard.Clock, m.keys.datagrams.Load, conn)
	n.Sensors, n.Tasks, n.meter, n.timed, n.rosters = m.devices, m.tasks, m.meter, m.timed, m.rosters
	n.health, n.ceilings, n.assignedIn, n.counts = &m.health, m.ceilings, &m.assignedIn, counts
	if m.polled != nil {
		n.Tasks = polledTasks{m.tasks, m.polled}
	}
	n.hailing.strays, n.vacated = m.strays, m.vacated
	n.setSiteTime = m.setSiteTime
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	n.outlived = func() { end(errRivalGone) }
	m.current.Store(n)
	if m.unallotted.Swap(false) {
		m.renounce()
	}

	group, ctx := errgroup.WithContext(ctx)
	if m.guard.Dir == "" {
		n.guard = newNearGuard(m.guard.Clock, r.Hardware, m.devices, n.inbox, n.guarded)
	} else {
		keeper := guardd.NewKeeper(guarding, m.devices, n.inbox, n.guarded)
		n.guard, keeper.Floored = keeper, func(now mono.Time) { n.agent.Floored(now) }
		// A node whose agent starts afresh, as after a restore, must forget its allocation.
		keeper.Keeps = func() bool { return outer.Err() != nil || n.descended.Load() }
		keeper.Restarts = func() bool { return errors.Is(context.Cause(outer), errRestart) }
		group.Go(func() error { return keeper.Run(ctx) })
	}
	roster := r.Roster
	m.keys.signing.Store(roster.Edition.Key)
	go n.hail(ctx, datagram.HailBody{Name: r.Name, Feeder: r.Feeder, Mode: r.Mode, Hardware: r.Hardware}, &m.keys.era, &m.addresses)
	addresses := n.resolve(ctx, roster, nil)
	group.Go(func() error { return n.follow(ctx, roster, addresses, m.keep) })
	n.run(ctx, roster, addresses)
	if err := group.Wait(); err != nil || !errors.Is(context.Cause(ctx), errRivalGone) {
		return err
	}
	return errRivalGone
}

// occupied is as in agent.Config.
func (m *machine) occupied() bool {
	return m.health.foreign.Slots() != 0 || m.strays != nil && m.strays()
}

// busy is as in agent.Config.
func (m *machine) busy() bool {
	if last := m.current.Load(); last != nil && last.agent.Assigned() != 0 {
		return len(last.hailing.assigned) > 0 || m.occupied()
	}
	return m.since > 0 || m.occupied()
}

// renounce has the node's agent give up its allocation, as soon as there is one.
func (m *machine) renounce() {
	m.unallotted.Store(true)
	if n := m.current.Load(); n != nil {
		go n.inbox.Must(func(now mono.Time) { n.agent.Renounce(now) })
	}
}

func (m *machine) keep(roster datagram.Roster) error {
	if m.moved != nil {
		m.moved(roster)
	}
	m.keys.signing.Store(roster.Edition.Key)
	m.record.mu.Lock()
	defer m.record.mu.Unlock()
	m.record.Roster = roster
	return m.record.save()
}

// edge takes a job's call of the hook, and returns how long the job should wait.
func (m *machine) edge(job site.JobID, compute bool) (wait time.Duration) {
	if n := m.current.Load(); n != nil {
		// An agent that is stopping asks for no wait.
		_ = n.inbox.Do(context.Background(), func(now mono.Time) { wait = n.agent.Edge(now, job, compute) })
	}
	return wait
}

// turn returns how long a job should go on working before it takes a checkpoint.
// A node in the shadow changes nothing that a job does.
func (m *machine) turn(job site.JobID, within time.Duration) (until time.Duration) {
	if n := m.current.Load(); n != nil && m.record.Mode != site.Shadow {
		// An agent that is stopping lets it go ahead.
		_ = n.inbox.Do(context.Background(), func(now mono.Time) { until = n.agent.Turn(now, job, within) })
	}
	return until
}

// nearGuard is a guard on its agent's own loop, for benchmarks with too many
// nodes to give each two processes.
type nearGuard struct {
	guard   *guard.Guard
	clock   clock.Clock
	deliver func(mono.Time, guard.Status)
	// A status waits for the next Tick, since a port may not call back into the agent.
	status  guard.Status
	pending bool
}

var _ loop.Machine = (*nearGuard)(nil)

func newNearGuard(c clock.Clock, hardware site.Hardware, limits device.Limits, inbox *loop.Loop, deliver func(mono.Time, guard.Status)) *nearGuard {
	g := &nearGuard{clock: c, deliver: deliver}
	g.guard = guardd.New(c.Now(), hardware, guard.Legacy{}, limits, inbox, func(status guard.Status) { g.status, g.pending = status, true })
	return g
}

func (g *nearGuard) Order(order *guard.Order) { g.guard.Order(g.clock.Now(), order) }

func (g *nearGuard) Next() mono.Time {
	if g.pending {
		return 0
	}
	return g.guard.Next()
}

func (g *nearGuard) Tick(now mono.Time) {
	if g.guard.Next() <= now {
		g.guard.Tick(now)
	}
	if g.pending {
		g.pending = false
		g.deliver(now, g.status)
	}
}
