package controllerd

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func TestTheFencingCommandIsFoundAndRunBesideTheFile(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "power-off"), []byte("#!/bin/sh\n"), 0o755); err != nil {
		t.Fatal(err)
	}
	for program, refusal := range map[string]string{
		"./power-off": "", dir + "/power-off": "", "sh": "", "power-off": "write ./power-off", "./other": "no such file",
	} {
		c := Config{ID: 1, Peers: map[site.ControllerID]string{1: "a:1"}, FenceCommand: []string{program}, Dir: dir}
		if err := c.Complete(); (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
			t.Errorf("%s: %v", program, err)
		}
		if errand := c.powerOff(&state.Node{}, 1); errand.Dir != dir {
			t.Errorf("%s runs in %q", program, errand.Dir)
		}
	}
}
