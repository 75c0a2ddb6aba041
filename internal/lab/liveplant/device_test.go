package liveplant

import (
	"errors"
	"math"
	"sync"
	"testing"
	"time"

	"splay/internal/daemon/clock"
	"splay/internal/lab/plant"
	"splay/internal/lab/scenario"
)

// running returns a plant of one idle node of four cards, and that node as another process would map it.
func running(t *testing.T, actual string) (*Plant, *Device) {
	t.Helper()
	s, err := scenario.Parse([]byte(`{"duration_s": 1, "site": {"cap_w": 9000, "nodes": 1, "accelerators_per_node": 4},
		"accelerator": {"sensor_noise": 0}, "actual": {` + actual + `}, "jobs": []}`))
	if err != nil {
		t.Fatal(err)
	}
	p, err := New(s, 0, 1)
	if err != nil {
		t.Fatal(err)
	}
	board, err := OpenBoard(p.BoardPath())
	if err != nil {
		t.Fatal(err)
	}
	p.Begin(t.Context(), clock.Now())
	return p, board.Device(0)
}

func await(t *testing.T, what string, happened func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !happened(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never happened: ", what)
		}
	}
}

func TestWritesBlockOneAtATimeAndBallastBurns(t *testing.T) {
	p, d := running(t, `"write_ms": 20`)
	began := time.Now()
	var writers sync.WaitGroup
	for card := range 4 {
		writers.Go(func() {
			if err := errors.Join(d.SetLimit(card, 1000), d.SetLeast(card, 1500)); err != nil {
				t.Error(err)
			}
			if limit, _ := d.Limit(card); limit != 1000 {
				t.Errorf("card %d reads back %v", card, limit)
			}
		})
	}
	if writers.Wait(); time.Since(began) < 8*20*time.Millisecond {
		t.Errorf("8 writes took %v", time.Since(began))
	}
	var last plant.Flow
	writes := 0
	await(t, "every card burns up to its limit", func() bool {
		for _, last = range p.Collect().Flows {
			writes += last.Writes
		}
		return last.DrawW == 4000 && d.Read(3).Watts == 1000
	})
	if last.BallastW != 4*700 || last.OverFloorW != 4*400 || writes != 8 || d.SetLimit(0, 599) == nil {
		t.Errorf("%+v after %d writes", last, writes)
	}
	p.Do(func(physics *plant.Plant) { physics.Node(0).ResetLimits() })
	await(t, "a reset shows in the read-back", func() bool {
		limit, _ := d.Limit(2)
		return limit == 2000
	})
}

func TestAHungCardHoldsItsCallerAndALostOneFails(t *testing.T) {
	p, d := running(t, "")
	set := func(fault scenario.Action, on bool) {
		p.Do(func(physics *plant.Plant) { physics.Node(0).SetCardFault(fault, on) })
		await(t, "the sensor follows the fault", func() bool { return math.IsNaN(d.Read(0).Watts) == on })
	}
	set(scenario.HangCard, true)
	returned := make(chan error, 1)
	go func() { returned <- d.SetLimit(0, 1000) }()
	if err := d.SetLimit(1, 1000); err != nil {
		t.Fatal(err)
	}
	select {
	case err := <-returned:
		t.Fatalf("a call to a hung card returned %v", err)
	case <-time.After(10 * hungPoll):
	}
	set(scenario.HangCard, false)
	if err := <-returned; err != nil {
		t.Fatal(err)
	}
	set(scenario.LoseCard, true)
	if _, err := d.Limit(0); !errors.Is(err, plant.ErrLost) || !errors.Is(d.SetLimit(0, 700), plant.ErrLost) {
		t.Errorf("a lost card answers %v", err)
	}
}
