//go:build nvml

package nvml

import (
	"errors"
	"fmt"

	"github.com/NVIDIA/go-nvml/pkg/nvml"

	"splay/internal/base/site"
)

const (
	// profile is the preset of power smoothing that splay writes over: the last.
	profile = nvml.POWER_SMOOTHING_MAX_NUM_PROFILES - 1
	// leastLifePercent is how much of the smoothing circuit's life is left unused.
	leastLifePercent = 10
	// rampRate, in mW/s, takes a card through 1 kW in 20 ms. splay paces the site itself,
	// and counts on a least draw acting as soon as a limit does.
	rampRate = 50_000 * milliwatts
)

// setPowerFloor uses the power smoothing of Blackwell and later, whose floor is a percentage
// of the ceiling that the card applies now.
// While a floor stands, changing it takes three calls.
func (c *card) setPowerFloor(watts site.Watts) error {
	if watts == 0 {
		return c.smooth(false)
	}
	values, status := c.fields(nvml.POWER_SCOPE_GPU, nvml.FI_PWR_SMOOTHING_ENABLED,
		nvml.FI_PWR_SMOOTHING_HW_CIRCUITRY_PERCENT_LIFETIME_REMAINING, nvml.FI_PWR_SMOOTHING_APPLIED_TMP_CEIL,
		nvml.FI_PWR_SMOOTHING_MIN_PERCENT_TMP_FLOOR_SETTING, nvml.FI_PWR_SMOOTHING_MAX_PERCENT_TMP_FLOOR_SETTING)
	if status != nvml.SUCCESS {
		return fmt.Errorf("read its power smoothing: %w", status)
	}
	on, life, ceiling, least, most := values[0] != 0, values[1], values[2], values[3], values[4]
	if life < leastLifePercent {
		return errors.Join(fmt.Errorf("only %.0f%% of its power smoothing's lifetime is left", life), c.smooth(false))
	}
	if !on || !c.prepared {
		if err := c.prepareProfile(); err != nil {
			return err
		}
	}
	floor := profileParam(nvml.POWER_SMOOTHING_PROFILE_PARAM_PERCENT_TMP_FLOOR, min(max(100*float64(watts)/ceiling, least), most))
	if status = c.handle.PowerSmoothingUpdatePresetProfileParam(floor); status == nvml.SUCCESS {
		status = c.handle.PowerSmoothingActivatePresetProfile(floor)
	}
	if status != nvml.SUCCESS {
		return fmt.Errorf("set its power floor: %w", status)
	}
	if on {
		return nil
	}
	return c.smooth(true)
}

// prepareProfile replaces the preset's own ramps and hysteresis, which may be seconds long.
func (c *card) prepareProfile() error {
	for _, param := range []*nvml.PowerSmoothingProfile{
		profileParam(nvml.POWER_SMOOTHING_PROFILE_PARAM_RAMP_UP_RATE, rampRate),
		profileParam(nvml.POWER_SMOOTHING_PROFILE_PARAM_RAMP_DOWN_RATE, rampRate),
		profileParam(nvml.POWER_SMOOTHING_PROFILE_PARAM_RAMP_DOWN_HYSTERESIS, 0),
	} {
		if status := c.handle.PowerSmoothingUpdatePresetProfileParam(param); status != nvml.SUCCESS {
			return fmt.Errorf("set the ramps of its power smoothing: %w", status)
		}
	}
	c.prepared = true
	return nil
}

func profileParam(id uint32, value float64) *nvml.PowerSmoothingProfile {
	param := nvml.PowerSmoothingProfile{ProfileId: profile, ParamId: id, Value: value}
	param.Version = nvml.STRUCT_VERSION(param, 1)
	return &param
}

func (c *card) smooth(on bool) error {
	state := nvml.PowerSmoothingState{State: uint32(nvml.FEATURE_DISABLED)}
	if on {
		state.State = uint32(nvml.FEATURE_ENABLED)
	}
	state.Version = nvml.STRUCT_VERSION(state, 1)
	if status := c.handle.PowerSmoothingSetState(&state); status != nvml.SUCCESS {
		return fmt.Errorf("switch its power smoothing: %w", status)
	}
	return nil
}
