package state

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/corridor"
)

func TestLimitsAreSetReplacedAndRemovedOneByOne(t *testing.T) {
	s := New(DefaultLeast)
	s.SetVersion(Newest)
	set := func(seconds int, toHz float64, watts site.Watts) Result {
		result, _ := s.Apply(&Command{SetSwing: &SetSwing{Limits: []corridor.Limit{{Window: time.Duration(seconds) * time.Second, ToHz: toHz, Watts: watts}}}})
		return result
	}
	set(5, 0, 100)
	set(5, 1, 200)
	before := s.Clone()
	set(5, 0, 300)
	if !set(5, 0, 300).Duplicate || !set(7, 0, 0).Duplicate {
		t.Error("an order that changes nothing is no duplicate")
	}
	want := []corridor.Limit{{Window: 5 * time.Second, Watts: 300}, {Window: 5 * time.Second, ToHz: 1, Watts: 200}}
	if got := must(Decode(s.Encode())).Limits(); !slices.Equal(got, want) || before.Limits()[0].Watts != 100 {
		t.Errorf("a snapshot has %v, and an earlier clone %v", got, before.Limits())
	}
	set(5, 0, 0)
	for seconds := range corridor.MaxLimits - 1 {
		set(10+seconds, 0, 1)
	}
	if result := set(100, 0, 1); result.Refusal == nil || len(s.Limits()) != corridor.MaxLimits || s.Limits()[0] != want[1] {
		t.Errorf("one limit too many gave %+v, and left %v", result, s.Limits())
	}
}
