package e2e

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"splay/internal/base/auth"
	"splay/internal/daemon/peer"
	"splay/internal/lab/freeze"
)

// rotatingSite has three controllers and two allocators, each with its own copy of the key.
type rotatingSite struct {
	*mixedSite // for its meter
	lines      map[string]string
	third      string // controller 3's address
}

var keyHolders = []string{"c1", "c2", "c3", "a101", "a102"}

func newRotatingSite(t *testing.T, nodes int) *rotatingSite {
	s := &rotatingSite{&mixedSite{shell: newShell(t), running: map[string]*daemon{}, latestLog: map[int]string{}, freezes: freeze.Watch(t.Context())}, map[string]string{}, ""}
	addresses, _ := s.prepareControllers()
	s.third = addresses[2]
	peers := fmt.Sprintf("{1: %q, 2: %q, 3: %q}", addresses[0], addresses[1], addresses[2])
	s.hand(keyHolders...)
	for i, address := range addresses {
		name := keyHolders[i]
		s.write(name+".yaml", fmt.Sprintf("{id: %d, data_dir: %s, credentials: %[2]s.keys, listen: %q, peers: %s}", i+1, name, address, peers))
		if s.lines[name] = "controller --config " + name + ".yaml"; i == 0 {
			s.run(fmt.Sprintf("controller found --swing auto --cap %dkW --config c1.yaml", 12*nodes))
			s.write("splay/"+auth.TokenFile, s.read("c1/"+auth.TokenFile))
		}
		s.boot(name)
	}
	for _, name := range keyHolders[3:] {
		address := fmt.Sprint("127.0.0.1:", freePort(t))
		s.write(name+".yaml", fmt.Sprintf("{id: %s, credentials: %s.keys, listen: %q, controllers: %s}", name[1:], name, address, peers))
		s.lines[name] = "allocator --config " + name + ".yaml"
		s.boot(name)
		s.run("allocators add", name[1:], address)
	}
	s.issue("enrol.token", "nodes --role enrol")
	for node := 1; node <= nodes; node++ {
		name := fmt.Sprint("n", node)
		s.write(name+".yaml", fmt.Sprintf(`{controllers: [%q], ca_file: splay/ca.pem, token_file: enrol.token, name: %s, data_dir: %[2]s, feeder: %d,
listen: "127.0.0.1:%d", advertise: "127.0.0.1:%[4]d", hook: "@%s-%[2]s", same_user: true, simulate: true, grant_log: %[2]s.grants}`,
			addresses[0], name, node%4, freePort(t), filepath.Base(filepath.Dir(s.dir))))
		s.lines[name] = "agent --config " + name + ".yaml"
		s.boot(name)
	}
	s.eventually("every controller votes", func() bool {
		list := s.run("controllers")
		return strings.Count(list, "follower") == 2 && !strings.Contains(list, "learner")
	})
	s.eventually("every node is ready", func() bool { return strings.Count(s.run("nodes"), "ready") == nodes })
	return s
}

func (s *rotatingSite) boot(name string) { s.running[name] = s.start(s.lines[name]) }

// hand copies the operator's key file to some of its holders.
func (s *rotatingSite) hand(holders ...string) {
	for _, name := range holders {
		s.write(filepath.Join(name+".keys", auth.KeyFile), s.read("splay/"+auth.KeyFile))
	}
}

// issue writes a new token to a file.
func (s *rotatingSite) issue(file, arguments string) {
	s.write(file, regexp.MustCompile(`splay1\.\S+`).FindString(s.run("token create "+arguments)))
}

func (s *rotatingSite) refuses(line, why string) {
	s.Helper()
	if output, code := s.try(line); code == 0 || !strings.Contains(output, why) {
		s.Errorf("splay %s: exit code %d, want %q in:\n%s", line, code, why, output)
	}
}

