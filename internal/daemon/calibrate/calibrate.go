// Package calibrate measures how a node's accelerators obey their limits, by
// stepping the limits up and down under a steady load. It has only the cards' own
// sensors to go by, so each delay that it finds includes the sensors' lag.
package calibrate

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/site"
	"splay/internal/power/sense"
)

const (
	// sampleEvery is the time between readings of each card.
	sampleEvery = 2 * time.Millisecond
	// hold is how long each limit stands. Its second half is taken as settled.
	hold = 1500 * time.Millisecond
	// drift lengthens each hold in turn, so that the steps do not keep one place in the sensors' refresh.
	drift = 13 * time.Millisecond
	// loadWithin is how long the load may take to get going.
	loadWithin = 3 * time.Minute
	// ballastWithin is how long the first least draw may take to hold. Loading a kernel takes seconds.
	ballastWithin = 15 * time.Second

	// A least draw holds if the card is within ballastError of it.
	ballastError = 0.1
)

// Bench is an idle node.
type Bench struct {
	// Hardware is what would be assumed of the node with no calibration.
	Hardware site.Hardware
	Sensors  device.Sensors
	Limits   device.Limits
	// Meter is nil if the node has none.
	Meter *Meter
	// Ballast lists the ways to try, the better first.
	Ballast []Way
	// Cycles is how many times the limits go down and up.
	Cycles int
	// Concurrent says that different cards may be written at once, and that Now may be called meanwhile.
	Concurrent bool

	Now   func() time.Duration
	Sleep func(time.Duration) error
	// Load starts or stops the load on every card.
	Load func(on bool) error
	// Progress is told what is being done.
	Progress func(string)

	writing Writing
	base    *Base
}

// Way is one way to give the cards a least draw.
type Way struct {
	Name string
	device.Limits
	// Steered says that it finds its level by the card's sensor, and so is not timed against a limit.
	Steered bool
}

// Present returns the limits that the cards have now.
func (b *Bench) Present() (limits []site.Watts, err error) {
	limits = make([]site.Watts, b.Hardware.Accelerators)
	for i := range limits {
		if limits[i], err = b.Limits.Limit(i); err != nil {
			return nil, err
		}
	}
	return limits, nil
}

// Run measures the node. However it ends, it stops the load and puts the limits back.
func (b *Bench) Run() (report *Report, err error) {
	found, err := b.Present()
	if err != nil {
		return nil, err
	}
	defer func() {
		for i, limit := range found {
			err = errors.Join(err, b.Limits.SetLimit(i, limit))
		}
	}()

	b.Progress("measuring the idle draw")
	idle, err := b.step(b.Limits.SetLimit, b.Hardware.Peak, hold)
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(idle, b.busy); i >= 0 {
		return nil, fmt.Errorf("accelerator %d draws %.0f W with no load: the node must be idle", i, idle[i].level())
	}
	if err := b.weighIdle(); err != nil {
		return nil, err
	}
	if b.Concurrent {
		b.Progress("timing the writes, in turn and side by side")
		if b.writing, err = b.compareWrites(); err != nil {
			return nil, err
		}
	}
	assumed := b.Hardware.Floor
	downs, ups, err := b.cycle()
	if err != nil {
		return nil, err
	}
	report = measure(b.Hardware, b.writing, idle, downs, ups)
	report.Base = b.base
	report.FloorRaised = b.Hardware.Floor > assumed
	for _, way := range b.Ballast {
		b.Progress("trying ballast by " + way.Name)
		err := b.tryBallast(way, report, idle)
		if err == nil {
			report.Hardware.Ballast, report.Way = true, way.Name
			break
		}
		report.NoBallast = append(report.NoBallast, fmt.Errorf("%s: %w", way.Name, err))
	}
	return report, b.Sleep(0) // a trial that was interrupted has shown nothing
}

func (b *Bench) busy(r response) bool { return sense.Busy(r.level(), &b.Hardware) }

// cycle runs the load, and steps the limits between floor and peak.
func (b *Bench) cycle() (downs, ups [][]response, err error) {
	b.Progress("waiting for the load to keep every accelerator busy")
	if err := b.Load(true); err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, b.Load(false)) }()
	if err := b.await(loadWithin, "the load does not keep it busy", b.busy); err != nil {
		return nil, nil, err
	}
	b.Progress(fmt.Sprintf("stepping the limits down and up %d times", b.Cycles))
	for n := range b.Cycles {
		longer := hold + time.Duration(n)*drift
		down, err := b.step(b.Limits.SetLimit, b.Hardware.Floor, longer)
		if err != nil {
			return nil, nil, err
		}
		if n == 0 {
			if down, err = b.findFloor(down); err != nil {
				return nil, nil, err
			}
		}
		up, err := b.step(b.Limits.SetLimit, b.Hardware.Peak, longer)
		if err != nil {
			return nil, nil, err
		}
		for i := range down {
			switch {
			case b.busy(down[i]):
				return nil, nil, fmt.Errorf("accelerator %d ignores its limit: it draws %.0f W under one of %v", i, down[i].level(), b.Hardware.Floor)
			case !b.busy(up[i]) || !down[i].steady():
				return nil, nil, fmt.Errorf("the load paused on accelerator %d; it must be steady, such as a loop of large matrix products", i)
			}
		}
		downs, ups = append(downs, down), append(ups, up)
	}
	return downs, ups, b.weighBusy()
}

// await waits until something is true of every card.
func (b *Bench) await(within time.Duration, otherwise string, holds func(response) bool) error {
	for deadline := b.Now() + within; ; {
		cards, err := b.step(nil, 0, hold)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(cards, func(r response) bool { return !holds(r) })
		if i < 0 {
			return nil
		} else if b.Now() > deadline {
			return fmt.Errorf("accelerator %d draws %.0f W after %v: %s", i, cards[i].level(), within, otherwise)
		}
	}
}

// step writes one value to each card, unless write is nil, and records
// their readings meanwhile and for a time after.
func (b *Bench) step(write func(int, site.Watts) error, watts site.Watts, after time.Duration) ([]response, error) {
	cards := make([]response, b.Hardware.Accelerators)
	sample := func() {
		for i := range cards {
			cards[i].add(b.Now(), b.Sensors.Read(i))
		}
	}
	sample()
	if write != nil {
		if err := b.writeAll(cards, write, watts, b.writing.Parallel(), sample); err != nil {
			return nil, err
		}
	}
	end := b.Now() + after
	for b.Now() < end {
		if err := b.Sleep(sampleEvery); err != nil {
			return nil, err
		}
		sample()
	}
	for i := range cards {
		if cards[i].settle(end - after/2); len(cards[i].settled) == 0 {
			return nil, fmt.Errorf("accelerator %d gives no readings", i)
		}
	}
	return cards, nil
}
