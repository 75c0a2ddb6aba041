package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	pb "splay/api/splayv1"
	"splay/client"
)

// restoreAndRelease restores the backup "saved", and ends both holds.
func (s *single) restoreAndRelease() {
	s.found("restore saved")
	s.run("cap confirm 50kW --nodes none") // a list is only checked for strangers
	s.run("release")
}

// stubbornJob writes the script "job", which outlasts SIGTERM until the file "end" exists.
// It returns a function that lists the starts and ends of its attempts.
func (s *single) stubbornJob() func() []string {
	s.write("job", `echo "$SPLAY_ATTEMPT" >>starts; trap "" TERM; until [ -e end ]; do sleep 0.1; done; echo ended >>starts`)
	s.write("starts", "")
	for _, name := range []string{"job", "starts"} { // for jobs that run under another id
		if err := os.Chmod(filepath.Join(s.dir, name), 0o666); err != nil {
			s.Fatal(err)
		}
	}
	s.Cleanup(func() { s.write("end", "") })
	return func() []string {
		text, _ := os.ReadFile(filepath.Join(s.dir, "starts"))
		return strings.Fields(string(text))
	}
}

// The backup shows a job waiting, which then begins on one node.
func TestARestoredClusterWaitsForTheTasksThatItHasForgotten(t *testing.T) {
	s := newSingle(t)
	s.token("enrol", "enrol")
	s.run("swing set 10MW")
	starts := s.stubbornJob()
	for _, name := range []string{"busy", "idle"} {
		s.agent(name)
		s.shows("nodes --node "+name, "ready")
		s.run("drain --reason test " + name)
	}
	job := strings.TrimSpace(s.run("submit --gpus 8 --grace 5m --parsable -- sh job"))
	s.run("backup saved")
	s.run("drain --undo busy")
	s.eventually("the job begins", func() bool { return len(starts()) == 1 })

	s.restoreAndRelease()
	s.run("drain --undo busy idle")
	if output := s.run("submit --gpus 8 --wait -- true"); !strings.Contains(s.run("describe "+strings.Fields(output)[2]), "idle") {
		t.Errorf("a new job did not go to the idle node:\n%s", output)
	}
	s.shows("describe "+job, "may still be running on node busy")
	s.write("end", "")
	s.run("wait " + job)
	if got := starts(); len(got) != 4 || got[0] != "1" || got[1] != "ended" || got[2] == "1" {
		t.Errorf("the attempts' starts and ends were %v", got)
	}
}

func TestARestoreCountsANodeWithNoAgentAtItsPeak(t *testing.T) {
	s := newSingle(t)
	s.token("enrol", "enrol")
	agent := s.agent("quiet")
	s.shows("nodes", "ready")
	s.run("backup saved")
	agent.stop()
	s.found("restore saved")
	// Its floor fits, and its peak does not. Nor may its allocation, so the cut is stored and is not in force.
	if output, _ := s.try("cap set 6kW"); !strings.Contains(output, "the order is stored and stands") {
		t.Errorf("a cut under what the node may draw gave: %s", output)
	}
	s.refuses("cap confirm 6kW", `"quiet"`)
	s.ordersUnconfirmed("50kW")
	s.refuses("cap confirm 50kW", "may draw more than the backup shows")
	s.refuses("cap confirm 50kW --nodes quiet", "may draw more than the backup shows")
	s.run("cap confirm 50kW --nodes quiet --force")
	s.shows("nodes", "its peak is reserved")
	s.isUnderFloors("6kW", "50kW")
	s.agent("quiet")
	s.run("release")
	s.run("submit --gpus 8 --wait -- true")
	s.run("cap set 6kW")
}

