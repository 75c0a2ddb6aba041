package genesis

import (
	"fmt"
	"testing"

	"splay/internal/cluster/state"
)

// The release 18f9e967 wrote these files, for a wired cluster of one controller and two nodes. They are never written again.
func TestADirectoryAndBackupOfFormat3OpenWhole(t *testing.T) {
	c, backup := openReleased(t, "testdata/18f9e967")
	restored := must(Restore(backup, c.State().Job(6).Submitted+60e9, state.KeyIDOf(backup), 0))
	if c.State().Version() != state.V3 || restored.Version() != state.Newest {
		t.Errorf("the directory is of version %d, and the restored cluster of %d", c.State().Version(), restored.Version())
	}
	for source, s := range map[string]*state.State{"directory": c.State(), "backup": restored} {
		revoked := map[string]bool{}
		for token := range s.Tokens("") {
			revoked[token.Name] = token.Revoked
		}
		done, failed, running, order := s.Job(1), s.Job(2), s.Job(3), s.Curtailments()[0]
		again, _ := s.Apply(&state.Command{Submit: &state.Submit{Spec: done.Spec, Key: "k1"}})
		for what, pair := range map[string][2]any{
			"jobs":           {fmt.Sprint(done.State, s.Job(4).State, running.State, s.Count(state.Queued)), "done cancelled running 2"},
			"waiting jobs":   {s.Job(5).Held != state.NotHeld && len(s.Job(6).Awaits) == 1, true},
			"a failed job":   {fmt.Sprint(failed.State, failed.ExitCode, failed.AttemptNumber), "failed 3 2"},
			"a job's spec":   {fmt.Sprint(done.Command, done.Env["A"], done.Labels), "[sleep 2]bmap[x:y]"},
			"its options":    {fmt.Sprint(running.TimeLimit, running.GracePeriod(), running.Preemptible, len(running.Placement)), "2h0m0s 30s true 2"},
			"a bill":         {done.Joules > 0 && s.User("alice").Joules >= done.Joules+failed.Joules, true},
			"a repeated key": {again.Job == done.ID && again.Duplicate, true},
			"a drained node": {s.NodeByName("n2").Reason, "fan"},
			"tokens":         {fmt.Sprint(revoked), "map[alice:false bob:true racks:false]"},
			"a quota":        {s.Allowance("alice").Accelerators, 24},
			"limits":         {fmt.Sprint(s.Book().Cap, s.Swing().Budget), "80 kW 200 kW"},
			"a curtailment":  {fmt.Sprint(order.Course.Watts, " ", order.Reason), "40 kW drill"},
			"the wiring":     {s.Wiring().Racks[0].Name + " " + s.Wiring().Limits[0].Name, "r1 feed"},
		} {
			if pair[0] != pair[1] {
				t.Errorf("the %s, %s: got %v, want %v", source, what, pair[0], pair[1])
			}
		}
	}
}
