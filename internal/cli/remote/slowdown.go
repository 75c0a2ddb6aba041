package remote

import (
	"strings"

	pb "splay/api/splayv1"
)

// leastShownS is the least loss that is worth a user's notice.
const leastShownS = 0.5

// slowdown says why power control has held a job back, or returns "" if that cost next to nothing.
// It gives no seconds, since one job's estimate can be over twice the truth.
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
	return "not measured; it was held back " + strings.Join(causes, ", ")
}
