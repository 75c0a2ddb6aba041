package admit

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

var guaranteeSeeds = flag.Uint64("guarantee-seeds", 60, "how many seeds TestGuaranteeSearch runs")

// TestGuaranteeSearch has four projects crowd a site while their terms, the leader and the nodes change. It judges each plan by the
// invariant of package guarantee, from the jobs' records alone. Then it lets no job come or end, and requires that the preemptions stop.
func TestGuaranteeSearch(t *testing.T) {
	seen := map[string]int{}
	for seed := range *guaranteeSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { newRivalry(t, seed, seen).run() })
	}
	for _, name := range []string{"reclaims", "preemptions of borrowers by priority", "evictions", "starts that borrow", "changes of terms", "waits within a guarantee"} {
		if seen[name] == 0 && *guaranteeSeeds >= 60 {
			t.Errorf("no %s", name)
		}
	}
	t.Log(seen)
}

var rivals = []string{"a", "b", "c", "d"}

// rivalry is one seed of that search.
type rivalry struct {
	*rig
	seen map[string]int
	// plain seeds have only jobs that may be split, and no faults. Whether a job could reclaim is then a matter of counting.
	plain bool
	// owedSince is since when each project has had a job that could reclaim.
	owedSince map[string]site.Time
	// plans counts those of each step.
	plans map[site.Time]int
}

func newRivalry(t *testing.T, seed uint64, seen map[string]int) *rivalry {
	random := rand.New(rand.NewPCG(seed, 66))
	s := &rivalry{rig: newRig(t, 6+random.IntN(8), 8, 1+random.IntN(3)), seen: seen, plain: seed%2 == 0, owedSince: map[string]site.Time{}}
	s.random, s.planned, s.plans = random, s.judge, map[site.Time]int{}
	for _, project := range rivals {
		s.apply(state.Command{SetProject: &state.SetProject{Name: project, Everyone: new(true)}})
		s.changeTerms(project)
	}
	return s
}

// changeTerms gives a project any terms that the site has room for, or none.
func (s *rivalry) changeTerms(project string) {
	s.seen["changes of terms"]++
	s.apply(state.Command{SetProject: &state.SetProject{Name: project, Guarantee: &state.SetGuarantee{Remove: true}}})
	if s.random.IntN(5) == 0 {
		return
	}
	room := s.state.Total().Accelerators - s.state.Ledger().Guaranteed()
	s.guarantee(project, s.random.IntN(min(room, 48)+1), []int{unlimited, unlimited, 16, 0}[s.random.IntN(4)], 1+s.random.IntN(3))
	clear(s.owedSince)
}

func (s *rivalry) run() {
	mean := []time.Duration{time.Minute, 5 * time.Minute, 10 * time.Hour}[s.random.IntN(3)]
	for range 8 * time.Minute / step {
		if s.state.Count(state.Queued) < 24 && s.random.IntN(20) == 0 {
			s.submitAny(mean)
		}
		if s.random.IntN(300) == 0 {
			s.upset()
		}
		s.tick()
		if s.now%site.Time(time.Second) == 0 {
			s.checkOwed()
			s.checkMarks()
		}
	}
	s.checkNoLoop()
}

func (s *rivalry) submitAny(mean time.Duration) {
	busiest := int(s.now/site.Time(2*time.Minute)) % len(rivals)
	spec := state.Spec{
		Project: rivals[(busiest+s.random.IntN(1+s.random.IntN(4)))%len(rivals)], User: fmt.Sprint("u", s.random.IntN(3)), Shape: state.Split,
		Accelerators: []int{1, 2, 4, 8, 8, 16, 24}[s.random.IntN(7)], Priority: s.random.Int32N(3), Preemptible: s.random.IntN(4) > 0, Retries: 3,
	}
	submit, length := &state.Submit{}, s.about(mean)
	if !s.plain {
		spec.Shape, spec.Spares = state.Even, s.random.IntN(8)/7
		if s.random.IntN(3) == 0 {
			spec.TimeLimit = length
		}
		if s.random.IntN(8) == 0 {
			submit.Array, spec.ArrayLimit = []uint32{0, 1, 2}, 2
		}
	}
	submit.Spec = spec
	result, changes := s.state.Apply(&state.Command{At: s.now, Submit: submit})
	s.Follow(changes)
	for i := range max(len(submit.Array), 1) {
		if result.Refusal == nil {
			s.lengths[result.Job+site.JobID(i)] = length
		}
	}
}

func (s *rivalry) upset() {
	running := slices.Collect(s.state.Jobs(state.Running))
	switch kind := s.random.IntN(9); {
	case kind == 0:
		s.elect()
	case kind == 1: // the next leader has only a snapshot
		copied, err := state.Decode(s.state.Encode())
		if err != nil {
			s.Fatal(err)
		}
		s.state = copied
		s.elect()
	case kind == 2:
		s.changeTerms(rivals[s.random.IntN(len(rivals))])
	case s.plain || len(running) == 0:
	case kind == 3:
		s.apply(state.Command{SetQuota: &state.SetQuota{User: "u0", Quota: state.Quota{Accelerators: new(8 + s.random.IntN(40))}}})
	case kind == 4:
		s.setCap(site.Watts(s.state.Total().Accelerators * (850 + s.random.IntN(400))))
	case kind == 5 && len(s.Down()) > 0:
		s.SetAlive(s.Down()[0], true)
	case kind == 5:
		s.killNode(running[s.random.IntN(len(running))].ID, 0)
	default:
		s.strike(running[s.random.IntN(len(running))].ID, 0, wire.TaskFailed)
	}
}

