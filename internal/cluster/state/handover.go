package state

import (
	"slices"

	"splay/internal/base/site"
)

// A task learns of a new panel only when it next reads, and asks its former panel until then. So the state keeps
// the former panel for each rank, until that rank's node confirms that it will never ask it again.

// Handover is the latest change of one panel. The zero Handover is that of a panel which has never changed.
type Handover struct {
	// Serial names the change. It is higher than that of any earlier one, even in a cluster that this one was restored from.
	Serial uint64 `cbor:"1,keyasint,omitempty" since:"5"`
	// Awaited are the ranks that have yet to confirm the change.
	Awaited []uint32 `cbor:"2,keyasint,omitempty" since:"5"`
	// Former is the panel that the awaited ranks may still be asking. It is nil after a restore, when they may be asking any.
	Former Panel `cbor:"3,keyasint,omitempty" since:"5"`
}

// ReplacePanels gives running attempts other witnesses, or their first.
type ReplacePanels struct {
	Attempts []NewPanels `cbor:"1,keyasint,omitempty" since:"5"`
}

// NewPanels has all of an attempt's panels. One that differs is taken, unless it is [State.HandingOver].
type NewPanels struct {
	Job     site.JobID `cbor:"1,keyasint,omitempty" since:"5"`
	Attempt uint32     `cbor:"2,keyasint,omitempty" since:"5"`
	Panels  []Panel    `cbor:"3,keyasint,omitempty" since:"5"`
}

// ConfirmPanel is a node's word that its task asks no panel from before a [Handover], and will not after a restart of its agent.
type ConfirmPanel struct {
	Node    site.NodeID `cbor:"1,keyasint,omitempty" since:"5"`
	Job     site.JobID  `cbor:"2,keyasint,omitempty" since:"5"`
	Attempt uint32      `cbor:"3,keyasint,omitempty" since:"5"`
	Serial  uint64      `cbor:"4,keyasint,omitempty" since:"5"`
}

// PanelCount returns how many panels the attempt has, if it has any.
func (a *Attempt) PanelCount() int { return (len(a.Placement) + RanksPerPanel - 1) / RanksPerPanel }

// HandoverOf returns the latest change of a rank's panel, and whether the rank has yet to confirm it.
func (a *Attempt) HandoverOf(rank uint32) (latest Handover, awaited bool) {
	index := int(rank / RanksPerPanel)
	if index >= len(a.Handovers) {
		return Handover{}, false
	}
	return a.Handovers[index], slices.Contains(a.Handovers[index].Awaited, rank)
}

// PanelsAskedBy returns every panel that may be vouching for a rank, which can be none. After a restore that is not
// known until the rank's node has confirmed its panel.
func (a *Attempt) PanelsAskedBy(rank uint32) (panels []Panel, known bool) {
	if present, _ := a.PanelOf(rank); present != nil {
		panels = append(panels, present)
	}
	handover, awaited := a.HandoverOf(rank)
	switch {
	case !awaited:
		return panels, true
	case handover.Former == nil:
		return nil, false
	}
	return append(panels, handover.Former), true
}

// HandingOver reports whether a task that may still be running has yet to confirm the latest change of a panel.
func (s *State) HandingOver(job *Job, index int) bool {
	return index < len(job.Handovers) && slices.ContainsFunc(job.Handovers[index].Awaited, func(rank uint32) bool {
		node := s.Node(job.Placement[rank].Node)
		return node != nil && node.Holds(job.ID, job.AttemptNumber)
	})
}

// ranksOf returns the ranks that a panel vouches for.
func (a *Attempt) ranksOf(index int) (ranks []uint32) {
	for rank := index * RanksPerPanel; rank < min((index+1)*RanksPerPanel, len(a.Placement)); rank++ {
		ranks = append(ranks, uint32(rank))
	}
	return ranks
}

func (s *State) nextSerial() uint64 {
	s.head.Revision++
	return s.head.Revision
}

func (s *State) replacePanels(c *ReplacePanels) {
	for _, change := range c.Attempts {
		job := s.runningAttempt(change.Job, change.Attempt)
		if job != nil && len(change.Panels) == job.PanelCount() {
			s.replacePanelsOf(job, change.Panels)
		}
	}
}

func (s *State) replacePanelsOf(job *Job, panels []Panel) {
	next := *job
	next.Panels = make([]Panel, len(panels))
	copy(next.Panels, job.Panels)
	next.Handovers = make([]Handover, len(panels))
	copy(next.Handovers, job.Handovers)
	for index, panel := range panels {
		former := next.Panels[index]
		if slices.Equal(panel, former) || s.HandingOver(job, index) {
			continue
		}
		next.Panels[index] = panel
		next.Handovers[index] = Handover{Serial: s.nextSerial()}
		if former != nil {
			next.Handovers[index].Former = former
			next.Handovers[index].Awaited = job.ranksOf(index)
		}
	}
	// An attempt has all of its panels or none.
	if !slices.ContainsFunc(next.Panels, func(panel Panel) bool { return len(panel) == 0 }) {
		s.putJob(job, &next)
	}
}

func (s *State) confirmPanel(c *ConfirmPanel) {
	job, node := s.runningAttempt(c.Job, c.Attempt), s.Node(c.Node)
	// The leader counts a task's last term from when it was given up, and its former panel may have vouched since then.
	if job == nil || node == nil || s.GivenUp(node, job) {
		return
	}
	rank := node.RankIn(job)
	handover, awaited := job.HandoverOf(rank)
	if !awaited || handover.Serial != c.Serial {
		return
	}
	handover.Awaited = slices.DeleteFunc(slices.Clone(handover.Awaited), func(other uint32) bool { return other == rank })
	if len(handover.Awaited) == 0 {
		handover = Handover{Serial: handover.Serial}
	}
	next := *job
	next.Handovers = slices.Clone(job.Handovers)
	next.Handovers[rank/RanksPerPanel] = handover
	s.putJob(job, &next)
}

// doubtPanels has every rank of a restored job confirm its panel, since the lost cluster may have given it another.
func (s *State) doubtPanels(job *Job) {
	if job.State != Running || job.Term() == 0 {
		return
	}
	job.Handovers = make([]Handover, job.PanelCount())
	for index := range job.Handovers {
		job.Handovers[index] = Handover{Serial: s.nextSerial(), Awaited: job.ranksOf(index)}
	}
}
