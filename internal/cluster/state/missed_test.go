package state

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/test/openbug"
)

// No scheduler has said that the user has any job.
func TestAnAdoptingNodeCannotBillAUserWhoRanNothing(t *testing.T) {
	s := New(DefaultLeast)
	s.Apply(&Command{Enrol: &NodeSpec{Name: "a", Mode: site.Adopt, Hardware: site.Hardware{Accelerators: 8, Peak: 700, Floor: 200}}})
	s.Apply(&Command{Adopt: &Adopt{Node: 1, Checked: true, Work: []Work{{Gang: "made-up", User: "ada", Slots: 1, Members: 1, Total: 1}}}})
	openbug.Expect(t, "an adopting node can bill anybody", s.User("ada").Running > 0, "ada has a job on the node's word alone")
}

func TestMissedWorkIsBilledOnce(t *testing.T) {
	s, start := New(DefaultLeast), site.Time(1000*time.Hour)
	for _, name := range []string{"a", "b"} {
		s.Apply(&Command{At: start, Enrol: &NodeSpec{Name: name, Mode: site.Adopt, Hardware: site.Hardware{Accelerators: 8, Peak: 700, Floor: 200}}})
	}
	work := func(gang string) Work { return Work{Gang: gang, User: "ada", Slots: 3, Members: 1, Total: 1} }
	adopt := func(at time.Duration, c Adopt) {
		t.Helper()
		if result, _ := s.Apply(&Command{At: start.Add(at), Adopt: &c, BeginMetering: true}); result.Refusal != nil {
			t.Fatal(result.Refusal)
		}
	}
	adopt(500*time.Second, Adopt{Node: 1, Work: []Work{work("heard")}})
	for _, step := range []struct {
		what         string
		node         site.NodeID
		gang         string
		from, to     int
		jobs, billed int
	}{
		{"a job", 1, "g", 10, 40, 2, 30},
		{"its repeat", 1, "g", 10, 40, 2, 30},
		{"its other node", 2, "g", 11, 51, 2, 70},
		{"the next job of that name", 1, "g", 41, 51, 3, 80},
		{"work that was adopted by a call with no answer", 1, "heard", 499, 600, 3, 80},
		{"a part of that job on a node that was cut off", 2, "heard", 499, 599, 3, 180},
		{"work from before the enrolment", 1, "old", -20, -10, 3, 180},
	} {
		m := Missed{Work: work(step.gang), Run: int64(step.from), Lasted: time.Duration(step.to-step.from) * time.Second, Ago: time.Duration(700-step.to) * time.Second}
		adopt(700*time.Second, Adopt{Node: step.node, Missed: []Missed{m}})
		if jobs, ms := len(s.List(Query{Limit: 9})), s.User("ada").UnmeasuredMS; jobs != step.jobs || ms != int64(2000*step.billed) {
			t.Fatalf("after %s there are %d jobs, which are billed %d ms", step.what, jobs, ms)
		}
	}
	adopt(700*time.Second, Adopt{Node: 1, Missed: []Missed{{Work: work("heard"), Run: 640, Lasted: time.Minute, Inherited: true}}})
	if s.Job(4) != nil {
		t.Error("work that an earlier agent had a task for is listed again")
	}
	if job := s.Job(2); job.State != Done || job.Accelerators != 4 || job.Started != start.Add(10*time.Second) || job.Ended != start.Add(51*time.Second) {
		t.Errorf("the gang is listed as %+v", job)
	}
}
