package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"splay/test/openbug"
)

// onRankOne begins a line that runs a command in the task of rank 1.
const onRankOne = `$OMPI_MCA_plm_rsh_agent "$(sed -n '2s/ .*//p' $SPLAY_HOSTFILE)" `

// written waits until a job has written a line to a file, and returns the file's text.
func (s *sessionSite) written(name string) (text string) {
	s.Helper()
	s.eventually(name+" is written", func() bool {
		data, _ := os.ReadFile(filepath.Join(s.dir, name))
		text = string(data)
		return strings.HasSuffix(text, "\n")
	})
	return strings.TrimSpace(text)
}

func TestRshRunsItsCommandOnceAndGivesItsCodeThroughEveryRestart(t *testing.T) {
	s := newSessionSite(t)
	const worker = `'echo began >>began; until [ -e end ]; do sleep 0.1; done; exit 9'`
	s.run("submit --gpus 4 --mpi --dir "+s.dir+as("ada")+"-- sh -c",
		"echo >ready; until [ -e go ]; do sleep 0.1; done; echo >calling; "+onRankOne+worker+"; echo $? >code")
	s.written("ready")
	s.shows("exec 1 --rank 1"+as("ada")+"-- echo in", "in\n")
	restartAgents := func(meanwhile func()) {
		for _, agent := range s.agents {
			_ = agent.end(syscall.SIGKILL)
		}
		meanwhile()
		s.startAgent("a")
		s.startAgent("b")
	}
	restartAgents(func() {
		s.write("go", "")
		s.written("calling")
	})
	s.written("began")
	restartAgents(func() {})
	_ = s.controller.end(syscall.SIGKILL)
	s.write("end", "") // so the worker exits while nobody can be told
	s.controller = s.start("controller --config controller.yaml")
	if code, began := s.written("code"), s.written("began"); code != "9" || began != "began" {
		t.Errorf("rsh exited with %s, and its command wrote %q", code, began)
	}
	s.run("wait 1")
}

func TestAJobWhoseRshLosesItsWorkersTaskRunsAgain(t *testing.T) {
	s := newSessionSite(t)
	// The worker succeeds when it is told to end, as one that saves does. Its parent is its task's supervisor.
	const worker = `'test $SPLAY_ATTEMPT != 1 && exit; trap "exit 0" TERM; echo $PPID $$ >pids; while :; do sleep 0.01; done'`
	for job, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		s.run("submit --gpus 4 --mpi --dir "+s.dir+as("ada")+"-- sh -c", onRankOne+worker)
		for pid := range strings.FieldsSeq(s.written("pids")) {
			_ = syscall.Kill(must(strconv.Atoi(pid)), signal) // the worker may have gone with its supervisor
		}
		s.run(fmt.Sprint("wait ", job+1))
		s.matches(fmt.Sprint("describe ", job+1), `Attempt:? +2`)
		s.check(os.Remove(filepath.Join(s.dir, "pids")))
	}
}

func TestMPICHStartsAProcessForEachAcceleratorWithItsOwnTasksVariables(t *testing.T) {
	s := newSessionSite(t, "mpirun.mpich")
	s.run("submit --wait --gpus 4 --mpi --env HYDRA_IFACE=lo"+as("ada")+"-- mpirun.mpich sh -c", "echo rank $PMI_RANK of $PMI_SIZE in task $NODE_RANK")
	for rank := range 4 {
		s.shows("logs 1", fmt.Sprintf("rank %d of 4 in task %d\n", rank, rank/2))
	}
}

func TestAShellIsNotIdleWhileAnotherRankWorksOrCannotBeAsked(t *testing.T) {
	s := newSessionSite(t)
	s.onTerminal("shell --gpus 4 --idle 3s --env SHELL=/bin/sh" + as("ada")).await("job 1 runs on")
	// Each of these lasts for two spans.
	s.run("exec 1 --rank 1"+as("ada")+"-- bash -c", "while ((SECONDS < 6)); do :; done")
	other := s.run("exec 1 --rank 1"+as("ada")+"-- sh -c", `sed -n '2s/ .*//p' $SPLAY_HOSTFILE; sleep 600 >/dev/null 2>&1 &`)
	other = strings.TrimSpace(other)
	s.agents[other].stop()
	s.run("exec 1" + as("ada") + "-- sleep 6")
	s.startAgent(other)
	s.refuses("wait 1", "failed")
	s.shows("logs 1", "it has been idle for 3s, and some of its programs had not finished")
}

func TestAnMPIJobLaunchesAfterItsAgentsProgramIsDeleted(t *testing.T) {
	s := newSessionSite(t)
	submit := "submit --gpus 4 --mpi --dir " + s.dir + as("ada") + "-- sh -c"
	s.run(submit, "echo >ready; until [ -e go ]; do sleep 0.1; done; "+onRankOne+"true")
	s.written("ready")
	s.check(os.Remove(filepath.Join(s.dir, "program")))
	s.write("go", "")
	s.run("wait 1")
	s.run(submit, onRankOne+"true")
	s.run("wait 2")
}

func TestARunningMPIJobOutlastsTheDeletionOfAProgramOnAnotherFileSystem(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	s := newSessionSite(t)
	parent := "/dev/shm"
	if strings.HasPrefix(s.dir, parent) {
		parent = "/tmp"
	}
	program := filepath.Join(must(os.MkdirTemp(parent, "")), "program") //nolint:usetesting // it must be on another file system
	defer os.RemoveAll(filepath.Dir(program))
	s.check(os.Chmod(filepath.Dir(program), 0o755))
	s.check(exec.Command("cp", must(os.Executable()), program).Run())
	for node, agent := range s.agents {
		agent.stop()
		cmd := s.command(context.Background(), "agent --config "+node+".yaml")
		cmd.Path = program
		s.launch(cmd)
	}
	s.run("submit --gpus 4 --mpi --dir "+s.dir+as("ada")+"-- sh -c", "echo >ready; until [ -e go ]; do sleep 0.1; done; "+onRankOne+"true; echo $? >code")
	s.written("ready")
	s.check(os.Remove(program))
	s.write("go", "")
	s.run("wait 1")
	code := s.written("code")
	openbug.Expect(t, "a running MPI job loses its launcher with the agent's program", code == "127", "the launcher exited with %s", code)
}
