package shed

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/curtail"
)

const (
	// killTakes is the time from a kill until the job's accelerators are idle.
	killTakes = 2 * time.Second
	// othersTake is how long another scheduler is given to stop a job.
	othersTake = time.Minute
	// A job's time is not moved by less than one part in restlessPart of the ramp, since each move is an entry in the log.
	restlessPart = 10
	// mostSheds bounds the jobs of one command.
	mostSheds = 4096
)

// victim is a job whose end would lower the draw beneath a curtailment.
type victim struct {
	*state.Job
	// pieces are those beneath the curtailment whose tasks have not ended.
	pieces []piece
	frees  site.Watts
	// leaving says that it has been told to stop.
	leaving bool
	// latecomer says that it began too late to have its notice of some curtailment.
	latecomer bool
	// deaf says that one of its nodes is silent, so that its time stays as it is.
	deaf bool
	// lost says that one has been silent for longer than a restart of its agent takes.
	lost bool
	// ends, unless it is 0, says that the job may not be shed, but will have ended by then.
	ends site.Time
	// clears are the later victims that count on this one's end, to leave a node that they share idle.
	clears []site.JobID
	// idles is the part of frees that its nodes save by being idle, which takes them a while.
	idles site.Watts
}

// piece is a job's accelerators on one node.
type piece struct {
	node  *state.Node
	slots site.Slots
}

// takes returns how long the job may take to end once it is told.
func (v *victim) takes() time.Duration {
	if v.Adopted() {
		return othersTake
	}
	return v.GracePeriod()
}

// falls returns how long after the job is killed its watts have gone.
func (v *victim) falls() time.Duration {
	if v.idles > 0 || len(v.clears) > 0 {
		return killTakes + site.IdleAfter
	}
	return killTakes
}

// candidate returns a placed job with all its pieces, and whether any curtailment could count on its end.
func (p *Plan) candidate(job *state.Job) (victim, bool) {
	marked := job.Shedding.At != 0
	v := victim{Job: job, leaving: job.State == state.Stopping && (marked || job.Preemptible) || job.Adopted() && p.world.Leaving[job.Gang]}
	offered := job.Preemptible || job.Adopted() && p.world.Offered[job.Gang]
	if !v.leaving && (!offered || job.State != state.Running) {
		end, sure := p.state.SureEnd(job)
		if !sure || job.Adopted() {
			return v, false
		}
		v.ends = max(end, p.now)
	}
	for _, placed := range job.Placement {
		node := p.state.Node(placed.Node)
		if node == nil || !node.Holds(job.ID, job.AttemptNumber) {
			continue
		}
		_, silent := slices.BinarySearch(p.world.Silent, node.ID)
		v.deaf = v.deaf || silent && !job.Adopted()
		_, restarting := slices.BinarySearch(p.world.Restarting, node.ID)
		v.lost = v.lost || silent && !restarting
		v.pieces = append(v.pieces, piece{node, placed.Slots})
	}
	return v, marked || !v.deaf
}

// givenUp reports whether others of the victims are to be shed in place of one whose node is silent. A stop
// cannot be undone, so an agent has time to restart for as long as those could still be ended by the deadline.
func (p *Plan) givenUp(v *victim, victims []victim) bool {
	if !v.deaf || p.world.Returning {
		return false
	}
	left := v.Shedding.KillAt.Sub(p.now) - site.IdleAfter - 2*Interval
	if v.lost || left <= 0 {
		return true
	}
	return left <= othersTake && slices.ContainsFunc(victims, func(other victim) bool { return other.Adopted() })
}

// victims returns the jobs that may be shed from a sum, the first to go first, and then the others that are sure to end.
func (p *Plan) victims(scope curtail.Scope, b *state.Beneath) (victims []victim) {
	if p.state.Book().Held { // a restored order may have been withdrawn
		return nil
	}
	for _, v := range p.candidates(scope) {
		var wakes site.Watts
		for _, piece := range v.pieces {
			p.scopes.looks++
			v.frees += p.state.Borne(piece.node, b, piece.node.Raises(piece.slots))
			wakes += p.state.Borne(piece.node, b, piece.node.Wakes())
		}
		if v.frees+wakes > 0 {
			v.latecomer = p.beganInsideNotice(scope, v.Job)
			victims = append(victims, v)
		}
	}
	settled := func(v victim) int {
		if v.leaving || v.deaf {
			return 0
		}
		if v.latecomer {
			return 2
		}
		return 1
	}
	guaranteed := func(v victim) int {
		if v.OverGuarantee {
			return 0
		}
		return 1
	}
	slices.SortFunc(victims, func(a, b victim) int {
		return cmp.Or(cmp.Compare(a.ends, b.ends), cmp.Compare(settled(a), settled(b)), cmp.Compare(guaranteed(a), guaranteed(b)),
			cmp.Compare(a.Priority, b.Priority), cmp.Compare(b.Started, a.Started), cmp.Compare(b.ID, a.ID))
	})
	p.countClearedNodes(b, victims)
	return victims
}

