//go:build nvml

package nvml

import (
	"errors"
	"fmt"

	"splay/internal/base/site"
	"splay/internal/daemon/filler"
)

// underLimit is the most of a card's limit that the filler aims at. A job that is
// held at its limit then draws enough, and shares the card with no filler.
const underLimit = 0.9

// cudaDriver is the library that the filler loads.
var cudaDriver = filler.Driver

func (n *node) UseBallast(way Ballast) { n.way = way }

// LeastFollowsLimit is true, since both ways work the least draw out from the limit.
func (n *node) LeastFollowsLimit() bool { return true }

// SetLeast needs root for the power floor.
func (n *node) SetLeast(accelerator int, watts site.Watts) error {
	c, err := n.card(accelerator)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := n.holdLeast(accelerator, c, watts); err != nil {
		return fmt.Errorf("give accelerator %d a least draw of %v: %w", accelerator, watts, err)
	}
	return nil
}

func (n *node) holdLeast(accelerator int, c *card, least site.Watts) error {
	switch {
	case n.way == PowerFloor:
		// A call that the driver lacks would end the process.
		if err := n.library.Extensions().LookupSymbol("nvmlDevicePowerSmoothingSetState"); err != nil {
			return errors.New("the driver has no power smoothing")
		}
		return c.setPowerFloor(least)
	case n.way == Filler:
		if c.filler == nil {
			open := func() (filler.Kernel, error) { return filler.OpenCUDA(cudaDriver, c.UUID) }
			c.filler = filler.Start(open, c.watts, float64(c.Standard))
		}
		if least == 0 {
			return c.filler.Set(0)
		}
		limit, err := n.Limit(accelerator)
		return errors.Join(err, c.filler.Set(int64(min(float64(least), underLimit*float64(limit)))))
	case least > 0:
		return errors.New("splay calibrate has not shown that ballast works here")
	}
	return nil
}
