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

// stepPowerFloor makes one write toward a power floor, and reports whether more are needed. It finishes
// the floor that it has begun before it turns to another, so that a stream of changes cannot starve it.
func (c *card) stepPowerFloor(watts site.Watts) (unfinished bool, err error) {
	if watts == 0 {
		c.steps = nil
		values, status := c.fields(nvml.POWER_SCOPE_GPU, nvml.FI_PWR_SMOOTHING_ENABLED, nvml.FI_PWR_SMOOTHING_ACTIVE_PRESET_PROFILE)
		if status == nvml.SUCCESS && sitesOwn(values[0], values[1]) {
			return false, nil
		}
		return false, c.smooth(false)
	}
	if len(c.steps) == 0 {
		c.limitMoved.Store(false)
		if c.steps, err = c.planPowerFloor(watts); err != nil {
			return false, err
		}
		c.planned = watts
	}
	if err := c.steps[0](); err != nil {
		c.steps = nil
		return false, err
	}
	c.steps = c.steps[1:]
	return len(c.steps) > 0 || c.planned != watts || c.limitMoved.Load(), nil
}

// sitesOwn reports whether somebody else has switched power smoothing on, which splay then leaves alone.
func sitesOwn(enabled, preset float64) bool { return enabled != 0 && preset != profile }

// planPowerFloor uses the power smoothing of Blackwell and later, whose floor is a percentage
// of the ceiling that the card applies now. While a floor stands, changing it takes two writes.
func (c *card) planPowerFloor(watts site.Watts) (steps []func() error, _ error) {
	values, status := c.fields(nvml.POWER_SCOPE_GPU, nvml.FI_PWR_SMOOTHING_ENABLED, nvml.FI_PWR_SMOOTHING_ACTIVE_PRESET_PROFILE,
		nvml.FI_PWR_SMOOTHING_HW_CIRCUITRY_PERCENT_LIFETIME_REMAINING, nvml.FI_PWR_SMOOTHING_APPLIED_TMP_CEIL,
		nvml.FI_PWR_SMOOTHING_MIN_PERCENT_TMP_FLOOR_SETTING, nvml.FI_PWR_SMOOTHING_MAX_PERCENT_TMP_FLOOR_SETTING)
	if status != nvml.SUCCESS {
		return nil, fmt.Errorf("read its power smoothing: %w", status)
	}
	on, life, ceiling, least, most := values[0] != 0, values[2], values[3], values[4], values[5]
	switch {
	case sitesOwn(values[0], values[1]):
		return nil, fmt.Errorf("its power smoothing is already on, with preset %.0f", values[1])
	case life < leastLifePercent:
		return nil, errors.Join(fmt.Errorf("only %.0f%% of its power smoothing's lifetime is left", life), c.smooth(false))
	}
	write := func(call func(*nvml.PowerSmoothingProfile) nvml.Return, id uint32, value float64) {
		steps = append(steps, func() error {
			if status := call(profileParam(id, value)); status != nvml.SUCCESS {
				return fmt.Errorf("set its power smoothing: %w", status)
			}
			// The hysteresis is the last of what is prepared.
			c.prepared = c.prepared || id == nvml.POWER_SMOOTHING_PROFILE_PARAM_RAMP_DOWN_HYSTERESIS
			return nil
		})
	}
	update := c.handle.PowerSmoothingUpdatePresetProfileParam
	if !on || !c.prepared { // the preset's own ramps and hysteresis may be seconds long
		write(update, nvml.POWER_SMOOTHING_PROFILE_PARAM_RAMP_UP_RATE, rampRate)
		write(update, nvml.POWER_SMOOTHING_PROFILE_PARAM_RAMP_DOWN_RATE, rampRate)
		write(update, nvml.POWER_SMOOTHING_PROFILE_PARAM_RAMP_DOWN_HYSTERESIS, 0)
	}
	percent := min(max(100*float64(watts)/ceiling, least), most)
	write(update, nvml.POWER_SMOOTHING_PROFILE_PARAM_PERCENT_TMP_FLOOR, percent)
	write(c.handle.PowerSmoothingActivatePresetProfile, nvml.POWER_SMOOTHING_PROFILE_PARAM_PERCENT_TMP_FLOOR, percent)
	if !on {
		steps = append(steps, func() error { return c.smooth(true) })
	}
	return steps, nil
}

