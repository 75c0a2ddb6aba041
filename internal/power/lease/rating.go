package lease

import (
	"math"

	"splay/internal/base/site"
)

// floorShareSteps is how many values a floor share can take between two whole
// numbers. Rounding down to those spares a recount for every slight change.
const floorShareSteps = 64

// Rating is the part of the feed's short-time rating that each node of a feeder
// may use while it has a lease. Like a share, it belongs to an epoch, and only a
// recount changes it. The zero Rating is none.
type Rating struct {
	Surge site.Surge `cbor:"Surge" wire:"1"`
	Steps uint32     `cbor:"Steps" wire:"2"` // FloorShare × floorShareSteps
}

// FloorShare × its floor is a node's part of the cap. Those parts add up to no more
// than the site's cap, or over one feeder's nodes than that feeder's. It is at least 1.
func (r Rating) FloorShare() float64 { return max(float64(r.Steps)/floorShareSteps, 1) }

func (r Rating) within(s Rating) bool { return r.Surge.Within(s.Surge) && r.Steps <= s.Steps }

func (r Rating) max(s Rating) Rating {
	return Rating{r.Surge.Max(s.Surge), max(r.Steps, s.Steps)}
}

// surge returns the rating that the orders leave a feeder.
func (b *Book) surge(f *Feeder) site.Surge {
	if f.Cap == 0 {
		return b.Surge
	}
	return b.Surge.Min(f.Surge)
}

// rating returns the highest Rating that the orders allow a feeder, if the site's
// floors add up to siteFloors and the feeder's to floors.
func (b *Book) rating(f *Feeder, surge site.Surge, siteFloors, floors site.Watts) Rating {
	if !surge.Rated() {
		return Rating{}
	}
	share := float64(b.Cap) / float64(max(siteFloors, 1))
	if f.Cap != 0 {
		share = min(share, float64(f.Cap)/float64(max(floors, 1)))
	}
	return Rating{surge, uint32(min(max(share, 1)*floorShareSteps, math.MaxUint32))}
}

// allows reports whether the orders allow a feeder's nodes to use a Rating.
func (b *Book) allows(f *Feeder, r Rating, siteFloors site.Watts) bool {
	return r.within(b.rating(f, b.surge(f), siteFloors, f.Floors))
}

// nextRating returns the Rating of the epoch that a feeder would open now.
func (b *Book) nextRating(f *Feeder) Rating {
	surge := b.surge(f)
	if !surge.Rated() || b.Held {
		return Rating{}
	}
	if b.Cap != b.InForce || f.Cap != f.InForce {
		// A higher rating that comes with a cut must not multiply the old grants.
		surge = surge.Min(f.Rating.Surge)
	}
	// As in the shares, room is kept for twice the floors that wait to be covered.
	roomy := func(f *Feeder) site.Watts { return f.Floors + 2*(f.Floors-f.Reserved) }
	return b.rating(f, surge, b.sum(roomy), roomy(f))
}

// derating reports whether some node may still use a rating that an order has lowered.
func (b *Book) derating() bool {
	for i := range b.Feeders {
		if f := &b.Feeders[i]; !f.Loosest.Surge.Within(b.surge(f)) {
			return true
		}
	}
	return false
}

// SurgeInForce returns the rating that the site's nodes are known to keep. It
// follows a higher Surge at once, and a lower one after recounts.
func (b *Book) SurgeInForce() site.Surge {
	surge := b.Surge
	for i := range b.Feeders {
		surge = surge.Max(b.Feeders[i].Loosest.Surge)
	}
	return surge
}

// SurgeInForce is as the Book's, for a feeder that has a cap.
func (f *Feeder) SurgeInForce() site.Surge { return f.Surge.Max(f.Loosest.Surge) }
