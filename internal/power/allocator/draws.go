package allocator

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// A heartbeat brings the last second of a node's draw. A sum of each node's latest would be a mean over that second, which hides a
// quick swing. So a standing site's feeders all tell the draw of one instant, which is drawLag ago.

const (
	drawLag = lease.Heartbeat + lease.Renewal
	// drawSlots is more than the renewals in drawLag.
	drawSlots = 16
)

// drawTally is a running sum of what a feeder's nodes draw.
type drawTally struct {
	// latest sums the latest draws of the nodes that are served.
	latest site.Watts
	// changes has what that sum changed by in each of the last renewals.
	changes [drawSlots]drawChange
	// cut is when a cut last waited.
	cut mono.Time
}

type drawChange struct {
	slot  int64
	watts site.Watts
}

func drawSlot(at mono.Time) int64 { return int64(at) / int64(lease.Renewal) }

// enter adds a change of a node's draw at an instant.
func (t *drawTally) enter(at mono.Time, watts site.Watts) {
	t.latest += watts
	slot := max(drawSlot(at), 0)
	change := &t.changes[slot%drawSlots]
	if change.slot < slot {
		*change = drawChange{slot: slot}
	}
	if change.slot == slot {
		change.watts += watts
	}
}

// at returns the sum as of an instant that is at most drawLag ago.
func (t *drawTally) at(then mono.Time) site.Watts {
	sum := t.latest
	for _, change := range t.changes {
		if change.slot > drawSlot(then) {
			sum -= change.watts
		}
	}
	return max(sum, 0)
}

// drawAge returns how old the draw is that the feeder tells.
func (f *feeder) drawAge() time.Duration {
	if f.heartbeat == 0 {
		return 0
	}
	return drawLag
}

// sinceCut returns the draw that the status is to show, given the one of drawLag ago. A cut is in force sooner than that, and a draw from
// before it would be called an excess. The nodes are all called for a cut, so their latest draws stand in meanwhile.
func (h *Host) sinceCut(now mono.Time, f *feeder, lagged site.Watts) site.Watts {
	if h.voucher.Book().CutWaits(f.id) {
		f.draws.cut = now
	}
	if f.draws.cut != 0 && now.Sub(f.draws.cut) < drawLag {
		return min(lagged, f.draws.latest)
	}
	return lagged
}

// tallyDraws enters the draws of a request from a node that was being served, and whose last draw was some watts.
func (n *node) tallyDraws(now mono.Time, was site.Watts, request *wire.Request) {
	draws := request.Draws[:min(len(request.Draws), wire.MostDraws)]
	for i, draw := range draws {
		confine(&draw, 0, n.mostDraw())
		ago := time.Duration(len(draws)-i)*lease.Renewal - lease.Renewal/2
		n.feeder.draws.enter(now.Add(-ago), draw-was)
		was = draw
	}
	n.feeder.draws.enter(now, n.draw-was)
}
