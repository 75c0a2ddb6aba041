package controller

import (
	"fmt"
	"time"

	"splay/internal/cluster/state"
)

// barrierSilence is how long a gang that is not yet released waits for a node that is silent. It outlasts a restart of the
// agent. A node that is heard needs no such bound, since it gives up by itself a task that it cannot ready.
const barrierSilence = 10 * time.Second

// waitsAtBarrier reports whether some of a gang's ranks are ready, and wait for the rest.
func waitsAtBarrier(job *state.Job) bool {
	return job.State == state.Running && job.Phase == state.Readying && job.Claims > 0
}

// callOffBarriers abandons the gangs that wait for a silent node, which frees the accelerators of their other nodes.
func (l *leader) callOffBarriers() {
	var abandons []state.Abandon
	for _, node := range l.silentWithTasks(barrierSilence) {
		for _, task := range node.Assignment.Tasks {
			if len(abandons) < maxBatch && waitsAtBarrier(l.state.Job(task.Job)) {
				abandons = append(abandons, state.Abandon{Job: task.Job, Attempt: task.Attempt, Node: node.ID})
			}
		}
	}
	if len(abandons) > 0 {
		l.post(&state.Command{Abandons: abandons})
	}
}

// whyAtBarrier names a node for which a gang waits, if it does.
func (l *leader) whyAtBarrier(job *state.Job) string {
	if !waitsAtBarrier(job) {
		return ""
	}
	for _, piece := range job.Placement {
		if node := l.state.Node(piece.Node); node != nil && !node.HasClaimed(job) {
			return fmt.Sprintf("waiting for node %s to ready its task; %d of its %d nodes are ready", node.Name, job.Claims, len(job.Placement))
		}
	}
	return ""
}
