package policy

import (
	"cmp"
	"time"
)

// rule is called every period, and returns the limit for all of a domain's accelerators.
type rule func(*view) float64

// view is what a rule may know.
type view struct {
	now time.Duration
	*fleet
	capW float64
	// read returns the latest telemetry. A rule calls it every period, or never.
	read func() reading
}

func (v *view) highest() float64 { return float64(v.peak) }

// share returns the highest limit that keeps the cap whatever the jobs do.
func (v *view) share() float64 { return float64(v.afford(v.capW)) }

func (v *view) clamp(limit float64) float64 { return min(max(limit, float64(v.floor)), v.highest()) }

var rules = map[string]func() rule{
	"uncapped": func() rule { return (*view).highest },
	"static":   func() rule { return (*view).share },
	"reactive": reactive,
	"banded":   banded,
	"averaged": averaged,
}

// throttle is a limit that telemetry moves. It starts from the static share.
type throttle struct{ limit float64 }

// move changes the limit so as to add watts to the draw of those who compute.
func (t *throttle) move(v *view, watts, computing float64) float64 {
	t.limit = v.clamp(cmp.Or(t.limit, v.share()) + watts/max(computing, 1))
	return t.limit
}

// reactive sheds the lagged excess from whoever computes, every period, and gives
// back what the cap leaves in the same way.
func reactive() rule {
	const gain = 0.5 // the one that lets least through while telemetry is fresh
	var t throttle
	return func(v *view) float64 {
		r := v.read()
		return t.move(v, gain*(v.capW-r.drawW), r.computing)
	}
}

// banded polls slowly. Above the top band it cuts to the middle one, and below
// the bottom one it releases as far.
func banded() rule {
	const (
		poll                = 3 * time.Second
		top, middle, bottom = 0.99, 0.96, 0.93
	)
	var t throttle
	return func(v *view) float64 {
		r, watts := v.read(), 0.0
		if v.now > 0 && v.now%poll == 0 && (r.drawW > top*v.capW || r.drawW < bottom*v.capW) {
			watts = middle*v.capW - r.drawW
		}
		return t.move(v, watts, r.computing)
	}
}

// averaged steers the mean draw to a margin under the cap, too slowly to follow any job's rhythm.
func averaged() rule {
	const (
		mean, settle = 3 * time.Second, 12 * time.Second // critically damped
		margin       = 0.04                              // the least whole percent that kept a site of 3,000 jobs under its cap
	)
	var t throttle
	var drawW, computing float64
	return func(v *view) float64 {
		r := v.read()
		if v.now < time.Second {
			drawW, computing = (1-margin)*v.capW, v.accelerators
		}
		drawW += (r.drawW - drawW) * float64(period) / float64(mean)
		computing += (r.computing - computing) * float64(period) / float64(mean)
		return t.move(v, ((1-margin)*v.capW-drawW)*float64(period)/float64(settle), computing)
	}
}
