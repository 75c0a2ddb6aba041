package cli

import (
	"path/filepath"
	"regexp"
	"testing"

	"splay/client"
	"splay/internal/lab/apitest"
	"splay/test/openbug"
)

func TestTheSwingSaysThatAFillerFillsNoExchange(t *testing.T) {
	sh := newShell(t)
	site := apitest.StartScenario(t, `{"duration_s": 3600, "actual": {"filler": "yielding"},
		"site": {"cap_w": 28000, "nodes": 2, "accelerators_per_node": 8, "swing_w": 4000},
		"jobs": [{"name": "giant", "count": 1, "accelerators": 16}]}`, 1)
	t.Setenv("SPLAY_CONFIG", filepath.Join(site.Dir, client.ProfileFile))
	shown := sh.expect("swing", 0, "Ballast")
	warned := regexp.MustCompile(`(?i)exchange|filler`).MatchString(shown)
	openbug.Expect(t, "the swing's status does not say that a filler fills no exchange", !warned, "it says\n%s", shown)
}
