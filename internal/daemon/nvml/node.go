// Package nvml reads and limits a node's NVIDIA accelerators. It needs cgo, so it
// works only in a build with the nvml tag; in any other, [Open] says so.
//
// Any call to a card may block for a minute or for good. None waits for another
// card, and a card that does not open is opened again by each later call.
package nvml

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/site"
)

// What an accelerator cannot say about itself. None of these was measured by us.
const (
	overshoot = 0.05 // cards are reported to settle about 2% above their limit
	// lowestOvershoot is how far cards have drawn over their lowest limit.
	lowestOvershoot = 0.2
	idlePart        = 0.1 // of the peak; a guess, for when no card is idle to be measured
	// actuation is a guess. The one public trace, of a V100, shows about 50 ms down and 220 ms up.
	actuation = 150 * time.Millisecond
	// sensorLag is from Yang et al., arXiv:2312.02741, whose readings cross half way after 58 to 138 ms.
	sensorLag   = 100 * time.Millisecond
	sensorNoise = 0.02 // a guess
	sensorError = 0.05
)

const (
	// openWithin is how long the first card may take to open, and othersWithin how
	// much longer the rest are waited for.
	openWithin   = 20 * time.Second
	othersWithin = 3 * time.Second
)

// Ballast is a way to give a card a least draw.
type Ballast string

// The ways, the better first.
const (
	PowerFloor Ballast = "power floor"   // in the hardware, from Blackwell on
	Filler     Ballast = "filler kernel" // through the CUDA driver
)

// Node is a node's accelerators, numbered in the order of their PCI addresses.
type Node interface {
	// Read blocks for as long as the card does; see [Poll].
	Read(accelerator int) device.Reading
	// Watts is Read without the throttle flag, which takes a call of its own.
	Watts(accelerator int) float64
	// Millijoules is as in [device.Counters], but blocks too.
	Millijoules(accelerator int) int64
	device.Limits
	device.Relative
	device.Verifying
	// Enforced returns the limit that a card obeys, which is lower than the one that was set if the BMC has set a lower.
	Enforced(accelerator int) (site.Watts, error)
	// Recovery returns what the driver says that a card needs. An old driver gives an error.
	Recovery(accelerator int) (Recovery, error)

	// Count returns the number of accelerators, those that do not open included.
	Count() int
	// Describe returns what a card says of itself, and changes nothing about it.
	Describe(accelerator int) (Card, error)
	// Persist makes the driver keep a card's limit while nothing has it open.
	Persist(accelerator int) error
	// UseBallast says how SetLeast works, and comes before any call of it. Without
	// it, SetLeast takes only 0.
	UseBallast(way Ballast)
	// Fill runs the filler kernel in this process, to bring a card's draw up to watts. It does not wait, so
	// a kernel's failure shows in a later call. With 0 it only gets ready, and opens no CUDA context.
	Fill(accelerator int, watts site.Watts) error
	// FillIn has SetLeast call fill in place of Fill, and comes before any call of it.
	FillIn(fill func(accelerator int, watts site.Watts) error)
	// Preset returns what a power floor would write over, or nil if the card can be given none.
	Preset(accelerator int) (*Preset, error)
	// SetPreset puts that back, and switches off a power floor that stands.
	SetPreset(accelerator int, preset Preset) error
	// Processes returns the ids of the processes that compute on a card.
	Processes(accelerator int) ([]int, error)
	// Watch reports the cards' Xid errors until ctx ends.
	Watch(ctx context.Context, report func(Xid)) error
}

