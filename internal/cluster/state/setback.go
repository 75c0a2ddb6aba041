package state

import (
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/curtail"
)

// When every controller has restarted, the site clock begins again from their wall clocks, which may be behind. If no [ClockStep]
// has allowed for that, as before format 5, a curtailment that
// was ordered or ended "in the future" shows that. Left alone, one that holds would be lifted until the clock had caught up,
// and one that has been ended would return. So it counts as ordered or ended now, and only the dates that it named stand:
//
//	14:00  "to 6 MW now, for an hour"     it holds until 15:00
//	14:10  the clock goes back to 13:30   it holds until 14:30, since nobody can tell how much of the hour has passed

// clockSlack is by how much the controllers' readings of the site clock may differ.
const clockSlack = time.Second

// postdated reports whether the curtailment was ordered after an instant, and whether it was ended after that.
func (c *Curtailment) postdated(at site.Time) (ordered, ended bool) {
	return c.Ordered.Sub(at) > clockSlack, c.EndedBy != "" && c.Course.Until.Sub(at) > clockSlack
}

// ClockWentBack reports whether any [Curb], even an empty one, would date some curtailment anew.
func (s *State) ClockWentBack(now site.Time) bool {
	return slices.ContainsFunc(s.head.Curtailments, func(c Curtailment) bool {
		ordered, ended := c.postdated(now)
		return ordered || ended
	})
}

func (s *State) redateCurtailments(at site.Time) {
	if !s.ClockWentBack(at) {
		return
	}
	s.head.Curtailments = slices.Clone(s.head.Curtailments)
	for i := range s.head.Curtailments {
		s.head.Curtailments[i].redate(at)
	}
}

func (c *Curtailment) redate(at site.Time) {
	ordered, ended := c.postdated(at)
	if ordered {
		step := at.Sub(c.Ordered)
		if c.Undated || c.Course.By == c.Ordered {
			c.Course.By = c.Course.By.Add(step)
		}
		if c.Undated && c.Course.Until != curtail.Forever {
			c.Course.Until = c.Course.Until.Add(step)
		}
		c.Ordered = at
	}
	if ended {
		c.Course.Until = at
	}
}
