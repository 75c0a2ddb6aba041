package agent

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// idleAfter is how long after its last work has gone a node is taken to draw no more than [site.Hardware.NodeIdle].
const idleAfter = 5 * time.Second

// vacancy follows whether the node may lend its gap, which package lease describes.
type vacancy struct {
	occupied func() bool // as in Config
	worked   mono.Time   // when the node last had any work; 0 if it has had none
	// hasFloor says that the node may start a job or burn ballast.
	hasFloor bool
}

// followVacancy tells the holder whether the node needs its floor, and notes whether it has that.
func (a *Agent) followVacancy(now mono.Time) {
	v, gap := &a.vacancy, a.hw.Gap()
	if gap == 0 {
		v.hasFloor = true
		return
	}
	if len(a.assigned.Tasks)+len(a.tasks) > 0 || a.running == 0 && v.worked != 0 || v.occupied != nil && v.occupied() {
		v.worked = now
	}
	idle := a.running != 0 && (v.worked == 0 || now.Sub(v.worked) >= idleAfter)
	sound := a.status.Bad|a.sensors.disobedient == 0 && !a.status.Absent
	hasFloor := a.holder.HasFloor(now)
	// A sealed node's least draws must be there at once. Any other burns only on a floor that its server has chosen to give it.
	burns := a.sealed() || a.burner.shows(1<<a.hw.Accelerators-1) || hasFloor && a.offer.Least > 0
	var spare site.Watts
	if idle && sound && !burns {
		spare = gap
	}
	a.holder.Spare(spare)
	v.hasFloor = hasFloor && spare == 0
}

func newVacancy(now mono.Time, config *Config) vacancy {
	v := vacancy{occupied: config.Occupied}
	if config.Busy {
		v.worked = now
	}
	return v
}
