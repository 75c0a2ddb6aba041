package controller

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

const (
	// A job counts as measured once it has run for cycleShown with a steady cycle, or for drawShown with
	// none. A job that has no cycle yet may only be loading its data.
	cycleShown = 30 * time.Second
	drawShown  = 2 * time.Minute
	// A node that has lost its measurement has cycleShown and relearnCycles of the job's cycles to make it again.
	relearnCycles = 4
	// The first node speaks for a gang unless the others draw unevenBy times what its cycle explains.
	unevenBy = 1.15
	// A draw of under roomyUnder of a limit seems to be the job's own, and one of filledFrom may be all that the limit allows.
	roomyUnder, filledFrom = 0.9, 0.95
)

// measurer is the leader's part in counting jobs at what they draw, which package state describes.
type measurer struct {
	reported  []site.JobID // since the last round
	givingWay bool         // some job may be, as at the start of a term
	recallDue site.Time    // since when [state.State.RecallDue] has held; 0 if it does not
	// unshown is since when each job's reports have shown less than is stored of it.
	unshown map[site.JobID]site.Time
}

// measure stores what the latest reports show, where that changes a job's need. A site whose caps hold no job back stores nothing.
func (l *leader) measure(now site.Time) {
	reported := l.measurer.reported
	l.measurer.reported = reported[:0]
	if l.state.Total().Saved == 0 && !l.state.CapsBind() {
		return
	}
	maps.DeleteFunc(l.measurer.unshown, func(id site.JobID, _ site.Time) bool { return !placed(l.state.Job(id)) })
	var draws []state.Draw
	for _, id := range reported {
		job := l.state.Job(id)
		if !placed(job) {
			continue
		}
		first := l.state.Node(job.Placement[0].Node)
		if first == nil || !first.Holds(id, job.AttemptNumber) {
			continue
		}
		report, _ := l.site.Report(id)
		draw := l.drawShown(job, &report)
		h := &first.Hardware
		if mayFillItsFloor(h, draw.High) {
			draw = state.Draw{Job: id, Attempt: job.AttemptNumber}
		}
		stored := first.DrawOf(id)
		stated, was, is := l.state.LeastWatts(h), l.state.Need(h, stored), l.state.Need(h, &draw)
		if tooYoung(now, job, &draw) {
			is = max(is, was)
		}
		moved := max(is-was, was-is)*state.NeedSteps > stated || is == stated && was < stated
		if moved && is > was && !l.grown(job, h, stored, draw, &report) && l.measurer.keeps(now, stored) {
			continue
		}
		delete(l.measurer.unshown, id)
		if moved {
			draws = append(draws, draw)
		}
	}
	for batch := range slices.Chunk(draws, maxBatch) {
		l.post(&state.Command{Draws: batch, Silent: l.keptFromBorrowers()})
	}
}

// tooYoung reports whether a job has run too briefly for a draw to lower its need.
func tooYoung(now site.Time, job *state.Job, draw *state.Draw) bool {
	if draw.Compute > 0 {
		return now.Sub(job.RunningFrom()) < cycleShown
	}
	return now.Sub(job.RunningFrom()) < drawShown
}

// grown reports whether a job's need has risen by what it draws. Otherwise its node has only ceased to know its highest draw
// or its cycle, as when its agent restarts, its sensors fail or it skips its pauses. That is soon over as a rule, and a higher
// need would stop the borrowers.
func (l *leader) grown(job *state.Job, h *site.Hardware, stored *state.Draw, draw state.Draw, report *wire.Report) bool {
	if stored == nil {
		return true
	}
	if draw.Limit == 0 {
		mean := l.drawOf(job, report, stored.Compute+stored.Exchange) / site.Watts(max(job.Accelerators, 1))
		return report.Need != 0 && max(mean, report.Rhythm.High) > stored.Limit
	}
	if max(report.Draw, draw.High) <= stored.Limit {
		draw.Limit = stored.Limit
	}
	if draw.Compute == 0 {
		draw.High = max(draw.High, stored.High)
		draw.Rest, draw.Compute, draw.Exchange = stored.Rest, stored.Compute, stored.Exchange
	}
	return (l.state.Need(h, &draw)-l.state.Need(h, stored))*state.NeedSteps > l.state.LeastWatts(h)
}

// keeps notes that a job's report does not show its stored measurement, and reports whether its node still has time to show it again.
func (m *measurer) keeps(now site.Time, stored *state.Draw) bool {
	if m.unshown == nil {
		m.unshown = map[site.JobID]site.Time{}
	}
	if m.unshown[stored.Job] == 0 {
		m.unshown[stored.Job] = now
	}
	return now.Sub(m.unshown[stored.Job]) < cycleShown+relearnCycles*(stored.Compute+stored.Exchange)
}

