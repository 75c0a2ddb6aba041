package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sys/unix"

	"splay/internal/daemon/image/imagetest"
)

// sessionSite is a cluster of the nodes a and b, with two accelerators each, and the users ada and bob.
type sessionSite struct {
	shell
	controller *daemon
	agents     map[string]*daemon
}

func newSessionSite(t *testing.T, programs ...string) *sessionSite {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	s := &sessionSite{shell: newShell(t), agents: map[string]*daemon{}}
	// Jobs write here, and run the agent's program.
	s.check(os.Chmod(s.dir, 0o1777))
	s.check(exec.Command("cp", must(os.Executable()), filepath.Join(s.dir, "program")).Run())
	var address string
	address, s.controller = s.startController("30kW")
	for _, node := range []string{"a", "b"} {
		s.configureNode(address, node, "simulate: true, hardware: {gpus: 2}")
		s.startAgent(node)
	}
	s.eventually("the nodes are ready", func() bool { return strings.Count(s.run("nodes"), "ready") == 2 })
	s.run("swing set 1MW") // so that no job waits for a ramp
	s.addUser("ada", "")
	s.addUser("bob", "")
	t.Cleanup(func() {
		if t.Failed() {
			job, _ := s.command(context.Background(), "describe 1 --timeout 2s").CombinedOutput()
			output, _ := s.command(context.Background(), "logs 1 --all --timeout 2s").CombinedOutput()
			t.Logf("%s%s", job, output)
		}
		s.endJobs()
	})
	return s
}

func (sh shell) check(err error) {
	sh.Helper()
	if err != nil {
		sh.Fatal(err)
	}
}

// endJobs cancels all jobs in a test's clean-up, when its context is done.
func (sh shell) endJobs() {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if sh.command(ctx, "jobs --timeout 2s").Run() != nil { // a controller that the test restarted has been stopped already
		return
	}
	for _, line := range []string{"cancel 1-9", "wait 1-9"} {
		_ = sh.command(ctx, line).Run() // some of those do not exist
	}
}

func (s *sessionSite) startAgent(node string) {
	cmd := s.command(context.Background(), "agent --config "+node+".yaml")
	cmd.Path = filepath.Join(s.dir, "program")
	s.agents[node] = s.launch(cmd)
}

// addUser writes NAME.token.
func (sh shell) addUser(name, flags string) {
	sh.write(name+".token", regexp.MustCompile(`splay1\.\S+`).FindString(sh.run("token create "+strings.Split(name, "-")[0]+" --role user "+flags)))
}

// as returns the flag that makes a command a user's.
func as(user string) string { return " --token-file " + user + ".token " }

// keyboard is a command of splay's on a terminal.
type keyboard struct {
	sh     shell
	cmd    *exec.Cmd
	master *os.File
	mu     sync.Mutex
	screen bytes.Buffer
}

func (sh shell) onTerminal(line string) *keyboard {
	sh.Helper()
	k := &keyboard{sh: sh, cmd: sh.command(sh.Context(), line), master: must(os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0))}
	sh.check(unix.IoctlSetPointerInt(int(k.master.Fd()), unix.TIOCSPTLCK, 0))
	terminal := must(os.OpenFile(fmt.Sprint("/dev/pts/", must(unix.IoctlGetUint32(int(k.master.Fd()), unix.TIOCGPTN))), os.O_RDWR|unix.O_NOCTTY, 0))
	defer terminal.Close()
	k.resize(30, 100)
	k.cmd.Stdin, k.cmd.Stdout, k.cmd.Stderr = terminal, terminal, terminal
	k.cmd.Env = append(k.cmd.Env, "TERM=xterm")
	sh.check(k.cmd.Start())
	go func() { _, _ = io.Copy(k, k.master) }()
	sh.Cleanup(func() {
		_ = k.cmd.Wait() // the test's context has killed it
		k.master.Close()
		if sh.Failed() {
			sh.Logf("splay %s showed %q", line, k.text())
		}
	})
	return k
}

