package remote

import (
	"fmt"

	pb "splay/api/splayv1"
	"splay/internal/daemon/translate"
)

// SurgeUsage describes a flag that [units.ParseSurge] reads.
const SurgeUsage = "the feed's short-time `rating` at this cap, such as 1.25x10s for 1.25 times the cap for 10 s"

func surgeInForce(ordered, inForce *pb.Surge) string {
	if translate.Surge(ordered) == translate.Surge(inForce) {
		return translate.Surge(ordered).String()
	}
	if translate.Surge(inForce).Within(translate.Surge(ordered)) {
		return fmt.Sprintf("%v, curtailed to %v", translate.Surge(ordered), translate.Surge(inForce))
	}
	return fmt.Sprintf("%v ordered, not yet in force; %v is", translate.Surge(ordered), translate.Surge(inForce))
}

// surgeInUse says how far the site leans on its rating, or returns "" if it has none.
func surgeInUse(site *pb.GetSiteResponse) string {
	m := site.GetTelemetry()
	return when(m != nil && site.GetSurgeInForce() != nil, "limits may exceed the grants by %s; the draw used %s of the rating in the last minute",
		watts(m.GetSurgeReliedW()), percent(m.GetSurgeUsed()))
}
