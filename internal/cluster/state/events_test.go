package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/events"
	"splay/internal/power/wire"
)

// tells requires the sentences of the events that some steps leave.
func (r *rig) tells(steps func(), want ...string) {
	r.Helper()
	last := r.events.Last()
	steps()
	var got []string
	for e := range r.events.Find(events.Query{After: last, OldestFirst: true}) {
		var names []string
		for _, id := range e.Nodes {
			names = append(names, fmt.Sprint("n", id))
		}
		got = append(got, e.Text(names))
	}
	if !slices.Equal(got, want) {
		r.Errorf("the events are %q, want %q", got, want)
	}
}

func (r *rig) leaves(c Command, want ...string) {
	r.Helper()
	r.tells(func() { r.ok(c) }, want...)
}

// A new field of Command must be given an event, or be listed here with why it needs none.
func TestEveryCommandLeavesAnEventOrSaysWhyNot(t *testing.T) {
	listed := strings.Fields(strings.Join([]string{
		// They only go with another field.
		"By At Origin Bearer Ticket DrawTicket SentAfter Awakens ClockDoubt Member Rebase TakesEra Regardless Called Settles Former Resumes InOrder Phased Panels Silent BeginMetering Roomy CancelsNext Described",
		// recordNode and recordJobs see what they do.
		"Enrol Drain RevokeNode RemoveNode Unlock Down Stop Asides Fences Returns",
		"Submit Cancel Cancels Hold Adopt Starts Ends Overruns Misfits JudgeUnstartable Ripen Stops Preemptions Abandons Recall Recovery",
		// These record their own, or recordJobs does. Explain only goes with Submit.
		"SignalJob RequeueJob UpdateJob OpenSession JudgeHangs Explain",
		// takeSeen and keepRecords record them.
		"Election Contact Note Reform Upgrade",
		// They are the controllers' own bookkeeping, or steps towards an order that has its event.
		"ReplacePanels ConfirmPanel Unread Witnessed Claim Pulled Progress Fit SpareDarkLimits SetRaises SetShareWeights LendRoom Metered Curb Offsets Energy Estimated Recounts ClosedMeters Measured Slowdowns Skip Draws GiveWays Borrowers Admission Nominations",
	}, " "))
	for field := range reflect.TypeFor[Command]().Fields() {
		var c Command
		switch value := reflect.ValueOf(&c).Elem().FieldByIndex(field.Index); value.Kind() {
		case reflect.Pointer:
			value.Set(reflect.New(field.Type.Elem()))
		case reflect.Slice:
			value.Set(reflect.MakeSlice(field.Type, 1, 1))
		default:
		}
		e, _ := New(DefaultLeast).settingsOf(&c)
		if (e.Kind != 0) == slices.Contains(listed, field.Name) {
			t.Errorf("Command.%s needs either a case in settingsOf or a place in this test's list", field.Name)
		}
	}
}

// retold is what a reader of the events believes, by subject.
type retold map[string]string

// take follows an event, and returns an error if that tells of no change, or of one from something else than was so.
func (m retold) take(e *events.Event) (err error) {
	set := func(value string, subject ...any) {
		name := fmt.Sprint(subject...)
		if m[name] == value {
			err = fmt.Errorf("%+v repeats that %s is %q", e, name, value)
		}
		m[name] = value
	}
	for _, c := range e.Changes {
		if name := fmt.Sprint(e.Kind, " ", e.User, " ", c.Field); m[name] != c.Old {
			return fmt.Errorf("%+v, but it was %q", e, m[name])
		}
		set(c.New, e.Kind, " ", e.User, " ", c.Field)
	}
	facts := map[events.Kind][2]string{
		events.NodeEnrolled: {"enrolled ", "yes"}, events.NodeRemoved: {"enrolled ", ""}, events.NodeRevoked: {"revoked ", "yes"},
		events.NodeDrained: {"drained ", "yes"}, events.NodeResumed: {"drained ", ""}, events.NodeSilent: {"silent ", "yes"}, events.NodeHeard: {"silent ", ""},
	}
	if fact, known := facts[e.Kind]; known {
		for _, id := range e.Nodes {
			set(fact[1], fact[0], id)
		}
	}
	states := map[events.Kind]JobState{
		events.JobSubmitted: Queued, events.JobRequeued: Queued, events.JobStarted: Running,
		events.JobDone: Done, events.JobFailed: Failed, events.JobCancelled: Cancelled,
	}
	if state, known := states[e.Kind]; known {
		for id := e.Job; id <= max(e.Job, e.LastJob); id++ {
			set(state.String(), "job ", id)
		}
	}
	return err
}

