package scenario

import (
	"fmt"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"splay/internal/base/site"
)

// Job is one job as drawn. The scheduler is told its [Job.Spec]; the rest is for the plant.
type Job struct {
	Index int    // its place in what Scenario.Jobs returns
	Name  string // unique in the scenario
	Group *Group
	Nth   int    // its place in its group
	Seed  uint64 // of its own random stream

	PeriodS, Duty float64
	WorkS         float64 // +Inf if it never ends

	// Driven is true if a real process sets its phases.
	Driven bool

	// Running is true if it runs at time 0; if not, it is submitted at Submit.
	Running bool
	Submit  time.Duration
	// Phase is the part of its period that is behind it when it starts (over 1 in
	// a long pause), and Cycle the periods that have passed since its last one.
	Phase float64
	Cycle int
}

// Rand returns the random stream that the seed gives to the n-th user of a purpose.
func (s *Scenario) Rand(purpose string, n int) *rand.Rand {
	name := fnv.New64a()
	_, _ = fmt.Fprint(name, s.Seed, " ", purpose, " ", n) // a hash takes every write
	mixed := rand.NewPCG(name.Sum64(), uint64(n))
	return rand.New(rand.NewPCG(mixed.Uint64(), mixed.Uint64()))
}

// Jobs draws every job, group by group.
func (s *Scenario) Jobs() []Job {
	var jobs []Job
	for g := range s.Groups {
		group, random := &s.Groups[g], s.Rand("group", g)
		for nth := range group.Count {
			job := group.Draw(nth, random)
			job.Index = len(jobs)
			job.Name = fmt.Sprintf("job-%d", job.Index+1)
			jobs = append(jobs, job)
		}
	}
	return jobs
}

// Draw draws the group's n-th job, which has no Index or Name yet.
func (g *Group) Draw(nth int, random *rand.Rand) Job {
	job := Job{
		Group: g, Nth: nth, Seed: random.Uint64(), Running: g.SubmitS == nil,
		PeriodS: g.PeriodS.Draw(random), Duty: g.Duty.Draw(random), WorkS: math.Inf(1),
	}
	phase := random.Float64()
	if g.WorkS != nil {
		job.WorkS = g.WorkS.Draw(random)
	}
	if pause := g.LongPause; pause != nil {
		phase *= float64(pause.Every) + pause.Seconds/job.PeriodS
		job.Cycle = min(int(phase), pause.Every-1)
		phase -= float64(job.Cycle)
	}
	switch {
	case !job.Running:
		job.Submit = Seconds(g.SubmitS.Draw(random))
	case g.Start == 0:
		job.Phase = phase
	default:
		job.Phase, job.Cycle = job.Cluster(int(g.Start)), 0
	}
	return job
}

// Draw returns a value from the range.
func (r Range) Draw(random *rand.Rand) float64 { return r.Low + (r.High-r.Low)*random.Float64() }

// Cluster returns the job's phase when its group is locked in that many clusters.
func (j *Job) Cluster(clusters int) float64 { return float64(j.Nth%clusters) / float64(clusters) }

// TargetNodes returns the nodes that an event hits, in rising order.
func (s *Scenario) TargetNodes(event int) []int {
	var nodes []int
	switch target := s.Events[event].Target; target.Kind {
	case Nodes:
		nodes = s.Rand("target", event).Perm(s.Site.Nodes)[:target.N]
		slices.Sort(nodes)
	case Feeder:
		for node := range s.Site.Nodes {
			if int(s.Feeder(node)) == target.N {
				nodes = append(nodes, node)
			}
		}
	default:
	}
	return nodes
}

// TargetControllers returns the controllers that an event hits, given the latest
// leader. Controllers count from 1, and the allocators follow them.
func (s *Scenario) TargetControllers(event int, leader site.ControllerID) []site.ControllerID {
	if s.Events[event].Target.Kind == Allocator {
		return []site.ControllerID{site.ControllerID(s.Site.Controllers + 1)}
	}
	all := []site.ControllerID{leader}
	for _, i := range s.Rand("target", event).Perm(s.Site.Controllers) {
		if id := site.ControllerID(i + 1); id != leader {
			all = append(all, id)
		}
	}
	target := s.Events[event].Target
	if target.Kind == Follower {
		all = all[1:]
	}
	return all[:target.ControllerCount()]
}
