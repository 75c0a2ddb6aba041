package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

// five holds the configurations of five controllers. The first founders of them found a
// cluster, and are the others' peers.
type five struct {
	shell

	addresses []string
	running   map[int]*daemon
}

func newFive(t *testing.T, founders int) *five {
	f := &five{shell: newShell(t), running: map[int]*daemon{}}
	for range 5 {
		f.addresses = append(f.addresses, fmt.Sprint("127.0.0.1:", freePort(t)))
	}
	f.run("init splay --controllers " + strings.Join(f.addresses, ","))
	for id := 1; id <= 5; id++ {
		text := fmt.Sprintf("id: %d\nlisten: %s\ndata_dir: c%[1]d\ncredentials: splay\npeers:\n", id, f.addresses[id-1])
		for i, address := range f.addresses {
			if i < founders || i+1 == id {
				text += fmt.Sprintf("  %d: %s\n", i+1, address)
			}
		}
		f.write(fmt.Sprint("c", id, ".yaml"), text)
	}
	f.run("controller found --swing auto --cap 50kW --config c1.yaml")
	for id := 1; id <= founders; id++ {
		f.boot(id)
	}
	f.run("tokens create first")
	return f
}

func (f *five) boot(ids ...int) {
	for _, id := range ids {
		f.running[id] = f.start(fmt.Sprint("controller --config c", id, ".yaml"))
	}
}

func (f *five) kill(ids ...int) {
	for _, id := range ids {
		_ = f.running[id].end(syscall.SIGKILL) // which is reported as an error
	}
}

func (f *five) awaitVoters(count int) {
	f.eventually("all have caught up", func() bool {
		output, _ := f.try("controllers")
		return strings.Count(output, "follower") == count-1 && !strings.Contains(output, " has ") && !strings.Contains(output, "does not")
	})
}

// copyDir replaces one directory with a copy of another.
func (f *five) copyDir(to, from string) {
	to, from = filepath.Join(f.dir, to), filepath.Join(f.dir, from)
	if err := errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(from))); err != nil {
		f.Fatal(err)
	}
}

func TestOneCommandEndsTheWaitAfterAPowerCutThatLeavesOneDown(t *testing.T) {
	const command = "splay controllers trust-disk"
	f := newFive(t, 5)
	f.awaitVoters(5)
	f.run("cap set 40kW")
	f.kill(1, 2, 3, 4, 5)
	f.boot(1, 2)
	f.shows("controllers trust-disk", "no majority")
	f.boot(3, 4)
	f.shows("status --timeout 3s", command)
	f.eventually("the log names the command", func() bool { return strings.Contains(f.running[4].output(), command) })
	f.shows("controllers trust-disk", "controllers [1 2 3 4] go on without [5]")
	f.shows("status --strict", "40 kW")
	f.shows("events", "admin vouched for the disk of controller")
}

func TestTrustIsGivenThroughTheOldMachineOfAMovedController(t *testing.T) {
	f := newFive(t, 3)
	f.awaitVoters(3)
	f.write("c4.yaml", fmt.Sprintf("{id: 1, listen: %q, data_dir: c4, credentials: splay, peers: {1: %[1]q, 2: %q, 3: %q}}", f.addresses[3], f.addresses[1], f.addresses[2]))
	f.run("controllers add 1 " + f.addresses[3])
	f.boot(4)
	// Controller 1 founded the cluster in seat 1, and keeps that seat until it has arrived.
	reseated := regexp.MustCompile(`membership .*voters="\[1 2 3\]".* seats="\[([2-9]|\d\d+) `)
	f.eventually("it votes in a new seat", func() bool { return reseated.MatchString(f.running[4].output()) })
	f.run("cap set 40kW --controllers " + f.addresses[3])
	f.kill(1, 2, 3, 4)
	f.boot(1, 2, 4)
	f.shows("controllers trust-disk --controllers "+f.addresses[0], "controllers [1 2] go on without [3]")
	f.shows("status --strict --controllers "+f.addresses[3], "40 kW")
}

