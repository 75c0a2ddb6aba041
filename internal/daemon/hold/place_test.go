package hold

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/test/openbug"
)

// placeRig has four nodes of eight accelerators, of which each needs 100 W. The first
// two are on one feeder and the others on a second, and each feeder can power 12.
type placeRig struct {
	*testing.T
	Licence
	now    time.Time
	room   *pb.GetRoomResponse
	given  [4]int // by Slurm
	states [4]string
	queue  string

	reservations map[string]record
	// check is called after each change.
	check func()
}

func newPlaceRig(t *testing.T) *placeRig {
	t.Helper()
	r := &placeRig{T: t, now: time.Now(), states: [4]string{"idle", "idle", "idle", "idle"}, reservations: map[string]record{}, check: func() {}}
	r.Licence = Licence{Name: "splay", Slurm: r.run}
	r.room = &pb.GetRoomResponse{Gpus: 32, PowerableGpus: 24, SpareW: 10_000, FeederSpareW: map[uint32]float64{0: 1200, 1: 1200}}
	for i := range uint32(4) {
		r.room.Nodes = append(r.room.Nodes, &pb.NodeRoom{Name: fmt.Sprint("n", i+1), Feeder: i / 2, Gpus: 8, LeastW: 100, Gangs: map[string]uint32{}})
	}
	return r
}

// start has Slurm start a job on a node, and splay find it.
func (r *placeRig) start(node, gpus int) {
	n := r.room.GetNodes()[node-1]
	watts := float64(gpus) * n.GetLeastW()
	r.given[node-1] += gpus
	n.Gangs["job"] += uint32(gpus)
	r.room.UsedGpus += uint32(gpus)
	if r.room.SpareW -= watts; r.room.FeederSpareW != nil {
		r.room.FeederSpareW[n.GetFeeder()] -= watts
	}
}

func (r *placeRig) used() int { return r.given[0] + r.given[1] + r.given[2] + r.given[3] }

func (r *placeRig) run(_ context.Context, program string, args ...string) (output string, _ error) {
	switch last := args[len(args)-1]; {
	case program == "sinfo":
		for i, state := range r.states {
			output += fmt.Sprintf("n%d|localhost|gpu:%d|%s|batch\n", i+1, r.given[i], state)
		}
		return output + "n2||||debug\nn4||||debug\n", nil
	case slices.Contains(args, "--states=PENDING"):
		return r.queue, nil
	case slices.Contains(args, "hostnames"):
		return strings.ReplaceAll(last, ",", "\n"), nil
	case last == "licenses":
		return fmt.Sprintf("LicenseName=splay Total=1000 Used=%d\n", r.used()), nil
	case last == "reservations":
		for name, fields := range r.reservations {
			output += fmt.Sprintf("ReservationName=%s Nodes=%s Licenses=%s State=ACTIVE\n", name, fields["Nodes"], fields["Licenses"])
		}
	case program == "scontrol" && !slices.Contains(args, "show"):
		fields := record{}
		for _, arg := range args {
			name, value, _ := strings.Cut(arg, "=")
			fields[name] = value
		}
		if r.reservations[fields["ReservationName"]] = fields; args[0] == "delete" {
			delete(r.reservations, fields["ReservationName"])
		}
		r.check()
	}
	return output, nil
}

// free returns the licences that a job could take.
func (r *placeRig) free() int {
	free := 1000 - r.used()
	for _, fields := range r.reservations {
		free -= counts(fields["Licenses"])["splay"]
	}
	return free
}

// offer returns the free licences and the closed nodes.
func (r *placeRig) offer() string {
	return strings.TrimSpace(strconv.Itoa(r.free()) + " " + r.reservations["splay"+closedSuffix]["Nodes"])
}

func (r *placeRig) after(d time.Duration, want string) {
	r.Helper()
	r.now = r.now.Add(d)
	if err := r.Resize(r.Context(), r.now, r.room); err != nil || r.offer() != want {
		r.Errorf("the offer is %q (%v), want %q", r.offer(), err, want)
	}
}

