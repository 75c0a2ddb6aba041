package client

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	pb "splay/api/splayv1"
)

// fullestBackup has every controller begin a stale backup, and keeps the one that holds most.
// Its freshness names the controllers that it could not be compared with.
func (p *pool) fullestBackup(trying context.Context, endpoints []endpoint, open opener, history *history) *opened {
	begun, failures := make([]*opened, len(endpoints)), make([]*Error, len(endpoints))
	var all sync.WaitGroup
	for index := range endpoints {
		all.Go(func() {
			first, failure := open(trying, index)
			if failure != nil {
				failures[index] = failure
				return
			}
			begun[index] = first
		})
	}
	all.Wait()

	var uncompared []string
	for index, failure := range failures {
		if failure != nil {
			history.add(&attempt{index: index, failure: failure})
			uncompared = append(uncompared, endpoints[index].address)
		}
	}
	begun = slices.DeleteFunc(begun, func(o *opened) bool { return o == nil })
	if len(begun) == 0 {
		return nil
	}
	best := slices.MaxFunc(begun, func(a, b *opened) int { return slices.Compare(a.reach(), b.reach()) })
	for _, other := range begun {
		if other != best {
			_ = other.Close()
		}
	}
	piece := best.backup()
	piece.Freshness = cmp.Or(piece.GetFreshness(), &pb.Freshness{Stale: true, Reason: "it is from " + best.address})
	if piece.GetFreshness().GetStale() && len(uncompared) > 0 {
		piece.Freshness.Reason += "; it could not be compared with " + strings.Join(uncompared, ", ")
	}
	return best
}

// backup returns the first piece of a backup that has begun.
func (o *opened) backup() *pb.BackupResponse { return o.first.(*pb.BackupResponse) }

// reach orders backups by how much they hold, as Raft orders logs and then by their history. A fresh one holds all.
func (o *opened) reach() []uint64 {
	piece := o.backup()
	if f := piece.GetFreshness(); f != nil && !f.GetStale() {
		return []uint64{1}
	}
	reach := []uint64{0, piece.GetEra(), piece.GetLogTerm(), piece.GetLogIndex()}
	if piece.GetHistoryGap() == "" {
		return append(reach, 1)
	}
	return reach
}
