package state

import "testing"

// The backup's caps and wiring say nothing of what the nodes have been given since.
func TestWhatHurriesSealedNodesAfterARestore(t *testing.T) {
	for name, c := range map[string]struct {
		wiring  Command
		orders  []Command
		hurries bool
	}{
		"the same wiring":         {oneRack("r", 50_000), nil, false},
		"another wiring":          {oneRack("r", 15_000), nil, true},
		"a cap over the backup's": {oneRack("r", 50_000), []Command{{SetCap: &SetCap{Watts: 70_000}}}, true},
		"the backup's cap":        {oneRack("r", 50_000), []Command{{SetCap: &SetCap{Watts: 60_000}}}, true},
		"the release":             {oneRack("r", 50_000), []Command{{ConfirmCap: &ConfirmCap{Watts: 60_000}}, {ReleaseQueue: &ReleaseQueue{}}}, true},
		"ballast off":             {oneRack("r", 50_000), []Command{{SetSwing: &SetSwing{Ballast: new(false)}}}, true},
		"the confirmation":        {oneRack("r", 50_000), []Command{{ConfirmCap: &ConfirmCap{Watts: 60_000}}}, false},
	} {
		s := newWiredSite(t, 50_000)
		s.must(Command{SetCap: &SetCap{Watts: 60_000}})
		s.SkipAhead(1, 1)
		if refusal := s.RestoreWiring(1, c.wiring.SetWiring); refusal != nil {
			t.Fatal(refusal)
		}
		for _, order := range c.orders {
			s.must(order)
		}
		if hurried := !s.Book().Unhurried; hurried != c.hurries {
			t.Errorf("after %s, hurried is %v", name, hurried)
		}
	}
}

func TestMoreOtherLoadHurriesSealedNodesAfterARestore(t *testing.T) {
	s := newWiredSite(t, 20_000)
	s.must(meteredRack(2000))
	s.SkipAhead(1, 1)
	s.must(Command{Metered: []Metered{{Name: "r", Stated: 2000, Excess: 3000}}})
	if s.Book().Unhurried {
		t.Error("the nodes may take their time")
	}
}
