package sim

import (
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
)

// Visit runs a step in a controller's process at once, as its own API server would. It reports false if that is dead or held up.
func (w *World) Visit(id site.ControllerID, step func(mono.Time, *controller.Controller)) bool {
	m := w.control.machine(id)
	if w.Controller(id) == nil || m.paused+m.busy > 0 {
		return false
	}
	w.control.now = w.now
	m.life.do(func(l *life) { step(l.local(), l.controller) })
	return true
}
