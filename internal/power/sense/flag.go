package sense

import "math"

// frequency is a running share of trials.
type frequency struct{ hits, trials float64 }

func (f *frequency) add(hit bool) {
	const fade = 1 - 1.0/8192
	f.hits, f.trials = f.hits*fade, f.trials*fade+1
	if hit {
		f.hits++
	}
}

func (f *frequency) rate() float64 { return min(max(f.hits/f.trials, 1e-4), 0.99) }

// flagErrors learns how often the node's throttle flags lie. The truth seldom
// changes twice in a few readings, so a flag that is off between two that are on
// counts as missed, and one that is on between six that are off as spurious.
type flagErrors struct {
	missed, spurious frequency
	// on and off are the log-likelihood ratios, for being throttled, of a flag that reads so.
	on, off float64
}

func newFlagErrors() flagErrors {
	f := flagErrors{missed: frequency{1, 10}, spurious: frequency{0.3, 10}}
	f.weigh()
	return f
}

func (f *flagErrors) weigh() {
	missed, spurious := f.missed.rate(), f.spurious.rate()
	f.on, f.off = max(math.Log((1-missed)/spurious), 0), min(math.Log(missed/(1-spurious)), -0.1)
	if f.clean() { // it dates edges, so it must not be a reading late
		f.on = max(f.on, throttledAt)
	}
}

func (f *flagErrors) clean() bool {
	return f.missed.rate() < cleanMissed && f.spurious.rate() < cleanFalse
}

// throttle weighs one card's flags.
type throttle struct {
	flags    uint8 // the latest is bit 0
	evidence float64
}

func (t *throttle) take(flag bool, errors *flagErrors) {
	if t.flags <<= 1; flag {
		t.flags |= 1
		t.evidence = min(t.evidence+errors.on, mostEvidence)
	} else {
		t.evidence = max(t.evidence+errors.off, 0)
	}
	if t.flags&0b101 == 0b101 {
		errors.missed.add(t.flags&0b010 == 0)
	}
	if t.flags&0b111_0_111 == 0 {
		errors.spurious.add(t.flags&0b1_000 != 0)
	}
}

func (t *throttle) throttled() bool { return t.evidence >= throttledAt }
