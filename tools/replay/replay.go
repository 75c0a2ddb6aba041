package main

import (
	"fmt"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/admit"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

const epoch = site.Time(1e18)

type outcome struct {
	backlog time.Duration // for which some job waited
	used    float64       // the part of the accelerators in use meanwhile
}

// world is a site and its queue. The job with id n is jobs[n−1].
type world struct {
	options
	jobs     []*job
	now      time.Duration
	state    *state.State
	admitter *admit.Admitter
	ends     map[time.Duration][]site.JobID
}

func newWorld(jobs []*job, o options) *world {
	w := &world{options: o, jobs: jobs, state: state.New(state.DefaultLeast), ends: map[time.Duration][]site.JobID{}}
	w.admitter = admit.New(w.state)
	var wiring state.Wiring
	for first := 0; first < o.nodes && o.rack > 0 && !o.blind; first += o.rack {
		name, nodes := fmt.Sprint("r", first/o.rack), fmt.Sprintf("n[%d-%d]", first, first+o.rack-1)
		wiring.Racks = append(wiring.Racks, state.Rack{Name: name, Nodes: nodes, NodePeak: state.MaxNodePeak, NVLink: name})
	}
	w.apply(state.Command{SetWiring: &wiring})
	for i := range o.nodes {
		node := &state.NodeSpec{Name: fmt.Sprint("n", i), Hardware: site.Hardware{Accelerators: o.width, Peak: 700, Floor: 200}}
		w.admitter.SetAlive(w.apply(state.Command{Enrol: node}).Node, true)
	}
	return w
}

// replay runs the jobs, which are in order of submission, a second at a time until all have started.
func replay(jobs []*job, o options) (result outcome) {
	w := newWorld(jobs, o)
	for coming := jobs; len(coming)+w.state.Count(state.Queued) > 0; w.now += time.Second {
		ended := w.end()
		for ; len(coming) > 0 && coming[0].submitted <= w.now; coming = coming[1:] {
			w.submit(coming[0])
		}
		for w.admitter.Wake(); w.start(); {
		}
		if ended {
			w.markPassed()
		}
		if w.state.Count(state.Queued) > 0 {
			result.backlog += time.Second
			result.used += float64(w.state.Total().Used) / float64(o.nodes*o.width)
		}
	}
	result.used /= max(1, result.backlog.Seconds())
	return result
}

func (w *world) apply(c state.Command) state.Result {
	c.At = epoch.Add(w.now)
	result, changes := w.state.Apply(&c)
	if result.Refusal != nil {
		panic(result.Refusal)
	}
	w.admitter.Follow(changes)
	return result
}

func (w *world) submit(j *job) {
	spec := state.Spec{User: j.user, Accelerators: j.size, TimeLimit: time.Duration(w.limits * float64(j.length)), Shape: state.Even}
	if w.split || w.fcfs {
		spec.Shape = state.Split
	}
	w.apply(state.Command{Submit: &state.Submit{Spec: spec}})
}

func (w *world) end() bool {
	ids := w.ends[w.now]
	delete(w.ends, w.now)
	for _, id := range ids {
		for _, piece := range w.state.Job(id).Placement {
			w.apply(state.Command{Ends: []state.End{{Node: piece.Node, Status: wire.TaskStatus{Job: id, Attempt: 1, State: wire.TaskDone}}}})
		}
	}
	return len(ids) > 0
}

// start starts some jobs, and reports whether there were any.
func (w *world) start() bool {
	var starts []state.Start
	if w.fcfs {
		starts = w.firstCome()
	} else {
		starts = w.admitter.Plan(epoch.Add(w.now), func(*state.Job, []state.Piece) bool { return true }).Starts
	}
	if len(starts) == 0 {
		return false
	}
	for _, start := range starts {
		j := w.jobs[start.Job-1]
		first := state.Query{User: j.user, States: []state.JobState{state.Queued}, Limit: 2}
		if two := w.state.List(first); len(two) == 2 && two[0].ID == start.Job {
			w.jobs[two[1].ID-1].first = w.now
		}
		w.apply(state.Command{Starts: []state.Start{start}})
		j.start, j.racks = w.now, w.racksOf(start.Placement)
		w.ends[w.now+j.length] = append(w.ends[w.now+j.length], start.Job)
	}
	return true
}

func (w *world) racksOf(pieces []state.Piece) int {
	racks := map[int]bool{}
	for _, piece := range pieces {
		racks[int(piece.Node-1)/max(w.rack, 1)] = true
	}
	return len(racks)
}

// firstCome starts the oldest job if enough accelerators are free, wherever they are.
func (w *world) firstCome() []state.Start {
	oldest := w.state.List(state.Query{States: []state.JobState{state.Queued}, Limit: 1})
	if len(oldest) == 0 || oldest[0].Accelerators > w.nodes*w.width-w.state.Total().Used {
		return nil
	}
	start, need := state.Start{Job: oldest[0].ID, Attempt: 1}, oldest[0].Accelerators
	for node := range w.state.Nodes(0) {
		piece := state.Piece{Node: node.ID}
		for slot := range node.Free().All {
			if need > 0 {
				piece.Slots, need = piece.Slots|1<<slot, need-1
			}
		}
		if piece.Slots != 0 {
			start.Placement = append(start.Placement, piece)
		}
	}
	return []state.Start{start}
}

// markPassed looks at each user's oldest waiting job. It knows only what ran where, and nothing of why.
func (w *world) markPassed() {
	for user := range w.state.Users("") {
		for _, oldest := range w.state.List(state.Query{User: user.Name, States: []state.JobState{state.Queued}, Limit: 1}) {
			later := w.state.List(state.Query{User: user.Name, States: []state.JobState{state.Running}, After: oldest.ID, Limit: len(w.jobs)})
			j := w.jobs[oldest.ID-1]
			if j.passed || len(later) == 0 || w.fits(oldest, nil) || !w.fits(oldest, later) {
				continue
			}
			since := slices.DeleteFunc(later, func(other *state.Job) bool { return other.Started < epoch.Add(max(j.first, j.submitted)) })
			j.overtaken, j.passed, j.room = true, w.fits(oldest, since), w.now
		}
	}
}

// fits reports whether a job would fit now if some others were not running.
func (w *world) fits(job *state.Job, without []*state.Job) bool {
	free, total := make([]int, w.nodes+1), 0
	for node := range w.state.Nodes(0) {
		free[node.ID] = node.Free().Count()
		total += free[node.ID]
	}
	for _, other := range without {
		for _, piece := range other.Placement {
			free[piece.Node] += piece.Slots.Count()
		}
		total += other.Accelerators
	}
	if job.Shape != state.Even {
		return total >= job.Accelerators
	}
	layout := w.state.Layouts(job.Demand())[0]
	return len(slices.DeleteFunc(free, func(n int) bool { return n < layout.Each })) >= layout.Nodes
}
