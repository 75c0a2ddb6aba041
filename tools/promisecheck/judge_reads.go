package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	pb "splay/api/splayv1"
)

// reads returns every read of replicated state.
func (r *record) reads() (reads []read) {
	for _, one := range r.JobReads {
		reads = append(reads, one.read)
	}
	for _, one := range r.OffsetReads {
		reads = append(reads, one.read)
	}
	for _, one := range r.CapReads {
		reads = append(reads, one.read)
	}
	return reads
}

// checkMarks requires each answer's mark to suit what was asked.
func checkMarks(r *record, v *verdict) {
	reads := r.reads()
	for _, row := range r.GrantReads {
		if row.Stale && !row.PageStale {
			v.breach("a page read in %v has a stale grant, and is not marked", row.span)
		}
		reads = append(reads, read{row.span, row.Asked, row.PageStale, nil})
	}
	var asked, forced int
	for _, one := range reads {
		switch {
		case one.Asked == strict && one.Stale, one.Asked == askStale && !one.Stale:
			v.breach("a read in %v asked for %v, and stale was %v", one.span, one.Asked, one.Stale)
		case one.Asked == askStale:
			asked++
		case one.Stale:
			forced++
		}
	}
	v.saw("%d answers stale on request, %d for want of a fresh one; %d reads failed", asked, forced, r.FailedReads)
}

// checkGrantReads finds each grant that was read in its node's own log. That log dates
// every write, so the history is linearizable if each value was held during its read.
func checkGrantReads(r *record, v *verdict) {
	var fresh, stale int
	for node, rows := range groupBy(r.GrantReads, func(g grantRead) int { return g.Node }) {
		steps := r.steps(node)
		for _, row := range rows {
			if row.Stale {
				stale++
			} else {
				fresh++
			}
			if row.Stale && row.AgeS == nil && row.Watts == floorW {
				continue // where every node begins
			}
			if !slices.ContainsFunc(during(steps, row.truth()), func(s step) bool { return floorW+s.watts == row.Watts }) {
				v.breach("%s was said to hold %.0f W (stale: %v), and never did in %v", nodeName(node), row.Watts, row.Stale, row.truth())
			}
		}
	}
	v.saw("%d fresh grants and %d stale ones, against the agents' own logs", fresh, stale)
}

// history is the calls on one object, which never returns to a value that it has left.
// Of the reads of one value it keeps the first to return and the last to be called: if
// those two can be placed, so can the rest. That keeps the search small for a busy object.
type history[V comparable] struct {
	writes []porcupine.Operation
	seen   map[V][2]span
	reads  int
}

func operation(s span, input any) porcupine.Operation {
	return porcupine.Operation{Call: int64(s.From), Return: int64(s.Until), Input: input}
}

// saw adds a read. A stale one counts as if it had been called its stated age earlier.
func (h *history[V]) saw(s span, value V) {
	if h.seen == nil {
		h.seen = map[V][2]span{}
	}
	ends, known := h.seen[value]
	if !known || s.Until < ends[0].Until {
		ends[0] = s
	}
	if !known || s.From > ends[1].From {
		ends[1] = s
	}
	h.seen[value] = ends
	h.reads++
}

// wrote adds a change, unless it was refused.
func (h *history[V]) wrote(c change, input any) {
	if effect, possible := c.effect(); possible {
		h.writes = append(h.writes, operation(effect, input))
	}
}

// judge looks for an order of the calls that step accepts, from the zero S.
func judge[S, V comparable](v *verdict, name string, h *history[V], step func(S, any) (S, bool)) {
	operations := slices.Clone(h.writes)
	for value, ends := range h.seen {
		operations = append(operations, operation(ends[0], value), operation(ends[1], value))
	}
	model := porcupine.Model{
		Init: func() any { return *new(S) },
		Step: func(state, input, _ any) (bool, any) {
			next, ok := step(state.(S), input)
			return ok, next
		},
	}
	if result := porcupine.CheckOperationsTimeout(model, operations, 10*time.Second); result != porcupine.Ok {
		v.breach("the history of %s is %s: %.600s", name, result, fmt.Sprint(h.seen, h.writes))
	}
}

type histories[V comparable] map[uint64]*history[V]

func (hs histories[V]) of(job uint64) *history[V] {
	if hs[job] == nil {
		hs[job] = new(history[V])
	}
	return hs[job]
}

// stage is how far a job has come.
type stage struct {
	State   pb.JobState
	Attempt uint32
}

