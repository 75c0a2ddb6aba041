package codec_test

import (
	"bytes"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/daemon/codec"
	"splay/internal/power/corridor"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// heartbeat returns the request and the reply of a standing node that has one job and five limits above it.
func heartbeat() (*wire.Request, *wire.Reply) {
	const instant, date = 1 << 50, 1 << 60
	serial, server := lease.Serial{Boot: instant, Seq: 68}, lease.Incarnation{ID: 101, Boot: date}
	span := level.Span{From: -2 * time.Second, Until: 2 * time.Second}
	claim := level.Claim{
		Accelerators: 4, Size: 64, Need: 2000, Rest: 1000, RestDraw: 620, Swing: 174, Raised: true, Hold: span, Compute: span, Busy: 1, Job: 311,
		Probe: -0.07, Slack: 0.09, Resting: 0.7, Next: span.From, Cycle: 6 * time.Second, Hidden: 1157, Undrawn: 1377,
		Worth: level.Worth{Gain: 1.2, Draw: 0.7, Hold: 1.05, Speed: 0.7, Static: 0.7, Trust: 1, Steeper: 1},
	}
	setting := corridor.Setting{Limit: 826, Least: 784, Open: true}
	group := corridor.Group{Slots: 15, Setting: setting, Holds: corridor.Range{Least: 584, Most: 668}, Use: corridor.Use{Job: 311, Need: 800}}
	request := &wire.Request{
		Node: 40_000, Assigned: 2306, Draw: 5599, RoundTrip: 2 * time.Millisecond, Steady: date,
		Draws: []site.Watts{5599, 5604, 5618, 5597, 5569, 5599, 5604, 5618, 5597},
		Lease: lease.Ask{
			Serial: serial, Sent: instant, Session: 1, Server: server, Epoch: 1, From: 1, Held: 2852, Echo: instant, Lag: time.Second,
			Taken: 2852, Allocation: 2852, CanStand: true, Stood: time.Second,
		},
		Demand: level.Demand{
			Claims: []level.Claim{claim}, Lead: 230 * time.Millisecond, Leased: time.Hour,
			Line: 0.4, Level: 0.4, Wide: 0.4, Rest: 0.4, Writing: 30 * time.Millisecond, Ballast: 719,
		},
		Corridor: &corridor.Report{
			Ticket: date, Groups: []corridor.Group{group}, Firm: 1333, Was: corridor.Range{Least: 1648, Most: 2672}, Covers: time.Minute, Allotted: true,
		},
	}
	reply := &wire.Reply{
		Clock: date,
		Lease: lease.Grant{
			Serial: serial, Sent: instant, Boot: date, Stamp: instant, Oldest: 1, For: lease.Term, Session: 1, Given: 723,
			Route:   lease.Route{Epoch: 1, Primary: server, Up: true, Standby: server},
			Ceiling: lease.Ceiling{Kind: lease.CeilingStated, Watts: 3589, Loan: 3589, Keep: 3589},
			Sparing: true, Uncovered: lease.Term, Allocation: 2852, Raises: true, Leave: time.Second, Rests: true,
		},
		Offer:    level.Offer{Level: 0.4, Rest: 0.4, Wide: 0.4, Line: 0.4, Mean: 0.4, Static: 0.4},
		Corridor: &corridor.Grant{Memory: time.Minute, Past: &corridor.Range{Least: 517_529, Most: 1_669_456}, Eases: true},
	}
	return request, reply
}

// BenchmarkHeartbeat is a server's part of the coding for one heartbeat.
func BenchmarkHeartbeat(b *testing.B) {
	request, reply := heartbeat()
	b.Run("decode", func(b *testing.B) {
		data := codec.Encode(request)
		var got wire.Request
		for b.Loop() {
			if err := codec.Decode(data, &got); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("encode", func(b *testing.B) {
		var buffer bytes.Buffer
		for b.Loop() {
			buffer.Reset()
			codec.Append(&buffer, reply)
		}
	})
}
