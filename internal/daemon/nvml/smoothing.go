//go:build nvml

package nvml

import (
	"errors"
	"fmt"
	"slices"

	"github.com/NVIDIA/go-nvml/pkg/nvml"

	"splay/internal/base/site"
)

// A power floor uses the power smoothing of Blackwell and later, and shares it with the site. The invariant is
// that splay never switches off, or moves to another preset, smoothing that it has not switched on itself.
//
// No process can remember which that is, since a guard may be killed with a floor standing. So the card carries
// the mark: splay's smoothing is the last preset with a ramp of rampRate, which smooths nothing and so is no
// site's choice. splay switches it on only after it has read that back, and writes nothing where it cannot read.

const (
	// profile is the preset of power smoothing that splay writes over: the last.
	profile = nvml.POWER_SMOOTHING_MAX_NUM_PROFILES - 1
	// leastLifePercent is how much of the smoothing circuit's life is left unused.
	leastLifePercent = 10
	// rampRate, in mW/s, takes a card through 1 kW in 20 ms. splay paces the site itself,
	// and counts on a least draw acting as soon as a limit does.
	rampRate = 50_000 * milliwatts
	// holdMS is the hysteresis: how long the circuit keeps its floor once the card's work has stopped. That is just
	// when ballast is needed, and with 0 it would keep none. splay ends a floor by switching the circuit off.
	holdMS = 600_000
)

// renumberings are what drivers add to the header's ids of the fields of power smoothing.
// Those of CUDA 12.9 and 13.0, which are 575 and the first of 580, begin at 256 and not at 251.
var renumberings = [...]uint32{0, 5}

// findRenumbering finds the driver's numbering by the count of presets, which is 5. Under the wrong numbering
// that id is the active preset, which is under 5, or the ceiling in watts, so only the right one gives that count.
func (c *card) findRenumbering() error {
	if c.renumbering != nil {
		return nil
	}
	err := errors.New("the driver numbers the fields in a way that splay does not know")
	for i, added := range renumberings {
		count, status := c.field(nvml.FI_PWR_SMOOTHING_MAX_NUM_PRESET_PROFILES+added, nvml.POWER_SCOPE_GPU)
		if status != nvml.SUCCESS {
			err = status
		} else if count == nvml.POWER_SMOOTHING_MAX_NUM_PROFILES {
			c.renumbering = &renumberings[i]
			return nil
		}
	}
	return err
}

// smoothingFields reads fields of power smoothing, by their ids in the header, in one call.
func (c *card) smoothingFields(scope uint32, ids ...uint32) ([]float64, error) {
	if err := c.findRenumbering(); err != nil {
		return nil, fmt.Errorf("read its power smoothing: %w", err)
	}
	renumbered := make([]uint32, len(ids))
	for i, id := range ids {
		renumbered[i] = id + *c.renumbering
	}
	values, status := c.fields(scope, renumbered...)
	if status != nvml.SUCCESS {
		return nil, fmt.Errorf("read its power smoothing: %w", status)
	}
	return values, nil
}

// sitesOwn reports whether somebody else has switched power smoothing on, given the fields that say whether it is on and with which preset.
func (c *card) sitesOwn(enabled, preset float64) (bool, error) {
	if enabled == 0 || preset == profile && c.prepared {
		return false, nil
	}
	if preset != profile {
		return true, nil
	}
	ramp, err := c.smoothingFields(profile, nvml.FI_PWR_SMOOTHING_PROFILE_RAMP_UP_RATE)
	return err == nil && ramp[0] != rampRate, err
}

// smoothing is the state of a card's power smoothing.
type smoothing struct {
	on, sitesOwn bool
	preset       uint32
}

// readSmoothing returns the state, and the values of any more fields, which it reads in the same call.
func (c *card) readSmoothing(more ...uint32) (smoothing, []float64, error) {
	ids := append([]uint32{nvml.FI_PWR_SMOOTHING_ENABLED, nvml.FI_PWR_SMOOTHING_ACTIVE_PRESET_PROFILE}, more...)
	values, err := c.smoothingFields(nvml.POWER_SCOPE_GPU, ids...)
	if err != nil {
		return smoothing{}, nil, err
	}
	own, err := c.sitesOwn(values[0], values[1])
	return smoothing{on: values[0] != 0, sitesOwn: own, preset: uint32(values[1])}, values[2:], err
}

