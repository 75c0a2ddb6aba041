package testbed

import (
	"os"
	"testing"
)

func TestAGuardThatNobodyMeantToKillHasCrashed(t *testing.T) {
	const (
		killed = `level=ERROR msg="the guard has gone; the node is at its floor until another is up" error="signal: killed"` + "\n"
		ended  = `level=ERROR msg="the guard does not answer; ending it" pid=7` + "\n"
	)
	for _, c := range []struct {
		log          string
		kills, crash int
	}{{killed, 0, 1}, {killed, 1, 0}, {ended + killed, 0, 0}, {killed + ended + killed + killed, 1, 1}} {
		agent := Name{Agent, 0}
		m := &Machine{processes: map[Name]*process{agent: nil}, guardsKilled: map[Name]int{{Guard, 0}: c.kills}}
		m.plan.Dir = t.TempDir()
		if err := os.WriteFile(m.dir(agent)+".log", []byte(c.log), 0o600); err != nil {
			t.Fatal(err)
		}
		var crashes []ExitError
		if err := m.Crashes(true, &crashes); err != nil || len(crashes) != c.crash {
			t.Errorf("%+v: %v, with %v", c, crashes, err)
		}
	}
}
