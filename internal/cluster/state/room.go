package state

import (
	"cmp"
	"maps"
	"slices"

	"splay/internal/base/site"
)

// Room is what the caps leave for another scheduler. It is only a reading: a [Reservation] keeps the watts.
type Room struct {
	// Powerable is how many accelerators may be in use at once, with all at the least level.
	Powerable int
	// Used is how many are in use. An adopted job keeps those of a pod that has ended, and they do not count.
	Used int
	// Spare is what the site's cap leaves once those are at the least level, and FeederSpare what each feeder's does, if it has one.
	Spare       site.Watts
	FeederSpare map[site.FeederID]site.Watts
}

// batch is a set of accelerators that are alike for the caps.
type batch struct {
	kind   batchKind
	each   site.Watts
	feeder site.FeederID
}

// batchKind is the order in which batches are given watts.
type batchKind int

const (
	inUse      batchKind = iota
	freeOthers           // on another scheduler's nodes
	freeOwn
)

// Room counts the accelerators in use first, and then the free ones. Those that need most come first,
// so the count holds for the site's cap whichever of them the other scheduler takes.
func (s *State) Room() Room {
	room, batches := Room{Spare: s.Spare(), FeederSpare: map[site.FeederID]site.Watts{}}, map[batch]int{}
	unusable := 0
	for node := range s.Nodes(0) {
		held, each, kind := node.Hardware.Accelerators-node.Free().Count(), s.LeastWatts(&node.Hardware), freeOwn
		used := held
		if node.Mode != site.Schedule {
			used, kind = 0, freeOthers
			for _, count := range s.Gangs(node) {
				used += count
			}
		}
		// Those that are out of service have their watts already. If a task has let go of some of its own, they may be these.
		failedHeld := (node.OutOfService &^ node.Free()).Count()
		failedInUse := max(failedHeld-(held-used), 0)
		failedIdle := node.OutOfService.Count() - failedInUse
		batches[batch{inUse, 0, node.Feeder}] += failedInUse
		batches[batch{inUse, each, node.Feeder}] += used - failedInUse
		batches[batch{kind, each, node.Feeder}] += node.Hardware.Accelerators - used - failedIdle
		unusable += failedIdle
		idle := site.Watts(held-failedHeld-(used-failedInUse)-(node.unadmitted()&^node.OutOfService).Count()) * each
		room.Used, room.Spare = room.Used+used, room.Spare+idle
		if s.head.Book.Feeders[node.Feeder].Cap != 0 {
			if _, begun := room.FeederSpare[node.Feeder]; !begun {
				room.FeederSpare[node.Feeder] = s.FeederSpare(node.Feeder)
			}
			room.FeederSpare[node.Feeder] += idle
		}
	}
	if room.Powerable = s.powered(batches); room.Powerable+unusable == s.total.Accelerators {
		room.Powerable = s.total.Accelerators // which says that the caps do not bind
	}
	return room
}

// Gangs returns how many accelerators each adopted job uses on a node.
func (s *State) Gangs(node *Node) map[string]int {
	gangs := map[string]int{}
	for _, task := range node.Assignment.Tasks {
		gang, slots := s.Job(task.Job).Gang, task.Slots
		if i := slices.IndexFunc(node.Work, func(w Work) bool { return w.Gang == gang }); i >= 0 && node.Work[i].Slots&^slots == 0 {
			slots = node.Work[i].Slots
		}
		gangs[gang] += slots.Count()
	}
	return gangs
}

// powered gives the batches their watts in order, and returns how many accelerators got them.
func (s *State) powered(batches map[batch]int) (count int) {
	empty := s.WhenEmpty(nil)
	left, feeders, spent := empty.Site+s.total.Saved, empty.Feeders, false
	for id := range feeders {
		feeders[id] += s.feeders[id].Saved
	}
	for _, l := range slices.SortedFunc(maps.Keys(batches), func(a, b batch) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(b.each, a.each), cmp.Compare(a.feeder, b.feeder))
	}) {
		n := batches[l]
		switch {
		case l.kind == inUse && l.each == 0:
		case spent:
			continue
		case l.each > 0:
			n = min(n, int(max(feeders[l.feeder], 0)/l.each))
			if most := int(max(left, 0) / l.each); most < n {
				n, spent = most, true
			}
		}
		count, left = count+n, left-site.Watts(n)*l.each
		feeders[l.feeder] -= site.Watts(n) * l.each
	}
	return count
}
