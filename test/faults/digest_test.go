package faults

import (
	"fmt"

	"splay/test/digests"
)

// noteDigest reports how a trial ended to tools/digests.
func (t *trial) noteDigest() {
	if !digests.Wanted() || t.World == nil {
		return
	}
	seed := fmt.Sprintf("seed %d: ", t.seed)
	for _, id := range t.Members() {
		if _, up := t.Status(id); up {
			digests.Note(seed+"state", id, t.Controller(id).Stale(0).State)
		}
	}
	for node := range t.scenario.Site.Nodes {
		digests.Note(seed+"energy", node, t.Plant.Node(node).Joules())
	}
	digests.Note(seed+"course", t.Now(), t.tally, t.meter.changes)
}
