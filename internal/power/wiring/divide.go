package wiring

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"splay/internal/base/site"
)

// Part is a fraction of a rack's NodePeak, in steps of 1/Whole.
type Part uint32

// Whole is the Part of a limit that its nodes cannot exceed.
const Whole Part = 1 << 20

// Of returns the Part of some watts, rounded down.
func (p Part) Of(peak site.Watts) site.Watts { return peak * site.Watts(p) / site.Watts(Whole) }

// Share is how one limit is divided among its nodes.
type Share struct {
	// Cap is its hard figure, unless that has been lowered. It is 0 if there is none.
	Cap site.Watts `cbor:"1,keyasint,omitempty" since:"3"`
	// Firm fits Cap after any stated loss. Sound, which is never lower, may be used while no source is lost.
	Firm  Part `cbor:"2,keyasint,omitempty" since:"3"`
	Sound Part `cbor:"3,keyasint,omitempty" since:"3"`
	// Least is the most that it may have to carry with no slices at all. The limit holds only if Cap has room for it.
	Least site.Watts `cbor:"4,keyasint,omitempty" since:"3"`
	// Aside is how much higher Firm would be if no node had a raised ceiling. Over says that such nodes may still take it past Cap.
	Aside Part `cbor:"475,keyasint,omitempty" since:"3"`
	Over  bool `cbor:"476,keyasint,omitempty" since:"3"`
}

// Fixed has, by element, what its nodes may draw whatever their slices are.
type Fixed [][]Draw

// Draw is what each of some nodes may draw.
type Draw struct {
	Watts site.Watts
	Nodes int
}

// Add enters one node of a rack.
func (f Fixed) Add(rack int, watts site.Watts) {
	// A rack has few kinds of node, and the search is bounded for one that has many.
	recent := f[rack][max(len(f[rack])-4, 0):]
	if i := slices.IndexFunc(recent, func(d Draw) bool { return d.Watts == watts }); i >= 0 {
		recent[i].Nodes++
		return
	}
	f[rack] = append(f[rack], Draw{watts, 1})
}

// Own returns the most that an element's own nodes and other load come to, if no node has more than a slice.
func (t *Tree) Own(i int, slice site.Watts, fixed Fixed) site.Watts {
	e := &t.Elements[i]
	watts := e.Other + site.Watts(e.Nodes)*slice
	for _, draw := range fixed[i] {
		watts += site.Watts(draw.Nodes) * max(draw.Watts-slice, 0)
	}
	return watts
}

// Scale weighs the limits of a Tree, one at a time. Its Fixed may change between calls.
type Scale struct {
	*Tree
	Fixed Fixed
	rises []weight // by case, in watts × all; all 0 between calls
}

// Scale returns one for a single goroutine.
func (t *Tree) Scale(fixed Fixed) *Scale { return &Scale{t, fixed, make([]weight, len(t.Losses)+1)} }

// burden is what a limit carries while all is sound, and in the worst case. That is -1 if none is worse.
type burden struct {
	sound, worst site.Watts
	when         int
}

func (s *Scale) weigh(limit int, part Part) burden {
	var sound, rise weight
	pools := s.places[limit].own
	for _, at := range pools {
		pool := &s.Pools[at]
		var watts site.Watts
		for _, i := range pool.Members {
			watts += s.Own(i, part.Of(s.Elements[i].NodePeak), s.Fixed)
		}
		sound += pool.sound * weight(watts)
		for _, shift := range pool.after {
			s.rises[shift.when] += (shift.weight - pool.sound) * weight(watts)
		}
	}
	when := -1
	for _, at := range pools {
		for _, shift := range s.Pools[at].after {
			if s.rises[shift.when] > rise {
				rise, when = s.rises[shift.when], shift.when
			}
			s.rises[shift.when] = 0
		}
	}
	return burden{roundUp(sound), roundUp(sound + rise), when}
}

func roundUp(weighted weight) site.Watts { return site.Watts((weighted + all - 1) / all) }