func TestATokenFromABackupEndsNoHold(t *testing.T) {
	s := newSingle(t)
	s.token("old", "operator")
	s.run("backup saved")
	s.found("restore saved")
	s.shows("status --strict", "Holding")
	for _, line := range []string{"cap confirm 50kW", "token create new --role operator", "release"} {
		s.refuses(line+" --token-file old.token", "may have been revoked since")
	}
	s.run("cap confirm 50kW --nodes none")
	s.run("release")
	s.run("token create new --role operator --token-file old.token")
}

func TestARestoreWaitsForANodeThatIsNewerThanItsBackup(t *testing.T) {
	s := newSingle(t)
	s.token("enrol", "enrol")
	s.run("swing set 10MW")
	starts := s.stubbornJob()
	s.agent("known")
	s.shows("nodes", "ready")
	s.run("drain --reason test known")
	job := strings.TrimSpace(s.run("submit --gpus 8 --grace 5m --parsable -- sh job"))
	s.run("backup saved")
	later := s.agent("later")
	s.eventually("the job begins", func() bool { return len(starts()) == 1 })

	s.found("restore saved")
	s.eventually("the node learns that it is forgotten", func() bool { return strings.Contains(later.output(), "stopping every task") })
	s.ordersUnconfirmed("6kW") // one node's floor fits, and two do not
	s.refuses("cap confirm 6kW", `"later"`)
	s.run("cap confirm 6kW --force --nodes none")
	s.refuses("release", `"later"`)
	s.run("cap set 50kW")

	later.stop()
	if err := os.Remove(filepath.Join(s.dir, "later", "node.json")); err != nil {
		t.Fatal(err)
	}
	s.agent("later")
	s.shows("nodes", "later")
	s.run("release")
	s.run("drain --undo known")
	s.shows("describe "+job, "may still be running on node later")
	s.write("end", "")
	s.run("wait " + job)
	if got := starts(); len(got) != 4 || got[0] != "1" || got[1] != "ended" || got[2] == "1" {
		t.Errorf("the attempts' starts and ends were %v", got)
	}
}

// The backup shows a job waiting, which then begins on a node that the restored cluster does not serve.
func TestAJobOfABackupWaitsOnlyForTheTaskOfADisownedNode(t *testing.T) {
	for _, how := range []string{"forgotten", "revoked"} {
		t.Run(how, func(t *testing.T) {
			s := newSingle(t)
			s.token("enrol", "enrol")
			s.run("swing set 10MW")
			starts := s.stubbornJob()
			drained := func(name string) {
				s.agent(name)
				s.shows("nodes --node "+name, "ready")
				s.run("drain --reason test " + name)
			}
			if drained("known"); how == "revoked" {
				drained("disowned")
			}
			job := strings.TrimSpace(s.run("submit --gpus 8 --grace 5m --parsable -- sh job"))
			s.run("backup saved")
			if how == "revoked" {
				s.run("drain --undo disowned")
			} else {
				s.agent("disowned")
			}
			s.eventually("the job begins", func() bool { return len(starts()) == 1 })

			if s.found("restore saved"); how == "revoked" {
				s.run("nodes revoke disowned")
				s.run("cap confirm 50kW --force --nodes none") // it cannot report
			} else {
				s.run("cap confirm 50kW --nodes disowned")
			}
			s.run("release")
			s.run("drain --undo known")
			s.shows("describe "+job, "may still be running on node disowned")
			s.refuses("nodes remove disowned --powered-off", "is not powered off")
			if got := starts(); len(got) != 1 {
				t.Errorf("while the first attempt ran, the starts and ends were %v", got)
			}
			s.write("end", "")
			s.run("wait " + job)
			if got := starts(); len(got) != 4 || got[0] != "1" || got[1] != "ended" || got[2] == "1" {
				t.Errorf("the attempts' starts and ends were %v", got)
			}
		})
	}
}

