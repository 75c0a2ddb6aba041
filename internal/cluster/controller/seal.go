package controller

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	rows "splay/internal/power/bounds"
	"splay/internal/power/corridor"
	"splay/internal/power/wire"
)

const (
	// queueLook is how many queued jobs are searched for a giant.
	queueLook = 1024
	// sealTakes is how long the word that the site is sealed may take to reach the nodes. No job starts meanwhile.
	sealTakes = time.Second
	// ordersTake is how long it may be until the corridor's first orders hold.
	ordersTake = 4 * time.Second
	// A site that was sealed for its giants stays so until it has had none for keepSealed.
	keepSealed = 10 * time.Minute
	// bridgeFor is how long ballast keeps the place of a giant that is to restart. It outlasts a node's death and a long grace period.
	bridgeFor = 45 * time.Second
)

// sealer is what the leader knows of whether the site should be sealed.
type sealer struct {
	// needed is when giants last needed the corridor, as far as this leader knows.
	needed mono.Time
	// sealed is since when this leader has known the site to be sealed, or 0.
	sealed mono.Time
	// due says that the site is to be sealed, and is not yet.
	due bool
	// harmless is the size of the largest job that has been found, since the last look, to start with no need of the corridor.
	harmless int
	watch    corridor.Watch
	// On a site with a store, narrowest is the least bound that a corridor can keep, and largest the widest range of any one job.
	narrowest, largest site.Watts
	hardware           hardwareSum
}

func newSealer(c *Controller) sealer {
	s := sealer{needed: c.now}
	if c.state.Contract().Sealed {
		s.sealed = c.now.Add(-ordersTake)
	}
	return s
}

// bounds returns what a corridor keeps: the operator's limits, and the default budget unless they have set one.
func (l *leader) bounds() []corridor.Bound {
	bounds := l.setBounds()
	if watts := l.ramp.DefaultBound(); watts > 0 && len(bounds) > 0 {
		bounds = append(bounds, corridor.Bound{Window: time.Minute, Watts: max(watts, l.state.NarrowestCorridor())})
	}
	return bounds
}

// setBounds returns the operator's limits, but for those that a sealed site's corridor cannot keep.
func (l *leader) setBounds() (bounds []corridor.Bound) {
	var narrowest site.Watts
	if l.sealed() && l.keepsAGridsLimit() {
		narrowest = l.state.NarrowestCorridor()
	}
	limits := l.state.Limits()
	firstOfGrid := len(limits) - len(l.state.Contract().Limits)
	for i, limit := range limits {
		bound := limit.Bound()
		if bound.Watts < narrowest {
			continue
		}
		if i >= firstOfGrid && narrowest > 0 {
			bound.Watts -= l.roomForALostNode(bound.Watts, narrowest)
		}
		bounds = append(bounds, bound)
	}
	return bounds
}

// roomForALostNode returns the part of a grid's limit that the corridor leaves unused.
// A node that loses power takes its base and its least draws away. Those lie within its allocation, and the corridor's width covers the rest.
// Where that is over a fifth of the limit it leaves nothing, since so narrow a corridor slows the jobs all the time.
func (l *leader) roomForALostNode(bound, narrowest site.Watts) site.Watts {
	const nodesPerBound = 5
	var floor, span, spans site.Watts
	for _, extent := range l.state.Extents() {
		floor = max(floor, extent.Floor)
		span = max(span, extent.Span)
		spans += site.Watts(extent.Nodes) * extent.Span
	}
	// The cap as ordered is used, since a bound that moved with each step of a curtailment would disturb its ramp.
	allocated := min(float64(l.state.Bound(state.WholeSite).Room(rows.AtFloors))/float64(max(spans, 1)), 1)
	room := floor + site.Watts(max(allocated, 0)*float64(span))
	if nodesPerBound*room > bound || bound-room < narrowest {
		return 0
	}
	return room
}

// obstacle returns why the site cannot be sealed, or corridor.Sealed if it can.
func (l *leader) obstacle() corridor.Keeping {
	total := l.state.Total()
	switch {
	case len(l.state.Limits()) == 0:
		return corridor.NoLimit
	case l.state.Contract().Sealing == state.SealNever:
		return corridor.TurnedOff
	case l.state.Swing().NoBallast || total.WithoutBallast > 0 && !l.unballastedAreDrained():
		return corridor.NoBallast
	}
	narrowest := l.state.NarrowestCorridor()
	tooNarrow := func(limit corridor.Limit) bool { return limit.Bound().Watts < narrowest }
	if slices.ContainsFunc(l.state.Limits(), tooNarrow) && !l.keepsAGridsLimit() {
		return corridor.TooNarrow
	}
	return corridor.Sealed
}

