package telemetry

import (
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/rhythm"
	"splay/internal/power/wire"
)

const epoch site.Time = 1e18

var both = []site.FeederID{0, 1}

func TestLateTelemetryIsDatedByItsMaking(t *testing.T) {
	const lag = 1500 * time.Millisecond
	s := New()
	var at site.Time
	for i := range 4000 {
		at = epoch.Add(time.Duration(i) * Interval)
		draw := site.Watts(1000 + 10*(i%2))
		if i == 3000 { // more than a minute before the end
			draw = 1
		}
		s.Record(at.Add(lag), &wire.Telemetry{From: 1, Feeder: 0, At: at, Nodes: 1, Draw: draw})
		if i == 0 {
			if _, ok := s.Sample(both, 2, Limits{}); ok {
				t.Fatal("the site was sampled before every feeder had spoken")
			}
		}
		s.Record(at.Add(lag), &wire.Telemetry{From: 2, Feeder: 1, At: at, Nodes: 1, Draw: draw})
		s.Sample(both, 2, Limits{})
	}
	p := s.Picture()
	if last := p.History[len(p.History)-1]; last.At != at || last.Draw != 2020 || len(p.History) != 3001 {
		t.Errorf("the last of %d samples is %+v", len(p.History), last)
	}
	if p.Swing != 20 || p.AgeMedian != lag {
		t.Errorf("the swing is %v and the age %v", p.Swing, p.AgeMedian)
	}
}

func TestNodesComingUpAreNoSwing(t *testing.T) {
	s := New()
	for i, step := range []struct{ served, alive int }{{2, 2}, {5, 10}, {10, 10}, {4, 10}, {10, 10}} {
		at := epoch.Add(time.Duration(i) * Interval)
		s.Record(at, &wire.Telemetry{At: at, Nodes: step.served, Draw: site.Watts(1000*step.served + i)})
		s.Sample(both[:1], step.alive, Limits{})
	}
	if p := s.Picture(); len(p.History) != 3 || p.Swing != 2 {
		t.Errorf("the swing is %v over %+v", p.Swing, p.History)
	}
}

func TestPowerThatHasReturnedStaysInTheSwingAndIsAllowedFor(t *testing.T) {
	s := New()
	for i, step := range []struct{ draw, returning, swing, allowed site.Watts }{
		{900, 0, 0, 0}, {300, 600, 600, 0}, {600, 300, 600, 0}, {880, 20, 600, 600}, {910, 0, 610, 580},
	} {
		word := wire.Telemetry{At: epoch.Add(time.Duration(i) * Interval), Nodes: 1, Draw: step.draw}
		word.Level.Returning, word.Level.Running = step.returning, 1000
		s.Record(word.At, &word)
		s.Sample(both[:1], 1, Limits{})
		if p := s.Picture(); p.Swing != step.swing || p.Allowed.Returned != step.allowed {
			t.Errorf("after %+v the swing is %v, with %+v allowed", step, p.Swing, p.Allowed)
		}
	}
}

func TestAFeederIsCountedOnceAcrossAHandover(t *testing.T) {
	s := New()
	for _, step := range []struct {
		from       site.ControllerID
		ms         int
		draw, want site.Watts
	}{
		{1, 0, 100, 100},
		{1, 100, 60, 60},
		{2, 110, 40, 100}, // both serve a part
		{1, 0, 100, 100},  // overtaken
		{2, 400, 100, 100},
		{1, 120, 60, 100}, // the last word of one that has been replaced
	} {
		at := epoch.Add(time.Duration(step.ms) * time.Millisecond)
		s.Record(at, &wire.Telemetry{From: step.from, At: at, Draw: step.draw})
		if got := s.Feeder(0).Draw; got != step.want {
			t.Errorf("after %+v the feeder draws %v", step, got)
		}
	}
}

func TestAPlanIsCountedOnceWhileNodesMoveAndBothAreOnceTheyHaveSettled(t *testing.T) {
	s := New()
	say := func(from site.ControllerID, ms, nodes, plannedFor int) site.Watts {
		word := wire.Telemetry{From: from, At: epoch.Add(time.Duration(ms) * time.Millisecond), Nodes: nodes}
		word.Level.Running, word.Level.Line = site.Watts(200*plannedFor), site.Watts(100*plannedFor)
		s.Record(word.At, &word)
		return s.Feeder(0).Line
	}
	say(1, 0, 6, 6)
	for ms := 100; ms <= 300; ms += 100 {
		if say(1, ms, 2, 6); say(2, ms, 4, 4) != 600 {
			t.Errorf("%d ms into the move, the line is %v", ms, s.Feeder(0).Line)
		}
	}
	for ms := 400; ms <= 700; ms += 100 {
		say(1, ms, 2, 2)
		say(2, ms, 4, 4)
	}
	if line := s.Feeder(0).Line; line != 600 {
		t.Errorf("with the nodes divided, the line is %v", line)
	}
}

func TestTheReportOfAJobThatDoesNotRunIsDropped(t *testing.T) {
	s := New()
	s.Record(epoch, &wire.Telemetry{At: epoch, Reports: []wire.Report{{Job: 2, At: epoch}}})
	if _, kept := s.Report(2); kept {
		t.Error("it was kept")
	}
}

func TestSlow(t *testing.T) {
	h := &site.Hardware{Peak: 2000, Floor: 600}
	for _, c := range []struct {
		limit, high site.Watts
		known       bool
		want        string
	}{
		{2000, 2000, true, ""},
		{1500, 900, true, ""},
		{600, 600, false, "floor"},
		{1500, 1500, false, "no rhythm"},
		{1500, 1500, true, "while it computes"},
	} {
		got := Slow(&wire.Report{Limit: c.limit, Rhythm: rhythm.Model{Known: c.known, High: c.high}}, h, ByCap)
		if !strings.Contains(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("%+v: %q", c, got)
		}
	}
}

func TestAFeederThatHasNeverReportedIsLate(t *testing.T) {
	s, both := New(), []site.FeederID{0, 1}
	s.Record(epoch, &wire.Telemetry{At: epoch, Nodes: 1, Draw: 1000})
	s.Expect(epoch, both)
	if s.Expect(epoch.Add(time.Minute), both); s.Picture().UnheardSince != epoch {
		t.Errorf("it is unheard since %v, want %v", s.Picture().UnheardSince, epoch)
	}
	s.Record(epoch, &wire.Telemetry{Feeder: 1, At: epoch, Nodes: 1, Draw: 1000})
	if s.Expect(epoch.Add(time.Minute), both); s.Picture().UnheardSince != 0 {
		t.Error("it is still unheard after its first report")
	}
}