func TestTrustInTheOneDiskThatIsLeftEndsTheWaitOfAnEmptyOne(t *testing.T) {
	for name, restarts := range map[string][]int{"it has run on": nil, "it has restarted": {1}} {
		t.Run(name, func(t *testing.T) {
			f := newFive(t, 3)
			f.awaitVoters(3)
			f.kill(append(restarts, 2, 3)...)
			if err := os.RemoveAll(filepath.Join(f.dir, "c2")); err != nil {
				t.Fatal(err)
			}
			f.boot(append(restarts, 2)...)
			f.shows("controllers --stale --controllers "+f.addresses[0], "has an empty disk, and waits to hear from a leader or from controllers [3]")
			f.shows("controllers trust-disk", "give its ID")
			f.shows("controllers trust-disk 1"+f.recovering(), "controllers [2] copy it")
			f.shows("status --strict", "50 kW")
		})
	}
}

// Controller 1 cannot know that the token was not revoked by the other two.
func TestAnOperatorsOwnTokenTrustsNoEmptyDiskAndIsToldWhichDoes(t *testing.T) {
	f := newFive(t, 3)
	f.awaitVoters(3)
	f.write("olga.token", regexp.MustCompile(`splay1\.\S+`).FindString(f.run("tokens create olga --role operator")))
	const own = " --token-file olga.token"
	f.shows("status --stale --controllers "+f.addresses[0]+own, "50 kW")
	f.kill(2, 3)
	if err := os.RemoveAll(filepath.Join(f.dir, "c2")); err != nil {
		t.Fatal(err)
	}
	f.boot(2)
	f.shows("controllers --stale --controllers "+f.addresses[0], "has an empty disk, and waits to hear from a leader or from controllers [3]")
	f.shows("controllers trust-disk 2 --timeout 3s --controllers "+f.addresses[1]+own, "has no record of this token")
	f.shows("controllers trust-disk"+own, "give its ID")
	for _, id := range []string{"2", "1"} {
		if output, code := f.try("controllers trust-disk " + id + " --controllers " + f.addresses[0] + own); code == 0 || !strings.Contains(output, "splay recover-token") {
			t.Fatalf("trust-disk %s exits with %d: %s", id, code, output)
		}
	}
	f.shows("controllers trust-disk 1"+f.recovering(), "controllers [2] copy it")
	f.shows("status --strict"+own, "50 kW")
}

func TestARevokedFirstTokenTrustsNoEmptyDisk(t *testing.T) {
	f := newFive(t, 3)
	f.awaitVoters(3)
	f.write("olga.token", regexp.MustCompile(`splay1\.\S+`).FindString(f.run("tokens create olga --role operator")))
	f.run("tokens revoke founder --token-file olga.token")
	f.shows("whoami --controllers "+f.addresses[0], "has been revoked")
	f.kill(2, 3)
	if err := os.RemoveAll(filepath.Join(f.dir, "c2")); err != nil {
		t.Fatal(err)
	}
	f.boot(2)
	empty := " --timeout 3s --controllers " + f.addresses[1]
	const waits = "has an empty disk, and waits to hear from a leader or from controllers [3]"
	f.shows("controllers --stale"+empty, waits)
	f.shows("controllers trust-disk 2"+empty, "has been revoked")
	f.kill(1)
	f.shows("controllers trust-disk 2"+empty, "too few controllers with a log answer")
	f.shows("controllers --stale"+empty, waits)
}

func TestARevocationJustBeforeAPowerCutIsKnownWithoutAMajority(t *testing.T) {
	f := newFive(t, 3)
	f.awaitVoters(3)
	f.run("tokens revoke founder")
	f.kill(1, 2, 3)
	f.boot(1)
	f.boot(2)
	// Neither can commit without trust, which is refused if either of them knows.
	f.eventually("one of the two knows of the revocation", func() bool {
		first, _ := f.try("controllers --stale --timeout 2s --controllers " + f.addresses[0])
		second, _ := f.try("controllers --stale --timeout 2s --controllers " + f.addresses[1])
		return strings.Contains(first+second, "has been revoked")
	})
}

