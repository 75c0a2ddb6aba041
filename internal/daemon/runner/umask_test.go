package runner

import (
	"os"
	"path/filepath"
	"testing"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

func TestAJobsUmaskHoldsForItsLogAndItsFiles(t *testing.T) {
	spec := shell("touch made")
	spec.LogFile, spec.Env = "logs/out", map[string]string{site.UmaskVariable: "077"}
	r := newRig(t, spec)
	r.expectEnd(wire.TaskDone, 0)
	for _, name := range []string{"made", "logs", "logs/out"} {
		info, err := os.Stat(filepath.Join(r.scratch, name))
		must(t, err)
		if info.Mode()&0o077 != 0 {
			t.Errorf("%s has the mode %v", name, info.Mode())
		}
	}
	spec.Env = map[string]string{site.UmaskVariable: "u=rwx"}
	r.next(spec)
	r.expectEnd(wire.TaskFailed, cannotStart)
	r.expectOutput("not an octal number")
}
