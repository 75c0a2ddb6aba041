package admit

import (
	"math"

	"github.com/tidwall/btree"

	"splay/internal/site"
)

type user struct {
	name        string
	held, quota int // accelerators
	// recent is the mean of held up to the time at, each instant weighted by 2^(−age/useHalfLife).
	recent float64
	at     site.Time

	jobs, byAge *btree.BTreeG[entry]
	// turn and elder are as they stand in the queue's trees of those names.
	turn  turn
	elder entry

	// avoid holds the nodes on which several of the user's jobs have failed, and until when.
	avoid map[site.NodeID]site.Time
}

// use orders the users within a priority: the least goes first.
func (u *user) use() float64 { return float64(u.held) + u.recent }

func (u *user) affords(accelerators int) bool { return u.held+accelerators <= u.quota }

// charge adds to held from a given time on. Charges may come in any order.
func (u *user) charge(accelerators int, at site.Time) {
	weight := math.Exp2(-at.Sub(u.at).Abs().Seconds() / useHalfLife.Seconds())
	if at > u.at {
		u.recent, u.at = weight*u.recent+(1-weight)*float64(u.held), at
	} else {
		u.recent += (1 - weight) * float64(accelerators)
	}
	u.held += accelerators
}