func TestARevocationThatOnlySilentControllersHoldStopsTrust(t *testing.T) {
	f := newFive(t, 3)
	f.awaitVoters(3)
	f.kill(1)
	f.write("olga.token", regexp.MustCompile(`splay1\.\S+`).FindString(f.run("tokens create olga --role operator")))
	f.run("tokens revoke founder --token-file olga.token")
	f.kill(2, 3)
	if err := os.RemoveAll(filepath.Join(f.dir, "c2")); err != nil {
		t.Fatal(err)
	}
	f.boot(1)
	f.boot(2)
	f.shows("controllers --stale --controllers "+f.addresses[0], "has an empty disk, and waits to hear from a leader or from controllers [3]")
	output, code := f.try("controllers trust-disk 1 --controllers " + f.addresses[0])
	if code == 0 || !strings.Contains(output, "splay recover-token") {
		t.Errorf("a revoked operator.token is answered: %s", output)
	}
}

// The disks that answer may have been rolled back to before a revocation, and nothing would show it.
func TestNoTokenAloneTrustsADiskWhileAControllerIsSilent(t *testing.T) {
	f := newFive(t, 3)
	f.awaitVoters(3)
	f.kill(1, 2, 3)
	f.boot(1, 2)
	if err := os.Link(filepath.Join(f.dir, "splay", "ca.pem"), filepath.Join(f.dir, "apart.pem")); err != nil {
		t.Fatal(err)
	}
	f.shows("controllers trust-disk --ca-file apart.pem", "takes the cluster's key")
	f.shows("controllers trust-disk", "go on without [3]")
}

// recovering returns the flag for a token from recover-token.
func (f *five) recovering() string {
	f.write("recovery.token", f.run("recover-token splay"))
	return " --token-file recovery.token"
}

func TestTrustIsGivenThroughAControllerWithAnEmptyDisk(t *testing.T) {
	f := newFive(t, 5)
	f.awaitVoters(5)
	f.kill(1, 2, 3, 4, 5)
	if err := os.RemoveAll(filepath.Join(f.dir, "c4")); err != nil {
		t.Fatal(err)
	}
	f.boot(1, 2, 3, 4)
	f.shows("controllers trust-disk --controllers "+f.addresses[3], "go on without [5]")
	f.shows("status --strict", "50 kW")
}

func TestTheOnlyControllerIsReplacedThroughItself(t *testing.T) {
	f := newFive(t, 1)
	f.boot(2)
	f.shows("controllers replace 1 2 "+f.addresses[1]+" --controllers "+f.addresses[0], "controller 1 is removed")
}

func TestMistakenChangesOfMembershipAreRefused(t *testing.T) {
	f := newFive(t, 3)
	f.awaitVoters(3)
	f.refuses("controllers replace 2 3 "+f.addresses[3], "there is a controller 3 already")
	f.refuses("controllers add 4 "+f.addresses[2], "is the address of controller 3")
	f.kill(3)
	f.shows("controllers --strict", "does not answer")
	time.Sleep(time.Second) // at least, for the leader to miss it
	for _, change := range []string{"remove 1", "remove 2", "add 1 " + f.addresses[3], "add 2 " + f.addresses[3]} {
		f.refuses("controllers "+change, "too few of the remaining controllers")
	}
}

func TestANodeFindsTheRestoredClusterThatItsFileNamedEarly(t *testing.T) {
	f := newFive(t, 1)
	f.write("enrol.token", regexp.MustCompile(`splay1\.\S+`).FindString(f.run("token create nodes --role enrol")))
	startAgent := func(controller string) *daemon {
		f.write("n.yaml", fmt.Sprintf(`{controllers: ["%s"], ca_file: splay/ca.pem, token_file: enrol.token, name: n, data_dir: n,
listen: "127.0.0.1:%d", hook: "@%s", same_user: true, simulate: true}`, controller, freePort(t), filepath.Base(filepath.Dir(f.dir))))
		return f.start("agent --config n.yaml")
	}
	agent := startAgent(f.addresses[0])
	f.shows("grants --strict n", " kW")
	f.run("backup saved")
	agent.stop()
	startAgent(f.addresses[1])
	f.shows("grants --strict n", " kW")
	time.Sleep(time.Second) // so that it has most likely checked in, without which it finds the new cluster in any case

	f.kill(1)
	f.write("c2.yaml", fmt.Sprintf(`{id: 2, listen: "%s", data_dir: c2, credentials: splay, peers: {2: "%[1]s"}}`, f.addresses[1]))
	f.run("controller restore saved --config c2.yaml")
	f.boot(2)
	f.shows("grants --strict n", " kW")
}

