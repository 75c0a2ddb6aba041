package remote

import (
	"fmt"
	"strings"

	pb "splay/api/splayv1"
)

// leastShownS is the least loss that is worth a user's notice.
const leastShownS = 0.5

// slowdown says what power control has cost a job, or returns "" if that is next to nothing.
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
			causes = append(causes, seconds(cause.seconds)+" "+cause.what)
		}
	}
	if len(causes) == 0 {
		return ""
	}
	return fmt.Sprintf("about %s: %s", seconds(lost.GetTotalS()), strings.Join(causes, ", "))
}
