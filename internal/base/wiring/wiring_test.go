package wiring

import (
	"slices"
	"strings"
	"testing"

	"splay/internal/base/site"
)

func TestRangesAreReadAsPeopleWriteThem(t *testing.T) {
	for list, want := range map[string]string{
		"gpu7":                    "gpu7",
		"gpu[008-010]":            "gpu008 gpu009 gpu010",
		"gpu[8-10,12]":            "gpu8 gpu9 gpu10 gpu12",
		"gpu[1 - 2, 4].dc1":       "gpu1.dc1 gpu2.dc1 gpu4.dc1",
		"r[1-2]n[01-02]":          "r1n01 r1n02 r2n01 r2n02",
		"gpu{01..02}":             "gpu01 gpu02",
		"gpu[01:02]":              "gpu01 gpu02",
		"gpu[1–2]":                "gpu1 gpu2",
		"a,b[1-2], c\n d\u00a0e,": "a b1 b2 c d e",
	} {
		if got, err := Expand(list, 10); strings.Join(got, " ") != want || err != nil {
			t.Errorf("%q: got %q, %v", list, got, err)
		}
	}
	for list, want := range map[string]string{
		"gpu[3-1]": "backwards", "gpu[1-2": "brackets", "gpu1]": "brackets", "gpu[[1]]": "brackets", "gpu[a-c]": "not a number", "gpu[]": "not a number",
		"": "empty", "gpu[1-11]": "limit", "a[1-4]b[1-4]": "limit", "n[1-999999999]": "limit", "a\x00b": "control", strings.Repeat("n", 129): "128",
	} {
		if _, err := Expand(list, 10); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", list, err, want)
		}
	}
}

func TestANodeOnAnotherFeederIsAStrayUpToWhereTheTwoMeet(t *testing.T) {
	x, err := NewIndex(&Tree{Limits: []Limit{
		{Name: "feed", Depth: 1, Hard: 1},
		{Name: "row0", Depth: 2, Hard: 1, Feeder: new(site.FeederID(0))},
		{Name: "rack", Depth: 3, Hard: 1, Nodes: []string{"a"}},
		{Name: "row1", Depth: 2, Hard: 1, Feeder: new(site.FeederID(1))},
	}})
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		node   string
		feeder site.FeederID
		want   []string
	}{
		{"a", 0, []string{"rack", "row0", "feed"}},
		{"a", 1, []string{"stray in rack", "stray in row0", "row1", "feed"}},
		{"a", 2, []string{"stray in rack", "stray in row0", "stray in feed"}},
		{"unlisted", 1, []string{"row1", "feed"}},
		{"unlisted", 2, nil},
	} {
		var got []string
		for i, stray := range x.Above(c.node, c.feeder) {
			got = append(got, map[bool]string{true: "stray in "}[stray]+x.Limits[i].Name)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s on feeder %d: got %q", c.node, c.feeder, got)
		}
	}
}
