package api_test

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/cluster/state"
	"splay/internal/lab/apitest"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

// wakeAmongSilentNodes brings every controller back from an image that is an hour old by its clock, out of the nodes' reach.
func wakeAmongSilentNodes(s *apitest.Site) (rejoin func()) {
	var heal func()
	s.With(func(w *sim.World) {
		heal = w.Isolate(false, sim.NodeProcess(0), sim.NodeProcess(1), sim.NodeProcess(2), sim.NodeProcess(3))
		var controllers []sim.Process
		for _, id := range w.Members() {
			w.Backup(id)
			w.StepWallClock(id, 40*state.LongestStep)
			controllers = append(controllers, sim.ControllerProcess(id))
		}
		restart := w.Hit(scenario.Rollback, controllers...)
		w.RunUntil(w.Now() + 100*time.Millisecond)
		restart()
		w.RunUntil(w.Now() + 2*time.Second)
	})
	return func() { s.With(func(*sim.World) { heal() }) }
}

// Images of former members differ in nothing from those of the present ones until a node calls.
func TestFormerMembersThatNobodyReachesAreNoCluster(t *testing.T) {
	s := start(t)
	ctx, operator := t.Context(), s.Client(auth.Founder, 1, 2, 3)
	rejoin := wakeAmongSilentNodes(s)
	const why = "most nodes have yet to call"

	refused(t, errOf(operator.GetSite(ctx, &pb.GetSiteRequest{Consistency: strict})), connect.CodeUnavailable, why)
	refused(t, errOf(operator.CancelJob(ctx, &pb.CancelJobRequest{Id: 99})), connect.CodeUnavailable, why)
	if _, err := operator.SetCap(ctx, &pb.SetCapRequest{CapW: 50_000}); !client.Unknown(err) || !strings.Contains(err.Error(), why) {
		t.Errorf("a cut is answered: %v", err)
	}
	doubted := must(operator.GetSite(ctx, &pb.GetSiteRequest{}))
	if f := doubted.GetFreshness(); !f.GetStale() || f.AgeS != nil || !strings.Contains(f.GetReason(), why) {
		t.Errorf("a read is marked %v", f)
	}
	if doubted.GetCapW() != 50_000 {
		t.Errorf("the cut has not been applied: the cap is %v", doubted.GetCapW())
	}
	hardware := &pb.Hardware{Gpus: 1, PeakW: 2000, FloorW: 600, IdleW: 300}
	if _, err := operator.Enrol(ctx, &pb.EnrolRequest{Name: "newcomer", Secret: "a long enough secret", Hardware: hardware}); err != nil && strings.Contains(err.Error(), why) {
		t.Errorf("an enrolment waits for the nodes: %v", err)
	}

	rejoin()
	patient := s.Client(auth.Founder)
	must(patient.SetCap(ctx, &pb.SetCapRequest{CapW: 51_000}))
	must(patient.GetSite(ctx, &pb.GetSiteRequest{Consistency: strict}))
}
