//go:build nvml

package e2e

import (
	"os"
	"path/filepath"
	"testing"
)

// A script stands in for systemd-run.
func TestATransientUnitFloorsStandInCards(t *testing.T) {
	dir := t.TempDir()
	script := "#!/bin/sh\nuntil [ \"$1\" = -- ]; do shift; done; shift; setsid -f \"$@\" >floor.log 2>&1\n"
	check(os.WriteFile(filepath.Join(dir, "systemd-run"), []byte(script), 0o755))
	t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
	t.Setenv("FAIL_OPEN_BUGS", "1")
	TestStandInCardsAreFlooredWhenAllOfANodesProcessesDieTogether(t)
}
