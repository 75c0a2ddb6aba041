package record

import (
	"cmp"
	"math"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
)

const (
	// A site stands still if no job starts or ends, though 1/idleDivisor of it is free and a waiting job fits.
	// That may last for longestStandstill, plus the longest that any job had waited when it began.
	idleDivisor       = 4
	longestStandstill = 25 * time.Minute

	// sureWidth is the part of a corridor that loans are sure to have.
	sureWidth = 0.85

	// orderTakes is ample for a new cap to reach a sound leader.
	orderTakes = 2 * time.Second
)

// vacancy is what is sure to be free. Jobs may share a node, so there may be more empty nodes.
// The caps are sure to have the watts for powered of the accelerators.
type vacancy struct {
	accelerators, emptyNodes, powered int

	at      time.Duration
	running []*Job
	// hasWatts holds the answers of [Run.hasWatts], which is slow on a large site.
	hasWatts map[*scenario.Group]bool
}

func (r *Run) emptySite(at time.Duration) vacancy {
	nodes := r.Scenario.Site.Nodes - r.nodesLost(stretch{at - 2*time.Minute, at})
	return vacancy{nodes * r.Scenario.Site.AcceleratorsPerNode, nodes, r.powerable(at), at, nil, map[*scenario.Group]bool{}}
}

// powerable returns how many accelerators the caps are sure to power at the least level, even if all are of the costliest kind.
func (r *Run) powerable(at time.Duration) int {
	sc := r.Scenario
	each, floors, nodes := r.needOf(false), map[site.FeederID]site.Watts{}, map[site.FeederID]int{}
	for node := range sc.Site.Nodes {
		hardware := sc.HardwareOf(node)
		floors[sc.Feeder(node)] += hardware.NodeFloor()
		nodes[sc.Feeder(node)]++
	}
	count := 0
	for feeder, n := range nodes {
		if sc.Site.FeederCapW > 0 { // a gang may need whole nodes
			n = min(n, int((site.Watts(sc.Site.FeederCapW)-floors[feeder])/each)/sc.Site.AcceleratorsPerNode)
		}
		count += n * sc.Site.AcceleratorsPerNode
	}
	return min(count, int((r.capAround(at)-sc.Floors())/each))
}

// capAround returns the site's lowest cap about an instant. An order takes a moment, and may pass a submission on the way.
func (r *Run) capAround(at time.Duration) site.Watts {
	_, before := r.Scenario.Conditions(at - orderTakes)
	_, after := r.Scenario.Conditions(at + orderTakes)
	return site.Watts(min(before, after))
}

func (v *vacancy) take(job *Job) {
	v.accelerators -= job.Group.Accelerators
	v.powered -= job.Group.Accelerators
	v.emptyNodes -= job.Nodes
	v.running = append(v.running, job)
}

// powers reports whether a job is sure to have its watts.
func (r *Run) powers(g *scenario.Group, v vacancy) bool {
	if g.Accelerators > v.powered {
		return false
	}
	if _, known := v.hasWatts[g]; !known {
		v.hasWatts[g] = r.hasWatts(g, v.running, v.at)
	}
	return v.hasWatts[g]
}

// mayStart reports whether a job fits, and need not wait for other jobs or a higher cap to leave it the width of a corridor.
// One for which there would never be the width must have been refused.
func (r *Run) mayStart(g *scenario.Group, v vacancy) bool {
	lowered := float64(r.capAround(v.at)) < r.Scenario.Site.CapW
	mayWait := lowered || len(v.running) > 0 && r.hasWidth(g, r.emptySite(v.at), 1)
	return (!mayWait || r.hasWidth(g, v, sureWidth)) && r.fits(g, v)
}

// hasWidth reports whether a part of any corridor's width holds a job's loans, beside those of the running jobs.
func (r *Run) hasWidth(g *scenario.Group, v vacancy, part float64) bool {
	sc := r.Scenario
	loan := float64(r.needOf(false)) - float64(r.capAround(v.at)-sc.Floors())/float64(sc.Accelerators())
	if loan <= 0 || g.Protected || !sc.Sealable() || !sc.HasBallast() || sc.Site.SwingSeal == "off" {
		return true
	}
	narrowest, hw := cmp.Or(sc.Site.SwingW, math.Inf(1)), sc.HardwareOf(0)
	for _, limit := range sc.Site.Grid {
		narrowest = min(narrowest, float64(limit.Limit().Bound().Watts))
	}
	overshoot := float64(sc.Accelerators()) * float64(hw.Cost(hw.Floor)-hw.Floor+1)
	return loan*float64(sc.Accelerators()-v.accelerators+g.Accelerators) <= part*narrowest-overshoot
}

// fits reports whether a job is sure to fit.
func (r *Run) fits(g *scenario.Group, v vacancy) bool {
	if g.Even && len(r.Scenario.Kinds) == 0 && len(v.running) > 0 && placed(v.running) {
		return r.fitsBesidePlaced(g, v)
	}
	if !r.powers(g, v) {
		return false
	}
	if !g.Even || g.Accelerators == 1 {
		return g.Accelerators <= v.accelerators
	}
	return r.fitsInGaps(g, v) || r.evenNodes(g) <= v.emptyNodes
}

