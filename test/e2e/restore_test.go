package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

// TestOneBackupRestoredTwice has each restored cluster enrol a node and run a job. The
// second cluster knows nothing of the first's, and must not take them for its own.
func TestOneBackupRestoredTwice(t *testing.T) {
	sh := newShell(t)
	addresses, flags := sh.prepareControllers()
	var controllers []*daemon
	found := func(how string) {
		for i, controller := range controllers {
			controller.stop()
			if err := os.RemoveAll(filepath.Join(sh.dir, fmt.Sprint("c", i+1))); err != nil {
				t.Fatal(err)
			}
		}
		sh.run("controller " + how + flags(1))
		controllers = []*daemon{sh.start("controller" + flags(1)), sh.start("controller" + flags(2)), sh.start("controller" + flags(3))}
		sh.run("cap confirm 50kW --force --nodes none") // a forgotten node is left running
		sh.run("release --force")
	}
	startAgent := func(name string) *daemon {
		sh.write(name+".yaml", fmt.Sprintf(`{controllers: ["%s"], ca_file: splay/ca.pem, token_file: enrol.token, name: %s, data_dir: %[2]s,
listen: "127.0.0.1:%d", hook: "@%s%[2]s", same_user: true, simulate: true}`, addresses[0], name, freePort(t), filepath.Base(filepath.Dir(sh.dir))))
		return sh.start("agent --config " + name + ".yaml")
	}
	runJob := func(word string) {
		id := strings.TrimSpace(sh.run("submit --gpus 1 --parsable -- echo " + word))
		if sh.run("wait " + id); sh.run("logs "+id) != word+"\n" {
			t.Errorf("job %s is done, and never said %q", id, word)
		}
	}

	found("found --swing auto --cap 50kW")
	sh.write("enrol.token", regexp.MustCompile(`splay1\.\S+`).FindString(sh.run("token create nodes --role enrol")))
	startAgent("kept")
	sh.shows("grants --strict kept", " kW")
	sh.run("backup saved")

	found("restore saved")
	runJob("first")
	forgotten := startAgent("forgotten")
	sh.shows("grants --strict forgotten", " kW")

	found("restore saved")
	runJob("second")
	latest := startAgent("latest")
	sh.shows("grants --strict latest", " kW")
	latest.stop()
	_ = forgotten.end(syscall.SIGTERM) // It now starts later than the node whose number it has.
	startAgent("forgotten")
	time.Sleep(time.Second)
	if output, code := sh.try("grants --strict --timeout 1s latest"); code == 0 {
		t.Errorf("the forgotten node confirms a grant for one that is stopped:\n%s", output)
	}

	var record struct{ Credential struct{ Token string } }
	text, _ := os.ReadFile(filepath.Join(sh.dir, "forgotten", "node.json"))
	if err := json.Unmarshal(text, &record); err != nil || record.Credential.Token == "" {
		t.Fatalf("the forgotten node has no token: %v", err)
	}
	sh.write("forgotten.token", record.Credential.Token)
	if output, code := sh.try("whoami --token-file forgotten.token"); code != 1 {
		t.Errorf("the forgotten node's token: exit code %d\n%s", code, output)
	}
}

// single is a site of one controller, with nodes of 8 simulated accelerators.
type single struct {
	shell

	address    string
	controller *daemon
}

func newSingle(t *testing.T) *single {
	s := &single{shell: newShell(t), address: fmt.Sprint("127.0.0.1:", freePort(t))}
	s.run("init splay --controllers " + s.address)
	s.write("c.yaml", fmt.Sprintf("{id: 1, listen: %q, data_dir: c, credentials: splay, peers: {1: %[1]q}}", s.address))
	s.found("found --swing auto --cap 50kW")
	return s
}

// wipe stops the controller and deletes its disk.
func (s *single) wipe() {
	if s.controller != nil {
		s.controller.stop()
		s.controller = nil
	}
	if err := os.RemoveAll(filepath.Join(s.dir, "c")); err != nil {
		s.Fatal(err)
	}
}

func (s *single) found(how string) {
	s.wipe()
	s.run("controller " + how + " --config c.yaml")
	s.controller = s.start("controller --config c.yaml")
}

func (s *single) token(name, role string) {
	s.write(name+".token", regexp.MustCompile(`splay1\.\S+`).FindString(s.run("token create "+name+" --role "+role)))
}

func (s *single) agent(name string, settings ...string) *daemon {
	s.write(name+".yaml", fmt.Sprintf(`{controllers: ["%s"], ca_file: splay/ca.pem, token_file: enrol.token, name: %s, data_dir: %[2]s,
listen: "127.0.0.1:%d", hook: "@%s%[2]s", same_user: true, simulate: true, %[5]s}`,
		s.address, name, freePort(s.T), filepath.Base(filepath.Dir(s.dir)), strings.Join(settings, ", ")))
	return s.start("agent --config " + name + ".yaml")
}

// refuses runs a command that must fail, and say why.
func (sh shell) refuses(line, why string) {
	sh.Helper()
	if output, code := sh.try(line); code == 0 || !strings.Contains(output, why) {
		sh.Errorf("splay %s: exit code %d, want a refusal with %q in\n%s", line, code, why, output)
	}
}

