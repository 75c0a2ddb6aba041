package state

import (
	"testing"

	"splay/internal/base/site"
	"splay/test/openbug"
)

// counted restores a backup of as many nodes as there are headcounts, and has each report its own.
func counted(t *testing.T, headcounts ...site.NodeID) *rig {
	r := newRig(t, len(headcounts))
	r = r.restored(r.now, 1)
	r.reportHeadcounts(headcounts...)
	return r
}

func (r *rig) reportHeadcounts(headcounts ...site.NodeID) {
	for i, headcount := range headcounts {
		spec := r.Node(site.NodeID(i + 1)).NodeSpec
		spec.Headcount = headcount
		r.ok(Command{Enrol: &spec})
	}
}

func TestARestoreNeedsAListUnlessTheNodesAccountForEveryMachine(t *testing.T) {
	for name, c := range map[string]struct {
		headcounts []site.NodeID
		callers    []Former
		needed     bool
	}{
		"no machine is newer":           {[]site.NodeID{3, 3}, nil, false},
		"one agent was down":            {[]site.NodeID{3, 0}, nil, false},
		"most agents were down":         {[]site.NodeID{4, 0, 0}, nil, true},
		"one node heard of a newer":     {[]site.NodeID{3, 4}, nil, true},
		"the newer one calls":           {[]site.NodeID{4, 4}, []Former{{Node: 3}}, false},
		"only a still newer one calls":  {[]site.NodeID{3, 3}, []Former{{Node: 4}}, true},
		"one of another restore calls":  {[]site.NodeID{MaxNodes + 3}, []Former{{Node: MaxNodes + 2}}, false},
		"one of another restore is not": {[]site.NodeID{MaxNodes + 3}, nil, true},
	} {
		if refusal := counted(t, c.headcounts...).Uncounted(c.callers); (refusal != nil) != c.needed {
			t.Errorf("%s: %v", name, refusal)
		}
	}
}

func TestABackupFromAHoldHidesNoNewerMachine(t *testing.T) {
	r := counted(t, 3)
	r = r.restored(r.now, 2)
	if r.reportHeadcounts(3); r.Uncounted(nil) == nil {
		t.Error("the machine that enrolled after the first backup is forgotten")
	}
}

// Node 2 enrolled while node 1 was cut off, and node 1 never heard the old cluster again.
func TestARestoreKnowsOfAMachineThatNoOtherHeardOf(t *testing.T) {
	openbug.Expect(t, "a silent newer node of which no witness has heard", counted(t, 2).Uncounted(nil) == nil, "no list is asked for")
}

// The search of limits found this with seed 1396.
func TestNoNewMachineEnrolsWhileARestoreMayLackOthers(t *testing.T) {
	r := counted(t, 3)
	id := r.ok(Command{Enrol: &NodeSpec{Name: "new", Hardware: hardware}}).Node
	if r.ok(Command{Enrol: &NodeSpec{Name: "new", Hardware: hardware}}); r.Covered(r.Node(id)) {
		t.Error("it is given a floor beside machines that the restore may lack")
	}
	if r.Lacks("new") != nil || r.Book().Floors() != 2*hardware.NodeFloor() {
		t.Error("it may be a forgotten machine, and is not counted")
	}
	if r.ok(Command{ConfirmCap: &ConfirmCap{Watts: r.Book().Ordered()}}); !r.Covered(r.Node(id)) {
		t.Error("it still waits after the confirmation")
	}
}
