//go:build nvml

package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"splay/internal/api/pb"
	"splay/internal/nvml/nvmltest"
)

// byHand starts a job on some of a node's cards, as somebody who had logged in would.
func (f *fleet) byHand(node, name, cards string, periodS float64) {
	cmd := exec.Command("sh", "-c", fmt.Sprintf("sh rank %s 1 %g; exit", name, periodS))
	cmd.Dir, cmd.Env = f.dir, []string{"SPLAY_HOOK=-" + node, "CUDA_VISIBLE_DEVICES=" + cards, "PATH=/usr/bin:/bin"}
	f.launch(cmd)
}

// finishes runs a command on the first node to its end.
func (f *fleet) finishes(line string, code int, text string) {
	f.Helper()
	d := f.on("n1", line)
	if _ = d.cmd.Wait(); d.cmd.ProcessState.ExitCode() != code || !strings.Contains(d.output(), text) {
		f.Fatalf("splay %s: %v\n%s", line, d.cmd.ProcessState, d.output())
	}
}

func TestTheShadowShowsALockOnStandInCardsAndTouchesNothing(t *testing.T) {
	nvmltest.Install(t)
	f := newFleet(t, 2, "shadow", 14_000)
	f.cards["n2"][7].LimitMW.Store(690_000) // the site's own choice
	for i := range 16 {
		f.byHand(fmt.Sprint("n", 1+i/8), fmt.Sprint("j", i), fmt.Sprint(i%8), 2)
	}
	f.training(16)
	f.lock()
	f.finishes("floor", 0, "no limit was set")
	f.running(16)
	f.eventually("the lock is shown", func() bool {
		view, _ := f.GetCoherence(t.Context(), &pb.GetCoherenceRequest{})
		return len(view.GetCohorts()) > 0 && view.GetCohorts()[0].GetLocked()
	})
	time.Sleep(5 * time.Second) // in which a governed site would have been given offsets
	const swingW = 16 * (peakW - exchangeW)
	if shown := must(f.GetSite(t.Context(), &pb.GetSiteRequest{})).GetTelemetry().GetSwingW(); shown < 0.9*swingW {
		t.Errorf("a swing of %d W is shown as %.0f", swingW, shown)
	}
	if orders := must(f.GetCoherence(t.Context(), &pb.GetCoherenceRequest{})).GetOrders(); orders != 0 || f.order() < 0.95 {
		t.Errorf("after %d orders the order parameter is %.2f", orders, f.order())
	}
	for _, agent := range f.agents {
		agent.stop()
	}
	if !f.firstNodeIsAt(peakW) || f.cards["n2"][7].LimitMW.Load() != 690_000 || f.cards["n1"][0].Persistent.Load() != 0 {
		t.Error("a card was written to")
	}

	// A node that leaves the shadow is floored before its watts go to others, and keeps its jobs.
	before := f.running(16)
	_ = f.controller.cmd.Process.Signal(syscall.SIGSTOP)
	f.startAgent("n1", "adopt")
	f.eventually("the node is floored", func() bool { return f.firstNodeIsAt(200) })
	_ = f.controller.cmd.Process.Signal(syscall.SIGCONT)
	f.eventually("its jobs are raised", func() bool { return f.cards["n1"][0].InEffectW() > 2*floorW })
	if after := f.running(16); after["sh"].GetId() != before["sh"].GetId() {
		t.Errorf("job %d has become %d", before["sh"].GetId(), after["sh"].GetId())
	}
}

func TestOneCommandGivesStandInCardsBack(t *testing.T) {
	nvmltest.Install(t)
	f := newFleet(t, 1, "adopt", 4000)
	f.byHand("n1", "a", "0,1,2,3,4", 2)
	// Each card is asked for its processes by itself, so the job may be seen on some before the rest.
	first := f.running(1)["sh"].GetId()
	f.eventually("the job first seen has all five cards", func() bool {
		job := f.running(1)["sh"]
		return job.GetId() == first && job.GetSpec().GetGpus() == 5
	})
	f.eventually("the job is raised", func() bool { return f.cards["n1"][0].InEffectW() > 2*floorW })

	// Nothing of splay's has to answer.
	_ = f.controller.end(syscall.SIGKILL)
	_ = f.agents["n1"].cmd.Process.Signal(syscall.SIGSTOP)
	f.finishes("unlimit", 0, "8 of 8")
	_ = f.agents["n1"].cmd.Wait()
	// What systemd does next.
	f.finishes("floor", 0, "no limit was set")
	f.finishes("agent", 2, "unlimit --undo")
	if time.Sleep(time.Second); !f.firstNodeIsAt(peakW) {
		t.Fatal("the cards were limited again")
	}
	f.training(1)

	f.finishes("unlimit --undo", 0, "")
	f.startAgent("n1", "adopt")
	f.eventually("the node is floored", func() bool { return f.firstNodeIsAt(floorW) })
}
