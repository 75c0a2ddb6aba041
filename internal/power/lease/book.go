package lease

import (
	"errors"
	"fmt"
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/bounds"
	"splay/internal/power/curtail"
)

// MaxFeeders is the most feeders that a site may have.
const MaxFeeders = 512

// NoCap stands for the cap of a site that has not been given one. Every real cap is lower.
const NoCap = bounds.NoCap

// The reasons for which a Book refuses. Each error wraps one of them.
var (
	ErrBelowFloors = errors.New("the cap would be below the nodes' floors")
	ErrOverCap     = errors.New("the shares would exceed the cap")
	ErrSuperseded  = errors.New("the recount has moved on")
	ErrFeeder      = errors.New("no such feeder")
)

// Book is the replicated part of the protocol. Its methods are deterministic,
// and one that fails changes nothing. The fields are exported to be stored and
// read; only the methods write them.
//
// It keeps Reserved + Charge, summed over the feeders, within InForce, and each
// feeder's own sum within its own cap in force.
type Book struct {
	// Version rises with every change, so the later of two copies can be told.
	Version uint64 `cbor:"Version" wire:"1"`
	// Cap is the site's cap as ordered, or as Lowering leaves it. InForce is the one that the grants are
	// known to fit: it follows a higher Cap at once, a lower one after recounts,
	// and only if it has room for the failed accelerators too.
	Cap     site.Watts `cbor:"Cap" wire:"2"`
	InForce site.Watts `cbor:"InForce" wire:"3"`
	// Enrolled counts enrolments, and Covered those whose floor is reserved.
	Enrolled uint64 `cbor:"Enrolled" wire:"4"`
	Covered  uint64 `cbor:"Covered" wire:"5"`
	// CoversExactly says that a floor waits for the outage cap too, and for no other feeder's cap.
	CoversExactly bool `cbor:"510,keyasint,omitempty" since:"4" wire:"510"`
	// Voters are the controllers whose majority vouches for leases, in order.
	Voters []site.ControllerID `cbor:"Voters" wire:"6"`
	// VotersSince is the Version at which Voters last changed.
	VotersSince uint64   `cbor:"VotersSince" wire:"7"`
	Feeders     []Feeder `cbor:"Feeders" wire:"8"`
	// Surge is the rating that was ordered with Cap.
	Surge site.Surge `cbor:"Surge,omitzero" wire:"9"`
	// Held keeps every share at 0 and gives no node a rating, from a restore until the operator confirms the caps.
	Held bool `cbor:"Held,omitempty" wire:"10"`
	// Unhurried lets the sealed nodes of the cluster before a restore come down to their floors in steps, until somebody needs their watts.
	Unhurried bool `cbor:"541,keyasint,omitempty" since:"4" wire:"541"`
	// Allocators are the processes that serve feeders but have no vote, in order,
	// and AllocatorsSince is the Version at which one was last added or removed.
	Allocators      []site.ControllerID `cbor:"Allocators,omitempty" wire:"11"`
	AllocatorsSince uint64              `cbor:"AllocatorsSince,omitempty" wire:"12"`

	// Allotting says that some epoch has had allocations, as every later one then does.
	Allotting bool `cbor:"100,keyasint,omitempty" since:"3" wire:"13"`
	// OutageCap, unless it is 0, is what the floors and the allocations are to fit.
	OutageCap site.Watts `cbor:"101,keyasint,omitempty" since:"3" wire:"14"`
	// A server whose list of nodes is as new as the Version Weighed knows each weight that any Basis counts.
	// Reweighed says that a weight has changed since.
	Weighed   uint64 `cbor:"102,keyasint,omitempty" since:"3" wire:"15"`
	Reweighed bool   `cbor:"103,keyasint,omitempty" since:"3" wire:"16"`

	// Trial is the Version at which every accelerator last became unseen, and LimitsWait says that some named limit waits for those: see unseen.go.
	Trial      uint64 `cbor:"870,keyasint,omitempty" since:"4" wire:"870"`
	LimitsWait bool   `cbor:"871,keyasint,omitempty" since:"4" wire:"871"`
	// OnlyCurtailedWait says that the limits which wait do so for their curtailments alone.
	OnlyCurtailedWait bool `cbor:"3870,keyasint,omitempty" since:"6" wire:"872"`
	// BesideDead is the lowest cap that is known to have room for the dead nodes' peaks, or 0 if no node gives way for any: see dead.go.
	BesideDead site.Watts `cbor:"2000,keyasint,omitempty" since:"5" wire:"60"`

	// BesideStore is the least cap under which the store may follow any order that it holds or may yet receive, or 0 if there is none.
	// The leader raises it before it sends an order that needs more. StoreNotes counts its changes.
	BesideStore site.Watts `cbor:"3300,keyasint,omitempty" since:"6" wire:"61"`
	StoreNotes  uint64     `cbor:"3301,keyasint,omitempty" since:"6" wire:"62"`

	Wiring Wiring `cbor:"240,keyasint,omitzero" since:"3" wire:"17"`
	// Lowering is set while Cap is not the one that was ordered. Cuts are the next curtailments, for the nodes; the slice is replaced, never changed.
	Lowering Lowering      `cbor:"260,keyasint,omitzero" since:"3" wire:"18"`
	Cuts     []curtail.Cut `cbor:"261,keyasint,omitempty" since:"3" wire:"19"`
}

