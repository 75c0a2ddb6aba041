package state

import (
	"testing"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

func TestJobsThatMeetOnOneNodeHavePortsOfTheirOwn(t *testing.T) {
	r := newRig(t, 1)
	ports := map[uint16]bool{}
	for slot := range 8 {
		id := r.add(Spec{Accelerators: 1})
		if wire.MasterPort(id, 1) != wire.MasterPort(1, 1) {
			t.Fatalf("job %d would not have met the first", id)
		}
		r.ok(Command{Starts: []Start{{Job: id, Attempt: 1, Placement: []Piece{{Node: 1, Slots: site.Slots(1) << slot}}}}})
		ports[r.Job(id).MasterPort()] = true
		r.head.LastJob += 12_000 - 1
	}
	if len(ports) != 8 || r.Job(1).Port != 0 {
		t.Errorf("eight jobs have the ports %v", ports)
	}
}
