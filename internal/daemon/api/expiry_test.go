package api_test

import (
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/lab/sim"
)

// The site's time passes in the simulator, and the machine's own clock shows none of it.
func TestATokenExpiresByTheSiteClockAtEveryController(t *testing.T) {
	s := start(t)
	var now time.Time
	s.With(func(w *sim.World) {
		w.StepWallClock(1, -2*time.Hour)
		w.StepWallClock(2, 2*time.Hour)
		now = time.Unix(0, int64(w.SiteTime()))
	})
	issue := func(by site.ControllerID, ttl time.Duration) auth.Claims {
		request := &pb.CreateTokenRequest{Name: "ada", Role: "viewer", TtlS: ttl.Seconds()}
		return must(s.Cluster.Verify(must(s.Client(auth.Founder, by).CreateToken(t.Context(), request)).GetSecret()))
	}
	direct := func(ttl time.Duration) auth.Claims {
		claims := auth.NewClaims(auth.Operator, "recovery")
		claims.Expires = now.Add(ttl).Unix()
		return claims
	}
	brief := []auth.Claims{issue(2, 30*time.Second), direct(30 * time.Second)}
	long := []auth.Claims{issue(1, time.Hour), direct(time.Hour)}
	s.With(func(w *sim.World) { w.RunUntil(w.Now() + 32*time.Second) })
	time.Sleep(100 * time.Millisecond) // The simulator has jumped, and a server's last look at its controller lasts for 50 ms.
	for id := site.ControllerID(1); id <= 3; id++ {
		for i := range brief {
			refused(t, errOf(s.Client(brief[i], id).WhoAmI(t.Context(), &pb.WhoAmIRequest{})), connect.CodeUnauthenticated, "expired")
			if _, err := s.Client(long[i], id).WhoAmI(t.Context(), &pb.WhoAmIRequest{}); err != nil {
				t.Errorf("controller %d refuses a token that has an hour left: %v", id, err)
			}
		}
	}
}
