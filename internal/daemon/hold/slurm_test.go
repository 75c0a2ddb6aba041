package hold

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "splay/api/splayv1"
)

// fakeSlurm answers a command with the text under the first of its words that has any, and records the changes.
type fakeSlurm struct {
	answers map[string]string
	changes []string
	refused string // a change that fails
}

func (f *fakeSlurm) run(_ context.Context, program string, args ...string) (string, error) {
	if program == "scancel" {
		f.changes = append(f.changes, "scancel "+args[0])
	}
	if program == "scontrol" && !slices.Contains(args, "show") {
		change, _, _ := strings.Cut(strings.Join(args, " "), " StartTime")
		if f.changes = append(f.changes, change); change == f.refused {
			return "", errors.New("refused")
		}
		return "", nil
	}
	for _, word := range append(args, program) {
		if answer, ok := f.answers[word]; ok {
			return answer, nil
		}
	}
	return "", nil
}

// did returns the changes since it was last called, in sorted order.
func (f *fakeSlurm) did() string {
	changes := f.changes
	f.changes = nil
	return strings.Join(slices.Sorted(slices.Values(changes)), "; ")
}

// nodesRig has four nodes in mode adopt, and one in the shadow.
type nodesRig struct {
	*testing.T
	fakeSlurm
	Nodes
	nodes []*pb.Node
	now   time.Time
}

func newNodesRig(t *testing.T) *nodesRig {
	t.Helper()
	r := &nodesRig{T: t, now: time.Now()}
	r.answers = map[string]string{"sinfo": "n1|n1|mix|batch||||\nn1|n1|mix|batch||||\nn2|n2|mix|batch||||\nn3|host3|mix|batch||||\nn4|n4|mix|batch||||\nn5|n5|mix|batch||||\n"}
	r.answers["job"] = allocated("1", "gpu:8(IDX:0-7)") + allocated("2", "") + allocated("4", "nic:1,gpu:a100:1(IDX:0)") + allocated("6", "gpu:1(IDX:3)")
	r.Nodes = Nodes{Slurm: r.run, Dir: t.TempDir()}
	for _, name := range []string{"n1", "n2.example", "host3", "n4", "n5"} {
		r.nodes = append(r.nodes, &pb.Node{Name: name, Mode: pb.NodeMode_NODE_MODE_ADOPT, State: pb.NodeState_NODE_STATE_READY})
	}
	r.nodes[4].Mode = pb.NodeMode_NODE_MODE_SHADOW
	return r
}

// after passes a time, tells Slurm once, and checks what that changed.
func (r *nodesRig) after(d time.Duration, want string) {
	r.Helper()
	r.now = r.now.Add(d)
	if r.nodes == nil {
		_ = r.Outage(r.Context(), r.now)
	} else {
		_ = r.Update(r.Context(), r.now, r.nodes)
	}
	if did := r.did(); did != want {
		r.Errorf("did %q, want %q", did, want)
	}
}

func (r *nodesRig) silence(nodes ...int) {
	for _, i := range nodes {
		r.nodes[i].State = pb.NodeState_NODE_STATE_DOWN
	}
}

func TestOnlyALastingFaultOfAGovernedNodeReservesIt(t *testing.T) {
	r := newNodesRig(t)
	r.silence(0, 1, 4)
	r.nodes[2].OutOfService = []uint32{5}
	r.after(0, "")
	r.after(steadyFor-1, "")
	r.after(1, "create reservation ReservationName=splay-bad-accelerator Nodes=n3; create reservation ReservationName=splay-silent-agent Nodes=n1,n2")

	// n1 and n3 are mended, and n5 was reserved before it entered the shadow.
	r.answers["reservations"] = "ReservationName=splay-silent-agent Nodes=n1,n2,n5 State=ACTIVE\nReservationName=splay-bad-accelerator Nodes=n3 State=ACTIVE\n"
	r.nodes[0].State, r.nodes[2].OutOfService = pb.NodeState_NODE_STATE_READY, nil
	r.after(nodesEvery, "update ReservationName=splay-silent-agent Nodes=n1,n2")
	r.after(steadyFor, "delete ReservationName=splay-bad-accelerator; update ReservationName=splay-silent-agent Nodes=n2")
}

