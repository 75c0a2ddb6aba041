package hold

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	pb "splay/api/splayv1"
)

// fakeSplay gives every claim one verdict, and every probe another. It has no watts to spare.
type fakeSplay struct {
	pb.SplayClient
	claims, probes pb.Verdict
	asked          *pb.ReserveRequest
	held           map[string]*pb.Reservation
}

func (f *fakeSplay) Reserve(_ context.Context, request *pb.ReserveRequest) (*pb.ReserveResponse, error) {
	f.asked = request
	for _, gang := range slices.Concat(request.GetReleased(), request.GetEnded()) {
		delete(f.held, gang)
	}
	answer := &pb.ReserveResponse{Reservations: maps.Clone(f.held)}
	for _, claim := range request.GetClaims() {
		judgement := &pb.Judgement{Verdict: f.claims}
		if claim.GetProbe() {
			judgement.Verdict = f.probes
		}
		answer.Judgements = append(answer.Judgements, judgement)
	}
	return answer, nil
}

// gateRig is a gate in simulated time, with one governed node that is full.
type gateRig struct {
	*testing.T
	fakeSlurm
	splay fakeSplay
	gate  *Gate
	dir   string
}

func testGate(t *testing.T, test func(*gateRig)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		r := &gateRig{T: t, dir: t.TempDir(), splay: fakeSplay{claims: pb.Verdict_VERDICT_WATTS}}
		r.answers = map[string]string{
			"job":                "JobId=1 Nodes=n1 CPU_IDs=0 Mem=0 GRES=gpu:8(IDX:0-7)\n",
			"partitions":         "PartitionName=batch PriorityTier=1\nPartitionName=urgent PriorityTier=2\n",
			"--Format=Account:0": "physics\n",
			"--format=%x":        "\n",
			"--states=PENDING":   "",
			"--format=%f":        "(null)\n",
		}
		r.gate = &Gate{Slurm: r.run, Splay: &r.splay, Settings: Settings{Gate: r.dir}, Nodes: &Nodes{}}
		r.gate.Nodes.hosts.Store(inventory{"n1": {name: "n1", node: "n1", id: 1, partitions: []string{"batch", "urgent"}, features: []string{"h100", "ib"}, state: "alloc"}})
		r.gate.begin()
		test(r)
	})
}

// row is squeue's for a batch job that may not be requeued.
func row(id, ref, state, partition, reason string) string {
	nodes := "n1"
	if state == pending {
		nodes = ""
	}
	return fmt.Sprintf("%s|%s|%s|0|%s|normal|1|N/A|1|%s||1|0|(null)|UNLIMITED|%s\n", id, ref, state, partition, nodes, reason)
}

// lists has squeue give these rows for a time, and returns the changes that were made meanwhile.
func (r *gateRig) lists(d time.Duration, rows ...string) string {
	r.answers["squeue"] = strings.Join(rows, "")
	for range d / yieldEvery {
		time.Sleep(yieldEvery)
		if err := r.gate.round(r.Context(), time.Now()); err != nil {
			r.Fatal(err)
		}
	}
	return r.did()
}

// leaves puts a file in the gate's directory.
func (r *gateRig) leaves(name, text string) {
	path := filepath.Join(r.dir, name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		r.Fatal(err)
	}
	if err := os.Chtimes(path, time.Now(), time.Now()); err != nil {
		r.Fatal(err)
	}
}

// gates has a job's gate read its pipe, until the result is closed.
func (r *gateRig) gates(id string) *os.File {
	_ = syscall.Mkfifo(r.gate.pipe(id), 0o600) // it may be there already
	pipe, err := os.OpenFile(r.gate.pipe(id), os.O_RDWR, 0)
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(func() { _ = pipe.Close() })
	return pipe
}

// Slurm 25.11 and 26.05 kill the gates when slurmctld stops or is reconfigured, and never launch those jobs.
func TestAJobThatSlurmNeverLaunchesIsRequeued(t *testing.T) {
	for name, c := range map[string]struct {
		seen, killed, launched, want bool
	}{
		"it was seen waiting":         {seen: true, killed: true, want: true},
		"the service has restarted":   {killed: true, want: true},
		"Slurm launches it after all": {seen: true, killed: true, launched: true},
		"its prolog is only slow":     {},
	} {
		testGate(t, func(r *gateRig) {
			if c.killed {
				r.gates("1")
			}
			if c.seen {
				r.lists(time.Minute, row("1", "1", configuring, "batch", "None"))
			}
			did := r.lists(5*time.Second, row("1", "1", running, "batch", "Prolog"))
			reason := "Prolog"
			if c.launched {
				reason = "None"
			}
			did += r.lists(time.Minute, row("1", "1", running, "batch", reason))
			if requeued := strings.Count(did, "requeue Incomplete 1") == 1; requeued != c.want {
				r.Errorf("%s: did %q", name, did)
			}
		})
	}
}

