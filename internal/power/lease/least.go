package lease

import (
	"math"
	"slices"

	"splay/internal/base/site"
)

// Admission counts on all the watts under the site's cap. So each feeder is owed what its jobs need to
// compute at the least level, ahead of the idle feeders and of those whose jobs want more.

// leeway is how many times their need the jobs get before an idle feeder gets any, since levels and limits are rounded down.
const leeway = 1.05

// need returns the watts that the feeder's jobs were admitted on, as far as it can use them.
func (c *claim) need() site.Watts {
	if c.want < 0 {
		return min(c.least, c.limit)
	}
	return min(c.least, c.limit, site.Watts(c.want))
}

// idle reports whether the feeder's only case for a share is leastClaim.
func (c *claim) idle() bool { return c.least == 0 && c.floors > 0 && c.want < leastClaim*c.floors }

// divideAboveLeast is divide, except that a feeder which would get less than it is owed gets that, and the others divide the rest.
func divideAboveLeast(total site.Watts, claims []claim) []site.Watts {
	var needed site.Watts
	for i := range claims {
		needed += claims[i].need()
	}
	if needed == 0 {
		return divide(total, claims)
	}
	claims = limitIdle(max(total-site.Watts(math.Ceil(leeway*float64(needed))), 0), claims)
	dues, paid := owed(min(float64(total)/float64(needed), 1), claims), make([]site.Watts, len(claims))
	for {
		shares, before := divide(total, claims), total
		for i, due := range dues {
			if paid[i] == 0 && shares[i] < due {
				paid[i], claims[i], total = due, claim{}, total-due
			}
		}
		if total == before {
			for i := range shares {
				shares[i] += paid[i]
			}
			return shares
		}
	}
}

// limitIdle returns a copy of the claims in which the idle feeders together can get no more than spare.
func limitIdle(spare site.Watts, claims []claim) []claim {
	var floors float64
	for i := range claims {
		if claims[i].idle() {
			floors += claims[i].floors
		}
	}
	claims = slices.Clone(claims)
	for i := range claims {
		if c := &claims[i]; c.idle() {
			c.limit = min(c.limit, site.Watts(float64(spare)*c.floors/floors))
		}
	}
	return claims
}

// owed returns what each feeder is owed if the cap covers this part of their needs. That is
//
//	part × need − want × (the highest favour − favour)
//
// so a job still gives way to a higher power priority on another feeder, as it would on its own.
func owed(part float64, claims []claim) []site.Watts {
	dues, highest := make([]site.Watts, len(claims)), math.Inf(-1)
	for i := range claims {
		if claims[i].need() > 0 {
			highest = max(highest, claims[i].favour)
		}
	}
	for i := range claims {
		if c := &claims[i]; c.need() > 0 {
			dues[i] = site.Watts(max(part*float64(c.need())-max(c.want, float64(c.need()))*(highest-c.favour), 0))
		}
	}
	return dues
}
