package runner

import (
	"testing"

	"splay/internal/power/wire"
)

func TestHydraPassesAScriptsVariablesOnlyWithinOneTask(t *testing.T) {
	for nodes, want := range map[uint32]string{1: "", 2: "none"} {
		l := &launch{Env: map[string]string{}}
		must(t, l.useMPI(wire.Task{Nodes: nodes}, Spec{MPI: true}, ""))
		if got := l.Env["HYDRA_ENV"]; got != want {
			t.Errorf("on %d nodes, HYDRA_ENV is %q", nodes, got)
		}
	}
}
