package admit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

// crowded returns a site of nodes of 8 on which a gang has run for two minutes. Jobs that never end have all the other nodes but its spares, and more wait.
func crowded(t *testing.T, nodes int, spec state.Spec) (*rig, site.JobID) {
	r := newRig(t, nodes, 8, 1)
	return r, r.crowd(spec)
}

func (r *rig) crowd(spec state.Spec) site.JobID {
	r.shape = state.Even
	spec.User = "owner"
	gang := r.add(spec, 0)
	r.await(gang, time.Second, nil)
	for range 2 * r.state.Total().Nodes {
		r.submit("other", 0, 8, 0)
	}
	r.run(2*time.Minute, nil)
	return gang
}

// strike ends one rank's task. The other ranks take their whole grace period.
func (r *rig) strike(id site.JobID, rank int, how wire.TaskState) {
	job := r.state.Job(id)
	node := job.Placement[rank].Node
	status := wire.TaskStatus{Job: id, Attempt: job.AttemptNumber, State: how}
	if how == wire.TaskFailed {
		status.ExitCode = 1
	}
	r.apply(state.Command{Ends: []state.End{{Node: node, Status: status}}})
}

func (r *rig) killNode(id site.JobID, rank int) {
	r.SetAlive(r.state.Job(id).Placement[rank].Node, false)
	r.strike(id, rank, wire.TaskLost)
}

// awaitRestart fails unless a job that has been struck starts again within limit.
func (r *rig) awaitRestart(id site.JobID, limit time.Duration) {
	r.Helper()
	began, attempt := r.now, r.state.Job(id).AttemptNumber
	for r.state.Job(id).AttemptNumber == attempt {
		r.tick()
		if r.now.Sub(began) > limit {
			r.Fatalf("job %d is still %v after %v: %s", id, r.state.Job(id).State, limit, r.why(id))
		}
	}
}

// elect replaces the Admitter by a new leader's, which knows only the state and who is alive.
func (r *rig) elect() {
	down := r.Down()
	r.Admitter = New(r.state)
	for node := range r.state.Nodes(0) {
		r.SetAlive(node.ID, !slices.Contains(down, node.ID))
	}
}

// moved returns the ranks of a job that are not where they were.
func (r *rig) moved(id site.JobID, before []state.Piece) (ranks []int) {
	for rank, piece := range r.state.Job(id).Placement {
		if piece != before[rank] {
			ranks = append(ranks, rank)
		}
	}
	return ranks
}

const promptly = state.DefaultGrace + 2*step

func TestAGangThatCrashesRestartsInPlace(t *testing.T) {
	r, gang := crowded(t, 4, state.Spec{Accelerators: 24, Retries: 20})
	r.submit("third", 0, 1, 0) // a user who has used nothing
	before := r.state.Job(gang).Placement
	for crash := range 12 { // no back-off builds up, since each attempt has run for a good while
		r.strike(gang, crash%3, wire.TaskFailed)
		r.run(time.Second, nil)
		if crash%2 == 1 {
			r.elect()
		}
		r.awaitRestart(gang, promptly-time.Second)
		if moved := r.moved(gang, before); moved != nil {
			t.Fatalf("after crash %d, ranks %v moved", crash, moved)
		}
		r.run(2*time.Minute, nil)
	}
}

