package lease

import (
	"math"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/bounds"
)

const (
	// An open that has not been committed is proposed again after repropose, and
	// a recount that has not finished is begun again after stuck.
	repropose = 150 * time.Millisecond
	stuck     = 4 * time.Second

	// Frozen watts are thawed after thawSoon if they are more than thawPart of the
	// share, and after thawLate if they are fewer.
	thawSoon = 700 * time.Millisecond
	thawLate = 10 * time.Second
	thawPart = 0.002

	// Shares follow demand when one is off by more than deadband of the mean
	// share, at most once in reshareEvery.
	deadband     = 0.03
	reshareEvery = 2 * time.Second

	// Room is kept for more nodes until none has enrolled for enrolling.
	enrolling = 1500 * time.Millisecond

	// Watts that leave a feeder's floors stay in its share for keepFreed.
	keepFreed = 5 * time.Second
)

// HeardWithin is how soon the leader hears of every node that is being served.
const HeardWithin = 600 * time.Millisecond

// Load is what the allocators report of one feeder.
type Load struct {
	Census
	// Frozen is the part of the share that the primary cannot account for.
	Frozen site.Watts
	// Want is the latest settled demand; it is negative if there never was one.
	Want site.Watts
	// Favour is the part of Want that its jobs' power priorities add to its share when watts are short. It may be negative.
	Favour float64
	// Least is what its jobs need, above the floors, to compute at the least level. They were admitted on that.
	Least site.Watts
	// Stuck is what its nodes' bad accelerators cost beyond their ordered limits. No level lowers that.
	Stuck site.Watts
	// Failed is what the failed accelerators of the nodes that its primary serves may cost, and
	// Recorded is the same for all its nodes, by the replicated record or by whoever serves them.
	Failed, Recorded site.Watts
	// Unseen is what the accelerators may draw that have not been seen to obey the latest cut.
	Unseen site.Watts
	// WithinLimits says that its primary serves no node which has such an accelerator and draws more than its limits allow.
	WithinLimits bool
	// UnheardInUse is what those may draw that tasks hold on the nodes which its primary does not serve.
	UnheardInUse site.Watts
	// Basis is the sum of its nodes' weights, and Silent that of the nodes which its primary does not hear.
	Basis, Silent site.Watts
	// HasDead says that some of the silent nodes count as dead.
	HasDead bool
	// Stopped is the weight of those that are known to have no allocation.
	Stopped site.Watts
	// Excused is the weight of the silent nodes that the others need make no room for yet, since nothing waits for it or they keep a ramp by themselves.
	Excused site.Watts
	// Returning is [Comeback.GoesOn].
	Returning bool
	// Gaps is the sum of its nodes' gaps.
	Gaps site.Watts
	// Reweighed says that some node's weight has changed since its epoch opened.
	Reweighed bool
	// Sealed says that least draws may rest on its loans, which must then not lapse.
	Sealed bool
	// Overdrawn says that its corridor waits for a swing to pass out of its window. Under a new primary that wait would begin again.
	Overdrawn bool
	// Pools says that it is small enough to gain by pooling its watts with others.
	Pools bool
	// Reached is how many nodes the primary is serving.
	Reached int
}

// Health is what the leader hears of those who can serve feeders.
type Health struct {
	Fit        []site.ControllerID // they are among [Voucher.Servers], and keep up with Raft
	Overloaded []site.ControllerID // they are slowing their nodes down
}

// Steward is the leader's choice of primaries and shares, and of when to
// recount. It only proposes, and the Book refuses whatever would break the cap,
// so a new leader starts with a new Steward and two at once do no harm.
type Steward struct {
	voucher  *Voucher
	watches  []watch
	freed    []freed
	notes    []notes
	rooms    []roomWatch // by feeder
	siteRoom roomWatch
	firsts   []site.FeederID // of each feeder's group
	counts   feederCounts
	allots   bool
	reshares bool                            // as Reshare asked
	deposed  map[site.ControllerID]mono.Time // when each last lost a feeder for serving it badly

	pace     Pace
	standing []site.Watts // the shares that the feeders keep, as of the latest Plan; nil unless they yield
	// clearedFor is the latest [Book.Enrolled] that the least draws have got out of the way of, under a Pace that is Leased.
	clearedFor uint64

	goals              []site.Watts // the shares being worked toward
	version            uint64       // of the Book that goals were last checked against
	enrolled           uint64
	enrolledAt         mono.Time
	checkAt, reshareAt mono.Time
	moveAt, began      mono.Time
}

