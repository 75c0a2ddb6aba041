package api

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
)

func TestADateIsKeptByBothClocksOrRefused(t *testing.T) {
	for _, skew := range []time.Duration{time.Minute, -2 * time.Hour, 14 * time.Hour, -1000 * time.Hour, 1000 * time.Hour} {
		for _, interval := range []state.Interval{{By: 1}, {Until: 1}} {
			order := &state.Curtail{Intervals: []state.Interval{interval}}
			err := coverSkew(order, skew)
			if far := skew.Abs() > 24*time.Hour; far != (err != nil) || !far && order.Skew != skew {
				t.Errorf("with clocks %v apart, %+v covers %v, and the error is %v", skew, interval, order.Skew, err)
			}
		}
		if err := coverSkew(&state.Curtail{Intervals: []state.Interval{{In: time.Minute, For: time.Hour}}}, skew); err != nil {
			t.Errorf("an order with no date: %v", err)
		}
	}
}
