package state

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

var midnight = site.Time(time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC).UnixNano())

func hours(from, to int) Period {
	return Period{From: midnight.Add(time.Duration(from) * time.Hour), To: midnight.Add(time.Duration(to) * time.Hour)}
}

// nextAt dates the next command, so long after midnight.
func (r *rig) nextAt(d time.Duration) { r.now = midnight.Add(d - time.Second) }

func used(joules int64, held time.Duration) Amount {
	return Amount{Joules: joules, AcceleratorMS: held.Milliseconds()}
}

func (r *rig) wantUsage(q UsageQuery, want map[Group]Amount) {
	r.Helper()
	for _, s := range []*State{r.State, must(Decode(r.Encode()))} {
		if got := s.Usage(q, r.now); !maps.Equal(got, want) {
			r.Errorf("%+v: got %v, want %v", q, got, want)
		}
	}
}

// runFor runs a job of 8 accelerators for a second, in which it uses 100 J.
func (r *rig) runFor(user string, labels map[string]string) {
	id := r.ok(Command{Submit: &Submit{Spec: Spec{User: user, Accelerators: 8, Labels: labels}}}).Job
	r.start(id, 1)
	r.ok(Command{Ends: []End{{Node: 1, Status: wire.TaskStatus{Job: id, Attempt: 1, State: wire.TaskDone}}}, Energy: []Energy{{Job: id, Joules: 100}}})
}

var ada = Group{Named, "ada"}

func TestAJobThatSpansAPeriodsEdgesCountsOnlyItsPart(t *testing.T) {
	r := newRig(t, 1)
	id := r.ok(submission(8)).Job
	r.nextAt(-30 * time.Minute)
	r.start(id, 1)
	r.nextAt(10 * time.Minute)
	r.ok(Command{Energy: []Energy{{Job: id, Joules: 4000}}})
	r.nextAt(50 * time.Minute)
	r.ok(Command{Drain: &Drain{Node: 1}})
	r.wantUsage(UsageQuery{Period: hours(0, 1)}, map[Group]Amount{ada: used(1000, 8*50*time.Minute)})

	r.nextAt(130 * time.Minute)
	r.ok(Command{Ends: []End{{Node: 1, Status: wire.TaskStatus{Job: id, Attempt: 1, State: wire.TaskDone}}}, Energy: []Energy{{Job: id, Joules: 1200}}})
	r.nextAt(100 * time.Hour)
	for range 2 {
		r.wantUsage(UsageQuery{Period: hours(-24, 0)}, map[Group]Amount{ada: used(3000, 8*30*time.Minute)})
		r.wantUsage(UsageQuery{Period: hours(0, 1)}, map[Group]Amount{ada: used(1500, 8*time.Hour)})
		r.wantUsage(UsageQuery{Period: hours(1, 48)}, map[Group]Amount{ada: used(700, 8*70*time.Minute)})
		r.wantUsage(UsageQuery{Period: hours(3, 48)}, map[Group]Amount{})
		r.jobs.Delete(id) // as once it is forgotten
	}
}

func TestAnAdoptedJobCountsWhatItHeldAsItGrew(t *testing.T) {
	r := newRig(t, 1)
	r.ok(r.inMode(1, site.Adopt))
	work := found("g", 0xf, 1)
	r.nextAt(0)
	r.ok(Command{Adopt: &Adopt{Node: 1, Work: []Work{work}}})
	r.nextAt(time.Hour)
	r.ok(Command{Adopt: &Adopt{Node: 1, Work: []Work{found("g", 0xff, 1)}}})
	r.nextAt(2 * time.Hour)
	r.ok(Command{Energy: []Energy{{Job: 1, Joules: 9}}})
	r.wantUsage(UsageQuery{Period: hours(0, 5)}, map[Group]Amount{{Named, work.User}: used(9, 12*time.Hour)})
}

func TestUsageAddsUpToWhatTheJobsHeldAndDrew(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 2))
		r := newRig(t, 8)
		r.nextAt(0)
		var want, got Amount
		for range 1000 {
			step := time.Duration(random.IntN(1200)) * time.Second
			want.AcceleratorMS += int64(r.Total().Used) * (step + time.Second).Milliseconds()
			r.now = r.now.Add(step)
			r.try(richCommand(random, r))
		}
		for user := range r.Users("") {
			want.Joules += user.Joules
		}
		for hour := 0; hour < 400; hour += 5 {
			for _, amount := range r.Usage(UsageQuery{Period: hours(hour, hour+5)}, r.now) {
				got.add(amount)
			}
		}
		if got != want || want.Joules == 0 {
			t.Errorf("seed %d: got %+v, want %+v", seed, got, want)
		}
	}
}

