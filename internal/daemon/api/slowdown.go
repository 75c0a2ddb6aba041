package api

import (
	pb "splay/api/splayv1"
	"splay/internal/base/site"
)

func slowdownOf(s site.Slowdown) *pb.Slowdown {
	if s.Total() == 0 {
		return nil
	}
	return &pb.Slowdown{
		TotalS: s.Total().Seconds(), CapsS: s.Caps.Seconds(), SwingS: s.Swing.Seconds(),
		OffsetsS: s.Offsets.Seconds(), OutagesS: s.Outages.Seconds(), OtherS: s.Other.Seconds(),
	}
}
