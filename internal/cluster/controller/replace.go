package controller

import (
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/cluster/vouch"
)

// The leader keeps the panels of running attempts whole, so that an old attempt is as safe as a new one.

const (
	// replaceEvery is how often the leader looks at every panel.
	replaceEvery = 5 * time.Second
	// witnessGone is the silence after which a witness is replaced. It outlasts the restart of an agent.
	witnessGone = 30 * time.Second
	// mostReplaced bounds the attempts of one look.
	mostReplaced = 64
)

// replaceWitnesses proposes a better panel for each that has lost a witness or never had enough.
func (l *leader) replaceWitnesses() {
	if l.silence.requeueable == 0 || l.now.Sub(l.panels.reviewed) < replaceEvery {
		return
	}
	l.panels.reviewed = l.now
	var replace state.ReplacePanels
	for job := range l.state.Jobs(state.Running) {
		if job.Term() == 0 || len(replace.Attempts) == mostReplaced {
			continue
		}
		if panels := l.betterPanels(job); panels != nil {
			replace.Attempts = append(replace.Attempts, state.NewPanels{Job: job.ID, Attempt: job.AttemptNumber, Panels: panels})
		}
	}
	if len(replace.Attempts) > 0 {
		l.post(&state.Command{ReplacePanels: &replace})
	}
}

// betterPanels returns all of a job's panels if some can be bettered, and otherwise nil.
func (l *leader) betterPanels(job *state.Job) []state.Panel {
	panels := make([]state.Panel, job.PanelCount())
	copy(panels, job.Panels)
	bettered := 0
	for index, panel := range panels {
		kept := slices.DeleteFunc(slices.Clone(panel), l.witnessIsGone)
		if len(kept) == vouch.FullPanel || !l.canHandOver(job, index) {
			continue
		}
		l.listCandidates()
		if better := vouch.Mend(l.state, job, index, kept, l.panels.candidates); better != nil {
			panels[index] = better
			bettered++
		}
	}
	if bettered == 0 || job.Panels == nil && bettered < len(panels) {
		return nil
	}
	return panels
}

func (l *leader) witnessIsGone(id site.NodeID) bool {
	node := l.state.Node(id)
	return node == nil || node.Revoked || !node.Witness || l.silence.length(id, l.now) >= witnessGone
}

// canHandOver reports whether all of a panel's tasks could confirm a new one. A silent node's task would then need both.
func (l *leader) canHandOver(job *state.Job, index int) bool {
	return !l.state.HandingOver(job, index) && !slices.ContainsFunc(vouch.RanksOf(job.Placement, index), func(piece state.Piece) bool {
		node := l.state.Node(piece.Node)
		return node != nil && node.Holds(job.ID, job.AttemptNumber) && !l.admitter.Alive(node.ID)
	})
}