func (k *keyboard) Write(data []byte) (int, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.screen.Write(data)
}

func (k *keyboard) text() string {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.screen.String()
}

func (k *keyboard) resize(rows, columns uint16) {
	k.sh.check(unix.IoctlSetWinsize(int(k.master.Fd()), unix.TIOCSWINSZ, &unix.Winsize{Row: rows, Col: columns}))
}

func (k *keyboard) press(keys string) { must(k.master.WriteString(keys)) }

func (k *keyboard) await(text string) {
	k.sh.Helper()
	k.sh.eventually(fmt.Sprintf("the terminal shows %q", text), func() bool { return strings.Contains(k.text(), text) })
}

// ask types a line until the terminal shows some text. A program that is starting may drop what was typed.
func (k *keyboard) ask(line, text string) {
	k.sh.Helper()
	k.sh.eventually(fmt.Sprintf("%s shows %q", line, text), func() bool {
		k.press(line + "\r")
		return strings.Contains(k.text(), text)
	})
}

func TestAShellKeepsItsTmuxThroughALostConnectionAndAnAgentsRestart(t *testing.T) {
	s := newSessionSite(t, "tmux")
	first := s.onTerminal("shell --gpus 1 --nodelist a --env SHELL=/bin/bash" + as("ada"))
	first.await("job 1 runs on a")
	first.ask("echo job=$SPLAY_JOB cards=$CUDA_VISIBLE_DEVICES $(stty size)", "job=1 cards=0 30 100")
	first.resize(40, 120)
	first.ask("stty size", "40 120")
	first.press("echo $((1+1))sleep; sleep 600\r")
	first.await("2sleep")
	first.ask("\x03echo $((2+2))interrupted", "4interrupted")
	first.press("tmux -S tmux.sock new-session 'kept=$((6*7)); echo in tmux $kept; export kept; exec sh'\r")
	first.await("in tmux 42")

	s.agents["a"].stop()
	first.await("go back in with `splay exec 1`")
	s.startAgent("a")
	s.refuses("exec 1"+as("bob"), "job 1 is not yours")
	second := s.onTerminal("exec 1 --timeout 1m" + as("ada") + "-- tmux -S tmux.sock attach")
	second.ask("echo still $kept", "still 42")
	s.run("cancel 1")
	s.refuses("wait 1", "cancelled")

	last := s.onTerminal("shell --gpus 4" + as("ada"))
	last.await("job 2 runs on")
	last.ask("wc -l <$SPLAY_HOSTFILE | sed s/$/hosts/", "2hosts")
	last.press("exit 7\r")
	s.run("wait 2")
	if exit, _ := errors.AsType[*exec.ExitError](last.cmd.Wait()); exit.ExitCode() != 7 {
		t.Errorf("splay shell ended with %v", exit)
	}
}

func TestAShellEndsOnceItIsIdleAndNotWhileItComputes(t *testing.T) {
	s := newSessionSite(t)
	output, _ := s.try("shell --idle 5s"+as("ada")+"-- bash -c", "while ((SECONDS < 8)); do :; done; echo computed; exec sleep 600")
	s.refuses("wait 1", "failed") // its sleep was cut short
	if log := s.run("logs 1"); !strings.Contains(output, "computed") || !strings.Contains(log, "it has been idle for 5s") {
		t.Errorf("the shell showed %q, and its log is %q", output, log)
	}
	s.onTerminal("shell --gpus 4 --idle 2s --env SHELL=/bin/sh" + as("ada")).await("job 2 runs on")
	s.run("wait 2")
	s.shows("logs 2", "it has been idle for 2s\n")
}

// identify prints all that a command shares with its task.
const identify = `id; umask; pwd; cat /proc/self/cgroup /proc/self/limits; readlink /proc/self/ns/mnt /proc/self/ns/ipc
grep -E '^(Cap|NoNewPrivs)' /proc/self/status; env | sort; echo end`

