package reserve

import (
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// A scheduler spreads small members over nodes that a large one needs whole. Two members of 4 may land on two nodes
// of 8, and leave neither to a member of 8. So a gang whose members are on their way can cost others more than it has reserved.

// landsWithin is how long that lasts. Members that take longer lack something else, such as a volume, and may never land.
const landsWithin = 15 * time.Second

// A landing is the sizes of a gang's members, and when they were last given a place.
type landing struct {
	sizes []int
	since site.Time
}

// noteLanding takes a claim whose reservation is being planned.
func (r *round) noteLanding(claim *Claim) {
	l := r.landings[claim.Gang]
	if claim.PerNode > 0 && !claim.Started {
		l.sizes = append(claim.Members.falling(), claim.PerNode)
	}
	l.since = r.now
	r.landings[claim.Gang] = l
}

// expect notes the shares to which a gang's members are on their way.
func (r *round) expect(gang string, pending []state.Share) {
	if l := r.landings[gang]; len(pending) > 0 && len(l.sizes) > 0 && r.now.Sub(l.since).Abs() < landsWithin {
		r.survey.expected[gang] = pending
	} else {
		delete(r.survey.expected, gang)
	}
}

// spoilt returns how many more accelerators than they have reserved other gangs may cost this one, by the cell or else the pool of their shares.
func (o outlook) spoilt() (byCell division, byPool map[Pool]int) {
	byCell, byPool = make(division, len(o.survey.cells)), map[Pool]int{}
	own := max(o.claim.PerNode, 1)
	for gang, shares := range o.survey.expected {
		if gang == o.claim.Gang || o.empty {
			continue
		}
		for _, share := range shares {
			more := 0
			for _, size := range o.landings[gang].sizes {
				members, each := (share.Count+size-1)/size, (size+own-1)/own*own
				more = max(more, members*each-share.Count)
			}
			if c := o.survey.of[share.Node]; c != nil {
				byCell[c.index] += more
			} else {
				byPool[Pool{share.Feeder, share.Shadow}] += more
			}
		}
	}
	return byCell, byPool
}
