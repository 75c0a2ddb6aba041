package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	pb "splay/api/splayv1"
)

// stormPlan says which blows a scene suffers.
type stormPlan struct {
	// pace divides the length of each. At 1, most outlast the span of a job's witnesses.
	pace time.Duration
	// harmsAgents allows the blows that stop an agent, whose simulated hardware stops with it.
	harmsAgents bool
}

// storm deals one blow at a time, in an order that the seed gives, and lets the controllers recover between them.
type storm struct {
	*run
	cluster *localCluster
	fleet   *fleet
	random  *rand.Rand

	// The rest is of the present blow.
	what           string
	leader, other  int // the indexes of the leader and of a follower
	node, gangNode int // as pickNodes gives them
	err            error
}

// A blow is one fault, or several that overlap. It undoes them before it returns.
type blow struct {
	what        string
	harmsAgents bool
	deal        func(*storm)
}

// recoverySilence is long enough for a job to restart away from a silent node, even under a new leader.
const recoverySilence = 32 * time.Second

// restartTime is how long that may take from the start of the silence, or from a leader's death within it.
const restartTime = 24 * time.Second

var blows = []blow{
	{"kill all controllers", false, func(s *storm) {
		defer s.kill(s.cluster.controllers...)()
		s.outage(func() { s.wait(12) })
	}},
	{"freeze all controllers", false, func(s *storm) {
		defer s.freeze(s.cluster.controllers...)()
		s.outage(func() { s.wait(12) })
	}},
	{"cut each server from the others", false, func(s *storm) {
		// An allocator that still heard a majority of the controllers could rightly go on lending.
		defer s.cut(s.serverHosts(), s.serverHosts())()
		s.outage(func() { s.wait(12) })
	}},
	{"restart an agent while all controllers are dead", true, func(s *storm) {
		defer s.kill(s.cluster.controllers...)()
		s.outage(func() {
			s.wait(3)
			s.silence(s.node, func() { defer s.kill(s.fleet.agents[s.node])(); s.wait(1) })
			s.wait(8)
		})
	}},
	{"isolate a node while all controllers are frozen", false, func(s *storm) {
		thaw := s.freeze(s.cluster.controllers...)
		s.silence(s.node, func() {
			defer s.isolate(nodeHost(s.node))()
			s.outage(func() { s.wait(3) })
			thaw()
			s.wait(15)
		})
	}},
	{"cut all nodes from the controllers", false, func(s *storm) {
		s.hinder(func() { defer s.cut(s.nodeHosts(), s.serverHosts())(); s.wait(14) }, indexes(s.nodes)...)
	}},
	{"cut a node from the controllers", false, func(s *storm) {
		s.hinder(func() { defer s.cut([]host{nodeHost(s.node)}, s.serverHosts())(); s.wait(15) }, s.node)
	}},
	{"cut each node from the others", false, func(s *storm) {
		s.hinder(func() { defer s.cut(s.nodeHosts(), s.nodeHosts())(); s.wait(12) }, noNode)
	}},
	{"isolate a node", false, func(s *storm) {
		defer s.aim()()
		s.silence(s.node, func() { defer s.isolate(nodeHost(s.node))(); s.wait(recoverySilence.Seconds()) })
	}},
	{"isolate a node until about its tasks' deadline", false, func(s *storm) {
		s.silence(s.node, func() { defer s.isolate(nodeHost(s.node))(); s.wait(3 + 9*s.random.Float64()) })
	}},
	{"isolate a node, and then kill the leader", false, func(s *storm) {
		defer s.aim()()
		s.silence(s.node, func() {
			defer s.isolate(nodeHost(s.node))()
			before := 2 + 8*s.random.Float64()
			s.wait(before)
			defer s.kill(s.cluster.controllers[s.leader])()
			s.note(func() { s.KillsInSilence = append(s.KillsInSilence, s.now()) })
			s.wait(recoverySilence.Seconds() - before)
		})
	}},
	{"isolate the leader together with two nodes", false, func(s *storm) {
		second := (s.node + 1 + s.random.IntN(s.nodes-1)) % s.nodes
		s.silence(s.node, func() {
			s.silence(second, func() { defer s.isolate(controllerHost(s.leader), nodeHost(s.node), nodeHost(second))(); s.wait(18) })
		})
	}},
	{"isolate a node, and then kill all controllers", false, func(s *storm) {
		s.silence(s.node, func() {
			defer s.isolate(nodeHost(s.node))()
			s.wait(4 + 8*s.random.Float64())
			restart := s.kill(s.cluster.controllers...)
			s.outage(func() { s.wait(4) })
			restart()
			s.wait(5)
		})
	}},
	{"cut a node from the controllers until its witnesses are dismissed", false, (*storm).outlastPatience},
	// With no datagrams a node is silent and has no witnesses, but its tasks live on by their reads.
	{"lose a node's datagrams", false, func(s *storm) {
		defer s.aim()()
		s.silence(s.node, func() { defer s.dropDatagrams(nodeHost(s.node))(); s.wait(17) })
	}},
	{"lose a node's datagrams, and its link to the leader", false, func(s *storm) {
		defer s.aim()()
		s.silence(s.node, func() {
			defer s.dropDatagrams(nodeHost(s.node))()
			defer s.cut([]host{nodeHost(s.node)}, []host{controllerHost(s.leader)})()
			s.wait(17)
		})
	}},
	{"lose a node's datagrams, and then isolate it as the leader dies", false, func(s *storm) {
		defer s.aim()()
		s.silence(s.node, func() {
			defer s.dropDatagrams(nodeHost(s.node))()
			s.wait(4 + 6*s.random.Float64())
			defer s.isolate(nodeHost(s.node))()
			defer s.kill(s.cluster.controllers[s.leader])()
			s.wait(12)
		})
	}},
	{"cut a node from the controllers and from half of the nodes", false, func(s *storm) {
		defer s.aim()()
		lost := s.serverHosts()
		for _, node := range s.random.Perm(s.nodes)[:s.nodes/2] {
			lost = append(lost, nodeHost(node))
		}
		s.silence(s.node, func() { defer s.cut([]host{nodeHost(s.node)}, lost)(); s.wait(17) })
	}},
	{"flap a node's link", false, func(s *storm) {
		for range 5 {
			s.silence(s.node, func() { defer s.isolate(nodeHost(s.node))(); s.wait(0.5 + 2*s.random.Float64()) })
			s.wait(2)
		}
	}},
	{"restart every agent in turn while all controllers are frozen", true, func(s *storm) {
		defer s.freeze(s.cluster.controllers...)()
		s.outage(func() {
			for _, node := range s.random.Perm(s.nodes) {
				s.bounce(node)
			}
		})
	}},
	{"lose all that is sent to a node", false, func(s *storm) {
		s.silence(s.node, func() { defer s.drop(s.hosts(), []host{nodeHost(s.node)})(); s.wait(16) })
	}},
	{"lose all that a node sends", false, func(s *storm) {
		s.silence(s.node, func() { defer s.drop([]host{nodeHost(s.node)}, s.hosts())(); s.wait(16) })
	}},
	{"lose all that the leader sends", false, func(s *storm) {
		s.hinder(func() { defer s.drop([]host{controllerHost(s.leader)}, s.hosts())(); s.wait(6) }, noNode)
	}},
	{"kill an agent", true, func(s *storm) {
		s.silence(s.node, func() { defer s.kill(s.fleet.agents[s.node])(); s.wait(16) })
	}},
	{"freeze an agent", true, func(s *storm) {
		s.silence(s.node, func() { defer s.freeze(s.fleet.agents[s.node])(); s.wait(4 + 12*s.random.Float64()) })
	}},
	{"cut a node's power", true, func(s *storm) {
		s.silence(s.node, func() {
			defer s.kill(s.fleet.agents[s.node])()
			s.try(powerOff(s.fleet.path(s.node, "")))
			s.wait(4)
		})
		s.note(func() { s.Silences[len(s.Silences)-1].PoweredOff = true })
	}},
	{"give the leader an empty disk", false, func(s *storm) {
		s.hinder(func() {
			defer s.kill(s.cluster.controllers[s.leader])()
			s.try(os.RemoveAll(s.cluster.path(s.leader, "")))
			s.wait(3)
		}, noNode)
	}},
	{"give a follower an old disk, and freeze the leader as it starts", false, (*storm).rollBack},
}