func TestExecEntersTheTaskOfItsOwnerAloneAndIsRecorded(t *testing.T) {
	s := newSessionSite(t)
	s.setSecret("TOKEN --user ada", "abc")
	s.run("submit --gpus 4 --mem 1G --secret TOKEN"+as("ada")+"-- sh -c", identify+"; exec sleep 600")
	for rank := range 2 {
		s.shows(fmt.Sprint("logs 1 --rank ", rank), "end\n")
		want := s.run(fmt.Sprint("logs 1 --rank ", rank))
		if got := s.run(fmt.Sprint("exec 1 --rank ", rank, as("ada"), "-- sh -c"), identify); got != want {
			t.Errorf("the task has\n%s\nand exec has\n%s", want, got)
		}
	}

	sent := make([]byte, 8<<20)
	_, _ = rand.Read(sent)
	var stdout, stderr bytes.Buffer
	cmd := s.command(t.Context(), "exec 1 --node b"+as("ada")+"-- sh -c", "cat; echo said >&2; exit 3")
	cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(sent), &stdout, &stderr
	if _ = cmd.Run(); cmd.ProcessState.ExitCode() != 3 || !bytes.Equal(stdout.Bytes(), sent) || stderr.String() != "said\n" {
		t.Errorf("%v, with %d bytes of output and the errors %q", cmd.ProcessState, stdout.Len(), &stderr)
	}
	if output := s.run("exec 1 --tty" + as("ada") + "-- seq 50000"); !strings.HasSuffix(output, "\n50000\r\n") {
		t.Errorf("a terminal's output ends with %q", output[max(len(output)-40, 0):])
	}

	s.refuses("exec 1"+as("bob")+"-- touch entered", "job 1 is not yours")
	s.refuses("exec 1 -- touch entered", "job 1 is not yours") // nor an operator's
	s.refuses("exec 1 --token-file enrol.token -- touch entered", "may not enter a job")
	s.refuses("exec 1 --rank 2"+as("ada"), "has ranks 0 to 1")
	s.refuses("exec 1 --node c"+as("ada"), `does not run on "c"`)
	s.refuses("exec 1"+as("ada")+"-- absent", `there is no program "absent"`)
	s.refuses("exec 1 --node a"+as("ada")+"-- env SPLAY_PEERS=@"+s.hookPrefix()+"-a.mpi ./program rsh b touch entered", "only a job with --mpi")
	if _, err := os.Stat(filepath.Join(s.dir, "entered")); err == nil {
		t.Error("a refused command ran")
	}
	s.shows("events --job 1", `ada entered job 1 on node b (the command "sh")`)
	s.run("cancel 1")
	s.refuses("wait 1", "cancelled")
	s.refuses("exec 1"+as("ada"), "job 1 is cancelled, and not running")
}

func TestASessionEndsWithItsToken(t *testing.T) {
	s := newSessionSite(t)
	s.run("submit --gpus 1" + as("ada") + "-- sleep 600")
	s.shows("exec 1"+as("ada")+"-- echo in", "in\n")
	enter := func(token string) *daemon {
		d := s.launch(s.command(t.Context(), "exec 1"+as(token)+"-- sh -c", "trap '' HUP; echo entered; exec sleep 60"+token[len(token)-1:]))
		s.eventually("the command runs", func() bool { return strings.Contains(d.output(), "entered") })
		return d
	}
	s.addUser("ada-1", "")
	revoked := enter("ada-1")
	s.addUser("ada-2", "--ttl 10s")
	expired := enter("ada-2")
	s.run("token revoke " + regexp.MustCompile(`"id": *"(\w+)"`).FindStringSubmatch(s.run("whoami -o json" + as("ada-1")))[1])
	for d, cause := range map[*daemon]string{revoked: "the token has been revoked", expired: "the token has expired"} {
		s.eventually(cause, func() bool { return strings.Contains(d.output(), cause) })
		if d.cmd.Wait() == nil {
			t.Error("splay exec succeeded")
		}
	}
	s.eventually("their commands are gone", func() bool { return !regexp.MustCompile(`sleep 60[12]`).MatchString(strings.Join(s.processes(), "\n")) })
	s.shows("describe 1", "running")
}

