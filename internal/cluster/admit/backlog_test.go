package admit

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// addArrays queues so many thousand jobs.
func (r *rig) addArrays(thousands int, spec state.Spec) {
	indexes := make([]uint32, 1000)
	for i := range indexes {
		indexes[i] = uint32(i)
	}
	spec.Shape = state.Even
	for range thousands {
		r.apply(state.Command{Submit: &state.Submit{Spec: spec, Array: indexes}})
	}
}

// places counts the jobs in each place where one can wait, and the dependencies that they wait for.
func (r *rig) places() map[any]int {
	places := map[any]int{"parked": r.parked.Len(), "early": r.early.Len(), "dated": r.dated.Len(), "cancelled": r.state.Count(state.Cancelled)}
	for _, u := range r.queue.users {
		for _, l := range u.lanes {
			places[l] = l.jobs.Len()
		}
	}
	for job := range r.state.Jobs(state.Queued) {
		places["awaits"] += len(job.Awaits)
	}
	return places
}

// workOf returns how many jobs or dependencies some turn takes out of one place, or puts in it. That is the same on any machine.
func (r *rig) workOf(turn func()) (work int) {
	change := r.places()
	turn()
	for place, count := range r.places() {
		change[place] -= count
	}
	for _, count := range change {
		work = max(work, count, -count)
	}
	return work
}

// A backlog is a way in which one command, or one instant, concerns very many jobs of one user.
type backlog struct {
	// prepare queues ada's jobs, and returns the trigger.
	prepare func(r *rig) (trigger func())
	// other, if set, is what the trigger concerns of bob's job too. That job is younger than all of ada's.
	other func(r *rig, spec *state.Spec)
}

const backlogThousands = 60

// blocked are ada's jobs. They need a whole node, and never start, since she holds all of her quota.
var blocked = state.Spec{User: "ada", Accelerators: 8}

func backlogs() map[string]backlog {
	queued := func(spec state.Spec, trigger func(*rig)) func(*rig) func() {
		return func(r *rig) func() {
			r.addArrays(backlogThousands, spec)
			return func() { trigger(r) }
		}
	}
	with := func(edit func(*state.Spec)) state.Spec {
		spec := blocked
		edit(&spec)
		return spec
	}
	inProject := with(func(s *state.Spec) { s.Project = "llm" })
	var head site.JobID
	awaitsHead := func(_ *rig, spec *state.Spec) { spec.After = []state.Dependency{{First: head, On: state.AllEnded}} }
	return map[string]backlog{
		"a lowered quota": {prepare: queued(blocked, func(r *rig) { r.setQuota("ada", 4) })},
		"a raised quota": {
			prepare: func(r *rig) func() {
				r.addArrays(backlogThousands, blocked)
				r.setQuota("ada", 4)
				return func() { r.setQuota("ada", 8); r.setQuota("bob", 8) }
			},
			other: func(r *rig, spec *state.Spec) {
				spec.Hold = true
				id := r.add(*spec, 0)
				r.setQuota("bob", 4)
				r.apply(state.Command{By: "bob", Hold: &state.Hold{First: id, Last: id, Release: true}})
			},
		},
		"a first guarantee": {prepare: queued(with(func(s *state.Spec) { s.Preemptible = true }), func(r *rig) { r.guarantee("other", 1, 0, 1) })},
		"a new guarantee": {
			prepare: queued(inProject, func(r *rig) { r.guarantee("llm", 16, 0, 1) }),
			other:   func(_ *rig, spec *state.Spec) { spec.Project = "llm" },
		},
		"a lowered guarantee": {
			prepare: func(r *rig) func() {
				r.guarantee("llm", 16, 0, 1)
				r.setQuota("ada", 16)
				r.addArrays(backlogThousands, with(func(s *state.Spec) { s.Project, s.Accelerators, s.Priority = "llm", 16, 5 }))
				return func() { r.setQuota("ada", 24); r.guarantee("llm", 8, 0, 1) }
			},
			other: func(_ *rig, spec *state.Spec) { spec.Project = "llm" },
		},
		"a time to begin": {
			prepare: queued(with(func(s *state.Spec) { s.Delay = time.Hour }), func(r *rig) { r.now = r.now.Add(2 * time.Hour) }),
			other:   func(_ *rig, spec *state.Spec) { spec.Delay = time.Hour },
		},
		"a failed dependency": {
			prepare: func(r *rig) func() {
				head = r.add(state.Spec{User: "ada", Accelerators: 8, Hold: true}, 0)
				r.addArrays(backlogThousands, with(func(s *state.Spec) { s.After = []state.Dependency{{First: head}} }))
				return func() { r.apply(state.Command{Cancel: &state.Cancel{Job: head}}) }
			},
			other: awaitsHead,
		},
		"wide dependencies": {
			prepare: func(r *rig) func() {
				spec, cancels := blocked, []state.Cancel{}
				for range state.MaxDependencies {
					head = r.add(state.Spec{User: "ada", Accelerators: 8, Hold: true}, 0)
					spec.After = append(spec.After, state.Dependency{First: head, On: state.AllEnded})
					cancels = append(cancels, state.Cancel{Job: head})
				}
				for range 200 {
					r.add(spec, 0)
				}
				return func() { r.apply(state.Command{Cancels: cancels}) }
			},
			other: awaitsHead,
		},
	}
}