// Feeder is one power domain's page of the Book.
type Feeder struct {
	// Cap and InForce are as the Book's; 0 means that the feeder has no cap.
	Cap     site.Watts `cbor:"Cap" wire:"1"`
	InForce site.Watts `cbor:"InForce" wire:"2"`
	// Floors is the sum over the enrolled nodes, and Reserved over those covered.
	Floors   site.Watts `cbor:"Floors" wire:"3"`
	Reserved site.Watts `cbor:"Reserved" wire:"4"`
	// Covered is as the Book's, where that is lower because another feeder's floors wait.
	Covered uint64 `cbor:"510,keyasint,omitempty" since:"4" wire:"510"`
	// Deferred is a part of Floors beyond Reserved.
	Deferred Deferral `cbor:"540,keyasint,omitzero" since:"4" wire:"540"`

	Epoch   Epoch       `cbor:"Epoch" wire:"5"`  // the latest opened; 0 before the first
	Oldest  Epoch       `cbor:"Oldest" wire:"6"` // the earliest not closed
	Minted  Epoch       `cbor:"Minted" wire:"7"` // the latest whose recount was done
	Primary Incarnation `cbor:"Primary" wire:"8"`
	// Share is what Epoch is to hold. Charge is the most that may be out, which
	// is the highest share from Minted on, or what [Keep] has left.
	Share  site.Watts `cbor:"Share" wire:"9"`
	Charge site.Watts `cbor:"Charge" wire:"10"`

	// Surge is the rating that was ordered with Cap.
	Surge site.Surge `cbor:"Surge,omitzero" wire:"11"`
	// Rating is Epoch's. Loosest is the most that may be in use, which covers
	// every epoch's from Minted on.
	Rating  Rating `cbor:"Rating,omitzero" wire:"12"`
	Loosest Rating `cbor:"Loosest,omitzero" wire:"13"`

	// Failed is what the feeder's failed accelerators may cost whatever is leased, as the leader last noted it. A lower cap
	// waits for room for it. Unheard is the part that is on silent nodes, and is noted only until the Book is Allotting.
	Failed  site.Watts `cbor:"Failed,omitempty" since:"2" wire:"14"`
	Unheard site.Watts `cbor:"Unheard,omitempty" since:"2" wire:"15"`
	// Reported is what the nodes' records say that they may cost, from when that rises until the leader's note has had time to follow.
	Reported site.Watts `cbor:"870,keyasint,omitempty" since:"4" wire:"870"`
	// Silent is the weight of the silent nodes that may have allocations. It is noted only while some feeder has failed accelerators.
	Silent site.Watts `cbor:"560,keyasint,omitempty" since:"4" wire:"560"`
	// Unseen is noted while a cut has no room for it: see unseen.go.
	Unseen Unseen `cbor:"561,keyasint,omitzero" since:"4" wire:"561"`
	// BesideDead is the same for the feeder's own cap as [Book.BesideDead] is for the site's.
	BesideDead site.Watts `cbor:"2000,keyasint,omitempty" since:"5" wire:"60"`

	// Part is Epoch's, and Raises says that the nodes may go up to it. Highest is the most that any may still have.
	Part    Part `cbor:"100,keyasint,omitempty" since:"3" wire:"16"`
	Highest Part `cbor:"101,keyasint,omitempty" since:"3" wire:"17"`
	Raises  bool `cbor:"102,keyasint,omitempty" since:"3" wire:"18"`
	// Basis is the sum of the nodes' weights as Epoch opened, and Away is that of those which may have more than Part.
	Basis site.Watts `cbor:"103,keyasint,omitempty" since:"3" wire:"19"`
	Away  site.Watts `cbor:"104,keyasint,omitempty" since:"3" wire:"20"`

	// Gaps is what Epoch mints beside its Share, and MostGaps is the highest such figure from Minted on: see gap.go.
	Gaps     site.Watts `cbor:"210,keyasint,omitempty" since:"3" wire:"21"`
	MostGaps site.Watts `cbor:"211,keyasint,omitempty" since:"3" wire:"22"`
	// Lowering is as the Book's.
	Lowering Lowering `cbor:"260,keyasint,omitzero" since:"3" wire:"23"`
	// Protection adds to the allocations of the nodes that have protected jobs.
	Protection Protection `cbor:"261,keyasint,omitzero" since:"3" wire:"24"`

	// Reach is what the charge and the imports may come to in Epoch, and Reached is the highest from Minted on: see imports.go.
	Reach   site.Watts `cbor:"200,keyasint,omitempty" since:"3" wire:"25"`
	Reached site.Watts `cbor:"201,keyasint,omitempty" since:"3" wire:"26"`
}

