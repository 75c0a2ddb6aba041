// Package rig joins a plant to its meter, and keeps what clients saw of each job.
// It is the part of a run in virtual time that is the same under every policy.
package rig

import (
	"io"
	"math"
	"math/cmplx"
	"slices"
	"time"

	"splay/internal/lab/plant"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
	"splay/internal/power/lease"
)

// Harmonics is how many order parameters are measured.
const Harmonics = 16

// Options says what to record and whom to tell.
type Options struct {
	// Grants takes grants.csv. It may be nil.
	Grants io.Writer
	// Progress is told the time after each second of the run. It may be nil.
	Progress func(now time.Duration)
	// Watch is shown the plant at the same times, and must not change it. It may be nil.
	Watch func(now time.Duration, p *plant.Plant)
}

// Rig is the hardware of a run and its records.
type Rig struct {
	Plant *plant.Plant
	Meter *record.Meter
	// Jobs is by scenario.Job.Index. The policy fills in what its clients see.
	Jobs []record.Job

	options Options
	notes   []note
}

// note is one cell of an extra column.
type note struct {
	at     time.Duration
	column string
	value  float64
}

// New returns a rig at time 0. It sets the configuration's Flow.
func New(config plant.Config, options Options) *Rig {
	r := &Rig{Meter: record.NewMeter(config.Scenario, options.Grants), options: options}
	config.Flow = r.Meter.Flow
	r.Plant = plant.New(config)
	jobs := config.Scenario.Jobs()
	for i := range jobs {
		r.Add(&jobs[i])
	}
	return r
}

// Add lists one more job, and sets its Index.
func (r *Rig) Add(job *scenario.Job) {
	job.Index = len(r.Jobs)
	r.Jobs = append(r.Jobs, Row(job))
}

// Row returns a job's record at time 0.
func Row(job *scenario.Job) record.Job {
	row := record.Job{Job: job, Submitted: record.Never, Acked: record.Never, Started: record.Never, Ended: record.Never, State: record.Unanswered}
	if job.Running {
		row.Submitted, row.Acked, row.State = 0, 0, record.Queued
	}
	return row
}

// Hold records a node's grant, as [record.Meter.Hold] does, at an instant that the
// plant has not passed.
func (r *Rig) Hold(at time.Duration, node int, e lease.Entitlement) {
	r.Meter.Hold(at, node, e)
	r.Plant.Node(node).Leased(at, r.Meter.Leases().Expiry(node), e.Allocation)
}

// Note puts a value into an extra column of power.csv.
func (r *Rig) Note(at time.Duration, column string, value float64) {
	r.notes = append(r.notes, note{at, column, value})
}

// Second is called once a second, with the plant advanced to now. It records the
// true order parameters of all running jobs, weighted by swing.
func (r *Rig) Second(now time.Duration) {
	var sums [Harmonics]complex128
	total := 0.0
	for beat := range r.Plant.Beats {
		weight, turn := beat.Job.Group.SwingW(), cmplx.Rect(1, 2*math.Pi*beat.Phase)
		total += weight
		term := complex(weight, 0)
		for m := range sums {
			term *= turn
			sums[m] += term
		}
	}
	if total > 0 {
		order := make([]float64, Harmonics)
		for m, sum := range sums {
			order[m] = cmplx.Abs(sum) / total
		}
		highest := slices.Max(order)
		r.Note(now, "r1", order[0])
		r.Note(now, "r2", order[1])
		r.Note(now, "r_highest", highest)
		r.Note(now, "r_highest_harmonic", float64(1+slices.Index(order, highest)))
	}
	if r.options.Watch != nil {
		r.options.Watch(now, r.Plant)
	}
	if r.options.Progress != nil {
		r.options.Progress(now)
	}
}

// Finish returns the records, with the plant advanced to the end.
func (r *Rig) Finish(policy string) (*record.Run, error) {
	run, err := r.Meter.Finish()
	if err != nil {
		return nil, err
	}
	run.Policy, run.Jobs = policy, r.Jobs
	for index, outcome := range r.Plant.Outcomes() {
		Witness(&run.Jobs[index], outcome)
	}
	for index, attempts := range r.Plant.Attempts() {
		run.Jobs[index].Attempts = attempts
	}
	for _, n := range r.notes {
		if values, row := run.Column(n.column), int(n.at/record.Interval); row < len(values) {
			values[row] = n.value
		}
	}
	return run, nil
}

// Witness adds what the hardware shows of a job to its record. That outranks what
// its client was told, unless it was lost.
func Witness(job *record.Job, outcome plant.Outcome) {
	job.Nodes, job.Started, job.ProgressS, job.Doubled = outcome.Nodes, outcome.Started, outcome.WorkS, outcome.Doubled
	job.Cards = outcome.Cards
	if len(outcome.On) == outcome.Nodes && outcome.Attempt <= 1 {
		job.On = outcome.On
	}
	switch {
	case job.State == record.Lost:
	case outcome.Done:
		job.State = record.Done
	case outcome.Ended < 0:
		job.State = record.Running
	}
	job.Ended = record.Never
	if outcome.Ended >= 0 && job.State != record.Queued {
		job.Ended = outcome.Ended
	}
}