// highest returns the highest Part, from least on, with which a limit's burden fits.
func (s *Scale) highest(limit int, least Part, fits func(burden) bool) Part {
	if fits(s.weigh(limit, Whole)) {
		return Whole
	}
	return least + Part(sort.Search(int(Whole-least), func(above int) bool { return !fits(s.weigh(limit, least+Part(above)+1)) }))
}

// Lowering is what has been ordered of a limit. A figure that is 0 orders nothing.
type Lowering struct {
	// Cap stands for the hard figure, so the overload is a multiple of it.
	Cap site.Watts
	// Most is never to be passed, even in the overload after a loss.
	Most site.Watts
	// Dark says that the limit is down, so that no loss can move load onto it. It still has room for
	// what it carries while all is sound, since it may be live before or after it is reported down.
	Dark bool
}

// worst returns the most of a burden that the limit must have room for.
func (l Lowering) worst(b burden) site.Watts {
	if l.Dark {
		return b.sound
	}
	return b.worst
}

// under returns the cap of a limit that has a hard figure.
func (l Lowering) under(hard site.Watts) site.Watts {
	return min(cmp.Or(l.Cap, hard), cmp.Or(l.Most, hard), hard)
}

// Afford returns, by element, how much of the way from some draws to higher ones every limit above it has room for.
func (t *Tree) Afford(lowered map[int]Lowering, excess map[int]site.Watts, from, to Fixed) []Part {
	low, high := t.Scale(from), t.Scale(to)
	parts := slices.Repeat([]Part{Whole}, len(t.Elements))
	for limit := range t.Elements {
		own := low.Toward(high, limit, lowered[limit], excess[limit])
		for i := range t.Beneath(limit) {
			parts[i] = min(parts[i], own)
		}
	}
	return parts
}

// Toward returns how much of the way to higher draws one limit has room for.
// A burden is convex in the draws, so it is within the cap wherever the straight line between its ends is.
func (s *Scale) Toward(higher *Scale, limit int, lowered Lowering, excess site.Watts) Part {
	room := lowered.under(s.Elements[limit].Hard) - excess
	least, most := lowered.worst(s.weigh(limit, 0)), lowered.worst(higher.weigh(limit, 0))
	if most <= max(room, least) {
		return Whole
	}
	return Part(max(room-least, 0) * site.Watts(Whole) / (most - least))
}

// Divide returns each element's Share. lowered is by element, and so is
// excess, which is by how much a meter has shown the other load to be over what is stated.
func (t *Tree) Divide(lowered map[int]Lowering, excess map[int]site.Watts, fixed Fixed) []Share {
	s, shares := t.Scale(fixed), make([]Share, len(t.Elements))
	for i := range shares {
		shares[i] = s.Share(i, lowered[i], excess[i])
	}
	return shares
}

// Share returns one limit's. It depends on no other limit's, and only on what is fixed beneath this one.
func (s *Scale) Share(limit int, lowered Lowering, excess site.Watts) Share {
	e := &s.Elements[limit]
	share := Share{Cap: lowered.under(e.Hard), Least: lowered.worst(s.weigh(limit, 0)) + excess}
	share.Firm = s.highest(limit, 0, func(b burden) bool { return lowered.worst(b)+excess <= share.Cap })
	share.Sound = share.Firm
	if len(s.Down) == 0 && e.Overload.Rated() {
		// A loss may come during a surge.
		most := cmp.Or(lowered.Most, math.MaxInt64)
		overload := site.Watts(min(float64(float64(share.Cap)*e.Overload.Ratio), float64(most))/max(e.Surge.Ratio, 1)) - excess
		share.Sound = s.highest(limit, share.Firm, func(b burden) bool { return b.sound+excess <= share.Cap && b.worst <= overload })
	}
	return share
}

// Least returns the most that a limit may have to carry with no slices at all, as in its [Share].
func (t *Tree) Least(limit int, fixed Fixed) site.Watts { return t.Scale(fixed).weigh(limit, 0).worst }

