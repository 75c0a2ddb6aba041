package e2e

import (
	"syscall"
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/lab/testbed"
)

// draw returns the site's latest true draw.
func (m *plantMeter) draw() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.flows) == 0 {
		return 0
	}
	return m.flows[len(m.flows)-1].DrawW
}

// The job computes all the time, and its ranks wait for the slowest. So the draw is high only while every agent has its own grant.
func TestAgentsThatShareOneLoopEachFollowTheCap(t *testing.T) {
	const nodes = 48
	var meter plantMeter
	s := startRecordedSite(t, `{"duration_s": 600, "site": {"cap_w": 96000, "nodes": 48, "accelerators_per_node": 1, "swing_w": 1e6},
		"jobs": [{"name": "load", "count": 1, "accelerators": 48, "period_s": 3000, "duty": 0.999}]}`, testbed.Config{Meter: &meter, AgentsPerProcess: nodes})
	sh := newShell(t)
	sh.eventually("all rise from their floors", func() bool { return meter.draw() > nodes*1500 })

	leader := testbed.ControllerName(s.Leader())
	s.check(s.Signal(syscall.SIGKILL, leader))
	s.check(s.Start(leader))
	must(s.operator.SetCap(t.Context(), &pb.SetCapRequest{CapW: nodes * 1000}))
	sh.eventually("all come down to a lower cap", func() bool { return meter.draw() <= nodes*1000 })
}