func TestExecEntersATasksImage(t *testing.T) {
	s := newImageSite(t, "a")
	defer s.endJobs()
	programs := s.registry.Programs("sh", "cat", "sleep", "id", "readlink", "grep", "env", "sort", "tty")
	s.registry.Push("train:1", imagetest.Image{Layers: []ocispec.Descriptor{programs, s.registry.Layer(imagetest.File("version", "first\n"))}})
	s.run("submit --gpus 1 --image "+s.registry.Host+"/train:1 -- sh -c", "echo made >/tmp/own; "+identify+"; exec sleep 600")
	s.shows("logs 1", "end\n")
	if got, want := s.run("exec 1 -- sh -c", identify), s.run("logs 1"); !strings.HasSuffix(want, got) {
		t.Errorf("the task has\n%s\nand exec has\n%s", want, got)
	}
	if got := s.run("exec 1 --tty -- sh -c", "tty; cat /version /tmp/own"); !strings.Contains(got, "/dev/pts/0\r\nfirst\r\nmade\r\n") {
		t.Errorf("a terminal in the image shows %q", got)
	}
}

func TestJupyterRunsACellThroughForwardForItsOwnerAlone(t *testing.T) {
	s := newSessionSite(t, "jupyter-server")
	port := freePort(t)
	s.run("submit --gpus 1 --nodelist a --env HOME=" + s.dir + " --env JUPYTER_TOKEN=secret" + as("ada") + fmt.Sprint("-- jupyter-server --port ", port))
	s.run("submit --gpus 1 --nodelist a" + as("bob") + "-- sleep 600")
	s.shows("logs 1", "is running at")
	forward := func(job int, user string) (*daemon, string) {
		d := s.start(fmt.Sprintf("forward %d 0:%d --timeout 1m%s", job, port, as(user)))
		s.eventually("it listens", func() bool { return strings.Contains(d.output(), "leads to") })
		return d, strings.Fields(d.output())[0]
	}
	request := func(method, url string) (string, error) {
		answer, err := http.DefaultClient.Do(must(http.NewRequestWithContext(t.Context(), method, url+"?token=secret", nil)))
		if err != nil {
			return "", err
		}
		defer answer.Body.Close()
		return string(must(io.ReadAll(answer.Body))), nil
	}

	_, address := forward(1, "ada")
	kernel := regexp.MustCompile(`"id": "([^"]+)"`).FindStringSubmatch(must(request(http.MethodPost, "http://"+address+"/api/kernels")))[1]
	socket, _, err := websocket.Dial(t.Context(), "ws://"+address+"/api/kernels/"+kernel+"/channels?token=secret", nil) //nolint:bodyclose // the library does
	s.check(err)
	defer socket.CloseNow() //nolint:errcheck // the test is over
	s.check(socket.Write(t.Context(), websocket.MessageText, []byte(`{"channel": "shell", "parent_header": {}, "metadata": {},
		"header": {"msg_id": "1", "msg_type": "execute_request", "session": "1", "version": "5.3"},
		"content": {"silent": false, "code": "import os; print(6 * 7, os.environ['SPLAY_JOB'])"}}`)))
	s.eventually("the cell has run", func() bool {
		var message struct{ Content struct{ Text string } }
		s.check(wsjson.Read(t.Context(), socket, &message))
		return strings.HasPrefix(message.Content.Text, "42 1")
	})
	if events := s.run("events --job 1"); strings.Count(events, fmt.Sprintf("ada entered job 1 on node a (port %d)", port)) != 1 {
		t.Error(events)
	}

	s.refuses(fmt.Sprint("forward 1 0:", port, as("bob")), "job 1 is not yours")
	s.shows("describe 2", "running")
	beside, address := forward(2, "bob")
	if page, err := request(http.MethodGet, "http://"+address+"/api/kernels"); err == nil {
		t.Errorf("a job on the same node led to %s", page)
	}
	s.eventually("it says why", func() bool { return strings.Contains(beside.output(), "no process of the task listens") })
}

