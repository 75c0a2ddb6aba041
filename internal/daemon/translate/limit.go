package translate

import (
	pb "splay/api/splayv1"
	"splay/internal/power/corridor"
)

// LimitMessage returns a grid's limit as the API has it.
func LimitMessage(limit corridor.Limit) *pb.GridLimit {
	return &pb.GridLimit{WindowS: limit.Window.Seconds(), FromHz: limit.FromHz, ToHz: limit.ToHz, LimitW: float64(limit.Watts)}
}
