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
	"splay/test/openbug"
)

// fakeSlurm answers a command with the text under the first of its words that has any, and records the changes.
type fakeSlurm struct {
	answers map[string]string
	changes []string
	refused string // a change that fails
}

func (f *fakeSlurm) run(_ context.Context, program string, args ...string) (string, error) {
	if slices.Contains(args, "hostnames") {
		return strings.ReplaceAll(args[len(args)-1], ",", "\n"), nil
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

func TestTheReservationIsChangedOnlyWhenItMustBe(t *testing.T) {
	const (
		other   = "LicenseName=splay2 Total=1 Used=0 Free=1 Reserved=0 Remote=no\n"
		licence = other + "LicenseName=splay Total=32 Used=0 Free=32 Reserved=5 Remote=no\n"
		none    = "No reservations in the system\n"
		create  = "create reservation ReservationName=splay Licenses=splay:12"
	)
	for _, c := range []struct {
		licences, reservations string
		powerable              uint32
		want                   string
	}{
		{licence, none, 20, create},
		{licence, none, 32, ""},
		{licence, "ReservationName=splay Licenses=splay:5 State=ACTIVE\n", 32, "update ReservationName=splay Licenses=splay:0"},
		{licence, "ReservationName=splay Licenses=splay:2 State=ACTIVE\n", 30, ""}, // somebody else reserves three
		{licence, "ReservationName=splay Licenses=splay:12 State=INACTIVE\n", 20, create + "; delete ReservationName=splay"},
		{other, none, 20, ""},
	} {
		slurm := fakeSlurm{answers: map[string]string{"licenses": c.licences, "reservations": c.reservations}}
		err := (&Licence{Name: "splay", Slurm: slurm.run}).Resize(t.Context(), time.Now(), &pb.GetRoomResponse{Gpus: 32, PowerableGpus: c.powerable})
		if did := slurm.did(); did != c.want || errors.Is(err, ErrNoLicence) != (c.licences == other) {
			t.Errorf("%+v: did %q, with %v", c, did, err)
		}
	}
}

func TestRoomIsKeptForTheFirstJobThatLacksIt(t *testing.T) {
	// The caps power 20, and 14 are in use.
	const large, small = "1|batch|5|Licenses||splay:16\n", "2|batch|9|Licenses||splay:2\n"
	for name, c := range map[string]struct {
		queue string
		kept  int
	}{
		"all fit":                      {small, 0},
		"a large job":                  {large, 20},
		"a higher priority goes first": {large + small, 4},
		"a higher tier goes first":     {small + "1|batch,urgent|5|Licenses||splay:16\n", 20},
		"it could never fit":           {"1|batch|5|Licenses||splay:21\n", 0},
		"it is held":                   {"1|batch|5|JobHeldUser||splay:16\n", 0},
		"it lacks another licence":     {"1|batch|5|Licenses||splay:16,matlab\n", 0},
		"it is heterogeneous":          {"1+0|batch|5|Resources||splay:16\n", 0},
	} {
		slurm := fakeSlurm{answers: map[string]string{
			"licenses":     "LicenseName=splay Total=1000 Used=14 Reserved=980\nLicenseName=matlab Total=1 Used=1 Free=0\n",
			"reservations": "ReservationName=splay Licenses=splay:980 State=ACTIVE\n",
			"partitions":   "PartitionName=batch PriorityTier=1\nPartitionName=urgent PriorityTier=2\n",
			"squeue":       c.queue,
		}}
		want := ""
		if c.kept > 0 {
			want = fmt.Sprint("create reservation ReservationName=splay-next Licenses=splay:", c.kept)
		}
		err := (&Licence{Name: "splay", Slurm: slurm.run}).Resize(t.Context(), time.Now(), &pb.GetRoomResponse{Gpus: 32, PowerableGpus: 20})
		if did := slurm.did(); did != want || err != nil {
			t.Errorf("%s: did %q, with %v", name, did, err)
		}
	}
}

func TestRoomStaysKeptWhileJobsThatHaveEndedStillShow(t *testing.T) {
	queue := []pending{{id: "1", need: 16, reason: "Licenses"}, {id: "2", need: 2, reason: "Licenses"}}
	if got := new(turns).keep(time.Now(), queue, 4, 15, 17); got != 17 {
		t.Errorf("%d are kept", got)
	}
}

func TestJobsThatLackNodesKeepNoLaterJobWaiting(t *testing.T) {
	queue := []pending{{id: "1", need: 2, reason: "Resources"}, {id: "2", need: 2, reason: "Priority"}, {id: "3", need: 16, reason: "Licenses"}, {id: "4", need: 8, reason: "Licenses"}}
	// With 2 in use the third job lacks licences, and those of the first two stay free. With 16 the first lacks them.
	for used, want := range map[int]int{0: 0, 2: 11, 16: 17} {
		if got := new(turns).keep(time.Now(), queue, used, 17, 17); got != want {
			t.Errorf("with %d in use, %d are kept, want %d", used, got, want)
		}
	}
}

func TestALargeJobBehindOneThatLacksNodesIsNotStarved(t *testing.T) {
	// The caps power 17. The first job never gets its node, and there is always a job of 2 accelerators and 8 s to come.
	queue := []pending{{id: "1", need: 2, reason: "Resources"}, {id: "2", need: 16, reason: "Licenses"}, {id: "3", need: 2, reason: "Licenses"}}
	var turns turns
	began, ends, started := time.Now(), []int{8}, false // ends are the seconds at which the small jobs end
	for second := 0; second < 3600 && !started; second++ {
		kept := turns.keep(began.Add(time.Duration(second)*time.Second), queue, 2*len(ends), 17, 17)
		ends = slices.DeleteFunc(ends, func(end int) bool { return end <= second })
		free := 17 - 2*len(ends) - kept
		if queue[0].reason = "Resources"; free < 2 {
			queue[0].reason = "Licenses"
		}
		if started = free >= 16; free >= 2 {
			ends = append(ends, second+8)
		}
	}
	openbug.Expect(t, "small jobs starve a large one behind a job that lacks nodes", !started, "it had not started after an hour")
}

func TestAJobThatCannotUseItsRoomIsPassedOverForATime(t *testing.T) {
	var turns turns
	now := time.Now()
	for i, step := range []struct {
		after      time.Duration
		reason     string
		used, want int
	}{
		{0, "Dependency", 14, 0},
		{Every, "Licenses", 14, 20},
		{Every, "Licenses", 4, 0},
		{Every, "Resources", 4, 0},
		{Every, "Licenses", 6, 20}, // a job was backfilled while it waited for its nodes
		{Every, "Licenses", 4, 0},
		{Every, "ReqNodeNotAvail", 4, 0},
		{Every, "Licenses", 14, 0},
		{passOverFor, "Licenses", 14, 20},
	} {
		now = now.Add(step.after)
		if got := turns.keep(now, []pending{{id: "1", need: 16, reason: step.reason}}, step.used, 20, 20); got != step.want {
			t.Errorf("step %d: %d are kept, want %d", i, got, step.want)
		}
	}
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
	r.answers = map[string]string{"sinfo": "n1|n1|none|mix|batch\nn1|n1|none|mix|batch\nn2|n2|none|mix|batch\nn3|host3|none|mix|batch\nn4|n4|none|mix|batch\nn5|n5|none|mix|batch\n"}
	r.Nodes = Nodes{Name: "splay", Slurm: r.run}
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
		r.answers["sinfo"] = fmt.Sprintf("n1|n1|none|%s|batch\nn2|n2|none|idle|batch\nn3|host3|none|%[1]s|batch\nn4|n4|none|idle|batch\n", state)
		r.answers["reservations"] = "ReservationName=splay-silent-agent Nodes=n1 State=ACTIVE\nReservationName=splay-bad-accelerator Nodes=n3 State=ACTIVE\n"
		r.silence(0, 2, 3)
		r.nodes[2].OutOfService = []uint32{5}
		r.after(0, "delete ReservationName=splay-silent-agent")
		r.after(steadyFor, "update ReservationName=splay-silent-agent Nodes=n4")
	}
}

func TestNodesThatAreSwitchedOffHideNoFailureOfSplay(t *testing.T) {
	r := newNodesRig(t)
	r.answers["sinfo"] = "n1|n1|none|idle|batch\nn2|n2|none|idle|batch\nn3|host3|none|idle~|batch\nn4|n4|none|idle~|batch\n"
	r.silence(0, 1, 2, 3)
	r.after(0, "")
	r.after(time.Minute, "")
}

func TestJobsGetTheirTimeBackWhileARestoreHoldsThePower(t *testing.T) {
	for held, want := range map[bool]string{false: "", true: "update JobId=1 TimeLimit=6"} {
		r := newNodesRig(t)
		r.answers["--nodelist=n1,n2,n3,n4"], r.answers["squeue"] = "1|N/A|gres:gpu:8|N/A|N/A|cpu=1|(null)\n", "1|5:00\n"
		ctx, stop := context.WithCancel(t.Context())
		r.Nodes.Run(ctx, func(context.Context) ([]*pb.Node, bool, error) {
			stop()
			return r.nodes, held, nil
		})
		if did := r.did(); did != want {
			t.Errorf("held is %v: did %q, want %q", held, did, want)
		}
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
	r.answers["--nodelist=n1,n2,n3,n4"] = strings.ReplaceAll("1|N/A|gres:gpu:8|N/A|N/A\n2|N/A|N/A|N/A|N/A\n3+1|gres:gpu:1|N/A|N/A|N/A\n4|gres:gpu:1|N/A|N/A|N/A\n", "\n", "|cpu=1|(null)\n")
	limits := func(first, third string) {
		r.answers["squeue"] = fmt.Sprintf("1|%s\n2|5:00\n3+0|%s\n3+1|%[2]s\n4|UNLIMITED\n5|5:00\n", first, third)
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

func TestJobsThatNameNoAcceleratorsGetTheirTimeBackToo(t *testing.T) {
	r := newNodesRig(t)
	rows := "1|cpu=16|splay:8\n2|cpu=16,gres/gpu=8|a|b\n3|cpu=1,license/gpuview=1|gpuview,splay2\n"
	r.answers["--nodelist=n1,n2,n3,n4,n5"] = strings.ReplaceAll(rows, "|cpu", "|N/A|N/A|N/A|N/A|cpu")
	r.answers["squeue"], r.nodes = "1|5:00\n2|5:00\n3|5:00\n", nil
	r.after(0, "")
	r.after(steadyFor, "update JobId=1,2 TimeLimit=6")
}

func TestAServiceThatStartsDuringAnOutageExtendsLimits(t *testing.T) {
	r := newNodesRig(t)
	r.answers["--nodelist=n1,n2,n3,n4,n5"], r.answers["squeue"], r.nodes = "1|N/A|gres:gpu:8|N/A|N/A|cpu=1|(null)\n", "1|5:00\n", nil
	r.after(0, "")
	r.after(steadyFor, "update JobId=1 TimeLimit=6")
}

func TestSlurmsNodesAreComparedWithSplays(t *testing.T) {
	const large, withheld = "1|batch|5|Licenses||splay:16\n", "update ReservationName=splay Licenses=splay:"
	busy := map[string]uint32{"a": 8}
	// The caps power 17 of 24, and splay finds 8 in use on n1.
	for name, c := range map[string]struct {
		n1                   *pb.NodeRoom
		sinfo, queue, refuse string
		licences             int
		want                 string
	}{
		"a licensed job":               {n1: &pb.NodeRoom{Gangs: busy}, sinfo: "n1|n1|gpu:a:5(IDX:0,2-5),gpu:(null):3(IDX:N/A),nic:1|mix|batch", licences: 8, want: withheld + "7"},
		"a slow start hides no others": {n1: &pb.NodeRoom{Gangs: busy}, sinfo: "n1|n1|gpu:0|mix|batch\nn2|n2|gpu:8|mix|batch", licences: 8, want: withheld + "15"},
		"a start with no licence":      {n1: &pb.NodeRoom{Gangs: busy}, sinfo: "n1|n1|gpu:8|mix|batch\nn2|n2|gpu:4|mix|batch", licences: 8, want: withheld + "11"},
		"a dead node's job has gone":   {n1: &pb.NodeRoom{Gangs: busy, Silent: true}, sinfo: "n1|n1|gpu:0|mix|batch", queue: large, want: withheld + "7"},
		"only the agent is dead":       {n1: &pb.NodeRoom{Gangs: busy, Silent: true}, sinfo: "n1|n1|gpu:8|mix|batch", want: withheld + "15"},
		"no room for what cannot fit":  {n1: &pb.NodeRoom{Gangs: busy}, sinfo: "n1|n1|gpu:0|mix|batch", queue: large, want: withheld + "15"},
		"Slurm refuses to make a large reservation": {
			n1: &pb.NodeRoom{Gangs: busy}, sinfo: "n1|n1|gpu:8|mix|batch", licences: 8, queue: large, refuse: "create reservation ReservationName=splay-next Licenses=splay:17",
			want: "create reservation ReservationName=splay-next Licenses=splay:0; create reservation ReservationName=splay-next Licenses=splay:17; " +
				withheld + "7; update ReservationName=splay-next Licenses=splay:17",
		},
	} {
		slurm := fakeSlurm{refused: c.refuse, answers: map[string]string{
			"licenses":     fmt.Sprintf("LicenseName=splay Total=24 Used=%d\n", c.licences),
			"reservations": "ReservationName=splay Licenses=splay:0 State=ACTIVE\n",
			"sinfo":        c.sinfo, "squeue": c.queue,
		}}
		c.n1.Name = "n1"
		room := &pb.GetRoomResponse{Gpus: 24, PowerableGpus: 17, UsedGpus: 8, Nodes: []*pb.NodeRoom{c.n1, {Name: "n2"}}}
		err := (&Licence{Name: "splay", Slurm: slurm.run}).Resize(t.Context(), time.Now(), room)
		if did := slurm.did(); did != c.want || err != nil {
			t.Errorf("%s: did %q, with %v", name, did, err)
		}
	}
}

func TestNothingStartsWithoutSplayUnlessItOnlyWatches(t *testing.T) {
	const stopped = "create reservation ReservationName=splay Licenses=splay:24"
	slurm := fakeSlurm{answers: map[string]string{"licenses": "LicenseName=splay Total=24 Used=0\n"}}
	for i, step := range []struct {
		shadow       bool
		want, closed string
	}{
		{false, "", stopped},
		{true, "create reservation ReservationName=splay-shadow Licenses=splay:0", ""},
		{true, "", ""},
		{false, "delete ReservationName=splay-shadow", stopped},
	} {
		room := &pb.GetRoomResponse{Gpus: 24, PowerableGpus: 24, Nodes: []*pb.NodeRoom{{Shadow: step.shadow}}}
		err := (&Licence{Name: "splay", Slurm: slurm.run}).Resize(t.Context(), time.Now(), room)
		did := slurm.did()
		if slurm.answers["reservations"] = ""; step.shadow {
			slurm.answers["reservations"] = shadowNote
		}
		(&Licence{Name: "splay", Slurm: slurm.run}).Close(t.Context()) // as after a restart
		if closed := slurm.did(); did != step.want || closed != step.closed || err != nil {
			t.Errorf("step %d: did %q and then %q, with %v", i, did, closed, err)
		}
	}
}

const shadowNote = "ReservationName=splay-shadow Licenses=splay:0 State=ACTIVE\n"

func TestAServiceThatStartsDuringAnOutageLeavesJobsInTheShadowAlone(t *testing.T) {
	r := newNodesRig(t)
	r.answers["--nodelist=n1,n2,n3,n4,n5"], r.answers["squeue"], r.nodes = "1|N/A|gres:gpu:8|N/A|N/A|cpu=1|(null)\n", "1|5:00\n", nil
	r.answers["reservations"] = shadowNote
	r.after(0, "")
	r.after(steadyFor, "")
}

func TestOneTaskOfAnArrayIsExcused(t *testing.T) {
	for _, name := range []string{"4_[11-99:2]", "4_[11,13,17-19,2...]", "4_[11-20%2]", "4_[11%2]", "4_[11]", "4_11"} {
		slurm := fakeSlurm{answers: map[string]string{"squeue": name + "|splay:2|(null)\n"}}
		l, queue := Licence{Name: "splay", Slurm: slurm.run}, []pending{{id: name, need: 2, reason: "Licenses"}}
		for _, step := range []struct {
			first string // the task's own row, which only --array shows
			queue []pending
			want  string
		}{
			{"splay:2|(null)", queue, "update JobId=4_11 Licenses=splay:0 AdminComment=splay-owes=2 "},
			{"splay:0|splay-owes=2", queue, ""},
			{"splay:0|splay-owes=2", nil, "update JobId=4_11 Licenses=splay:2 AdminComment="},
		} {
			slurm.answers["--array"] = "4_11|" + step.first + "\n4_13|splay:2|(null)\n"
			err := l.lend(t.Context(), step.queue, 0)
			if did := slurm.did(); did != step.want || err != nil {
				t.Errorf("%s: did %q, with %v", name, did, err)
			}
		}
	}
}

func TestAJobThatMayPreemptIsExcusedItsLicencesWhileTheCapsPowerAll(t *testing.T) {
	slurm := fakeSlurm{answers: map[string]string{
		"licenses": "LicenseName=splay Total=24 Used=24\n", "config": "PreemptType = preempt/qos\n",
	}}
	for i, step := range []struct {
		powerable         uint32
		licences, comment string
		want              string
	}{
		{24, "splay:2", "own", "update JobId=4 Licenses=splay:0 AdminComment=splay-owes=2 own"},
		{24, "splay:0", "splay-owes=2 own", ""},
		{0, "splay:0", "splay-owes=2 own", "create reservation ReservationName=splay Licenses=splay:24; update JobId=4 Licenses=splay:2 AdminComment=own"},
	} {
		slurm.answers["--states=PENDING"] = "4|urgent|9|Licenses||" + step.licences + "\n5|urgent|8|Licenses||splay:1\n"
		slurm.answers["--licenses=splay"] = "4|" + step.licences + "|" + step.comment + "\n5|splay:1|(null)\n"
		err := (&Licence{Name: "splay", Slurm: slurm.run}).Resize(t.Context(), time.Now(), &pb.GetRoomResponse{Gpus: 24, PowerableGpus: step.powerable, UsedGpus: 24})
		if did := slurm.did(); did != step.want || err != nil {
			t.Errorf("step %d: did %q, with %v", i, did, err)
		}
	}
}
