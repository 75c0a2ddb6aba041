package faults

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/cluster/vouch"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

// handoverTime is how long after a witness has gone its tasks must have confirmed another panel.
const handoverTime = 40*time.Second + vouch.Refresh + 2*vouch.RefreshUnconfirmed

// Each trial lasts for minutes, so it tries a fiftieth as many as the other searches.
func TestAttritionSearch(t *testing.T) {
	mustHappen := []string{"panels outlived", "tasks stranded in a handover", "backups that lack a panel"}
	searchSome(t, max((*seeds+49)/50, 3), mustHappen, func(t *trial) { t.instead = (&deadNodes{trial: t}).attrition })
}

// attrition has most of one job's witnesses go, and then takes the controllers or the job's node away.
func (d *deadNodes) attrition() error {
	if err := d.begin(12); err != nil {
		return err
	}
	job := pick(d.trial, d.consenting()...)
	gone := d.idleWitnesses(job)
	if len(gone) < vouch.Quorum(job.Witnesses()) {
		return nil
	}
	gone = gone[:vouch.Quorum(job.Witnesses())]
	scenes := []func(*state.Job, []sim.Process){d.outlive, d.strandInHandover, d.restoreOldPanel}
	scenes[d.seed%3](job, gone)
	d.calm()
	return d.Err()
}

// idleWitnesses returns those of a job's witnesses that run no task.
func (d *deadNodes) idleWitnesses(job *state.Job) []sim.Process {
	return slices.DeleteFunc(d.idleNodes(), func(process sim.Process) bool {
		node, _ := process.Node()
		return !slices.Contains(job.Panels[0], scenario.NodeID(node))
	})
}

// awaitHandover waits until a job has none of some witnesses, and its tasks have confirmed that if they are to.
func (d *deadNodes) awaitHandover(id site.JobID, gone []sim.Process, confirmed bool) {
	isGone := func(witness site.NodeID) bool { return slices.Contains(gone, d.nodes[witness-1]) }
	for began := d.Now(); ; d.wait(500 * ms) {
		job := d.newest.State.Job(id)
		if !slices.ContainsFunc(job.Panels[0], isGone) && (!confirmed || !d.newest.State.HandingOver(job, 0)) {
			return
		}
		// Witnesses that go together may be seen to a moment apart, which takes two handovers.
		if d.Now()-began > 2*handoverTime {
			d.failf("job %d still has the witnesses %v and %+v", id, job.Panels, job.Handovers)
			return
		}
	}
}

// outlive requires a job whose witnesses have died to get through an outage or a death as a new one does.
func (d *deadNodes) outlive(job *state.Job, gone []sim.Process) {
	d.tally["panels outlived"]++
	d.say("the witnesses %v die", gone)
	d.lasts(time.Hour, d.Hit(scenario.PowerOff, gone...))
	d.wait(handoverTime)
	d.awaitHandover(job.ID, gone, true)
	if d.random.IntN(2) == 0 {
		d.outage()
		return
	}
	d.kill(d.newest.State.Job(job.ID))
}

// strandInHandover cuts a task off from the controllers while it still asks witnesses that only the controllers have lost.
func (d *deadNodes) strandInHandover(job *state.Job, gone []sim.Process) {
	d.tally["tasks stranded in a handover"]++
	d.strandFromServers(time.Hour, gone...)
	d.awaitHandover(job.ID, gone[:1], false)
	d.wait(d.upTo(pick(d.trial, time.Second, time.Second, vouch.Refresh)))
	d.strandFromServers(time.Hour, d.nodes[pick(d.trial, tasksOf(job)...).node])
	d.wait(stillCalling + 2*deadNodeTime)
}

// restoreOldPanel restores a backup whose panel for a job would refuse, while the task is cut off with its later panel.
func (d *deadNodes) restoreOldPanel(job *state.Job, gone []sim.Process) {
	d.tally["backups that lack a panel"]++
	backup := d.newest.State.Encode()
	switchOn := d.Hit(scenario.PowerOff, gone...)
	d.awaitHandover(job.ID, gone, true)
	switchOn()
	d.restoreWithout(backup, pick(d.trial, tasksOf(job)...).node)
	d.wait(stillCalling + 2*deadNodeTime)
}
