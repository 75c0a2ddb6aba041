package wiring

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
)

// PoolID names a pool by its limit, its feeder and its weights. So it outlasts any change of the wiring that leaves those alone.
type PoolID uint64

// LimitID names a limit and some weights on it. The pools of different feeders that have the same one can give watts up for each other.
type LimitID uint64

// Pool is the loads on one feeder that weigh the same on a limit, whatever is lost.
type Pool struct {
	ID    PoolID
	Limit int
	// Across is the same for the pools of other feeders that weigh as much on the limit.
	Across LimitID
	// Members are the racks, and the limits that have some other load.
	Members []int

	sound weight
	after []shift // in the order of their cases
	// stranded says that what is down leaves some member no path. If that runs all the same, it is on its usual one.
	stranded bool
}

// shift is a pool's weight in a case where that differs from the sound one.
// The cases are the stated losses, and then what is down, unless that is one of them.
type shift struct {
	when   int
	weight weight
}

// Joined returns the pools that an element's own load is in, as indexes of Pools.
func (t *Tree) Joined(i int) []int { return t.places[i].joined }

// PoolsUnder returns the pools of a limit, as indexes of Pools.
func (t *Tree) PoolsUnder(limit int) []int { return t.places[limit].own }

// Beneath yields the members of those pools.
func (t *Tree) Beneath(limit int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, at := range t.PoolsUnder(limit) {
			for _, i := range t.Pools[at].Members {
				if !yield(i) {
					return
				}
			}
		}
	}
}

// pool puts each load in a pool of every limit above it that has a hard figure. A loss costs only the loads beneath it.
func (t *Tree) pool() *Error {
	cases := t.Losses
	if len(t.Down) > 0 && !slices.ContainsFunc(cases, func(loss []int) bool { return slices.Equal(loss, t.Down) }) {
		cases = append(slices.Clip(cases), t.Down)
	}
	sound, flows, labels, naming := t.flow(nil), make([]*flow, len(cases)), make([]uint64, len(cases)), map[int][]int{}
	for k, lost := range cases {
		flows[k], labels[k] = t.flow(lost), t.Digest(lost)
		for _, i := range lost {
			naming[i] = append(naming[i], k)
		}
	}
	known := map[PoolID]int{}
	for i := range t.Elements {
		if t.Elements[i].Nodes == 0 && t.Elements[i].Other == 0 {
			continue
		}
		var touching []int
		for _, limit := range t.Above(i) {
			touching = append(touching, naming[limit]...)
		}
		slices.Sort(touching)
		touching = slices.Compact(touching)
		if stated, _ := slices.BinarySearch(touching, len(t.Losses)); stated > MaxLosses {
			return t.blame(i, fmt.Errorf("more than %d of the losses to survive touch it", MaxLosses))
		}
		for _, pool := range t.poolsOf(i, sound, flows, touching) {
			pool.ID = PoolID(t.identify(&pool, uint64(t.Elements[i].Feeder), labels))
			pool.Across = LimitID(t.identify(&pool, 0, labels))
			t.join(i, pool, known)
		}
	}
	t.markStranded()
	return nil
}

func (t *Tree) markStranded() {
	if len(t.Down) == 0 {
		return
	}
	present := t.flow(t.Down)
	for i := range t.Elements {
		t.places[i].stranded = present.of(i) == nil
		for _, at := range t.Joined(i) {
			t.Pools[at].stranded = t.Pools[at].stranded || t.places[i].stranded
		}
	}
}

// poolsOf returns an element's weights on each limit above it that has a hard figure.
func (t *Tree) poolsOf(i int, sound *flow, flows []*flow, touching []int) []Pool {
	pools := make([]Pool, len(t.Above(i)))
	for at, w := range sound.of(i) {
		pools[at] = Pool{Limit: t.Above(i)[at], sound: w}
	}
	for _, k := range touching {
		weights := flows[k].of(i)
		if weights == nil {
			weights = make([]weight, len(pools))
		}
		for at, w := range weights {
			if w != pools[at].sound {
				pools[at].after = append(pools[at].after, shift{k, w})
			}
		}
	}
	return slices.DeleteFunc(pools, func(p Pool) bool { return t.Elements[p.Limit].Hard == 0 || p.sound == 0 && p.after == nil })
}

func (t *Tree) identify(pool *Pool, feeder uint64, labels []uint64) uint64 {
	key := append([]byte(t.Elements[pool.Limit].Name), 0)
	key = binary.AppendVarint(binary.AppendUvarint(key, feeder), pool.sound)
	for _, s := range pool.after {
		key = binary.AppendVarint(binary.AppendUvarint(key, labels[s.when]), s.weight)
	}
	return digest(key)
}

// join puts an element in a pool, which is added unless it is known.
func (t *Tree) join(i int, pool Pool, known map[PoolID]int) {
	at, exists := known[pool.ID]
	if !exists {
		at = len(t.Pools)
		known[pool.ID] = at
		t.Pools = append(t.Pools, pool)
		t.places[pool.Limit].own = append(t.places[pool.Limit].own, at)
	}
	t.Pools[at].Members = append(t.Pools[at].Members, i)
	t.places[i].joined = append(t.places[i].joined, at)
}

// Digest identifies some elements by their names, in whatever order the wiring lists them.
func (t *Tree) Digest(elements []int) (sum uint64) {
	for _, i := range elements {
		sum += digest([]byte(t.Elements[i].Name))
	}
	return sum
}

// Names returns those of some elements.
func (t *Tree) Names(elements []int) (names []string) {
	for _, i := range elements {
		names = append(names, t.Elements[i].Name)
	}
	return names
}

func digest(key []byte) uint64 {
	sum := sha256.Sum256(key)
	return binary.BigEndian.Uint64(sum[:])
}