// bounce restarts a node's agent at once, and gives it a moment to come up.
func (s *storm) bounce(node int) {
	s.silence(node, func() {
		s.kill(s.fleet.agents[node])()
		time.Sleep(1500 * time.Millisecond)
	})
}

// outlastPatience keeps a node from the controllers for longer than the minute that it is given while its witnesses hear it.
// Only their refusal can then end its tasks. Where agents may be harmed, the witnesses restart meanwhile, and forget that they refused.
func (s *storm) outlastPatience() {
	defer s.aim()()
	s.silence(s.node, func() {
		defer s.cut([]host{nodeHost(s.node)}, s.serverHosts())()
		s.wait(60)
		for _, node := range s.random.Perm(s.nodes) {
			if node != s.node && s.scene.storm.harmsAgents {
				s.bounce(node)
			}
		}
		s.wait(25)
	})
}

// rollBack leaves only the frozen leader and one follower with the latest changes.
func (s *storm) rollBack() {
	follower, disk := s.cluster.controllers[s.other], s.cluster.path(s.other, "")
	thaw := s.freeze(follower)
	s.try(os.CopyFS(disk+".old", os.DirFS(disk)))
	thaw()
	s.wait(4)
	restart := s.kill(follower)
	s.try(errors.Join(os.RemoveAll(disk), os.Rename(disk+".old", disk)))
	defer s.freeze(s.cluster.controllers[s.leader])()
	// The follower may not vote until it has heard from both of the others, so there is no majority.
	s.outage(func() { restart(); s.wait(6) })
}