// Counting reports whether a recount is under way.
func (f *Feeder) Counting() bool { return f.Minted != f.Epoch }

// Step is a stage of a recount.
type Step uint8

// A recount's steps, in order.
const (
	Open  Step = iota + 1 // names the next epoch's primary and share
	Close                 // ends all older epochs
	Done                  // lowers the charge to the share, and lets the primary mint
	// Keep stands for Done while the Book is Held, and sets the charge to what failed accelerators overdraw, as far as the caps allow.
	Keep
)

// These are no part of a recount. Each sets a figure of the feeder's page, in any epoch.
const (
	NoteFailed Step = iota + Keep + 1
	NoteUnheard
	NoteSilent
	NoteUnseen
	NoteFollowed   // ends a [Feeder.Reported] that still has the note's watts
	NoteSiteRoom   // sets [Book.BesideDead]
	NoteFeederRoom // sets [Feeder.BesideDead]
	NoteStore      // sets [Book.BesideStore]
)

// Change is a step of a recount or a note, as proposed to Raft. Applying a step twice, or
// late, is refused and harmless. The Steward corrects a note that is out of date.
type Change struct {
	Step    Step          `cbor:"Step" wire:"1"`
	Feeder  site.FeederID `cbor:"Feeder" wire:"2"`
	Epoch   Epoch         `cbor:"Epoch" wire:"3"`
	Primary Incarnation   `cbor:"Primary" wire:"4"` // of Open
	Share   site.Watts    `cbor:"Share" wire:"5"`   // of Open, or the charge that Keep leaves, or the watts of a note
	// Reason is for the log of the leader that proposes an Open. It is not replicated.
	Reason Reason `cbor:"-" wire:"6"`

	// Allots marks an Open whose epoch has allocations, of this Part.
	Allots bool `cbor:"100,keyasint,omitempty" since:"3" wire:"7"`
	Part   Part `cbor:"101,keyasint,omitempty" since:"3" wire:"8"`
	// Imports marks an Open whose epoch is to have a Reach.
	Imports bool `cbor:"200,keyasint,omitempty" since:"3" wire:"9"`
	// Confirmed, of Done or Keep, is the weight of the nodes that are known to have no more than the epoch's Part.
	Confirmed site.Watts `cbor:"102,keyasint,omitempty" since:"3" wire:"10"`
	// Basis, of an Open, is not replicated either. Whoever applies the change sums it from the nodes as they then are.
	Basis site.Watts `cbor:"-" wire:"11"`
	// Gaps, of an Open, is the sum of the nodes' gaps.
	Gaps site.Watts `cbor:"210,keyasint,omitempty" since:"3" wire:"12"`
	// Boost goes with Part: see [Protection].
	Boost Part `cbor:"260,keyasint,omitempty" since:"3" wire:"13"`
	// Trial, of a NoteUnseen, is the [Book.Trial] that its maker knew of.
	Trial uint64 `cbor:"870,keyasint,omitempty" since:"4" wire:"870"`
	// Number, of a NoteStore, is the [Book.StoreNotes] that it is to make. So one that comes late cannot lower a later note.
	Number uint64 `cbor:"3300,keyasint,omitempty" since:"6" wire:"14"`
}

