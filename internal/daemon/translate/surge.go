package translate

import (
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
)

// SurgeMessage describes a rating, and returns nil for none.
func SurgeMessage(s site.Surge) *pb.Surge {
	if !s.Rated() {
		return nil
	}
	return &pb.Surge{Ratio: s.Ratio, Seconds: s.Duration.Seconds()}
}

// Surge is the inverse of [SurgeMessage].
func Surge(s *pb.Surge) site.Surge {
	return site.Surge{Ratio: s.GetRatio(), Duration: pb.Duration(s.GetSeconds()).Round(time.Microsecond)}
}
