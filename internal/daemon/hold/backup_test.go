package hold

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	pb "splay/api/splayv1"
)

const firstGang = "slurm//1/0"

// The service on another host lets a job start at each moment between two of this one's listings.
// Another job may wait meanwhile, for which this one asks the controllers more often than it lists.
func TestABackupReleasesNoReservationOfAJobThatItHasYetToList(t *testing.T) {
	for i := range int(2 * listIdle / yieldEvery) {
		idle, waiting := time.Duration(1+i/2)*yieldEvery, ""
		if i%2 == 1 {
			waiting = row("3", "3", configuring, "batch", "None")
		}
		testGate(t, func(r *gateRig) {
			r.lists(idle, waiting)
			r.splay.held = map[string]*pb.Reservation{firstGang: {Gpus: 8, PendingGpus: 8}}
			r.answers["squeue"] = waiting + row("1", "1", running, "batch", "Prolog")
			for range 2 * listIdle / gateEvery {
				time.Sleep(gateEvery)
				if err := r.gate.round(r.Context(), time.Now()); err != nil {
					r.Fatal(err)
				}
			}
			if len(r.splay.held) == 0 {
				r.Errorf("%v after a listing, a job in its prolog lost its watts", idle)
			}
			r.splay.held["slurm//2/0"] = &pb.Reservation{Gpus: 8, PendingGpus: 8}
			r.lists(3 * time.Second)
			if len(r.splay.held) > 0 {
				r.Errorf("Slurm has no job, and %v are held", r.splay.held)
			}
		})
	}
}

func TestAJobInItsPrologIsClaimedFirstAfterASilence(t *testing.T) {
	for _, restarts := range []bool{true, false} {
		testGate(t, func(r *gateRig) {
			rows := row("1", "1", running, "batch", "Prolog") + row("2", "2", configuring, "batch", "None")
			r.gates("2")
			if !restarts {
				r.splay.held = map[string]*pb.Reservation{firstGang: {Gpus: 8, PendingGpus: 8}}
				r.lists(5*time.Second, rows)
				time.Sleep(2 * AnswerLasts)
				r.splay.held = nil
			}
			r.lists(yieldEvery, rows)
			if claims := r.splay.asked.GetClaims(); len(claims) != 2 || claims[0].GetGang() != firstGang || !claims[0].GetStarted() {
				r.Errorf("restarted is %v, and the first claims are %v", restarts, claims)
			}
		})
	}
}

// A job with a limit of two minutes is at the floor for an hour. The second service notices some seconds after the first.
func TestTwoServicesGiveAJobItsTimeBackOnce(t *testing.T) {
	for lag := range int(extendEvery / time.Second) {
		limit, second := 2, 0
		slurm := func(_ context.Context, program string, args ...string) (string, error) {
			if raised, ok := strings.CutPrefix(args[len(args)-1], "TimeLimit="); ok {
				limit, _ = strconv.Atoi(raised)
			}
			if program != "squeue" || !slices.Contains(args, "--states=RUNNING") {
				return "", nil
			}
			left := 60*limit - second
			return fmt.Sprintf("1|%d:00|%d:%02d\n", limit, left/60, left%60), nil
		}
		var services [2]timeLimits
		for began := time.Now(); second < 60*limit && second < 3600; second++ {
			for i := range services {
				if second < i*lag {
					continue
				}
				if err := services[i].extend(t.Context(), slurm, began.Add(time.Duration(second)*time.Second), nil, []string{"1"}); err != nil {
					t.Fatal(err)
				}
			}
			lost := lostPart * (float64(second) + extendEvery.Seconds())
			if given := float64(60 * (limit - 2)); given > lost+60 || given < lost-30 {
				t.Fatalf("with a lag of %d s, a job that has lost %v s has been given %v", lag, lost, given)
			}
		}
	}
}

func TestAJobThatWasBrieflyAtTheFloorGetsItsMinute(t *testing.T) {
	r := newNodesRig(t)
	r.answers["--nodelist=n1,n2,n3,n4"], r.answers["squeue"], r.held = "1|1\n", "1|5:00|4:00\n", true
	r.after(0, "")
	r.held = false
	r.after(extendEvery, "update JobId=1 TimeLimit=6")
}