// rank orders the stages. A job that is queued again still has the number of its last attempt.
func (s stage) rank() uint64 {
	if ended(s.State) {
		return 1 << 40
	}
	return 3*uint64(s.Attempt) + map[pb.JobState]uint64{running: 1, stopping: 2, queued: 3}[s.State]
}

type (
	submitted struct{}
	// cancelAsked has the state that was answered, or none if there was no answer.
	cancelAsked struct{ State pb.JobState }

	jobModel struct {
		stage
		cancelled bool
	}
)

// stepJob lets the scheduler move a job forward at any time, and nothing move it back.
func stepJob(m jobModel, input any) (jobModel, bool) {
	switch in := input.(type) {
	case submitted:
		return jobModel{stage: stage{State: queued}}, m.State == absent
	case cancelAsked:
		ok := m.State != absent && in.State != queued && in.State != running && (!ended(m.State) || in.State == m.State || in.State == absent)
		if m.cancelled = true; ended(in.State) && !ended(m.State) {
			m.stage = stage{State: in.State}
		}
		return m, ok
	default:
		seen := input.(stage)
		switch {
		case m.State == absent, seen.State == absent, ended(m.State):
			return m, seen.State == m.State
		case seen.State == cancelled && !m.cancelled, seen.State < stopping && m.cancelled:
			return m, false
		}
		return jobModel{seen, m.cancelled}, seen.rank() >= m.rank()
	}
}

func checkJobHistories(r *record, v *verdict) {
	jobs := histories[stage]{}
	for _, s := range r.Submissions {
		if id := s.Submit.ack().Job; id != 0 {
			jobs.of(id).wrote(s.Submit, submitted{})
			jobs.of(id).wrote(s.Cancel, cancelAsked{s.Cancel.ack().State})
		}
	}
	for _, answer := range r.JobReads {
		for _, j := range answer.Jobs {
			jobs.of(j.ID).saw(answer.truth(), stage{j.State, j.Attempt})
		}
	}
	for _, j := range r.Final {
		jobs.of(j.ID).saw(span{never - 1, never}, stage{j.State, j.Attempt})
	}
	var reads int
	for id, h := range jobs {
		reads += h.reads
		judge(v, fmt.Sprint("job ", id), h, stepJob)
	}
	v.saw("%d sightings of %d jobs", reads, len(jobs))
}

// offsetModel is a job's offset, and how often the numbering of its orders has begun again.
type offsetModel struct {
	offsetView
	restarts int
}

// step lets each order add to the total. A new attempt numbers its orders afresh, and keeps the total.
func (m offsetModel) step(seen offsetView) (offsetModel, bool) {
	if m.Job == 0 || seen == m.offsetView {
		return offsetModel{seen, m.restarts}, true
	}
	if seen.Seq <= m.Seq {
		m.restarts++
	}
	return offsetModel{seen, m.restarts}, seen.TotalS > m.TotalS || seen.TotalS == m.TotalS && seen.Seq == 0
}

func checkOffsetHistories(r *record, v *verdict) {
	jobs := histories[offsetView]{}
	for _, answer := range r.OffsetReads {
		for _, o := range answer.Offsets {
			jobs.of(o.Job).saw(answer.truth(), o)
		}
	}
	restarts := map[uint64]int{}
	for _, j := range r.Final {
		restarts[j.ID] = int(j.Attempt) - 1
	}
	var reads, changes int
	for id, h := range jobs {
		reads, changes = reads+h.reads, changes+len(h.seen)-1
		judge(v, fmt.Sprint("the offset of job ", id), h, func(m offsetModel, input any) (offsetModel, bool) {
			m, ok := m.step(input.(offsetView))
			return m, ok && m.restarts <= max(restarts[id], 0)
		})
	}
	v.saw("%d changes of offset in %d sightings", changes, reads)
}

func checkCapHistory(r *record, v *verdict) {
	var h history[float64]
	for _, order := range r.Caps {
		if order.Feeder == wholeSite {
			h.wrote(order.Tries, order)
		}
	}
	for _, answer := range r.CapReads {
		h.saw(answer.truth(), answer.Watts)
	}
	type register struct {
		watts   float64
		ordered bool
	}
	judge(v, "the site's cap", &h, func(now register, input any) (register, bool) {
		if order, ok := input.(*capOrder); ok {
			return register{order.Watts, true}, true
		}
		if now == (register{}) {
			now.watts = input.(float64) // the founder's, which only a very stale read can show
		}
		return now, input == now.watts
	})
	v.saw("%d reads of %d orders", h.reads, len(h.writes))
}