// After the backup the cap is cut, a job is cancelled and a token is issued. The restore forgets all three.
func TestARestoreUndoesNothingBehindTheOperatorsBack(t *testing.T) {
	s := newSingle(t)
	s.token("enrol", "enrol")
	s.agent("n")
	s.shows("nodes", "ready")
	s.run("submit --gpus 4 --work 1h")
	s.shows("describe 1", "running")
	s.run("drain n --reason test")
	s.run("submit --gpus 1 -- true")
	s.run("backup saved")
	s.run("cancel 2")
	s.run("cap set 30kW")
	s.token("later", "operator")

	s.wipe()
	s.run("init other")
	s.write("other.yaml", fmt.Sprintf("{id: 1, data_dir: c, credentials: other, peers: {1: %q}}", s.address))
	s.refuses("controller restore saved --config other.yaml", "key")
	s.run("controller restore saved --config c.yaml")
	s.refuses("controller --config other.yaml", "key")
	s.controller = s.start("controller --config c.yaml")

	s.refuses("whoami --token-file later.token", "not on record")
	s.run("drain n --undo")
	s.shows("nodes", "ready")
	leased := func() bool {
		var list struct {
			Grants []struct {
				Watts float64 `json:"watts"`
				Floor float64 `json:"floor_w"`
			} `json:"grants"`
		}
		if err := json.Unmarshal([]byte(s.run("grants --strict -o json")), &list); err != nil {
			t.Fatal(err)
		}
		return list.Grants[0].Watts > list.Grants[0].Floor
	}
	if time.Sleep(2 * time.Second); leased() {
		t.Error("the node left its floor under a cap that nobody had confirmed")
	}
	s.shows("status", "splay cap confirm")
	s.refuses("cap confirm 30kW", "50 kW")
	s.ordersUnconfirmed("30kW")
	s.run("cap confirm 30kW --nodes none")
	s.eventually("the node leaves its floor", leased)

	s.shows("describe 2", "splay release")
	s.run("cancel 2")
	s.run("release")
	s.run("submit --gpus 1 --wait -- true")
	if output := s.run("describe 2"); strings.Contains(output, "attempt 1") {
		t.Errorf("the cancelled job ran:\n%s", output)
	}
}

func TestAHeldQueueKillsNoJobThatMustHearFromTheControllers(t *testing.T) {
	s := newSingle(t)
	s.token("enrol", "enrol")
	s.agent("n")
	s.shows("nodes", "ready")
	s.write("job.yaml", "{gpus: 1, requeue_after: 16s, grace: 30m, dir: /, command: 'trap \"\" TERM; echo up; sleep 10; echo alive; sleep 600'}")
	s.run("submit job.yaml")
	s.shows("logs 1", "up")
	s.run("backup saved")
	s.found("restore saved")
	s.shows("logs 1", "alive")

	s.run("cancel 1")
	s.shows("describe 1", "stopping")
	s.run("cancel --now --user admin")
	s.shows("jobs --state cancelled", "job")
}

func TestASecondFoundingWithOneKeyHeedsNothingOfTheFirst(t *testing.T) {
	s := newSingle(t)
	s.token("enrol", "enrol")
	s.token("old", "operator")
	old := s.agent("old")
	s.shows("nodes", "ready")
	old.stop()

	s.found("found --swing auto --cap 50kW")
	s.refuses("whoami --token-file old.token", "not on record")
	s.token("enrol", "enrol")
	namesake := s.agent("new") // which is node 1, as the old one was
	s.shows("nodes", "ready")
	namesake.stop()
	old = s.agent("old")
	s.eventually("the old node is told why it is refused", func() bool { return strings.Contains(old.output(), "earlier cluster") })
	s.refuses("grants --strict --timeout 1s new", "")
}

// The attempt that is being followed began after the backup, so the restored cluster passes over it.
func TestAFollowerOfALogGetsTheWholeOfTheAttemptAfterARestore(t *testing.T) {
	s := newSingle(t)
	s.token("enrol", "enrol")
	s.token("ada", "user")
	s.agent("n")
	s.shows("nodes", "ready")
	s.run("drain n --reason later")
	s.run("submit --token-file ada.token --gpus 1 -- sh -c", `echo "this is attempt $SPLAY_ATTEMPT"; [ "$SPLAY_ATTEMPT" != 1 ] || exec sleep 600`)
	s.run("backup saved")
	s.run("drain n --undo")
	follower := s.start("logs --follow 1 --token-file ada.token")
	s.eventually("the first attempt is followed", func() bool { return strings.Contains(follower.output(), "this is attempt 1\n") })

	s.found("restore saved")
	s.eventually("the cap is confirmed", func() bool { _, code := s.try("cap confirm 50kW --nodes n"); return code == 0 })
	s.run("drain n --undo")
	s.eventually("the queue is released", func() bool { _, code := s.try("release"); return code == 0 })

	whole := regexp.MustCompile(`a restore has passed over the rest of attempt 1(?s:.*)this is attempt \d{4,}\n`)
	if err := follower.cmd.Wait(); err != nil || !whole.MatchString(follower.output()) {
		t.Errorf("it ends with %v, after:\n%s", err, follower.output())
	}
}