// Controllers 4 and 5 replace 1 and 2. Then 1, 2 and 3 come back from images that are older than that.
func TestANodeStopsFormerMembersThatComeBackFromImages(t *testing.T) {
	f := newFive(t, 3)
	f.write("enrol.token", regexp.MustCompile(`splay1\.\S+`).FindString(f.run("token create nodes --role enrol")))
	f.write("n.yaml", fmt.Sprintf(`{controllers: ["%s"], ca_file: splay/ca.pem, token_file: enrol.token, name: n, data_dir: n,
listen: "127.0.0.1:%d", hook: "@%s", same_user: true, simulate: true}`, f.addresses[2], freePort(t), filepath.Base(filepath.Dir(f.dir))))
	agent := f.start("agent --config n.yaml")
	f.shows("nodes", "ready")
	f.kill(1, 2, 3)
	for _, dir := range []string{"c1", "c2", "c3"} {
		f.copyDir(dir+".image", dir)
	}
	f.boot(1, 2, 3, 4, 5)
	f.run("controllers replace 1 4 " + f.addresses[3])
	f.run("controllers replace 2 5 " + f.addresses[4])
	f.eventually("the node has the new membership", func() bool {
		record, _ := os.ReadFile(filepath.Join(f.dir, "n", "node.json"))
		return strings.Contains(string(record), f.addresses[4]) && !strings.Contains(string(record), f.addresses[1])
	})
	f.run("submit --gpus 1 --name acknowledged --work 1h")

	agent.stop() // What it knows must outlast a restart, at which the second cluster answers it.
	f.kill(1, 2, 3, 4, 5)
	for _, dir := range []string{"c1", "c2", "c3"} {
		f.copyDir(dir, dir+".image")
	}
	f.boot(1, 2, 3)
	f.shows("status --strict", "50 kW")
	f.start("agent --config n.yaml")
	for id := 1; id <= 3; id++ {
		f.eventually("each says that it has stopped", func() bool { return strings.Contains(f.running[id].output(), "later membership") })
	}
	f.refuses("jobs --stale --timeout 1s", "later membership")
	f.refuses("submit --gpus 1 --timeout 2s -- true", "")

	f.kill(3)
	if err := os.RemoveAll(filepath.Join(f.dir, "c3")); err != nil {
		t.Fatal(err)
	}
	f.boot(3, 4, 5)
	f.shows("jobs --strict", "acknowledged")
	f.shows("nodes", "ready")
}

// As after a revert of the controllers' virtual machines. The list of controllers never changes.
func TestANodeStopsControllersThatAllComeBackFromImages(t *testing.T) {
	f := newFive(t, 3)
	f.write("enrol.token", regexp.MustCompile(`splay1\.\S+`).FindString(f.run("token create nodes --role enrol")))
	f.write("n.yaml", fmt.Sprintf(`{controllers: ["%s"], ca_file: splay/ca.pem, token_file: enrol.token, name: n, data_dir: n, mode: schedule,
listen: "127.0.0.1:%d", hook: "@%s", same_user: true, simulate: true}`, f.addresses[2], freePort(t), filepath.Base(filepath.Dir(f.dir))))
	agent := f.start("agent --config n.yaml")
	f.shows("nodes", "ready")
	f.kill(1, 2, 3)
	for _, dir := range []string{"c1", "c2", "c3"} {
		f.copyDir(dir+".image", dir)
	}
	record := func() string { return string(must(os.ReadFile(filepath.Join(f.dir, "n", "node.json")))) }
	f.boot(1, 2, 3)
	f.shows("grants --strict n", " kW") // The node may have missed the images' own version, which must not pass for a later one.
	f.run("cap set 40kW")
	before := record()
	f.eventually("the node has stored a later version", func() bool { return record() != before })

	agent.stop()
	f.kill(1, 2, 3)
	for _, dir := range []string{"c1", "c2", "c3"} {
		f.copyDir(dir, dir+".image")
	}
	f.boot(1, 2, 3)
	f.start("agent --config n.yaml")
	for id := 1; id <= 3; id++ {
		f.eventually("each says that it has stopped", func() bool { return strings.Contains(f.running[id].output(), "so their disks are old") })
	}
	f.refuses("status --strict --timeout 1s", "splay backup --stale")
	f.run("backup --stale saved")
}

