package admit

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

var restartSeeds = flag.Uint64("restart-seeds", 24, "how many seeds TestRestartSearch runs")

// TestRestartSearch strikes the gangs of a crowded site at random, under changing leaders. It judges each plan by the
// invariants of restart.go and spares.go. The rig's applier must take every start, so none breaks a cap or a quota.
func TestRestartSearch(t *testing.T) {
	seen := map[string]int{}
	for seed := range *restartSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { newSiege(t, seed, seen).run() })
	}
	for _, name := range []string{"restarts", "starts beside a hold", "guests", "evictions", "spares used", "holds run out"} {
		if seen[name] == 0 && *restartSeeds >= 24 {
			t.Errorf("no %s", name)
		}
	}
	t.Log(seen)
}

// siege is one seed of that search.
type siege struct {
	*rig
	seen  map[string]int
	gangs []site.JobID
	// owed are the gangs that have been struck after running for a good while, and so must keep their room.
	owed map[site.JobID]owedRoom
}

type owedRoom struct {
	until site.Time
	job   *state.Job // as it was
}

func newSiege(t *testing.T, seed uint64, seen map[string]int) *siege {
	random := rand.New(rand.NewPCG(seed, 61))
	nodes := 10 + random.IntN(8)
	s := &siege{rig: newRig(t, nodes, 8, 1+random.IntN(3)), seen: seen, owed: map[site.JobID]owedRoom{}}
	s.random, s.shape, s.planned = random, state.Even, s.judge
	for i := range 2 {
		spec := state.Spec{
			User: fmt.Sprint("owner", i), Accelerators: []int{12, 16, 24, 32}[random.IntN(4)], Priority: random.Int32N(2),
			Retries: state.MaxRetries, Spares: random.IntN(3), Shape: []state.Shape{state.Even, state.Even, state.Split}[random.IntN(3)],
		}
		s.gangs = append(s.gangs, s.add(spec, 0))
		s.await(s.gangs[i], time.Second, nil)
	}
	if random.IntN(3) == 0 { // the watts run out before the nodes do
		s.setCap(site.Watts(nodes*8*600 + (nodes-2)*8*400))
	}
	return s
}

func (s *siege) run() {
	mean := []time.Duration{time.Minute, 20 * time.Minute, 10 * time.Hour}[s.random.IntN(3)]
	for range 20 * time.Minute / step {
		for s.state.Count(state.Queued) < 8 {
			spec := state.Spec{User: fmt.Sprint("u", s.random.IntN(3)), Accelerators: 1 << s.random.IntN(4), Priority: s.random.Int32N(2), Preemptible: s.random.IntN(3) == 0}
			s.add(spec, s.about(mean))
		}
		if s.random.IntN(400) == 0 {
			s.upset()
		}
		s.tick()
		s.checkOwed()
	}
	s.checkNothingStaysHeld()
}

func (s *siege) upset() {
	job := s.state.Job(s.gangs[s.random.IntN(len(s.gangs))])
	if job.Losses == state.MaxLosses { // one more might fail it
		return
	}
	rank := s.random.IntN(len(job.Placement))
	node := s.state.Node(job.Placement[rank].Node)
	switch kind := s.random.IntN(8); {
	case kind == 0:
		s.elect()
	case kind == 1 && len(s.Down()) > 0:
		s.SetAlive(s.Down()[0], true)
	case kind == 2 && len(job.SpareNodes) > 0:
		s.SetAlive(job.SpareNodes[0], false)
	case job.State != state.Running:
	case kind <= 4:
		s.owe(job)
		s.killNode(job.ID, rank)
	case kind == 5:
		spec := node.NodeSpec
		spec.OutOfService = lowest(job.Placement[rank].Slots, 1)
		s.apply(state.Command{Enrol: &spec})
		fallthrough
	default:
		s.owe(job)
		s.strike(job.ID, rank, wire.TaskFailed)
	}
}

func (s *siege) owe(job *state.Job) {
	if s.now.Sub(job.Started) > state.QuickFailure {
		s.owed[job.ID] = owedRoom{s.now.Add(holdFor), job}
	}
}

