package cli

import (
	"os"
	"path/filepath"
	"testing"
)

func TestInitReplacesNoneOfAClustersFiles(t *testing.T) {
	sh := newShell(t)
	for _, name := range []string{"cluster.key", "ca.pem", "operator.token", "client.yaml"} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, name), []byte("the only copy"), 0o600); err != nil {
			t.Fatal(err)
		}
		sh.expect("init "+dir, exitBadInput, name, "nothing was changed")
		if files, _ := os.ReadDir(dir); len(files) != 1 {
			t.Errorf("beside %s it wrote %v", name, files)
		}
	}
}
