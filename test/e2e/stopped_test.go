package e2e

import (
	"regexp"
	"strings"
	"testing"
)

var largeAllocation = regexp.MustCompile(`"allocation_w":\s*[6-9]\d{3}`)

// The cap has room for three floors of 4.8 kW, but the first two nodes are allotted nearly all that their own floors leave.
func TestStoppedIdleNodesLeaveRoomForANewcomer(t *testing.T) {
	s := newSingle(t)
	s.token("enrol", "enrol")
	s.run("cap set 20kW")
	ready := func(n int) func() bool {
		return func() bool { return strings.Count(s.run("nodes"), "ready") == n }
	}
	first, second := s.agent("first"), s.agent("second")
	s.eventually("two nodes are ready", ready(2))
	s.eventually("both have allocations", func() bool {
		return len(largeAllocation.FindAllString(s.run("grants -o json"), -1)) == 2
	})
	first.stop()
	second.stop()
	s.eventually("both are down", ready(0))

	s.agent("third")
	s.eventually("the newcomer is ready", ready(1))

	s.agent("first")
	s.agent("second")
	s.eventually("all three have allocations", func() bool {
		return len(largeAllocation.FindAllString(s.run("grants -o json"), -1)) == 3
	})
}
