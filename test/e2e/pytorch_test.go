//go:build pytorch

package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// These tests run the real PyTorch and Lightning on processors. .ci/pytorch installs them, and puts them on PATH.

// pytorchSite is a cluster of two simulated nodes with two accelerators each, whose jobs run in the directory "job".
type pytorchSite struct{ shell }

func newPyTorchSite(t *testing.T) pytorchSite {
	t.Helper()
	s := pytorchSite{newShell(t)}
	job := filepath.Join(s.dir, "job")
	if err := errors.Join(os.CopyFS(job, os.DirFS("testdata/pytorch")), os.Chmod(job, 0o777)); err != nil {
		t.Fatal(err)
	}
	address, _ := s.startController("30kW")
	for _, node := range []string{"a", "b"} {
		s.configureNode(address, node, "simulate: true, hardware: {gpus: 2}")
		s.start("agent --config " + node + ".yaml")
	}
	s.eventually("both nodes are ready", func() bool { return strings.Count(s.run("nodes"), "ready") == 2 })
	t.Cleanup(func() {
		if t.Failed() {
			job, _ := s.try("describe 1")
			output, _ := s.try("logs 1 --all --attempt 1")
			t.Logf("%s%s%q", job, output, s.processes())
		}
	})
	s.run("swing set 1MW") // so that no job waits for a ramp
	return s
}

// train submits job 1, and waits until its ranks have each made a step.
func (s pytorchSite) train(ranks int, flags string, command ...string) {
	s.run("submit --dir job "+flags+" --", command...)
	s.eventually("it trains", func() bool { return len(must(filepath.Glob(filepath.Join(s.dir, "job/training.*")))) == ranks })
}

// expectSaved waits until each rank has saved, with one signal, and the job has no process left.
func (s pytorchSite) expectSaved(ranks int) {
	s.eventually("it has ended", func() bool { return !strings.Contains(strings.Join(s.processes(), ""), "trainer.py") })
	for rank := range ranks {
		s.shows("logs 1 --all --attempt 1", fmt.Sprintf("rank %d has saved, after 1 SIGTERM", rank))
	}
}

func TestPyTorchSavesBesideItsLoadersWhenItIsPreempted(t *testing.T) {
	s := newPyTorchSite(t)
	s.train(1, "--gpus 1 --priority -1 --preemptible --grace 5m", "python", "trainer.py", "2", "2")
	s.run("submit --wait --gpus 4 -- true")
	s.run("cancel 1")
	s.try("wait 1") // Its second attempt may be starting, and would outlive the agents.
	s.expectSaved(1)
}

func TestPyTorchSavesBehindAShellAndAPipe(t *testing.T) {
	s := newPyTorchSite(t)
	s.train(1, "--gpus 1 --grace 5m", "sh", "-c", "python trainer.py 2 2 2>&1 | tee log; echo more")
	s.run("cancel 1")
	s.expectSaved(1)
}

func TestPyTorchSavesBesideItsLoadersUnderTorchrunOnTwoNodes(t *testing.T) {
	s := newPyTorchSite(t)
	s.train(4, "--gpus 4 --grace 5m", "torchrun", "trainer.py", "2", "2")
	s.run("cancel 1")
	s.expectSaved(4)
}

func TestPyTorchSavesForLongerThanTorchrunsOwnPatience(t *testing.T) {
	s := newPyTorchSite(t)
	s.train(2, "--gpus 2 --grace 5m", "bash", "-c", "trap 'echo tidy' TERM; torchrun trainer.py 0 33; echo more")
	s.run("cancel 1")
	s.expectSaved(2)
}

func TestPyTorchLightningStartsItsOwnWorkersOnTwoNodes(t *testing.T) {
	s := newPyTorchSite(t)
	s.run("submit --dir job --gpus 4 -- python lightning_trainer.py")
	for rank := range 4 {
		s.shows("logs 1 --all", fmt.Sprintf("rank %d of 4 has trained", rank))
	}
	s.shows("describe 1", "done")
}

// torchrun has no handler for USR1, and each loader has its worker's. Only the workers may get it.
func TestPyTorchSavesOnNoticeUnderTorchrunAndResumes(t *testing.T) {
	s := newPyTorchSite(t)
	s.train(4, "--gpus 4 --time 12h --signal USR1@5m --grace 5m", "torchrun", "resumer.py")
	s.run("requeue 1")
	for rank := range 4 {
		s.shows("logs 1 --all --attempt 1", fmt.Sprintf("rank %d has saved for requeued, after 1 SIGUSR1", rank))
		s.shows("logs 1 --all --attempt 2", fmt.Sprintf("rank %d has resumed", rank))
	}
	s.run("wait 1")
}

func TestPyTorchLightningSavesOnNoticeAndResumes(t *testing.T) {
	s := newPyTorchSite(t)
	s.train(4, "--gpus 4 --time 12h --signal USR1@5m --grace 5m", "python", "lightning_resumer.py")
	s.run("requeue 1")
	for rank, signals := range []int{1, 0, 1, 0} {
		s.shows("logs 1 --all --attempt 1", fmt.Sprintf("rank %d has saved, after %d SIGUSR1", rank, signals))
		s.shows("logs 1 --all --attempt 2", fmt.Sprintf("rank %d has resumed", rank))
	}
	s.run("wait 1")
}
