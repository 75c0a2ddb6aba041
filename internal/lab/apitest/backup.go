package apitest

import (
	"os"
	"path/filepath"
	"testing"

	"splay/internal/base/auth"
	"splay/internal/cluster/state"
	"splay/internal/daemon/backupfile"
)

// OpenBackup returns the state in a backup.
func OpenBackup(t testing.TB, key *auth.Cluster, data []byte) (*state.State, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "backup")
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	backup, err := backupfile.Read(file, key)
	if err != nil {
		return nil, err
	}
	return state.Decode(backup.State)
}