// beganInsideNotice reports whether a job was let start, too late for its notice of a coming curtailment, because it fits once others are shed.
// It goes last. If it were shed in their place it would save and exit at once, and would then be let start again.
func (p *Plan) beganInsideNotice(scope curtail.Scope, job *state.Job) bool {
	if job.NoticeSpan == 0 {
		return false
	}
	for i := range p.Outlooks {
		o := &p.Outlooks[i]
		ahead := o.ID != 0 && o.Scope == scope && p.now < o.Course.By
		if ahead && job.Started > o.Ordered && !o.givesNotice(job.Started, job) {
			return true
		}
	}
	return false
}

// countClearedNodes credits the last victim to leave a node with what the node then saves by being idle.
func (p *Plan) countClearedNodes(b *state.Beneath, victims []victim) {
	gone := map[site.NodeID][]*victim{}
	for i := range victims {
		v := &victims[i]
		if p.givenUp(v, victims) {
			continue
		}
		for _, piece := range v.pieces {
			node := piece.node
			if node.Wakes() == 0 {
				continue
			}
			if len(gone[node.ID])+1 < len(node.Assignment.Tasks) {
				gone[node.ID] = append(gone[node.ID], v)
				continue
			}
			saves := p.state.Borne(node, b, node.Wakes())
			v.frees += saves
			v.idles += saves
			for _, earlier := range gone[node.ID] {
				earlier.clears = append(earlier.clears, v.ID)
			}
		}
	}
}

// choose marks victims in order until the curtailment can be met, and spares any that a later and larger one makes needless.
// Each is told so as to have had its grace period as the line comes down to where its watts are needed. So they go one by one along the ramp.
// It takes first those that are already going for the curtailment's other cases, and adds its own to them.
func (p *Plan) choose(o *Outlook, victims []victim, going map[site.JobID]bool) {
	var chosen []victim
	lack := o.lowest() - o.Course.Watts
	for _, v := range goingFirst(victims, going) {
		if v.ends != 0 {
			if o.outlasts(v.ends) {
				o.Ending += v.frees
			}
			continue
		}
		if p.givenUp(&v, victims) || v.deaf && !p.world.Returning && v.Shedding.For != o.ID {
			if v.Shedding.For == o.ID {
				p.marks[v.ID] = v.Shedding
			}
			continue
		}
		o.offered += v.frees
		if o.calls(&v, lack) && (!v.deaf || v.Shedding.At <= max(o.Course.By, p.now)) {
			chosen, lack = append(chosen, v), lack-v.frees
		}
	}
	needed := map[site.JobID]bool{}
	for i, v := range slices.Backward(chosen) {
		countedOn := slices.ContainsFunc(v.clears, func(later site.JobID) bool { return needed[later] })
		needed[v.ID] = v.leaving || v.deaf || countedOn || o.calls(&v, lack+v.frees)
		if !needed[v.ID] {
			chosen, lack = slices.Delete(chosen, i, i+1), lack+v.frees
		}
	}
	for _, v := range chosen {
		mark := state.Shedding{For: o.ID, At: max(o.Course.Reaches(o.Top, o.lowest()).Add(-v.takes()-v.falls()), p.now)}
		if o.Timed {
			mark.KillAt = max(o.Course.By.Add(-v.falls()), 1)
		}
		if o.Timed && o.Ordered.Add(v.falls()) > o.Course.By {
			o.late += v.idles
		}
		stands := v.Shedding.For == o.ID && v.Shedding.At.Sub(mark.At).Abs() <= o.Course.Down/restlessPart
		if v.Shedding.At != 0 && (stands || v.deaf) {
			mark.At = v.Shedding.At
		}
		if other, marked := p.marks[v.ID]; marked {
			mark = sooner(mark, other)
		}
		p.marks[v.ID] = mark
		going[v.ID] = true
		o.Freed += v.frees
	}
	o.spared = max(min(lack, o.Regained, o.offered-o.Freed), 0)
}