// Each change of their members brings the images one version nearer to the node's, and they go past it.
func TestANodeStopsImagesThatChangedTheirMembershipBeforeItCalled(t *testing.T) {
	f := newFive(t, 3)
	f.write("enrol.token", regexp.MustCompile(`splay1\.\S+`).FindString(f.run("token create nodes --role enrol")))
	f.write("n.yaml", fmt.Sprintf(`{controllers: ["%s"], ca_file: splay/ca.pem, token_file: enrol.token, name: n, data_dir: n,
listen: "127.0.0.1:%d", hook: "@%s", same_user: true, simulate: true}`, f.addresses[2], freePort(t), filepath.Base(filepath.Dir(f.dir))))
	agent := f.start("agent --config n.yaml")
	f.shows("nodes", "ready")
	f.kill(1, 2, 3)
	for _, dir := range []string{"c1", "c2", "c3"} {
		f.copyDir(dir+".image", dir)
	}
	record := func() string { return string(must(os.ReadFile(filepath.Join(f.dir, "n", "node.json")))) }
	count := func() string { return regexp.MustCompile(`"count": *\d+`).FindString(record()) }
	f.boot(1, 2, 3)
	f.shows("grants --strict n", " kW")
	f.run("cap set 40kW")
	before := count()
	f.eventually("the node has stored a later reissue", func() bool { return count() != before })

	agent.stop()
	f.kill(1, 2, 3)
	for _, dir := range []string{"c1", "c2", "c3"} {
		f.copyDir(dir, dir+".image")
	}
	f.boot(1, 2, 3, 4, 5)
	f.run("controllers replace 1 4 " + f.addresses[3])
	f.run("controllers replace 2 5 " + f.addresses[4])
	f.start("agent --config n.yaml")
	f.eventually("one says that it has stopped", func() bool { return strings.Contains(f.running[3].output(), "so their disks are old") })
	f.refuses("status --strict --timeout 1s", "")
}

const historyWarning = "may lack some or all of the history"

// historyOnADeadController returns a cluster that goes on without controller 3, which has the only copy of the history.
func historyOnADeadController(t *testing.T) *five {
	t.Helper()
	f := newFive(t, 3)
	f.awaitVoters(3)
	f.eventually("a backup is whole", func() bool {
		output, code := f.try("backup whole")
		return code == 0 && !strings.Contains(output, historyWarning)
	})
	f.kill(1, 2, 3)
	for _, path := range must(filepath.Glob(filepath.Join(f.dir, "c[12]", "history*"))) {
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
	}
	f.boot(1, 2)
	f.shows("controllers trust-disk", "go on without [3]")
	return f
}

func TestABackupSaysWhenADeadControllerMayHaveTheOnlyHistory(t *testing.T) {
	f := historyOnADeadController(t)
	if output := f.run("backup partial --timeout 30s"); !strings.Contains(output, historyWarning) || !strings.Contains(output, f.addresses[2]) {
		t.Errorf("the backup says: %s", output)
	}
}

func TestAReportSaysWhenADeadControllerMayHaveTheOnlyHistory(t *testing.T) {
	f := historyOnADeadController(t)
	f.shows("report", "its gaps may be recorded at "+f.addresses[2])
	if output, code := f.try("report --strict --timeout 3s"); code == 0 {
		t.Errorf("a strict report passes over a dead controller's history: %s", output)
	}
}
