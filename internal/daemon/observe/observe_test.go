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
		ctx, cancel := context.WithTimeout(t.Context(), 70*time.Millisecond)
		defer cancel()
		second := time.Now().Format("2006/01/02 15:04:05")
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
