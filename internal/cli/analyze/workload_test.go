package analyze

import (
	"slices"
	"testing"
	"time"

	"splay/internal/cli/smilog"
)

func TestAMonthIsDescribedByItsBusiestHours(t *testing.T) {
	const day = 24 * time.Hour
	gpus := []smilog.GPU{{Name: "0"}, {Name: "1"}, {Name: "removed"}}
	for at := time.Duration(0); at < 30*day; at += 5 * time.Minute {
		watts := 300.0
		if at >= 20*day && at < 21*day {
			watts = 600
		}
		gpus[0].Samples = append(gpus[0].Samples, smilog.Sample{At: at, Watts: watts})
		gpus[1].Samples = append(gpus[1].Samples, smilog.Sample{At: at, Watts: 60})
	}
	gpus[2].Samples = gpus[1].Samples[:100]
	_, slow, err := Describe([]Source{{Name: "month", Log: &smilog.Log{GPUs: gpus}}})
	if err != nil || len(slow.Jobs) != 2 || slow.Jobs[0].Levels[0] != 600 || slow.Jobs[1].Levels[0] != 60 || len(slow.Notes) != 1 {
		t.Errorf("%+v, %v", slow, err)
	}
}

func TestIdleNightsAreNotTakenForAJobsPauses(t *testing.T) {
	var gpu smilog.GPU
	for hour := range 7 * 24 {
		watts := 70.0
		if hour%24 < 8 {
			watts = 600
		}
		gpu.Samples = append(gpu.Samples, smilog.Sample{At: time.Duration(hour) * time.Hour, Watts: watts})
	}
	_, slow, err := Describe([]Source{{Name: "week", Log: &smilog.Log{GPUs: []smilog.GPU{gpu}}}})
	if err != nil || slow.Jobs[0].Levels[0] != 600 || len(slow.Notes) != 1 {
		t.Errorf("%+v, %v", slow, err)
	}
}

func TestLevelsShareOutTheReadings(t *testing.T) {
	if got := levels([]float64{30, 60, 90}, 2); !slices.Equal(got, []float64{40, 80}) {
		t.Error(got)
	}
	if got := levels([]float64{30, 60}, 3); !slices.Equal(got, []float64{30, 45, 60}) {
		t.Error(got)
	}
}
