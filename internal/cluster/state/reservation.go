package state

import (
	"iter"
	"maps"
	"slices"
	"strings"

	"splay/internal/base/site"
)

// A Share is a number of accelerators that are alike for the caps.
type Share struct {
	// Feeder is WholeSite if they may turn out to be on any.
	Feeder site.FeederID `cbor:"1,keyasint,omitempty"`
	Shadow bool          `cbor:"2,keyasint,omitempty"`
	// Each is what one of them needs, as in [State.LeastWatts].
	Each  site.Watts `cbor:"3,keyasint,omitempty"`
	Count int        `cbor:"4,keyasint"`
	// Node is set if they are all on one node that has named limits above it.
	// If their scheduler has yet to choose their nodes, it stands for all that are beneath the same caps.
	Node site.NodeID `cbor:"300,keyasint,omitempty" since:"3"`
}

// ShareOn returns count of a node's accelerators.
func (s *State) ShareOn(node *Node, count int) Share {
	share := Share{Feeder: node.Feeder, Shadow: node.Mode == site.Shadow, Each: s.LeastWatts(&node.Hardware), Count: count}
	if len(s.PoolsOf(node)) > 0 {
		share.Node = node.ID
	}
	return share
}

// LoadOf adds up shares.
func (s *State) LoadOf(shares []Share) Load {
	load := Load{}
	for _, share := range shares {
		load.Add(share.Feeder, site.Watts(share.Count)*share.Each)
		s.addBeneath(load, s.Node(share.Node), site.Watts(share.Count)*share.Each)
	}
	return load
}

// CountOf returns the accelerators of shares.
func CountOf(shares []Share) (count int) {
	for _, share := range shares {
		count += share.Count
	}
	return count
}

// A Reservation keeps watts for a gang that another scheduler is about to start, until it is released. As the gang's
// accelerators are admitted they take the place of the reserved ones, and as they end the reserved ones return:
//
//	Pending = Shares − the gang's admitted accelerators
//
// Pending counts in [Tally.Least] as a running job does, so no other start can have those watts.
type Reservation struct {
	Gang string `cbor:"1,keyasint,omitempty" since:"3"`
	// Project and Priority are for the job, if its nodes give it none.
	Project  string  `cbor:"2,keyasint,omitempty" since:"3"`
	Priority int32   `cbor:"3,keyasint,omitempty" since:"3"`
	Shares   []Share `cbor:"4,keyasint,omitempty" since:"3"`
	// Pending is set by the applier.
	Pending []Share `cbor:"5,keyasint,omitempty" since:"3"`
	// Used is the most that has been admitted in its place at once, under each cap. The applier sets it too.
	Used Load `cbor:"6,keyasint,omitempty" since:"6"`
}

// Admission is the leader's decisions on the work of other schedulers, in the order in which they are applied.
// The applier checks each again, and skips one that no longer fits.
type Admission struct {
	// Releases end the reservations of these gangs.
	Releases []string `cbor:"1,keyasint,omitempty"`
	// Disowns are tasks on silent nodes that their scheduler has given up. They are no longer admitted.
	Disowns []Tasks `cbor:"2,keyasint,omitempty"`
	// Admits are tasks that run, and wait for watts.
	Admits []Tasks `cbor:"3,keyasint,omitempty"`
	// Reserves are made in order, as far as the first that does not fit. Each replaces any other of its gang.
	Reserves []Reservation `cbor:"4,keyasint,omitempty"`
	// Silent is what is kept for silent nodes. The tasks that still wait get none of it.
	Silent Load `cbor:"440,keyasint,omitempty" since:"3"`
}

// MaxReservations is how many there may be at once.
const MaxReservations = 200_000

// CheckGang refuses a gang's name, project or priority that could not be stored.
func CheckGang(gang, project string, priority int32) *Refusal {
	if priority < -MaxPriority || priority > MaxPriority {
		return refuse(Invalid, "priority: %d is not between %d and %d", priority, -MaxPriority, MaxPriority)
	}
	return first(checkName("gang", gang), checkText("project", project, MaxNameBytes))
}

// Reservation returns a gang's, or nil.
func (s *State) Reservation(gang string) *Reservation {
	r, _ := s.reservations.Get(gang)
	return r
}

// Reservations yields those of the gangs whose names begin with prefix, in order.
func (s *State) Reservations(prefix string) iter.Seq[*Reservation] {
	return func(yield func(*Reservation) bool) {
		s.reservations.Ascend(prefix, func(gang string, r *Reservation) bool { return strings.HasPrefix(gang, prefix) && yield(r) })
	}
}

// Reserved returns the watts that a gang's reservation still keeps.
func (s *State) Reserved(gang string) Load {
	if r := s.Reservation(gang); r != nil {
		return s.LoadOf(r.Pending)
	}
	return nil
}

func (s *State) applyAdmission(c *Admission) {
	for _, gang := range c.Releases {
		s.putReservation(s.Reservation(gang), nil)
	}
	for _, tasks := range c.Disowns {
		s.disown(tasks)
	}
	for _, tasks := range c.Admits {
		s.admit(tasks)
	}
	for _, r := range c.Reserves {
		if !s.grant(r) {
			break
		}
	}
	s.setCeilings(c.Silent)
}

// grant stores a reservation if the caps have room for what it adds, and reports whether it did.
func (s *State) grant(r Reservation) bool {
	old, had := s.Reservation(r.Gang), s.Reserved(r.Gang)
	onNoFeeder := func(share Share) bool { return share.Feeder != WholeSite && int(share.Feeder) >= len(s.feeders) }
	if slices.ContainsFunc(r.Shares, onNoFeeder) || old == nil && s.reservations.Len() >= MaxReservations {
		return false
	}
	r.Pending = s.Pending(r.Gang, r.Shares)
	for limit, watts := range s.LoadOf(r.Pending) {
		if more := watts - had[limit]; more > 0 && (s.head.QueueHeld || more > s.HeadroomUnder(limit)) {
			return false
		}
	}
	r.Used = s.usedOf(&r, old)
	s.putReservation(old, &r)
	return true
}

