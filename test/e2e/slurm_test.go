//go:build nvml && slurm

package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	pb "splay/api/splayv1"
	"splay/internal/daemon/nvml/nvmltest"
)

// These tests run a real Slurm, with the scripts of packaging/slurm. As root, with Slurm installed:
//
//	go test -tags nvml,slurm -exec "$PWD/tools/isolated" ./test/e2e -run Slurm

// slurmSite is a fleet whose nodes are Slurm's.
type slurmSite struct {
	*fleet
	slurmctld, holder *daemon
	slurmds           map[string]*daemon
	// endJobs is the first thing to be cleaned up, so it is listed again after each of Slurm's daemons.
	endJobs func()
}

// newSlurmSite starts one of governed nodes. edits are pairs of a text in its slurm.conf and what replaces that.
func newSlurmSite(t *testing.T, nodes int, capW int, edits ...string) *slurmSite {
	t.Helper()
	return startSlurm(newFleet(t, nodes, "adopt", capW), edits...)
}

// startSlurm starts Slurm on a fleet's nodes, and slurm-hold with a token of its own.
func startSlurm(f *fleet, edits ...string) *slurmSite {
	t, nodes := f.T, len(f.cards)
	t.Helper()
	s := &slurmSite{fleet: f, slurmds: map[string]*daemon{}}
	s.endJobs = sync.OnceFunc(func() {
		if t.Failed() {
			t.Log("\n" + s.tool("squeue --Format JobArrayID,State,Reason,RestartCnt,NodeList"))
		}
		s.write("end", "")
		s.tool("scancel --user root")
		s.sees("squeue --noheader", "")
	})
	for _, name := range []string{"splay-note", "splay-gate"} {
		s.write(name, string(must(os.ReadFile("../../packaging/slurm/"+name))))
		check(os.Chmod(filepath.Join(s.dir, name), 0o755))
	}
	s.write("splay.conf", fmt.Sprintf("NOTES=%s/$SLURMD_NODENAME/notes HOOK=@%s-$SLURMD_NODENAME GATE=%[1]s/gate PATH=%[3]s PRIORITIES='urgent=10 scavenger=-10'\n",
		s.dir, s.hookPrefix(), os.Getenv("PATH")))
	s.write("hold.token", must(s.CreateToken(t.Context(), &pb.CreateTokenRequest{Name: "slurm-hold", Role: "scheduler"})).GetSecret())
	if !strings.HasPrefix(s.tool("slurmd -V"), "slurm-wlm 22.") { // which lacks the setting, and needs no cgroup
		s.write("cgroup.conf", "CgroupPlugin=disabled\n")
	}
	s.write("munge.key", rand.Text()+rand.Text())
	s.write("gres.conf", "Name=gpu File="+s.dir+"/gpu[0-7]\n")
	s.write("slurm.conf", strings.NewReplacer(append(edits, "$DIR", s.dir, "$N", fmt.Sprint(nodes))...).Replace(`
Prolog=$DIR/splay-note
Epilog=$DIR/splay-note
TaskProlog=$DIR/splay-note
PrologFlags=Alloc
PrologSlurmctld=$DIR/splay-gate

ClusterName=test
SlurmctldHost=localhost(127.0.0.1)
SlurmUser=root
AuthInfo=socket=$DIR/munge.socket
StateSaveLocation=$DIR/slurmctld
SlurmctldPidFile=$DIR/slurmctld.pid
SlurmdSpoolDir=$DIR/slurmd-%n
SlurmdPidFile=$DIR/slurmd-%n.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_Core
SchedulerParameters=batch_sched_delay=0,sched_interval=1,bf_interval=1
SlurmdParameters=config_overrides
MailProg=/bin/true
GresTypes=gpu
NodeName=n[1-$N] NodeAddr=127.0.0.1 Port=[7001-700$N] CPUs=16 Gres=gpu:8
PartitionName=batch Nodes=ALL Default=YES
PartitionName=urgent Nodes=ALL PriorityTier=2
PartitionName=scavenger Nodes=ALL
`))
	for i := range 8 {
		check(unix.Mknod(filepath.Join(s.dir, fmt.Sprint("gpu", i)), unix.S_IFCHR|0o666, int(unix.Mkdev(1, 3))))
	}
	t.Setenv("SLURM_CONF", filepath.Join(s.dir, "slurm.conf"))

	s.launch(s.program(context.Background(), "munged --foreground --force --key-file munge.key --socket "+s.dir+"/munge.socket --pid-file munge.pid --seed-file munge.seed"))
	s.eventually("munge answers", func() bool { return s.program(t.Context(), "munge --no-input --socket munge.socket").Run() == nil })
	s.startSlurmctld()
	for node := range s.cards {
		s.startSlurmd(node)
	}
	s.sees("sinfo --noheader --partition batch --format %D:%T", fmt.Sprintf("%d:idle\n", nodes))
	s.startHold()
	return s
}

