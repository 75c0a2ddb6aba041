package guard

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/corridor"
)

// Fade is how a sealed node's ballast goes out once its agent has gone or frozen: see descent.go in package corridor. In any stretch of Window,
// the least draws of the accelerators that have no job fall together by no more than Spare and their own Widths. The zero Fade keeps them.
type Fade struct {
	Window time.Duration
	Spare  site.Watts
	Widths []site.Watts // by accelerator
}

// fadeEvery is the time between two steps.
const fadeEvery = 3 * time.Second

// fading is the guard's progress with the latest order's Fade.
type fading struct {
	Fade
	// due is when the next step is, or 0 while there is an agent. credit is the fall that is allowed and not yet taken.
	due    mono.Time
	credit float64
	// lapsed says that the agent may only be frozen, and fell that a step has been taken.
	lapsed, fell bool
}

// Orphan records that the agent has gone, until the next order.
func (g *Guard) Orphan(now mono.Time) {
	g.fading.lapsed = false
	if g.sealed && len(g.fading.Widths) == len(g.cards) {
		g.fading.due = now.Add(fadeEvery)
	}
	for i := range g.cards {
		g.cards[i].vacant = 0
	}
}

// lapse is Orphan for an agent whose order has run out. If that resumes, it is told of the fall as of a [Stale] order.
func (g *Guard) lapse(now mono.Time) {
	if g.fading.due == 0 {
		g.Orphan(now)
		g.fading.lapsed = true
	}
}

func (f *fading) take(fade *Fade) {
	*f = fading{Fade: Fade{fade.Window, fade.Spare, append(f.Widths[:0], fade.Widths...)}}
}

// fade takes a step if one is due, and reports whether any card is to change.
func (g *Guard) fade(now mono.Time) (changed bool) {
	f := &g.fading
	if f.due == 0 || now < f.due {
		return false
	}
	f.due = now.Add(fadeEvery)
	burns := slices.ContainsFunc(g.cards, func(c card) bool { return c.wantLeast > 0 })
	allowed := f.Spare
	var burning []*card
	for i := range g.cards {
		c := &g.cards[i]
		c.looks = burns
		if c.vacant == 0 || now.Sub(c.vacant) < max(f.Window, corridor.FadeAfter) {
			continue
		}
		allowed += f.Widths[i]
		if c.wantLeast > 0 {
			burning = append(burning, c)
		}
	}
	if len(burning) == 0 {
		return false
	}
	f.credit += float64(allowed) * fadeEvery.Seconds() / (f.Window + fadeEvery).Seconds()
	each := site.Watts(f.credit) / site.Watts(len(burning))
	f.credit -= float64(each * site.Watts(len(burning)))
	f.fell = true
	for _, c := range burning {
		c.wantLeast = min(c.wantLeast, c.want) - each
		// The limit follows, or work that another scheduler started here would bring the whole fall back at once.
		c.want = max(c.wantLeast, g.hw.Floor)
		c.standing = min(c.standing, c.want)
		if c.wantLeast <= g.hw.Idle {
			c.wantLeast = 0
		}
	}
	return true
}

// looked takes the answer of a call that asked whether the card has a job.
func (c *card) looked(now mono.Time, vacant bool) {
	c.looks = false
	if !vacant {
		c.vacant = 0
	} else if c.vacant == 0 {
		c.vacant = now
	}
}