// blows returns those that a run deals.
func (o options) blows() []blow {
	all := slices.Clone(blows)
	if o.allocatorCount > 0 {
		all = append(all, allocatorBlows...)
	}
	return slices.DeleteFunc(all, func(b blow) bool {
		return b.harmsAgents && !sceneNamed(o.sceneName).storm.harmsAgents || !strings.Contains(b.what, o.only)
	})
}

// rage deals blows until loading ends.
func (s *storm) rage(ctx, loading context.Context) {
	blows := s.blows()
	for {
		for _, i := range s.random.Perm(len(blows)) {
			if !pause(loading, time.Duration((4+3*s.random.Float64())*float64(time.Second))) {
				return
			}
			s.leader, s.err = s.cluster.awaitHealth(ctx)
			if s.err == nil {
				s.what = blows[i].what
				s.other = (s.leader + 1 + s.random.IntN(2)) % len(s.cluster.controllers)
				s.node, s.gangNode = s.pickNodes(ctx)
				began := s.now()
				blows[i].deal(s)
				slog.Info(s.what, "during", span{began, s.now()}, "leader", s.leader+1, "node", s.node)
			}
			if s.err != nil {
				s.trouble("in or after %q: %v", s.what, s.err)
				return
			}
		}
	}
}

// pickNodes returns a node to strike, and one of the gang that has spares. Half of the time they are the same.
// With no such gang, any node stands in for it.
func (s *storm) pickNodes(ctx context.Context) (node, gangNode int) {
	node = s.random.IntN(s.nodes)
	aimed := s.random.IntN(2) == 0
	var gang uint64
	s.note(func() { gang = s.spared })
	answer, _ := s.operator[0].GetJob(ctx, &pb.GetJobRequest{Id: gang}) // with no answer there is no placement
	placement := answer.GetPlacement()
	if len(placement) == 0 {
		return node, node
	}
	gangNode = nodeIndex(placement[node%len(placement)].GetNodeName())
	if aimed {
		return gangNode, gangNode
	}
	return node, gangNode
}

