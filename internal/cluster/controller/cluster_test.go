package controller

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/genesis"
	"splay/internal/cluster/state"
	"splay/internal/daemon/store"
	"splay/internal/power/allocator"
	"splay/internal/power/wire"
)

// cluster runs controllers in virtual time, a millisecond a step, and plays
// their Hosts: every node is alive unless it is in silent.
type cluster struct {
	clockError time.Duration // of the wall clock of a controller that starts now
	testing.TB
	now     mono.Time
	random  *rand.Rand
	members []*member
	events  map[mono.Time][]func()
	// chaos is the chance that a message is lost, and that it is repeated late.
	chaos  float64
	silent map[site.NodeID]bool
	deaf   bool // a new leader's Host cannot tell who is silent
	stopwatch
}

type member struct {
	*Controller
	raft    *consensus.Node
	stuck   bool // its state's loop takes no turn, while Raft's does
	cluster *cluster
	id      site.ControllerID
	address string // in its own configuration
	disk    store.Memory
	cut     bool
	severed *member                         // the one peer that it cannot reach
	nodes   map[site.NodeID]wire.Assignment // as its Host has been told
	tallies []allocator.Tally               // in the latest update that changed a node
	halted  error
	behind  state.Version
}

func testSite(nodes int) genesis.Site {
	g := genesis.Site{At: 1e15, Cap: site.Watts(nodes) * 12_000}
	for i := range nodes {
		g.Nodes = append(g.Nodes, state.NodeSpec{
			Name: fmt.Sprint("n", i+1), Hardware: site.Hardware{Accelerators: 8, Peak: 2000, Floor: 600, Idle: 300},
		})
	}
	return g
}

func newCluster(t testing.TB, seed uint64, g genesis.Site) *cluster {
	t.Helper()
	return newClusterOf(t, seed, g, g.Behind)
}

// newClusterOf runs three controllers of a release that is so many versions behind, until one leads.
func newClusterOf(t testing.TB, seed uint64, g genesis.Site, behind state.Version) *cluster {
	t.Helper()
	c := foundCluster(t, seed, g, behind)
	c.until("a leader", func() bool { return c.leader() != nil })
	c.run(time.Second)
	return c
}

func foundCluster(t testing.TB, seed uint64, g genesis.Site, behind state.Version) *cluster {
	t.Helper()
	founding, err := genesis.Build(g)
	if err != nil {
		t.Fatal(err)
	}
	return foundClusterOn(t, seed, founding, behind)
}

func foundClusterOn(t testing.TB, seed uint64, founding *state.State, behind state.Version) *cluster {
	t.Helper()
	c := &cluster{TB: t, now: 1e15, random: rand.New(rand.NewPCG(seed, 0)), events: map[mono.Time][]func(){}, silent: map[site.NodeID]bool{}}
	for range 3 {
		m := c.add()
		m.behind = behind
		if err := m.disk.Write(consensus.Found(1, consensus.Founders(1, 2, 3), 0, founding.Encode())); err != nil {
			t.Fatal(err)
		}
		m.start()
	}
	return c
}

func (c *cluster) add() *member {
	m := &member{cluster: c, id: site.ControllerID(len(c.members) + 1)}
	c.members = append(c.members, m)
	return m
}

func (m *member) start() {
	c := m.cluster
	m.nodes = map[site.NodeID]wire.Assignment{}
	config := consensus.Config{Self: m.id, Peers: []site.ControllerID{1, 2, 3}, Boot: c.random.Uint64() | 1, SnapshotBytes: 4096}
	if m.address != "" {
		config.Addresses = map[site.ControllerID]string{m.id: m.address}
	}
	whole := Config{Consensus: config, Clock: site.Time(c.now).Add(c.clockError), Behind: m.behind}
	m.raft, m.Controller = NewRaft(c.now, whole, m.disk.Load(), m), New(c.now, whole, m)
	m.News(c.now, allocator.News{Clock: new(site.ClockAt(c.now, whole.Clock))})
}

// later does something in ms milliseconds, unless the controller has restarted.
func (m *member) later(ms int, do func()) {
	c, run := m.cluster, m.Controller
	at := c.now.Add(time.Duration(ms) * time.Millisecond)
	c.events[at] = append(c.events[at], func() {
		if run != nil && m.Controller == run {
			do()
		}
	})
}

func (m *member) Send(message *consensus.Message) {
	c := m.cluster
	to := c.members[message.To-1]
	if m.cut || to.cut || m.severed == to || to.severed == m || c.random.Float64() < c.chaos {
		return
	}
	deliver := func() { c.time(raftLoop, func() { to.raft.Receive(c.now, message) }) }
	to.later(1+c.random.IntN(2), deliver)
	if c.random.Float64() < c.chaos {
		to.later(1+c.random.IntN(500), deliver)
	}
}

func (m *member) Write(b *consensus.Batch) {
	m.later(2, func() {
		err := m.disk.Write(b)
		m.cluster.time(raftLoop, func() { m.raft.Written(m.cluster.now, b, err) })
	})
}

func (m *member) Raft(use func(*consensus.Node)) { m.cluster.time(raftLoop, func() { use(m.raft) }) }