// holding is what one project with a guarantee has, or all other jobs together.
type holding struct {
	guaranteed, most, mostFirm int
	all, firm                  int
}

func (h *holding) add(job *state.Job, sign int) {
	h.all += sign * job.Accelerators
	if !job.Preemptible {
		h.firm += sign * job.Accelerators
	}
}

func (h *holding) borrowed() int { return max(h.all-max(h.guaranteed, h.firm), 0) }

// holdings counts the jobs in some states. The projects with no guarantee share one holding.
func (s *rivalry) holdings(states ...state.JobState) map[string]*holding {
	common := &holding{most: unlimited, mostFirm: s.state.Total().Accelerators}
	all := map[string]*holding{}
	for project := range s.state.Projects("") {
		all[project.Name] = common
		if terms := project.Guarantee; terms != nil {
			all[project.Name] = &holding{guaranteed: terms.Accelerators, most: terms.Accelerators + terms.BorrowingLimit, mostFirm: terms.Accelerators}
			common.mostFirm -= terms.Accelerators
		}
	}
	for job := range s.state.Jobs(states...) {
		all[job.Project].add(job, +1)
	}
	return all
}

// judge looks at a plan before it is applied.
func (s *rivalry) judge(plan Plan) {
	s.plans[s.now]++
	if s.plans[s.now] > 100 {
		s.Fatalf("the plans never end: %+v", plan)
	}
	held, running := s.holdings(state.Running, state.Stopping), s.holdings(state.Running)
	for _, start := range plan.Starts {
		job := s.state.Job(start.Job)
		h := held[job.Project]
		h.add(job, +1)
		running[job.Project].add(job, +1)
		if h.all > h.most || !job.Preemptible && h.firm > h.mostFirm {
			s.Fatalf("job %d takes project %s to %+v", job.ID, job.Project, *h)
		}
		if h.borrowed() > 0 {
			s.seen["starts that borrow"]++
		}
	}
	s.seen["evictions"] += len(plan.Recovery.Evictions)
	for _, p := range slices.Concat(plan.Preemptions, plan.Recovery.Evictions) {
		victim, urgent := s.state.Job(p.Job), s.state.Job(p.For)
		lender, own := running[victim.Project], *held[urgent.Project]
		if urgent.State == state.Queued {
			own.add(urgent, +1)
		}
		switch outranks := urgent.Priority > victim.Priority; {
		case urgent.Restarting() && urgent.Recalls(victim), lender == running[urgent.Project] && outranks:
		case lender != running[urgent.Project] && lender.borrowed() > 0 && own.all <= own.guaranteed:
			s.seen["reclaims"]++
		case lender.borrowed() >= victim.Accelerators && outranks:
			s.seen["preemptions of borrowers by priority"]++
		default:
			s.Fatalf("job %d of %+v is preempted for job %d of %+v", victim.ID, *lender, urgent.ID, own)
		}
		lender.add(victim, -1)
	}
}

// checkOwed requires a project to get somewhere soon if all its queued jobs are within its guarantee, and the others' firm jobs are within theirs.
func (s *rivalry) checkOwed() {
	if !s.plain {
		return
	}
	held, wanted := s.holdings(state.Running, state.Stopping), s.holdings(state.Queued, state.Running, state.Stopping)
	for _, h := range held {
		if h.firm > h.mostFirm { // its terms have been lowered
			clear(s.owedSince)
			return
		}
	}
	oldest := map[string]site.Time{}
	for job := range s.state.Jobs(state.Queued) {
		if since, some := oldest[job.Project]; !some || job.Since() < since {
			oldest[job.Project] = job.Since()
		}
	}
	for _, project := range rivals {
		if oldest[project] == 0 || wanted[project].all > wanted[project].guaranteed {
			delete(s.owedSince, project)
			continue
		}
		s.seen["waits within a guarantee"]++
		if s.owedSince[project] == 0 {
			s.owedSince[project] = s.now
		}
		if waited := s.now.Sub(max(s.owedSince[project], oldest[project])); waited > reclaimTime {
			s.Fatalf("project %s has waited %v with %+v", project, waited, *held[project])
		}
	}
}

// checkMarks requires each project's marked jobs to cover what it borrows, with no more than one job's excess.
func (s *rivalry) checkMarks() {
	s.markBorrowers()
	running, marked, largest := s.holdings(state.Running), map[*holding]int{}, map[*holding]int{}
	for job := range s.state.Jobs(state.Running) {
		if h := running[job.Project]; job.OverGuarantee {
			marked[h] += job.Accelerators
			largest[h] = max(largest[h], job.Accelerators)
		}
	}
	for project, h := range running {
		borrowed := h.borrowed()
		if !s.state.Ledger().Any() {
			borrowed = 0
		}
		if marked[h] < borrowed || marked[h] > 0 && marked[h]-largest[h] >= borrowed {
			s.Fatalf("project %s borrows %d, and %d are marked", project, borrowed, marked[h])
		}
	}
}

// checkNoLoop lets the jobs run for ever. They may displace each other for a while, but not without end.
func (s *rivalry) checkNoLoop() {
	clear(s.lengths)
	for at, attempts := range s.endings {
		s.endings[at] = slices.DeleteFunc(attempts, func(a state.Start) bool { return s.state.Job(a.Job).State == state.Running })
	}
	s.rig.run(5*time.Minute, nil)
	before := s.state.Clone()
	s.rig.run(2*time.Minute, nil)
	for job := range s.state.Jobs(state.Queued, state.Running, state.Stopping) {
		if times := job.Preemptions - before.Job(job.ID).Preemptions; times > 1 {
			s.Fatalf("job %d was preempted %d times, long after the last job had come", job.ID, times)
		}
	}
}