// Heaviest returns the most that a limit may have to carry, with nothing lowered and after any stated loss.
func (t *Tree) Heaviest(limit int) site.Watts {
	e := &t.Elements[limit]
	overload := site.Watts(float64(e.Hard) * max(e.Overload.Ratio, 1))
	return min(t.Scale(make(Fixed, len(t.Elements))).weigh(limit, Whole).worst, overload)
}

// Redundant reports whether some stated loss moves load onto a limit.
func (t *Tree) Redundant(limit int) bool {
	return slices.ContainsFunc(t.places[limit].own, func(at int) bool {
		pool := &t.Pools[at]
		return slices.ContainsFunc(pool.after, func(s shift) bool { return s.weight > pool.sound })
	})
}

// Shortfall is a limit that cannot carry its nodes' floors and its other load.
type Shortfall struct {
	Limit int
	Load  site.Watts
	// Lost are the limits after whose loss that is so, if it is not so already.
	Lost []int
}

// Short returns the first limit whose hard figure has no room for what is fixed after a stated loss, or nil.
func (t *Tree) Short(fixed Fixed) *Shortfall {
	s := t.Scale(fixed)
	for i := range t.Elements {
		switch b, hard := s.weigh(i, 0), t.Elements[i].Hard; {
		case b.sound > hard:
			return &Shortfall{Limit: i, Load: b.sound}
		case b.worst > hard && b.when < len(t.Losses):
			return &Shortfall{i, b.worst, t.Losses[b.when]}
		}
	}
	return nil
}

// Slice is a node's part of one limit, floor included.
type Slice struct {
	Pool  PoolID     `wire:"1"`
	Firm  site.Watts `wire:"2"`
	Sound site.Watts `wire:"3"`
	// Across is as in [Pool]. An earlier release sends none.
	Across LimitID `wire:"1150"`
}

// Outlet is all that the limits above a rack mean for one of its nodes.
type Outlet struct {
	// Slices has one for each limit that its nodes could exceed. With none, nothing here binds.
	Slices []Slice `wire:"1"`
	// Surge is the lowest of those limits' ratings. One that has been lowered has none.
	Surge site.Surge `wire:"2"`
	// Suspect is what every one of those limits keeps for the node's bad accelerators, above its floor, however small its slice is.
	Suspect site.Watts `wire:"3"`
}

// Outlet returns a rack's.
func (t *Tree) Outlet(rack int, shares []Share) (o Outlet) {
	peak := t.Elements[rack].NodePeak
	for _, at := range t.liveFirst(t.Joined(rack)) {
		pool := &t.Pools[at]
		limit, share := &t.Elements[pool.Limit], &shares[pool.Limit]
		if share.Firm == Whole {
			continue
		}
		surge := limit.Surge
		if share.Cap < limit.Hard {
			surge = site.Surge{}
		}
		if o.Slices != nil {
			surge = surge.Min(o.Surge)
		}
		o.Slices, o.Surge = append(o.Slices, Slice{pool.ID, share.Firm.Of(peak), share.Sound.Of(peak), pool.Across}), surge
	}
	return o
}

// liveFirst puts the pools of limits that are dark last. Of limits that bind alike, the first is the one that is named as holding jobs back.
func (t *Tree) liveFirst(pools []int) []int {
	if len(t.Down) == 0 {
		return pools
	}
	var live, dark []int
	for _, at := range pools {
		if t.Dark(t.Pools[at].Limit) {
			dark = append(dark, at)
		} else {
			live = append(live, at)
		}
	}
	return append(live, dark...)
}

// Raised returns the Outlet with no slice under a ceiling.
func (o Outlet) Raised(ceiling site.Watts) Outlet {
	if ceiling == 0 {
		return o
	}
	o.Slices = slices.Clone(o.Slices)
	for i := range o.Slices {
		slice := &o.Slices[i]
		slice.Firm, slice.Sound = max(slice.Firm, ceiling), max(slice.Sound, ceiling)
	}
	return o
}

