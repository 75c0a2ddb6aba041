package remote

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"splay/internal/api/pb"
	"splay/internal/site"
)

// SurgeUsage describes a flag that [ParseSurge] reads.
const SurgeUsage = "the feed's short-time `rating` at this cap, such as 1.25x10s for 1.25 times the cap for 10 s"

var surgeForm = regexp.MustCompile(`(?i)^(\d+(?:\.\d+)?) ?[x×] ?(?:for )?(.+)$`)

// ParseSurge reads 1.25x10s, "1.25× for 10s" or none.
func ParseSurge(text string) (site.Surge, error) {
	if text = strings.TrimSpace(text); text == "none" {
		return site.Surge{}, nil
	}
	if parts := surgeForm.FindStringSubmatch(text); parts != nil {
		ratio, _ := strconv.ParseFloat(parts[1], 64) // one that is too large is infinite, which Check refuses
		if span, err := parseSpan(parts[2]); err == nil && ratio > 0 {
			surge := site.Surge{Ratio: ratio, Duration: span}
			return surge, surge.Check()
		}
	}
	return site.Surge{}, fmt.Errorf("%q is not a rating: write a ratio and a time, as in 1.25x10s, or none", text)
}

func surgeInForce(ordered, inForce *pb.Surge) string {
	if ordered.Site() == inForce.Site() {
		return ordered.Site().String()
	}
	return fmt.Sprintf("%v ordered, not yet in force; %v is", ordered.Site(), inForce.Site())
}

// surgeInUse says how far the site leans on its rating, or returns "" if it has none.
func surgeInUse(site *pb.GetSiteResponse) string {
	m := site.GetTelemetry()
	return when(m != nil && site.GetSurgeInForce() != nil, "limits may exceed the grants by %s; the draw used %s of the rating in the last minute",
		watts(m.GetSurgeReliedW()), percent(m.GetSurgeUsed()))
}
