//go:build nvml && slurm

package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/nvml/nvmltest"
)

// These tests run a real Slurm, with the scripts of packaging/slurm. As root, with Slurm installed:
//
//	go test -tags nvml,slurm -exec "$PWD/tools/isolated" ./internal/e2e -run Slurm

// slurmSite is a fleet whose nodes are Slurm's.
type slurmSite struct{ *fleet }

func newSlurmSite(t *testing.T, nodes int, capW int) slurmSite {
	t.Helper()
	s := slurmSite{newFleet(t, nodes, "adopt", capW)}
	for _, name := range []string{"splay-note", "job_submit.lua"} {
		s.write(name, string(must(os.ReadFile("../../packaging/slurm/"+name))))
	}
	s.write("splay.conf", fmt.Sprintf("NOTES=%s/$SLURMD_NODENAME/notes HOOK=@%s-$SLURMD_NODENAME PRIORITIES=urgent=10\n", s.dir, s.hookPrefix()))
	s.write("munge.key", rand.Text()+rand.Text())
	s.write("gres.conf", "Name=gpu File="+s.dir+"/gpu[0-7]\n")
	s.write("slurm.conf", strings.NewReplacer("$DIR", s.dir, "$N", fmt.Sprint(nodes), "$GPUS", fmt.Sprint(8*nodes)).Replace(`
Prolog=$DIR/splay-note
Epilog=$DIR/splay-note
TaskProlog=$DIR/splay-note
PrologFlags=Alloc
Licenses=splay:$GPUS
JobSubmitPlugins=lua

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
SchedulerParameters=batch_sched_delay=0,sched_interval=1
SlurmdParameters=config_overrides
MailProg=/bin/true
GresTypes=gpu
NodeName=n[1-$N] NodeHostname=localhost NodeAddr=127.0.0.1 Port=[7001-700$N] CPUs=16 Gres=gpu:8
PartitionName=batch Nodes=ALL Default=YES
PartitionName=urgent Nodes=ALL
`))
	check(os.Chmod(filepath.Join(s.dir, "splay-note"), 0o755))
	for i := range 8 {
		check(unix.Mknod(filepath.Join(s.dir, fmt.Sprint("gpu", i)), unix.S_IFCHR|0o666, int(unix.Mkdev(1, 3))))
	}
	t.Setenv("SLURM_CONF", filepath.Join(s.dir, "slurm.conf"))

	s.launch(s.program(context.Background(), "munged --foreground --force --key-file munge.key --socket "+s.dir+"/munge.socket --pid-file munge.pid --seed-file munge.seed"))
	s.eventually("munge answers", func() bool { return s.program(t.Context(), "munge --no-input --socket munge.socket").Run() == nil })
	s.launch(s.program(context.Background(), "slurmctld -D"))
	for node := range s.cards {
		s.launch(s.program(context.Background(), "slurmd -D -N "+node))
	}
	s.sees("sinfo --noheader --partition batch --format %D:%T", fmt.Sprintf("%d:idle\n", nodes))
	t.Cleanup(func() {
		s.write("end", "")
		s.sees("squeue --noheader", "")
	})
	return s
}

// train submits a training job, and returns Slurm's number for it.
func (s slurmSite) train(name string, nodes int, periodS float64, options string) string {
	s.Helper()
	return strings.TrimSpace(s.tool(fmt.Sprintf("sbatch --parsable --nodes %d %s --wrap", nodes, options),
		fmt.Sprintf("srun --ntasks %d sh rank %s %[1]d %[3]g", nodes, name, periodS)))
}

func (s slurmSite) state(job, want string) {
	s.Helper()
	s.sees("squeue --noheader --states all --format %T:%r --jobs "+job, want+"\n")
}

func TestSlurmsJobsAreNamedHeldAndBilledAndOutliveSplay(t *testing.T) {
	nvmltest.Install(t)
	// The floors are 7,272 W, and each accelerator needs 128 W more for half its peak. So this powers 17 of 24.
	s := newSlurmSite(t, 3, 9500)
	holder := s.start("slurm-hold")
	s.sees("scontrol --oneliner show licenses", "LicenseName=splay Total=24 Used=0 Free=24 Reserved=7 Remote=no\n")

	for options, want := range map[string]string{
		"--gres gpu": "splay:1", "--ntasks 3 --gpus-per-task 2": "splay:6", "--ntasks 4 --ntasks-per-node 2 --gres gpu:3": "splay:6",
		"--gpus 8 --licenses splay:1": "splay:8", "--ntasks 2": "(null)",
	} {
		job := strings.TrimSpace(s.tool("sbatch --parsable --hold --wrap true " + options))
		s.sees("squeue --noheader --format %W --jobs "+job, want+"\n")
		s.tool("scancel " + job)
	}

	uneven := s.train("uneven", 2, 2, "--gpus 5 --partition urgent")
	s.state(uneven, "RUNNING:None")
	wide := s.train("wide", 3, 3, "--gpus-per-node 3")
	jobs := s.running(2)
	for job, want := range map[string]string{uneven: "root has 5 on 2 nodes at priority 10", wide: "root has 9 on 3 nodes at priority 0"} {
		if got := describe(jobs["slurm-"+job]); got != want {
			t.Errorf("Slurm's job %s: %s, want %s", job, got, want)
		}
	}

	// There are accelerators for this one, and no power until the cap is raised.
	held := s.train("held", 1, 2, "--gres gpu:4")
	s.state(held, "PENDING:Licenses")
	time.Sleep(3 * time.Second)
	s.state(held, "PENDING:Licenses")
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

	_ = holder.end(syscall.SIGKILL)
	s.killSplay()
	orphan := s.train("orphan", 2, 2, "--gpus-per-node 1")
	s.state(orphan, "RUNNING:None")
	s.write("end-held", "")
	s.state(held, "COMPLETED:None")
	s.state(wide, "RUNNING:None")
	s.sees("sinfo --noheader --list-reasons", "")

	// splay comes back to what has started and ended without it, and its job keeps its number.
	s.start("controller --config controller.yaml")
	for node := range s.agents {
		s.startAgent(node, "adopt")
	}
	s.eventually("splay has caught up", func() bool {
		now := s.running(2)
		return now["slurm-"+orphan].GetNodes() == 2 && now["slurm-"+wide].GetId() == jobs["slurm-"+wide].GetId()
	})
}

func TestSlurmsJobsAreKeptUnderTheCapAndOutOfStep(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, lockNodes, lockCapW)
	s.breaksALock(func(name string) { s.train(name, 2, 2, "--gpus-per-node 1") })
}

func TestSlurmsJobsAreAsFastAsSplaysOwn(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, raceNodes, raceCapW)
	s.matchesSplaysOwn(func(name string, job shape) {
		s.train(name, job.nodes, job.periodS, fmt.Sprint("--gpus-per-node ", job.each))
	})
}
