package state

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/usage"
	"splay/internal/power/wire"
)

func dateOf(text string) site.Time {
	return site.Time(must(time.Parse("2006-01-02 15", text)).UnixNano())
}

func (r *rig) allUsage() []usage.Row {
	return r.Usage(usage.Query{Last: math.MaxInt32, ByMonth: true, ByUser: true, ByProject: true, Now: r.now})
}

// usageModel works out the usage from outside, an hour at a time, from what the nodes are assigned and what is billed.
type usageModel struct {
	rows     map[usage.Key]usage.Amount
	projects map[site.JobID]string
}

// passHour lets an hour go by, and returns the bill for it. In the last hour of a month it stops at midnight.
func (m *usageModel) passHour(r *rig) (bill Command) {
	from := time.Unix(0, int64(r.now)).UTC()
	span := from.Truncate(time.Hour).Add(time.Hour).Sub(from)
	r.now = r.now.Add(span)
	for node := range r.Nodes(0) {
		for _, task := range node.Assignment.Tasks {
			job := r.Job(task.Job)
			key := usage.Key{Month: usage.MonthOf(from), User: job.User, Project: m.projects[job.ID]}
			lost := int64(job.Accelerators) * 1000
			amount := usage.Amount{HeldMS: int64(task.Slots.Count()) * span.Milliseconds(), Joules: 1000, LostMS: 3 * lost, LostToCapsMS: lost}
			if r.Version() < V3 {
				key, amount = usage.Key{User: job.User}, usage.Amount{Joules: amount.Joules}
			}
			m.rows[key] = m.rows[key].Plus(amount)
			bill.Energy = append(bill.Energy, Energy{Job: job.ID, Joules: amount.Joules})
			bill.Slowdowns = append(bill.Slowdowns, Slowdown{Job: job.ID, Attempt: task.Attempt, By: site.Slowdown{Caps: time.Second, Swing: 2 * time.Second}})
			bill.Measured = append(bill.Measured, Measured{Job: job.ID, Attempt: task.Attempt, MS: amount.HeldMS / 2, ClosedMS: amount.HeldMS / 2})
		}
	}
	return bill
}

func (m *usageModel) check(r *rig) error {
	rows, unmeasured := r.allUsage(), map[string]int64{}
	for _, row := range rows {
		unmeasured[row.User] += row.UnmeasuredMS
		got := row.Amount
		got.UnmeasuredMS = 0
		if got != m.rows[row.Key] || row.UnmeasuredMS < 0 {
			return fmt.Errorf("%v has %+v, want %+v", row.Key, row.Amount, m.rows[row.Key])
		}
	}
	if len(rows) < len(m.rows) {
		return fmt.Errorf("there are %d rows, want %d", len(rows), len(m.rows))
	}
	for job := range r.Jobs(Running, Stopping) {
		unmeasured[job.User] -= job.UnmeasuredMS(r.now) - job.Metering.GapMS()
	}
	for user := range r.Users("") {
		if unmeasured[user.Name] != user.UnmeasuredMS {
			return fmt.Errorf("user %s has %d ms unmeasured in the rows, and %d in all", user.Name, unmeasured[user.Name], user.UnmeasuredMS)
		}
	}
	return nil
}