// mpiFlags keep Open MPI to the loopback and off shared memory, since the nodes share one machine. Its
// daemons would also race to make the same temporary directory, so each is given its own.
func (s *sessionSite) mpiFlags() (flags string) {
	orted := filepath.Join(s.dir, "own-tmp")
	s.check(os.WriteFile(orted, []byte("#!/bin/sh\nTMPDIR=$(mktemp -d) exec orted \"$@\"\n"), 0o755))
	for _, setting := range []string{"btl=self,tcp", "btl_tcp_if_include=lo", "oob_tcp_if_include=lo", "pml=ob1", "orte_launch_agent=" + orted} {
		flags += " --env OMPI_MCA_" + setting
	}
	return flags + " --env TMPDIR=" + s.dir + " "
}

func TestMPIAllReducesAcrossNodesAndOutlivesTheDaemons(t *testing.T) {
	s := newSessionSite(t, "mpicc", "mpirun")
	if output, err := exec.Command("mpicc", "-o", filepath.Join(s.dir, "allreduce"), "testdata/allreduce.c").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	s.run("submit --gpus 4 --mpi" + s.mpiFlags() + as("ada") + "-- mpirun ./allreduce")
	s.eventually("all ranks have the sum", func() bool { return strings.Count(s.run("logs 1"), "before:") == 4 })
	s.refuses("exec 1 --rank 1"+as("bob")+"-- true", "job 1 is not yours")
	outsider := s.command(t.Context(), "rsh b true")
	outsider.Env = append(outsider.Env, "SPLAY_PEERS=@"+s.hookPrefix()+"-a.mpi")
	if outsider.Run() == nil {
		t.Error("a process outside the job started a command in it")
	}

	_ = s.controller.end(syscall.SIGKILL)
	s.controller = s.start("controller --config controller.yaml")
	for _, node := range []string{"a", "b"} {
		_ = s.agents[node].end(syscall.SIGKILL)
		s.startAgent(node)
	}
	s.write("go", "")
	s.run("wait 1")
	log := s.run("logs 1")
	for rank := range 4 {
		if want := fmt.Sprintf("after: rank %d of 4 in task %d has 6\n", rank, rank/2); !strings.Contains(log, want) {
			t.Errorf("no %q in the log", want)
		}
	}
}

func TestMPIRanksAreWarnedOnceAndAFailedLaunchFailsTheJob(t *testing.T) {
	s := newSessionSite(t, "mpirun")
	const rank = `trap 'sleep 1; echo saved; exit 0' USR1; echo begun; while :; do sleep 0.1; done`
	s.run("submit --gpus 4 --mpi --signal USR1@1m --grace 5m"+s.mpiFlags()+"-- mpirun sh -c", rank)
	s.eventually("all ranks have begun", func() bool { return strings.Count(s.run("logs 1"), "begun") == 4 })
	s.run("requeue 1")
	s.matches("describe 1", `Attempt:? +2`)
	if log := s.run("logs 1 --attempt 1"); strings.Count(log, "saved") != 4 {
		t.Error(log)
	}
	s.eventually("all ranks have begun again", func() bool { return strings.Count(s.run("logs 1"), "begun") == 4 })
	s.run("cancel 1")
	s.refuses("submit --wait --gpus 4 --mpi"+s.mpiFlags()+"--env OMPI_MCA_orte_launch_agent=/absent/orted -- mpirun true", "did not succeed")
	s.shows("logs 2", "exited with code 127")
}