// evenNodes returns how many nodes are sure to hold an even gang, which takes up to 1.5 times the fewest, all of one kind.
func (r *Run) evenNodes(g *scenario.Group) int {
	return int(r.mostNodes(g)) * (1 + len(r.Scenario.Kinds))
}

// fewest returns the fewest nodes that hold a job.
func (r *Run) fewest(g *scenario.Group) int {
	return (g.Accelerators-1)/r.Scenario.Site.AcceleratorsPerNode + 1
}

// mostNodes returns a job's part of the bound on spread. For an even gang it is rounded up.
func (r *Run) mostNodes(g *scenario.Group) float64 {
	most := mostSpread * float64(r.fewest(g))
	if g.Even && g.Accelerators > 1 {
		return math.Ceil(most)
	}
	return most
}

// fitsSite reports whether a job is sure to fit the site when that is empty, under the cap of its submission.
func (r *Run) fitsSite(job *Job) bool {
	empty := r.emptySite(job.Submitted)
	if !r.hasWidth(job.Group, empty, sureWidth) {
		return false
	}
	if len(r.Scenario.Kinds) == 0 {
		return r.powers(job.Group, empty)
	}
	return r.fits(job.Group, empty)
}

// calm reports whether nothing was faulty in a stretch of time.
func (r *Run) calm(during stretch) bool {
	for e, when := range r.events {
		if e.Target.Kind != "" && when.touches(during) {
			return false
		}
	}
	return true
}

// wattsToSpare reports whether the draw stayed well under the cap in a stretch of time.
func (r *Run) wattsToSpare(during stretch) bool {
	for i := max(0, r.rowAt(during.from)); i < r.rowAt(during.to); i++ {
		// A cap that is lowered for a time keeps large jobs waiting, however little is drawn.
		if row := &r.Power[i]; row.DrawW >= 0.9*float64(row.CapW) || r.Scenario.Curtailed(startOf(i), startOf(i)) < float64(row.CapW) {
			return false
		}
	}
	return true
}

// idleWithQueue reports whether the run ends with jobs that have waited two
// minutes, though nothing has failed for as long, each would fit, and the last
// minute had watts to spare and saw no start.
func (r *Run) idleWithQueue() bool {
	end := r.Scenario.Duration()
	lastTwo, lastMinute := stretch{end - 2*time.Minute, end}, stretch{end - time.Minute, end}
	free := r.emptySite(end)
	var waiting []*scenario.Group
	for _, job := range r.Jobs {
		switch {
		case job.Started != Never && job.Started >= lastMinute.from:
			return false
		case job.State == Running, job.Started != Never && r.until(job) > end-time.Second: // a start takes a few tenths of a second
			free.take(&job)
		case job.State == Queued && job.Acked < lastTwo.from:
			waiting = append(waiting, job.Group)
		}
	}
	allFit := !slices.ContainsFunc(waiting, func(g *scenario.Group) bool { return !r.mayStart(g, free) })
	return len(waiting) > 0 && allFit && r.calm(lastTwo) && r.wattsToSpare(lastMinute) && !r.descends(lastTwo)
}

// descends reports whether ballast came down in a stretch in which no job swung, under the default budget.
// Jobs wait for that, and for a minute after it.
func (r *Run) descends(when stretch) bool {
	first, last := r.rowAt(when.from), r.rowAt(when.to)-1
	swings := slices.ContainsFunc(r.loads()[first:last], func(l load) bool { return l.squares >= 1 })
	return r.Scenario.Site.SwingW == 0 && !swings && r.Power[last].BallastW < 0.99*r.Power[first].BallastW
}

// judgeStandstills looks for a queue that has stopped behind a job that does not fit.
func (r *Run) judgeStandstills(p *Promise) {
	changes := []time.Duration{0, r.Scenario.Duration()}
	for _, job := range r.Jobs {
		if job.Started != Never {
			changes = append(changes, job.Started, r.until(job))
		}
	}
	slices.Sort(changes)
	for i, to := range changes[1:] {
		if still := (stretch{changes[i], to}); to-still.from > longestStandstill {
			r.noJob(p, "waited beside room that stood idle for too long", r.heldUpIn(still))
		}
	}
}

// heldUpIn returns a test of whether a job should have started within a stretch in which none started or ended.
func (r *Run) heldUpIn(still stretch) func(Job) bool {
	free, allowed := r.emptySite(still.to), longestStandstill
	leftQueue := func(job Job) time.Duration { return job.Acked + r.waited(job) }
	for _, job := range r.Jobs {
		if job.Started != Never && job.Started <= still.from && r.until(job) > still.from {
			free.take(&job)
		} else if job.Acked != Never && leftQueue(job) > still.from {
			allowed = max(allowed, longestStandstill+still.from-job.Acked)
		}
	}
	last := stretch{still.to - allowed, still.to}
	idle := last.from > still.from && free.accelerators*idleDivisor >= r.Scenario.Accelerators() && r.calm(last) && r.wattsToSpare(last)
	return func(job Job) bool {
		return idle && job.Acked != Never && job.Acked < last.from && leftQueue(job) >= last.to && r.mayStart(job.Group, free)
	}
}
