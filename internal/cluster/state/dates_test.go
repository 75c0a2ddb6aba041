package state

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

func TestEveryStoredDateSaysHowItMovesWithTheClock(t *testing.T) {
	date := reflect.TypeFor[site.Time]()
	fields := storedFields()
	for line, f := range fields {
		inner := f.Type
		for slices.Contains([]reflect.Kind{reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map}, inner.Kind()) {
			inner = inner.Elem()
		}
		// A command is applied at once, and the events are only a record.
		if inner != date || strings.HasPrefix(line, "Command.") || strings.HasPrefix(line, "Shelf.") {
			continue
		}
		if !slices.Contains([]string{"moves", "stays", "own"}, f.clock) {
			t.Errorf(`%v.%s is a stored date, so it needs the tag clock:"moves", "stays" or "own": see dates.go`, f.owner, f.Name)
		}
		if f.clock == "moves" && !reachedByMover(line, fields) {
			t.Errorf("%v.%s is in a map or an array, where moveDates does not look", f.owner, f.Name)
		}
	}
}

func reachedByMover(line string, fields map[string]storedField) bool {
	path := strings.Fields(line)[0]
	for other := range fields {
		holder, kind, _ := strings.Cut(other, " ")
		if strings.HasPrefix(path+".", holder+".") && (strings.Contains(kind, "map") || strings.Contains(kind, "array")) {
			return false
		}
	}
	return true
}

// step steps the rig's clock, and the stored dates with it.
func (r *rig) step(by time.Duration) {
	r.now = r.now.Add(by)
	r.ok(Command{ClockStep: &ClockStep{Number: r.ClockSteps().Count + 1, Least: by, Most: by}})
}

func TestAStepOfTheClockChangesNoJobsAgeOrRunningTime(t *testing.T) {
	for _, by := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		r := newRig(t, 2)
		r.SetVersion(Newest)
		delayed := submission(1)
		delayed.Submit.Spec.Delay = time.Hour
		running, waiting, later := r.ok(submission(8)).Job, r.ok(submission(8)).Job, r.ok(delayed).Job
		start := func(id site.JobID, node site.NodeID) {
			r.ok(Command{Starts: []Start{{Job: id, Attempt: 1, Placement: []Piece{{Node: node, Slots: 0xff}}}}})
		}
		start(running, 1)
		before, shown := r.Job(running), must(encoding.Marshal(r.Job(running)))
		begins := r.Job(later).EarliestStart()

		r.step(by)

		start(waiting, 2)
		for node, id := range map[site.NodeID]site.JobID{1: running, 2: waiting} {
			r.ok(Command{Ends: []End{{Node: node, Status: wire.TaskStatus{Job: id, Attempt: 1, State: wire.TaskDone}}}})
			job := r.Job(id)
			ran, lived := job.Ended.Sub(job.Started), job.Ended.Sub(job.Submitted)
			if ran <= 0 || lived > time.Minute || job.Ended > r.now || job.Events[0].At != job.Started {
				t.Errorf("after a step of %v, job %d ran for %v of the %v since its submission, and ended %v ago", by, id, ran, lived, r.now.Sub(job.Ended))
			}
		}
		if moved := r.Job(later).EarliestStart().Sub(begins); moved != by {
			t.Errorf("a step of %v moves the end of a delay by %v", by, moved)
		}
		if !bytes.Equal(shown, must(encoding.Marshal(before))) {
			t.Error("the step has changed a record that the state had shown")
		}
	}
}

func TestAStepOfTheClockLeavesANodeAsideForAsLongAsItHadLeft(t *testing.T) {
	r := newRig(t, 8)
	r.SetVersion(Newest)
	r.ok(Command{Asides: []SetAside{{Node: 1, Reason: "fails jobs"}}})
	until := r.Node(1).Aside.Until
	r.step(-2 * time.Hour)
	if moved := r.Node(1).Aside.Until.Sub(until); until == 0 || moved != -2*time.Hour {
		t.Errorf("its return has moved by %v", moved)
	}
}

func TestATaskThatWasMarkedBeforeTheUpgradeFollowsAStepOfTheClock(t *testing.T) {
	r := newRig(t, 1)
	r.SetVersion(V5)
	c := submission(8)
	c.Submit.Spec.Preemptible = true
	r.ok(c)
	r.start(1, 1)
	due := r.now.Add(time.Hour)
	r.ok(Command{Curb: &Curb{Sheds: []Shed{{Job: 1, Attempt: 1, Shedding: Shedding{At: due}}}}})
	r.ok(Command{Upgrade: V6})
	task := r.Node(1).Assignment.Tasks[0]
	task.FollowShift(2 * time.Hour)
	if moved := task.ShedAt.Sub(due); moved != 2*time.Hour {
		t.Errorf("a node that has the new clock first moves the time by %v", moved)
	}
}