// stepPowerFloor makes one write toward a power floor, and reports whether more are needed. It finishes
// the floor that it has begun before it turns to another, so that a stream of changes cannot starve it.
func (c *card) stepPowerFloor(watts site.Watts) (unfinished bool, err error) {
	if watts == 0 {
		c.steps = nil
		return false, c.endPowerFloor()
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
		if errors.Is(err, errRampUnit) {
			return true, nil
		}
		return false, err
	}
	c.steps = c.steps[1:]
	return len(c.steps) > 0 || c.planned != watts || c.limitMoved.Load(), nil
}

// endPowerFloor switches off smoothing that is splay's.
func (c *card) endPowerFloor() error {
	state, _, err := c.readSmoothing()
	switch {
	case errors.Is(err, nvml.ERROR_NOT_SUPPORTED) || errors.Is(err, nvml.ERROR_NO_PERMISSION): // then splay has switched none on
		return nil
	case err != nil && !c.prepared:
		return err
	case err == nil && (!state.on || state.sitesOwn):
		c.prepared = false
		return nil
	}
	return c.smooth(false)
}

// planPowerFloor returns the writes of a floor, which is a percentage of the ceiling
// that the card applies now. While a floor stands, changing it takes two.
func (c *card) planPowerFloor(watts site.Watts) (steps []func() error, _ error) {
	state, values, err := c.readSmoothing(
		nvml.FI_PWR_SMOOTHING_HW_CIRCUITRY_PERCENT_LIFETIME_REMAINING, nvml.FI_PWR_SMOOTHING_APPLIED_TMP_CEIL,
		nvml.FI_PWR_SMOOTHING_MIN_PERCENT_TMP_FLOOR_SETTING, nvml.FI_PWR_SMOOTHING_MAX_PERCENT_TMP_FLOOR_SETTING)
	if err != nil {
		return nil, err
	}
	life, ceiling, least, most := values[0], values[1], values[2], values[3]
	switch {
	case state.sitesOwn:
		return nil, fmt.Errorf("its power smoothing is already on, with preset %d", state.preset)
	case life < leastLifePercent:
		return nil, errors.Join(fmt.Errorf("only %.0f%% of its power smoothing's lifetime is left", life), c.smooth(false))
	}
	update := func(id uint32, value float64) {
		steps = append(steps, func() error { return c.updatePreset(id, value) })
	}
	if state.on && !c.prepared {
		c.prepared = c.lastGuardPrepared()
	}
	prepare := !state.on || !c.prepared // the preset's own ramps may be seconds long
	if prepare && state.on {            // a ramp in the wrong unit would take the mark off a floor that stands
		steps = append(steps, func() error { return c.smooth(false) })
	}
	if prepare {
		update(nvml.POWER_SMOOTHING_PROFILE_PARAM_RAMP_UP_RATE, rampRate)
		update(nvml.POWER_SMOOTHING_PROFILE_PARAM_RAMP_DOWN_RATE, rampRate)
		update(nvml.POWER_SMOOTHING_PROFILE_PARAM_RAMP_DOWN_HYSTERESIS, holdMS)
	}
	update(nvml.POWER_SMOOTHING_PROFILE_PARAM_PERCENT_TMP_FLOOR, min(max(100*float64(watts)/ceiling, least), most))
	steps = append(steps, func() error { return c.activate(profile) })
	if prepare {
		steps = append(steps, func() error {
			if err := c.expectPreset(rampRate, rampRate, holdMS); err != nil {
				return err
			}
			return c.smooth(true)
		})
	}
	return steps, nil
}

// lastGuardPrepared reports whether a floor that stands already has the ramps and the hysteresis that splay writes.
// To write those again would switch the floor off meanwhile, on every node of a sealed site whose agents restart together.
func (c *card) lastGuardPrepared() bool {
	values, err := c.smoothingFields(profile, presetFields[1:]...)
	return err == nil && slices.Equal(values, []float64{rampRate, rampRate, holdMS})
}

