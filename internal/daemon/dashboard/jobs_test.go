package dashboard_test

import (
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
	"splay/internal/lab/sim"
)

func TestAFilterByUserShowsTheirQueuedJobsToo(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	operator := apitest.Start(t).Client(auth.Founder)
	submit(t, operator, "ada", &pb.JobSpec{Name: "fits", Gpus: 1})
	submit(t, operator, "ada", &pb.JobSpec{Name: "waits", Gpus: 32})
	p.open(openGateway(t, operator).Link)
	p.see("#link", "live")
	p.goTo("#/jobs")
	p.press("#user", "ada"+enter)
	p.see("#list", "waits")
	p.see("#list", "fits")
	p.count("#list tbody tr", 2)
}

func TestAStallIsExplainedAndHasNoSpeed(t *testing.T) {
	t.Parallel()
	p, site := newTab(t), apitest.Start(t)
	operator := site.Client(auth.Founder)
	must(operator.SetSwing(t.Context(), &pb.SetSwingRequest{Ballast: new(false)}))
	site.With(func(w *sim.World) { w.Plant.Stall("", w.Now()+time.Hour) })
	p.open(openGateway(t, operator).Link)
	p.see("#tiles", "stalled or are idle: 4 of 4")
	p.goTo("#/job/1")
	p.see("#job-tiles .tile.warn", "SpeedStalled")
}