// usedOf returns the Used of a reservation that replaces old, which may be nil.
func (s *State) usedOf(r, old *Reservation) (used Load) {
	if s.Version() < V6 {
		return nil
	}
	admitted := s.LoadOf(s.Admitted(r.Gang))
	for limit, whole := range s.LoadOf(r.Shares) {
		most := admitted[limit]
		if old != nil {
			most = max(most, old.Used[limit])
		}
		if most == 0 {
			continue
		}
		if used == nil {
			used = Load{}
		}
		used[limit] = min(most, whole)
	}
	return used
}

// renumberUsed follows a new wiring, which may number the named limits otherwise. Under those, Used begins again from what is admitted.
func (s *State) renumberUsed() {
	for _, old := range slices.Collect(s.Reservations("")) {
		next := *old
		next.Used = maps.Clone(old.Used)
		maps.DeleteFunc(next.Used, func(limit Cap, _ site.Watts) bool { _, named := limit.Pool(); return named })
		next.Used = s.usedOf(&next, &next)
		s.reservations.Set(next.Gang, &next)
	}
}

// keptForReplacements returns the part of what a reservation keeps that its gang's members have had and left. The reservation may be nil.
func (s *State) keptForReplacements(r *Reservation) Load {
	if r == nil || len(r.Used) == 0 || len(r.Pending) == 0 {
		return nil
	}
	load, admitted := s.LoadOf(r.Pending), s.LoadOf(s.Admitted(r.Gang))
	for limit, kept := range load {
		load[limit] = min(kept, max(r.Used[limit]-admitted[limit], 0))
	}
	return load
}

// Pending returns what is left of shares once a gang's admitted accelerators are taken from them.
// Those come first from their own nodes' shares, then from those beneath the same caps, and then from those that are like them.
// The rest have gone elsewhere than was planned, and come from any,
// except that one in the shadow never stands for a governed one on a given feeder.
func (s *State) Pending(gang string, shares []Share) []Share {
	left, admitted := slices.Clone(shares), s.Admitted(gang)
	offset := func(from, taken *Share) {
		count := min(from.Count, taken.Count)
		from.Count -= count
		taken.Count -= count
	}
	onNode := map[site.NodeID]*Share{}
	for i := range left {
		onNode[left[i].Node] = &left[i]
	}
	for i := range admitted {
		if from := onNode[admitted[i].Node]; from != nil && from.Node != 0 {
			offset(from, &admitted[i])
		}
	}
	take := func(suits func(from, taken Share) bool) {
		for i := range admitted {
			for j := 0; j < len(left) && admitted[i].Count > 0; j++ {
				if suits(left[j], admitted[i]) {
					offset(&left[j], &admitted[i])
				}
			}
		}
	}
	if s.Version() >= V4 {
		take(s.beneathSameCaps)
	}
	take(func(from, taken Share) bool {
		return from.Shadow == taken.Shadow && (from.Feeder == WholeSite || from.Feeder == taken.Feeder && from.Each == taken.Each)
	})
	take(func(from, taken Share) bool { return !taken.Shadow || from.Feeder == WholeSite })
	left = slices.DeleteFunc(left, func(share Share) bool { return share.Count == 0 })
	if len(left) == 0 {
		return nil
	}
	return left
}

// beneathSameCaps reports whether a share that names a node is beneath just the caps of an admitted one.
func (s *State) beneathSameCaps(share, admitted Share) bool {
	pools := func(id site.NodeID) []int {
		if node := s.Node(id); node != nil {
			return s.PoolsOf(node)
		}
		return nil
	}
	alike := share.Node != 0 && share.Feeder == admitted.Feeder && share.Shadow == admitted.Shadow
	return alike && slices.Equal(pools(share.Node), pools(admitted.Node))
}

// renewPending follows a change in a gang's admitted accelerators.
func (s *State) renewPending(gang string) {
	old := s.Reservation(gang)
	if old == nil {
		return
	}
	next := *old
	next.Pending = s.Pending(gang, old.Shares)
	next.Used = s.usedOf(&next, old)
	s.putReservation(old, &next)
}

// followEnds gives the watts of the adopted tasks that a command has ended back to their gangs' reservations.
func (s *State) followEnds() {
	if s.reservations.Len() == 0 {
		return
	}
	renewed := map[string]bool{}
	for _, change := range s.changes.Jobs {
		if job := change.New; job.Adopted() && change.Old != nil && job.Tasks < change.Old.Tasks && !renewed[job.Gang] {
			renewed[job.Gang] = true
			s.renewPending(job.Gang)
		}
	}
}

// putReservation stores next in place of old. Either may be nil.
func (s *State) putReservation(old, next *Reservation) {
	if old != nil {
		s.countReservation(old, -1)
		s.reservations.Delete(old.Gang)
	}
	if next != nil {
		s.countReservation(next, +1)
		s.reservations.Set(next.Gang, next)
	}
}

func (s *State) countReservation(r *Reservation, sign site.Watts) {
	s.reserveInPools(r, sign)
	for limit, watts := range s.LoadOf(r.Pending) {
		if _, named := limit.Pool(); named {
			continue
		}
		s.growFeeders(site.FeederID(limit % WholeSite)) // a snapshot may have no node of that feeder any more
		t := s.Under(limit)
		t.Least += sign * watts
		t.Reserved += sign * watts
	}
}