// errRampUnit says that the ramps are to be written again, in the other unit.
var errRampUnit = errors.New("the driver takes its ramps in W/s")

// doubtRampUnit returns err, or errRampUnit the first time. Every header says that the ramps are read in mW/s. But
// the older ones say that they are written in W/s, and nothing says whether the driver changed too.
// If W/s fails as well, the next try is in mW/s again.
func (c *card) doubtRampUnit(err error) error {
	c.rampsInWatts = !c.rampsInWatts
	if c.rampsInWatts {
		return errRampUnit
	}
	return err
}

// updatePreset writes one parameter of the last preset. A ramp is given in mW/s.
func (c *card) updatePreset(id uint32, value float64) error {
	ramp := id == nvml.POWER_SMOOTHING_PROFILE_PARAM_RAMP_UP_RATE || id == nvml.POWER_SMOOTHING_PROFILE_PARAM_RAMP_DOWN_RATE
	if ramp && c.rampsInWatts {
		value /= milliwatts
	}
	status := c.handle.PowerSmoothingUpdatePresetProfileParam(profileParam(id, value))
	if status == nvml.SUCCESS {
		return nil
	}
	err := fmt.Errorf("set its power smoothing: %w", status)
	if ramp && status == nvml.ERROR_INVALID_ARGUMENT {
		return c.doubtRampUnit(err)
	}
	return err
}

// expectPreset reads back the ramps and the hysteresis of the last preset, which must be the active one.
func (c *card) expectPreset(up, down, hold float64) error {
	values, err := c.smoothingFields(profile, presetFields[1:]...)
	switch {
	case err != nil:
		return err
	case values[0] != up || values[1] != down:
		return c.doubtRampUnit(fmt.Errorf("its power smoothing took ramps of %.0f and %.0f mW/s, but reads back %.0f and %.0f", up, down, values[0], values[1]))
	case values[2] != hold:
		return fmt.Errorf("its power smoothing took a hysteresis of %.0f ms, but reads back %.0f", hold, values[2])
	}
	return nil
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
	c.mu.Lock()
	defer c.mu.Unlock()
	state, _, err := c.readSmoothing()
	if err != nil || state.sitesOwn || !n.hasSmoothing() {
		return nil, nil // a power floor stops at the same, before any write
	}
	if err := c.activate(profile); err != nil {
		return nil, err
	}
	values, err := c.smoothingFields(profile, presetFields[:]...)
	if err := errors.Join(err, c.activate(state.preset)); err != nil {
		return nil, fmt.Errorf("accelerator %d's last preset: %w", accelerator, err)
	}
	return &Preset{Active: state.preset, Params: [4]float64(values)}, nil
}

func (n *node) SetPreset(accelerator int, preset Preset) error {
	c, err := n.card(accelerator)
	if err != nil || !n.hasSmoothing() {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.putBack(preset); err != nil {
		return fmt.Errorf("put back accelerator %d's last preset: %w", accelerator, err)
	}
	return nil
}

func (c *card) putBack(preset Preset) error {
	state, _, err := c.readSmoothing()
	switch {
	case err != nil:
		return err
	case state.sitesOwn && state.preset == profile: // the site has made the last preset its own again
		return nil
	case state.sitesOwn: // To read the last preset back would take the site off its own.
		return inEitherUnit(func() error { return c.writePreset(preset) })
	case state.on:
		if err := c.smooth(false); err != nil {
			return err
		}
	}
	active := state.preset // the site may have chosen another since
	if active == profile {
		active = preset.Active
	}
	err = inEitherUnit(func() error {
		if err := errors.Join(c.writePreset(preset), c.activate(profile)); err != nil {
			return err
		}
		return c.expectPreset(preset.Params[1], preset.Params[2], preset.Params[3])
	})
	return errors.Join(err, c.activate(active))
}

func inEitherUnit(write func() error) error {
	if err := write(); !errors.Is(err, errRampUnit) {
		return err
	}
	return write()
}

func (c *card) writePreset(preset Preset) error {
	for i, id := range presetParams {
		if err := c.updatePreset(id, preset.Params[i]); err != nil {
			return err
		}
	}
	return nil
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
	c.prepared = on
	return nil
}
