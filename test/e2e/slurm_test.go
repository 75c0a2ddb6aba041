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
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/daemon/nvml/nvmltest"
	"splay/test/openbug"
)

// These tests run a real Slurm, with the scripts of packaging/slurm. As root, with Slurm installed:
//
//	go test -tags nvml,slurm -exec "$PWD/tools/isolated" ./test/e2e -run Slurm

// slurmSite is a fleet whose nodes are Slurm's.
type slurmSite struct{ *fleet }

// newSlurmSite starts one. edits are pairs of a text in its slurm.conf and what replaces that.
func newSlurmSite(t *testing.T, nodes int, capW int, edits ...string) slurmSite {
	t.Helper()
	s := slurmSite{newFleet(t, nodes, "adopt", capW)}
	for _, name := range []string{"splay-note", "job_submit.lua"} {
		s.write(name, string(must(os.ReadFile("../../packaging/slurm/"+name))))
	}
	s.write("splay.conf", fmt.Sprintf("NOTES=%s/$SLURMD_NODENAME/notes HOOK=@%s-$SLURMD_NODENAME PRIORITIES=urgent=10\n", s.dir, s.hookPrefix()))
	s.write("munge.key", rand.Text()+rand.Text())
	s.write("gres.conf", "Name=gpu File="+s.dir+"/gpu[0-7]\n")
	s.write("slurm.conf", strings.NewReplacer(append(edits, "$DIR", s.dir, "$N", fmt.Sprint(nodes), "$GPUS", fmt.Sprint(8*nodes))...).Replace(`
Prolog=$DIR/splay-note
Epilog=$DIR/splay-note
TaskProlog=$DIR/splay-note
PrologFlags=Alloc
Licenses=splay:$GPUS,a:1,a|b:1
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
SchedulerParameters=batch_sched_delay=0,sched_interval=1,bf_interval=1,bf_licenses
SlurmdParameters=config_overrides
MailProg=/bin/true
GresTypes=gpu
NodeName=n[1-$N] NodeHostname=localhost NodeAddr=127.0.0.1 Port=[7001-700$N] CPUs=16 Gres=gpu:8
PartitionName=batch Nodes=ALL Default=YES
PartitionName=urgent Nodes=ALL PriorityTier=2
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
		s.tool("scancel --state pending")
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
	s.sees("scontrol --oneliner show licenses splay", "LicenseName=splay Total=24 Used=0 Free=24 Reserved=7 Remote=no\n")

	for options, want := range map[string]string{
		"--gres gpu": "splay:1", "--ntasks 3 --gpus-per-task 2": "splay:6", "--ntasks 4 --ntasks-per-node 2 --gres gpu:3": "splay:6",
		"--gpus 8 --licenses splay:1": "splay:8", "--ntasks 2": "(null)", "--gpus 2 --licenses a": "splay:2,a",
		"--nodes 2 --exclusive": "splay:16", "--ntasks 16 --ntasks-per-gpu 2": "splay:8", "--nodes 2 --gres gpu:5 --gpus-per-node 5": "splay:10",
		"--nodes 1-3 --gres gpu:2": "splay:6", "--ntasks 32 --gres gpu:8": "splay:16",
		// This Slurm takes "a|b" for one licence's name. Later ones take it for a choice, and refuse it in a list.
		"--gpus 2 --licenses a|b": "a|b",
	} {
		job := strings.TrimSpace(s.tool("sbatch --parsable --hold --wrap true " + options))
		s.sees("squeue --noheader --format %W --jobs "+job, want+"\n")
		s.tool("scancel " + job)
	}

	for _, c := range [][]string{ // a job's options, the licences that it should have, and the changes after each of which it should
		{"--gres gpu:4", "splay:12", "NumNodes=3-3", "Licenses=splay:1"},
		{"--gres gpu:4", "splay:12", "ReqNodeList=n[1-3]", "Licenses=splay:1"},
		{"--gres gpu:4", "splay:12", "NumCPUs=48"},
		{"--ntasks 16 --gpus-per-task 1", "splay:16", "NumTasks=2"},
		{"--ntasks 3 --ntasks-per-node 1 --gres gpu:1", "splay:24", "Gres=gpu:8"},
		{"--exclusive --gres gpu:1", "splay:8", "Gres=gpu:8"},
		{"--nodes 3 --gres gpu:8", "splay:8", "NumNodes=1"},
		{"--nodes 3 --exclusive", "splay:16", "NumNodes=2"},
		{"--nodes 2 --ntasks-per-node 1 --gres gpu:8", "splay:16", "NumNodes=1"}, // its two tasks still need two nodes
		{"--exclusive --gres gpu:1", "splay:24", "ReqNodeList=n[1-3]"},
		{"--ntasks 4 --gpus-per-task 1", "splay:16", "MinCPUsNode=16"},
		{"--nodelist n1,n2 --gres gpu:2", "splay:4", "NumNodes=1"},
	} {
		job := strings.TrimSpace(s.tool("sbatch --parsable --hold --wrap true " + c[0]))
		for _, change := range c[2:] {
			s.tool("scontrol update JobId=" + job + " " + change)
			if got := strings.TrimSpace(s.tool("squeue --noheader --format %W --jobs " + job)); got != c[1] {
				t.Errorf("%s, after %s: %s, want %s", c[0], change, got, c[1])
			}
		}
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

func TestSlurmsJobOnUnequalNodesWaitsForTheFewestThatHoldIt(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 4, 20_000, "NodeName=n[1-$N] NodeHostname=localhost NodeAddr=127.0.0.1 Port=[7001-700$N] CPUs=16 Gres=gpu:8", `
NodeName=DEFAULT Sockets=2 CoresPerSocket=8 Gres=gpu:8
NodeName=n[1-2] NodeHostname=localhost NodeAddr=127.0.0.1 Port=[7001-7002]
NodeName=n3 NodeHostname=localhost NodeAddr=127.0.0.1 Port=7003 CoresPerSocket=16 ThreadsPerCore=2
NodeName=n4 NodeHostname=localhost NodeAddr=127.0.0.1 Port=7004 CPUs=128 CoresPerSocket=64 Gres=gpu:1
NodeSet=small Nodes=n[1-2]
PartitionName=small Nodes=small`)
	for options, want := range map[string]string{
		"--cpus-per-task 60": "splay:8", "--ntasks 60": "splay:8", "--ntasks 60 --nodelist n3": "splay:8", "--cpus-per-task 60 --exclusive": "splay:8",
		"--ntasks 80": "splay:16", "--ntasks 96": "splay:24", "--ntasks 48 --nodelist n1": "splay:16", "--ntasks 32 --exclude n3": "splay:16",
		"--ntasks 8 --cpus-per-task 10": "splay:24", "--ntasks 32 --partition small": "splay:16", "--ntasks 32 --partition small --overcommit": "splay:8",
	} {
		if got := s.licencesOf(options, ""); got != want {
			t.Errorf("%s: %s, want %s", options, got, want)
		}
	}
}

// newOldAndNewSite has a node of 64 processors with the feature "new", and three of 16 with "old" and more memory.
func newOldAndNewSite(t *testing.T) slurmSite {
	t.Helper()
	nvmltest.Install(t)
	return newSlurmSite(t, 4, 20_000, "NodeName=n[1-$N] NodeHostname=localhost NodeAddr=127.0.0.1 Port=[7001-700$N] CPUs=16 Gres=gpu:8", `
NodeName=n1 NodeHostname=localhost NodeAddr=127.0.0.1 Port=7001 CPUs=64 Gres=gpu:8 Features=new RealMemory=100
NodeName=n[2-4] NodeHostname=localhost NodeAddr=127.0.0.1 Port=[7002-7004] CPUs=16 Gres=gpu:8 Features=old RealMemory=200`)
}

// licencesOf returns those of a held job of 8 accelerators on each node, after a change to it, if any.
func (s slurmSite) licencesOf(options, change string) string {
	return s.licencesAfter("--gres gpu:8 "+options, change)
}

// licencesAfter returns those of a held job after some changes, which are made one by one. Commas join the parts of one change.
func (s slurmSite) licencesAfter(options, changes string) string {
	job := strings.TrimSpace(s.tool("sbatch --parsable --hold --wrap true " + options))
	for change := range strings.FieldsSeq(changes) {
		s.tool("scontrol update JobId=" + job + " " + strings.ReplaceAll(change, ",", " "))
	}
	return strings.TrimSpace(s.tool("squeue --noheader --format %W --jobs " + job))
}

func TestSlurmsJobThatIsKeptOffTheLargestNodeIsNotSizedByIt(t *testing.T) {
	s := newOldAndNewSite(t)
	for _, c := range []struct{ options, change, want string }{
		{"--ntasks 32", "", "splay:8"},
		{"--ntasks 32", "TimeLimit=5", "splay:8"},
		{"--ntasks 32 --constraint old", "", "splay:16"},
		{"--ntasks 32 --mem 150", "", "splay:16"},
		{"--cpus-per-task 48 --constraint new", "", "splay:8"},
		{"--ntasks 32", "Features=old", "splay:16"},
		{"--ntasks 48", "ExcNodeList=n1", "splay:24"},
		{"--ntasks 32 --constraint old", "Partition=batch", "splay:16"},
	} {
		if got := s.licencesOf(c.options, c.change); got != c.want {
			t.Errorf("%s, then %q: %s, want %s", c.options, c.change, got, c.want)
		}
	}
}

func TestSlurmsJobWithAConstraintIsSizedByTheNodesThatSuitIt(t *testing.T) {
	s := newOldAndNewSite(t)
	for _, c := range []struct{ options, change, want string }{
		{"--constraint old", "", "splay:24"},
		{"--constraint new", "", "splay:8"},
		{"--constraint old|new", "", "splay:8"},
		{"--constraint (new|old)&old", "", "splay:24"},
		{"--mem 150", "", "splay:24"},
		{"--mem 50", "", "splay:8"},
		{"", "Features=old", "splay:24"},
		{"", "MinMemoryNode=150", "splay:24"},
		{"--constraint old", "Partition=batch", "splay:24"},
	} {
		if got := s.licencesOf("--ntasks 48 "+c.options, c.change); got != c.want {
			t.Errorf("%s, then %q: %s, want %s", c.options, c.change, got, c.want)
		}
	}
}

func TestSlurmsJobIsSizedByItsPartitionsLimitsAndItsSpread(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 4, 20_000, "PartitionName=urgent Nodes=ALL PriorityTier=2", "PartitionName=wide Nodes=ALL MinNodes=2\nPartitionName=few Nodes=ALL MaxCPUsPerNode=4")
	for _, c := range []recount{
		{"--partition wide", "", 16},
		{"--partition few --ntasks 12", "", 24},
		{"--partition few --ntasks 4", "", 8},
		{"--ntasks 12", "Partition=few", 24},
		{"--ntasks 3 --spread-job", "", 24},
		{"--ntasks 3 --spread-job", "Gres=gpu:8", 24},
		{"--ntasks 9 --spread-job", "", 32},
		{"--ntasks 9 --spread-job --nodes 2", "", 16},
		{"--spread-job --cpus-per-task 4", "", 8},
		{"--partition few,batch --cpus-per-task 8", "", 8},
		{"--ntasks 8 --spread-job --exclude n[3-4]", "", 16},
		{"--ntasks 4 --spread-job --overcommit", "", 32},
	} {
		if got := s.countAfter("--gres gpu:8 "+c.options, c.changes); got != c.want {
			t.Errorf("%s, then %q: %d licences, want %d", c.options, c.changes, got, c.want)
		}
	}
}

func TestSlurmsJobThatIsSpreadOverSmallNodesHasTheirLicences(t *testing.T) {
	s := newOldAndNewSite(t)
	submit := func(options string) string {
		return strings.TrimSpace(s.tool("sbatch --parsable "+options+" --wrap", "until [ -e end ]; do sleep 1; done"))
	}
	s.state(submit("--nodelist n1 --cpus-per-task 40"), "RUNNING:None")
	job := submit("--ntasks 32 --gres gpu:8")
	s.state(job, "RUNNING:None")
	var nodes, licences int
	must(fmt.Sscanf(s.tool("squeue --noheader --format %D,%W --jobs "+job), "%d,splay:%d", &nodes, &licences))
	openbug.Expect(t, "a job is sized by the largest node though that is busy", licences < 8*nodes, "it has %d licences for %d accelerators", licences, 8*nodes)
}

func TestSlurmsJobThatAsksForFewerAcceleratorsGivesUpItsLicences(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 3, 9500, "PartitionName=urgent", "PartitionName=whole Nodes=ALL OverSubscribe=EXCLUSIVE\nPartitionName=urgent")
	const byTasks = "--ntasks 3 --ntasks-per-node 1"
	for options, want := range map[string]string{
		byTasks: "splay:3",
		// These get all that their nodes have, whatever they ask for.
		byTasks + " --exclusive": "splay:24", byTasks + " --partition whole": "splay:24", "--nodes 2 --exclusive": "splay:16",
	} {
		if got := s.licencesOf(options, "Gres=gpu:1"); got != want {
			t.Errorf("%s: %s, want %s", options, got, want)
		}
	}
}

func TestSlurmsJobThatAChangeSpreadsOrGivesAcceleratorsHasTheirLicences(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 4, 20_000, "PartitionName=urgent", `NodeName=c1 NodeHostname=localhost NodeAddr=127.0.0.1 Port=7009 CPUs=16 State=FUTURE
PartitionName=cpu Nodes=c1
PartitionName=urgent`)
	const inPairs = "--ntasks 4 --ntasks-per-node 2 --gres gpu:8"
	for _, c := range []struct {
		options, changes string
		least, most      int
	}{
		{inPairs, "TasksPerNode=1", 32, 32},
		{inPairs, "TasksPerNode=1 Gres=gpu:4", 16, 32}, // a job that shrinks may keep its licences
		{"--ntasks 2 --cpus-per-task 4 --gres gpu:8", "TasksPerNode=1", 16, 16},
		{"--ntasks 3 --ntasks-per-node 1", "Gres=gpu:8", 24, 24},
		{"--ntasks 3 --ntasks-per-node 1", "TasksPerNode=2", 0, 0},
		{"--partition cpu --exclusive", "Partition=batch", 8, 8},
	} {
		if got := s.countAfter(c.options, c.changes); got < c.least || got > c.most {
			t.Errorf("%s, then %s: %d licences, want %d to %d", c.options, c.changes, got, c.least, c.most)
		}
	}
}

func (s slurmSite) countAfter(options, changes string) int {
	count, _ := strconv.Atoi(strings.TrimPrefix(s.licencesAfter(options, changes), "splay:")) // none are shown as a word
	return count
}

// recount is a held job's options, the changes to it, and the licences that it should then have.
type recount struct {
	options, changes string
	want             int
}

func wantRecounts(t *testing.T, cases ...recount) {
	t.Helper()
	nvmltest.Install(t)
	s := newSlurmSite(t, 4, 20_000)
	for _, c := range cases {
		if got := s.countAfter(c.options, c.changes); got != c.want {
			t.Errorf("%s, then %s: %d licences, want %d", c.options, c.changes, got, c.want)
		}
	}
}

func TestSlurmsJobThatIsSpreadAndThenGivenAcceleratorsHasTheirLicences(t *testing.T) {
	wantRecounts(t,
		recount{"--ntasks 4 --ntasks-per-node 2", "TasksPerNode=1 Gres=gpu:8", 32},
		recount{"--ntasks 2 --ntasks-per-node 1", "NumTasks=4 Gres=gpu:8", 32},
		recount{"--ntasks 4", "TasksPerNode=1 Comment=mine Gres=gpu:8", 32},
		recount{"--ntasks 4 --ntasks-per-node 1 --comment splay-tasks=1", "Gres=gpu:8", 32},
		recount{"--ntasks 4 --ntasks-per-node 1 --gres gpu:8", "ReqNodeList=n[1-4] TasksPerNode=4", 32})
}

func TestSlurmsJobThatIsSpreadAndGivenAcceleratorsAtOnceHasTheirLicences(t *testing.T) {
	wantRecounts(t,
		recount{"--ntasks 4", "TasksPerNode=1,Gres=gpu:8", 32},
		recount{"--ntasks 3 --ntasks-per-node 1", "Partition=urgent,Gres=gpu:8", 24},
		recount{"--ntasks 4 --ntasks-per-node 1", "TasksPerNode=4,Gres=gpu:8", 8})
}

func TestSlurmsJobWhoseTasksWereLoweredGetsNoMoreLicences(t *testing.T) {
	wantRecounts(t,
		recount{"--ntasks 8 --gres gpu:8", "NumTasks=2,NumCPUs=2 TasksPerNode=2", 8},
		recount{"--ntasks 8 --cpus-per-task 2 --gres gpu:8", "NumTasks=2,NumCPUs=4 TasksPerNode=2", 8},
		recount{"--ntasks 8 --gres gpu:8", "NumCPUs=2 TasksPerNode=2", 32}) // its tasks are still 8
}

func TestSlurmsArrayThatIsChangedKeepsEachTasksCommentAndLicences(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 4, 20_000)
	array := strings.TrimSpace(s.tool("sbatch --parsable --hold --wrap true --array 1-4 --ntasks 2 --ntasks-per-node 1 --gres gpu:2"))
	long := strings.Repeat("x", 1020)
	for _, change := range []string{"_1 Comment=first Licenses=a:1", "_2 Comment=second Gres=gpu:1", "_3 Comment=" + long, " NumTasks=4"} {
		s.tool("scontrol update JobId=" + array + change)
	}
	got := strings.Split(strings.TrimSpace(s.tool("squeue --noheader --array --format %K,%W,%k --jobs "+array)), "\n")
	slices.Sort(got)
	want := []string{"1,splay:8,a:1,first splay-tasks=4", "2,splay:4,second splay-tasks=4", "3,splay:8," + long, "4,splay:8,splay-tasks=4"}
	if !slices.Equal(got, want) {
		t.Errorf("the tasks are %q, want %q", got, want)
	}
}

func TestSlurmsJobWithAFullCommentThatIsChangedTwiceHasItsLicences(t *testing.T) {
	nvmltest.Install(t)
	got := newSlurmSite(t, 4, 20_000).countAfter("--ntasks 2 --ntasks-per-node 1 --comment "+strings.Repeat("x", 1020), "NumTasks=4 Gres=gpu:8")
	openbug.Expect(t, "a full Comment has no room for the note of a change", got < 32, "it has %d licences for 32 accelerators", got)
}

func TestSlurmsJobWhoseChangeIsRefusedInPartHasItsLicences(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 4, 20_000)
	job := strings.TrimSpace(s.tool("sbatch --parsable --hold --wrap true --ntasks 2 --ntasks-per-node 1 --time 5 --gres gpu:8"))
	if s.program(t.Context(), "scontrol update JobId="+job+" NumTasks=4 TimeMin=9").Run() == nil {
		t.Fatal("a least time over the limit was not refused")
	}
	var nodes, licences int
	must(fmt.Sscanf(s.tool("squeue --noheader --format %D,%W --jobs "+job), "%d,splay:%d", &nodes, &licences))
	openbug.Expect(t, "a change that Slurm refuses in part leaves a job's licences", licences < 8*nodes, "it has %d licences for %d accelerators", licences, 8*nodes)
}

func TestSlurmsJobsOnANodeWithNoModeAreReported(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 1, 10_000)
	s.agents["n1"].stop()
	s.startAgent("n1", `""`)
	s.train("crawls", 1, 2, "--gpus 4")
	s.matches("nodes", "held at the floor on 4 of its accelerators")
}

func TestSlurmsHeterogeneousJobIsOneGang(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 3, 20_000)
	s.write("parts", "#!/bin/sh\nsrun sh rank parts 3 2 : sh rank parts 3 2\n")
	job := strings.TrimSpace(s.tool("sbatch --parsable --nodes 1 --gpus-per-node 2 : --nodes 2 --gpus-per-node 3 parts"))
	s.training(1)
	if got := describe(s.running(1)["slurm-"+job]); got != "root has 8 on 3 nodes at priority 0" {
		t.Error(got)
	}
}

func TestSlurmsSmallJobsDoNotStarveALargeOne(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 3, 9500) // which powers 17 of the 24 accelerators
	s.start("slurm-hold")
	s.sees("scontrol --oneliner show licenses splay", "LicenseName=splay Total=24 Used=0 Free=24 Reserved=7 Remote=no\n")
	waiting := func() int { return strings.Count(s.tool("squeue --noheader --states pending --name small"), "\n") }
	const small = 80
	for i := range small {
		s.tool("sbatch --job-name small --time 1 --gpus 2 --wrap", fmt.Sprint("sleep ", 3+i%7))
	}
	// This one could not be powered even alone, so nothing is kept for it.
	s.train("huge", 3, 2, "--gpus-per-node 8 --partition urgent")
	s.eventually("small jobs turn over", func() bool { return waiting() < small-10 })

	before, submitted := waiting(), time.Now()
	large := s.train("large", 2, 2, "--gpus-per-node 8 --time 1 --partition urgent")
	s.eventually("the large job starts", func() bool { return s.tool("squeue --noheader --format %T --jobs "+large) == "RUNNING\n" })
	passed := before - waiting()
	// About three small jobs end in two seconds, and may be replaced before the hold has seen the large one.
	if t.Logf("it waited %.0f s, and %d small jobs passed it", time.Since(submitted).Seconds(), passed); passed > 6 {
		t.Fail()
	}
	s.write("end-large", "")
	s.eventually("the small jobs go on", func() bool { return waiting() < before-passed })
}

func TestSlurmIsToldOfBadNodesAndOfTimeLost(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 3, 20_000)
	s.start("slurm-hold")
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
	s.sees("scontrol --oneliner show licenses splay", "LicenseName=splay Total=24 Used=2 Free=22 Reserved=24 Remote=no\n")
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
