package scenario

import (
	"time"

	"splay/internal/base/site"
)

// Rating returns the short-time rating of every cap in the scenario.
func (s *Scenario) Rating() site.Surge { return s.Site.Surge.Rating() }

// Rating returns the rating as the product has it. That of nil is none.
func (s *Surge) Rating() site.Surge {
	if s == nil {
		return site.Surge{}
	}
	return site.Surge{Ratio: s.Ratio, Duration: max(time.Duration(s.Seconds*float64(time.Second)), 1)}
}
