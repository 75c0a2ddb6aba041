package analyze

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"splay/internal/cli/smilog"
)

// scraped returns three minutes of a node's log, with a row at each step and a fresh reading after each hold.
func scraped(t *testing.T, step, hold float64, format string, draw load) Source {
	t.Helper()
	var text strings.Builder
	text.WriteString("time_s,gpu,power_w\n")
	for at := 0.0; at < 180; at += step {
		for gpu := range 2 {
			read := math.Floor((at + 0.37*hold) / hold)
			noise := rand.New(rand.NewPCG(uint64(read), uint64(gpu))).NormFloat64()
			fmt.Fprintf(&text, "%.3f,%d,"+format+"\n", at, gpu, draw(read*hold)*(1+0.01*noise))
		}
	}
	log, err := smilog.Read(strings.NewReader(text.String()), smilog.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return Source{Name: "node", Log: log}
}

func TestHeldReadingsAreNotTakenForFreshOnes(t *testing.T) {
	job := pulses(3.1, 0.7, 0, 650, 150)
	for _, format := range []string{"%.3f", "%.0f"} {
		for _, step := range []float64{0.1, 1, 5, 15, 30} {
			if _, err := Analyze([]Source{scraped(t, step, 30, format, job)}); err == nil || !strings.Contains(err.Error(), " 30 s ") {
				t.Errorf("held for 30 s, and scraped every %v s as %s: got %v", step, format, err)
			}
		}
		for _, hold := range []float64{1, 5, 10} {
			r, text := analyzed(t, scraped(t, 0.1, hold, format, job))
			if !r.Coarse || !strings.Contains(text, fmt.Sprintf("held for %v s", hold)) || !strings.Contains(text, "too far apart") {
				t.Errorf("held for %v s, as %s:\n%s", hold, format, text)
			}
		}
	}
}

func TestReadingsThatOnlyHappenToRepeatAreFresh(t *testing.T) {
	for name, s := range map[string]Source{
		"an idle GPU in whole watts":   scraped(t, 1, 1, "%.0f", pulses(1, 1, 0, 30, 30)),
		"a sensor that is asked often": scraped(t, 0.02, 0.1, "%.2f", pulses(3, 0.7, 0, 650, 150)),
		"a square wave":                scraped(t, 0.1, 0.1, "%.0f", pulses(40, 0.5, 0, 6, 2)),
	} {
		if s.Held != 0 {
			t.Errorf("%s is taken to be held for %v", name, s.Held)
		}
	}
}

func TestALogOfOnlyAFewHeldReadingsIsRefused(t *testing.T) {
	for _, hold := range []float64{80, 150} {
		if s := scraped(t, 1, hold, "%.3f", pulses(3.1, 0.7, 0, 650, 150)); s.Held.Seconds() < hold/2 || s.Held.Seconds() > hold {
			t.Errorf("a hold of %v s is taken for %v", hold, s.Held)
		} else if _, err := Analyze([]Source{s}); err == nil {
			t.Errorf("a hold of %v s is not refused", hold)
		}
	}
}

func TestTwoLoggersOfOneSensorAreNotTakenForTwoNodes(t *testing.T) {
	logger := func(name string, card uint64, from time.Duration) Source {
		var gpu smilog.GPU
		for at := from; at < 2*time.Minute; at += 100 * time.Millisecond {
			read := at.Truncate(100 * time.Millisecond)
			noise := rand.New(rand.NewPCG(uint64(read), card)).NormFloat64()
			gpu.Samples = append(gpu.Samples, smilog.Sample{At: at, Watts: math.Round(pulses(3.1, 0.7, 0, 650, 150)(read.Seconds())*(100+noise)) / 100})
		}
		return Source{Name: name, Log: &smilog.Log{GPUs: []smilog.GPU{gpu}}}
	}
	for card := range uint64(2) {
		_, err := Analyze([]Source{logger("mine.csv", 0, 0), logger("theirs.csv", card, 2030*time.Millisecond)})
		if asked := err != nil && strings.Contains(err.Error(), "--node"); asked != (card == 0) {
			t.Errorf("with cards 0 and %d: %v", card, err)
		}
	}
}