// check returns the first thing in which the state differs from what the events have told.
func (m retold) check(s *State) error {
	yes := map[bool]string{true: "yes"}
	truth := retold{"cap.set  cap_w": fmt.Sprint(int64(s.Book().Ordered()))}
	for id := range s.head.LastNode + 1 {
		node := s.Node(id)
		truth[fmt.Sprint("enrolled ", id)] = yes[node != nil]
		if node != nil {
			truth[fmt.Sprint("drained ", id)], truth[fmt.Sprint("revoked ", id)] = yes[node.Drained], yes[node.Revoked]
			truth[fmt.Sprint("silent ", id)] = yes[s.OnRecordAsSilent(id)]
		}
	}
	for user := range s.Users("") {
		if most := user.Quota.Accelerators; most != nil {
			truth["quota.set "+user.Name+" gpus"] = fmt.Sprint(*most)
		}
	}
	for _, job := range s.jobs.Values() {
		state := job.State
		if job.IsCancelled(false) {
			state = Cancelled
		} else if state == Stopping {
			state = Running
		}
		truth[fmt.Sprint("job ", job.ID)] = state.String()
	}
	for name, value := range truth {
		if m[name] != value {
			return fmt.Errorf("%s is %q, and the events say %q", name, value, m[name])
		}
	}
	return nil
}

// The invariant: the events, read in order, tell each change once, and add up to the state.
func TestTheEventsRetellTheStateWhateverIsRepeated(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 2))
		r, told, last := newRig(t, 8), retold{}, uint64(0)
		for step := range 1000 {
			c := randomCommand(random, r.State)
			some := []site.NodeID{1 + site.NodeID(random.IntN(4)), 5 + site.NodeID(random.IntN(8))}
			switch n := random.IntN(100); {
			case n < 10:
				c = *must(DecodeCommand(r.log[len(r.log)-1-random.IntN(5)]))
			case n < 14:
				c = Command{Contact: &Contact{Silent: some}}
			case n < 18:
				c = Command{Contact: &Contact{Heard: some}}
			case n < 21:
				c = Command{SetQuota: &SetQuota{User: "1", Quota: Quota{Accelerators: new(8 * random.IntN(3))}}}
			case n < 23:
				c = Command{Submit: &Submit{Spec: Spec{User: "2", Accelerators: 4}, Array: []uint32{0, 1, 2}}}
			case n < 25:
				c = Command{Cancels: []Cancel{{Job: r.head.LastJob - 3}, {Job: r.head.LastJob - 1}, {Job: r.head.LastJob}}}
			case n < 26:
				r.State = must(Decode(r.Encode()))
			}
			r.try(c)
			for e := range r.events.Find(events.Query{After: last, OldestFirst: true}) {
				last++
				if err := told.take(e); err != nil || e.ID != last {
					t.Fatalf("seed %d, step %d: event %d of %d: %v", seed, step, e.ID, last, err)
				}
			}
			if err := told.check(r.State); err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
		}
	}
}

func TestAJobsEventsSayWhyAndHoldNothingPrivate(t *testing.T) {
	r := newRig(t, 2)
	secret := map[string]string{"KEY": "secret"}
	spec := Spec{Name: "train", User: "ada", Accelerators: 16, Retries: 1, Command: []string{"secret"}, Env: secret, Labels: secret, Dir: "/secret"}
	r.leaves(Command{By: "ada", Submit: &Submit{Spec: spec, Key: "secret"}}, `ada submitted job 1 "train"`)
	r.tells(func() {
		r.start(1, 1, 2)
		r.end(1, 2, wire.TaskFailed, 7)
		r.end(1, 1, wire.TaskStopped, 0)
		r.start(1, 1, 2)
		r.end(1, 1, wire.TaskLost, 0)
		r.end(1, 2, wire.TaskStopped, 0)
	}, "job 1 of ada began attempt 1 with 16 accelerators on nodes n1, n2", "job 1 of ada went back to the queue: it exited with code 7 on node n2",
		"job 1 of ada began attempt 2 with 16 accelerators on nodes n1, n2", "job 1 of ada went back to the queue: it lost its task on node n1")
	r.leaves(Command{By: "root", Hold: &Hold{First: 1, Last: 1, Operator: true}}, "root held job 1 of ada")
	after := Spec{User: "bob", Accelerators: 1, After: []Dependency{{On: AllDone, First: 1, Last: 1}}}
	r.leaves(Command{By: "bob", Submit: &Submit{Spec: after, Array: []uint32{0, 1}}}, "bob submitted jobs 2-3")
	r.leaves(Command{By: "root", Cancel: &Cancel{Job: 1}},
		"root cancelled job 1 of ada", "splay cancelled jobs 2-3 of bob: a job that it waited for did not end as it had to")
	r.ok(Command{Enrol: &NodeSpec{Name: "n3", Hardware: hardware, Proof: "secret"}})
	for _, shelf := range r.events.Shelves() {
		if bytes.Contains(shelf.Open.Data, []byte("secret")) {
			t.Errorf("%v holds a secret", shelf.Label.Kind)
		}
	}
}

