package scenario

import (
	"time"

	"splay/internal/site"
)

// Rating returns the short-time rating of every cap in the scenario.
func (s *Scenario) Rating() site.Surge {
	surge := s.Site.Surge
	if surge == nil {
		return site.Surge{}
	}
	return site.Surge{Ratio: surge.Ratio, Duration: max(time.Duration(surge.Seconds*float64(time.Second)), 1)}
}
