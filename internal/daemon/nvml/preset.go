package nvml

import (
	"errors"
	"maps"
	"path/filepath"

	"splay/internal/base/durable"
)

// presetsFile, in an agent's directory, has by UUID each card's [Preset] until that has been given back.
const presetsFile = "own-presets.json"

// Preset is the part of a card's power smoothing that a power floor writes over.
type Preset struct {
	// Active is the preset that was chosen.
	Active uint32 `json:"active"`
	// Params are the last preset's floor in percent, its ramps up and down in mW/s, and its hysteresis in ms.
	Params [4]float64 `json:"params"`
}

// KeepPresets puts on record the preset of each card that has none there. It comes before any power floor, and while none is being set.
func (o *OwnLimits) KeepPresets(node Node) error {
	kept := map[string]Preset{}
	if err := durable.ReadObject(filepath.Join(o.dir, presetsFile), &kept); err != nil {
		return err
	}
	found, errs := each(node.Count(), func(accelerator int) (map[string]Preset, error) {
		card, err := node.Describe(accelerator)
		if _, known := kept[card.UUID]; known || err != nil {
			return nil, err
		}
		preset, err := node.Preset(accelerator)
		if preset == nil {
			return nil, err
		}
		return map[string]Preset{card.UUID: *preset}, nil
	})
	all := map[string]Preset{}
	for _, presets := range append(found, kept) {
		maps.Copy(all, presets)
	}
	if len(all) > len(kept) {
		errs = append(errs, o.write(presetsFile, all))
	}
	return errors.Join(errs...)
}

// GiveBackPresets undoes what power floors have done since KeepPresets. The record stays until every card has taken its own.
func (o *OwnLimits) GiveBackPresets(node Node) error {
	var kept map[string]Preset
	if err := durable.ReadObject(filepath.Join(o.dir, presetsFile), &kept); err != nil || len(kept) == 0 {
		return err
	}
	if _, err := setAll(node, func(accelerator int, card Card) error {
		if preset, known := kept[card.UUID]; known {
			return node.SetPreset(accelerator, preset)
		}
		return nil
	}); err != nil {
		return err
	}
	return durable.Remove(filepath.Join(o.dir, presetsFile))
}
