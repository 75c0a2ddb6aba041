package sim

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/corridor"
)

func TestNoNodeOrImpossibleLimitUnsealsASiteThatKeepsAGridsLimit(t *testing.T) {
	t.Parallel()
	w := underAGridsLimit(t)
	spec := w.Controller(w.Leader()).State().Node(1).NodeSpec
	spec.Hardware.Ballast = false
	w.Propose(state.Command{Enrol: &spec}, func(state.Result) {})
	w.RunUntil(25 * time.Second)
	if s := w.Controller(w.Leader()).State(); !s.Contract().Sealed || s.Node(1).Open() {
		t.Errorf("with a node that has lost its ballast, sealed is %t, and that it takes jobs is %t", s.Contract().Sealed, s.Node(1).Open())
	}
	w.Propose(state.Command{SetSwing: &state.SetSwing{Limits: []corridor.Limit{{Window: time.Second, Watts: 10}}}}, func(state.Result) {})
	w.RunUntil(30 * time.Second)
	if !w.Controller(w.Leader()).State().Contract().Sealed || verdict(w).Guaranteed {
		t.Error("a limit that nothing can keep has unsealed the site, or is said to be guaranteed")
	}
}

func TestASealedSiteReturnsFromItsOutageCapWithinItsBudget(t *testing.T) {
	t.Parallel()
	for _, outageCap := range []site.Watts{19_200, 26_000} {
		w := begin(t, 20, `{"events": [{"at_s": 60, "do": "kill", "target": "controllers:3", "for_s": 100}], `+busySealed[1:], 1)
		w.Propose(state.Command{SetOutageCap: &state.SetOutageCap{Watts: outageCap}}, func(state.Result) {})
		withEightKilowatts(w).RunUntil(599 * time.Second)
		if limit := w.meanLimits()[w.JobID(0)]; limit < 1300 {
			t.Errorf("from %v, a job has come back only to %.0f W", outageCap, limit)
		}
		keepsEightKilowatts(t, w)
	}
}
