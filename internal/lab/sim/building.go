package sim

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
)

// Building tells the controllers of every source's state, as the site's own system would.
type Building struct {
	world     *World
	favourite int // the member that answered last
}

// NewBuilding returns a Building that has yet to report.
func (w *World) NewBuilding() *Building { return &Building{world: w} }

// Report sends what the building sees now.
func (b *Building) Report(report *state.Sources) { b.send(report, b.world.now, controller.Stamp{}) }

// follow reports on the scenario's sources from now on.
func (b *Building) follow() {
	w := b.world
	w.At(w.now+w.scenario.Site.Sources.ReportEvery(), b.follow)
	b.Report(w.scenario.Report(w.now))
}

// send sends what was seen at an instant. It does so twice, first for a stamp to date it by.
func (b *Building) send(report *state.Sources, seen time.Duration, stamp controller.Stamp) {
	w, favourite, age := b.world, b.favourite, b.world.now-seen
	ask := func(c *controller.Controller, now mono.Time, answer func(*controller.Stamp)) {
		c.NoteSound(now, report, stamp, age)
		next := c.Stamp(now)
		c.Read(now, func(view controller.View, err error) {
			if err != nil {
				answer(nil)
				return
			}
			if news := c.Believed(report, stamp, age); controller.IsNews(view.State, news) {
				c.Propose(now, &state.Command{By: "building", Sources: news}, func(state.Result, error) {})
			}
			answer(&next)
		})
	}
	Call(w, w.control.members[favourite%len(w.control.members)], patience, ask, func(next *controller.Stamp, _ bool) {
		switch {
		case next == nil:
			b.favourite = max(b.favourite, favourite+1)
		case stamp == controller.Stamp{}:
			b.send(report, seen, *next)
		}
	})
}