func TestOnlyAForgottenNodeItselfTakesOverItsRecord(t *testing.T) {
	s := newSingle(t)
	s.token("enrol", "enrol")
	s.run("backup saved")
	later := s.agent("later")
	s.shows("nodes", "ready")
	s.restoreAndRelease()
	s.shows("nodes --node later", "node.json")
	s.isUnderFloors("1kW", "50kW")

	s.write("twin.yaml", fmt.Sprintf(`{controllers: ["%s"], ca_file: splay/ca.pem, token_file: enrol.token, name: later, data_dir: twin,
listen: "127.0.0.1:%d", same_user: true, simulate: true}`, s.address, freePort(t)))
	s.refuses("agent --config twin.yaml", "another machine is running")

	later.stop()
	if err := os.Remove(filepath.Join(s.dir, "later", "node.json")); err != nil {
		t.Fatal(err)
	}
	s.agent("later")
	s.run("submit --gpus 8 --wait -- true")
}

func TestARefusedConfirmationListsNoNode(t *testing.T) {
	s := newSingle(t)
	s.token("enrol", "enrol")
	s.run("backup saved")
	for _, name := range []string{"later-a", "later-b"} {
		s.agent(name)
		s.shows("nodes --node "+name, "ready")
	}
	s.found("restore saved")
	s.refuses("cap confirm 40kW", "not 40 kW")
	s.ordersUnconfirmed("6kW") // one node's floor fits, and two do not
	s.refuses("cap confirm 6kW", `"later-b"`)
	if nodes := s.run("nodes"); strings.Contains(nodes, "later") {
		t.Errorf("the refused commands have left:\n%s", nodes)
	}
}

func TestAForcedConfirmationReservesAllThatFits(t *testing.T) {
	s := newSingle(t)
	s.token("enrol", "enrol")
	quiet := s.agent("quiet")
	s.shows("nodes", "ready")
	s.run("backup saved")
	quiet.stop()
	later := s.agent("later")
	s.shows("nodes --node later", "ready")

	s.found("restore saved")
	s.eventually("the node learns that it is forgotten", func() bool { return strings.Contains(later.output(), "stopping every task") })
	s.run("cap confirm 50kW --force --nodes none")
	if nodes := s.run("nodes"); !strings.Contains(nodes, "its peak is reserved") || !strings.Contains(nodes, "later") {
		t.Errorf("there was room for one node's peak and the other's floor, and the nodes are:\n%s", nodes)
	}
}

func TestAConfirmationCountsFailedAcceleratorsAndTheLimitsThatANodeGetsBack(t *testing.T) {
	s := newSingle(t)
	config, err := client.Profile{
		Controllers: []string{s.address}, CAFile: filepath.Join(s.dir, "splay", "ca.pem"), TokenFile: filepath.Join(s.dir, "splay", "operator.token"),
	}.Config()
	if err != nil {
		t.Fatal(err)
	}
	enrol := func(q *pb.EnrolRequest) {
		api, err := client.New(config)
		if err != nil {
			t.Fatal(err)
		}
		defer api.Close()
		q.Secret, q.Hardware = strings.Repeat(q.GetName(), 4), &pb.Hardware{Gpus: 1, FloorW: 1000, PeakW: 2000}
		if _, err := api.Enrol(t.Context(), q); err != nil {
			t.Fatal(err)
		}
	}
	s.shows("cap --strict", "50 kW")
	enrol(&pb.EnrolRequest{Name: "quiet", UngovernedPeakW: 3000})
	enrol(&pb.EnrolRequest{Name: "failed"})
	s.run("backup saved")
	s.found("restore saved")
	s.ordersUnconfirmed("4999W")
	enrol(&pb.EnrolRequest{Name: "failed", OutOfService: []uint32{0}})
	s.refuses("cap confirm 4999W", "beside failed accelerators")
}

func TestANodeThatARestoreForgotStopsItsTasks(t *testing.T) {
	s := newSingle(t)
	s.token("enrol", "enrol")
	s.run("backup saved")
	s.agent("later")
	s.shows("nodes", "ready")
	s.run("submit --gpus 1 -- sleep 98765")
	runs := func() bool {
		return slices.ContainsFunc(s.processes(), func(line string) bool { return strings.Contains(line, "98765") })
	}
	s.eventually("the job begins", runs)
	s.found("restore saved")
	s.eventually("the job ends", func() bool { return !runs() })
}

