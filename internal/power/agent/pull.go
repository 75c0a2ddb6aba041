package agent

import (
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// Puller gets the images of tasks that have yet to be given to Ports.Run. No method blocks, or keeps the slice that it is given.
type Puller interface {
	// Prefetch is told all the assigned tasks, each time that they change.
	Prefetch(assigned []wire.Task)
	// Withholds reports whether a task that is marked for a pull still waits for that.
	Withholds(job site.JobID, attempt uint32) bool
}

// pulls hides the tasks that wait for their images from the rest of the agent. Their accelerators
// are then like any idle ones: they ask for no watts, and no corridor rises for them.
type pulls struct {
	puller   Puller
	withheld []wire.Task
}

// sift returns the assigned tasks that do not wait for an image.
func (p *pulls) sift(assigned []wire.Task) (ready []wire.Task) {
	if p.puller == nil {
		return assigned
	}
	p.puller.Prefetch(assigned)
	p.withheld = nil
	for _, t := range assigned {
		if t.Pull != wire.NoPull && p.puller.Withholds(t.Job, t.Attempt) {
			p.withheld = append(p.withheld, t)
		} else {
			ready = append(ready, t)
		}
	}
	return ready
}

// due reports whether a pull has failed, so that its task must now be run in order to end.
func (p *pulls) due() bool {
	return slices.ContainsFunc(p.withheld, func(t wire.Task) bool { return !p.puller.Withholds(t.Job, t.Attempt) })
}
