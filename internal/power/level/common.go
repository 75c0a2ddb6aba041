package level

import (
	"iter"
	"slices"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// Common is what the levellers of feeders that pool their watts share. Their grants are to cover one level L,
//
//	Σ min(hold(L) − relief, most) = Σ own − reserveUse × the mean reserve
//
// where own is what a feeder's ledger has, and most adds the imports that its cap has room for. Each feeder
// then plans as if its share were what it holds at L, and its part of whatever is left. The zero Common has no feeder.
type Common struct {
	feeders []*Feeder
	planned mono.Time

	level float64
	// left is what the grants have beyond that level, as a part of the feeders' own watts.
	left float64
	// reserve and meanReserve are as in Feeder, for all of them.
	reserve     site.Watts
	meanReserve float64
	// market is of all their jobs, so that watts go to those that do the most with them on any feeder.
	market market
}

// stake is a feeder's part in a Common, as of its latest round.
type stake struct {
	in                *Common // nil unless the feeder pools its watts
	at                mono.Time
	hold              curve
	flow              [flowSlots]float64
	own, most, relief float64
}

func (s *stake) watts(level float64) float64 { return min(s.hold.watts(level)-s.relief, s.most) }

// share enters a feeder's round, and returns the share that it is to plan with.
func (c *Common) share(f *Feeder, own float64, mostImports site.Watts) float64 {
	hold, now := &f.survey.hold, f.planned
	f.stake = stake{c, now, total(&hold.local, &hold.striped), hold.flow, own, own + float64(mostImports), hold.relief}
	if !slices.Contains(c.feeders, f) {
		c.feeders, c.planned = append(c.feeders, f), now.Add(-replan)
	}
	if now.Sub(c.planned) >= replan {
		c.plan(now)
	}
	return min(f.stake.watts(c.level)+c.left*own+reserveUse*f.meanReserve, f.stake.most)
}

func (c *Common) plan(now mono.Time) {
	c.feeders = slices.DeleteFunc(c.feeders, func(f *Feeder) bool { return f.stake.in == nil || now.Sub(f.stake.at) > silence })
	var all holding
	var own float64
	for _, f := range c.feeders {
		own += f.stake.own
		past := int(now.Sub(f.stake.at) / replan)
		for slot := past; slot < flowSlots; slot++ {
			all.flow[slot-past] += f.stake.flow[slot]
		}
	}
	reserve := all.reserve()
	c.reserve = site.Watts(reserve)
	c.meanReserve += (reserve - c.meanReserve) * min(now.Sub(c.planned), silence).Seconds() / 2
	c.planned = now

	held := func(level float64) (watts float64) {
		for _, f := range c.feeders {
			watts += f.stake.watts(level)
		}
		return watts
	}
	granted := own - reserveUse*c.meanReserve
	c.level = highestWithin(granted, held)
	c.left = (granted - held(c.level)) / max(own, 1)
}

// unheld returns how much more the feeders' nodes may hold within the sum of their shares.
func (c *Common) unheld() (watts site.Watts) {
	for _, f := range c.feeders {
		watts += f.share - f.held
	}
	return watts
}

// spare returns what may be given to a node, and the part of it that is kept for jobs about to compute.
func (f *Feeder) spare(books *Books) (pool site.Watts, reserve *site.Watts) {
	f.share = books.Share
	if c := books.Common; c != nil && slices.Contains(c.feeders, f) {
		return min(books.Pool+books.Importable, c.unheld()), &c.reserve
	}
	f.stake.in = nil
	return min(books.Pool, books.Share-f.held), &f.reserve
}

// trader returns the market that the feeder's jobs are in.
func (f *Feeder) trader() *market {
	if f.stake.in != nil {
		return &f.stake.in.market
	}
	return &f.market
}

// holdMarket holds that market, unless another feeder has just done so.
func (f *Feeder) holdMarket(now mono.Time) {
	c := f.stake.in
	if c == nil {
		f.market.hold(now, membersOf(f), &f.offer)
		return
	}
	f.market.held = now
	clear(f.market.index) // Its shifts would be out of date if the feeder went back to it.
	if c.market.due(now) {
		c.market.drawBound = f.market.drawBound
		c.market.hold(now, membersOf(c.feeders...), &f.offer)
	}
}

func membersOf(feeders ...*Feeder) iter.Seq[*member] {
	return func(yield func(*member) bool) {
		for _, f := range feeders {
			for i := range f.nodes {
				if !yield(&f.nodes[i]) {
					return
				}
			}
		}
	}
}
