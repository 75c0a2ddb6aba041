package agent

import (
	"testing"
	"time"

	"splay/internal/base/mono"
)

func TestAJobThatWorksUnderItsHighestDrawDoesNotRest(t *testing.T) {
	for watts, want := range map[float64]bool{380: true, 210: false} {
		card := witnessed{most: 700, least: watts}
		if got := card.works(mono.Time(5*time.Second), watts, 200) || card.computes(watts, 574, 200, flagsUnknown); got != want {
			t.Errorf("at %v W, that it works is %v", watts, got)
		}
	}
}

// The job warms up at 700 W. It then has cycles of 3 s for half a minute, and stalls.
func TestAJobThatCyclesUnderItsHighestDrawComputesInEveryCycle(t *testing.T) {
	const cycle, stall = 3 * time.Second, 30 * time.Second
	for _, high := range []float64{380, 220} {
		card := witnessed{most: 700, least: 700}
		for at := time.Duration(0); at < 2*stall; at += 100 * time.Millisecond {
			watts, computes := 120.0, at < stall && at%cycle < 2*time.Second
			if computes {
				watts = high
			}
			if got := card.take(mono.Time(at), watts, 200, 574, flagsUnknown); got != computes && at > 3*cycle {
				t.Fatalf("at %v it draws %v W, and that it computes is %v", at, watts, got)
			}
		}
	}
}

// The job computes at 700 W, has one exchange, and then stalls under a limit of 415 W.
func TestAStallAtASteadyDrawTestsNoHigherLimit(t *testing.T) {
	for _, stalled := range []float64{200, 280, 320} {
		card := witnessed{most: 700, least: 700}
		card.take(0, 120, 229, 415, flagsUnknown)
		at := time.Duration(0)
		for ; at < time.Minute; at += 100 * time.Millisecond {
			if card.take(mono.Time(at), stalled, 229, 415, flagsUnknown) {
				t.Fatalf("at %v a stall at %v W is taken to show that the card obeys", at, stalled)
			}
		}
		if stalled > 229 && card.take(mono.Time(at), stalled, 229, 229, flagsUnknown) {
			t.Errorf("it goes on at %v W under a lower limit, and is taken to obey", stalled)
		}
		if !card.take(mono.Time(at), 229, 229, 229, flagsUnknown) {
			t.Errorf("a limit that holds it down from %v W shows nothing", stalled)
		}
	}
}

// Six of the job's eight cards draw 500 W, and two are idle.
func TestAProbeGoesByAJobsBusiestCard(t *testing.T) {
	card := witnessed{most: 700, least: 700, top: 500}
	at := time.Duration(0)
	for ; at < 5*time.Second; at += 100 * time.Millisecond {
		card.take(mono.Time(at), (6*500+2*70)/8, 229, 574, flagsUnknown)
	}
	if card.top = 400; !card.take(mono.Time(at), (6*400+2*70)/8, 229, 400, flagsUnknown) {
		t.Error("its busy cards have fallen to a limit of 400 W, and that shows nothing")
	}
}

// The job is steady at 456 W, and stalls at 350 W under ballast that hides this. The ballast then goes, as a probe sets 357 W.
func TestAFallToAProbesLimitNeedsAFlagWhereFlagsWork(t *testing.T) {
	for flags, want := range map[flagging]bool{flagsSet: true, flagsClear: false} {
		card := witnessed{most: 700, least: 700, top: 456}
		at := time.Duration(0)
		for ; at < 5*time.Second; at += 100 * time.Millisecond {
			card.take(mono.Time(at), 456, 229, 600, flagsClear)
		}
		card.top = 350
		if got := card.take(mono.Time(at), 350, 229, 357, flags); got != want {
			t.Errorf("with flags of %d, that the card has been tested is %t", flags, got)
		}
	}
}

// The job has drawn 700 W, its card has no flags, and a cut sets 357 W. Ballast hides some readings, and the job is then read at that limit.
func TestADrawAtTheLimitTestsItOnlyIfItHasRisenFromWhatBallastHid(t *testing.T) {
	const distinct = 1.08
	for name, c := range map[string]struct {
		hidden float64
		tested bool
	}{
		"it stalled at the limit beneath higher ballast": {420, false},
		"it stalled at about the ballast":                {345, false},
		"it exchanged beneath lower ballast":             {320, true},
	} {
		card := witnessed{most: 700, least: 700}
		card.hide(distinct * c.hidden)
		if got := card.take(0, 355, 229, 357, flagsUnknown); got != c.tested {
			t.Errorf("%s: that the card has been tested is %t", name, got)
		}
	}
}

// The job is steady at 456 W on a card with no flags. Ballast hides it, and goes as a probe sets 357 W. The next probe sets 280 W.
func TestAFallThatBallastHidIsProbedAgainWhereThereAreNoFlags(t *testing.T) {
	for underSecondProbe, obeys := range map[float64]bool{280: true, 350: false} {
		card := witnessed{most: 700, least: 700, top: 456}
		at := time.Duration(0)
		for ; at < 5*time.Second; at += 100 * time.Millisecond {
			card.take(mono.Time(at), 456, 229, 600, flagsUnknown)
		}
		card.forgetExtremes()
		card.hide(1.08 * 420)
		card.top = 350
		for end := at + time.Second; at < end; at += 100 * time.Millisecond {
			if card.take(mono.Time(at), 350, 229, 357, flagsUnknown) {
				t.Fatalf("at %v, the first fall is taken to have tested the card", at)
			}
		}
		card.top = underSecondProbe
		if got := card.take(mono.Time(at), underSecondProbe, 229, 280, flagsUnknown); got != obeys {
			t.Errorf("at %v W under the second probe, that the card has been tested is %t", underSecondProbe, got)
		}
	}
}
