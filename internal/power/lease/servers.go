package lease

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"splay/internal/base/site"
)

// MaxAllocators is the most allocators that a site may have. Each pings all the others.
const MaxAllocators = 64

// ErrAllocator is the reason for which a Book refuses an allocator.
var ErrAllocator = errors.New("it cannot be an allocator")

// AddAllocator lets a process with no vote serve feeders. Allocators and
// controllers share one range of ids. Adding one again only raises the versions.
func (b *Book) AddAllocator(id site.ControllerID) error {
	i, known := slices.BinarySearch(b.Allocators, id)
	switch {
	case known:
	case slices.Contains(b.Voters, id):
		return fmt.Errorf("%w: %d is a controller's id", ErrAllocator, id)
	case len(b.Allocators) >= MaxAllocators:
		return fmt.Errorf("%w: the site already has %d", ErrAllocator, MaxAllocators)
	default:
		b.Allocators = slices.Insert(b.Allocators, i, id)
	}
	b.Version++
	b.AllocatorsSince = b.Version
	return nil
}

// RemoveAllocator undoes AddAllocator. Its feeders go to their standbys, as if it had failed.
func (b *Book) RemoveAllocator(id site.ControllerID) {
	b.Allocators = slices.DeleteFunc(b.Allocators, func(other site.ControllerID) bool { return other == id })
	b.Version++
	b.AllocatorsSince = b.Version
}

// Peers returns the voters and then the allocators. Nobody may change the slice.
func (v *Voucher) Peers() []site.ControllerID { return v.ids }

// Servers returns those who should serve feeders. The controllers are spared that
// while there are at least as many allocators, and over half of those are running.
// Nobody may change the slice.
func (v *Voucher) Servers() []site.ControllerID {
	running := 0
	for i := range v.allocators {
		if a := &v.allocators[i]; a.Boot != 0 && !a.lost() {
			running++
		}
	}
	if len(v.allocators) >= len(v.voters) && 2*running > len(v.allocators) {
		return v.ids[len(v.voters):]
	}
	return v.ids
}

// Crowded reports whether half of the servers or more are strained, so that they cannot help each other.
func (v *Voucher) Crowded() bool { return v.crowded }

func (v *Voucher) judgeCrowding() {
	servers, strained := v.Servers(), 0
	for _, id := range servers {
		if v.slow(id) {
			strained++
		}
	}
	v.crowded = 2*strained >= len(servers)
}

// Route returns where a feeder's nodes should go. Those who hear the same peers
// name the same standby.
func (v *Voucher) Route(feeder site.FeederID) Route {
	if int(feeder) >= len(v.book.Feeders) {
		return Route{}
	}
	page := &v.book.Feeders[feeder]
	heard, up := v.Hears(page.Primary.ID)
	route := Route{Epoch: page.Epoch, Primary: page.Primary, Up: up && heard == page.Primary, Rating: page.Rating}
	if route.Up {
		route.Strain = v.strain(page.Primary.ID)
	}
	if route.Standby = v.standby(feeder, v.Servers()); route.Standby.ID == 0 {
		route.Standby = v.standby(feeder, v.ids)
	}
	return route
}

// standby returns the first candidate that is up and is not the feeder's primary, if any.
// It passes over one that is late, and then over one that is strained, unless they all are.
func (v *Voucher) standby(feeder site.FeederID, candidates []site.ControllerID) Incarnation {
	// The feeder picks where the search starts, which spreads a primary's feeders.
	primary, n := v.book.Feeders[feeder].Primary, len(candidates)
	first := max(slices.Index(candidates, primary.ID), 0) + 1
	if n > 1 {
		first += int(feeder) / n % (n - 1)
	}
	var strained, late Incarnation
	for i := range n {
		switch p := v.peer(candidates[(first+i)%n]); {
		case !p.up() || p.Incarnation == primary:
		case p.awaited():
			late = cmp.Or(late, p.Incarnation)
		case p.strained > 0:
			strained = cmp.Or(strained, p.Incarnation)
		default:
			return p.Incarnation
		}
	}
	return cmp.Or(strained, late)
}