// calls reports whether a lack of some watts calls for a job. A stop cannot be undone,
// so none is newly marked for watts that are missing only while an agent restarts.
func (o *Outlook) calls(v *victim, lack site.Watts) bool {
	marked := v.leaving || v.Shedding.At != 0 && v.Shedding.For == o.ID
	return lack > o.Regained || marked && lack > 0
}

// goingFirst returns the victims with some of them moved to the front.
func goingFirst(victims []victim, going map[site.JobID]bool) []victim {
	if len(going) == 0 {
		return victims
	}
	var front, back []victim
	for _, v := range victims {
		if going[v.ID] {
			front = append(front, v)
		} else {
			back = append(back, v)
		}
	}
	return append(front, back...)
}

// sooner returns the Shedding that serves two curtailments.
func sooner(a, b state.Shedding) state.Shedding {
	if b.At <= a.At {
		a, b = b, a
	}
	a.KillAt = min(cmp.Or(a.KillAt, b.KillAt), cmp.Or(b.KillAt, a.KillAt))
	return a
}

// sheds returns the jobs whose marks are to change, or whose time has come.
func (p *Plan) sheds() (sheds []state.Shed) {
	for job := range p.state.Jobs(state.Running) {
		mark := p.marks[job.ID]
		if at := job.Shedding.At; mark.At == 0 && at != 0 && at <= p.now && !job.Adopted() { // its nodes have stopped it by now
			mark = job.Shedding
		}
		due := mark.At != 0 && mark.At <= p.now
		changed := mark != job.Shedding || due
		if job.Adopted() && due { // it runs on until its scheduler has stopped it
			changed = job.Shedding.At == 0 || job.Shedding.At > p.now
		}
		if changed && len(sheds) < mostSheds {
			sheds = append(sheds, state.Shed{Job: job.ID, Attempt: job.AttemptNumber, Shedding: mark})
		}
	}
	for job := range p.state.Jobs(state.Stopping) {
		mark, marked := p.marks[job.ID]
		if !marked { // no curtailment needs its watts any more, so it has its whole grace period
			mark = state.Shedding{At: job.Shedding.At, For: job.Shedding.For}
		}
		if mark.KillAt != job.Shedding.KillAt && len(sheds) < mostSheds {
			mark.At = min(mark.At, cmp.Or(job.Shedding.At, p.now))
			sheds = append(sheds, state.Shed{Job: job.ID, Attempt: job.AttemptNumber, Shedding: mark})
		}
	}
	return sheds
}

// Reach is how low the draw can be brought within some time.
type Reach struct {
	Within time.Duration
	// Sparing leaves the protected jobs at their peaks, and Lowest takes them to their floors too.
	Sparing, Lowest site.Watts
	// Jobs are stopped for either, and each has its whole grace period.
	Jobs int
}

// Reaches returns the Reach beneath a scope for each of some times.
func Reaches(s *state.State, world World, scope curtail.Scope, times ...time.Duration) []Reach {
	p, cases, reaches := Plan{state: s, world: world}, s.Cases(scope), make([]Reach, len(times))
	p.scopes = newScopes(s, world, []curtail.Scope{scope})
	for _, b := range cases {
		victims := p.victims(scope, &b)
		for i, within := range times {
			r, worst := p.reach(&b, victims, within), reaches[i]
			reaches[i] = Reach{within, max(r.Sparing, worst.Sparing), max(r.Lowest, worst.Lowest), max(r.Jobs, worst.Jobs)}
		}
	}
	return reaches
}

// reach returns the Reach in one case.
func (p *Plan) reach(b *state.Beneath, victims []victim, within time.Duration) Reach {
	r, protected := Reach{Within: within, Lowest: b.Floors - b.Idle}, b.Protected
	for node := range p.state.Nodes(0) {
		_, silent := slices.BinarySearch(p.world.Silent, node.ID)
		if silent && !node.Off && !node.Stopped || !node.Off && node.Hardware.Actuation+orderTakes > within {
			e := node.Exposure()
			r.Lowest += p.state.Borne(node, b, e.Most-e.Always()+e.Undrawn)
			protected -= p.state.Borne(node, b, e.Shielded)
		}
	}
	for _, v := range victims {
		if !v.deaf && v.ends == 0 && v.takes()+v.falls() <= within {
			r.Jobs, r.Lowest = r.Jobs+1, r.Lowest-v.frees
		}
	}
	most := max(b.Top, b.Floors, b.InForce)
	r.Lowest, r.Sparing = min(r.Lowest, most), min(r.Lowest+protected, most)
	return r
}

// orderTakes is the time from an order until every node that is heard has written its limits.
const orderTakes = 500 * time.Millisecond