// EvenCeiling returns the firm ceiling that a rack would have if no node's were raised.
func (t *Tree) EvenCeiling(rack int, shares []Share) site.Watts {
	least := Whole
	for _, at := range t.Joined(rack) {
		share := &shares[t.Pools[at].Limit]
		least = min(least, share.Firm+share.Aside)
	}
	return least.Of(t.Elements[rack].NodePeak)
}

// Ceiling returns the least of a rack's firm slices, and the least of its sound ones. Neither is over its NodePeak.
func (t *Tree) Ceiling(rack int, shares []Share) (firm, sound site.Watts) {
	least := Share{Firm: Whole, Sound: Whole}
	for _, at := range t.Joined(rack) {
		share := &shares[t.Pools[at].Limit]
		least.Firm, least.Sound = min(least.Firm, share.Firm), min(least.Sound, share.Sound)
	}
	return least.Firm.Of(t.Elements[rack].NodePeak), least.Sound.Of(t.Elements[rack].NodePeak)
}

// longestReport bounds [Tree.ReportLasts], however long the overloads are.
const longestReport = time.Minute

// ReportLasts returns for how long the reserve may be used after every source was seen to be sound, or 0 if there is no reserve.
// That is half of the shortest overload. The other half is for the building to notice a loss.
func (t *Tree) ReportLasts(shares []Share) (lasts time.Duration) {
	for i, share := range shares {
		if share.Sound > share.Firm {
			lasts = min(cmp.Or(lasts, longestReport), t.Elements[i].Overload.Duration/2)
		}
	}
	return lasts
}

// Carried returns what each element carries while some are lost, given each one's own load. It also returns those that have no power.
func (t *Tree) Carried(lost []int, own func(i int) site.Watts) (carried []site.Watts, dark []int) {
	paths := t.Paths(lost)
	for i, weights := range paths.weights {
		if weights == nil {
			dark = append(dark, i)
		}
	}
	return paths.Carried(own), dark
}

// Paths is where each element's load goes while some limits are lost. To find that takes most of the time of [Tree.Carried].
type Paths struct {
	Tree *Tree
	// weights has each element's on each of [Tree.Above], or nil if it has no power.
	weights [][]weight
}

// Paths returns those with some limits lost.
func (t *Tree) Paths(lost []int) *Paths {
	f, paths := t.flow(lost), &Paths{Tree: t, weights: make([][]weight, len(t.Elements))}
	for i := range t.Elements {
		paths.weights[i] = f.of(i)
	}
	return paths
}

// Carried returns what each element carries, given each one's own load.
func (p *Paths) Carried(own func(i int) site.Watts) []site.Watts {
	sums := make([]weight, len(p.weights))
	for i, weights := range p.weights {
		watts, above := weight(own(i)), p.Tree.Above(i)
		for at, w := range weights {
			sums[above[at]] += w * watts
		}
	}
	carried := make([]site.Watts, len(sums))
	for i, sum := range sums {
		carried[i] = roundUp(sum)
	}
	return carried
}

// Borne returns how much of a pool's load its limit carries at present.
func (t *Tree) Borne(pool *Pool, watts site.Watts) site.Watts {
	return roundUp(t.present(pool) * weight(watts))
}

// Load returns what a limit that has a hard figure carries at present, given each element's own load.
func (t *Tree) Load(limit int, own func(i int) site.Watts) site.Watts {
	return t.Present(limit).Sum(func(pool int) (watts site.Watts) {
		for _, i := range t.Pools[pool].Members {
			if !t.Left(pool, i) {
				watts += own(i)
			}
		}
		return watts
	})
}

func (t *Tree) present(pool *Pool) weight {
	for _, s := range pool.after {
		if s.when == len(t.Losses) || slices.Equal(t.Losses[s.when], t.Down) {
			return s.weight
		}
	}
	return pool.sound
}

// Other returns all the other load that is stated to reach such a limit while all is sound.
func (t *Tree) Other(limit int) site.Watts {
	var sum weight
	for _, at := range t.places[limit].own {
		sum += t.Pools[at].sound * weight(t.OtherIn(at))
	}
	return roundUp(sum)
}
