//go:build nvml && slurm

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/daemon/guardd"
	"splay/internal/daemon/nvml/nvmltest"
	"splay/test/openbug"
)

// These tests are about when Slurm's jobs start.

// powers sets the site's cap so that its nodes, which must all be governed, can power so many accelerators.
func (s *slurmSite) powers(accelerators int) {
	s.Helper()
	s.run(fmt.Sprintf("cap set %dW", capFor(len(s.cards), accelerators)))
}

// nodesOf returns a job's nodes, as Slurm lists them.
func (s *slurmSite) nodesOf(job string) string {
	return strings.TrimSpace(s.tool("squeue --noheader --format %N --jobs " + job))
}

// admitted checks that splay shows so many jobs running, and that none of them waits for watts.
func (s *slurmSite) admitted(count int) map[string]*pb.Job {
	s.Helper()
	jobs := s.running(count)
	for name, job := range jobs {
		if text := s.run(fmt.Sprint("describe ", job.GetId())); strings.Contains(text, "no room") {
			s.Errorf("%s started over the budget:\n%s", name, text)
		}
	}
	return jobs
}

func TestSlurmsJobWaitsForJustTheAcceleratorsThatItGets(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 3, capFor(3, 4), "NodeName=n[1-$N] NodeAddr=127.0.0.1 Port=[7001-700$N] CPUs=16 Gres=gpu:8", `
NodeName=n1 NodeAddr=127.0.0.1 Port=7001 CPUs=64 Gres=gpu:8 Features=new
NodeName=n[2-3] NodeAddr=127.0.0.1 Port=[7002-7003] CPUs=16 Gres=gpu:8 Features=old`)
	held := func(options string, changes ...string) string {
		job := s.batch("--hold " + options)
		for _, change := range changes {
			_ = s.program(t.Context(), "scontrol update JobId="+job+" "+change).Run() // Slurm refuses a part of one
		}
		s.tool("scontrol release " + job)
		return job
	}
	for _, c := range []struct {
		name   string
		submit func() string
	}{
		{"whole nodes", func() string { return s.batch("--nodes 3 --exclusive") }},
		{"whole nodes, with one accelerator named", func() string { return s.batch("--nodes 2 --exclusive --gres gpu:1") }},
		{"tasks for each accelerator", func() string { return s.batch("--ntasks 16 --ntasks-per-gpu 1") }},
		{"accelerators that are named twice", func() string {
			const twice = "--nodes 2 --gres gpu:5 --gpus-per-node 5"
			if s.program(t.Context(), "sbatch --test-only --wrap true "+twice).Run() != nil { // as later versions do
				return s.batch("--nodes 2 --gpus-per-node 5")
			}
			return s.batch(twice)
		}},
		{"a job that was enlarged", func() string { return held("--gres gpu:4", "NumNodes=3-3") }},
		{"a change that is refused in part", func() string {
			return held("--ntasks 2 --ntasks-per-node 1 --time 5 --gres gpu:4", "NumTasks=3 TimeMin=9")
		}},
		{"two changes under a full comment", func() string {
			return held("--ntasks 2 --ntasks-per-node 1 --comment "+strings.Repeat("x", 1020), "NumTasks=3", "Gres=gpu:4")
		}},
		{"a name that looks like an allocation", func() string {
			return s.batch("--nodelist n2 --gres gpu:8 --job-name", "x\n Nodes=n[1-3] CPU_IDs=0 Mem=0 GRES=gpu:1 Nodes=n[ CPU_IDs=0 Mem=0 GRES=gpu:2")
		}},
		{"small nodes, since the large one is busy", func() string {
			s.runs(s.batch("--nodelist n1 --cpus-per-task 60"))
			return s.batch("--ntasks 32 --gres gpu:8")
		}},
	} {
		t.Log(c.name)
		job := c.submit()
		s.sees("squeue --noheader --format %T --jobs "+job, "CONFIGURING\n")
		size := 0
		_, total, _ := strings.Cut(s.tool("scontrol --details show job "+job), "JOB_GRES=gpu:")
		must(fmt.Sscan(total, &size))
		s.powers(size - 1)
		s.waits(job)
		s.powers(size)
		s.runs(job)
		s.admitted(1)
		s.clear()
		s.powers(4)
	}
}

