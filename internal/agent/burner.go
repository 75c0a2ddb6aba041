package agent

import (
	"math"

	"splay/internal/device"
	"splay/internal/lease"
	"splay/internal/mono"
	"splay/internal/site"
)

// A burner keeps the accelerators' least draws, and takes the ballast out of their
// readings. The rest of the agent sees only what the jobs draw, so ballast teaches
// it no false rhythm and is billed to no job.
type burner struct {
	Ports
	hw    *site.Hardware
	cards []burning
	least []site.Watts // by accelerator, as last ordered
	// active is until when any reading may show ballast.
	active mono.Time
	now    mono.Time
}

// burning is one accelerator's ballast.
type burning struct {
	idle bool
	// kept is until when it keeps the least draw of a job that has ended.
	kept mono.Time

	mask
	// least is the highest least draw that a reading made before until may show.
	least float64
	until mono.Time

	reading float64 // the latest, as it was read
	watts   float64 // the part of that which was ballast
}

// A mask says what an accelerator would draw while it is burning.
type mask struct {
	// witness is an accelerator of the same job that burns nothing, or -1.
	witness int
	// With no witness, a reading is of a job that rests at rest if it is nearer to the
	// least draw than to what the job would compute at.
	rest, computing float64
}

func newBurner(ports Ports, hw *site.Hardware) *burner {
	return &burner{Ports: ports, hw: hw, cards: make([]burning, hw.Accelerators), least: make([]site.Watts, hw.Accelerators)}
}

// Read implements device.Sensors.
func (b *burner) Read(accelerator int) device.Reading {
	reading, c := b.Ports.Read(accelerator), &b.cards[accelerator]
	if c.reading, c.watts = reading.Watts, 0; b.now >= c.until {
		return reading
	}
	// The job's draw is given a noise that changes whenever the reading does, or it would pass for a frozen sensor's.
	natural, own := reading.Watts, 1+math.Sin(reading.Watts)*b.hw.SensorNoise
	if c.witness >= 0 {
		if seen := b.cards[c.witness].reading; seen > 0 && seen < reading.Watts && reading.Watts < sensorSpread*c.least {
			natural = seen * own
		}
	} else if reading.Watts <= min((c.least+c.computing)/2, sensorSpread*c.least) && (!reading.Limited || reading.Watts < c.computing/sensorSpread) {
		natural = min(c.rest*own, natural)
	}
	if natural < reading.Watts {
		c.watts, reading.Watts = reading.Watts-natural, natural
	}
	return reading
}

// set gives an accelerator a least draw, and reports whether that is a change.
func (b *burner) set(now mono.Time, accelerator int, least site.Watts, m mask) bool {
	if c := &b.cards[accelerator]; least > 0 {
		if float64(least) >= c.least || now.Add(lease.Renewal) >= c.until {
			c.least, c.until = float64(least), now.Add(b.hw.Actuation+b.hw.SensorLag+b.hw.SensorAverage+3*lease.Renewal)
		} else { // readings of the earlier least draw go by the earlier limit
			m.computing = max(m.computing, c.computing)
		}
		c.mask, b.active = m, max(b.active, c.until)
	}
	changed := b.least[accelerator] != least
	b.least[accelerator] = least
	return changed
}

// burning returns the ballast on the accelerators that have a job, and on those that have none.
func (b *burner) burning(now mono.Time) (inJobs, idle site.Watts) {
	for i := 0; now < b.active && i < len(b.cards); i++ {
		if c := &b.cards[i]; c.idle {
			idle += max(b.least[i]-b.hw.Idle, 0)
		} else {
			inJobs += site.Watts(c.watts)
		}
	}
	return inJobs, idle
}