// presetParams are the parameters that splay writes, in the order of [Preset.Params], and presetFields read them.
var (
	presetParams = [...]uint32{
		nvml.POWER_SMOOTHING_PROFILE_PARAM_PERCENT_TMP_FLOOR, nvml.POWER_SMOOTHING_PROFILE_PARAM_RAMP_UP_RATE,
		nvml.POWER_SMOOTHING_PROFILE_PARAM_RAMP_DOWN_RATE, nvml.POWER_SMOOTHING_PROFILE_PARAM_RAMP_DOWN_HYSTERESIS,
	}
	presetFields = [...]uint32{
		nvml.FI_PWR_SMOOTHING_PROFILE_PERCENT_TMP_FLOOR, nvml.FI_PWR_SMOOTHING_PROFILE_RAMP_UP_RATE,
		nvml.FI_PWR_SMOOTHING_PROFILE_RAMP_DOWN_RATE, nvml.FI_PWR_SMOOTHING_PROFILE_RAMP_DOWN_HYST_VAL,
	}
)

// Preset makes the last preset the active one while it reads. NVML does not say whether the
// fields are those of the active preset or of the one that the scope names, and so both are the same.
func (n *node) Preset(accelerator int) (*Preset, error) {
	c, err := n.card(accelerator)
	if err != nil {
		return nil, err
	}
	state, status := c.fields(nvml.POWER_SCOPE_GPU, nvml.FI_PWR_SMOOTHING_ENABLED, nvml.FI_PWR_SMOOTHING_ACTIVE_PRESET_PROFILE)
	if status != nvml.SUCCESS || sitesOwn(state[0], state[1]) || !n.hasSmoothing() {
		return nil, nil //nolint:nilerr // a power floor stops at the same, before any write
	}
	preset := &Preset{Active: uint32(state[1])}
	if err := c.activate(profile); err != nil {
		return nil, err
	}
	values, status := c.fields(profile, presetFields[:]...)
	if err := c.activate(preset.Active); err != nil {
		return nil, err
	} else if status != nvml.SUCCESS {
		return nil, fmt.Errorf("read accelerator %d's last preset of power smoothing: %w", accelerator, status)
	}
	copy(preset.Params[:], values)
	return preset, nil
}

func (n *node) SetPreset(accelerator int, preset Preset) error {
	c, err := n.card(accelerator)
	if err != nil || !n.hasSmoothing() {
		return err
	}
	state, status := c.fields(nvml.POWER_SCOPE_GPU, nvml.FI_PWR_SMOOTHING_ACTIVE_PRESET_PROFILE)
	if status != nvml.SUCCESS {
		return fmt.Errorf("read accelerator %d's power smoothing: %w", accelerator, status)
	}
	if state[0] == profile { // or else the site has chosen another since
		if err := c.smooth(false); err != nil {
			return err
		}
		err = c.activate(preset.Active)
	}
	for i, id := range presetParams {
		if status := c.handle.PowerSmoothingUpdatePresetProfileParam(profileParam(id, preset.Params[i])); status != nvml.SUCCESS {
			err = errors.Join(err, fmt.Errorf("put back accelerator %d's last preset of power smoothing: %w", accelerator, status))
		}
	}
	return err
}

// hasSmoothing reports whether the driver has the calls. One that it lacks would end the process.
func (n *node) hasSmoothing() bool {
	return n.library.Extensions().LookupSymbol("nvmlDevicePowerSmoothingSetState") == nil
}

func (c *card) activate(preset uint32) error {
	param := profileParam(0, 0)
	param.ProfileId = preset
	if status := c.handle.PowerSmoothingActivatePresetProfile(param); status != nvml.SUCCESS {
		return fmt.Errorf("choose preset %d of its power smoothing: %w", preset, status)
	}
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
