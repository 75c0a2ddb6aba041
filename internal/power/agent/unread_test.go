package agent_test

import (
	"math"
	"testing"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/site"
	"splay/internal/power/agent"
)

// failing is a spare whose sensors can all fail.
type failing struct {
	*spare
	failed bool
}

func (f *failing) Read(accelerator int) device.Reading {
	if f.failed {
		return device.Reading{Watts: math.NaN()}
	}
	return f.spare.Read(accelerator)
}

func TestARequestSaysWhatPartOfItsDrawNoSensorGave(t *testing.T) {
	f := &failing{spare: newSpare(400)}
	f.agent = agent.New(f.now, agent.Config{
		Node: 1, Controllers: []site.ControllerID{1}, Boot: 1, ReadsIdle: true, Hardware: site.Hardware{Accelerators: 3, Peak: 2000, Floor: 600, Idle: 300},
	}, f)
	f.run(3 * time.Second)
	if f.request.Unread != 0 || f.request.Assumed != 0 {
		t.Errorf("%d sound accelerators are unread", f.request.Unread)
	}
	f.failed = true
	f.run(time.Second)
	if r := f.request; r.Unread != 3 || r.Assumed < 1500 || math.Abs(float64(r.Draw-r.Assumed)) > 2 {
		t.Errorf("%d of 3 are unread, and %v of %v is assumed", r.Unread, r.Assumed, r.Draw)
	}
}