func (m *member) Aside(work, done func()) {
	m.later(5, func() {
		m.cluster.time(elsewhere, work)
		m.cluster.time(stateLoop, done)
	})
}

func (m *member) Halt(err error) { m.halted = err }

func (m *member) Update(u allocator.Update) { m.cluster.time(elsewhere, func() { m.playHost(u) }) }

func (m *member) playHost(u allocator.Update) {
	var news allocator.News
	for _, node := range u.Nodes {
		m.nodes[node.ID] = node.Assignment
	}
	if len(u.Nodes)+len(u.Removed) > 0 {
		m.tallies = u.Tallies
	}
	for _, id := range u.Removed {
		delete(m.nodes, id)
	}
	for _, read := range u.Reads {
		answer := allocator.Answer{ID: read.ID}
		for _, id := range read.Nodes {
			answer.Grants = append(answer.Grants, allocator.NodeGrant{Node: id, Stale: m.cluster.silent[id]})
		}
		news.Answers = append(news.Answers, answer)
	}
	if u.Book != nil {
		news.Witnessed = u.Book.Version
	}
	if u.Role != nil && u.Role.Leader == m.id {
		for node := range m.State().Nodes(0) {
			if !m.cluster.silent[node.ID] {
				news.Alive = append(news.Alive, node.ID)
			}
			m.later(int(allocator.Silence.Milliseconds()), func() {
				if m.cluster.silent[node.ID] && !m.cluster.deaf {
					m.News(m.cluster.now, allocator.News{Silent: []site.NodeID{node.ID}})
				}
			})
		}
	}
	m.later(1, func() { m.cluster.time(stateLoop, func() { m.News(m.cluster.now, news) }) })
}

func (c *cluster) run(d time.Duration) {
	for range d / time.Millisecond {
		c.now = c.now.Add(time.Millisecond)
		for _, do := range c.events[c.now] {
			do()
		}
		delete(c.events, c.now)
		for _, m := range c.members {
			for m.Controller != nil && m.turn() {
			}
		}
	}
}

// turn gives a turn to one of the member's two loops, and reports whether either was due.
func (m *member) turn() bool {
	switch now := m.cluster.now; {
	case m.halted == nil && m.raft.Next() <= now:
		if m.cluster.time(raftLoop, func() { m.raft.Tick(now) }); m.raft.HasCalls() {
			m.Wake()
		}
	case !m.stuck && m.Next() <= now:
		m.cluster.time(stateLoop, func() { m.Tick(now) })
	default:
		return false
	}
	return true
}

// until runs until something is so, and returns how long that took.
func (c *cluster) until(what string, so func() bool) time.Duration {
	c.Helper()
	began := c.now
	for !so() {
		if c.run(time.Millisecond); c.now.Sub(began) > 10*time.Minute {
			c.Fatalf("still waiting for %s", what)
		}
	}
	return c.now.Sub(began)
}

func (c *cluster) find(is func(*member) bool) *member {
	i := slices.IndexFunc(c.members, func(m *member) bool { return m.Controller != nil && !m.cut && is(m) })
	if i < 0 {
		return nil
	}
	return c.members[i]
}

func (c *cluster) leader() *member   { return c.find(func(m *member) bool { return m.Leading() }) }
func (c *cluster) follower() *member { return c.find(func(m *member) bool { return !m.Leading() }) }

func (m *member) try(command state.Command) (result state.Result, err error) {
	answered := false
	m.Propose(m.cluster.now, &command, func(r state.Result, e error) { result, err, answered = r, e, true })
	m.cluster.until("an outcome", func() bool { return answered })
	return result, err
}

func (c *cluster) do(command state.Command) state.Result {
	c.Helper()
	result, err := cmp.Or(c.follower(), c.leader()).try(command)
	if err != nil || result.Refusal != nil {
		c.Fatalf("%+v: %v, %v", command, result.Refusal, err)
	}
	return result
}

func (m *member) read() (view View, err error) {
	answered := false
	m.Read(m.cluster.now, func(v View, e error) { view, err, answered = v, e, true })
	m.cluster.until("a read", func() bool { return answered })
	return view, err
}

func submit(name string, size int) state.Command {
	return state.Command{Submit: &state.Submit{Spec: state.Spec{Name: name, User: "ada", Accelerators: size}}}
}

func (c *cluster) await(id site.JobID, want state.JobState) time.Duration {
	c.Helper()
	return c.until(fmt.Sprintf("job %d to be %v", id, want), func() bool {
		m := c.leader()
		return m != nil && m.State().Job(id) != nil && m.State().Job(id).State == want
	})
}

// endAll has every node that is heard report the end of each of its tasks.
func (c *cluster) endAll(how wire.TaskState) {
	m := c.leader()
	if m == nil {
		return
	}
	var news allocator.News
	for node := range m.State().Nodes(0) {
		for _, task := range m.nodes[node.ID].Tasks {
			if !c.silent[node.ID] {
				status := wire.TaskStatus{Job: task.Job, Attempt: task.Attempt, State: how}
				news.Ended = append(news.Ended, allocator.Ended{Node: node.ID, Status: status})
			}
		}
	}
	m.News(c.now, news)
}
