package codec_test

import (
	"bytes"
	"testing"
	"time"

	"splay/internal/daemon/codec"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// BenchmarkRenewal encodes and decodes the request of a node with one job.
func BenchmarkRenewal(b *testing.B) {
	const instant = 1 << 50
	span := level.Span{From: -time.Second, Until: time.Second}
	request := &wire.Request{
		Node: 40_000, Assigned: 1, Draw: 12_000, RoundTrip: time.Millisecond,
		Lease: lease.Ask{
			Serial: lease.Serial{Boot: instant, Seq: 100_000}, Sent: instant, Session: 3,
			Server: lease.Incarnation{ID: 1, Boot: 1 << 63}, Epoch: 9, Returned: 1 << 24, Held: 9000, Echo: instant,
		},
		Demand: level.Demand{Lead: 50 * time.Millisecond, Leased: time.Hour, Line: 0.7, Claims: []level.Claim{
			{Accelerators: 8, Size: 16, Need: 2000, Rest: 600, RestDraw: 500, Swing: 1500, Hold: span, Compute: span, Busy: 1},
		}},
	}
	var buffer bytes.Buffer
	var got wire.Request
	for b.Loop() {
		buffer.Reset()
		codec.Append(&buffer, request)
		if err := codec.Decode(buffer.Bytes(), &got); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(buffer.Len()), "bytes")
}
