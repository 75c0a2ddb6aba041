package allocator

import (
	"maps"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

const (
	maxStrangers = 1 << 14
	// keepStrangers is how long the calls of a stranger are remembered, at the least.
	keepStrangers = time.Minute
)

// strangers has the last call of each node that the Host may not serve, such as one that is revoked. The call
// shows that the node is not powered off. The Host has no key to check it with, and so takes its id on trust.
type strangers struct {
	called map[site.NodeID]mono.Time
	swept  mono.Time
}

func (s *strangers) note(now mono.Time, id site.NodeID) {
	if s.called == nil {
		s.called = map[site.NodeID]mono.Time{}
	}
	if now.Sub(s.swept) >= keepStrangers {
		maps.DeleteFunc(s.called, func(_ site.NodeID, at mono.Time) bool { return at < s.swept })
		s.swept = now
	}
	if _, known := s.called[id]; known || len(s.called) < maxStrangers {
		s.called[id] = now
	}
}
