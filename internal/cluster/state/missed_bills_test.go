package state

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// afterAnAgentsOutage adopts the gang x, of one accelerator, whose end is reported 100 s later along with some missed work.
func afterAnAgentsOutage(t *testing.T, trimmed bool, missed ...Missed) *State {
	t.Helper()
	s, start := New(DefaultLeast), site.Time(1000*time.Hour)
	back := start.Add(100 * time.Second)
	s.Apply(&Command{At: start, Enrol: &NodeSpec{Name: "a", Mode: site.Adopt, Hardware: site.Hardware{Accelerators: 8, Peak: 700, Floor: 200}}})
	s.Apply(&Command{At: start, BeginMetering: true, Adopt: &Adopt{Node: 1, Work: []Work{onFirstCard("x")}}})
	s.Apply(&Command{At: back, Ends: []End{{Node: 1, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskDone, Unseen: true}}}})
	if !s.Job(1).State.Finished() {
		t.Fatal("the job has not ended")
	}
	if trimmed {
		s.trim(1, 0)
	}
	if result, _ := s.Apply(&Command{At: back, BeginMetering: true, Adopt: &Adopt{Node: 1, Missed: missed}}); result.Refusal != nil {
		t.Fatal(result.Refusal)
	}
	return s
}

func onFirstCard(gang string) Work {
	return Work{Gang: gang, User: "ada", Slots: 1, Members: 1, Total: 1}
}

func TestAnOldNoteDoesNotBillATrimmedJobAgain(t *testing.T) {
	s := afterAnAgentsOutage(t, true, Missed{Work: onFirstCard("x"), Run: 1, Lasted: 100 * time.Second, Inherited: true})
	if ms := s.User("ada").UnmeasuredMS; s.Job(2) != nil || ms != 100_000 {
		t.Errorf("a job of 100 s is billed %d ms", ms)
	}
}

func TestMissedPartsOfAGangOnOneNodeAreOneJob(t *testing.T) {
	rest := onFirstCard("y")
	rest.Slots = 0xfe
	s := afterAnAgentsOutage(t, false,
		Missed{Work: rest, Run: 2, Lasted: 15 * time.Second, Ago: time.Second},
		Missed{Work: onFirstCard("y"), Run: 1, Lasted: 16 * time.Second})
	if job := s.Job(2); s.Job(3) != nil || job.Accelerators != 8 || len(job.Placement) != 1 || job.Metering.GapMS() != 121_000 {
		t.Errorf("the job is %+v", job)
	}
}
