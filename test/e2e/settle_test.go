package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"splay/test/openbug"
)

// restoreAndRelease restores the backup "saved", and ends both holds.
func (s *single) restoreAndRelease() {
	s.found("restore saved")
	s.run("cap confirm 50kW")
	s.run("release")
}

// The backup shows a job waiting. It then begins on one node, where it outlasts SIGTERM until it is let go.
func TestARestoredClusterWaitsForTheTasksThatItHasForgotten(t *testing.T) {
	s := newSingle(t)
	s.token("enrol", "enrol")
	s.run("swing set 10MW")
	s.write("job", `echo "$SPLAY_ATTEMPT" >>starts; trap "" TERM; until [ -e end ]; do sleep 0.1; done; echo ended >>starts`)
	s.write("starts", "")
	for _, name := range []string{"job", "starts"} { // for jobs that run under another id
		if err := os.Chmod(filepath.Join(s.dir, name), 0o666); err != nil {
			t.Fatal(err)
		}
	}
	t.Cleanup(func() { s.write("end", "") })
	starts := func() []string {
		text, _ := os.ReadFile(filepath.Join(s.dir, "starts"))
		return strings.Fields(string(text))
	}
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

func TestATokenFromABackupEndsNoHold(t *testing.T) {
	s := newSingle(t)
	s.token("old", "operator")
	s.run("backup saved")
	s.found("restore saved")
	s.shows("status --strict", "Holding")
	for _, line := range []string{"cap confirm 50kW", "token create new --role operator", "release"} {
		s.refuses(line+" --token-file old.token", "may have been revoked since")
	}
	s.run("cap confirm 50kW")
	s.run("release")
	s.run("token create new --role operator --token-file old.token")
}

func TestTheFloorOfANodeThatIsNewerThanABackupIsReserved(t *testing.T) {
	s := newSingle(t)
	s.token("enrol", "enrol")
	s.run("backup saved")
	later := s.agent("later")
	s.shows("nodes", "ready")
	s.found("restore saved")
	s.eventually("the node calls the restored cluster", func() bool {
		return strings.Contains(s.controller.output(), "refused a request for a lease")
	})
	_, code := s.try("cap confirm 50kW")
	unlisted := !strings.Contains(s.run("nodes"), "later")
	later.stop()
	openbug.Expect(t, "a node that is newer than a backup", code == 0 && unlisted, "the cap was confirmed without the floor of a node that is running")
}
