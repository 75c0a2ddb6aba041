package agentd

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"

	"splay/internal/base/site"
	"splay/internal/daemon/guardd"
	"splay/internal/daemon/nvml"
	"splay/internal/power/guard"
)

// EnrolledMode returns the mode in which the controllers count the node whose directory is dir.
// A node whose record cannot be read may be counted at its floor, and is taken to be. So is one
// that has begun to leave the shadow, since the controllers may have taken that without answering.
func EnrolledMode(dir string) (mode site.Mode, enrolled bool) {
	r, err := readRecord(dir)
	if err != nil {
		return site.Schedule, true
	}
	if r.Mode == site.Shadow && nvml.OpenOwnLimits(dir, true).AllTaken() {
		return site.Adopt, r.enrolled()
	}
	return r.Mode, r.enrolled()
}

// governed reports whether the limits that a node's cards have now may be a guard's.
func governed(dir string) bool {
	if guardd.Unlimited(dir) {
		return !guardd.GivenBack(dir)
	}
	mode, enrolled := EnrolledMode(dir)
	return enrolled && mode != site.Shadow
}

// OwnLimits returns the record of the site's own limits on the node whose directory is dir.
func OwnLimits(dir string) *nvml.OwnLimits { return nvml.OpenOwnLimits(dir, governed(dir)) }

// floorFormerLimits is for a node with no credential, whose cards may have the limits that it was given under an earlier one.
// Its enrolment counts it at its floor, and may have to wait for an answer.
func (m *machine) floorFormerLimits(dir string) {
	if m.cards == nil || !OwnLimits(dir).AllTaken() {
		return
	}
	if _, err := Floor(dir, m.cards); err != nil {
		slog.Warn("cannot lower the limits that this node had before it enrols again", "error", err)
	}
}

// takeLimits records that the limits of real cards are splay's from now on.
func (m *machine) takeLimits(dir string) {
	if m.cards == nil {
		return
	}
	if err := OwnLimits(dir).Take(m.guard.Hardware.Floor); err != nil {
		slog.Warn("cannot record that the limits are splay's; run splay floor before deleting "+recordFile, "error", err)
	}
	if m.guard.Ballast != nvml.PowerFloor {
		return
	}
	if err := OwnLimits(dir).KeepPresets(m.cards); err != nil {
		slog.Warn("cannot record the presets of power smoothing, so splay unlimit may not give them back", "error", err)
	}
}

// ungovernedPeak returns the highest limit that a card may have while splay sets none, whatever
// hardware.peak_w says: the one that it boots with, or the site's own.
func ungovernedPeak(dir string, node nvml.Node, found *nvml.Survey) site.Watts {
	own, _ := OwnLimits(dir).Each(node, found) // they are known even if they cannot be put on record
	return max(found.Hardware.Peak, slices.Max(own))
}

// ceilings has the highest limit that splay gives each card, or is nil if that is the node's peak.
type ceilings []site.Watts

// findCeilings puts the site's own limits on record, and returns them unless the configuration sets them aside.
func findCeilings(config *Config, node nvml.Node, found *nvml.Survey, hardware *site.Hardware) (ceilings, error) {
	own, err := OwnLimits(config.DataDir).Each(node, found)
	if err != nil {
		return nil, err
	}
	if config.Hardware.PeakW != nil {
		return nil, nil
	}
	highest := cmp.Or(slices.Max(own), hardware.Peak) // stands in for a card that does not answer
	for i := range own {
		if own[i] = min(cmp.Or(own[i], highest), hardware.Peak); own[i] < hardware.Floor {
			return nil, fmt.Errorf("%w: accelerator %d had a limit of %v, and splay would raise it to its floor of %v: lower hardware.floor_w, or allow that with hardware.peak_w",
				ErrConfig, i, own[i], hardware.Floor)
		}
	}
	if slices.Min(own) == hardware.Peak {
		return nil, nil
	}
	slog.Info("no accelerator is raised over the limit that the site had set, unless hardware.peak_w is given", "limits", own)
	return own, nil
}

// bound returns hardware whose peak is the highest ceiling, so that an agent asks for no watts that it cannot use.
func (c ceilings) bound(hardware site.Hardware) site.Hardware {
	if c != nil {
		hardware.Peak = slices.Max(c)
	}
	return hardware
}

// apply returns an order that takes no card over its ceiling.
func (c ceilings) apply(order *guard.Order) *guard.Order {
	if c == nil {
		return order
	}
	bounded := *order
	bounded.Limits = make([]site.Watts, len(order.Limits))
	for i, limit := range order.Limits {
		bounded.Limits[i] = min(limit, c[i])
	}
	bounded.Standing = make([]site.Watts, len(order.Standing))
	for i, limit := range order.Standing {
		bounded.Standing[i] = min(limit, c[i])
	}
	return &bounded
}