func TestSlurmsJobTakesOnlyTheWattsThatItUses(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 3, capFor(3, 16))
	// The first job could have had two nodes, and gets one. The last has no accelerator, and waits behind nobody.
	s.runs(s.batch("--nodes 1-2 --exclude n[2-3] --gres gpu:8"))
	s.runs(s.batch("--gres gpu:8"))
	short := s.batch("--gres gpu:1")
	s.waits(short)
	s.runs(s.batch("--nodes 3"))
	s.admitted(2)
	s.clear()

	// A cap that once powered everything binds again.
	s.run("cap set 20kW")
	time.Sleep(time.Second)
	s.powers(17)
	s.waits(s.batch("--nodes 3 --gres gpu:8"))
	s.clear()

	// Each task of an array has its own turn, and an interactive job waits too.
	array := s.batch("--array 1-3 --gres gpu:8")
	s.runs(array + "_1")
	s.runs(array + "_2")
	s.waits(array + "_3")
	s.tool("scancel " + array + "_3")
	interactive := s.program(t.Context(), "srun --quiet --job-name interactive --gres gpu:8 true")
	check(interactive.Start())
	s.sees("squeue --noheader --format %T --name interactive", "CONFIGURING\n")
	s.tool("scancel " + array + "_1")
	if err := interactive.Wait(); err != nil {
		t.Errorf("srun: %v", err)
	}
}

func TestSlurmsHeterogeneousJobIsOneGang(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 3, capFor(3, 7))
	s.write("parts", "#!/bin/sh\nsrun sh rank parts 3 2 : sh rank parts 3 2\n")
	job := strings.TrimSpace(s.tool("sbatch --parsable --nodes 1 --gpus-per-node 2 : --nodes 2 --gpus-per-node 3 parts"))
	s.waits(job+"+0", job+"+1")
	s.powers(8)
	s.training(1)
	if got := describe(s.admitted(1)["slurm-"+job]); got != "root has 8 on 3 nodes at priority 0" {
		t.Error(got)
	}
	s.clear()

	// Only its second part has accelerators, and the first must not begin without it.
	s.write("parts", "#!/bin/sh\ntouch begun\n")
	job = strings.TrimSpace(s.tool("sbatch --parsable --nodes 1 : --nodes 2 --gpus-per-node 8 parts"))
	s.eventually("the second part waits", func() bool {
		return strings.Contains(s.tool("squeue --noheader --format %i:%T"), job+"+1:CONFIGURING")
	})
	time.Sleep(1500 * time.Millisecond)
	begun := func() bool { _, err := os.Stat(filepath.Join(s.dir, "begun")); return err == nil }
	if begun() {
		t.Error("the job began before its second part had watts")
	}
	s.powers(16)
	s.eventually("the job begins", begun)
}

// between returns what a daemon has printed after the first start and before the next end, or nothing if no end follows.
func (d *daemon) between(start, end string) string {
	d.sh.Helper()
	_, rest, begun := strings.Cut(d.output(), start)
	if !begun {
		d.sh.Fatalf("%s has not printed %q", d.cmd.Path, start)
	}
	if text, _, ended := strings.Cut(rest, end); ended {
		return text
	}
	return ""
}

func TestSlurmsSmallJobsDoNotStarveALargeOne(t *testing.T) {
	nvmltest.Install(t)
	// A job of the highest priority waits for the fourth node throughout.
	s := newSlurmSite(t, 4, capFor(4, 17))
	s.runs(s.batch("--nodelist n4 --cpus-per-task 16"))
	s.batch("--nodelist n4 --cpus-per-task 16 --partition urgent")
	waiting := func() int {
		return strings.Count(s.tool("squeue --noheader --states pending,configuring --name small"), "\n")
	}
	const small = 80
	for i := range small {
		s.tool("sbatch --job-name small --time 1 --gpus 2 --wrap", fmt.Sprint("sleep ", 3+i%7))
	}
	// This one could not be powered even alone, so nothing is kept for it.
	s.train("huge", 3, 2, "--gpus-per-node 8 --time 1")
	s.eventually("small jobs turn over", func() bool { return waiting() < small-10 })

	before, submitted := waiting(), time.Now()
	large := s.train("large", 2, 2, "--gpus-per-node 8 --time 1 --partition urgent")
	s.eventually("the large job starts", func() bool { return s.tool("squeue --noheader --format %T --jobs "+large) == "RUNNING\n" })
	passed := before - waiting()
	// While Slurm empties two nodes for it, Slurm itself puts any number of small jobs ahead of it on the third.
	pending := s.slurmctld.between("submit_batch_job: JobId="+large+" ", "JobId="+large+" ")
	backfilled := 0
	own := strings.Fields(s.tool("scontrol show hostnames " + s.nodesOf(large)))
	for node := range s.cards {
		if !slices.Contains(own, node) {
			backfilled += strings.Count(pending, " in batch on "+node+"\n")
		}
	}
	t.Logf("it waited %.0f s, and %d small jobs passed it, beside a backfill of %d", time.Since(submitted).Seconds(), passed, backfilled)
	// About three small jobs end in two seconds, and may be replaced before the hold has seen the large one.
	if passed-backfilled > 6 {
		t.Fail()
	}
	if gated := s.holder.between("job="+large, "a job may start job="+large+"\n"); strings.Contains(gated, "a job may start") {
		t.Errorf("small jobs took the watts for which it waited:\n%s", gated)
	}
	s.write("end-large", "")
	s.eventually("the small jobs go on", func() bool { return waiting() < before-passed })
}