func TestNodesThatTheirFeederCannotPowerAreClosed(t *testing.T) {
	r := newPlaceRig(t)
	r.after(0, "24 n2,n4")
	r.start(4, 4)
	r.after(Every, "20 n2,n3")
	r.room.PowerableGpus, r.room.SpareW = 10, 600 // the site's count now keeps the feeders' caps too
	r.after(Every, "6")

	// The licences of a job that ends are good on any feeder, so no node stays open that is beyond its feeder's watts.
	r = newPlaceRig(t)
	r.start(1, 8)
	r.start(3, 8)
	r.after(0, "8 n2,n4")

	// Neither feeder can power a whole node. Once the first is spent, the second has its turn.
	r = newPlaceRig(t)
	r.room.PowerableGpus, r.room.FeederSpareW = 7, map[uint32]float64{0: 400, 1: 300}
	r.queue = "1|batch|5|Resources||splay:4\n"
	r.after(0, "4 n3,n4")
	r.start(1, 4)
	r.queue = "2|batch|5|Resources||splay:3\n"
	r.after(2*openFor, "3 n1,n2")
}

func TestNoNodeIsClosedToAJobThatTheCapPowersOnUnlikeAccelerators(t *testing.T) {
	r := newPlaceRig(t)
	r.room.FeederSpareW, r.room.SpareW, r.room.PowerableGpus = nil, 1000, 12
	for _, node := range r.room.GetNodes()[1:] {
		node.LeastW = 50
	}
	r.after(0, "12")
	r.queue = "1|batch|5|Resources||splay:12\n"
	r.after(Every, "12")

	// The licences of a job on cheap accelerators could pass to dear ones, so a node is closed but for an opening.
	r.start(4, 4)
	r.room.PowerableGpus, r.room.SpareW, r.queue = 14, 900, ""
	r.after(Every, "10 n1,n3")
	r.queue = "2|batch|5|Resources||splay:10\n"
	r.after(Every, "10")
}

// offersInTurn returns the offers that a job of two whole nodes meets, where each feeder has three nodes and can power one.
func offersInTurn(t *testing.T) map[string]bool {
	t.Helper()
	r, offers := newPlaceRig(t), map[string]bool{}
	r.room.Gpus, r.queue = 48, "1|batch|5|Resources||splay:16\n"
	for i := range uint32(2) {
		r.room.Nodes = append(r.room.Nodes, &pb.NodeRoom{Name: fmt.Sprint("n", i+5), Feeder: i, Gpus: 8, LeastW: 100})
	}
	r.Slurm = func(ctx context.Context, program string, args ...string) (string, error) {
		output, err := r.run(ctx, program, args...)
		if program == "sinfo" {
			output += "n5|localhost|gpu:0|idle|batch\nn6|localhost|gpu:0|idle|batch\n"
		}
		return output, err
	}
	for range 600 {
		r.now = r.now.Add(time.Second)
		if err := r.Resize(t.Context(), r.now, r.room); err != nil {
			t.Fatal(err)
		}
		offers[r.offer()] = true
	}
	return offers
}

func TestEachClosedNodeHasItsTurn(t *testing.T) {
	want := map[string]bool{"24 n2,n4,n5,n6": true, "24 n1,n3,n5,n6": true, "24 n1,n2,n3,n4": true}
	if offers := offersInTurn(t); !maps.Equal(offers, want) {
		t.Errorf("the offers were %v, want %v", offers, want)
	}
}

func TestAJobThatNeedsOneSetOfNodesOnSeveralFeedersStarts(t *testing.T) {
	openbug.Expect(t, "Slurm's job may wait for ever for nodes that are never open together", !offersInTurn(t)["24 n2,n3,n4,n5"], "n1 and n6 were never open together")
}

func TestAJobWithNoAcceleratorsIsGivenAnOpening(t *testing.T) {
	r := newPlaceRig(t)
	r.start(1, 8)
	r.queue = "1|batch|5|Resources||(null)\n"
	if err := r.Resize(t.Context(), r.now, r.room); err != nil {
		t.Fatal(err)
	}
	// 4 is all that the first feeder can still power.
	openbug.Expect(t, "Slurm's job with no accelerators gets no opening", r.offer() != "4", "the offer is %s", r.offer())
}

