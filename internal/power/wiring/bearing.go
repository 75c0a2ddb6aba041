package wiring

import (
	"cmp"
	"maps"
	"slices"

	"splay/internal/base/site"
)

// mostBearings bounds what [Tree.Bearings] returns, and so the work of planning for one limit.
const mostBearings = 16

// Bearing is how much of each pool's load one limit carries in some case. The zero Bearing carries nothing.
type Bearing struct {
	// shifted has the pools whose weights differ from those in usual.
	usual, shifted map[int]weight
}

func (b Bearing) weight(pool int) weight {
	if w, differs := b.shifted[pool]; differs {
		return w
	}
	return b.usual[pool]
}

// Of returns what the limit carries of some watts that are drawn in some pools, of which at most one is its own.
func (b Bearing) Of(pools []int, watts site.Watts) (borne site.Watts) {
	for _, pool := range pools {
		borne += roundUp(b.weight(pool) * weight(watts))
	}
	return borne
}

// Sum returns what the limit carries, given the load of each of its pools.
func (b Bearing) Sum(load func(pool int) site.Watts) site.Watts {
	var sum weight
	for pool := range b.usual {
		sum += b.weight(pool) * weight(load(pool))
	}
	return roundUp(sum)
}

// covers reports whether the limit carries at least as much of every pool as it does in another case.
func (b Bearing) covers(other Bearing) bool {
	for _, differing := range [...]map[int]weight{b.shifted, other.shifted} {
		for pool := range differing {
			if b.weight(pool) < other.weight(pool) {
				return false
			}
		}
	}
	return true
}

// gain returns by how much the weights together are over the usual ones.
func (b Bearing) gain() (sum weight) {
	for pool, w := range b.shifted {
		sum += w - b.usual[pool]
	}
	return sum
}

// Present returns a limit's Bearing as things are.
func (t *Tree) Present(limit int) Bearing {
	b := Bearing{map[int]weight{}, map[int]weight{}}
	for _, at := range t.places[limit].own {
		b.usual[at], b.shifted[at] = t.Pools[at].sound, t.running(&t.Pools[at])
	}
	return b
}

// Bearings returns the cases in which a bound on a limit must hold: as things are, and after each stated loss. It leaves out
// any case that another covers. In place of too many it returns one that covers them all. A limit that is dark has only the present one.
func (t *Tree) Bearings(limit int) []Bearing {
	cases := []Bearing{t.Present(limit)}
	if t.Dark(limit) {
		return cases
	}
	usual := cases[0].usual
	heaviest, shifted := maps.Clone(usual), map[int]map[int]weight{}
	for _, at := range t.places[limit].own {
		for _, s := range t.Pools[at].after {
			if shifted[s.when] == nil {
				shifted[s.when] = map[int]weight{}
			}
			shifted[s.when][at] = s.weight
			heaviest[at] = max(heaviest[at], s.weight)
		}
	}
	for _, when := range slices.Sorted(maps.Keys(shifted)) {
		cases = append(cases, Bearing{usual, shifted[when]})
	}
	slices.SortStableFunc(cases, func(a, b Bearing) int { return cmp.Compare(b.gain(), a.gain()) })
	var worst []Bearing
	for _, next := range cases {
		if !slices.ContainsFunc(worst, func(kept Bearing) bool { return kept.covers(next) }) {
			worst = append(worst, next)
		}
		if len(worst) > mostBearings {
			return []Bearing{{usual, heaviest}}
		}
	}
	return worst
}

// Dark reports whether what is down leaves a limit on no live path. A standby that only has yet to be needed is not.
// It may still carry what is [Tree.Stranded].
func (t *Tree) Dark(limit int) bool {
	own := t.places[limit].own
	if len(t.Down) == 0 || slices.ContainsFunc(own, func(at int) bool { return t.present(&t.Pools[at]) > 0 }) {
		return false
	}
	return slices.Contains(t.Down, limit) || slices.ContainsFunc(own, func(at int) bool { return t.Pools[at].sound > 0 })
}

// Stranded reports whether what is down leaves an element no path. If it runs all the same, it is on its usual one.
func (t *Tree) Stranded(i int) bool { return t.places[i].stranded }

// running returns a pool's present weight, if the loads that have no path are still on their usual ones.
func (t *Tree) running(pool *Pool) weight {
	if pool.stranded {
		return pool.sound
	}
	return t.present(pool)
}

// Left reports whether a member has moved to another path, although its pool keeps its weight for others that are stranded.
func (t *Tree) Left(pool, member int) bool { return t.Pools[pool].stranded && !t.Stranded(member) }

// OtherIn returns the other load that is stated in a pool.
func (t *Tree) OtherIn(pool int) (watts site.Watts) {
	for _, i := range t.Pools[pool].Members {
		watts += t.Elements[i].Other
	}
	return watts
}

// Feeders returns the feeder of each of a limit's pools.
func (t *Tree) Feeders(limit int) (feeders []site.FeederID) {
	for _, at := range t.places[limit].own {
		feeders = append(feeders, t.Elements[t.Pools[at].Members[0]].Feeder)
	}
	return feeders
}
