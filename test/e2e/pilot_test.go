//go:build nvml

package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/daemon/nvml/nvmltest"
	"splay/internal/lab/apitest"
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
	f.finishes("unlimit", 0, "The cap no longer holds")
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

// firstNodeHas reports whether n1's cards have these limits.
func (f *fleet) firstNodeHas(watts [8]uint32) bool {
	for i := range watts {
		if f.cards["n1"][i].LimitMW.Load() != 1000*watts[i] {
			return false
		}
	}
	return true
}

func TestAPilotKeepsUnderTheSitesOwnLimitsOnStandInCardsAndPutsThemBack(t *testing.T) {
	nvmltest.Install(t)
	f := newFleet(t, 1, "shadow", 14_000)
	own := [8]uint32{470, 470, 470, 300, 470, 470, 470, 470}
	setOwn := func() {
		for i, watts := range own {
			f.cards["n1"][i].LimitMW.Store(1000 * watts)
		}
	}
	restart := func(mode string) { // as systemd does it
		f.agents["n1"].stop()
		f.finishes("floor", 0, "")
		f.startAgent("n1", mode)
		f.shows("nodes", mode)
	}
	governed := func() {
		t.Helper()
		f.eventually("the job has all that the site allows", func() bool {
			for i, watts := range own {
				if limit := f.cards["n1"][i].LimitMW.Load(); limit > 1000*watts {
					t.Fatalf("card %d was raised from %d W to %d mW", i, watts, limit)
				}
			}
			return f.firstNodeHas(own)
		})
	}
	setOwn()
	f.byHand("n1", "a", "0,1,2,3,4,5,6,7", 2)
	f.training(1)
	restart("adopt")
	governed()
	restart("adopt")
	governed()

	// The cards stay at their floor for as long as the cap covers no more.
	f.run("cap set 5kW")
	f.agents["n1"].stop()
	f.configureNode(f.address, "n1", fmt.Sprintf("mode: shadow, hardware: {base_w: %d}", baseW))
	f.finishes("agent", 2, "cannot change to mode shadow")
	setOwn() // as a boot would
	if f.finishes("floor", 0, "8 of 8"); !f.firstNodeIsAt(200) {
		t.Fatal("a node that is counted at its floor is not there")
	}
	f.run("cap set 14kW")
	f.startAgent("n1", "shadow")
	f.eventually("the shadow has the site's limits", func() bool { return f.firstNodeHas(own) })

	// The site changes its mind in the shadow, and again after taking the node back.
	own[0] = 400
	setOwn()
	restart("adopt")
	governed()
	f.finishes("unlimit", 0, "8 of 8")
	_ = f.agents["n1"].cmd.Wait()
	if floors := must(f.GetSite(t.Context(), &pb.GetSiteRequest{})).GetFloorsW(); !f.firstNodeHas(own) || floors < baseW+8*peakW {
		t.Fatalf("after unlimit the cap reserves %.0f W, and the limits are the site's: %t", floors, f.firstNodeHas(own))
	}
	own[1] = 350
	setOwn()
	if f.finishes("unlimit", 0, "8 of 8"); !f.firstNodeHas(own) {
		t.Fatal("a second unlimit undid what the site had set")
	}
	own[2] = peakW
	setOwn()
	f.finishes("unlimit --undo", 0, "")
	f.startAgent("n1", "adopt")
	f.shows("nodes", "adopt")
	f.eventually("the card with no limit of its own is raised further", func() bool { return f.cards["n1"][2].InEffectW() > 600 })

	// The operator's peak sets them aside, but only while splay governs.
	f.agents["n1"].stop()
	f.configureNode(f.address, "n1", fmt.Sprintf("mode: adopt, hardware: {base_w: %d, peak_w: %d}", baseW, peakW))
	f.agents["n1"] = f.on("n1", "agent")
	f.eventually("a card passes its own limit", func() bool { return f.cards["n1"][3].InEffectW() > 500 })
	if f.finishes("unlimit", 0, "8 of 8"); !f.firstNodeHas(own) {
		t.Error("the site's limits were not put back")
	}
	_ = f.agents["n1"].cmd.Wait()
}

// A restore may have undone the first, so the second must reach the controllers or say that it has not.
func TestASecondUnlimitOfStandInCardsTellsTheControllersAgain(t *testing.T) {
	nvmltest.Install(t)
	f := newFleet(t, 1, "adopt", 14_000)
	f.eventually("the node is floored", func() bool { return f.firstNodeIsAt(floorW) })
	f.finishes("unlimit", 0, "8 of 8")
	_ = f.agents["n1"].cmd.Wait()
	if floors := must(f.GetSite(t.Context(), &pb.GetSiteRequest{})).GetFloorsW(); floors < baseW+8*peakW {
		t.Fatalf("after the first the cap reserves %.0f W", floors)
	}
	_ = f.controller.end(syscall.SIGKILL)
	f.finishes("unlimit", 0, "The cap no longer holds")
}

func TestUnlimitOfStandInCardsDoesNotRelyOnAnAgentInTheShadow(t *testing.T) {
	nvmltest.Install(t)
	f := newFleet(t, 1, "shadow", 14_000)
	f.byHand("n1", "a", "0,1", 2)
	f.running(1)
	f.finishes("unlimit", 0, "8 of 8")
	f.running(1)
	agent := f.agents["n1"].cmd.Process
	_ = agent.Signal(syscall.SIGSTOP)
	defer func() { _ = agent.Signal(syscall.SIGCONT) }()
	_ = f.controller.end(syscall.SIGKILL)
	f.finishes("unlimit", 0, "The cap no longer holds")
}

