package guard_test

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/guard"
	"splay/internal/power/lease"
)

// leftALine returns a sealed node at 1,500 W whose last order has a Line to 1,100 W, from 10 s to 50 s.
func leftALine(standing site.Watts) (*rig, guard.Line) {
	hw := hardware(1)
	hw.Ballast = true
	r := floored(hw)
	line := guard.Line{From: r.now.Add(10 * time.Second), By: r.now.Add(50 * time.Second), Ends: []site.Watts{1100}}
	r.guard.Order(r.now, &guard.Order{
		Seq: r.seq + 1, Limits: []site.Watts{1500}, Least: []site.Watts{1400}, Standing: []site.Watts{standing}, Sealed: true,
		Budget: 900, Expiry: r.now.Add(500 * ms), Fallback: lease.Fallback{Kept: 900, Allocation: 900},
		Fade: guard.Fade{Widths: []site.Watts{100}}, Lines: []guard.Line{line},
	})
	r.run(time.Second)
	return r, line
}

func TestAGuardWithNoAgentFollowsALineAndSoDoesTheNext(t *testing.T) {
	for _, replacedAt := range []int{-1, 50, 300} {
		r, line := leftALine(1500)
		stored := r.guard.Legacy()
		for tenth := range 600 {
			if tenth == replacedAt {
				r.guard = guard.Resume(r.now, r.hw, r, stored)
			}
			r.run(100 * ms)
			left := min(max(line.By.Sub(r.now).Seconds()/40, 0), 1)
			want := 1100 + site.Watts(400*left)
			limit := r.cards[0].asked
			if limit > want || limit < want-4 {
				t.Fatalf("%v before the Line's end the limit is %v, and the Line is at %v", line.By.Sub(r.now), limit, want)
			}
			if next := stored.Inheritance(r.now, &r.hw); next.Limits[0] != limit || next.Leasts[0] != min(limit, 1400) {
				t.Fatalf("the limit is %v, and a new agent would go on from %+v", limit, next)
			}
		}
	}
}

// An agent leaves low standing limits beside a deaf card, or where the site has limits of its own.
func TestALineRaisesNoLimit(t *testing.T) {
	r, _ := leftALine(800)
	for range 60 {
		if limit := r.cards[0].asked; limit != 800 {
			t.Fatalf("the limit is %v", limit)
		}
		r.run(time.Second)
	}
}
