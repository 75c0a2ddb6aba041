//go:build nvml

package nvml

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/NVIDIA/go-nvml/pkg/nvml"

	"splay/internal/filler"
	"splay/internal/site"
)

const (
	// profile is the preset of power smoothing that splay writes over: the last.
	profile = nvml.POWER_SMOOTHING_MAX_NUM_PROFILES - 1
	// leastLifePercent is how much of the smoothing circuit's life is left unused.
	leastLifePercent = 10
	// underLimit is the most of a card's limit that the filler aims at. A job that is
	// held at its limit then draws enough, and shares the card with no filler.
	underLimit = 0.9
)

// cudaDriver is the library that the filler loads.
var cudaDriver = filler.Driver

// ballast is a card's least draw.
type ballast struct {
	least  site.Watts
	filler *filler.Filler
}

func (n *node) UseBallast(way Ballast) { n.way = way }

// SetLeast needs root for the power floor.
func (n *node) SetLeast(accelerator int, watts site.Watts) error {
	c, err := n.card(accelerator)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ballast.least = watts
	if err := n.holdLeast(accelerator, c); err != nil {
		return fmt.Errorf("give accelerator %d a least draw of %v: %w", accelerator, watts, err)
	}
	return nil
}

// followLimit sets the least draw again, since both ways depend on the limit.
func (n *node) followLimit(accelerator int, c *card) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ballast.least == 0 {
		return
	}
	if err := n.holdLeast(accelerator, c); err != nil {
		slog.Warn("cannot keep a least draw under a new limit", "accelerator", accelerator, "error", err)
	}
}

func (n *node) holdLeast(accelerator int, c *card) error {
	b := &c.ballast
	switch {
	case n.way == PowerFloor:
		// A call that the driver lacks would end the process.
		if err := n.library.Extensions().LookupSymbol("nvmlDevicePowerSmoothingSetState"); err != nil {
			return errors.New("the driver has no power smoothing")
		}
		return c.setPowerFloor(b.least)
	case n.way == Filler:
		if b.filler == nil {
			open := func() (filler.Kernel, error) { return filler.OpenCUDA(cudaDriver, c.UUID) }
			b.filler = filler.Start(open, c.watts, float64(c.Standard))
		}
		if b.least == 0 {
			return b.filler.Set(0)
		}
		limit, err := n.Limit(accelerator)
		return errors.Join(err, b.filler.Set(int64(min(float64(b.least), underLimit*float64(limit)))))
	case b.least > 0:
		return errors.New("splay calibrate has not shown that ballast works here")
	}
	return nil
}

// setPowerFloor uses Blackwell's power smoothing, whose floor is a percentage of
// the ceiling that the card applies.
func (c *card) setPowerFloor(watts site.Watts) error {
	if watts == 0 {
		return c.smooth(nvml.FEATURE_DISABLED)
	}
	var life, ceiling, least, most float64
	for id, into := range map[uint32]*float64{
		nvml.FI_PWR_SMOOTHING_HW_CIRCUITRY_PERCENT_LIFETIME_REMAINING: &life,
		nvml.FI_PWR_SMOOTHING_APPLIED_TMP_CEIL:                        &ceiling,
		nvml.FI_PWR_SMOOTHING_MIN_PERCENT_TMP_FLOOR_SETTING:           &least,
		nvml.FI_PWR_SMOOTHING_MAX_PERCENT_TMP_FLOOR_SETTING:           &most,
	} {
		var status nvml.Return
		if *into, status = c.field(id, nvml.POWER_SCOPE_GPU); status != nvml.SUCCESS {
			return fmt.Errorf("read its power smoothing: %w", status)
		}
	}
	if life < leastLifePercent {
		return errors.Join(fmt.Errorf("only %.0f%% of its power smoothing's lifetime is left", life), c.smooth(nvml.FEATURE_DISABLED))
	}
	floor := nvml.PowerSmoothingProfile{
		ProfileId: profile, ParamId: nvml.POWER_SMOOTHING_PROFILE_PARAM_PERCENT_TMP_FLOOR,
		Value: min(max(100*float64(watts)/ceiling, least), most),
	}
	floor.Version = nvml.STRUCT_VERSION(floor, 1)
	status := c.handle.PowerSmoothingUpdatePresetProfileParam(&floor)
	if status == nvml.SUCCESS {
		status = c.handle.PowerSmoothingActivatePresetProfile(&floor)
	}
	if status != nvml.SUCCESS {
		return fmt.Errorf("set its power floor: %w", status)
	}
	return c.smooth(nvml.FEATURE_ENABLED)
}

func (c *card) smooth(state nvml.EnableState) error {
	value := nvml.PowerSmoothingState{State: uint32(state)}
	value.Version = nvml.STRUCT_VERSION(value, 1)
	if status := c.handle.PowerSmoothingSetState(&value); status != nvml.SUCCESS {
		return fmt.Errorf("switch its power smoothing: %w", status)
	}
	return nil
}
