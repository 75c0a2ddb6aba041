package sim

import (
	"testing"

	"splay/internal/cluster/state"
)

// Ada's later jobs wait for her quota, on a site that has room for them.
func TestJobsThatEndWhileOthersWaitForAQuotaKeepTheSwing(t *testing.T) {
	t.Parallel()
	run := func(adasWork, bobsWork string) *World {
		w := begin(t, 1, `{"duration_s": 140, "settle_s": 60, "site": {"cap_w": 1200000, "nodes": 80, "accelerators_per_node": 8},
			"jobs": [{"name": "first", "user": "ada", "count": 90, "accelerators": 4, "work_s": %s},
				{"name": "later", "user": "ada", "count": 90, "accelerators": 4, "submit_s": 5},
				{"name": "other", "user": "bob", "count": 60, "accelerators": 4, "work_s": %s}]}`, adasWork, bobsWork)
		w.Propose(state.Command{SetQuota: &state.SetQuota{User: "ada", Quota: state.Quota{Accelerators: new(360)}}}, func(state.Result) {})
		return w
	}
	keeps(t, finish(t, run("[100, 101]", "1000")).Judge(), "swing")
	keeps(t, finish(t, run("1000", "[100, 110]")).Judge(), "swing")
}