// Clone returns a copy that shares no memory with b.
func (b *Book) Clone() *Book {
	c := *b
	c.Voters, c.Allocators, c.Feeders = slices.Clone(b.Voters), slices.Clone(b.Allocators), slices.Clone(b.Feeders)
	return &c
}

// Floors returns the sum of the enrolled nodes' floors.
func (b *Book) Floors() site.Watts {
	return b.sum(func(f *Feeder) site.Watts { return f.Floors })
}

// Charges returns the most that may be leased above the floors.
func (b *Book) Charges() site.Watts {
	return b.sum(func(f *Feeder) site.Watts { return f.Charge })
}

func (b *Book) sum(of func(*Feeder) site.Watts) (total site.Watts) {
	for i := range b.Feeders {
		total += of(&b.Feeders[i])
	}
	return total
}

// SetCap orders the site's cap and its rating. They are in force once InForce and
// SurgeInForce equal them.
func (b *Book) SetCap(watts site.Watts, surge site.Surge) error {
	if err := refuseFloors(b.siteRow(bounds.SiteCap, watts), 0); err != nil {
		return err
	}
	b.ForceCap(curtail.Scope{}, watts, surge)
	return nil
}

// SetFeederCap orders a feeder's cap and its rating, or with 0 removes them.
func (b *Book) SetFeederCap(id site.FeederID, watts site.Watts, surge site.Surge) error {
	f, err := b.page(id)
	if err != nil {
		return err
	}
	row := f.Bound().IfOrdered(watts)
	row.Scope = curtail.OnFeeder(id)
	if err := refuseFloors(row, 0); err != nil {
		return err
	}
	b.ForceCap(curtail.OnFeeder(id), watts, surge)
	return nil
}

// Enrol adds a node's floor. If the watts are all out, recounts must free them
// first: the node may take no work until Covered has reached the ticket.
func (b *Book) Enrol(id site.FeederID, floor site.Watts) (ticket uint64, err error) {
	f, err := b.page(id)
	if err != nil {
		return 0, err
	}
	for _, row := range b.BoundsOver(id).KeptBy(bounds.Recounts) {
		if err := refuseFloors(row, floor); err != nil {
			return 0, err
		}
	}
	f.Floors += floor
	b.Enrolled++
	b.write(id, f)
	return b.Enrolled, nil
}

// Release takes back what Enrol added, once the node is known to be powered off.
func (b *Book) Release(id site.FeederID, floor site.Watts, ticket uint64) {
	f := b.Feeders[id]
	f.Floors -= floor
	if b.Covers(id, ticket) {
		f.Reserved -= floor
	} else {
		f.Deferred = f.Deferred.without(floor)
	}
	b.write(id, f)
}

// SetVoters records Raft's voters. After the first call they may change by one
// at a time, and only once a majority has heard of the change before.
func (b *Book) SetVoters(voters []site.ControllerID) {
	if voters = slices.Sorted(slices.Values(voters)); !slices.Equal(voters, b.Voters) {
		b.Version++
		b.Voters, b.VotersSince = voters, b.Version
	}
}

// SkipAhead readies a backup for founding a new cluster. It closes every epoch
// that the old one can have reached, so none of the old watts is leased again.
// The caps may have been cut since the backup, so it also sets Held. Nor does it know the allocations.
func (b *Book) SkipAhead() {
	for i := range b.Feeders {
		f := &b.Feeders[i]
		f.Epoch += 1 << 32
		f.Oldest, f.Minted, f.Primary, f.Rating = f.Epoch, f.Epoch, Incarnation{}, Rating{}
		f.Gaps, f.MostGaps, f.Deferred = 0, 0, Deferral{}
		if b.Allotting {
			f.Part, f.Highest, f.Raises, f.Away = 0, Whole, false, f.Basis
			f.Protection.Boost, f.Protection.Highest = 0, 0
		}
	}
	b.Held, b.Unhurried = true, true
	b.Version++
}

