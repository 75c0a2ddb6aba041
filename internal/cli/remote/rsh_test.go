package remote

import (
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