func TestUsageIsWhatJobsHeldAndWereBilledWhateverHappens(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 1))
		r := newRig(t, 8)
		r.now = dateOf("2027-01-29 00").Add(17 * time.Minute)
		if seed%3 == 0 {
			r.SetVersion(V2)
		}
		model := usageModel{map[usage.Key]usage.Amount{}, map[site.JobID]string{}}
		defaults := map[string]string{}
		apply := func(c Command) Result {
			c.At, c.BeginMetering = r.now, true
			result, _ := r.Apply(must(DecodeCommand(c.For(max(r.Version(), c.Upgrade)).Encode())))
			return result
		}
		for step := range 3000 {
			switch n := random.IntN(1000); {
			case step == 300:
				apply(Command{Upgrade: V3})
				apply(Command{SetProject: &SetProject{Name: "a", Everyone: new(true)}})
				apply(Command{SetProject: &SetProject{Name: "b", Everyone: new(true)}})
			case n < 300:
				apply(model.passHour(r))
			case n < 305:
				r.State = must(Decode(r.Encode()))
			case n < 307 && step > 300:
				r.State = must(Decode(r.Backup(1)))
				r.SkipAhead(r.now, seed)
				r.head.QueueHeld, r.head.Book.Held = false, false
				for _, node := range slices.Collect(r.Nodes(0)) {
					apply(Command{Enrol: &node.NodeSpec, Settles: true})
					r.head.LastNode = node.ID // the random commands pick the latest ids
				}
			case n < 320 && step > 300:
				user := fmt.Sprint(random.IntN(3))
				defaults[user] = []string{"", "a", "b"}[random.IntN(3)]
				apply(Command{SetDefaultProject: &SetDefaultProject{User: user, Project: defaults[user]}})
			default:
				c := randomCommand(random, r.State)
				c.Energy = nil
				if c.Submit != nil && step > 300 && n%3 == 0 {
					c.Submit.Spec.Project = "b"
				}
				result := apply(c)
				if c.Submit != nil && !result.Duplicate {
					model.projects[result.Job] = cmp.Or(c.Submit.Spec.Project, defaults[c.Submit.Spec.User])
				}
			}
			if err := model.check(r); err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
		}
		if len(model.rows) < 5 {
			t.Errorf("seed %d made only %d rows", seed, len(model.rows))
		}
	}
}

func TestABillAcrossMidnightIsSplitAndAGapStaysInItsMonth(t *testing.T) {
	const hour = 8 * 3600_000
	r := newRig(t, 1)
	at := func(date string, c Command) {
		r.now = dateOf(date).Add(-time.Second)
		r.ok(c)
	}
	at("2027-01-31 20", submission(8))
	at("2027-01-31 20", Command{Starts: []Start{{Job: 1, Attempt: 1, Placement: []Piece{{Node: 1, Slots: 0xff}}}}, BeginMetering: true})
	at("2027-01-31 23", Command{Energy: []Energy{{Job: 1, Joules: 100}}, Measured: []Measured{{Job: 1, Attempt: 1, MS: hour}}})
	at("2027-02-01 03", Command{Energy: []Energy{{Job: 1, Joules: 400}}, Measured: []Measured{{Job: 1, Attempt: 1, MS: 4 * hour}}})
	// The cluster hears of the end, at 04:00, a month late.
	status := wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskDone, Lasted: 8 * time.Hour, Ago: 28 * 24 * time.Hour, MeasuredMS: 6 * hour}
	at("2027-03-01 04", Command{
		Ends: []End{{Node: 1, Status: status}}, Energy: []Energy{{Job: 1, Joules: 100}}, Measured: []Measured{{Job: 1, Attempt: 1, MS: hour, ClosedMS: 6 * hour}},
	})
	january := usage.MonthOf(time.Unix(0, int64(dateOf("2027-01-31 20"))))
	want := []usage.Row{
		{Key: usage.Key{Month: january, User: "ada"}, Amount: usage.Amount{HeldMS: 4 * hour, Joules: 200, UnmeasuredMS: 2 * hour}},
		{Key: usage.Key{Month: january + 1, User: "ada"}, Amount: usage.Amount{HeldMS: 4 * hour, Joules: 400}},
	}
	if got := r.allUsage(); !slices.Equal(got, want) || january.String() != "2027-01" {
		t.Errorf("got %+v, want %+v", got, want)
	}

	folded := r.usage.Fold(1)
	if got := r.allUsage(); !slices.Equal(got, []usage.Row{{Key: usage.Key{User: "ada"}, Amount: want[0].Plus(want[1].Amount)}}) || folded != january+1 {
		t.Errorf("with room for one row, got %+v", got)
	}
}

func TestUsageOutlastsTheRecordOfItsJob(t *testing.T) {
	r := newRig(t, 1)
	r.start(r.ok(submission(8)).Job, 1)
	r.ok(Command{Energy: []Energy{{Job: 1, Joules: 7}}})
	r.end(1, 1, wire.TaskDone, 0)
	for r.Job(1) != nil {
		result, _ := r.Apply(new(submission(1)))
		r.Apply(&Command{Cancel: &Cancel{Job: result.Job}})
	}
	if got := r.allUsage(); len(got) != 1 || got[0].Amount != (usage.Amount{HeldMS: 16_000, Joules: 7}) {
		t.Errorf("got %+v", got)
	}
}

