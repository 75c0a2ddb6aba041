package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect/v2"
	"github.com/fxamacker/cbor/v2"

	pb "splay/api/splayv1"
)

// fullestBackup has every controller begin a stale backup, and keeps the one that holds most.
// Its freshness names the controllers that it could not be compared with.
func (p *pool) fullestBackup(trying context.Context, endpoints []endpoint, open opener, history *history) *opened {
	begun, failures := make([]*offer, len(endpoints)), make([]*Error, len(endpoints))
	var all sync.WaitGroup
	for index := range endpoints {
		all.Go(func() {
			account := make(chan *pb.ListControllersResponse, 1)
			all.Go(func() { account <- p.ownAccount(trying, endpoints[index]) })
			first, failure := open(trying, index)
			if failures[index] = failure; failure == nil {
				begun[index] = &offer{first, <-account}
			}
		})
	}
	all.Wait()

	var uncompared []string
	for index, failure := range failures {
		if failure != nil {
			history.add(&attempt{index: index, failure: failure})
		}
		if failure != nil || begun[index].earlier() {
			uncompared = append(uncompared, endpoints[index].address)
		}
	}
	if begun = slices.DeleteFunc(begun, func(o *offer) bool { return o == nil }); len(begun) == 0 {
		return nil
	}
	best := fullest(begun)
	if rival := slices.IndexFunc(begun, best.mayLack); rival >= 0 {
		history.best = &Error{Code: connect.CodeFailedPrecondition, answered: true, Message: fmt.Sprintf(
			"%s and %s run different releases, and either may hold acknowledged changes that the other lacks; "+
				"save each by naming it alone with --controllers, and restore the one that was with the majority last",
			best.address, begun[rival].address)}
		best = nil
	}
	for _, other := range begun {
		if other != best {
			_ = other.Close()
		}
	}
	if best == nil {
		return nil
	}
	piece := best.backup()
	piece.Freshness = cmp.Or(piece.GetFreshness(), &pb.Freshness{Stale: true, Reason: "it is from " + best.address})
	if piece.GetFreshness().GetStale() && len(uncompared) > 0 {
		piece.Freshness.Reason += "; it could not be compared with " + strings.Join(uncompared, ", ")
	}
	return best.opened
}

// offer is a backup that has begun, and what its controller says of itself, if anything.
type offer struct {
	*opened
	account *pb.ListControllersResponse
}

func (p *pool) ownAccount(ctx context.Context, of endpoint) *pb.ListControllersResponse {
	ctx, _ = p.authorize(ctx)
	account, _ := pb.NewSplayClient(of.Client).ListControllers(ctx, &pb.ListControllersRequest{Consistency: pb.Consistency_CONSISTENCY_STALE})
	return account
}

func (o *offer) backup() *pb.BackupResponse { return o.first.(*pb.BackupResponse) }

// earlier reports whether it is an earlier release's, which saves only what it has applied, and does not say where its log ends.
func (o *offer) earlier() bool { return o.backup().GetFreshness() == nil }

func (o *offer) applied() (index uint64) {
	for _, row := range o.account.GetControllers() { // only its own has any
		index = max(index, row.GetApplied())
	}
	return index
}

// era names the founding or the latest restore. An earlier release tells it only in the snapshot, which begins with a byte
// each for its format, an array and a map. The map's pairs are read one by one, since it may be longer than a piece.
func (o *offer) era() (era uint64) {
	if !o.earlier() {
		return o.backup().GetEra()
	}
	const headers, countBits, eraKey = 3, 0x1f, 11
	data := o.backup().GetData()
	if len(data) < headers {
		return 0
	}
	pairs := cbor.NewDecoder(bytes.NewReader(data[headers:]))
	for key, left := 0, data[headers-1]&countBits; left > 0 && pairs.Decode(&key) == nil; left-- { // an era of 0 is left out
		if key == eraKey && pairs.Decode(&era) == nil || pairs.Skip() != nil {
			break
		}
	}
	return era
}

// fullest returns the offer that holds most. What is applied is committed, so an
// earlier release's holds all that counts of any log of its era which ends no later.
func fullest(offers []*offer) *offer {
	best := slices.MaxFunc(offers, func(a, b *offer) int { return slices.Compare(a.reach(), b.reach()) })
	if !best.earlier() && !best.backup().GetFreshness().GetStale() {
		return best
	}
	end := best.backup().GetLogIndex()
	for _, o := range offers {
		if o.earlier() && o.era() == best.era() && o.applied() >= end {
			best, end = o, o.applied()
		}
	}
	return best
}

// mayLack reports whether an earlier release has applied entries that o's log only reaches. That
// log may be a deposed leader's, with other entries there, and the earlier release tells no term.
func (o *offer) mayLack(other *offer) bool {
	return o.backup().GetFreshness().GetStale() && other.earlier() && other.era() == o.era() && other.applied() > o.applied()
}

// reach orders backups by how much they hold, as Raft orders logs. A fresh one holds all.
func (o *offer) reach() []uint64 {
	piece := o.backup()
	if f := piece.GetFreshness(); f != nil && !f.GetStale() {
		return []uint64{1}
	}
	return []uint64{0, o.era(), piece.GetLogTerm(), piece.GetLogIndex()}
}
