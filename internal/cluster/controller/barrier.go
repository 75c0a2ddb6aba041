package controller

import (
	"fmt"
	"time"

	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

// barrierSilence is how long a gang that is not yet released waits for a node that is silent. It outlasts a restart of the
// agent. A node that is heard needs no such bound, since it gives up by itself a task that it cannot ready.
const barrierSilence = 10 * time.Second

// waitsAtBarrier reports whether a gang has yet to be released, even if none of its ranks is ready.
// One that simulated accelerators play has no command and makes no claims, and so only seems to.
func waitsAtBarrier(job *state.Job) bool {
	return job.State == state.Running && job.Phase == state.Readying && (job.Claims > 0 || job.HasBarrier() && len(job.Command) > 0)
}

// callOffBarriers abandons the gangs that wait for a silent node, which frees the accelerators of their other nodes.
// No command of such a gang has begun or can, so the silent node's task is then ended without its word.
func (l *leader) callOffBarriers() {
	var command state.Command
	for _, node := range l.silentWithTasks(barrierSilence) {
		for _, task := range node.Assignment.Tasks {
			switch job := l.state.Job(task.Job); {
			case len(command.Abandons)+len(command.Ends) == maxBatch:
			case waitsAtBarrier(job):
				command.Abandons = append(command.Abandons, state.Abandon{Job: task.Job, Attempt: task.Attempt, Node: node.ID})
			case job.CalledOff():
				command.Ends = append(command.Ends, state.End{Node: node.ID, Status: wire.TaskStatus{Job: task.Job, Attempt: task.Attempt, State: wire.TaskUnstarted}})
			}
		}
	}
	if len(command.Abandons)+len(command.Ends) > 0 {
		l.post(&command)
	}
}

// whyAtBarrier names a node for which a gang waits, if it does.
func (l *leader) whyAtBarrier(job *state.Job) string {
	if job.State == state.Running && job.Pulling > 0 { // even if a restore has taken it to be released
		return fmt.Sprintf("its nodes are pulling its image; %d of %d have it", len(job.Placement)-job.Pulling, len(job.Placement))
	}
	if !waitsAtBarrier(job) || job.Claims == 0 && !job.MayBePulling() {
		return ""
	}
	for _, piece := range job.Placement {
		if node := l.state.Node(piece.Node); node != nil && !node.HasClaimed(job) {
			return fmt.Sprintf("waiting for node %s to ready its task; %d of its %d nodes are ready", node.Name, job.Claims, len(job.Placement))
		}
	}
	return ""
}
