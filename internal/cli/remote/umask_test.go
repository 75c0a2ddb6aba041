package remote

import (
	"testing"

	"splay/internal/base/site"
)

func TestAStrictUmaskIsPassedToTheJob(t *testing.T) {
	for mask, want := range map[int]string{0o077: "077", 0o007: "027", 0o022: "", 0: ""} {
		job := jobFile{Command: []string{"true"}}
		job.passUmask(mask)
		if got := job.Env[site.UmaskVariable]; got != want {
			t.Errorf("%03o is passed as %q", mask, got)
		}
	}
}
