package lease

import (
	"fmt"
	"iter"
	"math"
	"slices"

	"splay/internal/base/site"
)

// Trunk is a named limit that is a feeder, or lies above some. The Book lets no charge rise
// beyond it, so once it is Kept:
//
//	Σ (Reserved + Charge) ≤ Cap, over the feeders beneath it
type Trunk struct {
	// Parent counts the trunks from 1, and is 0 beneath the site. It comes earlier in the Book.
	Parent uint16     `cbor:"Parent,omitempty"`
	Cap    site.Watts `cbor:"Cap"`
	// Strays is the summed peak of the nodes that lie beneath it although their feeders do not.
	Strays site.Watts `cbor:"Strays,omitempty"`
	// Kept says that the grants and the nodes' ratings are known to fit it.
	Kept bool `cbor:"Kept,omitempty"`
}

// Branch is what the wiring means for one feeder. The zero Branch means nothing.
type Branch struct {
	// Trunk is the limit that the feeder is, as in [Trunk.Parent].
	Trunk uint16 `cbor:"Trunk,omitempty"`
	// Bounded says that the feeder's nodes could draw more than some named limit allows.
	// Rating is then the highest that keeps all such limits.
	Bounded bool   `cbor:"Bounded,omitempty"`
	Rating  Rating `cbor:"Rating,omitzero"`
	// Split says that one of those lies beneath the feeder, and so is for its ledger to keep: see [Limit].
	Split bool `cbor:"Split,omitempty"`

	// These are Book.Versions. The limits beneath the feeder last changed at Changed, the latest
	// epoch is to keep them as of Opened, and its nodes are known to keep them as of Kept.
	Changed uint64 `cbor:"Changed,omitempty"`
	Opened  uint64 `cbor:"Opened,omitempty"`
	Kept    uint64 `cbor:"Kept,omitempty"`
}

// Settling reports whether a change beneath the feeder is not yet known to be kept.
func (b *Branch) Settling() bool { return b.Kept != b.Changed }

// Bound takes a limit that the feeder's nodes could exceed, and the floors that it carries.
func (b *Branch) Bound(limit site.Watts, surge site.Surge, floors site.Watts) {
	rating := Rating{surge, stepsOf(float64(limit) / float64(max(floors, 1)))}
	if b.Bounded {
		rating = Rating{rating.Surge.Min(b.Rating.Surge), min(rating.Steps, b.Rating.Steps)}
	}
	b.Bounded, b.Rating = true, rating
}

// Rewire replaces the trunks and the feeders' branches, but for their versions. Beneath the feeders
// that changed, the limits are in force once Branch.Kept has reached the version that it returns.
func (b *Book) Rewire(trunks []Trunk, branches []Branch, changed func(site.FeederID) bool) uint64 {
	b.Trunks = trunks
	b.Feeders = append(b.Feeders, make([]Feeder, max(len(branches)-len(b.Feeders), 0))...)
	version := b.Version + 1
	for i, next := range branches {
		f := &b.Feeders[i]
		next.Changed, next.Opened, next.Kept = f.Branch.Changed, f.Branch.Opened, f.Branch.Kept
		if changed(site.FeederID(i)) {
			next.Changed = version
		}
		if !next.Split || f.Epoch == 0 { // no node holds more than such limits allow
			next.Opened, next.Kept = next.Changed, next.Changed
		}
		f.Branch = next
	}
	b.settle()
	return version
}

// Branches returns a copy of each feeder's branch.
func (b *Book) Branches() []Branch {
	branches := make([]Branch, len(b.Feeders))
	for i := range b.Feeders {
		branches[i] = b.Feeders[i].Branch
	}
	return branches
}

// Split reports whether some ledger has limits to keep.
func (b *Book) Split() bool {
	return slices.ContainsFunc(b.Feeders, func(f Feeder) bool { return f.Branch.Split })
}

