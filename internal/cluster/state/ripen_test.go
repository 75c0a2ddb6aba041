package state

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"

	"splay/internal/base/site"
)

// The work is counted by the memory that it takes.
func TestACommandCostsNoMoreBesideJobsWithManyDependencies(t *testing.T) {
	bytesOfACommand := func(dependencies site.JobID) uint64 {
		r := newRig(t, 1)
		var after []Dependency
		for range dependencies {
			after = append(after, Dependency{First: r.ok(submission(8)).Job, On: AllEnded})
		}
		for range 2 * ripenAtOnce {
			r.ok(dependent(after...))
		}
		r.ok(Command{Cancel: &Cancel{Job: 1}})
		var before, then runtime.MemStats
		runtime.ReadMemStats(&before)
		r.Apply(&Command{At: r.now, DrawTicket: true})
		runtime.ReadMemStats(&then)
		return then.TotalAlloc - before.TotalAlloc
	}
	few, many := bytesOfACommand(2), bytesOfACommand(200)
	if many > 2*few {
		t.Errorf("a command allocates %d kB beside 2 each, and %d kB beside 200", few/1000, many/1000)
	}
}

// dependents queues an array of a user's that awaits job 1.
func (r *rig) dependents(user string, count int, on Condition) {
	c := dependent(Dependency{First: 1, On: on})
	c.Submit.Spec.User = user
	for i := range count {
		c.Submit.Array = append(c.Submit.Array, uint32(i))
	}
	r.ok(c)
}

func TestDependenciesRipenAlikeThroughAnUpgradeAndSnapshots(t *testing.T) {
	r := newRig(t, 1)
	r.SetVersion(V5)
	r.ok(submission(8))
	for user := range 40 {
		r.dependents(fmt.Sprint("user", 99-user), 300, Condition(user%3))
	}
	r.ok(Command{Cancel: &Cancel{Job: 1}})
	r.ok(Command{DrawTicket: true})
	if last := site.JobID(1 + 6*3*300 + 200); r.Job(last).State != Cancelled || r.Job(last+1).State != Queued {
		t.Fatal("format 5 does not tell the lowest 1,000 with every command")
	}
	for c := (Command{Upgrade: V6}); r.Ripe(); c = (Command{Ripen: true}) {
		loaded := must(Decode(r.Encode()))
		r.Apply(&c)
		loaded.Apply(&c)
		if !bytes.Equal(r.Encode(), loaded.Encode()) {
			t.Fatal("a controller that has loaded a snapshot goes on otherwise")
		}
	}
	for job := range r.Jobs(Queued) {
		if len(job.Awaits) > 0 {
			t.Fatalf("job %d still waits", job.ID)
		}
	}
}

func TestOutcomesThatWereKeptForADependencyAreForgottenAFewAtATime(t *testing.T) {
	r := newRig(t, 1)
	r.ok(submission(8))
	for range (KeepRecords+KeepOutcomes)/MaxArray + 4 {
		r.dependents("ada", MaxArray, AllDone)
	}
	r.ok(Command{Cancel: &Cancel{Job: 1}})
	for r.Ripe() || r.finished.Len() > KeepRecords+KeepOutcomes {
		kept := r.jobs.Len()
		r.Apply(&Command{At: r.now, Ripen: true})
		if forgotten := kept - r.jobs.Len(); forgotten > MaxArray {
			t.Fatalf("one command forgets %d jobs", forgotten)
		}
	}
}
