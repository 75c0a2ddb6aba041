package api_test

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
)

func TestTheLeaderReportsEverySeriesOfTheGrafanaDashboard(t *testing.T) {
	s := start(t)
	must(s.Client(auth.Founder).SetSwing(t.Context(), &pb.SetSwingRequest{Limits: []*pb.GridLimit{{WindowS: 5, LimitW: 60_000}}}))
	token := s.Cluster.Sign(auth.NewClaims(auth.Viewer, "prometheus"))
	charted := regexp.MustCompile(`splay_\w+`).FindAllString(string(must(os.ReadFile("../../../monitoring/grafana.json"))), -1)
	if len(charted) == 0 {
		t.Fatal("the dashboard charts nothing")
	}
	defer func() { t.Log("not reported:", charted) }()
	eventually(t, "every series is reported", func() bool {
		_, text := fetch(t, s, s.Leader(), token, "/metrics", "")
		charted = slices.DeleteFunc(charted, func(name string) bool {
			return strings.Contains(text, "\n"+name+" ") || strings.Contains(text, "\n"+name+"{")
		})
		return len(charted) == 0
	})
}
