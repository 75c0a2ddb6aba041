package state

import (
	"splay/internal/base/site"
	"splay/internal/power/wiring"
)

// holdings has each listed node's [State.held], in order. One division sums them up several times, and reads the records only once.
type holdings struct {
	elements int
	nodes    []heldNode
}

type heldNode struct {
	node  site.NodeID
	rack  int
	watts site.Watts
}

func (s *State) holdings() holdings {
	h := holdings{len(s.wired.Elements), make([]heldNode, 0, s.total.Nodes)}
	for node := range s.Nodes(0) {
		if rack, listed := s.wired.element(node.Name); listed {
			h.nodes = append(h.nodes, heldNode{node.ID, rack, s.held(node)})
		}
	}
	return h
}

func (h holdings) fixed() wiring.Fixed { return h.with(nil, nil) }

// with sums them up, if each node may also draw some figure of its raise. The raises are in order.
func (h holdings) with(raises []Raise, figure func(Raise) site.Watts) wiring.Fixed {
	fixed := make(wiring.Fixed, h.elements)
	for _, held := range h.nodes {
		for len(raises) > 0 && raises[0].Node < held.node {
			raises = raises[1:]
		}
		if len(raises) > 0 && raises[0].Node == held.node {
			held.watts = max(held.watts, figure(raises[0]))
		}
		fixed.Add(held.rack, held.watts)
	}
	return fixed
}
