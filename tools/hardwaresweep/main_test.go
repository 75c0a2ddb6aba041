package main

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"splay/internal/lab/scenario"
)

func load(t *testing.T) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("../../scenarios/sweep/rough-100.json")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func find(name string) change {
	changes := allChanges()
	return changes[slices.IndexFunc(changes, func(c change) bool { return c.String() == name })]
}

func TestSlowCardsDoNoWorseThanUnderAStaticCap(t *testing.T) {
	for _, name := range []string{"`raise_extra_ms` 1000", "`sensor_hold_ms` 1000"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := outcome{stated: true}
			if err := o.measure(find(name).apply(load(t), nil)); err != nil || o.missed() {
				t.Errorf("%v against %.3f; %v", &o, o.static, err)
			}
		})
	}
}

func TestCardsPastTheirBoundAreReported(t *testing.T) {
	s := load(t)
	s.DurationS, s.SettleS = 15, 5
	var table strings.Builder
	if err := sweep(&table, s, []change{find("`overshoot` 0.25, not stated")}, 2); err != nil || !strings.Contains(table.String(), "reported") {
		t.Errorf("%v in\n%s", err, &table)
	}
	// Power is still returning, so splay is far behind the static cap.
	s.DurationS, s.SettleS = 2, 0
	if err := sweep(io.Discard, s, []change{find("none")}, 2); !errors.Is(err, errMissed) {
		t.Errorf("a miss gave %v", err)
	}
}
