package state

import "splay/internal/power/lease"

// SetShareWeights is the leader's, and replaces [State.ShareWeights].
type SetShareWeights struct {
	Weights []lease.Part `cbor:"1,keyasint,omitempty" since:"3"`
}

// ShareWeights returns, by feeder, the part of its range that counts when a sealed site's cap is shared.
// A feeder that is not listed counts whole. They only guide the recounts, so the cap holds whatever they are.
// The caller must not change them.
func (s *State) ShareWeights() []lease.Part { return s.head.ShareWeights }