func TestTasksThatTheirArraysRowHidesAreNotForgotten(t *testing.T) {
	testGate(t, func(r *gateRig) {
		r.splay.claims, r.splay.probes = pb.Verdict_VERDICT_TOO_LARGE, pb.Verdict_VERDICT_TOO_LARGE
		r.gates("2")
		did := r.lists(2*time.Second, row("2", "1_1", configuring, "batch", "None"), row("1", "1_[2-9]", pending, "batch", "Resources"))
		if !strings.Contains(did, "requeue Incomplete 1_1") {
			r.Fatalf("the task was not put aside: did %q", did)
		}
		merged := row("1", "1_[1-9]", pending, "batch", "Resources")
		r.lists(time.Minute, merged)
		r.splay.probes = pb.Verdict_VERDICT_POSSIBLE
		if did := r.lists(2*time.Second, merged); did != "update JobId=1_1" {
			r.Errorf("once the cap was raised: did %q", did)
		}

		r.answers["--jobs=2"] = row("2", "1_1", pending, "batch", "Resources")
		r.leaves("2.moved", "1 n7")
		if did := r.lists(listIdle+2*time.Second, merged); did != "update JobId=1_1 ExcNodeList=n7" {
			r.Errorf("after a move: did %q", did)
		}
	})
}

// futileRequeues counts how often in an hour a waiting job makes way for one that never takes its node.
func (r *gateRig) futileRequeues(reason string) (count int) {
	urgent := row("2", "2", pending, "urgent", reason)
	for end := time.Now().Add(time.Hour); time.Now().Before(end); {
		r.gates("1")
		if strings.Contains(r.lists(2*time.Second, row("1", "1", configuring, "batch", "None"), urgent), "requeue Incomplete 1") {
			count++
			r.lists(returnAfter, row("1", "1", pending, "batch", "BeginTime"), urgent)
		}
	}
	return count
}

func TestWayIsNotMadeForEverForAJobThatCannotTakeIt(t *testing.T) {
	testGate(t, func(r *gateRig) {
		// Once Slurm ranks the urgent job first, it is worth trying again.
		for _, reason := range []string{"Priority", "Resources"} {
			if count := r.futileRequeues(reason); count < 2 || count > 3 {
				r.Errorf("for a job that waits for %s, the other was requeued %d times in an hour", reason, count)
			}
		}
	})
}

// Every second of delay lets more of the waiting jobs begin ahead of the urgent one.
func TestWayIsMadeAtOnceAndSoonAgain(t *testing.T) {
	testGate(t, func(r *gateRig) {
		first, urgent := row("1", "1", configuring, "batch", "None"), row("2", "2", pending, "urgent", "Priority")
		r.gates("1")
		r.lists(time.Minute, first)
		if did := r.lists(time.Second, first, urgent); !strings.Contains(did, "requeue Incomplete 1") {
			r.Errorf("in the urgent job's first second: did %q", did)
		}
		r.gates("3")
		if did := r.lists(2*time.Second, row("3", "3", configuring, "batch", "None"), urgent); !strings.Contains(did, "requeue Incomplete 3") {
			r.Errorf("when another job had taken the node: did %q", did)
		}
	})
}

func TestNoWayIsMadeOnANodeThatTheUrgentJobRulesOut(t *testing.T) {
	for _, c := range []struct {
		format, value string
		want          bool
	}{
		{"%x", "n1", false},
		{"%x", "n2", true},
		{"%f", "b200", false},
		{"%f", "h100&nvme", false},
		{"%f", "[a100|b200]", false},
		{"%f", "h100&ib", true},
		{"%f", "(a100|h100)&ib", true},
		{"%f", "login*1", true},
		{"%f", "(null)", true},
	} {
		testGate(t, func(r *gateRig) {
			r.answers["--format="+c.format] = c.value + "\n"
			r.gates("1")
			did := r.lists(time.Minute, row("1", "1", configuring, "batch", "None"), row("2", "2", pending, "urgent", "Resources"))
			if strings.Contains(did, "requeue Incomplete 1") != c.want {
				r.Errorf("for a job whose %s is %s: did %q", c.format, c.value, did)
			}
		})
	}
}

func TestACutSparesTheTierThatNothingPreempts(t *testing.T) {
	p := policy{byPartition: true, partitions: map[string]record{
		"batch":  {"PreemptMode": "REQUEUE", "PriorityTier": "1"},
		"urgent": {"PreemptMode": "REQUEUE", "PriorityTier": "2"},
	}}
	for partition, want := range map[string]bool{"batch": true, "urgent": false} {
		if got := p.sheddable(&job{partitions: []string{partition}, batch: true, requeue: true}); got != want {
			t.Errorf("a job of %s is sheddable: %v", partition, got)
		}
	}
}

func TestAJobThatIsAsideReturnsOnceItsOwnerChangesIt(t *testing.T) {
	testGate(t, func(r *gateRig) {
		r.splay.claims, r.splay.probes = pb.Verdict_VERDICT_TOO_LARGE, pb.Verdict_VERDICT_TOO_LARGE
		r.gates("1")
		did := r.lists(2*time.Second, row("1", "1", configuring, "batch", "None"), row("2", "2", pending, "batch", "Resources"))
		if !strings.Contains(did, "requeue Incomplete 1") {
			r.Fatalf("the job was not put aside: did %q", did)
		}
		delayed := row("1", "1", pending, "batch", "BeginTime")
		const asks = "1|1|1|1|1|node=1|N/A|gres:gpu:%d|N/A|N/A|batch|normal||0|UNLIMITED\n"
		r.answers["--states=PENDING"] = fmt.Sprintf(asks, 8)
		if did := r.lists(time.Minute, delayed); strings.Contains(did+";", "update JobId=1;") {
			r.Errorf("with no change: did %q", did)
		}
		r.lists(2*time.Second, row("1", "1", pending, "batch", "None"))
		r.answers["--states=PENDING"] = fmt.Sprintf(asks, 2)
		if did := r.lists(2*time.Second, delayed); did != "update JobId=1" {
			r.Errorf("once it was made smaller: did %q", did)
		}
	})
}
