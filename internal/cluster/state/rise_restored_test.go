package state

import "testing"

func TestNoFloorRisesPastALimitDuringARestore(t *testing.T) {
	for name, rise := range map[string]Command{"the shadow": intoShadow(), "a new node": {Enrol: wiredNode("n4", 2000)}} {
		t.Run(name, func(t *testing.T) {
			s := newWiredSite(t, 20_000)
			s.SkipAhead(1, 1)
			if refusal := s.RestoreWiring(1, oneRack("r", 20_000).SetWiring); refusal != nil {
				t.Fatal(refusal)
			}
			s.must(Command{RemoveNode: &RemoveNode{Node: s.NodeByName("n4").ID}})
			for _, node := range []string{"n1", "n2", "n3"} {
				s.must(Command{Enrol: wiredNode(node, 2000)})
			}
			s.must(lower(7000))
			s.refuses(rise, "is held to 7 kW")
			s.must(lower(0))
			s.must(rise)
		})
	}
}
