package remote

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/test/openbug"
)

func TestASubmissionWithATimeOfDayCanBeRepeatedAfterThatTime(t *testing.T) {
	s := state.New(state.DefaultLeast)
	s.Apply(&state.Command{SetCap: &state.SetCap{Watts: 100_000}})
	s.Apply(&state.Command{Enrol: &state.NodeSpec{Name: "n1", Hardware: site.Hardware{Accelerators: 4, Floor: 500, Peak: 2000}}})
	submitAt := func(hour, minute int) *state.Refusal {
		now := time.Date(2027, 3, 1, hour, minute, 0, 0, time.UTC)
		begin, _, err := parseBegin("16:00", now)
		if err != nil {
			t.Fatal(err)
		}
		spec := state.Spec{User: "ada", Accelerators: 1, Shape: state.Even, Begin: site.Time(begin.UnixNano())}
		result, _ := s.Apply(&state.Command{At: site.Time(now.UnixNano()), Submit: &state.Submit{Spec: spec, Key: "nightly"}})
		return result.Refusal
	}
	if first, repeat := submitAt(15, 58), submitAt(15, 59); first != nil || repeat != nil {
		t.Fatal(first, repeat)
	}
	refusal := submitAt(16, 1)
	openbug.Expect(t, "a time of day becomes another date before the requests are compared", refusal != nil, "the repeat got %v", refusal)
}
