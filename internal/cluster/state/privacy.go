package state

// SetPrivacy turns [State.Private] on or off.
type SetPrivacy struct {
	On bool `cbor:"1,keyasint,omitempty"`
}

// Private reports whether a user sees the jobs and usage of their own projects only. A site is founded so from format 5 on.
func (s *State) Private() bool { return s.head.Private }
