package sim

import (
	"testing"
	"time"
)

// outageOf runs a full site of many jobs, whose controllers are dead from 60 s to the end.
func outageOf(t *testing.T, capW, durationS int) *World {
	w, err := New(parse(t, `{"duration_s": %d, "settle_s": 30, "site": {"cap_w": %d, "nodes": 40, "accelerators_per_node": 8},
		"jobs": [{"name": "j", "count": 80, "accelerators": 4, "period_s": [2, 6]}],
		"events": [{"at_s": 60, "do": "kill", "target": "controllers:3"}]}`, durationS, capW), Options{})
	if err != nil {
		t.Fatal(err)
	}
	w.RunUntil(time.Duration(durationS) * time.Second)
	return w
}

func TestTheBallastOfALandingFallsAndGoesOut(t *testing.T) {
	t.Parallel()
	run, err := outageOf(t, 480_000, 240).Finish()
	if err != nil {
		t.Fatal(err)
	}
	mean := func(fromS, untilS int) (watts float64) {
		rows := run.Power[10*fromS : 10*untilS]
		for _, row := range rows {
			watts += row.BallastW / float64(len(rows))
		}
		return watts
	}
	early, later, last := mean(62, 72), mean(90, 100), mean(200, 230)
	if t.Log(early, later, last); early < 10_000 || later > 0.8*early || last > 0 {
		t.Errorf("the ballast was %.0f W, then %.0f W, and at last %.0f W", early, later, last)
	}
}
