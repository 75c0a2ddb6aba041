package sim

import (
	"fmt"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/lab/rig"
	"splay/internal/lab/scenario"
)

// Date returns the time of day at an instant of the run.
func Date(at time.Duration) site.Time { return epoch.Add(at) }

func (s stage) Curtail(e *scenario.Event) {
	s.clients.curtailments++
	s.Propose(state.Command{By: "utility", Curtail: &state.Curtail{
		Watts: site.Watts(e.CapW), Start: Date(scenario.Seconds(e.AtS)), Ramp: scenario.Seconds(e.RampS), For: scenario.Seconds(e.ForS),
		Key: fmt.Sprint("curtailment-", s.clients.curtailments),
	}}, func(state.Result) {})
}

// readMeter sends the leader the site meter's readings from now on. One that is lost is not sent again.
func (w *World) readMeter(meter *rig.SiteMeter) {
	w.At(w.now+meter.Every, func() { w.readMeter(meter) })
	if watts, reported := meter.Read(w.now); reported {
		Call(w, w.Leader(), patience, func(c *controller.Controller, now mono.Time, answer func(bool)) {
			answer(c.ReadMeter(now, watts, 0))
		}, func(bool, bool) {})
	}
}
