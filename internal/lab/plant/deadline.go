package plant

import "splay/internal/base/site"

// Runs reports whether a task has been given to Run, and has not ended.
func (n *Node) Runs(job site.JobID, number uint32) bool {
	t := n.known[attempt{job, number}]
	return t != nil && t.ended == 0
}

// Expire ends a task as lost, as its supervisor does when its deadline passes.
func (n *Node) Expire(job site.JobID, number uint32) {
	if n.Runs(job, number) {
		n.order(order{at: n.now(), do: expireTask, task: n.known[attempt{job, number}]})
	}
}
