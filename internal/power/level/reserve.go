package level

import (
	"cmp"

	"splay/internal/base/site"
)

// The reserve of a redundant supply is taken back at once when a source is lost or a report is late, and the sources
// could carry no ballast in its place. So a feeder uses only as much of it as its draw may fall by.

// reserveFall is the part of the feeder's budget that its use of the reserve may come to. The rest is for the jobs'
// wobble, and for the dip while the loans are handed back.
const reserveFall = 0.4

// usableReserve returns the part of the reserve that the nodes' slices are to have.
func (f *Feeder) usableReserve() float64 {
	if f.steering.Free {
		return 1
	}
	return min(reserveFall*cmp.Or(f.steering.Part, 1)*f.budget()/max(f.survey.reserve, 1), 1)
}

// reserve returns the most of it that is in any of the node's slices.
func (c *confinement) reserve() (most site.Watts) {
	for i, firm := range c.Firm {
		most = max(most, c.lendable[i]-firm)
	}
	return most
}

// ration gives the node's slices a part of their reserve.
func (c *confinement) ration(part float64) {
	c.Slices = append(c.Slices[:0], c.lendable...)
	for i, firm := range c.Firm {
		c.Slices[i] = firm + site.Watts(part*float64(c.lendable[i]-firm))
	}
}