func (s *slurmSite) startSlurmctld() {
	s.slurmctld = s.launch(s.program(context.Background(), "slurmctld -D"))
	s.Cleanup(s.endJobs)
}

func (s *slurmSite) startSlurmd(node string) {
	s.slurmds[node] = s.launch(s.program(context.Background(), "slurmd -D -N "+node))
	s.Cleanup(s.endJobs)
}

func (s *slurmSite) startHold() {
	s.holder = s.start("slurm-hold --settings splay.conf --token-file hold.token")
}

// batch submits a job that draws nothing and lasts until it is cancelled, and returns Slurm's number for it.
func (s *slurmSite) batch(options string, more ...string) string {
	s.Helper()
	return strings.TrimSpace(s.tool("sbatch --parsable "+options, append(more, "--wrap", "exec sleep 600")...))
}

// runs waits until a job has started.
func (s *slurmSite) runs(job string) {
	s.Helper()
	s.state(job, "RUNNING:None")
}

// waits checks that jobs are held at the gate, and still are when one that fitted would long have started.
func (s *slurmSite) waits(jobs ...string) {
	s.Helper()
	line, want := "squeue --noheader --format %T --jobs "+strings.Join(jobs, ","), strings.Repeat("CONFIGURING\n", len(jobs))
	s.sees(line, want)
	time.Sleep(1500 * time.Millisecond)
	if got := s.tool(line); got != want {
		s.Fatalf("jobs %v should wait for watts, and are %q", jobs, got)
	}
}

// clear cancels every job, and waits until Slurm and splay have none.
func (s *slurmSite) clear() {
	s.Helper()
	s.tool("scancel --user root")
	s.sees("squeue --noheader", "")
	s.running(0)
}

// train submits a training job, and returns Slurm's number for it.
func (s *slurmSite) train(name string, nodes int, periodS float64, options string) string {
	s.Helper()
	return strings.TrimSpace(s.tool(fmt.Sprintf("sbatch --parsable --nodes %d %s --wrap", nodes, options),
		fmt.Sprintf("srun --ntasks %d sh rank %s %[1]d %[3]g", nodes, name, periodS)))
}

func (s *slurmSite) state(job, want string) {
	s.Helper()
	s.sees("squeue --noheader --states all --format %T:%r --jobs "+job, want+"\n")
}

func TestSlurmsJobsAreNamedHeldAndBilledAndOutliveSplay(t *testing.T) {
	nvmltest.Install(t)
	// The floors are 7,272 W, and each accelerator needs 128 W more for half its peak. So this powers 17 of 24.
	s := newSlurmSite(t, 3, 9500)
	uneven := s.train("uneven", 2, 2, "--gpus 5 --partition urgent --account physics")
	s.state(uneven, "RUNNING:None")
	wide := s.train("wide", 3, 3, "--gpus-per-node 3")
	jobs := s.running(2)
	for job, want := range map[string]string{uneven: "root has 5 on 2 nodes at priority 10", wide: "root has 9 on 3 nodes at priority 0"} {
		if got := describe(jobs["slurm-"+job]); got != want {
			t.Errorf("Slurm's job %s: %s, want %s", job, got, want)
		}
	}

	if got := s.run("jobs --label project=physics"); strings.Count(got, "slurm-") != 1 {
		t.Errorf("the jobs of the account physics:\n%s", got)
	}

	// There are accelerators for this one, and no power until the cap is raised.
	held := s.train("held", 1, 2, "--gres gpu:4")
	s.waits(held)
	s.run("cap set 10.1kW")
	s.state(held, "RUNNING:None")
	s.training(3)
	s.running(3)

	// A step that computes on its card can use the hook, and a stranger cannot.
	s.write("hook.py", `import os, socket, time
def answer():
    with socket.socket(socket.AF_UNIX) as hook:
        hook.connect(os.environ["SPLAY_HOOK"].replace("@", "\0"))
        try:
            hook.sendall(b"compute\n")
            return hook.recv(64)
        except OSError:
            return b""
assert not answer()
with open("ranks", "a") as ranks:
    print("hooked 1 2", os.environ["SLURMD_NODENAME"], os.environ["CUDA_VISIBLE_DEVICES"], os.getpid(), file=ranks)
while not (word := answer()):
    time.sleep(0.1)
print(word.decode(), end="")
`)
	if got := s.tool("srun --quiet --gpus 1 python3 hook.py"); got != "wait 0\n" {
		t.Errorf("the hook: %q", got)
	}
	s.write("end-uneven", "")
	s.state(uneven, "COMPLETED:None")
	s.running(2)
	if job := must(s.Wait(t.Context(), jobs["slurm-"+uneven].GetId())); job.GetEnergyJ() < 5*3*exchangeW {
		t.Errorf("it was billed %.0f J", job.GetEnergyJ())
	}

	// Without splay a job with accelerators waits, until the operator opens the gate.
	_ = s.holder.end(syscall.SIGKILL)
	s.killSplay()
	orphan := s.train("orphan", 2, 2, "--gpus-per-node 1")
	s.state(strings.TrimSpace(s.tool("sbatch --parsable --wrap true")), "COMPLETED:None")
	s.waits(orphan)
	s.tool("./splay-gate open")
	s.runs(orphan)
	s.tool("./splay-gate close")
	patient := s.train("patient", 1, 2, "--gpus 1")
	s.write("end-held", "")
	s.state(held, "COMPLETED:None")
	s.state(wide, "RUNNING:None")
	s.waits(patient)
	s.sees("sinfo --noheader --list-reasons", "")

	// splay comes back to what has started and ended without it, and its job keeps its number.
	s.start("controller --config controller.yaml")
	for node := range s.agents {
		s.startAgent(node, "adopt")
	}
	s.startHold()
	s.runs(patient)
	s.eventually("splay has caught up", func() bool {
		now := s.running(3)
		return now["slurm-"+orphan].GetNodes() == 2 && now["slurm-"+wide].GetId() == jobs["slurm-"+wide].GetId()
	})
}

