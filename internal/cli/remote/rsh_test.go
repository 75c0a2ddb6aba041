package remote

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"splay/internal/base/site"
)

func TestRshGivesHelpUnlessTheFlagIsTheCommands(t *testing.T) {
	t.Setenv(site.PeersVariable, "")
	for line, want := range map[string]string{
		"--help":      "Usage:",
		"-h":          "Usage:",
		"n1":          "requires at least 2",
		"n1 --help":   "only inside a job",
		"n1 df -h":    "only inside a job",
		"--help n1 x": "Usage:",
	} {
		var out strings.Builder
		cmd := rshCommand()
		cmd.SilenceUsage = true
		cmd.SetOut(&out)
		cmd.SetErr(&out)
		cmd.SetArgs(strings.Fields(line))
		err := cmd.ExecuteContext(t.Context())
		if (err == nil) != (want == "Usage:") || !strings.Contains(out.String(), want) {
			t.Errorf("rsh %s: error %v and output %q, want %q", line, err, out.String(), want)
		}
	}
}

// Open MPI signals its launchers as it ends, even after a success.
func TestRshSaysNothingOfALostCommandIfItWasToldToEnd(t *testing.T) {
	t.Setenv(site.PeersVariable, filepath.Join(t.TempDir(), "agent"))
	ended, end := context.WithCancel(t.Context())
	end()
	var out strings.Builder
	cmd := rshCommand()
	cmd.SilenceUsage, cmd.SilenceErrors = true, true
	cmd.SetErr(&out)
	cmd.SetArgs([]string{"n1", "true"})
	if err := cmd.ExecuteContext(ended); !errors.Is(err, ExitError(noExitCode)) || out.Len() > 0 {
		t.Errorf("it ended with %v, and said %q", err, &out)
	}
}
