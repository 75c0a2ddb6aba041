package observe

import (
	"context"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"splay/internal/base/device"
)

type steady []float64

func (s steady) Read(accelerator int) device.Reading { return device.Reading{Watts: s[accelerator]} }

func TestLogsEveryAcceleratorAndMarksFailedReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), firstReadWithin+70*time.Millisecond)
		defer cancel()
		second := time.Now().Add(firstReadWithin).Format("2006/01/02 15:04:05")
		var log strings.Builder
		if err := Record(ctx, &log, steady{612.345678, math.NaN()}, []string{"GPU-a", "GPU-b"}); err != nil {
			t.Fatal(err)
		}
		want := `timestamp, index, uuid, power.draw.instant [W]
T.000, 0, GPU-a, 612.35
T.000, 1, GPU-b, [N/A]
T.050, 0, GPU-a, 612.35
T.050, 1, GPU-b, [N/A]
`
		if got := strings.ReplaceAll(log.String(), second, "T"); got != want {
			t.Fatalf("logged\n%s", got)
		}
	})
}

// slow is a sensor whose first read returns at a time.
type slow time.Time

func (s slow) Read(int) device.Reading {
	if time.Now().Before(time.Time(s)) {
		return device.Reading{Watts: math.NaN()}
	}
	return device.Reading{Watts: 300}
}

func TestTheLogBeginsWithTheFirstReadings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 220*time.Millisecond)
		defer cancel()
		var log strings.Builder
		if err := Record(ctx, &log, slow(time.Now().Add(80*time.Millisecond)), []string{"GPU-a"}); err != nil {
			t.Fatal(err)
		}
		if strings.Contains(log.String(), "N/A") || strings.Count(log.String(), "300.00") != 3 {
			t.Errorf("logged\n%s", log.String())
		}
	})
}