func TestANodeThatSlurmHasSwitchedOffIsNotReservedForItsSilence(t *testing.T) {
	for _, state := range []string{"idle~", "idle%", "mix#"} {
		r := newNodesRig(t)
		r.answers["sinfo"] = fmt.Sprintf("n1|n1|%s|batch||||\nn2|n2|idle|batch||||\nn3|host3|%[1]s|batch||||\nn4|n4|idle|batch||||\n", state)
		r.answers["reservations"] = "ReservationName=splay-silent-agent Nodes=n1 State=ACTIVE\nReservationName=splay-bad-accelerator Nodes=n3 State=ACTIVE\n"
		r.silence(0, 2, 3)
		r.nodes[2].OutOfService = []uint32{5}
		r.after(0, "delete ReservationName=splay-silent-agent")
		r.after(steadyFor, "update ReservationName=splay-silent-agent Nodes=n4")
	}
}

func TestNodesThatAreSwitchedOffHideNoFailureOfSplay(t *testing.T) {
	r := newNodesRig(t)
	r.answers["sinfo"] = "n1|n1|idle|batch||||\nn2|n2|idle|batch||||\nn3|host3|idle~\nn4|n4|idle~\n"
	r.silence(0, 1, 2, 3)
	r.after(0, "")
	r.after(time.Minute, "")
}

func TestJobsGetTheirTimeBackWhileARestoreHoldsThePower(t *testing.T) {
	for held, want := range map[bool]string{false: "", true: "update JobId=1 TimeLimit=6"} {
		r := newNodesRig(t)
		r.answers["--nodelist=n1,n2,n3,n4"], r.answers["squeue"] = "1|1\n", "1|5:00|0:30\n"
		ctx, stop := context.WithCancel(t.Context())
		r.Nodes.Run(ctx, func(context.Context) ([]*pb.Node, *pb.GetSiteResponse, error) {
			stop()
			return r.nodes, &pb.GetSiteResponse{PowerHeld: held}, nil
		})
		if did := r.did(); did != want {
			t.Errorf("held is %v: did %q, want %q", held, did, want)
		}
	}
}

func TestJobsGetTimeBackInAnOutageOnlyUnderAnOutageCap(t *testing.T) {
	for capW, want := range map[float64]string{0: "", 10_000: "update JobId=1 TimeLimit=6"} {
		r := newNodesRig(t)
		r.answers["--nodelist=n1,n2,n3,n4"], r.answers["squeue"] = "1|1\n", "1|5:00|0:30\n"
		ctx, stop := context.WithCancel(t.Context())
		r.Nodes.Run(ctx, func(context.Context) ([]*pb.Node, *pb.GetSiteResponse, error) {
			stop()
			return r.nodes, &pb.GetSiteResponse{Outage: &pb.Outage{CapW: capW}}, nil
		})
		r.nodes = nil
		r.after(time.Minute, want)
	}
}

func TestAFailureOfSplayAsAWholeReservesNoNode(t *testing.T) {
	r := newNodesRig(t)
	r.silence(0, 1, 2)
	r.after(0, "")
	r.after(time.Minute, "")

	// Each of two new leaders has yet to hear n1.
	r = newNodesRig(t)
	r.silence(0)
	r.after(0, "")
	nodes := r.nodes
	r.nodes = nil
	r.after(time.Minute, "")
	r.nodes = nodes
	r.after(nodesEvery, "")
}

func TestJobsGetBackTheTimeThatTheyLoseAtTheFloor(t *testing.T) {
	r := newNodesRig(t)
	r.answers["--nodelist=n1,n2,n3,n4"] = "1|1\n2|2\n3+1|6\n4|4\n"
	limits := func(first, third string) {
		r.answers["squeue"] = fmt.Sprintf("1|%s|0:30\n2|5:00|0:30\n3+0|%s|0:30\n3+1|%[2]s|0:30\n4|UNLIMITED|UNLIMITED\n5|5:00|0:30\n", first, third)
	}
	limits("5:00", "1-02:03:00")
	nodes := r.nodes
	r.after(0, "")

	r.nodes = nil
	r.after(steadyFor-1, "")
	r.after(1, "update JobId=1 TimeLimit=6; update JobId=3+0,3+1 TimeLimit=1564")
	limits("5:00", "1-02:04:00") // the first command failed
	r.after(extendEvery, "update JobId=1 TimeLimit=6")
	limits("6:00", "1-02:04:00")
	r.after(time.Minute, "") // 80 s at the floor have used up the minute
	r.after(4*time.Minute, "update JobId=1 TimeLimit=9; update JobId=3+0,3+1 TimeLimit=1567")
	limits("9:00", "1-02:07:00")
	r.nodes = nodes
	r.after(time.Hour, "")
}