// Such a job may have accelerators: it was queued before the plugin was installed, or is excused.
func TestNoNodeIsOpenedForAJobWithNoLicence(t *testing.T) {
	for _, licences := range []string{"(null)", "splay:0"} {
		r := newPlaceRig(t)
		r.start(1, 8)
		r.queue = "1|batch|5|Resources||" + licences + "\n"
		r.after(0, "16 n2,n4")
	}
}

func TestAFullNodeIsOpenedOnlyIfSlurmPreempts(t *testing.T) {
	for config, want := range map[string]string{"preempt/none": "24 n2,n4", "preempt/partition_prio": "12"} {
		r := newPlaceRig(t)
		r.states[1], r.states[3], r.queue = "alloc", "alloc", "1|batch|5|Resources||splay:2\n"
		r.Slurm = func(ctx context.Context, program string, args ...string) (string, error) {
			if slices.Contains(args, "config") {
				return "PreemptType = " + config, nil
			}
			return r.run(ctx, program, args...)
		}
		r.after(0, want)
	}
}

// The cap powers 16. A job of one or two nodes has one, and the licences of two.
func TestLicencesThatARunningJobDoesNotUseAreOffered(t *testing.T) {
	r := newPlaceRig(t)
	r.room.FeederSpareW, r.room.SpareW, r.room.PowerableGpus = nil, 1600, 16
	r.start(1, 8)
	r.Slurm = func(ctx context.Context, program string, args ...string) (string, error) {
		output, err := r.run(ctx, program, args...)
		return strings.Replace(output, "Used=8", "Used=16", 1), err
	}
	if err := r.Resize(t.Context(), r.now, r.room); err != nil {
		t.Fatal(err)
	}
	free := r.free() - 8
	openbug.Expect(t, "Slurm's job keeps licences for accelerators that it did not get", free < 8, "%d licences are free, with watts for 8", free)
}

func TestNoNodeStaysClosedOnceEveryLicenceIsWithheld(t *testing.T) {
	r := newPlaceRig(t)
	r.after(0, "24 n2,n4")
	r.room = nil
	r.after(Every, "0")
}

func TestAFeedersWattsGoToTheNodesThatSlurmCanUse(t *testing.T) {
	r := newPlaceRig(t)
	r.states[0], r.reservations["splay"+badCard] = "drain", record{"Nodes": "n3"}
	r.after(0, "24 n1,n3")

	// Slurm has taken its job from a dead node, whose watts come free on that node's feeder only.
	r = newPlaceRig(t)
	r.start(1, 8)
	r.start(3, 8)
	r.room.Nodes[2].Silent, r.given[2], r.states[2] = true, 0, "down*"
	r.after(0, "16 n2,n3")
}

func TestLicencesFromTheShadowStartNothingThatLacksWatts(t *testing.T) {
	r := newPlaceRig(t)
	r.room.FeederSpareW, r.room.SpareW, r.room.PowerableGpus = nil, 400, 4
	for _, node := range r.room.GetNodes()[1:] {
		node.Shadow, node.LeastW = true, 0
	}
	r.after(0, "4")
	r.start(2, 8)
	r.room.PowerableGpus = 12
	r.after(Every, "4 n1")
	r.queue = "1|batch|5|Resources|n1|splay:2\n"
	r.after(Every, "4")
}

// newMixedRig has n1 and n3 governed, with watts for so many accelerators, and n2 and n4 in the shadow.
func newMixedRig(t *testing.T, powerable uint32) *placeRig {
	t.Helper()
	r := newPlaceRig(t)
	r.room.FeederSpareW, r.room.SpareW, r.room.PowerableGpus = nil, 100*float64(powerable), powerable
	for _, i := range []int{1, 3} {
		r.room.Nodes[i].Shadow, r.room.Nodes[i].LeastW = true, 0
	}
	return r
}

// mostFree returns the most licences that are free at any moment of two minutes.
func (r *placeRig) mostFree() (most int) {
	r.Helper()
	for range 120 {
		r.now = r.now.Add(time.Second)
		if err := r.Resize(r.Context(), r.now, r.room); err != nil {
			r.Fatal(err)
		}
		most = max(most, r.free())
	}
	return most
}