func TestANodesFaultsAreRecorded(t *testing.T) {
	r := newRig(t, 3)
	spec := r.Node(1).NodeSpec
	spec.OutOfService = 0b101
	r.leaves(Command{Enrol: &spec}, "accelerators 0, 2 of node n1 went out of service")
	r.leaves(Command{Enrol: &spec})
	spec.OutOfService = 0b1
	r.leaves(Command{Enrol: &spec}, "accelerator 2 of node n1 came back into service")
	r.leaves(Command{Asides: []SetAside{{Node: 2, Reason: "its prolog failed"}}}, "splay set node n2 aside (its prolog failed)")
	r.leaves(Command{Contact: &Contact{Silent: []site.NodeID{1, 3}, Lapsed: []site.NodeID{2}}},
		"3 nodes lost their leases together", "the lease of node n2 lapsed", "nodes n1, n3 fell silent")
	r.leaves(Command{By: "root", Down: &Down{Node: 3, LockedOut: true}}, "root declared node n3 to be powered off", "root locked node n3 out")
	r.leaves(Command{By: "root", Unlock: &Unlock{Node: 3}}, "root unlocked node n3")
	r.leaves(Command{Stop: &Stop{Node: 1, Boot: 1}}, "the agent of node n1 stopped")
}

func TestWhatControllersSeeIsRecordedOnce(t *testing.T) {
	r := newRig(t, 1)
	r.leaves(Command{Election: &Election{Leader: 1, Term: 2}}, "controller 1 is the leader of term 2")
	r.now = r.now.Add(time.Minute)
	late := Command{Election: &Election{Leader: 2, Term: 3, Since: r.now.Add(-9 * time.Second)}}
	r.leaves(late, "there was no leader for up to 10s", "controller 2 is the leader of term 3")
	r.leaves(late)
	note := Command{Note: &Note{ID: 9, Kind: events.DiskTrusted, Subject: "2", By: "root"}}
	r.leaves(note, "root vouched for the disk of controller 2")
	r.leaves(note)

	one, two := map[site.ControllerID]string{1: "a:1"}, map[site.ControllerID]string{1: "a:1", 2: "b:1"}
	r.SetAddresses(one)
	add := Command{By: "root", Member: 2, Reform: &Reform{ID: 2, Address: "b:1"}}
	r.leaves(add)
	r.leaves(add)
	r.leaves(Command{By: "eve", Member: 1, Reform: &Reform{ID: 1}}) // which Raft refuses
	r.State = must(Decode(r.Encode()))
	r.tells(func() { r.SetAddresses(one) })
	r.tells(func() { r.SetAddresses(two) }, "root added controller 2: address b:1")
	r.leaves(add)
	r.tells(func() { r.SetAddresses(two) })
}

func TestAnUpgradeAndARestoreMarkWhatIsNotKnown(t *testing.T) {
	r := format2Rig(t)
	r.leaves(Command{By: "root", SetCap: &SetCap{Watts: 20_000, Reason: "heat"}})
	r.leaves(Command{Upgrade: V3}, "splay changed the site's cap: cap 24 kW", "root changed the site's cap: cap from 24 kW to 20 kW (heat)",
		"the cluster's upgrade ended: format from 2 to 3")
	upgraded, backup := r.now, r.Backup(1)
	r.ok(Command{Drain: &Drain{Node: 1}})
	seen := r.events.Last()

	r.State = must(Decode(backup))
	r.tells(func() { r.SkipAhead(r.now, 1) }, "the cluster was restored from a backup")
	if got := r.Recording(); got.Began != upgraded || !slices.Equal(got.Restores, []Period{{From: upgraded, To: r.now}}) || r.events.Last() <= seen {
		t.Errorf("the record is %+v, up to event %d", got, r.events.Last())
	}
	again := &rig{TB: t, State: must(Decode(backup))}
	again.SkipAhead(r.now.Add(time.Minute), 2)
	if again.events.Last() <= r.events.Last() {
		t.Error("a second restore uses the ids of the first")
	}
	again.tells(func() {
		_ = again.RestoreWiring(r.now, &Wiring{Racks: []Rack{{Name: "r", Nodes: "n1", NodePeak: 16_000}}})
	},
		"restore changed the wiring: r nodes n1, feeder 0, node peak 16 kW")
	r.leaves(Command{By: "root", ConfirmCap: &ConfirmCap{Watts: 20_000, Force: true}}, "root confirmed the caps after a restore: power held from true to false")
	r.leaves(Command{By: "root", ReleaseQueue: &ReleaseQueue{}}, "root released the queue after a restore: queue held from true to false")
}