// watch times one feeder's troubles. An instant is 0 while there is none.
type watch struct {
	epoch            Epoch
	opened, proposed mono.Time
	frozen, lots     mono.Time
	stuck            site.Watts // as the epoch opened
	// straying is since when many of its nodes have been served by others, and stray since when any has.
	straying, stray mono.Time
	// missed has when each server was last found to be out of some node's reach. It outlasts an epoch.
	missed map[site.ControllerID]mono.Time
	// moved is when it was last seen to have changed its primary, to this one. Both outlast an epoch.
	moved   mono.Time
	primary Incarnation
}

// freed follows one feeder's floors. They fall when a node whose peak was reserved reports,
// which is before its leases show what its failed accelerators cost.
type freed struct {
	floors site.Watts
	falls  []fall     // those of the last keepFreed
	kept   site.Watts // of its latest claim
}

// fall has what a feeder's floors and stuck watts came to before they fell.
type fall struct {
	from site.Watts
	at   mono.Time
}

// beyond returns how much more the feeder's failed accelerators may cost than is reported of them.
func (f *freed) beyond(now mono.Time, floors, reported site.Watts) site.Watts {
	f.falls = slices.DeleteFunc(f.falls, func(old fall) bool { return !within(now, old.at, keepFreed) })
	if floors < f.floors {
		f.falls = append(f.falls, fall{f.floors + reported, now})
	}
	f.floors = floors
	var most site.Watts
	for _, recent := range f.falls {
		most = max(most, recent.from-floors-reported)
	}
	return most
}

// NewSteward returns a Steward that judges controllers by what voucher hears.
func NewSteward(voucher *Voucher) *Steward {
	return &Steward{voucher: voucher, deposed: map[site.ControllerID]mono.Time{}}
}

// Allot says whether every server and the log's format know of allocations. Once one epoch has had them, all later ones do.
func (s *Steward) Allot(known bool) { s.allots = known }

// Reshare has the shares follow the next loads, however little those have changed.
func (s *Steward) Reshare() { s.reshares = true }

// Plan returns the notes to make and the recounts to open now. loads is by feeder.
func (s *Steward) Plan(now mono.Time, loads []Load, health *Health) []Change {
	book := s.voucher.Book()
	note(&s.began, now, true)
	for len(s.watches) < len(book.Feeders) {
		s.watches = append(s.watches, watch{missed: map[site.ControllerID]mono.Time{}})
		s.goals = append(s.goals, book.Feeders[len(s.goals)].Share)
	}
	s.allots = s.allots || book.Allotting
	s.group(book, loads)
	s.aim(now, book, loads)
	s.standing = nil
	if s.yielding(now, book, loads) {
		s.standing = s.standingShares(book)
	}
	ceiling := book.outagePart(loads)

	var changes []Change
	for i := range book.Feeders {
		change, due := s.tend(now, book, site.FeederID(i), &loads[i], health, ceiling)
		if !due {
			continue
		}
		if changes == nil {
			book = book.Clone() // Later feeders see the room and the primaries that are left.
		}
		if book.Apply(change) == nil {
			changes = append(changes, change)
			s.watches[i].proposed = now
		}
	}
	return append(s.noteAll(now, book, loads), changes...)
}

