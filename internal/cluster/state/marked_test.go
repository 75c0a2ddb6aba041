package state

import (
	"maps"
	"testing"

	"splay/internal/power/wiring"
)

func TestARaiseMarksOnlyTheRacksWhoseSlicesChange(t *testing.T) {
	s := newWiredSite(t, 20_000)
	s.must(Command{SetWiring: &Wiring{Racks: []Rack{
		{Name: "a", Nodes: "n[1-2]", NodePeak: 8000, Supply: wiring.Supply{Hard: 10_000}},
		{Name: "b", Nodes: "n[3-4]", NodePeak: 8000, Supply: wiring.Supply{Hard: 10_000}},
	}}})
	s.confirm()
	marks := func(what string, c Command) {
		t.Helper()
		if _, changes := s.Apply(&c); !changes.Slices || !maps.Equal(changes.Racks, map[int]bool{1: true}) {
			t.Errorf("%s marks the racks %v, where none stands for all", what, changes.Racks)
		}
	}
	for _, raises := range [][]Raise{{{Node: 3, Watts: 7000}}, nil} {
		marks("a change of the raises", Command{SetRaises: &SetRaises{Changed: s.Book().Wiring.Changed, Raises: raises}})
		marks("its confirmation", Command{Fit: &Fit{Changed: s.Book().Wiring.Changed}})
	}
}
