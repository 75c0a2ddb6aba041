package controller

import "time"

// verdictWithin is how soon a doubtful accelerator is either out of service or sound again, if its node is heard.
const verdictWithin = 3 * time.Second

// awaitsVerdict reports whether the preemptions that are planned must wait, because the accelerators or the watts that
// they would free may be about to return. A victim loses work, and the job that it makes room for only a moment.
// Doubts that never end, as on a node that fell silent, hold preemptions up for half of the time at most.
func (l *leader) awaitsVerdict(planned bool) bool {
	if !planned || l.state.Total().Doubtful == 0 {
		return false
	}
	if l.doubted == 0 || l.now.Sub(l.doubted) >= 2*verdictWithin {
		l.doubted = l.now
	}
	return l.now.Sub(l.doubted) < verdictWithin
}
