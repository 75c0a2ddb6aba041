package smilog

import (
	"fmt"
	"strings"
	"testing"
)

// stretch returns rows of one GPU, ten seconds apart, whose powers take turns.
func stretch(from, to int, powers ...string) string {
	var rows strings.Builder
	for at := from; at < to; at += 10 {
		fmt.Fprintf(&rows, "%d;0;%s\n", 1_800_000_000+at, powers[at/10%len(powers)])
	}
	return rows.String()
}

const twoReadings = "\n2027-01-08 12:00:00,650 W,150 W\n2027-01-08 12:00:10,150 W,650 W\n"

func TestALogThatWouldBeMisreadIsRefused(t *testing.T) {
	const header = "time;gpu;power_w\n"
	for text, cause := range map[string]string{
		header + stretch(0, 600, "1.170", "270"):                                 "thousands",
		header + stretch(0, 600, "1.170", "1.020"):                               "thousands",
		header + stretch(0, 600, "9.123", "9.870"):                               "",
		header + stretch(0, 600, "9.123", "68.125", "70"):                        "",
		header + stretch(0, 4000, "650") + stretch(400, 4400, "150"):             "summer time",
		header + stretch(0, 3600, "650", "150") + stretch(0, 3600, "140", "640"): "",
		"Time,gpu01 - GPU0,gpu12 - GPU1" + twoReadings:                           "",
		"Time,gpu01 - 0,gpu01 - 1" + twoReadings:                                 "does not tell the host",
		"Time,gpu0 - gpu01,gpu1 - gpu01" + twoReadings:                           "does not tell the host",
	} {
		if _, err := Read(strings.NewReader(text), Options{}); (err == nil) != (cause == "") || !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("%.60q gives %v", text, err)
		}
	}
}

func TestAHostMayBeNamedLikeAGPU(t *testing.T) {
	log, err := Read(strings.NewReader("Time,GPU 0 - gpu01,GPU 1 - gpu01"+twoReadings), Options{})
	if err != nil || log.GPUs[0].Name != "gpu01:0" || log.GPUs[1].Name != "gpu01:1" {
		t.Errorf("got %v: %v", log, err)
	}
}
