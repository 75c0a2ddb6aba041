//go:build linux

package cli

import (
	"os"
	"path/filepath"
	"testing"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/daemon/archive"
	"splay/internal/daemon/backupfile"
)

func TestABackupIsRestoredAfterARotationWasGivenUp(t *testing.T) {
	sh, running := shellOnSite(t)
	saved, dir := state.New(state.DefaultLeast), t.TempDir()
	renewed := state.NodeSpec{Name: "n", Key: 1, Hardware: site.Hardware{Accelerators: 8, Peak: 2000, Floor: 600, Idle: 300}}
	if result, _ := saved.Apply(&state.Command{Enrol: &renewed}); result.Refusal != nil {
		t.Fatal(result.Refusal)
	}
	var backup []byte
	_ = backupfile.Write(func(piece []byte) error {
		backup = append(backup, piece...)
		return nil
	}, running.Cluster, saved.Backup(running.Cluster.ID()), func(func(archive.Record, error) bool) {})
	config := "{id: 1, data_dir: c1, peers: {1: '127.0.0.1:7600'}, credentials: " + running.Dir + "}"
	for name, data := range map[string][]byte{"saved": backup, "c1.yaml": []byte(config)} {
		if err := os.WriteFile(filepath.Join(dir, name), data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	t.Chdir(dir)
	sh.expect("controller restore saved --config c1.yaml", 0, "with 1 nodes")
}
