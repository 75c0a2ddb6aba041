package remote

import (
	"fmt"

	pb "splay/api/splayv1"
)

// worthNaming is the least part of the work that the status mentions. The estimates are no finer.
const worthNaming = 0.01

// forgoneFields says what else holds the jobs back, and what lifting it would gain.
func forgoneFields(t table, site *pb.GetSiteResponse) {
	if gain := site.GetTelemetry().GetRatingGain(); gain > worthNaming {
		t.field("With a rating", fmt.Sprintf("jobs would do about %.0f%% more work under --surge 1.1x10s, if the feed can carry that", 100*gain))
	}
	if cost := site.GetTelemetry().GetSwingCost(); cost > worthNaming {
		t.field("Cost of the swing budget", fmt.Sprintf("running jobs would do about %.0f%% more work without it", 100*cost))
	}
	if imposed := site.GetImposedLimits(); imposed != nil {
		t.field("Limited out of band", fmt.Sprintf("the BMC or another tool holds accelerators of %s to %s", imposed.GetLowestNode(), watts(imposed.GetLowestW()))+
			when(imposed.GetNodes() > 1, "; `splay nodes` names all %d such nodes", imposed.GetNodes()))
	}
}