// callFromPython requires that the Python client is served with the operator's files as they are now, if Python is installed.
func (s *rotatingSite) callFromPython() {
	s.Helper()
	script := exec.CommandContext(s.Context(), "python3", "-B", "-c", "import splay; splay.Client(timeout=60).get_site()")
	script.Dir = s.dir
	script.Env = append(os.Environ(), "PYTHONPATH="+must(filepath.Abs("../../python")), "SPLAY_CONTROLLERS="+s.third,
		"SPLAY_CA_FILE=splay/ca.pem", "SPLAY_TOKEN_FILE=splay/operator.token")
	if output, err := script.CombinedOutput(); err != nil && !errors.Is(err, exec.ErrNotFound) {
		s.Errorf("the Python client: %v\n%s", err, output)
	}
}

// TestAnOperatorRotatesTheKey follows docs/tasks/rotate-key.md, with a controller, an allocator and two nodes down for some of it.
// With -hitless it has more nodes and a load, takes each step slowly, and requires that no lease lapses.
func TestAnOperatorRotatesTheKey(t *testing.T) {
	nodes, pause := 3, time.Duration(0)
	if *hitless {
		nodes, pause = 24, 2*time.Second
	}
	s := newRotatingSite(t, nodes)
	s.issue("ada.token", "ada")
	s.write("first.pem", s.read("splay/ca.pem"))
	s.write("first.keys/"+auth.KeyFile, s.read("splay/"+auth.KeyFile))
	s.write("first.token", s.read("splay/operator.token"))
	for _, name := range []string{"n1", "n2"} {
		s.run("drain --reason away", name)
	}
	lasting := strings.TrimSpace(s.run("submit --gpus 1 --parsable -- sh -c", "echo begun; until [ -e end ]; do sleep 0.1; done"))
	t.Cleanup(func() { s.write("end", "") })
	s.shows("logs "+lasting, "begun")
	s.run("backup before")
	for _, name := range []string{"c3", "a102", "n1", "n2"} {
		s.running[name].stop()
	}
	if *hitless {
		defer s.countLapses(nodes)()
	}
	handOut := func(holders ...string) {
		for _, name := range holders {
			s.hand(name)
			time.Sleep(pause)
		}
	}

	s.shows("key", "controller 3 is silent, and allocator 102 is silent.")
	s.refuses("key use splay", "its next step is `splay key add`")
	s.refuses("key add splay", "controller 3 is silent")
	s.run("key add splay --force")
	s.refuses("key use splay", "controller 1 has another key file")
	handOut("c1", "a101", "c2")
	s.shows("key", "Wait before `splay key use`: controller 3 is silent, and allocator 102 is silent.")
	s.run("key use splay --force")
	handOut("c2", "a101", "c1")
	s.shows("events --kind controller", "controller 1 took up a new key file: keys from 1 to 2")
	s.shows("key", "Nodes with an old key (2): n1 n2\n")

	// Those that come back two steps behind are left out until they get the file.
	s.boot("c3")
	s.boot("a102")
	s.boot("n1")
	s.shows("key", "Nodes with an old key (1): n2\n")
	s.shows("whoami --timeout 1s --controllers "+s.third, "does not know the token's key")
	time.Sleep(pause)
	handOut("c3", "a102")
	s.run("submit --gpus 1 --wait --ca-file first.pem --token-file ada.token -- true")
	s.issue("ada.new", "ada")
	s.shows("key", "`splay key drop`: the old key still serves 1 of the nodes, and it signed 2 of the valid tokens.")
	stream := s.streamOfFirstKey()
	s.callFromPython()
	s.run("key drop splay --force")
	s.callFromPython() // which now trusts only the new authority, while the controllers still hold both keys
	handOut("a101", "c3", "c1", "a102", "c2")
	s.shows("key", "No other is accepted.")
	s.callFromPython()

	s.run("submit --gpus 1 --wait --token-file ada.new -- true")
	s.refuses("whoami --token-file ada.token", "older than the cluster's key")
	s.refuses("whoami --token-file first.token", "older than the cluster's key")
	s.shows("whoami --ca-file first.pem --timeout 1s", "older than the cluster's key")
	s.shows("logs "+lasting, "begun")
	_ = stream.SetReadDeadline(time.Now().Add(patience / 2))
	if _, err := stream.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("a stream outlived the key that opened it")
	}
	s.boot("n2")
	s.eventually("the old credential gets no lease", func() bool {
		return strings.Contains(s.running["c1"].output()+s.running["c2"].output(), "wrong key")
	})
	s.running["n2"].stop()
	s.issue("enrol.token", "nodes --role enrol")
	s.run("agent renew --config n2.yaml")
	s.boot("n2")
	s.eventually("every node is heard, and has the new key", func() bool {
		return !strings.Contains(s.run("nodes"), "silent") && !strings.Contains(s.run("key"), "Nodes with")
	})
	if *hitless {
		return
	}

	// The job's next agent still finds it.
	s.running["n3"].stop()
	s.boot("n3")
	s.write("end", "")
	s.run("wait", lasting)

	// A backup from before the rotation is restored with the new key, and a later one not with the old.
	s.run("backup after")
	s.write("first.yaml", strings.Replace(s.read("c1.yaml"), "c1.keys", "first.keys", 1))
	s.running["c1"].stop()
	s.refuses("controller --config first.yaml", "it has a key that has been dropped") // nor does a restart bring the old one back
	s.boot("c1")
	for _, name := range keyHolders[:3] {
		_ = s.running[name].end(syscall.SIGKILL)
		if err := os.RemoveAll(filepath.Join(s.dir, name)); err != nil {
			t.Fatal(err)
		}
	}
	s.refuses("controller restore after --config first.yaml", "has been rotated")
	s.run("controller restore before --config c1.yaml")
	for _, name := range keyHolders[:3] {
		s.boot(name)
	}
	s.eventually("every node is heard again", func() bool {
		output, code := s.try("nodes")
		return code == 0 && strings.Contains(output, "ready") && !strings.Contains(output, "silent")
	})
}