func TestSlurmsWaitingJobsMakeWay(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 3, capFor(3, 17))
	// A job that is too large gives its nodes to one that is not, and returns when the cap is raised.
	huge := s.batch("--nodes 3 --gres gpu:8 --no-requeue")
	s.waits(huge)
	first := s.batch("--gres gpu:8")
	s.runs(first)
	s.state(huge, "PENDING:BeginTime")

	// An urgent job gets the node of one that waits, and the watts that are left.
	second := s.batch("--gres gpu:8")
	s.runs(second)
	third := s.batch("--gres gpu:8")
	s.waits(third)
	urgent := s.batch("--gres gpu:1 --partition urgent")
	s.runs(urgent)
	s.admitted(3)

	s.tool("scancel", first, second, urgent)
	s.runs(third)
	s.tool("scancel", third)
	s.powers(24)
	s.runs(huge)
	s.sees("squeue --noheader --Format Requeue:0 --jobs "+huge, "0\n")
}

func TestSlurmPreemptsAndShedsWhatItAllows(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 3, 30_000,
		"GresTypes", "PreemptType=preempt/partition_prio\nPreemptMode=REQUEUE\nGresTypes",
		"Default=YES", "Default=YES PreemptMode=off", "PriorityTier=2", "PriorityTier=2 PreemptMode=off")
	for range 3 {
		s.runs(s.batch("--gres gpu:8 --partition scavenger"))
	}
	s.runs(s.batch("--gres gpu:1 --partition urgent"))
	s.clear()

	// The cut needs 8 accelerators shed, and only the newer of the two jobs that allow it goes.
	kept := []string{s.batch("--gres gpu:4"), s.batch("--gres gpu:4 --partition scavenger --no-requeue"), s.batch("--gres gpu:8 --partition scavenger")}
	s.admitted(3)
	time.Sleep(time.Second) // Slurm dates starts to the second
	shed := s.batch("--gres gpu:8 --partition scavenger")
	s.admitted(4)
	s.powers(16)
	s.state(shed, "PENDING:BeginTime")
	s.admitted(3)
	for _, job := range kept {
		s.sees("squeue --noheader --Format State:0,RestartCnt:0 --jobs "+job, "RUNNING0\n")
	}
}

