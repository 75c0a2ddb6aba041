package remote

import (
	"math"
	"strings"

	pb "splay/api/splayv1"
)

// leastShownS is the least loss that is worth a user's notice.
const leastShownS = 0.5

// slowdown says why power control has held a job back, or returns "" if that cost next to nothing.
// It gives a range and no single figure, since one job's estimate can be many times the truth.
func slowdown(lost *pb.Slowdown) string {
	var causes []string
	for _, cause := range []struct {
		seconds float64
		what    string
	}{
		{lost.GetCapsS(), "under the caps"},
		{lost.GetSwingS(), "to steady the site's draw"},
		{lost.GetOffsetsS(), "to keep out of step"},
		{lost.GetOutagesS(), "in outages"},
		{lost.GetOtherS(), "while its limits found their level"},
	} {
		if cause.seconds >= leastShownS {
			causes = append(causes, cause.what)
		}
	}
	if len(causes) == 0 {
		return ""
	}
	estimate := when(lost.MostS != nil, ", but likely %.0f to %.0f s", math.Floor(lost.GetLeastS()), math.Ceil(lost.GetMostS()))
	return "not measured" + estimate + "; it was held back " + strings.Join(causes, ", ")
}
