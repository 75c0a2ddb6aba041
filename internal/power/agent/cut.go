package agent

import (
	"time"

	"splay/internal/base/site"
)

// A lower limit is usually taken to hold once the card has had time to obey it, and a card that ignores it is found out
// by its readings a little later. A lower cap must not be said to be in force in between. So while one waits, the node
// is charged for every card that still reads over its ordered limit, as if that limit were still on its way down:
//
//	0 ms     the limit goes from 700 W to 400 W
//	230 ms   the guard stops charging 700 W, and with no cut waiting the node would hand the watts back
//	330 ms   a sound card reads 400 W, and the node hands them back
//	650 ms   a deaf one has read 700 W for too long, and is charged for that as its excess
//
// A recount ends only once what the nodes hold and overdraw fits its share, and so the cap waits too.
// A card that rests under its new limit shows nothing either way: see journal/cuts-wait-for-readings.md.

// oldestWitness is the age of the oldest readings that a cut waits for, since it must be in force within 2 s. NVML's mean is over 1 s.
const oldestWitness = 1200 * time.Millisecond

// unobeyed returns by how much the cards read over their ordered limits, or 0 unless a lower cap is waiting.
func (a *Agent) unobeyed() site.Watts {
	if !a.cutting || a.leased == 0 || a.hw.SensorLag+a.hw.SensorAverage > oldestWitness {
		return 0
	}
	var watts site.Watts
	for slot, limit := range a.order.Limits {
		if a.sensors.readsIdle || !a.burner.cards[slot].idle {
			watts += a.sensors.cards.Over(slot, limit)
		}
	}
	return watts
}

// charged returns the most that the cards are taken to cost above the node's floor.
func (a *Agent) charged() site.Watts {
	if over := a.unobeyed(); over > 0 {
		return max(a.status.Charged, a.ordered()+over)
	}
	return a.status.Charged
}
