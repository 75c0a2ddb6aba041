package hold

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
)

var atGate, behind = row("1", "1", configuring, "batch", "None"), row("2", "2", pending, "batch", "Resources")

// requeueable turns a row into that of a job without --no-requeue.
func requeueable(row string) string { return strings.Replace(row, "|1|0|(null)", "|1|1|(null)", 1) }

// becomesTooLarge lists job 1 at its gate, lets something happen, and has the job put aside by that listing.
func (r *gateRig) becomesTooLarge(meanwhile func(pipe *os.File)) string {
	pipe := r.gates("1")
	r.lists(yieldEvery, atGate, behind)
	meanwhile(pipe)
	r.splay.claims = pb.Verdict_VERDICT_TOO_LARGE
	time.Sleep(yieldEvery)
	_ = r.gate.round(r.Context(), time.Now())
	return r.did()
}

func TestAJobIsRequeuedOnlyIfItStillWaits(t *testing.T) {
	for name, meanwhile := range map[string]func(*gateRig, *os.File){
		"it is cancelled":           func(r *gateRig, _ *os.File) { r.answers["squeue"] = behind },
		"it begins":                 func(r *gateRig, _ *os.File) { r.answers["squeue"] = row("1", "1", running, "batch", "None") },
		"the gate is opened":        func(r *gateRig, _ *os.File) { r.leaves("open", "") },
		"its gate is woken":         func(r *gateRig, _ *os.File) { r.gate.wake("1") },
		"its gate is killed":        func(_ *gateRig, pipe *os.File) { _ = pipe.Close() },
		"it has been started again": func(r *gateRig, _ *os.File) { r.answers["squeue"] = strings.Replace(atGate, "|0|", "|1|", 1) },
	} {
		testGate(t, func(r *gateRig) {
			if did := r.becomesTooLarge(func(pipe *os.File) { meanwhile(r, pipe) }); did != "" {
				r.Errorf("%s: did %q", name, did)
			}
		})
	}
	testGate(t, func(r *gateRig) {
		if did := r.becomesTooLarge(func(*os.File) {}); !strings.Contains(did, "requeue Incomplete 1") {
			r.Errorf("for a job that still waits: did %q", did)
		}
	})
}

func TestAJobGetsItsNoRequeueBackFromTheNextProcess(t *testing.T) {
	const back = "update JobId=1 Requeue=0"
	testGate(t, func(r *gateRig) {
		r.becomesTooLarge(func(*os.File) { r.refused = back })
		r.gate = &Gate{Splay: &r.splay, Settings: r.gate.Settings, Nodes: &Nodes{}} // which never hears the controllers
		r.gate.Slurm = func(context.Context, string, ...string) (string, error) { return "", errors.New("slurmctld is down") }
		r.gate.begin()
		r.lists(time.Minute)
		r.gate.Slurm, r.refused = r.run, ""
		if did := r.lists(time.Minute, requeueable(row("1", "1", pending, "batch", "BeginTime"))); did != back {
			r.Errorf("did %q", did)
		}
	})
}

func TestAServiceThatIsStoppedGivesNoRequeueBackFirst(t *testing.T) {
	testGate(t, func(r *gateRig) {
		ctx, stop := context.WithCancel(r.Context())
		defer stop()
		r.gate.Slurm = func(ctx context.Context, program string, args ...string) (string, error) {
			if ctx.Err() != nil {
				return "", ctx.Err()
			}
			if slices.Contains(args, "Requeue=1") {
				stop()
			}
			return r.run(ctx, program, args...)
		}
		r.gates("1")
		r.answers["squeue"], r.splay.claims = atGate+behind, pb.Verdict_VERDICT_TOO_LARGE
		_ = r.gate.round(ctx, time.Now())
		if did := r.did(); did != "update JobId=1 Requeue=0; update JobId=1 Requeue=1" {
			r.Errorf("did %q", did)
		}
	})
}

func TestOnlyAJobWhoseGateWasKilledHasSlippedThrough(t *testing.T) {
	for _, killed := range []bool{false, true} {
		testGate(t, func(r *gateRig) {
			pipe := r.gates("1")
			r.lists(time.Minute, requeueable(atGate))
			_ = pipe.Close()
			if !killed {
				_ = os.Remove(pipe.Name())
			}
			did := r.lists(time.Minute, requeueable(row("1", "1", running, "batch", "None")))
			if strings.Contains(did, "requeue") != killed {
				r.Errorf("its gate was killed: %v; did %q", killed, did)
			}
		})
	}
}

func TestAPartOfAnAcceleratorNeedsItsWatts(t *testing.T) {
	for list, want := range map[string]int{
		"shard:4(IDX:2)": 1, "shard:a100:6(0/4,4/4,2/4),nic:1(IDX:0)": 2, "mps:50(IDX:0)": 1, "nic:2(IDX:0,1),gpu:2(IDX:0,3)": 2,
		"gpu(IDX:0,2-3)": 3, "shard:4((null))": site.MaxAccelerators, "gpumem:80": 0, "": 0,
	} {
		if got := gpusIn(list); got != want {
			t.Errorf("%q has %d accelerators, want %d", list, got, want)
		}
	}
}

func TestAJobWhosePlacementIsNotUnderstoodWaits(t *testing.T) {
	testGate(t, func(r *gateRig) {
		r.gates("1")
		r.answers["job"] = "JobId=1 Nodes=n1 Devices=gpu:8\n"
		r.lists(2*time.Second, atGate)
		if !r.gate.holds("1") {
			r.Error("it was let through")
		}
	})
}

func TestAnInteractiveJobThatSlurmNeverLaunchesIsToldAndCancelled(t *testing.T) {
	interactive := func(row string) string { return strings.Replace(row, "|1|0|(null)", "|0|1|(null)", 1) }
	for reason, want := range map[string]int{"Prolog": 1, "None": 0} {
		testGate(t, func(r *gateRig) {
			r.gates("1")
			r.lists(time.Minute, interactive(atGate))
			did := r.lists(time.Minute, interactive(row("1", "1", running, "batch", reason)))
			if strings.Count(did, "notify 1 splay:") != want || strings.Count(did, "scancel 1") != want {
				r.Errorf("with the reason %s: did %q", reason, did)
			}
		})
	}
}

func TestAJobThatWaitsForACurtailmentGivesUpItsNodes(t *testing.T) {
	testGate(t, func(r *gateRig) {
		r.splay.claims, r.splay.probes = pb.Verdict_VERDICT_CURTAILED, pb.Verdict_VERDICT_CURTAILED
		r.gates("1")
		if did := r.lists(2*time.Second, atGate, behind); !strings.Contains(did, "requeue Incomplete 1") {
			r.Fatalf("the job was not put aside: did %q", did)
		}
		aside := row("1", "1", pending, "batch", "BeginTime")
		r.lists(time.Minute, aside)
		r.splay.probes = pb.Verdict_VERDICT_POSSIBLE
		if did := r.lists(2*time.Second, aside); did != "update JobId=1" {
			r.Errorf("once the curtailment had ended: did %q", did)
		}
	})
}
