package api

import (
	"time"

	pb "splay/api/splayv1"
	"splay/internal/cluster/state"
)

func storedScripts(m *pb.Scripts) state.Scripts {
	span := func(seconds uint32) time.Duration {
		return min(time.Duration(seconds)*time.Second, state.LongestScript)
	}
	return state.Scripts{Prolog: span(m.GetPrologS()), Epilog: span(m.GetEpilogS())}
}

func scriptsOf(s state.Scripts) *pb.Scripts {
	if s == (state.Scripts{}) {
		return nil
	}
	return &pb.Scripts{PrologS: uint32(s.Prolog.Seconds()), EpilogS: uint32(s.Epilog.Seconds())}
}