// mayFillItsFloor reports whether a job's highest reading seems to leave room under its floor only by the sensors' stated error.
// Its node takes it to need no more and keeps it there, so nothing would ever show that it is wrong. On a floor of 900 W,
// sensors that are 30% low read 630 W of a job that could use its peak.
func mayFillItsFloor(h *site.Hardware, high site.Watts) bool {
	floor := float64(h.Floor)
	return float64(high) < roomyUnder*floor && float64(high)/(1-h.SensorError) >= filledFrom*floor
}

// drawShown returns what a report shows of a job's draw. The Limit is 0 if the job is to count at the stated level.
func (l *leader) drawShown(job *state.Job, report *wire.Report) state.Draw {
	none := state.Draw{Job: job.ID, Attempt: job.AttemptNumber}
	draw, m := none, &report.Rhythm
	draw.Limit, draw.High = report.Need, m.High
	mean := float64(report.Need)
	if m.Known && m.Compute > 0 && m.Exchange > 0 {
		draw.Rest, draw.Compute, draw.Exchange = m.Rest, m.Compute, m.Exchange
		mean = float64(m.High) - float64(m.High-m.Rest)*m.Exchange.Seconds()/(m.Compute+m.Exchange).Seconds()
	}
	if len(job.Placement) > 1 {
		steady := *report
		steady.Draw = site.Watts(mean)
		if float64(l.drawOf(job, &steady, draw.Compute+draw.Exchange)) > unevenBy*mean*float64(job.Accelerators) {
			return none
		}
	}
	return draw
}

// keptFromBorrowers returns [state.Command.Silent], which matters only while some job counts at less than the stated level.
func (l *leader) keptFromBorrowers() state.Load {
	if l.state.Total().Saved == 0 {
		return nil
	}
	return l.admitter.KeptFromStarts()
}

// recall has the borrowers queued again for what jobs grew by during a shortage that is now over. A cut can make a job seem
// to need more for some cycles, since its cycle is seen to lengthen before its draw is seen to fall. So none is stopped sooner than cycleShown.
func (l *leader) recall(now site.Time) {
	m, silent := &l.measurer, l.keptFromBorrowers()
	if !l.state.RecallDue(silent) {
		m.recallDue = 0
		return
	}
	m.recallDue = cmp.Or(m.recallDue, now)
	if now.Sub(m.recallDue) >= cycleShown || len(l.state.Shortage(silent)) == 0 {
		m.recallDue = 0
		l.post(&state.Command{Recall: true, Silent: silent})
	}
}

// unseenGrowth returns how much more the jobs whose sensors have failed may need than is stored of them. To stop the borrowers for
// a passing fault would lose their work. To have them give way loses none, and keeps the least level for a lender that has grown.
func (l *leader) unseenGrowth() state.Load {
	growth := state.Load{}
	for id := range l.measurer.unshown {
		job := l.state.Job(id)
		report, _ := l.site.Report(id)
		if !placed(job) || report.Need != 0 {
			continue
		}
		for _, piece := range job.Placement {
			node := l.state.Node(piece.Node)
			if node == nil || !node.Holds(id, job.AttemptNumber) {
				continue
			}
			each := l.state.LeastWatts(&node.Hardware) - l.state.Need(&node.Hardware, node.DrawOf(id))
			growth.Add(node.Feeder, site.Watts(piece.Slots.Count())*each)
		}
	}
	return growth
}

// giveWay has the newest borrowers give way, as many as it takes for the other jobs' needs to fit every cap.
func (l *leader) giveWay() {
	l.recall(l.Time(l.now))
	short := l.state.Shortage(l.unseenGrowth())
	if len(short) == 0 && !l.measurer.givingWay {
		return
	}
	orders := l.state.GiveWays(short)
	l.measurer.givingWay = len(short)+len(orders) > 0
	if len(orders) > 0 {
		l.post(&state.Command{GiveWays: orders[:min(len(orders), maxBatch)]})
	}
}

// markBorrowers has the watts follow the guarantees.
func (l *leader) markBorrowers() {
	if marks := l.admitter.BorrowerMarks(maxBatch); len(marks) > 0 {
		l.post(&state.Command{Borrowers: marks})
	}
}

func whyGivingWay(job *state.Job) string {
	if !job.GivesWay || job.State != state.Running {
		return ""
	}
	return "giving way: it started on watts that other jobs were not drawing, and runs near its floor until the caps have room for it again"
}
