package liveplant

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/daemon/clock"
	"splay/internal/lab/plant"
	"splay/internal/lab/scenario"
	"splay/internal/power/lease"
)

// Device is one node's simulated accelerators as its agent and guard see them. A
// write blocks as the scenario says, and a call to a hung card until it recovers.
// One process at a time may write, from any goroutines, and one may report grants.
type Device struct {
	spec     []atomic.Uint64
	readings []atomic.Uint64 // by accelerator: the watts as a float32, above the bits below
	limits   []atomic.Uint64 // by accelerator: the limit last written
	counters []atomic.Uint64 // by accelerator: the microjoules that its readings have shown

	pushing       sync.Mutex
	writes, holds ring
	// reporter tells the grants that are reported through this Device from those of the node's earlier agents.
	reporter int64
}

// The bits of a reading.
const (
	limitedBit = 1 << iota
	hungBit
	lostBit
	vacantBit
)

// leastBit marks, beside the accelerator's index, a write of its least draw.
const leastBit = 1 << 32

// hungPoll is how often a call to a hung card looks whether it has recovered.
const hungPoll = 5 * time.Millisecond

var errPlantBehind = errors.New("the plant has not taken the earlier writes")

// Read implements [device.Sensors].
func (d *Device) Read(accelerator int) device.Reading {
	register := d.readings[accelerator].Load()
	return device.Reading{Watts: float64(math.Float32frombits(uint32(register >> 32))), Limited: register&limitedBit != 0}
}

// Millijoules implements [device.Counters].
func (d *Device) Millijoules(accelerator int) int64 {
	return int64(d.counters[accelerator].Load() / 1000)
}

// Limit returns the limit that was last written.
func (d *Device) Limit(accelerator int) (site.Watts, error) {
	if err := d.reach(accelerator); err != nil {
		return 0, err
	}
	return site.Watts(d.limits[accelerator].Load()), nil
}

// SetLimit writes a limit.
func (d *Device) SetLimit(accelerator int, limit site.Watts) error {
	err := d.write(int64(accelerator), limit, site.Watts(d.spec[wordFloor].Load()))
	if err == nil {
		d.limits[accelerator].Store(uint64(limit))
	}
	return err
}

// SetLeast writes a least draw.
func (d *Device) SetLeast(accelerator int, least site.Watts) error {
	if d.spec[wordBallast].Load() == 0 {
		return plant.ErrNoBallast
	}
	return d.write(int64(accelerator)|leastBit, least, 0)
}

// Vacant implements [device.Tenanted].
func (d *Device) Vacant(accelerator int) bool { return d.readings[accelerator].Load()&vacantBit != 0 }

// Blocks implements [device.Simulated].
func (d *Device) Blocks(accelerator int, write bool) bool {
	return d.readings[accelerator].Load()&hungBit != 0 || write && d.spec[wordSlowestWrite].Load() > 0
}

// Holding tells the meter what the node may draw from now on, by the machine's clock. It reports whether there was room.
func (d *Device) Holding(e lease.Entitlement) bool {
	return d.holds.push(int64(e.Watts), int64(e.Until), int64(e.Expiry), int64(e.Kept), int64(e.Allocation), int64(e.From), int64(e.Stands), d.reporter)
}

// entitlementOf undoes what Holding has pushed.
func entitlementOf(n [holdWidth]int64) lease.Entitlement {
	return lease.Entitlement{
		Watts: site.Watts(n[0]), Until: mono.Time(n[1]), Expiry: mono.Time(n[2]), Stands: mono.Time(n[6]),
		Fallback: lease.Fallback{Kept: site.Watts(n[3]), Allocation: site.Watts(n[4]), From: mono.Time(n[5])},
	}
}

// reach waits while a card hangs, and fails if it is lost.
func (d *Device) reach(accelerator int) error {
	for d.readings[accelerator].Load()&hungBit != 0 {
		time.Sleep(hungPoll)
	}
	if d.readings[accelerator].Load()&lostBit != 0 {
		return plant.ErrLost
	}
	return nil
}

func (d *Device) write(target int64, watts, lowest site.Watts) error {
	if peak := site.Watts(d.spec[wordPeak].Load()); watts < lowest || watts > peak {
		return fmt.Errorf("%v is outside the device's range, %v to %v", watts, lowest, peak)
	}
	if err := d.reach(int(target &^ leastBit)); err != nil {
		return err
	}
	d.block()
	d.pushing.Lock()
	defer d.pushing.Unlock()
	if !d.writes.push(target, int64(watts)) {
		return errPlantBehind
	}
	return nil
}

// block takes a turn behind the node's earlier writes, and sleeps to the end of it.
func (d *Device) block() {
	quickest, slowest := d.spec[wordQuickestWrite].Load(), d.spec[wordSlowestWrite].Load()
	if slowest == 0 {
		return
	}
	takes, done := time.Duration(quickest+rand.Uint64N(slowest-quickest+1)), &d.spec[wordWritesDone]
	for {
		now, earlier := clock.Now(), done.Load()
		if until := max(now, mono.Time(earlier)).Add(takes); done.CompareAndSwap(earlier, uint64(until)) {
			time.Sleep(until.Sub(now))
			return
		}
	}
}

// describe sets up the block of a node that nobody uses yet.
func (d *Device) describe(hardware *site.Hardware, writeMS scenario.Range) {
	d.spec[wordFloor].Store(uint64(hardware.Floor))
	d.spec[wordPeak].Store(uint64(hardware.Peak))
	if hardware.Ballast {
		d.spec[wordBallast].Store(1)
	}
	d.spec[wordQuickestWrite].Store(uint64(scenario.Millis(writeMS.Low)))
	d.spec[wordSlowestWrite].Store(uint64(scenario.Millis(writeMS.High)))
	for i := range d.limits {
		d.limits[i].Store(uint64(hardware.Floor))
	}
}

func (d *Device) publish(accelerator int, reading device.Reading, elapsed time.Duration, hung, lost, vacant bool) {
	// A step may be long, as after a pause, so only the lower of the readings at its two ends is counted.
	if watts := min(reading.Watts, d.Read(accelerator).Watts); watts > 0 && watts < 2*float64(d.spec[wordPeak].Load()) {
		d.counters[accelerator].Add(uint64(watts * float64(elapsed.Microseconds())))
	}
	register := uint64(math.Float32bits(float32(reading.Watts))) << 32
	for bit, set := range [...]bool{reading.Limited, hung, lost, vacant} {
		if set {
			register |= 1 << bit
		}
	}
	d.readings[accelerator].Store(register)
}
