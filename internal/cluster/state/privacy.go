package state

import "strings"

// ProjectSetting is the field of an event's change whose values are the names of a job's projects.
const ProjectSetting = "project"

// SetPrivacy turns [State.Private] on or off.
type SetPrivacy struct {
	On bool `cbor:"1,keyasint,omitempty"`
}

// Private reports whether a user sees the jobs and usage of their own projects only. A site is founded so from format 5 on.
func (s *State) Private() bool { return s.head.Private }

// FailedForQuota reports whether a job's stored reason gives its user's quota. The applier's words are part of the format, so they stay.
func FailedForQuota(reason string) bool {
	return strings.HasPrefix(reason, "no longer fits: ") && strings.HasSuffix(reason, "`splay quota set`")
}
