package genesis

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"splay/internal/base/auth"
	"splay/internal/cluster/state"
	"splay/internal/daemon/archive"
	"splay/internal/daemon/backupfile"
	"splay/internal/daemon/history"
)

// The release 8071972e wrote these files, for a wired cluster of one controller and two nodes. They are never written again.
// Its backups are encrypted, so the key of that cluster, which never had another use, is beside them.
const format4 = "testdata/8071972e"

func readSealedBackup(t *testing.T, release string) *backupfile.Backup {
	file := must(os.Open(release + "/backup"))
	t.Cleanup(func() { file.Close() })
	return must(backupfile.Read(file, must(auth.Load(release))))
}

func TestADirectoryAndBackupOfFormat4OpenWhole(t *testing.T) {
	backup := readSealedBackup(t, format4).State
	c := openDirectory(t, format4, backup)
	restored := must(Restore(backup, c.State().Job(6).Submitted+120e9, state.KeyIDOf(backup), 0))
	if c.State().Version() != state.V4 || restored.Version() != state.Newest {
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
			"a job's spec":   {fmt.Sprintln(done.Command, done.Env["A"], done.Labels, done.Project), "[sleep 2] b map[x:y] llm\n"},
			"its options":    {fmt.Sprint(running.TimeLimit, running.GracePeriod(), running.Preemptible, len(running.Placement)), "2h0m0s 30s true 2"},
			"a bill":         {done.Joules > 0 && s.User("alice").Joules >= done.Joules+failed.Joules, true},
			"a repeated key": {again.Job == done.ID && again.Duplicate, true},
			"a drained node": {s.NodeByName("n2").Reason, "fan"},
			"tokens":         {fmt.Sprint(revoked), "map[alice:false bob:true racks:false]"},
			"a quota":        {s.Allowance("alice").Accelerators, 24},
			"limits":         {fmt.Sprint(s.Book().Ordered(), s.Book().Cap, s.Swing().Budget), "80 kW 40 kW 200 kW"},
			"a curtailment":  {fmt.Sprint(order.Course.Watts, " ", order.Reason), "40 kW drill"},
			"the wiring":     {s.Wiring().Racks[0].Name + " " + s.Wiring().Limits[0].Name, "r1 feed"},
		} {
			if pair[0] != pair[1] {
				t.Errorf("the %s, %s: got %v, want %v", source, what, pair[0], pair[1])
			}
		}
	}
}

func TestTheHistoryOfFormat4OpensWhole(t *testing.T) { requireHistory(t, format4, 21) }

// requireHistory requires that a release's directory and its backup each give all the rows that it wrote to its table.
func requireHistory(t *testing.T, release string, written int) {
	dir := t.TempDir()
	must(0, os.CopyFS(dir, os.DirFS(release+"/data")))
	store := archive.New(archive.Config{Path: filepath.Join(dir, "history.db"), Streams: history.Streams()})
	defer store.Close()
	must(0, store.Commit())
	stored := map[archive.Key]bool{}
	for record, err := range store.All(nil) {
		stored[must(record, err).Key] = true
	}
	backedUp := 0
	must(0, readSealedBackup(t, release).History(func(records []archive.Record) error {
		for _, record := range records {
			if stored[record.Key] {
				backedUp++
			}
		}
		return nil
	}))
	if len(stored) != written || backedUp != written {
		t.Errorf("of %d records, the directory gives %d and the backup %d", written, len(stored), backedUp)
	}
}