func TestTopShowsEachRankAndNamesOneThatIsSilent(t *testing.T) {
	s := newSessionSite(t)
	s.run("submit --gpus 4" + as("ada") + "-- sleep 600")
	s.matches("top 1"+as("ada"), `(?:\n[01] +[ab] +[01] +[\d.]+ k?W +[\d.]+ k?W +- +- *){4}\n$`)
	s.matches("top 1 --from-rank 1 --limit 1", `MEMORY *\n1 .*\n1 .*\n1 of 2 ranks`)
	s.agents["b"].stop()
	s.matches("top 1", `b +- +- +- +- +its node does not answer`)
	s.startAgent("b")
	s.run("cancel 1")
	s.shows("top 1", "the job is not running")
}

func TestEveryControllerRelaysASessionUntilItLosesTheMajority(t *testing.T) {
	sh := newShell(t)
	addresses, flags := sh.prepareControllers()
	sh.run("controller found --swing 1MW --cap 20kW" + flags(1))
	controllers := []*daemon{sh.start("controller" + flags(1)), sh.start("controller" + flags(2)), sh.start("controller" + flags(3))}
	sh.shows("status", "20 kW")
	sh.write("enrol.token", regexp.MustCompile(`splay1\.\S+`).FindString(sh.run("token create nodes --role enrol")))
	sh.configureNode(addresses[0], "a", "simulate: true, hardware: {gpus: 1}")
	sh.start("agent --config a.yaml")
	sh.shows("nodes", "ready")
	sh.run("submit --gpus 1 -- sh -c", "until [ -e end ]; do sleep 0.1; done")
	defer sh.write("end", "")
	sh.shows("exec 1 -- echo in", "in\n")
	var sessions []*daemon
	for _, address := range addresses {
		// This outlasts the time for which a controller may be out of touch.
		cmd := sh.command(t.Context(), "exec 1 --timeout 1m --controllers "+address+" -- sh -c", "sleep 11; echo alive; exec sleep 600")
		sessions = append(sessions, sh.launch(cmd))
	}
	for _, session := range sessions {
		sh.eventually("the session lasts", func() bool { return session.output() == "alive\n" })
	}
	controllers[0].stop()
	controllers[1].stop()
	sh.eventually("the last session ends", func() bool { return strings.Contains(sessions[2].output(), "cannot tell that your token still stands") })
	sh.refuses("exec 1 --timeout 2s --controllers "+addresses[2]+" -- true", "majority")
}

func TestAnMPIJobStartsACommandOnAnotherNodeFromItsImage(t *testing.T) {
	s := newImageSite(t, "a", "b")
	program := filepath.Join(s.dir, "program")
	s.check(exec.Command("cp", must(os.Executable()), program).Run())
	for _, node := range []string{"a", "b"} { // The job's account must be able to reach the agent's program.
		s.agents[node].stop()
		cmd := s.command(context.Background(), "agent --config "+node+".yaml")
		cmd.Path = program
		s.launch(cmd)
	}
	name, _ := s.push("train:1", "first")
	reachesBothNodes := func(job int, image string) {
		s.run("submit --wait --gpus 2 --mpi --image "+image+" -- sh -c",
			`while read node slots; do $OMPI_MCA_plm_rsh_agent $node 'echo $NODE_RANK has $(cat /version)' || exit; done <$SPLAY_HOSTFILE`)
		for rank := range 2 {
			s.shows(fmt.Sprint("logs ", job, " --rank ", rank), fmt.Sprint(rank, " has first\n"))
		}
	}
	reachesBothNodes(1, name)
	if err := exec.Command("sh", "-c", `command -v busybox && ! ldd "$(command -v busybox)"`).Run(); err != nil {
		t.Skip("its second image needs a static busybox")
	}
	// This image has no C library.
	busybox := imagetest.File("bin/busybox", string(must(os.ReadFile(must(exec.LookPath("busybox"))))))
	bare := []imagetest.Entry{busybox, imagetest.File("version", "first")}
	for _, program := range []string{"sh", "sleep", "cat"} {
		bare = append(bare, imagetest.Symlink("bin/"+program, "busybox"))
	}
	s.registry.Push("bare:1", imagetest.Image{Layers: []ocispec.Descriptor{s.registry.Layer(bare...)}})
	reachesBothNodes(2, s.registry.Host+"/bare:1")
}
