package state

import (
	"math"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// A task's need is the steady grant, above its floor, with which each of its accelerators can have the least level
// whenever it computes. Needs add up whatever the jobs' phases are, so the invariant of admission is
//
//	No job starts unless the needs of all tasks, its own among them, then fit every cap.
//
// A task that has not been measured needs the whole of the least level. One that has been needs no higher limit than it
// can use. Under a surge rating its node also saves up while it rests, so it needs only its mean draw at that limit:
//
//	need = max(mean draw, its limit − what the rating can add) − floor
//
// On a card of 700 W with a floor of 200 W, at a least level of one half:
//
//	not measured                                     150 W
//	never draws over 260 W                            60 W
//	rests at 150 W for a quarter of its time, rated  100 W

// A Draw is what has been measured of each accelerator of an attempt at a job.
type Draw struct {
	Job     site.JobID `cbor:"1,keyasint"`
	Attempt uint32     `cbor:"2,keyasint"`
	// Limit is the highest that it can use. In a command, 0 withdraws the measurement.
	Limit site.Watts `cbor:"3,keyasint,omitempty"`
	// It has lately drawn up to High, and in each cycle did so for Compute and drew Rest for Exchange. Those three are 0 if it has no steady cycle.
	High     site.Watts    `cbor:"4,keyasint,omitempty"`
	Rest     site.Watts    `cbor:"5,keyasint,omitempty"`
	Compute  time.Duration `cbor:"6,keyasint,omitempty"`
	Exchange time.Duration `cbor:"7,keyasint,omitempty"`
}

const (
	// A job is counted on to spend bucketUse of its accelerators' part of a rating in one compute phase.
	bucketUse = 0.5
	// A node must keep bucketKeeps of any excess in its bucket, since its limits answer late.
	bucketKeeps = 2 * time.Second
)

// Need returns what one accelerator that draws as d needs above its floor. d is nil if it has not been measured.
func (s *State) Need(h *site.Hardware, d *Draw) site.Watts {
	stated := s.LeastWatts(h)
	if d == nil || d.Limit == 0 {
		return stated
	}
	computing := min(stated, h.Cost(max(d.Limit-h.Floor, 0)))
	if !s.rating.Rated() || computing == 0 {
		return computing
	}
	// No sum here takes a product that has not been rounded, or some processors would fuse the two and the states would differ.
	limit := float64(h.Cost(h.Floor) + computing)
	high := limit
	if computing < stated && d.High > 0 { // the level does not hold it down
		high = min(float64(d.High)/(1-h.SensorError), limit)
	}
	mean, compute := high, 0.0
	if d.Compute > 0 && d.Exchange > 0 {
		// A lower limit stretches the compute phase, but does not make it take more energy.
		compute = float64(d.Compute.Seconds() * max(float64(d.High)/high, 1))
		rest := min(float64(d.Rest)/(1-h.SensorError), high)
		mean -= (high - rest) * d.Exchange.Seconds() / (compute + d.Exchange.Seconds())
	}
	base, excess := float64(h.Base)/float64(h.Accelerators), s.rating.Ratio-1
	byRatio := (base + limit) * excess / s.rating.Ratio
	byEnergy := bucketUse * excess * s.rating.Duration.Seconds() * (base + float64(h.Floor)) / (compute + bucketKeeps.Seconds())
	return max(computing-site.Watts(math.Floor(min(limit-mean, byRatio, byEnergy))), 0)
}

// TaskNeed returns what each accelerator of one of a node's tasks needs above its floor.
func (s *State) TaskNeed(node *Node, task *wire.Task) site.Watts {
	if task.Protected {
		return s.StartNeed(&node.Hardware, true)
	}
	return s.Need(&node.Hardware, node.DrawOf(task.Job))
}

// NodeNeed returns what all of a node's admitted accelerators need above their floors.
func (s *State) NodeNeed(node *Node) (watts site.Watts) {
	for i := range node.Assignment.Tasks {
		task := &node.Assignment.Tasks[i]
		watts += site.Watts((task.Slots &^ task.Unadmitted).Count()) * s.TaskNeed(node, task)
	}
	return watts
}

// DrawOf returns what has been measured of one of the node's jobs, or nil.
func (n *Node) DrawOf(job site.JobID) *Draw {
	for i := range n.Draws {
		if n.Draws[i].Job == job {
			return &n.Draws[i]
		}
	}
	return nil
}

// heldDraws returns the measurements of the tasks that the node still has.
func (n *Node) heldDraws() (draws []Draw) {
	for _, d := range n.Draws {
		if d.Limit != 0 && n.Holds(d.Job, d.Attempt) {
			draws = append(draws, d)
		}
	}
	return draws
}

// Saved returns by how much less than the stated level some of a node's accelerators count, because their jobs have been measured.
func (s *State) Saved(node *Node, slots site.Slots) (saved site.Watts) {
	if len(node.Draws) == 0 {
		return 0
	}
	for i := range node.Assignment.Tasks {
		task := &node.Assignment.Tasks[i]
		count := (task.Slots & slots &^ task.Unadmitted).Count()
		saved += site.Watts(count) * max(s.LeastWatts(&node.Hardware)-s.TaskNeed(node, task), 0)
	}
	return saved
}

// applyNeeds carries out a command's measurements, and its orders to give way.
func (s *State) applyNeeds(c *Command) {
	if len(c.Draws) > 0 {
		s.setDraws(c)
	}
	if c.Recall {
		s.recallForGrowth(c)
	}
	for _, order := range c.GiveWays {
		s.giveWay(order)
	}
}

// setDraws stores a command's measurements, and recalls the loans that they leave no room for.
func (s *State) setDraws(c *Command) {
	before, besideSilent := s.Shortage(nil), s.Shortage(c.Silent)
	rises := make([]site.Watts, len(c.Draws))
	for i, draw := range c.Draws {
		if job := s.Job(draw.Job); job != nil && job.State.Placed() && job.AttemptNumber == draw.Attempt {
			was := s.NeedOf(job)[WholeSite]
			s.setDraw(job, draw)
			rises[i] = s.NeedOf(job)[WholeSite] - was
		}
	}
	if s.version < V4 {
		return
	}
	s.recallLoans(c.At, c.Silent, besideSilent)
	// A cap that the silent nodes have made short already may now be short even without them.
	s.recallLoans(c.At, nil, before)
	short := s.Shortage(c.Silent)
	for i, rise := range rises {
		if rise != 0 {
			s.noteGrowth(s.Job(c.Draws[i].Job), rise, short)
		}
	}
}

// setDraw stores a measurement. It was made on the job's first node, and so holds only on those whose accelerators are like that one's.
func (s *State) setDraw(job *Job, d Draw) {
	first := s.Node(job.Placement[0].Node)
	for _, piece := range job.Placement {
		node := s.Node(piece.Node)
		if node == nil || !node.Holds(d.Job, d.Attempt) {
			continue
		}
		next := *node
		next.Draws = slices.DeleteFunc(slices.Clone(node.Draws), func(old Draw) bool { return old.Job == d.Job })
		if first != nil && node.Model == first.Model && node.Hardware.Peak == first.Hardware.Peak {
			next.Draws = append(next.Draws, d)
		}
		next.Draws = next.heldDraws()
		s.putNode(node, &next)
	}
}

// leastRating returns the surge rating that every node may count on. A sealed node uses none.
func (s *State) leastRating() site.Surge {
	if s.head.Contract.Sealed {
		return site.Surge{}
	}
	rating := s.head.Book.Surge
	for i := 0; rating.Rated() && i < len(s.head.Book.Feeders); i++ {
		if page := &s.head.Book.Feeders[i]; page.Cap != 0 {
			rating = rating.Min(page.Surge)
		}
	}
	return rating
}

// followRating counts the measured tasks again if a command has changed the rating.
func (s *State) followRating() {
	rating := s.leastRating()
	if rating != s.rating {
		s.countAgain(func(node *Node) bool { return len(node.Draws) > 0 }, func() { s.rating = rating })
	}
}

// countAgain makes a change to what tasks need, and brings the sums of the nodes that it affects up to date.
func (s *State) countAgain(affects func(*Node) bool, change func()) {
	nodes := slices.DeleteFunc(s.nodes.Values(), func(node *Node) bool { return !affects(node) })
	count := func(sign int) {
		for _, node := range nodes {
			s.tally(node, sign)
			s.countLot(node, sign)
		}
	}
	count(-1)
	change()
	count(+1)
	s.changes.Nodes = append(s.changes.Nodes, nodes...)
}

// SetLeast orders another least level, as a part of peak. Like a cut, a higher one stops no job of splay's own.
type SetLeast struct {
	Level float64 `cbor:"1,keyasint"`
}

func (c *SetLeast) check() *Refusal {
	if !(c.Level > 0 && c.Level <= 1) {
		return refuse(Invalid, "least level: %v is not a part of peak, over 0 and up to 1", c.Level)
	}
	return nil
}

func (s *State) setLeast(c *SetLeast) Result {
	if c.Level == s.head.Least {
		return Result{Duplicate: true}
	}
	before := s.Clone()
	s.countAgain(func(*Node) bool { return true }, func() { s.head.Least = c.Level })
	s.census = nil

	// A reservation knows its accelerators only by what they needed. They now need as much as the costliest that were like them.
	needs := map[site.Watts]site.Watts{}
	for node := range s.Nodes(0) {
		was := before.LeastWatts(&node.Hardware)
		needs[was] = max(needs[was], s.LeastWatts(&node.Hardware))
	}
	for old := range before.Reservations("") {
		next := *old
		next.Shares = slices.Clone(old.Shares)
		for i, share := range next.Shares {
			if each, known := needs[share.Each]; known && !share.Shadow {
				next.Shares[i].Each = each
			}
		}
		next.Pending = s.Pending(next.Gang, next.Shares)
		s.putReservation(old, &next)
	}
	return Result{}
}
