package main

import (
	"maps"
	"slices"
	"testing"
)

func TestADigestDependsOnEveryNoteAndNotOnTheirOrder(t *testing.T) {
	first := combine("aa commands\nbb commands\ncc seed 1: state\n")
	if reordered := combine("cc seed 1: state\nbb commands\naa commands\n"); !maps.Equal(first, reordered) {
		t.Errorf("%v became %v in another order", first, reordered)
	}
	for notes, want := range map[string][]string{
		"aa commands\nbb commands\ncc seed 1: state\n":              nil,
		"aa commands\nbd commands\ncc seed 1: state\n":              {"differs  commands"},
		"aa commands\nbb commands\nbb commands\ncc seed 1: state\n": {"differs  commands"},
		"aa commands\nbb commands\ncc seed 2: state\n":              {"gone     seed 1: state", "new      seed 2: state"},
	} {
		if got := differences(first, combine(notes)); !slices.Equal(got, want) {
			t.Errorf("for %q the differences are %q, not %q", notes, got, want)
		}
	}
}