func TestNoBacklogTakesALongTurnOrDelaysAnotherUser(t *testing.T) {
	const mostWork, mostRounds = 26_000, 1
	for name, b := range backlogs() {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 4, 8, 1)
			r.apply(state.Command{SetProject: &state.SetProject{Name: "llm", Everyone: new(true)}})
			r.await(r.submit("ada", 0, 8, 0), time.Second, nil)
			r.setQuota("ada", 8)
			trigger := b.prepare(r)
			r.run(3*time.Second, nil)
			spec := state.Spec{User: "bob", Accelerators: 8}
			if b.other != nil {
				b.other(r, &spec)
			}
			if !spec.Hold {
				r.add(spec, 0)
			}
			other := r.state.LastJob()

			round := func() {
				if r.state.Ripe() {
					r.apply(state.Command{Ripen: true})
				}
				r.tick()
			}
			all := 0
			for rounds, turn := 0, trigger; rounds < 3 || all < backlogThousands*1000; rounds, turn = rounds+1, round {
				work := r.workOf(turn)
				all += work
				switch {
				case work > mostWork:
					t.Fatalf("one turn moves %d", work)
				case rounds >= mostRounds && !r.started(other):
					t.Fatalf("another user's job still waits: %s", r.why(other))
				case rounds > 0 && work == 0 && all < backlogThousands*1000:
					t.Fatalf("the work stops at %d", all)
				}
				if rounds == 0 && r.workOf(func() { r.apply(state.Command{DrawTicket: true}) }) > 0 {
					t.Fatal("somebody else's command does a part of the work")
				}
			}
		})
	}
}

// laneSizes counts the queue's jobs by user, team and subqueue.
func (a *Admitter) laneSizes() map[string]int {
	sizes := map[string]int{"parked": a.parked.Len()}
	for _, u := range a.queue.users {
		for s, l := range u.lanes {
			if l.jobs.Len() > 0 {
				sizes[fmt.Sprint(u.name, " ", s.team.Project, " ", s.preemptible, " ", s.team.disbanded)] = l.jobs.Len()
			}
		}
	}
	return sizes
}

// The terms change again, and jobs come and go, long before the jobs have been moved for the change before.
func TestTheLanesEndUpAsANewControllerHasThem(t *testing.T) {
	users, projects := []string{"ada", "bob"}, []string{"llm", "vision"}
	for seed := range uint64(8) {
		r, random := newRig(t, 8, 8, 1), rand.New(rand.NewPCG(seed, 0))
		r.ramp = func(*state.Job, []state.Piece) bool { return random.IntN(20) == 0 }
		for _, project := range projects {
			r.apply(state.Command{SetProject: &state.SetProject{Name: project, Everyone: new(true)}})
		}
		for i := range 12 {
			r.addArrays(1, state.Spec{User: users[i%2], Project: projects[i/2%2], Accelerators: 4 << (i / 4), Preemptible: random.IntN(2) == 0})
		}
		for range 40 {
			switch project := projects[random.IntN(2)]; random.IntN(5) {
			case 0:
				r.guarantee(project, 8*random.IntN(4), 8*random.IntN(2), 1)
			case 1:
				r.apply(state.Command{SetProject: &state.SetProject{Name: project, Guarantee: &state.SetGuarantee{Remove: true}}})
			case 2:
				r.setQuota(users[random.IntN(2)], 4<<random.IntN(4))
			case 3:
				var cancels []state.Cancel
				for range 100 {
					cancels = append(cancels, state.Cancel{Job: site.JobID(1 + random.IntN(12_000))})
				}
				r.apply(state.Command{Cancels: cancels})
			default:
				r.tick()
			}
		}
		for len(r.unsorted.users)+len(r.parkers.users) > 0 {
			r.tick()
		}
		r.tick()
		for len(r.parkers.users) > 0 {
			r.tick()
		}
		if got, want := r.laneSizes(), New(r.state).laneSizes(); !maps.Equal(got, want) {
			t.Fatalf("seed %d: the lanes have %v, and a new controller's have %v", seed, got, want)
		}
	}
}

func TestALargeKindOfParkedJobsDoesNotTakeTheRoomOfAnUrgentOne(t *testing.T) {
	r := newRig(t, 2, 8, 1)
	r.addArrays(10, blocked)
	urgent := []site.JobID{r.add(state.Spec{User: "ada", Accelerators: 8, Priority: 5, Shape: state.Even}, 0), r.submit("ada", 5, 8, 0)}
	r.setQuota("ada", 4)
	r.run(time.Second, nil)
	r.setQuota("ada", 16)
	r.tick()
	if slices.ContainsFunc(urgent, func(id site.JobID) bool { return !r.started(id) }) {
		t.Errorf("they wait: %s; %s", r.why(urgent[0]), r.why(urgent[1]))
	}
}

func TestAnArrayCostsNoMoreBesideItsUsersOtherProjects(t *testing.T) {
	const projects = 100
	r := newRig(t, projects, 8, 1)
	r.setQuota("ada", 8)
	for i := range projects {
		r.guarantee(fmt.Sprint("p", i), 8, 0, 1)
		r.addFor(fmt.Sprint("p", i), 1, blocked)
	}
	before := r.queue.visits
	r.addArrays(1, state.Spec{User: "ada", Project: "p0", Accelerators: 8})
	if visits := r.queue.visits - before; visits > projects {
		t.Errorf("the lanes were ranked %d times", visits)
	}
}