func TestAJobThatLacksLicencesIsOfferedTheNodesInTheShadow(t *testing.T) {
	r := newMixedRig(t, 6)
	r.queue = "1|batch|5|Licenses|n2|splay:8\n"
	most := r.mostFree()
	openbug.Expect(t, "Slurm's job waits for licences on idle nodes in the shadow", most < 8, "a job of 8 accelerators was offered %d", most)
}

func TestNodesInTheShadowFreeNoLicenceWhileARestoredClusterHoldsItsQueue(t *testing.T) {
	r := newMixedRig(t, 16)
	r.room.PowerableGpus, r.queue = 0, "1|batch|5|Licenses||splay:8\n"
	if most := r.mostFree(); most > 0 {
		t.Errorf("%d licences were free", most)
	}
}

func TestNodesInTheShadowFreeNoLicenceForAReservationThatOverlapsClosedNodes(t *testing.T) {
	r := newMixedRig(t, 2)
	r.reservations["operators"], r.queue = record{"Nodes": "n1"}, "1|batch|5|Licenses||splay:8\n"
	if most := r.mostFree(); most > 2 {
		t.Errorf("%d licences were free, and the cap powers 2", most)
	}
}

func TestLaterJobsAreNotOfferedTheNodesInTheShadowThatTheFirstNeeds(t *testing.T) {
	r := newMixedRig(t, 16)
	r.start(1, 4)
	r.queue = "1|batch|5|Licenses|n1,n2|splay:16\n2|batch|4|Licenses||splay:2\n"
	if most := r.mostFree(); most > 0 {
		t.Errorf("%d licences were free", most)
	}
}

func TestAJobThatNeedsClosedNodesIsGivenAnOpening(t *testing.T) {
	r := newPlaceRig(t)
	r.after(0, "24 n2,n4")
	r.check = func() {
		if !slices.Contains([]string{"24 n2,n4", "12 n2,n4", "12", "24 n1,n2,n3,n4", "24 n1,n3"}, r.offer()) {
			t.Errorf("for a moment the offer is %q", r.offer())
		}
	}
	r.queue = "1|batch|5|Resources||splay:3\n2|debug|4|ReqNodeNotAvail, May be reserved for other job||splay:16\n3|batch|3|Dependency||splay:1\n"
	r.after(Every, "12")
	r.after(openFor-1, "12")
	r.after(1, "24 n2,n4")
	r.after(openFor, "24 n1,n3") // no one feeder can power the second job
	r.after(openFor, "24 n2,n4")
	r.after(openFor, "24 n2,n4")
	r.after(reopenAfter, "12")
	r.queue = ""
	r.after(Every, "24 n2,n4")

	// Neither feeder can power a whole node, and that does not stop the site.
	r = newPlaceRig(t)
	r.room.PowerableGpus, r.room.FeederSpareW = 7, map[uint32]float64{0: 400, 1: 300}
	r.after(0, "7 n1,n2,n3,n4")
	r.queue = "1|batch|5|Resources||splay:4\n"
	r.after(Every, "4 n3,n4")
}

// A reservation takes whole nodes, and a licence is good on any.
func TestAJobThatTakesPartsOfNodesOnSeveralFeedersStarts(t *testing.T) {
	r := newPlaceRig(t)
	r.queue = "1|batch|5|Resources||splay:15\n" // five on each of three nodes
	fewest := 4
	for range 100 {
		r.now = r.now.Add(Every)
		if err := r.Resize(t.Context(), r.now, r.room); err != nil {
			t.Fatal(err)
		}
		fewest = min(fewest, strings.Count(r.offer(), "n"))
	}
	openbug.Expect(t, "Slurm's job may wait for ever for nodes that are closed", fewest > 1, "three nodes were never open")
}

func TestAJobThatEndsDuringAnOpeningPaysForNoStartElsewhere(t *testing.T) {
	r := newPlaceRig(t)
	r.start(1, 8)
	r.start(3, 8)
	r.queue = "1|batch|5|Resources||splay:4\n"
	r.after(0, "4")
	r.given[2] = 0
	openbug.Expect(t, "Slurm may start a job over a feeder's budget during an opening", r.offer() == "12", "12 licences are free for n2, whose feeder can power 4")
}
