package analyze

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"splay/internal/cli/smilog"
)

func TestTwoSlowLoggersOfOneNodeAreNotTakenForTwoNodes(t *testing.T) {
	sensor := record("", 1, pulses(3.1, 0.7, 0, 650, 150)).GPUs[0].Samples
	logger := func(name string, first int) Source {
		var gpu smilog.GPU
		for i := first; i < len(sensor); i += 4 {
			gpu.Samples = append(gpu.Samples, sensor[i])
		}
		return Source{Name: name, Log: &smilog.Log{GPUs: []smilog.GPU{gpu}}}
	}
	_, err := Analyze([]Source{logger("mine.csv", 0), logger("theirs.csv", 2)})
	if err == nil || !strings.Contains(err.Error(), "--separate") {
		t.Errorf("the node is counted twice, or the refusal is %v", err)
	}
	otherNode := logger("other.csv", 2)
	for i := range otherNode.GPUs[0].Samples {
		otherNode.GPUs[0].Samples[i].Watts *= 1.04
	}
	analyzed(t, logger("mine.csv", 0), otherNode)
}

func TestHeldReadingsWithNoNoiseAreNotTakenForFreshOnes(t *testing.T) {
	var text strings.Builder
	text.WriteString("time_s,gpu,power_w\n")
	for at := range 600 {
		fmt.Fprintf(&text, "%d,0,%.0f\n", at, pulses(3.1, 0.7, 0, 650, 150)(float64(at-at%30)))
	}
	log, err := smilog.Read(strings.NewReader(text.String()), smilog.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if log.Held != 30*time.Second {
		t.Errorf("a hold of 30 s is taken for %v", log.Held)
	}
}

func TestACycleThatIsTooQuickForTheLogIsSaidToBe(t *testing.T) {
	_, text := analyzed(t, record("n", 1, pulses(0.51, 0.7, 0, 650, 150)))
	if !strings.Contains(text, "too far apart for a cycle of under 0.72 s") {
		t.Error(text)
	}
}