// Hurry clears Unhurried.
func (b *Book) Hurry() {
	b.Unhurried = false
	b.Version++
}

// Confirm clears Held. Every node has by then forgotten the old cluster's allocation, or has its peak among the floors.
func (b *Book) Confirm() {
	for i := range b.Feeders {
		b.Feeders[i].Highest, b.Feeders[i].Away = 0, 0
	}
	b.Held = false
	b.Version++
}

// Usable returns the most that floors and new shares may add up to: the site's cap,
// or only the floors while the Book is Held.
func (b *Book) Usable() site.Watts {
	if b.Held {
		return b.Floors()
	}
	return b.Cap
}

// Apply takes a step of a recount, or a note.
func (b *Book) Apply(c Change) error {
	if int(c.Feeder) >= len(b.Feeders) {
		return fmt.Errorf("%w: %d", ErrFeeder, c.Feeder)
	}
	f := b.Feeders[c.Feeder]
	charge := f.Share
	if c.Step == Keep && c.Share >= f.Share {
		c.Step, charge = Done, min(c.Share, f.Charge+b.room(c.Feeder))
	}
	switch {
	case c.Step == Open && c.Epoch == f.Epoch+1:
		if c.Share < 0 || c.Share > f.Charge+b.room(c.Feeder) || b.Held && c.Share > 0 {
			return fmt.Errorf("%w: feeder %d cannot have %v", ErrOverCap, c.Feeder, c.Share)
		}
		f.Epoch, f.Primary, f.Share, f.Charge = c.Epoch, c.Primary, c.Share, max(f.Charge, c.Share)
		f.Rating = b.nextRating(&f)
		f.Loosest = f.Loosest.max(f.Rating)
		f.Gaps, f.MostGaps = c.Gaps, max(f.MostGaps, c.Gaps)
		b.openReach(&f, &c)
		if c.Allots || b.Allotting {
			b.openAllocations(&f, &c)
		}
	case c.Step == Close && c.Epoch == f.Epoch && f.Oldest < f.Epoch:
		f.Oldest = f.Epoch
	case c.Step == Done && c.Epoch == f.Epoch && f.Oldest == f.Epoch && f.Counting():
		if b.Allotting {
			charge = b.settleAllocations(&f, c.Confirmed, charge)
		}
		f.Minted, f.Charge, f.Loosest, f.Reached = f.Epoch, charge, f.Rating, f.Reach
		f.MostGaps = f.Gaps
	default:
		if noted := b.takeNote(&f, &c); !noted {
			return ErrSuperseded
		}
	}
	b.write(c.Feeder, f)
	return nil
}

// takeNote sets the figure that a note is of, in the Book or in a copy of the feeder's page. It reports false for a note that is out of date, and for any other change.
func (b *Book) takeNote(f *Feeder, c *Change) bool {
	switch {
	case c.Step == NoteFailed:
		f.Failed = c.Share
	case c.Step == NoteUnheard:
		f.Unheard = c.Share
	case c.Step == NoteSilent:
		f.Silent = c.Share
	case c.Step == NoteUnseen && (c.Trial == b.Trial || c.Share > f.Unseen.Watts):
		f.Unseen = b.unseen(f, c.Share)
	case c.Step == NoteFollowed && c.Share == f.Reported:
		f.Reported = 0
	case c.Step == NoteSiteRoom:
		b.BesideDead = c.Share
	case c.Step == NoteFeederRoom:
		f.BesideDead = c.Share
	case c.Step == NoteStore && c.Number == b.StoreNotes+1:
		b.BesideStore, b.StoreNotes = c.Share, c.Number
	default:
		return false
	}
	return true
}

// room returns how far a feeder's charge may rise under the caps as ordered.
func (b *Book) room(id site.FeederID) site.Watts {
	if b.derating() {
		return 0 // A higher cap must not meet the rating of the one before it.
	}
	return max(min(b.Bound().Room(bounds.ToLease), b.FeederBound(id).Room(bounds.ToLease)), 0)
}

