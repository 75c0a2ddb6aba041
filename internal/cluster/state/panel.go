package state

import (
	"time"

	"splay/internal/base/site"
)

// Panel is the nodes that vouch for one run of an attempt's ranks: see package vouch.
type Panel []site.NodeID

// RanksPerPanel is how long that run is. It bounds the questions that a witness gets on behalf of one job.
const RanksPerPanel = 256

// SilenceSpan returns how long one of the job's nodes may be silent before the job is started again without that node's
// word, or 0 if the job has not consented to that.
func (s *Spec) SilenceSpan() time.Duration {
	if s.RequeueAfter == 0 && s.Spares > 0 {
		return MinRequeueAfter
	}
	return s.RequeueAfter
}

// Term returns how long a task of the job runs on with no word that it may, or 0 if it needs none.
func (s *Spec) Term() time.Duration { return s.SilenceSpan() / 2 }

// PanelOf returns the witnesses of a rank, or nil if the attempt has none, and their index among the attempt's.
func (a *Attempt) PanelOf(rank uint32) (Panel, uint32) {
	index := rank / RanksPerPanel
	if int(index) >= len(a.Panels) {
		return nil, index
	}
	return a.Panels[index], index
}

// Witnesses returns how many nodes vouch for each of the attempt's tasks.
func (a *Attempt) Witnesses() int {
	first, _ := a.PanelOf(0)
	return len(first)
}

// Appoint gives panels to an attempt that has been placed since the state was last shown to anybody. Only a site's
// founding calls it directly. A backup that had the attempt without its panels would let two attempts run at once.
func (s *State) Appoint(id site.JobID, panels []Panel) {
	if len(panels) == 0 {
		return
	}
	job := s.Job(id)
	next := *job
	next.Panels = panels
	s.putJob(job, &next)
}

// RankIn returns the rank of the node's task in a job's latest attempt. The node must hold one.
func (n *Node) RankIn(job *Job) uint32 {
	return n.Assignment.Tasks[n.find(job.ID, job.AttemptNumber)].Rank
}
