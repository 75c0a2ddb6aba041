package controller

import (
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/telemetry"
	"splay/internal/power/wire"
)

// energyEvery is how often each placed job's energy is written to the log.
const energyEvery = time.Minute

// biller holds what the meters have shown until a command writes it.
type biller struct {
	last  site.JobID // the last job that had its turn
	turns float64    // how many jobs are owed one

	energy    []state.Energy
	estimated []state.Energy
	closed    []state.ClosedMeter
	measured  []state.Measured
	slowdowns []state.Slowdown
}

// add takes what an attempt has used, and the counts of its meters that no running task will show again.
func (b *biller) add(id site.JobID, attempt uint32, used, closed telemetry.Usage) {
	if used.Joules > 0 {
		b.energy = append(b.energy, state.Energy{Job: id, Joules: used.Joules})
	}
	if used.EstimatedJoules > 0 {
		b.estimated = append(b.estimated, state.Energy{Job: id, Joules: used.EstimatedJoules})
	}
	if closed.Joules > 0 {
		b.closed = append(b.closed, state.ClosedMeter{Job: id, Attempt: attempt, Joules: closed.Joules})
	}
	if used.MeasuredMS > 0 || closed.MeasuredMS > 0 {
		b.measured = append(b.measured, state.Measured{Job: id, Attempt: attempt, MS: used.MeasuredMS, ClosedMS: closed.MeasuredMS})
	}
}

// moveTo puts all that is held into one command, so that joules and their time are stored or lost together.
func (b *biller) moveTo(command *state.Command) {
	command.Energy, command.ClosedMeters, command.Measured = b.energy, b.closed, b.measured
	b.energy, b.closed, b.measured = nil, nil, nil
	command.Estimated, b.estimated = b.estimated, nil
	command.Slowdowns, b.slowdowns = b.slowdowns, nil
}

// takeBack undoes moveTo, for a command that is known not to be in the log.
func (b *biller) takeBack(command *state.Command) {
	b.energy = append(b.energy, command.Energy...)
	b.estimated = append(b.estimated, command.Estimated...)
	b.closed = append(b.closed, command.ClosedMeters...)
	b.measured = append(b.measured, command.Measured...)
	b.slowdowns = append(b.slowdowns, command.Slowdowns...)
}

// meterSome gives the next few placed jobs their turn to have energy written.
func (l *leader) meterSome() {
	b := &l.biller
	b.turns += float64(l.state.Count(state.Running)+l.state.Count(state.Stopping)) * float64(telemetry.Interval) / float64(energyEvery)
	turns := int(b.turns)
	b.turns -= float64(turns)
	jobs := l.state.List(state.Query{States: []state.JobState{state.Running, state.Stopping}, After: b.last, Limit: turns})
	for _, job := range jobs {
		l.bill(job)
		b.last = job.ID
	}
	if len(jobs) < turns {
		b.last = 0
		b.turns += float64(turns - len(jobs))
	}
}

// bill takes what a placed job's meters have shown, for the next command that writes energy.
func (l *leader) bill(job *state.Job) {
	used, closed := l.site.Take(job.ID)
	l.biller.add(job.ID, job.AttemptNumber, used, closed)
	lost := l.site.TakeSlowdown(job.ID)
	if lost.Total() > 0 {
		l.biller.slowdowns = append(l.biller.slowdowns, state.Slowdown{Job: job.ID, Attempt: job.AttemptNumber, By: lost})
	}
}

// countLosses takes from some meters of a feeder's nodes the time that their tasks have lost.
func (l *leader) countLosses(feeder site.FeederID, meters ...wire.Meter) {
	pages := l.state.Book().Feeders
	if len(meters) == 0 || int(feeder) >= len(pages) {
		return
	}
	bound := l.site.Limiting(feeder, &pages[feeder])
	if (bound == telemetry.Unbound || bound == telemetry.ByPeaks) && l.binding().Feeders[feeder] {
		bound = telemetry.ByFeederCap // a limit of the wiring counts as a cap
	}
	for _, m := range meters {
		l.site.CountLoss(m, bound)
	}
}

// billLate takes the usage of an attempt that is over. The meters of a later one will not show it,
// so its joules count as closed in whichever attempt runs now.
func (l *leader) billLate(id site.JobID, attempt uint32, used telemetry.Usage) {
	l.biller.add(id, attempt, used, telemetry.Usage{})
	if job := l.state.Job(id); placed(job) {
		l.biller.add(id, job.AttemptNumber, telemetry.Usage{}, telemetry.Usage{Joules: used.Joules})
	}
}

// postBills writes what the biller holds.
func (l *leader) postBills() {
	var command state.Command
	l.biller.moveTo(&command)
	if len(command.Energy)+len(command.ClosedMeters)+len(command.Measured)+len(command.Slowdowns) > 0 {
		l.post(&command)
	}
}