func TestWorkOnStandInCardsThatIsNeitherStartedNorAdoptedIsReported(t *testing.T) {
	nvmltest.Install(t)
	f := newFleet(t, 1, "schedule", 10_000)
	f.run(fmt.Sprintf("submit --gpus 2 --dir %s -- sh rank own 1 2", f.dir))
	f.training(1)
	f.byHand("n1", "foreign", "5,6,7", 3)
	f.matches("nodes", "held at the floor on 3 of its accelerators; to govern it, set mode: adopt")
	f.matches("status", "3 GPUs run work that splay did not start")
	if log := f.agents["n1"].output(); !strings.Contains(log, "set mode: adopt") {
		t.Error(log)
	}
	f.write("end-foreign", "")
	f.eventually("nothing is foreign", func() bool { return must(f.GetSite(t.Context(), &pb.GetSiteRequest{})).GetForeignGpus() == 0 })
}

func TestTheCapCoversWhatStandInCardsCanDrawWhenSplayDoesNotLimitThem(t *testing.T) {
	s := newCardSite(t)
	const floors, peaks = "4424", "8380"
	reserves := func(watts string) {
		t.Helper()
		s.matches("status -o json", `"floors_w":\s*`+watts)
	}
	governed := s.config + "  base_w: 2500\n  peak_w: 500\n"
	s.write("agent.yaml", "mode: shadow\n"+governed)
	s.startAgent()
	reserves(peaks)
	s.agent.stop()
	s.write("agent.yaml", governed)
	s.startAgent()
	s.logs("agent is up")
	reserves(floors)
	s.run("cap set 5kW") // while the node can hear of its lower allocation
	s.agent.stop()

	for _, flag := range []string{"--data-dir n1", "--config agent.yaml"} {
		if output, code := s.try("calibrate " + flag + " -- false"); code != 1 || !strings.Contains(output, "the cap does not cover") {
			t.Errorf("calibrating with %s and no room: exit code %d\n%s", flag, code, output)
		}
	}
	s.run("cap set 20kW")
	s.try("calibrate --data-dir n1 -- false")
	reserves(peaks)
	s.startAgent()
	reserves(floors)

	s.run("unlimit --config agent.yaml")
	reserves(peaks)
}

func TestABackupKnowsTheLimitsThatStandInCardsWouldGetBack(t *testing.T) {
	s := newCardSite(t)
	s.write("agent.yaml", s.config+"  base_w: 2500\n  peak_w: 500\n")
	s.startAgent()
	s.eventually("a backup has them", func() bool {
		s.run("backup saved")
		backup := must(apitest.OpenBackup(t, must(auth.Load(filepath.Join(s.dir, "splay"))), must(os.ReadFile(filepath.Join(s.dir, "saved")))))
		check(os.Remove(filepath.Join(s.dir, "saved")))
		return backup.NodeByName("n1").Ungoverned == 700
	})
}

func TestSplaysLimitsOnStandInCardsAreNeverTakenForTheSites(t *testing.T) {
	s := newCardSite(t)
	s.write("agent.yaml", s.config+"  base_w: 2500\n  floor_w: 300\n")
	s.startAgent()
	s.eventually("the cards are floored", func() bool { return s.limits(0, 300, 300) })
	s.agent.stop()
	check(os.Remove(filepath.Join(s.dir, "n1", "node.json")))
	s.Cards[0].Lost.Store(1)
	if s.try("unlimit --config agent.yaml"); !s.limits(1, 700, 700) {
		t.Fatal("the floor was taken for the site's limit")
	}

	s.setLimits(400)
	s.run("unlimit --undo --config agent.yaml")
	s.try("floor --config agent.yaml")
	if s.try("unlimit --config agent.yaml"); !s.limits(1, 400, 400) {
		t.Error("beside a lost card, the site's limits were not recorded")
	}
}

func TestStandInCardsThatNeverLeftTheShadowGetTheirLimitsBack(t *testing.T) {
	nvmltest.Install(t)
	f := newFleet(t, 1, "shadow", 14_000)
	f.byHand("n1", "a", "0,1", 2)
	f.running(1)
	f.agents["n1"].stop()
	for _, mode := range []string{"", "mode: schedule,"} { // The agent refuses the first, and the controllers the second.
		f.configureNode(f.address, "n1", fmt.Sprintf("%s hardware: {base_w: %d}", mode, baseW))
		if f.finishes("agent", 2, "put that mode back"); !f.firstNodeIsAt(peakW) {
			t.Error("a change of mode that was refused left the cards floored")
		}
	}

	_ = f.controller.cmd.Process.Signal(syscall.SIGSTOP)
	f.startAgent("n1", "adopt")
	f.eventually("the node is floored", func() bool { return f.firstNodeIsAt(200) })
	_ = f.agents["n1"].end(syscall.SIGKILL)
	_ = f.controller.cmd.Process.Signal(syscall.SIGCONT)
	f.startAgent("n1", "shadow")
	f.eventually("the limits are back", func() bool { return f.firstNodeIsAt(peakW) })
}
