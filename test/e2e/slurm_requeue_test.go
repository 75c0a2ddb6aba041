//go:build nvml && slurm

package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"splay/internal/daemon/nvml/nvmltest"
)

func TestSlurmsCancelledJobIsNotRequeued(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 1, capFor(1, 4))
	// The service finds this scontrol first, which has the user cancel the job at the worst moment.
	_ = s.holder.end(syscall.SIGKILL)
	s.write("scontrol", "#!/bin/sh\nPATH=${PATH#*:}\n[ $1 != requeue ] || scancel --name doomed\nscontrol \"$@\" || exit\n[ $1 != requeue ] || touch requeued\n")
	check(os.Chmod(filepath.Join(s.dir, "scontrol"), 0o755))
	path := os.Getenv("PATH")
	t.Setenv("PATH", s.dir+":"+path)
	s.startHold()
	t.Setenv("PATH", path)

	doomed := s.batch("--job-name doomed --gres gpu:8")
	next := s.batch("--gres gpu:1")
	s.eventually("the service has requeued it", func() bool { _, err := os.Stat(filepath.Join(s.dir, "requeued")); return err == nil })
	s.runs(next)
	s.sees("squeue --noheader --states all --format %T --jobs "+doomed, "CANCELLED\n")
}

func TestSlurmsJobThatTheOperatorLetsThroughRunsOn(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 1, capFor(1, 4))
	job := s.batch("--gres gpu:8")
	s.waits(job)
	s.sees("find . -name "+job+".pipe -printf %y", "p") // Slurm shows it as waiting before its gate has come so far
	s.tool("sh -c", "./splay-gate open && ./splay-gate close")
	s.runs(job)
	time.Sleep(3 * time.Second)
	if got := s.tool("squeue --noheader --Format State:0,RestartCnt:0"); got != "RUNNING0\n" {
		t.Errorf("the job is %q", got)
	}
}

func TestSlurmsJobsOfSeveralPartsKeepNoRequeue(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 2, capFor(2, 4))
	s.write("script", "#!/bin/sh\nsleep 600\n")
	for _, options := range []string{"--gres gpu:8 : --no-requeue --gres gpu:8", "--array 1-2 --gres gpu:8"} {
		s.tool("sbatch --no-requeue " + options + " script")
		s.sees("squeue --noheader --format %T", "CONFIGURING\nCONFIGURING\n")
		s.runs(s.batch("--nodes 2 --gres gpu:1"))
		s.sees("squeue --noheader --array --name script --Format State:0,Requeue:0", "PENDING0\nPENDING0\n")
		s.clear()
	}
}