// aim turns the blow on the gang that has spares, and keeps that gang's user from cancelling it until release.
func (s *storm) aim() (release func()) {
	s.sparing.Lock()
	s.node = s.gangNode
	return s.sparing.Unlock
}

func (s *storm) try(err error) { s.err = errors.Join(s.err, err) }

// wait lets some seconds of a blow pass, at the scene's pace. It ends with the load.
func (s *storm) wait(seconds float64) {
	time.Sleep(min(time.Duration(seconds*float64(time.Second))/s.scene.storm.pace, s.Load.Until-s.now()))
}

// timed returns the span that a step took.
func (r *run) timed(step func()) span {
	from := r.now()
	step()
	return span{from, r.now()}
}

// outage records that no majority of the controllers can reach each other throughout a step.
func (s *storm) outage(step func()) {
	// The end of the load cuts a step short. Leases would then lapse only after the outage had been recorded as over.
	whole := func() {
		least := time.After(time.Second)
		step()
		<-least
	}
	f := fault{s.timed(whole), s.what, noNode, true}
	s.note(func() { s.Faults = append(s.Faults, f) })
}

// hinder records that a step is a fault of some nodes, or of noNode, which excuses no stop of a task.
func (s *storm) hinder(step func(), nodes ...int) span {
	took := s.timed(step)
	s.note(func() {
		for _, node := range nodes {
			s.Faults = append(s.Faults, fault{took, s.what, node, false})
		}
	})
	return took
}

// silence records that a node may reach neither a majority of the controllers nor its witnesses during a step.
func (s *storm) silence(node int, step func()) {
	took := s.hinder(step, node)
	s.note(func() { s.Silences = append(s.Silences, silence{span: took, Node: node}) })
}

// This and the faults that follow it each return what undoes them.
func (s *storm) kill(processes ...*process) (undo func()) {
	for _, p := range processes {
		p.kill()
	}
	return func() {
		for _, p := range processes {
			p.restart()
		}
	}
}

func (s *storm) freeze(processes ...*process) (undo func()) {
	for _, p := range processes {
		p.freeze()
	}
	return func() {
		for _, p := range processes {
			p.signal(syscall.SIGCONT)
		}
	}
}

func (s *storm) drop(senders, receivers []host) (undo func()) {
	s.try(s.network.drop(senders, receivers))
	return func() { s.try(s.network.heal(senders)) }
}

func (s *storm) dropDatagrams(from host) (undo func()) {
	s.try(s.network.ip(from, "rule add ipproto udp blackhole"))
	return func() { s.try(s.network.ip(from, "rule delete ipproto udp blackhole")) }
}

func (s *storm) cut(some, others []host) (undo func()) {
	there, back := s.drop(some, others), s.drop(others, some)
	return func() { there(); back() }
}

// isolate cuts some hosts from all the other servers and nodes. The clients still reach them.
func (s *storm) isolate(some ...host) (undo func()) {
	return s.cut(some, slices.DeleteFunc(s.hosts(), func(h host) bool { return slices.Contains(some, h) }))
}

// indexes returns the numbers from 0 up to a count.
func indexes(count int) (all []int) {
	for i := range count {
		all = append(all, i)
	}
	return all
}

func (r *run) nodeHosts() (hosts []host) {
	for node := range r.nodes {
		hosts = append(hosts, nodeHost(node))
	}
	return hosts
}

func (r *run) controllerHosts() []host {
	return []host{controllerHost(0), controllerHost(1), controllerHost(2)}
}

func (r *run) hosts() []host { return append(r.serverHosts(), r.nodeHosts()...) }

// address returns where a process on a host listens: on the host's own address, or on loopback if there is no network.
func (r *run) address(h host, port int) string {
	if r.network == nil {
		return fmt.Sprint("127.0.0.1:", port)
	}
	return fmt.Sprintf("%v:%d", h, port)
}