// page returns a copy of a feeder's page, which is blank for a new feeder.
func (b *Book) page(id site.FeederID) (Feeder, error) {
	switch {
	case id >= MaxFeeders:
		return Feeder{}, fmt.Errorf("%w: %d is past the limit of %d feeders", ErrFeeder, id, MaxFeeders)
	case int(id) >= len(b.Feeders):
		return Feeder{}, nil
	}
	return b.Feeders[id], nil
}

func (b *Book) write(id site.FeederID, f Feeder) {
	for int(id) >= len(b.Feeders) {
		b.Feeders = append(b.Feeders, Feeder{})
	}
	b.Feeders[id] = f
	b.settle()
}

// settle ends every change: it puts in force the caps and floors that now fit.
func (b *Book) settle() {
	b.Version++
	b.followLowerings()
	b.keepRoomNotes()
	floors := b.Floors()
	ratingsFit := true
	for i := range b.Feeders {
		f := &b.Feeders[i]
		ratingFits := b.allows(f, f.Loosest, floors)
		if ratingFits && f.Cap != f.InForce && b.FeederBound(site.FeederID(i)).Fits(bounds.ToEndCut) {
			f.InForce = f.Cap
		}
		ratingsFit = ratingsFit && ratingFits
	}
	if ratingsFit && b.Cap != b.InForce && b.Bound().Fits(bounds.ToEndCut) {
		b.InForce = b.Cap
	}
	fits := ratingsFit && b.Bound().Fits(bounds.ToCover)
	if fits && b.outageHasRoom() {
		b.cover()
	}
}

// cover reserves the floors that their feeders have room for, once the site has room for all and every rating fits.
func (b *Book) cover() {
	waits := func(f *Feeder) bool {
		hasNew := f.Reserved < f.Floors || !b.CoversExactly
		return hasNew && !f.Bound().Fits(bounds.ToCover)
	}
	all := true
	for i := range b.Feeders {
		all = all && !waits(&b.Feeders[i])
	}
	if all {
		b.Covered = b.Enrolled
	}
	for i := range b.Feeders {
		switch f := &b.Feeders[i]; {
		case all:
			f.Reserved, f.Deferred, f.Covered = f.Floors, Deferral{}, 0
		case b.CoversExactly && !waits(f):
			f.Reserved, f.Deferred, f.Covered = f.Floors, Deferral{}, b.Enrolled
		}
	}
}

// Covers reports whether the floor that has some ticket on a feeder is reserved.
func (b *Book) Covers(id site.FeederID, ticket uint64) bool {
	return ticket <= b.Covered || ticket <= b.Feeders[id].Covered
}

// Coverings returns a number that rises whenever more floors are covered.
func (b *Book) Coverings() (count uint64) {
	for i := range b.Feeders {
		count += max(b.Covered, b.Feeders[i].Covered)
	}
	return count
}

// drawable returns a feeder's charge with the watts that its silent nodes may draw beside it.
// While the Book is Held nothing is leased, and the charge stands for those same watts. But it is
// the backup's, and a node that has not confirmed a recount since may have any allocation.
func (b *Book) drawable(f *Feeder) site.Watts {
	if b.Held {
		return max(f.Charge, b.Unleased(f))
	}
	return f.Charge + f.Unheard
}

// drawableOnSite is drawable, or what the feeder's failed accelerators may cost if its own cap keeps every share under that.
func (b *Book) drawableOnSite(f *Feeder) site.Watts {
	if b.CoversExactly && f.overflow(f.Failed) > 0 {
		return max(b.drawable(f), f.Failed)
	}
	return b.drawable(f)
}

// Check returns an error if the Book's invariant is broken, which only a bug or
// a damaged copy can do.
func (b *Book) Check() error {
	var out site.Watts
	for i, f := range b.Feeders {
		if f.InForce != 0 && f.Reserved+f.Carries() > f.InForce {
			return fmt.Errorf("feeder %d: floors of %v and a charge of %v exceed its cap of %v", i, f.Reserved, f.Carries(), f.InForce)
		}
		out += f.Reserved + f.Charge
	}
	if out > b.InForce {
		return fmt.Errorf("floors and charges of %v exceed the cap of %v", out, b.InForce)
	}
	return nil
}
