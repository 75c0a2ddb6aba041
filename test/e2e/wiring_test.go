package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// The backup shows a job waiting, which then begins on a newer node. That node's agent is down during the restore.
func TestTheFloorOfASilentNodeThatIsNewerThanABackupIsReserved(t *testing.T) {
	s := newSingle(t)
	wire := func(nodes string) {
		s.write("wiring.yaml", fmt.Sprintf("racks: [{name: r1, nodes: %q, node_peak: 20kW}]", nodes))
	}
	wire("known")
	s.shows("wiring", "any node")
	s.found("found --cap 50kW --swing auto --wiring wiring.yaml")
	s.token("enrol", "enrol")
	s.run("swing set 10MW")
	starts := s.stubbornJob()
	s.agent("known")
	s.shows("nodes", "ready")
	s.run("drain --reason test known")
	job := strings.TrimSpace(s.run("submit --gpus 8 --grace 5m --parsable -- sh job"))
	s.run("backup saved")

	wire("later spare")
	s.refuses("wiring apply wiring.yaml", `does not list node "known"`)
	wire("known later spare")
	s.run("wiring apply wiring.yaml")
	later := s.agent("later")
	s.eventually("the job begins", func() bool { return len(starts()) == 1 })
	later.stop()

	s.wipe()
	s.refuses("controller restore saved --config c.yaml", "--wiring")
	s.found("restore saved --wiring wiring.yaml")
	s.shows("nodes --node later", "its peak of 20 kW has not been reserved")
	s.ordersUnconfirmed("40kW")
	s.refuses("cap confirm 40kW", "no room for the peaks")
	s.run("nodes remove spare --powered-off")
	s.run("cap confirm 40kW")
	s.shows("nodes --node later", "its peak of 20 kW is reserved")
	s.isUnderFloors("20kW", "40kW")
	s.run("release")
	s.run("drain --undo known")
	s.shows("describe "+job, "may still be running on node later")

	if err := os.Remove(filepath.Join(s.dir, "later", "node.json")); err != nil {
		t.Fatal(err)
	}
	s.agent("later")
	s.shows("nodes --node later", "4.8 kW") // its own floor; it is not ready until its old task has ended
	// The floors now fit. The cut is in force once the node asks for leases, which it does when its old task has ended.
	if said, _ := s.try("cap set 20kW"); !strings.Contains(said, "site cap: 20 kW") {
		t.Errorf("the cut is refused: %s", said)
	}
	s.shows("describe "+job, "may still be running on node later")
	s.write("end", "")
	s.run("wait " + job)
	s.shows("nodes --node later", "ready")
	s.run("cap set 20kW")
	if got := starts(); len(got) != 4 || got[0] != "1" || got[1] != "ended" || got[2] == "1" {
		t.Errorf("the attempts' starts and ends were %v", got)
	}
}

func TestARevokedFirstTokenStaysRevokedInASecondFounding(t *testing.T) {
	s := newSingle(t)
	copyFile := func(from, to string) {
		text, err := os.ReadFile(filepath.Join(s.dir, from))
		if err != nil {
			t.Fatal(err)
		}
		s.write(to, string(text))
	}
	copyFile("splay/operator.token", "stolen.token")
	s.run("backup saved")
	s.run("tokens revoke founder")
	s.found("found --cap 50kW --swing auto")
	s.run("cap set 40kW")
	s.refuses("cap set 60kW --token-file stolen.token", "another founding")
	s.refuses("backup taken --token-file stolen.token", "another founding")

	// That founding was a mistake, which a restore mends.
	s.found("restore saved")
	s.run("cap confirm 50kW --nodes none")

	// As on a real site, the controller has only the key.
	s.run("init apart --controllers " + s.address)
	if err := os.Rename(filepath.Join(s.dir, "apart", "operator.token"), filepath.Join(s.dir, "init.token")); err != nil {
		t.Fatal(err)
	}
	s.write("c.yaml", fmt.Sprintf("{id: 1, listen: %q, data_dir: c, credentials: apart, peers: {1: %[1]q}}", s.address))
	s.found("found --cap 50kW --swing auto")
	s.run("cap set 40kW --ca-file apart/ca.pem --token-file c/operator.token")
	s.refuses("cap set 60kW --ca-file apart/ca.pem --token-file init.token", "splay controller found")
}

// The wiring lists many more machines than the backup. One of them comes back after both holds have ended.
func TestListedNodesAreRemovedTogetherUnlessTheyCall(t *testing.T) {
	s := newSingle(t)
	s.write("wiring.yaml", `racks: [{name: r1, nodes: "later,spare[01-32]", node_peak: 20kW}]`)
	s.run("wiring apply wiring.yaml")
	s.token("enrol", "enrol")
	s.run("backup saved")
	later := s.agent("later")
	s.shows("nodes", "ready")
	later.stop()

	s.wipe()
	s.refuses("controller restore saved --config c.yaml", "`racks: []`")
	s.found("restore saved --wiring wiring.yaml")
	s.run("cap confirm 50kW --force")
	s.agent("later")
	// The spares fill one batch, so the agent is calling well before its turn.
	s.refuses("nodes remove spare[01-32] later --powered-off", "later is not powered off")
	if left := s.run("nodes"); strings.Contains(left, "spare") || !strings.Contains(left, "later") {
		t.Errorf("these nodes are left:\n%s", left)
	}
}

func TestAMistakenFoundingLosesNoFirstToken(t *testing.T) {
	s := newSingle(t)
	token, linked := filepath.Join(s.dir, "splay", "operator.token"), filepath.Join(s.dir, "linked.token")
	if err := errors.Join(os.Rename(token, linked), os.Symlink(linked, token)); err != nil {
		t.Fatal(err)
	}
	s.write("other.yaml", `{id: 2, listen: "127.0.0.1:1", data_dir: other, credentials: splay, peers: {2: "127.0.0.1:1"}}`)
	kept := regexp.MustCompile(`\S+before-\d+`).FindString(s.run("controller found --swing auto --cap 50kW --config other.yaml"))
	s.run("cap set 40kW --token-file " + kept)
	// The file is the one that it was, so it has kept its owner too.
	s.refuses("cap set 30kW --token-file linked.token", "another founding")
}
