package sim

import (
	"fmt"

	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
)

func (s stage) Rewire(next scenario.Rewiring) { s.users.Rewire(next) }

func (c *clients) Rewire(next scenario.Rewiring, kept func()) {
	w := c.world
	c.rewirings++
	tree, key := w.scenario.Tree(next.Moved, scenario.NodeName), fmt.Sprint("rewiring-", c.rewirings)
	command := state.Command{By: "operator", SetWiring: &state.SetWiring{Tree: tree, Key: key}}
	if next.Limit != "" {
		watts, surge := next.Order(&tree)
		command.SetWiring, command.SetCap = nil, &state.SetCap{Limit: next.Limit, Watts: watts, Surge: surge, Key: key}
	}
	var await func()
	await = func() {
		w.Read(func(view controller.View) {
			if view.State.WiringKept() {
				kept()
			} else {
				w.At(w.now+retryPause/2, await)
			}
		})
	}
	w.Propose(command, func(result state.Result) {
		if result.Refusal == nil {
			await()
		} else if w.err == nil {
			w.err = fmt.Errorf("%w: at %v: %w", ErrRefused, next.At, result.Refusal)
		}
	})
}