func TestAServiceThatStartsDuringAnOutageExtendsLimits(t *testing.T) {
	r := newNodesRig(t)
	r.answers["--nodelist=n1,n2,n3,n4,n5"], r.answers["squeue"], r.nodes = "1|1\n", "1|5:00|0:30\n", nil
	r.after(0, "")
	r.after(steadyFor, "update JobId=1 TimeLimit=6")
}

// allocated returns what Slurm shows of a job that has these resources on n1.
func allocated(id, gres string) string {
	return fmt.Sprintf("JobId=%s JobName=x JOB_GRES=%s   Nodes=n1 CPU_IDs=0 Mem=0 GRES=%[2]s MinCPUsNode=1\n", id, gres)
}

// The first job has all its node's accelerators by --exclusive, and Slurm does not account for them. The second has none.
func TestJobsThatNameNoAcceleratorsGetTheirTimeBackToo(t *testing.T) {
	r := newNodesRig(t)
	r.answers["--nodelist=n1,n2,n3,n4,n5"], r.answers["squeue"], r.nodes = "1|1\n2|2\n", "1|5:00|0:30\n2|5:00|0:30\n3|5:00|0:30\n", nil
	r.after(0, "")
	r.after(steadyFor, "update JobId=1 TimeLimit=6")
}

func TestAServiceThatStartsDuringAnOutageLeavesJobsInTheShadowAlone(t *testing.T) {
	r := newNodesRig(t)
	for _, node := range r.nodes {
		node.Mode = pb.NodeMode_NODE_MODE_SHADOW
	}
	r.after(0, "")
	r.Nodes = Nodes{Slurm: r.run, Dir: r.Dir}
	r.answers["--nodelist=n1,n2,n3,n4,n5"], r.answers["squeue"], r.nodes = "1|1\n", "1|5:00|0:30\n", nil
	r.after(0, "")
	r.after(steadyFor, "")
}

func TestAJobsOwnTextMakesItsPlacementNoSmallerAndAddsNoNode(t *testing.T) {
	const forged = "JobName=x Nodes=n[9-1],m1,n[01-999999999] CPU_IDs=0 Mem=0 GRES=gpu:8 Nodes=n[08-10] CPU_IDs=0 Mem=0 GRES=gpu:0"
	f := fakeSlurm{answers: map[string]string{
		"job": forged + " Nodes=n[08-09] CPU_IDs=0 Mem=0 GRES=gpu:4(IDX:0-3) Nodes=n10 CPU_IDs=0 Mem=0 GRES= Nodes=r1n2 CPU_IDs=0 Mem=0 GRES=gpu:1(IDX:0) " + forged,
	}}
	got, err := Slurm(f.run).placement(t.Context(), &job{ref: "1", nodes: "n[08-10],r1n2"})
	if err != nil || fmt.Sprint(got) != "map[n08:4 n09:4 r1n2:1]" {
		t.Errorf("it has %v, %v", got, err)
	}
}

// The names are those that `scontrol show hostnames` gives.
func TestAJobIsPlacedOnNodesWhoseNamesEndInLongNumbers(t *testing.T) {
	for list, want := range map[string]string{
		"gpu[010020003004-010020003005]":               "map[gpu010020003004:8 gpu010020003005:8]",
		"n[7,9999999999-10000000000]":                  "map[n10000000000:8 n7:8 n9999999999:8]",
		"n[18446744073709551612-18446744073709551613]": "map[n18446744073709551612:8 n18446744073709551613:8]",
	} {
		f := fakeSlurm{answers: map[string]string{"job": "JobName=x Nodes=" + list + " CPU_IDs=0 Mem=0 GRES=gpu:8(IDX:0-7)"}}
		got, err := Slurm(f.run).placement(t.Context(), &job{ref: "1", nodes: list})
		if err != nil || fmt.Sprint(got) != want {
			t.Errorf("on %s it has %v, %v", list, got, err)
		}
	}
}