// aim sets new goals if the old ones no longer fit, or demand has left them.
func (s *Steward) aim(now mono.Time, book *Book, loads []Load) {
	for len(s.freed) < len(book.Feeders) {
		s.freed = append(s.freed, freed{})
	}
	if book.Version == s.version && now < s.checkAt {
		return
	}
	s.version, s.checkAt = book.Version, now.Add(Renewal)
	if book.Enrolled != s.enrolled && s.enrolled != 0 {
		s.enrolledAt = now
	}
	s.enrolled = book.Enrolled

	// Nodes that wait for their floors are likely to be followed by more. Without
	// room for those too, a stream of enrolments would outrun every recount.
	spare := max(book.Shareable(), 0)
	var waiting, aimed, stuck, least, firm site.Watts
	var over, short bool
	claims := make([]claim, len(book.Feeders))
	for i := range book.Feeders {
		f := &book.Feeders[i]
		pending := f.Floors - f.Reserved
		if s.pace.Step > 0 { // every watt of that room would lengthen their wait
			pending = 0
		}
		claims[i] = claim{want: float64(loads[i].Want), favour: loads[i].Favour, floors: float64(f.Floors), stuck: loads[i].firm(f), least: loads[i].Least, limit: math.MaxInt64}
		claims[i].away = f.Most(loads[i].claimed(book, f))
		if f.Cap != 0 {
			own := max(f.Bound().Room(bounds.ForJobs), 0)
			claims[i].limit = lessRoom(own, pending, max(claims[i].stuck, claims[i].away))
			over = over || s.goals[i] > own
			spare = max(spare-f.overflow(f.Failed), 0)
		}
		waiting, aimed, stuck = waiting+pending, aimed+s.goals[i], stuck+claims[i].stuck
		firm += max(claims[i].stuck, claims[i].away)
	}
	// What is known to be stuck comes first, and then what jobs already have of the watts that they were admitted on.
	for i := range book.Feeders {
		least += min(loads[i].Least, max(s.goals[i]-claims[i].stuck-s.freed[i].kept, 0))
	}
	divided := lessRoom(spare, waiting, firm)
	for i, f := range book.Feeders {
		kept := min(s.freed[i].beyond(now, f.Floors, loads[i].Stuck), max(divided-stuck-least, 0))
		claims[i].stuck, stuck, s.freed[i].kept = claims[i].stuck+kept, stuck+kept, kept
	}
	book.protectFirst(divided, claims)
	shares := divideAboveAway(divided, claims)

	var total, off site.Watts
	for i, share := range shares {
		total, off = total+share, max(off, share-s.goals[i], s.goals[i]-share)
		admitted := loads[i].Stuck + loads[i].Least
		short = short || s.goals[i] < min(share, max(loads[i].firm(&book.Feeders[i]), claims[i].away)) || s.goals[i] < admitted && admitted <= share
	}
	drifted := (short || float64(off)*float64(len(shares)) > deadband*float64(total)) && now >= s.reshareAt
	if over || s.reshares || aimed > spare || drifted || total > aimed && (s.settled(now) || aimed == 0) {
		if s.tolerates(book) {
			shares = withFewMoves(s.goals, shares, claims)
		}
		s.goals, s.reshareAt, s.reshares = shares, now.Add(reshareEvery), false
	}
}

// settled reports whether nodes have stopped enrolling.
func (s *Steward) settled(now mono.Time) bool { return !within(now, s.enrolledAt, enrolling) }

// lessRoom returns spare less room for twice the pending floors, but at least half. It keeps what
// failed accelerators and silent nodes hold, since no recount to a lower share could end.
func lessRoom(spare, pending, stuck site.Watts) site.Watts {
	return max(spare-2*pending, spare/2, min(stuck, spare))
}

// tend returns the open that a feeder needs now, if any. ceiling is the highest Part that the outage cap allows.
func (s *Steward) tend(now mono.Time, book *Book, id site.FeederID, load *Load, health *Health, ceiling Part) (Change, bool) {
	page, w := &book.Feeders[id], &s.watches[id]
	w.observe(now, page, load)
	if page.Epoch == 0 && page.Floors == 0 || within(now, w.proposed, repropose) {
		return Change{}, false
	}
	change := Change{Step: Open, Feeder: id, Epoch: page.Epoch + 1, Share: min(s.goals[id], page.Charge+book.room(id))}
	if s.allots {
		change.Allots, change.Basis, change.Part = true, load.Basis, min(s.part(now, load, page, change.Share), ceiling)
		load.favourProtected(page, &change, ceiling)
		change.Imports = load.Pools
	} else { // Until the format has allocations, nothing else is withheld for silent nodes.
		change.Share = max(change.Share-load.unheard(page), 0)
	}
	if s.allots && !book.Held {
		change.Gaps = load.Gaps
	}
	steps := s.standing != nil && s.yield(now, book, load, &change)
	change.Primary, change.Reason = s.primary(now, book, id, load, health)
	if change.Primary == page.Primary {
		change.Reason = s.inPlace(now, book, id, load, change.Share)
	}
	if change.Reason == "" && steps {
		change.Reason = PartChanges
	}
	if change.Primary == page.Primary && change.Reason == "" && s.allots && !page.Counting() {
		change.Reason = s.reallot(now, page, load, &change)
	}
	if change.Primary == page.Primary && change.Reason == "" && !page.Counting() && s.reachChanges(now, book, &change) {
		change.Reason = ReachChanges
	}
	return change, change.Primary.ID != 0 && change.Reason != ""
}

