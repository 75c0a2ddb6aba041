package api

import (
	pb "splay/api/splayv1"
	"splay/internal/base/site"
)

func slowdownOf(s site.Slowdown) *pb.Slowdown {
	if s.Total() == 0 {
		return nil
	}
	lost := &pb.Slowdown{
		TotalS: s.Total().Seconds(), CapsS: s.Caps.Seconds(), SwingS: s.Swing.Seconds(),
		OffsetsS: s.Offsets.Seconds(), OutagesS: s.Outages.Seconds(), OtherS: s.Other.Seconds(),
	}
	if s.Doubt > 0 {
		least, most := s.Range()
		lost.LeastS, lost.MostS = new(least.Seconds()), new(most.Seconds())
	}
	return lost
}