// streamOfFirstKey connects to a controller as another controller would that has only the first key.
func (s *rotatingSite) streamOfFirstKey() net.Conn {
	first, err := auth.Load(filepath.Join(s.dir, "first.keys"))
	if err != nil {
		s.Fatal(err)
	}
	identity, err := first.Controller(9)
	if err != nil {
		s.Fatal(err)
	}
	config := identity.PeerClient()
	config.NextProtos = []string{peer.Protocol}
	conn, err := tls.Dial("tcp", s.third, config)
	if err != nil {
		s.Fatal(err)
	}
	s.Cleanup(func() { _ = conn.Close() })
	return conn
}

// countLapses puts the nodes that stay up under load. What it returns requires that none of their leases has lapsed since.
func (s *rotatingSite) countLapses(nodes int) (judge func()) {
	s.run("swing set 1MW") // so that the jobs start at once
	for node := 3; node <= nodes; node++ {
		s.run("submit --gpus 6 --work 1h --period 1s")
		s.latestLog[node] = fmt.Sprint("n", node, ".grants")
		s.grantLogs = append(s.grantLogs, s.latestLog[node])
	}
	s.shows("status", " 0 queued")
	stop, stopped := make(chan struct{}), make(chan int)
	go func() {
		for jobs := 0; ; jobs++ {
			select {
			case <-stop:
				stopped <- jobs
				return
			case <-time.After(100 * time.Millisecond):
			}
			if output, code := s.try("submit --gpus 1 -- true"); code != 0 {
				s.Errorf("a submission failed: %s", output)
			}
		}
	}()
	renewals := func() (n int) {
		for _, log := range s.grantLogs {
			n += len(s.grantsIn(log))
		}
		return n
	}
	before, _, _ := s.meter()
	first, began := renewals(), time.Now()
	return func() {
		close(stop)
		jobs := <-stopped
		lapsed, watts, _ := s.meter()
		s.Logf("%v: %d submissions, %d renewals, %d lapses; %d W granted above the floors", time.Since(began), jobs, renewals()-first, lapsed-before, watts)
		if lapsed > before {
			s.Error("the rotation cost leases")
		}
	}
}