// keepsAGridsLimit reports whether the site is sealed, and has such a limit that a corridor can keep. No other limit then ends that.
func (l *leader) keepsAGridsLimit() bool {
	narrowest := l.state.NarrowestCorridor()
	return l.sealed() && slices.ContainsFunc(l.state.Contract().Limits, func(limit corridor.Limit) bool { return limit.Bound().Watts >= narrowest })
}

// unballastedAreDrained reports whether a site that keeps a grid's limit can do so beside its nodes that have no ballast.
func (l *leader) unballastedAreDrained() bool {
	for node := range l.state.Nodes(0) {
		if node.Hardware.Accelerators > 0 && !node.Hardware.Burns() && (!node.Drained || node.Mode == site.Shadow) {
			return false
		}
	}
	return l.keepsAGridsLimit()
}

// hasGiants reports whether giants, quick jobs and a sweep that is cheap to seal hold half of the accelerators in use, or would if
// a queued job of some size started. There are none on a site that could not pass its budget even from idle to peak.
func (l *leader) hasGiants(queued int) bool {
	var hw *site.Hardware // the kind with the widest range
	var span, bases site.Watts
	for node := range l.state.Nodes(0) {
		h := &node.Hardware
		span += h.NodePeak() - h.Base - site.Watts(h.Accelerators)*h.Idle
		bases += h.Base
		if hw == nil || h.Peak-h.Idle > hw.Peak-hw.Idle {
			hw = h
		}
	}
	budget := l.state.Swing().Budget
	if span < budget {
		return false
	}
	var giants, quick, all int
	var rhythms, others []corridor.Rhythm
	for job := range l.state.Jobs(state.Running, state.Stopping) {
		all += job.Accelerators
		rhythm := l.rhythmOf(job)
		rhythms = append(rhythms, rhythm)
		switch {
		case corridor.Giant(job.Accelerators, hw, budget):
			giants += job.Accelerators
		case l.pulses[job.ID].quick():
			quick += job.Accelerators
		default:
			others = append(others, rhythm)
		}
	}
	equal := hw.Afford(max(l.state.Book().Cap-bases, 0)) / site.Watts(max(l.state.Total().Accelerators, 1))
	if corridor.Cheap(rhythms, l.state.Total().Accelerators, equal, budget) {
		giants += corridor.Sweep(others, hw.Idle, budget)
	}
	if corridor.Giant(quick, hw, budget) {
		giants += quick
	}
	if corridor.Giant(queued, hw, budget) {
		giants, all = giants+queued, min(all+queued, l.state.Total().Accelerators)
	}
	return giants > 0 && 2*giants >= all && 2*giants >= min(all+l.smallPreempted(hw, budget), l.state.Total().Accelerators)
}

// smallPreempted returns the accelerators of the jobs that are no giants, and that wait to run again after they were
// preempted or shed. A seal lasts for minutes, so their absence during a curtailment must not make a site one of giants.
func (l *leader) smallPreempted(hw *site.Hardware, budget site.Watts) (accelerators int) {
	for _, job := range l.state.List(state.Query{States: []state.JobState{state.Queued}, Limit: queueLook}) {
		if job.Preemptions > 0 && !corridor.Giant(job.Accelerators, hw, budget) {
			accelerators += job.Accelerators
		}
	}
	return accelerators
}

func (l *leader) rhythmOf(job *state.Job) corridor.Rhythm {
	report, _ := l.site.Report(job.ID)
	model := &report.Rhythm
	rhythm := corridor.Rhythm{Accelerators: job.Accelerators, High: model.High, Low: model.Low, Speed: float64(report.Speed)}
	if model.Known {
		rhythm.Cycle, rhythm.Rest = model.Compute+model.Exchange, model.Exchange
	}
	return rhythm
}

func (p pulse) quick() bool { return p.cycle > 0 && p.cycle < corridor.QuickCycle }

func (l *leader) largestQueued() (accelerators int) {
	for _, job := range l.state.List(state.Query{States: []state.JobState{state.Queued}, Limit: queueLook}) {
		if job.Accelerators <= l.state.Total().Accelerators {
			accelerators = max(accelerators, job.Accelerators)
		}
	}
	return accelerators
}