func TestLabelsPastTheLimitsAreCountedAsUnlisted(t *testing.T) {
	r := newRig(t, 1)
	r.nextAt(0)
	jobs := func(n int) Amount { return used(int64(100*n), time.Duration(8*n)*time.Second) }
	for i := range 100 {
		r.runFor("ada", map[string]string{"project": "moon", "run": fmt.Sprint(i), fmt.Sprint("x", i): "", fmt.Sprint("y", i): ""})
	}
	r.runFor("ada", nil)
	r.runFor("bob", map[string]string{"project": "moon"})
	r.runFor("bob", map[string]string{"project": strings.Repeat("long", 100)})
	r.runFor("bob", map[string]string{"x99": "listed"})

	moon, none, unlisted := Group{Named, "moon"}, Group{Kind: Unlabelled}, Group{Kind: Unlisted}
	r.wantUsage(UsageQuery{Period: hours(0, 1), Label: "project"}, map[Group]Amount{moon: jobs(101), none: jobs(2), unlisted: jobs(1)})
	r.wantUsage(UsageQuery{Period: hours(0, 1), Label: "project", User: "ada"}, map[Group]Amount{moon: jobs(100), none: jobs(1)})
	// The first 7 jobs use up the names, so any of the other 93 may have had this one.
	r.wantUsage(UsageQuery{Period: hours(0, 1), Label: "x99"}, map[Group]Amount{{Named, "listed"}: jobs(1), none: jobs(10), unlisted: jobs(93)})
	if runs := r.Usage(UsageQuery{Period: hours(0, 1), Label: "run"}, r.now); len(runs) != MaxUsageValues+2 || runs[unlisted] != jobs(100-MaxUsageValues) {
		t.Errorf("by run: %v", runs)
	}
}

func TestTheOldestDaysAreForgottenWholeAndStaySo(t *testing.T) {
	r := newRig(t, 1)
	for i := range 3 {
		r.nextAt(time.Duration(i) * day)
		r.runFor("ada", nil)
		r.runFor("bob", nil)
	}
	clone, before := r.Clone(), r.Encode()
	r.forgetUsage(r.usageBytes - 1)
	r.nextAt(time.Hour) // by a clock that has been set back
	r.runFor("ada", nil)
	r.wantUsage(UsageQuery{Period: hours(0, 72)}, map[Group]Amount{ada: used(200, 16*time.Second), {Named, "bob"}: used(200, 16*time.Second)})
	if r.UsageBounds().Kept != midnight.Add(day) || !bytes.Equal(clone.Encode(), before) || must(Decode(r.Encode())).usageBytes != r.usageBytes {
		t.Errorf("bounds %+v, or a copy differs", r.UsageBounds())
	}
}

func TestUsageBeginsWithTheUpgradeAndNotesARestore(t *testing.T) {
	r := newRig(t, 1)
	r.SetVersion(V1)
	id := r.ok(submission(8)).Job
	r.nextAt(0)
	r.start(id, 1)
	r.ok(Command{Energy: []Energy{{Job: id, Joules: 1000}}})
	r.nextAt(time.Hour)
	r.ok(Command{Upgrade: V2})
	r.nextAt(2 * time.Hour)
	r.ok(Command{Energy: []Energy{{Job: id, Joules: 5}}})
	r.wantUsage(UsageQuery{Period: hours(0, 9)}, map[Group]Amount{ada: used(5, 8*time.Hour)})
	r.SkipAhead(hours(2, 7).To)
	if known := r.UsageBounds(); known.Began != midnight.Add(time.Hour) || len(known.Restores) != 1 || known.Restores[0] != hours(2, 7) {
		t.Errorf("%+v", known)
	}
}

// BenchmarkUsage reads a full table: 200 users, each busy at every hour and with two labels.
func BenchmarkUsage(b *testing.B) {
	s := New(DefaultLeast)
	days := 0
	for ; s.head.Usage.Kept == 0; days++ {
		for user := range 200 {
			job := &Job{Spec: Spec{User: fmt.Sprint("user", user), Labels: map[string]string{"project": fmt.Sprint(user % 20), "team": "a"}}}
			s.enterUsage(job, hours(24*days, 24*days+24), 8, 1e9)
		}
	}
	for b.Loop() {
		s.Usage(UsageQuery{Period: hours(0, 24*days), Label: "project"}, 0)
	}
	b.ReportMetric(float64(days), "days")
	b.ReportMetric(float64(len(s.Encode()))/1e6, "snapshot-MB")
}
