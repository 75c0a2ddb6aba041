package controller

import (
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/corridor"
)

// lendRoom adds the loans of room to the feeders' contract, and proposes the next: see room.go in package corridor.
// A server of an earlier release would not keep to a loan. So there are none until the upgrade is over, which takes the allocators first.
func (l *leader) lendRoom(contract *corridor.Contract) *corridor.Contract {
	book := l.state.Book()
	contract.Lending = *l.state.Lending()
	contract.AsOf = book.Version
	var bounds []corridor.Bound
	if contract.Sealed {
		bounds = contract.Bounds
	}
	var feeders []corridor.FeederEpoch
	for id, tally := range l.state.Feeders() {
		if tally.Nodes > 0 {
			feeders = append(feeders, corridor.FeederEpoch{Feeder: site.FeederID(id), Epoch: uint64(book.Feeders[id].Epoch)})
		}
	}
	if next := l.sealer.watch.Lend(l.Time(l.now), &contract.Lending, bounds, feeders); next != nil {
		l.post(&state.Command{LendRoom: next})
	}
	return contract
}
