package analyze

import (
	"fmt"
	"strings"
	"testing"

	"splay/internal/cli/smilog"
	"splay/test/openbug"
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
	openbug.Expect(t, "two slow loggers pass for two nodes", err == nil, "the node is counted twice")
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
	openbug.Expect(t, "held readings with no noise pass for fresh ones", log.Held == 0, "a hold of 30 s is not noticed")
}
