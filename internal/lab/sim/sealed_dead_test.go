package sim

import "testing"

func TestASealedNodeWhoseAgentIsDeadStopsBurning(t *testing.T) {
	t.Parallel()
	for name, events := range map[string]string{
		"two agents":                `{"at_s": 40, "do": "kill", "target": "nodes:2"}`,
		"all agents":                `{"at_s": 40, "do": "kill", "target": "nodes:6"}`,
		"frozen agents":             `{"at_s": 40, "do": "pause", "target": "nodes:6"}`,
		"agents that thaw midway":   `{"at_s": 40, "do": "pause", "target": "nodes:6", "for_s": 280}`,
		"and the leader":            `{"at_s": 40, "do": "kill", "target": "nodes:2"}, {"at_s": 150, "do": "kill", "target": "leader", "for_s": 5}`,
		"agents that return midway": `{"at_s": 40, "do": "kill", "target": "nodes:6", "for_s": 220}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := recordOf(t, begin(t, 1, `{"duration_s": 600, "settle_s": 30, "site": {"cap_w": 72000, "nodes": 6, "accelerators_per_node": 8, "swing_w": 20000},
				"jobs": [{"name": "a", "count": 1, "accelerators": 48, "work_s": 40}], "events": [%s]}`, events))
			if burnt, swing := run.Power[len(run.Power)-1].BallastW, run.Judge().SwingW; burnt > 0 || swing >= 20000 {
				t.Errorf("%.0f W burn nine minutes after the job ended, and the swing was %.0f W", burnt, swing)
			}
		})
	}
}