func TestANodeOfAnotherClusterHoldsUpNoRestore(t *testing.T) {
	s := newSingle(t)
	s.token("enrol", "enrol")
	s.agent("stranger")
	s.shows("nodes", "ready")
	s.wipe()
	s.run("init other --controllers " + s.address)
	s.write("c.yaml", fmt.Sprintf("{id: 1, listen: %q, data_dir: c, credentials: other, peers: {1: %[1]q}}", s.address))
	s.found("found --cap 50kW --swing auto")
	const other = " --ca-file other/ca.pem --token-file other/operator.token"
	s.run("backup saved" + other)
	s.found("restore saved")
	s.run("cap confirm 50kW --nodes none" + other)
}

// With no wiring, the restored cluster holds just what it would if the node had never been.
func TestARestoreWithNoWiringKnowsOfASilentNewerNode(t *testing.T) {
	for _, older := range []string{"none", "older"} {
		t.Run("with the nodes "+older, func(t *testing.T) {
			s := newSingle(t)
			s.token("enrol", "enrol")
			if older != "none" {
				s.agent(older)
				s.shows("nodes", "ready")
			}
			s.run("backup saved")
			later := s.agent("later")
			s.shows("nodes --node later", "ready")
			s.run("grants --strict") // so every node has had a reply since
			later.stop()
			s.found("restore saved")
			s.refuses("cap confirm 50kW --force --nodes later", `"later"`)
			s.refuses("cap confirm 50kW --force", "give --nodes every machine") // as a script would, with no list
			s.run("cap confirm 50kW --nodes " + older)
		})
	}
}

func TestANewerNodeThatIsEnrolledAgainIsCountedAfterARestore(t *testing.T) {
	t.Parallel()
	s := newSingle(t)
	s.token("enrol", "enrol")
	s.agent("older")
	s.shows("nodes", "ready")
	s.run("backup saved")
	later := s.agent("later")
	s.shows("nodes --node later", "ready")
	s.run("grants --strict") // so every node has had a reply since
	s.found("restore saved")
	s.eventually("it is disowned", func() bool { return strings.Contains(later.output(), "has forgotten or revoked this node") })
	later.stop()
	if err := os.Remove(filepath.Join(s.dir, "later", "node.json")); err != nil {
		t.Fatal(err)
	}
	s.agent("later")
	s.shows("nodes --node later", "ready")
	s.run("cap confirm 50kW --nodes older,later")
}

// The only node that the backup lists was stopped before the newer one enrolled, so nothing that calls has heard of that.
func TestARestoreKnowsOfAMachineThatNoOtherHeardOf(t *testing.T) {
	t.Parallel()
	s := newSingle(t)
	s.token("enrol", "enrol")
	older := s.agent("older")
	s.shows("nodes", "ready")
	s.run("backup saved")
	s.signalOne("older.yaml", syscall.SIGSTOP)
	later := s.agent("later")
	s.shows("nodes --node later", "ready")
	later.stop()
	s.found("restore saved")
	s.signalOne("older.yaml", syscall.SIGCONT)
	s.eventually("the older node joins", func() bool { return strings.Contains(older.output(), "restored from a backup") })
	s.shows("nodes --node older", "ready")
	s.refuses("cap confirm 50kW", "give --nodes every machine")
	s.refuses("cap confirm 50kW --nodes older,later", `"later"`)
}

// ordersUnconfirmed sets the cap of a restored cluster that cannot account for every machine.
func (sh shell) ordersUnconfirmed(watts string) {
	sh.Helper()
	if output, _ := sh.try("cap set " + watts); !strings.Contains(output, "W ordered") || strings.Contains(output, ", in force") {
		sh.Fatalf("a cap of %s gave: %s", watts, output)
	}
}