func TestSlurmsJobsKeepEachFeedersBudget(t *testing.T) {
	nvmltest.Install(t)
	f := newMixedFleet(t, 60_000, "adopt", "adopt", "adopt, feeder: 1", "adopt, feeder: 1", "adopt, feeder: 2", "adopt, feeder: 2")
	for feeder := range 3 {
		f.run(fmt.Sprintf("cap set --feeder %d %dW", feeder, capFor(2, 12)))
	}
	s := startSlurm(f, "NodeName=n[1-$N] NodeAddr=127.0.0.1 Port=[7001-700$N] CPUs=16 Gres=gpu:8", `
NodeName=n[1,6] NodeAddr=127.0.0.1 Port=[7001,7006] CPUs=16 Gres=gpu:8 Features=rare
NodeName=n[2-5] NodeAddr=127.0.0.1 Port=[7002-7005] CPUs=16 Gres=gpu:8`)
	// No one feeder can power these. The first takes parts of nodes, and only one set of nodes suits the second.
	for _, options := range []string{"--nodes 3 --gres gpu:5", "--nodes 2 --gres gpu:8 --constraint rare"} {
		s.runs(s.batch(options))
		s.admitted(1)
		s.clear()
	}

	// The watts of a job that ends on one feeder start nothing on another.
	s.runs(s.batch("--nodelist n1 --gres gpu:8"))
	other := s.batch("--nodelist n3 --gres gpu:8")
	s.runs(other)
	pinned := s.batch("--nodelist n2 --gres gpu:8")
	s.waits(pinned)
	s.tool("scancel " + other)
	s.running(1)
	s.waits(pinned)
	s.tool("scancel " + pinned)
	s.sees("sinfo --noheader --nodes n2 --partition batch --format %T", "idle\n")

	// Slurm chooses the first idle node, whose feeder is spent, so the job is moved.
	moved := s.batch("--gres gpu:8")
	s.runs(moved)
	if s.admitted(2); s.nodesOf(moved) == "n2" {
		t.Error("the job runs on the spent feeder")
	}
	s.tool("scontrol requeue " + moved)
	s.eventually("it has its own list of excluded nodes again", func() bool {
		return strings.Contains(s.tool("scontrol show job "+moved), "ExcNodeList=(null)")
	})
}

func TestSlurmsNodesInTheShadowNeedNoWattsAndNoSplay(t *testing.T) {
	nvmltest.Install(t)
	s := startSlurm(newMixedFleet(t, capFor(2, 4)+2*shadowW, "adopt", "adopt", "shadow", "shadow"))
	// The shadow's watts power nothing on a governed node.
	s.waits(s.batch("--nodelist n1 --gres gpu:8"))
	// This one is placed on the other governed node, and moves to the shadow.
	moved := s.batch("--gres gpu:8")
	s.runs(moved)
	if nodes := s.nodesOf(moved); nodes != "n3" && nodes != "n4" {
		t.Errorf("the job runs on %s", nodes)
	}
	s.tool("scancel " + moved)
	s.sees("sinfo --noheader --nodes n[2-4] --partition batch --format %T", "idle\n")
	// A move keeps to the job's own list of excluded nodes.
	moved = s.batch("--gres gpu:8 --exclude n3")
	s.runs(moved)
	if nodes := s.nodesOf(moved); nodes != "n4" {
		t.Errorf("the job that excludes n3 runs on %s", nodes)
	}
	s.clear()

	_ = s.controller.end(syscall.SIGKILL)
	s.runs(s.batch("--nodelist n3 --gres gpu:8"))
	_ = s.holder.end(syscall.SIGKILL)
	s.runs(s.batch("--nodelist n4 --gres gpu:8"))
	s.waits(s.batch("--nodelist n1 --gres gpu:1"))
}

func TestSlurmsPilotInTheShadowOutlivesTheControllers(t *testing.T) {
	nvmltest.Install(t)
	s := startSlurm(newFleet(t, 1, "shadow", 30_000))
	s.runs(s.batch("--gres gpu:1"))
	_ = s.controller.end(syscall.SIGKILL)
	_ = s.holder.end(syscall.SIGKILL)
	s.startHold()
	s.runs(s.batch("--gres gpu:1"))
}

func TestSlurmsWaitingJobOutlastsRestarts(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 2, capFor(2, 8))
	first := s.batch("--gres gpu:8")
	s.runs(first)
	// This one computes, since Slurm 22.05 names no accelerators to the prolog of a job that was placed before a restart.
	second := s.train("second", 1, 2, "--gres gpu:8")
	s.waits(second)
	_ = s.holder.end(syscall.SIGKILL)
	s.startHold()
	s.waits(second)
	// Slurm may start the job as it does either of these, and it must then come back to the gate.
	s.tool("scontrol reconfigure")
	time.Sleep(time.Second)
	s.waits(second)
	s.slurmctld.stop()
	s.startSlurmctld()
	s.waits(second)
	s.tool("scancel " + first)
	s.runs(second)
	s.training(1)
	s.running(1)
}