func TestAGangKeepsItsWattsAndItsQuota(t *testing.T) {
	for name, bind := range map[string]func(*rig){
		"watts": func(r *rig) { r.setCap(48*600 + 24*400) },
		"quota": func(r *rig) {
			r.apply(state.Command{SetQuota: &state.SetQuota{Quota: state.Quota{Accelerators: new(24)}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 6, 8, 2)
			r.shape = state.Even
			bind(r)
			gang := r.add(state.Spec{Accelerators: 24, Retries: 1}, 0)
			r.await(gang, time.Second, nil)
			rival := r.submit("u", 0, 8, 0)
			r.run(10*time.Second, nil)
			r.strike(gang, 0, wire.TaskFailed)
			r.awaitRestart(gang, promptly+firstBackoff)
			if r.started(rival) {
				t.Error("a later job started too")
			}
		})
	}
}

func TestALostNodeIsReplacedByTheFirstThatComesFree(t *testing.T) {
	r, gang := crowded(t, 5, state.Spec{Accelerators: 24})
	before := r.state.Job(gang).Placement
	r.killNode(gang, 1)
	r.run(3*time.Minute, nil)
	if why := r.why(gang); !strings.HasPrefix(why, "restart: 1 of its nodes must be replaced") {
		t.Errorf("its reason is %q", why)
	}
	r.end(state.Start{Job: gang + 1, Attempt: 1})
	r.awaitRestart(gang, step)
	if moved := r.moved(gang, before); !slices.Equal(moved, []int{1}) {
		t.Errorf("ranks %v moved", moved)
	}
}

func TestSmallJobsDoNotKeepEveryNodeFromAGangThatLacksOne(t *testing.T) {
	r := newRig(t, 6, 8, 1)
	r.shape = state.Even
	gang := r.add(state.Spec{User: "owner", Accelerators: 24}, 0)
	busy := func() { r.topUp(20, "other", of(1), time.Minute) }
	r.run(2*time.Minute, busy)
	r.killNode(gang, 0)
	r.run(2*time.Minute, busy)
	if job := r.state.Job(gang); job.AttemptNumber != 2 {
		t.Errorf("it is %v: %s", job.State, r.why(gang))
	}
}

func TestAHoldEnds(t *testing.T) {
	r, gang := crowded(t, 4, state.Spec{Accelerators: 32})
	r.killNode(gang, 1)
	r.run(holdFor, nil)
	if used := r.state.Total().Used; used != 0 {
		t.Errorf("%d accelerators were given away during the hold", used)
	}
	r.run(promptly, nil)
	if used := r.state.Total().Used; used != 24 {
		t.Errorf("%d accelerators are in use after the hold", used)
	}
}

func TestAGangThatOnlyAPersonCanRestartFreesItsSoundNodes(t *testing.T) {
	for _, fenced := range []bool{false, true} {
		r, gang := crowded(t, 3, state.Spec{Accelerators: 24})
		pieces := r.state.Job(gang).Placement
		dead := pieces[0].Node
		for _, piece := range pieces {
			r.apply(state.Command{Claim: &state.Claim{Node: piece.Node, Job: gang, Attempt: 1, Nonce: 1}})
		}
		r.SetAlive(dead, false)
		r.apply(state.Command{Abandons: []state.Abandon{{Job: gang, Attempt: 1, Node: dead}}})
		clear(r.endings)
		r.strike(gang, 1, wire.TaskStopped)
		r.strike(gang, 2, wire.TaskStopped)
		r.run(time.Second, nil)
		if fenced {
			r.apply(state.Command{Fences: []state.SetFence{{Node: dead, Fencing: state.Fencing{By: 1}}}})
		}
		r.run(fencePatience, nil)
		if r.started(gang+1) == fenced {
			t.Errorf("with a fence %v, the next job is %v", fenced, r.state.Job(gang+1).State)
		}
	}
}

func TestAGangThatKeepsFailingAtOnceCannotIdleTheSite(t *testing.T) {
	r, gang := crowded(t, 4, state.Spec{Accelerators: 32, Retries: state.MaxRetries})
	began := r.now
	for crash := 0; !r.started(gang + 1); crash++ {
		r.strike(gang, crash%4, wire.TaskFailed)
		for r.state.Job(gang).State != state.Running && !r.started(gang+1) && r.now.Sub(began) < 2*time.Minute {
			r.tick()
		}
		if r.now.Sub(began) >= 2*time.Minute {
			t.Fatalf("no other job has started after %d crashes", crash+1)
		}
	}
}

func TestANodeThatFailsAGangTwiceIsSwapped(t *testing.T) {
	r, gang := crowded(t, 5, state.Spec{Accelerators: 24, Retries: 5, Spares: 1})
	before := r.state.Job(gang).Placement
	for crash, want := range [][]int{nil, {2}} {
		r.strike(gang, 2, wire.TaskFailed)
		r.awaitRestart(gang, promptly)
		if moved := r.moved(gang, before); !slices.Equal(moved, want) {
			t.Errorf("after crash %d, ranks %v have moved", crash+1, moved)
		}
		r.run(2*time.Minute, nil)
	}
}

func TestAGangGoesBackToASuspectNodeIfThereIsNoOther(t *testing.T) {
	r, gang := crowded(t, 4, state.Spec{Accelerators: 24, Retries: 5})
	for range 2 {
		r.strike(gang, 0, wire.TaskFailed)
		r.awaitRestart(gang, promptly+swapPatience)
		r.run(2*time.Minute, nil)
	}
}

func TestASpareRunsOnlyPreemptibleWorkAndIsMadeGood(t *testing.T) {
	r, gang := crowded(t, 6, state.Spec{Accelerators: 24, Spares: 1})
	slow := r.add(state.Spec{User: "guest", Accelerators: 4, Preemptible: true, Grace: time.Minute}, 0)
	guest := r.add(state.Spec{User: "guest", Accelerators: 4, Preemptible: true}, 0)
	r.await(guest, lookAnyway, nil)
	job := r.state.Job(gang)
	spare := r.state.Job(guest).Placement[0].Node
	if !slices.Equal(job.SpareNodes, []site.NodeID{spare}) || r.started(slow) {
		t.Fatalf("its spares are %v, the guest is on %d, and the job with a long grace period is %v", job.SpareNodes, spare, r.state.Job(slow).State)
	}

	r.killNode(gang, 2)
	r.awaitRestart(gang, promptly+step) // the two grace periods run side by side
	if got := r.state.Job(gang).Placement[2].Node; got != spare || len(r.moved(gang, job.Placement)) != 1 {
		t.Errorf("rank 2 is on node %d, and ranks %v moved", got, r.moved(gang, job.Placement))
	}

	freed := r.state.Job(gang + 1).Placement[0].Node
	r.end(state.Start{Job: gang + 1, Attempt: 1})
	r.run(lookAnyway, nil)
	if spares := r.state.Job(gang).SpareNodes; !slices.Equal(spares, []site.NodeID{freed}) || r.state.Job(guest).State != state.Running {
		t.Errorf("node %d came free, its spares are %v, and the guest is %v", freed, spares, r.state.Job(guest).State)
	}
	r.end(state.Start{Job: gang, Attempt: 2})
	r.end(state.Start{Job: guest, Attempt: 2})
	r.run(lookAnyway, nil)
	if len(r.state.Node(freed).Assignment.Tasks) == 0 {
		t.Error("its spare stays idle after its end")
	}
}

func TestASpareKeepsTheWattsThatADeadNodeWillHoldBack(t *testing.T) {
	r := newRig(t, 12, 8, 1)
	r.setCap(96*600 + 80*400) // for ten nodes at the least level
	gang := r.crowd(state.Spec{Accelerators: 24, Spares: 1})
	if used := r.state.Total().Used; used != 48 {
		t.Errorf("%d accelerators are in use beside a spare whose peak is 28 of theirs", used)
	}
	r.killNode(gang, 0)
	r.awaitRestart(gang, promptly)
}

func TestABadCardIsReplacedFromASpare(t *testing.T) {
	r, gang := crowded(t, 5, state.Spec{Accelerators: 24, Retries: 1, Spares: 1})
	job := r.state.Job(gang)
	spec := r.state.Node(job.Placement[0].Node).NodeSpec
	spec.OutOfService = 4
	r.apply(state.Command{Enrol: &spec})
	r.strike(gang, 0, wire.TaskFailed)
	r.awaitRestart(gang, promptly)
	if got := r.state.Job(gang).Placement[0].Node; got != job.SpareNodes[0] {
		t.Errorf("rank 0 is on node %d, and the spare was %v", got, job.SpareNodes)
	}
}

func TestSparesAndStandInsAreInTheDomainsOfTheirJob(t *testing.T) {
	for _, spec := range []state.Spec{{Accelerators: 32}, {Accelerators: 32, Within: state.NVLink, Segment: 4}} {
		r := rackedRig(t, 8, 5, 2)
		spec.Spares = 2
		gang := r.add(spec, 0)
		r.await(gang, time.Second, nil)
		before, racks := r.state.Job(gang), r.domains(gang, state.NVLink)
		for _, id := range before.SpareNodes {
			if rack := r.state.Position(r.state.Node(id))[state.NVLink]; spec.Segment > 0 && !slices.Contains(racks, rack) {
				t.Errorf("a job in the racks %v has a spare in rack %s", racks, rack)
			}
		}
		r.killNode(gang, 7)
		r.awaitRestart(gang, promptly)
		if moved, now := r.moved(gang, before.Placement), r.domains(gang, state.NVLink); len(moved) != 1 || !slices.Equal(now, racks) {
			t.Errorf("with segments of %d, ranks %v moved, and it went from the racks %v to %v", spec.Segment, moved, racks, now)
		}
	}
}

func TestSparesCountTowardTheQuota(t *testing.T) {
	r := newRig(t, 8, 8, 1)
	r.apply(state.Command{SetQuota: &state.SetQuota{User: "owner", Quota: state.Quota{Accelerators: new(32)}}})
	gang := r.crowd(state.Spec{Accelerators: 24, Spares: 3})
	if spares := r.state.Job(gang).SpareNodes; len(spares) != 1 {
		t.Errorf("its spares are %v", spares)
	}
}

func TestAnUrgentJobCanPreemptAGangForItsSparesToo(t *testing.T) {
	r := newRig(t, 3, 8, 1)
	r.shape = state.Even
	r.await(r.add(state.Spec{Accelerators: 16, Spares: 1, Preemptible: true}, 0), time.Second, nil)
	r.await(r.submit("urgent", 1, 24, 0), promptly+lookEvery, nil)
}

func TestAJobThatIsRequeuedForNoFaultHoldsNothing(t *testing.T) {
	r, gang := crowded(t, 2, state.Spec{Accelerators: 16, TimeLimit: 3 * time.Minute, RequeueAtLimit: true})
	r.run(time.Minute, nil)
	r.apply(state.Command{Overruns: []state.Overrun{{Job: gang, Attempt: 1}}})
	r.await(gang+1, promptly, nil)
}

func TestAGangWithSparesOutlastsAsManyDeadNodesAsItHasAskedFor(t *testing.T) {
	r := newRig(t, 40, 8, 1)
	gang := r.add(state.Spec{Accelerators: 16, Spares: 2, Retries: 20}, 0)
	r.await(gang, time.Second, nil)
	for range state.MaxLosses + 22 {
		r.run(state.QuickFailure, nil)
		r.killNode(gang, 0)
		r.awaitRestart(gang, promptly)
	}
	r.killNode(gang, 0)
	r.run(promptly, nil)
	if job := r.state.Job(gang); job.State != state.Failed {
		t.Errorf("a job that kills its nodes is %v", job.State)
	}
}

// BenchmarkRestart times the plan that restarts a wide gang on a spare, and a plan while the gang waits for a node.
func BenchmarkRestart(b *testing.B) {
	for _, nodes := range []int{4096, 32768} {
		for _, spares := range []int{nodes / 100, 0} {
			b.Run(fmt.Sprintf("nodes=%d/spares=%d", nodes, spares), func(b *testing.B) {
				r := newRig(b, nodes+spares, 4, 16)
				gang := r.add(state.Spec{Accelerators: 4 * nodes, Shape: state.Even, Spares: spares}, 0)
				r.await(gang, time.Second, nil)
				r.submit("other", 0, 4, 0)
				r.killNode(gang, 1)
				r.end(state.Start{Job: gang, Attempt: 1})
				for b.Loop() {
					r.Wake()
					if plan := r.Plan(r.now, r.ramp); len(plan.Starts) != min(spares, 1) {
						b.Fatalf("%d jobs start", len(plan.Starts))
					}
				}
			})
		}
	}
}