// tendSeal seals the site or takes it back to feedback, and returns the contract for the feeders.
func (l *leader) tendSeal() *corridor.Contract {
	s, contract := &l.sealer, l.state.Contract()
	keeping := l.obstacle()
	if keeping == corridor.Sealed && contract.Sealing == state.SealAuto && len(contract.Limits) == 0 {
		if l.hasGiants(l.largestQueued()) {
			s.needed = l.now
		} else if !contract.Sealed || l.now.Sub(s.needed) >= keepSealed {
			keeping = corridor.NoGiants
		}
	}
	wanted := keeping == corridor.Sealed
	if wanted != contract.Sealed {
		l.post(&state.Command{SetSwing: &state.SetSwing{Sealed: &wanted}})
	}
	s.due = wanted && !contract.Sealed
	if s.due {
		keeping = corridor.Sealing
	}
	s.sealed = cmp.Or(s.sealed, l.now)
	if !contract.Sealed {
		s.sealed = 0
	}
	s.watch.Keeping, s.harmless = keeping, 0
	next := &corridor.Contract{
		Bounds: l.bounds(), Sealed: contract.Sealed, Adopting: l.state.Total().Adopting > 0, NoBallast: l.state.Swing().NoBallast,
		Clearance: l.reslicer.clearance, Cleared: l.reslicer.clearance > 0 && l.cleared() && !l.rampIsNear(),
		Stands: l.stands(), RenewsPerCore: l.config.standFrom(),
	}
	l.amendForStore(next)
	var lendable site.Watts
	if next.Sealed && len(next.Bounds) > 0 {
		lendable = corridor.Lendable(next.Bounds, l.state.NarrowestCorridor()/2)
		next.Bridged = l.bridged(next.Bounds)
	}
	l.admitter.SetLendable(lendable)
	return l.lendRoom(next)
}

// bridged returns [corridor.Contract.Bridged]. A giant is listed while it runs, since its first ranks stop before any feeder
// could be told. A curtailment needs the draw to fall, and has no use for such ballast. So none is listed from one window
// before a ramp down, which lets the ballast's fall pass out of the ledgers first, until the curtailment's end.
func (l *leader) bridged(bounds []corridor.Bound) (giants []site.JobID) {
	now, narrowest := l.Time(l.now), corridor.Narrowest(bounds)
	soon := now.Add(corridor.Memory(bounds))
	needsAFall := func(c state.Curtailment) bool { return c.Course.Begins() <= soon && now < c.Course.Until }
	if slices.ContainsFunc(l.state.Curtailments(), needsAFall) {
		return nil
	}
	jobs := l.admitter.Bridging(now, bridgeFor)
	for job := range l.state.Jobs(state.Running) {
		if len(job.Placement) > 1 && (job.Retries > 0 || job.SilenceSpan() > 0) {
			jobs = append(jobs, job)
		}
	}
	for _, job := range jobs {
		if corridor.Giant(job.Accelerators, l.rampJob(job, job.Placement).Hardware, narrowest) {
			giants = append(giants, job.ID)
		}
	}
	slices.Sort(giants)
	return giants
}

// sealed reports whether the nodes keep to a corridor.
func (c *Controller) sealed() bool { return c.state.Contract().Sealed }

// ramps reports whether the jobs' starts and stops need pacing. A corridor keeps a budget that the operator has set, and not the default one.
// It does so only once its first orders hold, so stops that were being paced as the site was sealed go on being so until then.
func (c *Controller) ramps() bool {
	if !c.sealed() || c.state.Swing().Budget == 0 || c.lead == nil {
		return true
	}
	sealed := c.lead.sealer.sealed
	return sealed == 0 || c.now.Sub(sealed) < ordersTake
}

// warms reports whether a placed job that has not begun everywhere may be waiting for a corridor to rise.
func (l *leader) warms(job *state.Job) bool {
	return l.sealed() && slices.ContainsFunc(job.Placement, func(piece state.Piece) bool {
		node := l.state.Node(piece.Node)
		return node != nil && l.sealer.watch.Waiting(node.Feeder)
	})
}

// whyWarming says that a job waits for a corridor, if it does.
func (l *leader) whyWarming(job *state.Job, report *wire.Report) string {
	if (report.At == 0 || waitsAtBarrier(job)) && l.warms(job) {
		return "waiting for the site's corridor to rise: the draw may rise only by the swing budget and the grid's limits; see `splay swing`"
	}
	return ""
}

// awaitsSeal reports whether a job must wait to start until the nodes know that the site is sealed.
func (l *leader) awaitsSeal(job *state.Job) bool {
	s := &l.sealer
	if l.sealed() {
		return s.sealed == 0 || l.now.Sub(s.sealed) < sealTakes
	}
	// A giant may have been submitted since the site was last looked at.
	large := s.watch.Keeping == corridor.NoGiants && job.Accelerators > s.harmless
	if large && !l.hasGiants(job.Accelerators) {
		s.harmless = job.Accelerators
		return false
	}
	return large || s.due
}

// stops returns how many of some jobs, in order, may be stopped now.
func (c *Controller) stops(now site.Time, jobs []site.JobID) int {
	if !c.ramps() {
		return len(jobs)
	}
	return c.ramp.Stops(now, jobs)
}

// viewCorridor sums up the feeders that have nodes.
func (l *leader) viewCorridor() *corridor.View {
	return l.sealer.watch.View(l.Time(l.now), l.feedersWithNodes())
}

func (l *leader) feedersWithNodes() (feeders []site.FeederID) {
	for id, tally := range l.state.Feeders() {
		if tally.Nodes > 0 {
			feeders = append(feeders, site.FeederID(id))
		}
	}
	return feeders
}
