package policy

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/record"
	"splay/internal/lab/rig"
	"splay/internal/lab/scenario"
	"splay/internal/power/wire"
)

// placer is a plain batch scheduler that knows nothing of power. It starts the
// waiting jobs that fit, by priority and then age, each on few nodes.
type placer struct {
	*rig.Rig
	accelerators int
	coming       []*scenario.Job // by the time of submission
	waiting      []*scenario.Job
	attempts     []uint32 // by job
	crashes      []int    // by job

	tasks [][]wire.Task // by node
	free  []site.Slots
	off   []int
	// byRoom[k] holds every node with k free accelerators, and some that once had k.
	byRoom [][]int
	room   int
	roomy  bool // something may have come to fit since the last look
	// resumes is the instant before which it starts nothing, because it is still stopping a job that a fault struck.
	resumes time.Duration
}

func (p *placer) init(r *rig.Rig, s *scenario.Scenario) {
	nodes, each := s.Site.Nodes, s.Site.AcceleratorsPerNode
	*p = placer{
		Rig: r, accelerators: s.Accelerators(), attempts: make([]uint32, len(r.Jobs)), crashes: make([]int, len(r.Jobs)),
		tasks: make([][]wire.Task, nodes), free: make([]site.Slots, nodes), off: make([]int, nodes),
		byRoom: make([][]int, each+1),
	}
	for node := nodes - 1; node >= 0; node-- {
		p.setFree(node, 1<<each-1)
	}
	var running []*scenario.Job
	for _, job := range r.Jobs {
		if job.Running {
			running = append(running, job.Job)
		} else {
			p.coming = append(p.coming, job.Job)
		}
	}
	slices.SortStableFunc(p.coming, func(a, b *scenario.Job) int { return cmp.Compare(a.Submit, b.Submit) })
	slices.SortStableFunc(running, func(a, b *scenario.Job) int { return b.Group.Accelerators - a.Group.Accelerators })
	for _, job := range running {
		p.start(job)
	}
}

func (p *placer) roomOn(node int) int {
	if p.off[node] > 0 {
		return 0
	}
	return p.free[node].Count()
}

func (p *placer) setFree(node int, free site.Slots) {
	p.room -= p.roomOn(node)
	p.free[node] = free
	p.list(node)
}

func (p *placer) list(node int) {
	if room := p.roomOn(node); room > 0 {
		p.room, p.roomy = p.room+room, true
		p.byRoom[room] = append(p.byRoom[room], node)
	}
}

func (p *placer) power(node int, on bool) {
	p.room -= p.roomOn(node)
	if p.off[node]++; on {
		p.off[node] -= 2
	}
	p.list(node)
	p.Plant.Node(node).SetPower(p.off[node] == 0)
}

// pick returns the fullest node with room for want, or else the emptiest.
func (p *placer) pick(want int) int {
	best, bestRoom := -1, 0
	for room := 1; room < len(p.byRoom) && bestRoom < want; room++ {
		nodes := p.byRoom[room]
		for len(nodes) > 0 && p.roomOn(nodes[len(nodes)-1]) != room {
			nodes = nodes[:len(nodes)-1]
		}
		if p.byRoom[room] = nodes; len(nodes) > 0 {
			best, bestRoom = nodes[len(nodes)-1], room
		}
	}
	return best
}

func (p *placer) start(job *scenario.Job) {
	p.attempts[job.Index]++
	var nodes []int
	for want := job.Group.Accelerators; want > 0; {
		node := p.pick(want)
		task := wire.Task{Job: site.JobID(job.Index + 1), Attempt: p.attempts[job.Index], Rank: uint32(len(nodes))}
		for slot := range p.free[node].All {
			if want > 0 {
				task.Slots |= 1 << slot
				want--
			}
		}
		p.setFree(node, p.free[node]&^task.Slots)
		p.tasks[node], nodes = append(p.tasks[node], task), append(nodes, node)
	}
	for _, node := range nodes {
		p.tasks[node][len(p.tasks[node])-1].Nodes = uint32(len(nodes))
		p.Plant.Node(node).Run(p.tasks[node])
	}
}

// release drops a node's tasks for which gone is true.
func (p *placer) release(node int, gone func(wire.Task) bool) {
	p.tasks[node] = slices.DeleteFunc(p.tasks[node], func(task wire.Task) bool {
		if !gone(task) {
			return false
		}
		p.setFree(node, p.free[node]|task.Slots)
		return true
	})
	p.Plant.Node(node).Run(p.tasks[node])
}

func (p *placer) cancel(now time.Duration, group string) {
	for i := range p.Jobs {
		if job := &p.Jobs[i]; job.Group.Name == group && job.State == record.Queued {
			job.State, job.Ended = record.Cancelled, now
		}
	}
	p.waiting = slices.DeleteFunc(p.waiting, func(job *scenario.Job) bool { return job.Group.Name == group })
	p.stop(group)
}

// stop drops the tasks of a group's jobs.
func (p *placer) stop(group string) {
	for node := range p.tasks {
		p.release(node, func(task wire.Task) bool { return p.Jobs[task.Job-1].Group.Name == group })
	}
}

// restart stops the job that a fault has struck, and queues it again unless it has crashed more often than it has retries.
func (p *placer) restart(now time.Duration, fault scenario.JobFault) {
	p.stop(fault.Group)
	p.resumes = now + period
	index := slices.IndexFunc(p.Jobs, func(job record.Job) bool { return job.Group.Name == fault.Group })
	job := &p.Jobs[index]
	if fault.Do == scenario.Crash {
		p.crashes[index]++
	}
	switch {
	case job.State != record.Queued: // Another event of the same instant has ended it.
	case p.crashes[index] > job.Group.Retries:
		job.State = record.Failed
	case !slices.Contains(p.waiting, job.Job):
		p.waiting = append(p.waiting, job.Job)
	}
}

func (p *placer) tend(now time.Duration) {
	for ; len(p.coming) > 0 && p.coming[0].Submit <= now; p.coming = p.coming[1:] {
		job := p.coming[0]
		row := &p.Jobs[job.Index]
		row.Submitted, row.State = job.Submit, record.Refused
		if job.Group.Accelerators <= p.accelerators {
			row.Acked, row.State = job.Submit, record.Queued
			p.waiting, p.roomy = append(p.waiting, job), true
		}
	}
	var ended []wire.TaskStatus
	for node := range p.tasks {
		ended = p.Plant.Node(node).Ended(ended[:0])
		for _, status := range ended {
			p.release(node, func(task wire.Task) bool {
				gone := task.Job == status.Job
				if gone && task.Rank == 0 && status.State == wire.TaskLost {
					p.waiting = append(p.waiting, p.Jobs[task.Job-1].Job)
				}
				return gone
			})
		}
	}
	if !p.roomy || now < p.resumes {
		return
	}
	slices.SortStableFunc(p.waiting, func(a, b *scenario.Job) int {
		return cmp.Or(cmp.Compare(b.Group.Priority, a.Group.Priority), cmp.Compare(a.Submit, b.Submit))
	})
	p.waiting = slices.DeleteFunc(p.waiting, func(job *scenario.Job) bool {
		fits := job.Group.Accelerators <= p.room
		if fits {
			p.start(job)
		}
		return fits
	})
	p.roomy = false
}