func TestNodesThatAreReportedOneByOneAreStillAnOutage(t *testing.T) {
	r := newRig(t, 4)
	lapse := func(id site.NodeID) Command { return Command{Contact: &Contact{Lapsed: []site.NodeID{id}}} }
	r.leaves(lapse(1), "the lease of node n1 lapsed")
	r.leaves(lapse(2), "2 nodes lost their leases together", "the lease of node n2 lapsed")
	r.leaves(lapse(3), "the lease of node n3 lapsed")
	r.leaves(Command{Contact: &Contact{Silent: []site.NodeID{3}}}, "node n3 fell silent")
	r.now = r.now.Add(events.Together)
	r.leaves(lapse(4), "the lease of node n4 lapsed")
}

func TestADefaultThatEndsWithItsProjectAndAQuotaOfAnyAreTold(t *testing.T) {
	r := newRig(t, 1)
	r.ok(Command{SetProject: &SetProject{Name: "llm", Add: []string{"ada"}}})
	r.ok(Command{SetDefaultProject: &SetDefaultProject{User: "ada", Project: "llm"}})
	r.leaves(Command{By: "root", SetProject: &SetProject{Name: "llm", Remove: []string{"ada"}}},
		"root changed project llm: ada may charge from true to none", "root changed the default project of ada: project from llm to none")
	r.leaves(Command{By: "root", SetQuota: &SetQuota{User: "ada", Quota: Quota{Accelerators: new(NoQuota)}}}, "root changed the quota of ada: gpus any")
}

// Early builds of format 3 kept no record, and their controllers took snapshots at different entries.
func TestALogWithNoRecordReplaysAlikeFromEverySnapshot(t *testing.T) {
	r := newRig(t, 1)
	snapshots := map[int][]byte{}
	for range 3 {
		early := r.Clone()
		early.head.Recording, early.events = Recording{}, events.Log{}
		snapshots[len(r.log)] = early.Encode()
		r.ok(submission(8))
	}
	r.ok(Command{Election: &Election{Leader: 1, Term: 2}})
	states := map[string]bool{}
	for applied, snapshot := range snapshots {
		s := must(Decode(snapshot))
		for _, entry := range r.log[applied:] {
			s.Apply(must(DecodeCommand(entry)))
		}
		if s.Recording().Began != r.now {
			t.Errorf("from entry %d, the record is %+v", applied, s.Recording())
		}
		states[string(s.Encode())] = true
	}
	if len(states) != 1 {
		t.Errorf("the controllers come to %d states", len(states))
	}
}

func TestALargeSnapshotIsWrittenInPiecesAndReadWhole(t *testing.T) {
	r := newRig(t, 1)
	for i := range 3000 {
		r.events.Add(&events.Event{At: r.now, Kind: events.CapSet + events.Kind(i%2), Reason: strings.Repeat("x", 1000)})
	}
	for _, part := range r.events.Shelves() {
		if size := len(must(encoding.Marshal(part))); size > pieceBytes {
			t.Errorf("one record takes %d bytes", size)
		}
	}
	loaded := must(Decode(r.Encode()))
	if kept := slices.Collect(loaded.events.Find(events.Query{})); uint64(len(kept)) != r.events.Last() || !bytes.Equal(loaded.Encode(), r.Encode()) {
		t.Errorf("it is read as another state, with %d of %d events", len(kept), r.events.Last())
	}
}

// BenchmarkFloodsOfEvents times what the largest commands cost the state's loop, and what a full log costs a snapshot.
func BenchmarkFloodsOfEvents(b *testing.B) {
	r := newRig(b, 125_000)
	var all []site.NodeID
	for node := range r.Nodes(0) {
		all = append(all, node.ID)
	}
	b.Run("125,000 nodes fall silent and come back", func(b *testing.B) {
		for b.Loop() {
			r.Apply(&Command{Contact: &Contact{Silent: all}})
			r.Apply(&Command{Contact: &Contact{Heard: all}})
		}
	})
	full := New(DefaultLeast)
	b.Run("one job's event", func(b *testing.B) {
		for b.Loop() {
			full.events.Add(&events.Event{At: r.now, Kind: events.JobStarted, Job: 1e6, User: "ada", Attempt: 1, Count: 64, Nodes: all[1000:1008]})
		}
	})
	for range 100 << 10 {
		full.events.Add(&events.Event{Kind: events.CapSet, Reason: strings.Repeat("x", 1<<10)})
		full.events.Add(&events.Event{Kind: events.NodeSetAside, Reason: strings.Repeat("x", 1<<10)})
	}
	snapshot := full.Encode()
	b.Run("write a full log", func(b *testing.B) {
		for b.Loop() {
			full.Encode()
		}
	})
	b.Run("read a full log", func(b *testing.B) {
		for b.Loop() {
			must(Decode(snapshot))
		}
	})
}