// above yields the places in Trunks of the limit that a feeder is, and of each above that.
func (b *Book) above(f *Feeder) iter.Seq[int] {
	return func(yield func(int) bool) {
		for t := f.Branch.Trunk; t != 0 && yield(int(t-1)); t = b.Trunks[t-1].Parent {
		}
	}
}

// beneath returns, by trunk, the sum over its feeders.
func (b *Book) beneath(of func(id int, f *Feeder) site.Watts) []site.Watts {
	if len(b.Trunks) == 0 {
		return nil
	}
	sums := make([]site.Watts, len(b.Trunks))
	for i := range b.Feeders {
		for t := range b.above(&b.Feeders[i]) {
			sums[t] += of(i, &b.Feeders[i])
		}
	}
	return sums
}

// TrunkRooms returns, by trunk, how far its feeders' charges may rise. That is negative while they have to fall.
func (b *Book) TrunkRooms() []site.Watts {
	rooms := b.beneath(func(_ int, f *Feeder) site.Watts { return f.Floors + f.Charge })
	for t, out := range rooms {
		rooms[t] = b.Trunks[t].Cap - b.Trunks[t].Strays - out
	}
	return rooms
}

// trunkRoom returns the least room of the trunks above a feeder.
func (b *Book) trunkRoom(f *Feeder) site.Watts {
	room, rooms := site.Watts(math.MaxInt64), b.TrunkRooms()
	for t := range b.above(f) {
		room = min(room, rooms[t])
	}
	return room
}

// rewiring reports whether some named limit that a feeder's nodes lie beneath is not yet known to be kept.
func (b *Book) rewiring(f *Feeder) bool {
	for t := range b.above(f) {
		if !b.Trunks[t].Kept {
			return true
		}
	}
	return f.Branch.Settling()
}

// settleWiring marks the trunks that now fit, and reports whether every named limit has room for the enrolled floors.
func (b *Book) settleWiring(floors site.Watts) (fits bool) {
	fits = !slices.ContainsFunc(b.Feeders, func(f Feeder) bool { return f.Branch.Settling() })
	overrated := b.beneath(func(_ int, f *Feeder) site.Watts {
		if b.allows(f, f.Loosest, floors) {
			return 0
		}
		return 1
	})
	for t, room := range b.TrunkRooms() {
		if room >= 0 && overrated[t] == 0 {
			b.Trunks[t].Kept = true
		} else {
			fits = false
		}
	}
	return fits
}

func (b *Book) checkTrunks() error {
	for t, out := range b.beneath(func(_ int, f *Feeder) site.Watts { return f.Reserved + f.Charge }) {
		if trunk := &b.Trunks[t]; trunk.Kept && out > trunk.Cap {
			return fmt.Errorf("trunk %d: floors and charges of %v exceed its cap of %v", t+1, out, trunk.Cap)
		}
	}
	return nil
}

// confine lowers the claims' limits so that no division of the site's watts can pass a trunk, and
// reports whether the goals pass one. From the lowest trunk up, each divides its own watts among its
// feeders. What that gives a feeder is the most that any division above can, since all go by the same wants.
func (b *Book) confine(claims []claim, goals []site.Watts) (over bool) {
	if len(b.Trunks) == 0 {
		return false
	}
	feeders := make([][]int, len(b.Trunks))
	for i := range b.Feeders {
		for t := range b.above(&b.Feeders[i]) {
			feeders[t] = append(feeders[t], i)
		}
	}
	for t, trunk := range slices.Backward(b.Trunks) {
		var own []claim
		var pending, aimed site.Watts
		spare := trunk.Cap - trunk.Strays
		for _, i := range feeders[t] {
			f := &b.Feeders[i]
			own, spare, pending, aimed = append(own, claims[i]), spare-f.Floors, pending+f.Floors-f.Reserved, aimed+goals[i]
		}
		for k, share := range divide(lessRoom(spare, pending), own) {
			claims[feeders[t][k]].limit = share
		}
		over = over || aimed > spare
	}
	return over
}