// inPlace returns why a feeder that keeps its primary should be recounted for a share now, if it should.
func (s *Steward) inPlace(now mono.Time, book *Book, id site.FeederID, load *Load, share site.Watts) Reason {
	page, w := &book.Feeders[id], &s.watches[id]
	if page.Counting() {
		// Only a lower cap or rating is worth starting over for.
		// So is room for the watts of failed accelerators, which would otherwise come from the feeder's other nodes.
		reaches := func(need site.Watts) bool { return page.Share < need && need <= share }
		switch {
		case book.cutWaits(page) && share < page.Share:
			return CapCut
		case load.Stuck > 0 && (reaches(load.Stuck) || reaches(load.Stuck+load.Least)):
			return ShareRises
		case !page.Rating.Surge.Within(book.surge(page)):
			return RatingChanges
		case load.Sealed && load.Reweighed && page.Epoch == page.Minted+1 && !book.cutWaits(page) && book.Covered == book.Enrolled:
			// A node whose protected job has ended counts twice in a cover until the next epoch, and the loans would not
			// outlast this recount. It starts over only once, so that no stream of such jobs can keep it from ending.
			return NodesChange
		case lasted(now, w.opened, stuck) && !s.voucher.Swamped():
			return Stuck
		}
		return ""
	}
	switch {
	case share < page.Share || book.keepsTooMuch(page, load, share):
		return ShareFalls
	case page.Rating != book.nextRating(page) && (s.settled(now) || !book.allows(page, page.Rating, book.Floors())):
		return RatingChanges
	case share > page.Share && (share == s.goals[id] || !s.freeing(book)):
		return ShareRises
	case book.Held && exceeds(min(load.Stuck, page.Charge+book.room(id)), page.Charge) &&
		(exceeds(load.Stuck, w.stuck) || lasted(now, w.opened, thawLate)): // No recount finds what is drawn over a limit.
		return ShareRises
	case lasted(now, w.lots, thawSoon) || lasted(now, w.frozen, thawLate):
		return WattsFrozen
	}
	return ""
}

func exceeds(a, b site.Watts) bool { return float64(a) > (1+deadband)*float64(b) }

// keepsTooMuch reports whether the charge that [Keep] left is to be counted again: when the hold
// has ended, or when a cut or a floor waits for watts that are no longer stuck.
func (b *Book) keepsTooMuch(page *Feeder, load *Load, share site.Watts) bool {
	waits := b.cutWaits(page) || b.Covered < b.Enrolled
	return page.Charge > max(share, page.Allocated()) && (!b.Held || waits && page.Charge > load.firm(page))
}

// cutWaits reports whether a lower cap over a feeder has yet to come into force.
func (b *Book) cutWaits(page *Feeder) bool {
	return b.Cap < b.InForce || page.Cap != page.InForce
}

// freeing reports whether some feeder's charge is yet to fall to its goal.
func (s *Steward) freeing(book *Book) bool {
	for i := range book.Feeders {
		if book.Feeders[i].Charge > s.goals[i] {
			return true
		}
	}
	return false
}

func (w *watch) observe(now mono.Time, page *Feeder, load *Load) {
	if w.epoch != page.Epoch {
		if w.primary.ID != 0 && w.primary != page.Primary {
			w.moved = now
		}
		*w = watch{epoch: page.Epoch, opened: now, stuck: load.Stuck, missed: w.missed, moved: w.moved, primary: page.Primary}
	}
	frozen := !page.Counting() && load.Frozen > 0
	note(&w.frozen, now, frozen)
	note(&w.lots, now, frozen && float64(load.Frozen) > thawPart*float64(page.Share))
	note(&w.straying, now, load.astray())
	note(&w.stray, now, load.Strays > 0)
}

// note keeps in since the instant from which a condition has held.
func note(since *mono.Time, now mono.Time, holds bool) {
	if !holds {
		*since = 0
	} else if *since == 0 {
		*since = now
	}
}

func lasted(now, since mono.Time, d time.Duration) bool { return since != 0 && now.Sub(since) >= d }
func within(now, since mono.Time, d time.Duration) bool { return since != 0 && now.Sub(since) < d }