// judge looks at a plan before it is applied.
func (s *siege) judge(plan Plan) {
	s.seen["evictions"] += len(plan.Recovery.Evictions)
	spares := map[site.JobID][]site.NodeID{}
	for _, id := range s.gangs {
		if job := s.state.Job(id); job.State == state.Running {
			spares[id] = job.SpareNodes
		}
	}
	for _, change := range plan.Recovery.Spares {
		spares[change.Job] = change.Nodes
	}
	for _, start := range plan.Starts {
		job := s.state.Job(start.Job)
		if owed, is := s.owed[job.ID]; is {
			s.seen["restarts"]++
			if onNodesOf(wholeNodes(owed.job.SpareNodes))(&state.Job{Attempt: state.Attempt{Placement: start.Placement}}) {
				s.seen["spares used"]++
			}
			delete(s.owed, job.ID)
		}
		for _, piece := range start.Placement {
			s.judgePiece(job, piece, spares)
		}
	}
}

func (s *siege) judgePiece(job *state.Job, piece state.Piece, spares map[site.JobID][]site.NodeID) {
	for id, owed := range s.owed {
		s.seen["starts beside a hold"]++
		overlaps := func(held state.Piece) bool { return held.Node == piece.Node && held.Slots&piece.Slots != 0 }
		if slices.ContainsFunc(owed.job.Placement, overlaps) {
			s.Fatalf("job %d starts on %+v, which job %d holds", job.ID, piece, id)
		}
	}
	for id, nodes := range spares {
		switch {
		case !slices.Contains(nodes, piece.Node):
		case job.Preemptible:
			s.seen["guests"]++
		default:
			s.Fatalf("job %d starts on node %d, which is a spare of job %d", job.ID, piece.Node, id)
		}
	}
}

// checkOwed requires a gang to restart promptly if its nodes are all sound, or it has a spare that is ready for the one that is not.
func (s *siege) checkOwed() {
	for id, owed := range s.owed {
		if s.now >= owed.until {
			s.seen["holds run out"]++
			delete(s.owed, id)
			continue
		}
		waited := holdFor - owed.until.Sub(s.now)
		if waited < promptly+swapPatience+lookEvery || len(s.Down()) > 0 && s.state.CapsBind() { // silent nodes may take its watts
			continue
		}
		unsound := func(id site.NodeID) bool { return !s.Alive(id) || s.state.Node(id).OutOfService != 0 }
		unready := func(id site.NodeID) bool {
			firm := func(task wire.Task) bool { return !s.state.Job(task.Job).Preemptible }
			return unsound(id) || slices.ContainsFunc(s.state.Node(id).Assignment.Tasks, firm)
		}
		lacking := len(owed.job.Placement) - len(slices.DeleteFunc(nodesOf(owed.job.Placement), unsound))
		ready := len(slices.DeleteFunc(slices.Clone(owed.job.SpareNodes), unready))
		if lacking <= ready && !s.state.CapsBind() && s.stays(id, promptly+lookEvery) {
			s.Fatalf("job %d lacks %d nodes and has %d spares, and has waited %v: %s", id, lacking, ready, waited, s.why(id))
		}
	}
}

// stays reports whether a job is still not running after a quiet time.
func (s *siege) stays(id site.JobID, quiet time.Duration) bool {
	s.rig.run(quiet, nil)
	return s.state.Job(id).State != state.Running
}

// checkNothingStaysHeld leaves a gang unable to restart, and requires that jobs of one accelerator come to have all that its hold had.
func (s *siege) checkNothingStaysHeld() {
	clear(s.owed)
	s.setCap(state.NoCap / 2)
	s.apply(state.Command{Cancel: &state.Cancel{Job: s.gangs[1]}})
	job := s.state.Job(s.gangs[0])
	if job.State == state.Running {
		s.killNode(job.ID, 0)
	}
	for node := range s.state.Nodes(0) {
		if node.ID != job.Placement[1].Node {
			s.SetAlive(node.ID, false)
		}
	}
	last := job.Placement[1].Node
	s.SetAlive(last, true)
	s.rig.run(holdFor+2*promptly, func() { s.topUp(1, "last", of(1), 1000*time.Hour) })
	for other := range s.state.Clone().Jobs(state.Queued) { // room may rightly be kept for these
		if other.User != "last" && other.ID != job.ID {
			s.apply(state.Command{Cancel: &state.Cancel{Job: other.ID}})
		}
	}
	s.rig.run(lookAnyway, func() { s.topUp(1, "last", of(1), 1000*time.Hour) })
	if node := s.state.Node(last); node.Open() && node.Usable() != 0 {
		s.Fatalf("accelerators %b of node %d stay idle: %s", node.Usable(), last, cmp.Or(s.why(job.ID), "-"))
	}
}
