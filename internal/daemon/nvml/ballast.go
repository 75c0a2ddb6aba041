//go:build nvml

package nvml

import (
	"errors"
	"fmt"

	"splay/internal/base/device"
	"splay/internal/base/site"
	"splay/internal/daemon/filler"
)

// underLimit is the most of a card's limit that the filler aims at. A job that is
// held at its limit then draws enough, so the filler does not try its card.
const underLimit = 0.9

// cudaDriver is the library that the filler loads.
var cudaDriver = filler.Driver

func (n *node) UseBallast(way Ballast) { n.way = way }

// LeastFollowsLimit is true, since both ways work the least draw out from the limit.
func (n *node) LeastFollowsLimit() bool { return true }

// SetLeast needs root for the power floor.
func (n *node) SetLeast(accelerator int, watts site.Watts) (err error) {
	for unfinished := true; unfinished; {
		unfinished, err = n.StepLeast(accelerator, watts)
	}
	return err
}

var _ device.Stepwise = (*node)(nil)

func (n *node) StepLeast(accelerator int, watts site.Watts) (unfinished bool, err error) {
	c, err := n.card(accelerator)
	if err != nil {
		return false, err
	}
	switch {
	case n.way == PowerFloor && !n.hasSmoothing():
		err = errors.New("the driver has no power smoothing")
	case n.way == PowerFloor:
		c.mu.Lock()
		unfinished, err = c.stepPowerFloor(watts)
		c.mu.Unlock()
	case n.way == Filler:
		err = n.fillUnderLimit(accelerator, watts)
	case watts > 0:
		err = errors.New("splay calibrate has not shown that ballast works here")
	}
	if err != nil {
		return false, fmt.Errorf("give accelerator %d a least draw of %v: %w", accelerator, watts, err)
	}
	return unfinished, nil
}

func (n *node) FillIn(fill func(accelerator int, watts site.Watts) error) { n.fillIn = fill }

func (n *node) fillUnderLimit(accelerator int, least site.Watts) error {
	fill := n.fillIn
	if fill == nil {
		fill = n.Fill
	}
	if least == 0 {
		return fill(accelerator, 0)
	}
	limit, err := n.Limit(accelerator)
	return errors.Join(err, fill(accelerator, min(least, site.Watts(underLimit*float64(limit)))))
}

func (n *node) Fill(accelerator int, watts site.Watts) error {
	c, err := n.card(accelerator)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.filler == nil {
		c.filler = filler.Start(filler.CUDA{Library: cudaDriver, UUID: c.UUID}, c.watts, float64(c.Standard))
	}
	return c.filler.Set(int64(watts))
}
