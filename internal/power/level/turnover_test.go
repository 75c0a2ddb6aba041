package level

import (
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

func TestOnlyStartsAndEndsAreTurnover(t *testing.T) {
	hw := &site.Hardware{Peak: 2000}
	job := func(id site.JobID, draw site.Watts) Claim {
		return Claim{Job: id, Accelerators: 2, Undrawn: hw.Peak - draw}
	}
	var n newcomers
	before := []Claim{job(1, 1000), job(2, 1500)}
	for _, step := range []struct {
		what   string
		second int
		claims []Claim
		want   float64
	}{
		{"the order changes", 1, []Claim{job(2, 1500), job(1, 1000)}, 0},
		{"an old job falls quiet", 2, []Claim{job(2, 1500), job(1, 100)}, 0},
		{"an idle job takes the place of one", 3, []Claim{job(3, 0), job(1, 100)}, -3000},
		{"both rise", 4, []Claim{job(3, 700), job(1, 1000)}, 1400},
		{"the newcomer rises when it is old", 70, []Claim{job(3, 900), job(1, 1000)}, 0},
		{"it gives up its claim", 71, []Claim{{Job: 3}, job(1, 1000)}, -1800},
		{"it is gone", 72, []Claim{job(1, 1000)}, 0},
	} {
		if got := n.turnover(mono.Time(step.second)*mono.Time(time.Second), before, step.claims, hw); got != step.want {
			t.Errorf("%s: the turnover is %v W, want %v", step.what, got, step.want)
		}
		before = step.claims
	}
}