// Card is what an accelerator says of itself.
type Card struct {
	UUID string
	// Minor is the N of its /dev/nvidiaN. The driver gives those out in its own order, which need not be that of the indexes.
	Minor int
	// MinorIsGuess says that the driver gives no such number, so Minor is the index. Under WSL, all cards are reached through one file.
	MinorIsGuess bool
	// Model is its name, such as "NVIDIA H100 80GB HBM3", or empty if it gives none.
	Model string
	// Lowest is the lowest limit that it accepts, and Standard the one that it boots with.
	Lowest, Standard site.Watts
	// Module says that its limit and its sensor cover a whole module, processor included.
	Module bool
	// Partitioned says that MIG is on, so that no job can use the card whole.
	Partitioned bool

	idleFloor site.Watts // the floor that its idle draw calls for, if that is over the default
}

// floor is the limit at which the usual margin covers what the card may draw at its lowest.
func (c Card) floor() site.Watts {
	return min(site.Watts(math.Ceil(float64(c.Lowest)*(1+lowestOvershoot)/(1+overshoot))), c.Standard)
}

// Floored reports whether a limit is one that [Floor] or a guard leaves on the card.
// A floor that was measured may have come out a little higher or lower than it does now.
func (c Card) Floored(limit site.Watts) bool {
	measured := c.idleFloor != 0 && math.Abs(float64(limit-c.idleFloor)) <= idleDrift*float64(c.idleFloor)
	return measured || limit == c.Lowest || limit == c.floor()
}

// Survey is a node's accelerators as they were found.
type Survey struct {
	// Hardware has the accelerators' own count and range, and cautious values for
	// what they cannot tell. Base is zero: only the operator knows it.
	Hardware site.Hardware
	// Lowest is the lowest limit that the accelerators accept.
	Lowest site.Watts
	// Cards has a zero entry, and Errors the reason, for each that did not answer.
	Cards  []Card
	Errors []error
}

// UUIDs names the accelerators as DCGM does; one that did not answer has no name.
func (s *Survey) UUIDs() []string {
	uuids := make([]string, len(s.Cards))
	for i, card := range s.Cards {
		uuids[i] = card.UUID
	}
	return uuids
}

// Find surveys a node. It fails only if no card answers, or those that do differ.
func Find(node Node) (*Survey, error) {
	cards, errs := each(node.Count(), node.Describe)
	s, first := &Survey{Cards: cards, Errors: errs}, -1
	for i, card := range cards {
		switch {
		case errs[i] != nil:
		case first < 0:
			first, s.Lowest, s.Hardware = i, card.Lowest, hardware(len(cards), card)
		case card.Lowest != cards[first].Lowest || card.Standard != cards[first].Standard:
			return nil, fmt.Errorf("accelerator %d takes %v to %v, but accelerator %d takes %v to %v: a node's must be alike",
				i, card.Lowest, card.Standard, first, cards[first].Lowest, cards[first].Standard)
		}
	}
	if first < 0 {
		return nil, errors.Join(errs...)
	}
	return s, nil
}

// each makes one call for every card, all at once, and leaves behind those that hang.
func each[T any](count int, call func(accelerator int) (T, error)) ([]T, []error) {
	type answer struct {
		accelerator int
		value       T
		err         error
	}
	values, errs, answers := make([]T, count), make([]error, count), make(chan answer, count)
	for i := range count {
		errs[i] = fmt.Errorf("accelerator %d does not answer", i)
		go func() {
			value, err := call(i)
			answers <- answer{i, value, err}
		}()
	}
	patience := time.NewTimer(openWithin)
	defer patience.Stop()
	for range count {
		select {
		case a := <-answers:
			if values[a.accelerator], errs[a.accelerator] = a.value, a.err; a.err == nil {
				patience.Reset(othersWithin)
			}
		case <-patience.C:
			return values, errs
		}
	}
	return values, errs
}

func hardware(count int, card Card) site.Hardware {
	return site.Hardware{
		Accelerators: count,
		Peak:         card.Standard,
		Floor:        card.floor(),
		Idle:         min(site.Watts(float64(card.Standard)*idlePart), card.Lowest),
		Overshoot:    overshoot,
		Actuation:    actuation,
		SensorLag:    sensorLag,
		SensorNoise:  sensorNoise,
		SensorError:  sensorError,
	}
}
