package state

import (
	"testing"
	"time"

	"splay/test/openbug"
)

// A late rank goes by the latest count that the controllers have given it.
func TestALateRankKeepsItsGangsLimitAcrossARestart(t *testing.T) {
	r := newRig(t, 2)
	r.start(r.add(Spec{Accelerators: 16, TimeLimit: 10 * time.Minute}), 1, 2)
	r.ok(Command{Claim: &Claim{Node: 1, Job: 1, Attempt: 1, Nonce: 7}})
	r.now = r.now.Add(time.Minute)
	r.ok(Command{Skip: time.Minute})
	r.ok(Command{Claim: &Claim{Node: 2, Job: 1, Attempt: 1, Nonce: 8}})
	late := r.Job(1).CountedFrom().Sub(r.Node(1).Claims[0].At)
	openbug.Expect(t, "a late rank gets the time that the controllers skipped", late > 0, "its limit ends %v after the first rank's", late)
}