// The srun of Slurm 22.05 waits for five times the sum of two timeouts, which are cut here from 450 s to 10 s.
func TestSlurmsInteractiveJobOutlastsALongWait(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 1, capFor(1, 4), "GresTypes", "SuspendTimeout=1\nResumeTimeout=1\nGresTypes")
	interactive := s.program(t.Context(), "srun --job-name interactive --gres gpu:8 true")
	var complaint strings.Builder
	interactive.Stderr = &complaint
	check(interactive.Start())
	s.sees("squeue --noheader --format %T --name interactive", "CONFIGURING\n")
	time.Sleep(12 * time.Second)
	s.powers(8)
	err := interactive.Wait()
	gaveUp := strings.Contains(complaint.String(), "still not ready")
	if err != nil && !gaveUp {
		t.Fatalf("srun: %v: %s", err, &complaint)
	}
	openbug.ExpectAtTimes(t, "srun gives up", gaveUp, "%s", &complaint)
}

func TestSlurmsLostJobsHoldNoWatts(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 4, capFor(4, 17), "GresTypes", "ReturnToService=2\nGresTypes")
	// The job ends while slurmd is down, so no epilog removes its note.
	stale := s.batch("--no-requeue --nodelist n1 --gres gpu:8")
	s.runs(stale)
	s.running(1)
	_ = s.slurmds["n1"].end(syscall.SIGKILL)
	s.signalOne("slurmstepd", syscall.SIGKILL)
	s.signalOne("sleep 600", syscall.SIGKILL)
	s.tool("scontrol update NodeName=n1 State=DOWN Reason=lost")
	s.running(0)

	// A whole node dies, and its job starts again on the others.
	s.startSlurmd("n1")
	s.eventually("n1 is back", func() bool {
		_ = s.program(t.Context(), "scontrol update NodeName=n1 State=RESUME").Run() // it may have returned by itself
		return s.tool("sinfo --noheader --nodes n1 --partition batch --format %T") == "idle\n"
	})
	job := s.batch("--requeue --nodes 2 --exclude n1,n4 --gres gpu:8")
	s.runs(job)
	s.running(1)
	_ = s.slurmds["n3"].end(syscall.SIGKILL)
	_ = s.agents["n3"].end(syscall.SIGKILL)
	check(guardd.End(filepath.Join(s.dir, "n3")))
	s.tool("scontrol update NodeName=n3 State=DOWN Reason=lost")
	s.state(job, "PENDING:BeginTime")
	s.tool("scontrol update JobId=" + job + " StartTime=now+2 ExcNodeList=")
	// The dead node keeps a quarter of the watts. That leaves 12 of 17 accelerators, and 17 of 23.
	// If its eight were still counted as in use, 23 would be too few.
	s.waits(job)
	s.powers(23)
	s.runs(job)
	s.admitted(2)
}

// With no gate, Slurm starts whatever it likes.
func TestSlurmsJobThatDoesNotFitTakesNoWattsFromOthers(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 3, capFor(3, 17), "PrologSlurmctld", "#")
	s.train("first", 2, 2, "--gpus-per-node 8 --nodelist n2,n3")
	s.training(1)
	s.admitted(1)
	late := s.train("late", 1, 2, "--gpus-per-node 8 --time 5")
	s.training(2)
	id := fmt.Sprint(s.running(2)["slurm-"+late].GetId())
	s.matches("describe "+id, "no room")
	for range 300 {
		if time.Sleep(10 * time.Millisecond); !s.firstNodeIsAt(floorW) {
			t.Fatal("the job that does not fit has more than its floor")
		}
	}
	s.sees("squeue --noheader --format %l --jobs "+late, "6:00\n")
	s.write("end-first", "")
	s.eventually("it gets its watts", func() bool { return !s.firstNodeIsAt(floorW) })
	s.admitted(1)
}

func TestSlurmsUrgentJobGetsTheNodeThatItsConstraintNeeds(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 2, capFor(2, 9), "NodeName=n[1-$N] NodeAddr=127.0.0.1 Port=[7001-700$N]",
		"NodeName=n1 NodeAddr=127.0.0.1 Port=7001 CPUs=16 Gres=gpu:8 Features=fast,ib\nNodeName=n2 NodeAddr=127.0.0.1 Port=7002 Features=ib")
	s.runs(s.batch("--gres gpu:4 --nodelist n2"))
	suitable := s.batch("--gres gpu:8 --nodelist n1")
	s.waits(suitable)
	lastInLine := s.batch("--gres gpu:4 --nodelist n2")
	s.waits(lastInLine)
	s.runs(s.batch("--gres gpu:1 --partition urgent --constraint fast&ib"))
	s.sees("squeue --noheader --Format RestartCnt:0 --jobs "+lastInLine, "0\n")
}
