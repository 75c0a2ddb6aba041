package consensus_test

import (
	"testing"
	"time"

	"splay/test/openbug"
)

// The nodes and the allocators go to the address that is listed.
func TestTheAddressOfALoneControllersCarriedDiskIsCommitted(t *testing.T) {
	c, old := addressed(t, 1)
	moved := c.addTwin(old)
	carry(old, moved)
	c.run(10 * time.Second)
	mustCommit(t, moved, time.Second)
	member, _ := moved.members.Find(moved.id)
	openbug.Expect(t, "a lone controller takes no word of a carry", member.Address != moved.address(), "it is at %s, and is listed at %s", moved.address(), member.Address)
}
