package genesis

import (
	"fmt"
	"slices"
	"testing"

	"splay/internal/base/auth"
	"splay/internal/cluster/state"
)

// The release d0e2b04d wrote these files, for a cluster of one controller and four nodes. They are never written again.
// The key of that cluster, which never had another use, is beside them.
const format5 = "testdata/d0e2b04d"

func TestADirectoryAndBackupOfFormat5OpenWhole(t *testing.T) {
	backup, key := readSealedBackup(t, format5).State, must(auth.Load(format5))
	c := openDirectory(t, format5, backup)
	restored := must(Restore(backup, c.State().Job(4).Submitted+120e9, state.KeyIDOf(backup), 0))
	if c.State().Version() != state.V5 || restored.Version() != state.Newest {
		t.Errorf("the directory is of version %d, and the restored cluster of %d", c.State().Version(), restored.Version())
	}
	for source, s := range map[string]*state.State{"directory": c.State(), "backup": restored} {
		var signedIn []string
		for token := range s.Tokens("") {
			if token.Session != nil {
				signedIn = slices.Concat(signedIn, []string{token.Name}, token.Projects)
			}
		}
		done, failed, running, held := s.Job(1), s.Job(2), s.Job(3), s.Job(4)
		again, _ := s.Apply(&state.Command{Submit: &state.Submit{Spec: done.Spec, Key: "k1"}})
		secret, _ := key.OpenSecret("alice", "TOKEN", s.SealedSecret(done, "TOKEN"))
		for what, pair := range map[string][2]any{
			"jobs":           {fmt.Sprint(done.State, failed.State, running.State, held.State), "done failed running queued"},
			"a failed job":   {fmt.Sprint(failed.ExitCode, failed.AttemptNumber), "3 2"},
			"a bill":         {done.Project == "llm" && done.Joules > 0, true},
			"a repeated key": {again.Job == done.ID && again.Duplicate, true},
			"its notice":     {fmt.Sprint(running.NoticeSpan, running.StallAfter, running.RequeueAfter), "1m0s 30m0s 1m0s"},
			"its witnesses":  {len(running.Panels) > 0, true},
			"an image":       {fmt.Sprintln(held.Image, held.MPI, held.Held != state.NotHeld), "registry.example.com/torch:1 true true\n"},
			"a secret":       {secret, "hunter2hunter2"},
			"a guarantee":    {s.Project("llm").Guarantee.Accelerators, 16},
			"a sign-in":      {fmt.Sprint(signedIn), "[ada@example.com llm]"},
			"a curtailment":  {fmt.Sprint(s.Curtailments()[0].Course.Watts), "40 kW"},
		} {
			if pair[0] != pair[1] {
				t.Errorf("the %s, %s: got %v, want %v", source, what, pair[0], pair[1])
			}
		}
	}
}

func TestTheHistoryOfFormat5OpensWhole(t *testing.T) { requireHistory(t, format5, 11) }