func TestTheEnergyOfAnEarlierFormatIsUndated(t *testing.T) {
	r := &rig{TB: t, State: must(Decode(must(os.ReadFile("testdata/format1.snapshot")))), now: dateOf("2027-01-08 00")}
	r.SkipAhead(r.now, 1)
	var want []usage.Row
	for user := range r.Users("") {
		if user.Joules > 0 {
			want = append(want, usage.Row{Key: usage.Key{User: user.Name}, Amount: usage.Amount{Joules: user.Joules}})
		}
	}
	if got := r.allUsage(); len(want) == 0 || !slices.Equal(got, want) || r.Recording().Began != r.now {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAnAdoptedJobIsChargedToItsAccountThroughAChangeOfMembers(t *testing.T) {
	r := newRig(t, 4)
	for _, name := range []string{"s1", "s2"} {
		r.ok(Command{Enrol: &NodeSpec{Name: name, Hardware: hardware, Mode: site.Adopt}})
	}
	work := []Work{{Gang: "slurm/1", User: "ada", Project: "physics", Slots: 0xf, Members: 1}}
	r.ok(Command{Adopt: &Adopt{Node: 5, Work: work, Overdue: true, Ages: []time.Duration{time.Minute}}, BeginMetering: true})
	r.now = r.now.Add(9 * time.Second)
	r.ok(Command{Adopt: &Adopt{Node: 6, Work: work, Overdue: true}, BeginMetering: true})
	r.now = r.now.Add(5 * time.Second)
	if got := r.allUsage(); len(got) != 1 || got[0].Project != "physics" || got[0].HeldMS != 4*70_000+8*5_000 {
		t.Errorf("got %+v", got)
	}
}

func TestOnlyTheOperatorDecidesWhoChargesToAProject(t *testing.T) {
	r := newRig(t, 1)
	to := func(project, key string) Command {
		return Command{Submit: &Submit{Key: key, Spec: Spec{User: "ada", Accelerators: 1, Project: project, Labels: map[string]string{ProjectLabel: "other"}}}}
	}
	charged := func(c Command, want string) {
		t.Helper()
		if got := r.Job(r.ok(c).Job).Project; got != want {
			t.Errorf("it is charged to %q, want %q", got, want)
		}
	}
	makeDefault := Command{SetDefaultProject: &SetDefaultProject{User: "ada", Project: "llm"}}
	r.refuses(to("llm", ""), NotFound, "no project")
	r.ok(Command{SetProject: &SetProject{Name: "llm", Add: []string{"zoe"}}})
	r.refuses(to("llm", ""), Forbidden, "may not charge")
	r.refuses(makeDefault, Forbidden, "may not charge")
	r.refuses(Command{SetProject: &SetProject{Name: "llm", Add: []string{"ada"}, Remove: []string{"ada"}}}, Invalid, "both")
	charged(to("", ""), "")

	for _, bar := range []SetProject{{Name: "llm", Remove: []string{"ada"}}, {Name: "llm", Delete: true}} {
		r.ok(Command{SetProject: &SetProject{Name: "llm", Add: []string{"ada"}}})
		r.ok(makeDefault)
		r.State = must(Decode(r.Encode()))
		charged(to("", "key"), "llm")
		r.ok(Command{SetProject: &bar})
		charged(to("", "key"), "llm") // a repeat is the same job
		charged(to("", ""), "")
	}
	if r.memberships != 0 {
		t.Errorf("%d memberships are left", r.memberships)
	}
}

func TestABillThatPassesTheLimitOfRowsFoldsTheOldestAndSaysSo(t *testing.T) {
	r := newRig(t, 1)
	r.start(r.ok(submission(8)).Job, 1)
	for i := range usage.MaxRows {
		r.usage.Load(usage.Row{Key: usage.Key{Month: usage.Month(1 + i/100), User: "bo", Project: fmt.Sprintf("%02d", i%100)}, Amount: usage.Amount{Joules: 1}})
	}
	r.ok(Command{Energy: []Energy{{Job: 1, Joules: 7}}})
	if r.usage.Len() != usage.MaxRows || r.Recording().Folded != 1 {
		t.Errorf("there are %d rows, and they are folded up to month %d", r.usage.Len(), r.Recording().Folded)
	}
}