func TestSlurmsJobsOnANodeWithNoModeAreReported(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 1, 10_000)
	s.agents["n1"].stop()
	s.startAgent("n1", "")
	s.eventually("the node counts as ungoverned", func() bool {
		list, err := os.ReadFile(filepath.Join(s.dir, "gate/governed"))
		return err == nil && len(list) == 0
	})
	s.train("crawls", 1, 2, "--gpus 4")
	s.matches("nodes", "held at the floor on 4 of its accelerators")
}

func TestSlurmIsToldOfBadNodesAndOfTimeLost(t *testing.T) {
	nvmltest.Install(t)
	f := newFleet(t, 3, "adopt", 20_000)
	f.run(fmt.Sprintf("cap outage %dW", capFor(3, 0))) // so that a node with no lease is at its floor
	s := startSlurm(f)
	reserved := func(want string) {
		t.Helper()
		s.eventually("the reserved nodes are "+want, func() bool {
			var all []string
			for _, found := range regexp.MustCompile(`ReservationName=(\S+) .* Nodes=(n\S+)`).FindAllStringSubmatch(s.tool("scontrol --oneliner show reservations"), -1) {
				all = append(all, found[1]+":"+found[2])
			}
			return strings.Join(slices.Sorted(slices.Values(all)), " ") == want
		})
	}
	const reasons, limits = "sinfo --noheader --list-reasons --sort N --format %N:%E", "squeue --noheader --sort i --format %l"
	s.train("first", 1, 2, "--gpus 1 --nodelist n1 --time 5")
	s.train("third", 1, 2, "--gpus 1 --nodelist n3 --time 5")
	s.tool("sbatch --nodelist n1 --time 5 --wrap", "until [ -e end ]; do sleep 1; done") // it has no accelerator
	s.running(2)

	_ = s.agents["n1"].end(syscall.SIGKILL)
	s.cards["n2"][5].Lost.Store(1)
	reserved("splay-bad-accelerator:n2 splay-silent-agent:n1")
	s.sees(limits, "6:00\n5:00\n5:00\n")
	kept := strings.TrimSpace(s.tool("sbatch --parsable --nodelist n1 --wrap true"))
	s.eventually("no job starts on the silent node", func() bool {
		state := s.tool("squeue --noheader --format %T:%r --jobs " + kept)
		return strings.HasPrefix(state, "PENDING:") && state != "PENDING:None\n"
	})
	s.tool("scancel " + kept)

	// No drain is undone.
	s.tool("scontrol update NodeName=n2 State=DRAIN Reason=mine")
	s.cards["n2"][5].Lost.Store(0)
	s.agents["n2"].stop()
	s.startAgent("n2", "adopt")
	s.eventually("the card is back", func() bool { return !strings.Contains(s.run("nodes"), "out of service") })
	s.startAgent("n1", "adopt")
	reserved("")
	s.sees(reasons, "n2:mine\n")

	// With no controller every node is at its floor, and no job starts.
	_ = s.controller.end(syscall.SIGKILL)
	s.eventually("the time limit grows", func() bool { return strings.HasSuffix(s.tool(limits), "\n6:00\n5:00\n") })
	s.waits(s.batch("--gpus 1"))
	reserved("")
	s.sees(reasons, "n2:mine\n")
}

func TestSlurmsJobsAreKeptUnderTheCapAndOutOfStep(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, lockNodes, lockCapW)
	s.breaksALock(func(name string) { s.train(name, 2, 2, "--gpus-per-node 1") })
}

func TestSlurmsJobsAreAsFastAsSplaysOwn(t *testing.T) {
	nvmltest.Install(t)
	matchesSplaysOwn(t, func(t *testing.T) float64 {
		s := newSlurmSite(t, raceNodes, raceCapW)
		return s.race(func(name string, job shape) {
			s.train(name, job.nodes, job.periodS, fmt.Sprint("--gpus-per-node ", job.each))
		})
	})
}
