package controller

import (
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/rhythm"
	"splay/internal/power/wire"
)

func TestAJobWithNoRhythmSaysWhenItDrawsLittle(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	id := c.do(submit("", 8)).Job
	c.await(id, state.Running)
	const always = ^rhythm.Trail(0)
	for _, step := range []struct {
		what   string
		span   time.Duration
		report wire.Report
		reason string
	}{
		{"as it starts", 6 * time.Second, wire.Report{Draw: 310, Need: 2000}, ""},
		{"never having computed", time.Minute, wire.Report{Draw: 310, Need: 2000}, "idle"},
		{"computing steadily", time.Minute, wire.Report{Draw: 1900, Need: 2000, Trail: always}, ""},
		{"computing in short bursts", time.Minute, wire.Report{Draw: 600, Need: 2000, Trail: 0xff00}, ""},
		{"with sensors that have failed", time.Minute, wire.Report{Draw: 0}, ""},
		{"at its floor", time.Minute, wire.Report{Draw: 600, Limit: 600, Need: 2000, Trail: always}, "loses"},
		{"hung", 20 * time.Second, wire.Report{Draw: 500, Need: 2000, Trail: always}, "stalled"},
		{"computing again", 3 * time.Second, wire.Report{Draw: 1900, Need: 2000}, ""},
	} {
		for range step.span / (3 * time.Second) {
			c.run(3 * time.Second)
			r := step.report
			r.Job, r.At, r.Rhythm.High, r.Speed = id, c.leader().Time(c.now), 1900, 0.74
			if r.Limit == 0 {
				r.Limit, r.Speed = 2000, 1
			}
			c.leader().Telemetry(c.now, &wire.Telemetry{At: r.At, Reports: []wire.Report{r}})
		}
		news := c.leader().JobNews(id)
		quiet := step.reason == "idle" || step.reason == "stalled"
		if !strings.HasPrefix(news.Why, step.reason) || step.reason == "" && news.Why != "" || quiet != (news.Report.Speed == 0) || quiet != (news.Stalled > 0) {
			t.Errorf("%s, it has a speed of %v and is told %q", step.what, news.Report.Speed, news.Why)
		}
	}
}

func TestAJobThatDrawsWellUnderItsLimitIsNotSaidToBeSlowed(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	id := c.do(submit("", 8)).Job
	c.await(id, state.Running)
	for _, draw := range []site.Watts{1500, 900} {
		c.run(3 * time.Second)
		r := wire.Report{Job: id, At: c.leader().Time(c.now), Rhythm: rhythm.Model{High: 1500}, Draw: draw, Limit: 1500, Need: 2000, Speed: 0.9}
		c.leader().Telemetry(c.now, &wire.Telemetry{At: r.At, Reports: []wire.Report{r}})
		news, limited := c.leader().JobNews(id), draw == r.Limit
		if limited != strings.HasPrefix(news.Why, "loses") || limited != (news.Report.Speed > 0) {
			t.Errorf("drawing %v, it has a speed of %v and is told %q", draw, news.Report.Speed, news.Why)
		}
	}
}

func TestAJobHasNoSpeedOnceItsRestIsOverdue(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	id := c.do(submit("", 8)).Job
	c.await(id, state.Running)
	model := rhythm.Model{Known: true, Compute: 6 * time.Second, Exchange: time.Second, High: 2000, Low: 500, Rest: 500}
	speedAfter := func(span time.Duration, draw site.Watts, trail rhythm.Trail) float32 {
		c.run(span)
		r := wire.Report{Job: id, At: c.leader().Time(c.now), Rhythm: model, Draw: draw, Limit: 1100, Trail: trail, Speed: 0.74}
		c.leader().Telemetry(c.now, &wire.Telemetry{At: r.At, Reports: []wire.Report{r}})
		return c.leader().JobNews(id).Report.Speed
	}
	computing, resting, overdue := speedAfter(time.Second, 1100, 1), speedAfter(time.Second, 500, 1<<20), speedAfter(3*time.Second, 500, 0)
	if computing == 0 || resting == 0 || overdue != 0 {
		t.Errorf("its speed is %v as it computes, %v after a second of rest, and %v after four", computing, resting, overdue)
	}
}

func TestAJobSaysThatOneOfItsRanksHasEnded(t *testing.T) {
	c := newCluster(t, 1, testSite(2))
	id := c.do(submit("", 16)).Job
	c.await(id, state.Running)
	first := c.leader().State().Job(id).Placement[0].Node
	c.do(state.Command{Ends: []state.End{{Node: first, Status: wire.TaskStatus{Job: id, Attempt: 1, State: wire.TaskDone}}}})
	if why := c.leader().JobNews(id).Why; !strings.HasPrefix(why, "rank 0 has ended") {
		t.Errorf("it is told %q", why)
	}
}
