package api

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/genesis"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

const monthNodes, monthJobs = 50_000, 300_000

// busyMonth returns a site after 30 days. Its jobs have 1 to 16 nodes and come from 2,000 users, a few of them far
// the busiest. The cap changes every 5 minutes, a node falls silent every 90 s, and all do every 3 days.
func busyMonth(b *testing.B) view {
	now := site.Time(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano())
	g := genesis.Site{At: now, Cap: 20_000 * monthNodes}
	var all []site.NodeID
	for i := range monthNodes {
		g.Nodes = append(g.Nodes, state.NodeSpec{Name: fmt.Sprint("node-", i+1), Hardware: site.Hardware{Accelerators: 8, Peak: 2000, Floor: 600}})
		all = append(all, site.NodeID(i+1))
	}
	s, err := genesis.Build(g)
	if err != nil {
		b.Fatal(err)
	}
	apply := func(c state.Command) {
		c.At, c.BeginMetering = now, true
		if result, _ := s.Apply(&c); result.Refusal != nil {
			b.Fatal(result.Refusal)
		}
	}
	for i := range 100 {
		apply(state.Command{SetProject: &state.SetProject{Name: fmt.Sprint("project-", i), Everyone: new(true)}})
	}
	random := rand.New(rand.NewPCG(1, 1))
	const places = monthNodes / 16
	for i := range monthJobs {
		now = now.Add(30 * 24 * time.Hour / monthJobs)
		id := site.JobID(i + 1)
		if i >= places {
			ending := state.Command{Energy: []state.Energy{{Job: id - places, Joules: 1e9}}}
			for _, piece := range s.Job(id - places).Placement {
				ending.Ends = append(ending.Ends, state.End{Node: piece.Node, Status: wire.TaskStatus{Job: id - places, Attempt: 1, State: wire.TaskDone}})
			}
			apply(ending)
		}
		start := state.Start{Job: id, Attempt: 1}
		for _, node := range all[i%places*16:][:1+random.IntN(16)] {
			start.Placement = append(start.Placement, state.Piece{Node: node, Slots: 0xff})
		}
		user := random.IntN(1 + random.IntN(2000))
		spec := state.Spec{Name: "pretrain-run", User: fmt.Sprint("user-", user), Project: fmt.Sprint("project-", (user+random.IntN(3))%100), Accelerators: 8 * len(start.Placement)}
		apply(state.Command{By: spec.User, Submit: &state.Submit{Spec: spec}})
		apply(state.Command{Starts: []state.Start{start}})
		if i%35 == 0 {
			apply(state.Command{By: "grid", SetCap: &state.SetCap{Watts: g.Cap + site.Watts(i)}})
		}
		silent := all[random.IntN(monthNodes):][:1]
		if i%30_000 == 0 {
			silent = all
		}
		if i%10 == 0 {
			apply(state.Command{Contact: &state.Contact{Silent: silent}})
			apply(state.Command{Contact: &state.Contact{Heard: silent}})
		}
	}
	return view{View: controller.View{State: s, At: now}}
}

// BenchmarkAMonth times all the pages of each read, with their encoding and decoding, and what the events add to a snapshot.
func BenchmarkAMonth(b *testing.B) {
	v := busyMonth(b)
	ctx := context.WithValue(b.Context(), callerKey{}, caller{Claims: auth.Founder})
	read := func(name string, page func(token string) (answer proto.Message, rows int, next string, err error)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				all := 0
				for token, more := "", true; more; more = token != "" {
					answer, rows, next, err := page(token)
					data, _ := proto.Marshal(answer)
					if err != nil || proto.Unmarshal(data, answer) != nil {
						b.Fatal(err)
					}
					all, token = all+rows, next
				}
				b.ReportMetric(float64(all), "rows")
			}
		})
	}
	for name, q := range map[string]*pb.ListEventsRequest{
		"site": {SiteWide: true}, "node": {Node: "node-30000"}, "first node": {Node: "node-1"}, "job": {Job: 150_000}, "first job": {Job: 1},
		"busiest user": {User: "user-0"}, "all nodes": {Kinds: []string{"node"}}, "everything": {},
	} {
		read("events/"+name, func(token string) (proto.Message, int, string, error) {
			q.PageSize, q.PageToken = MaxPage, token
			page, err := listEvents(ctx, v, q)
			return page, len(page.GetEvents()), page.GetNextPageToken(), err
		})
	}
	// The dashboard asks only for the latest 200 of its range.
	for name, ago := range map[string]time.Duration{"the month": 0, "its first day": 29 * 24 * time.Hour} {
		read("dashboard/"+name, func(string) (proto.Message, int, string, error) {
			page, err := listEvents(ctx, v, &pb.ListEventsRequest{To: instant(v.At.Add(-ago)), PageSize: 200})
			return page, len(page.GetEvents()), "", err
		})
	}
	read("usage", func(token string) (proto.Message, int, string, error) {
		page, err := reportUsage(ctx, v, &pb.GetUsageRequest{PageToken: token})
		return page, len(page.GetRows()), page.GetNextPageToken(), err
	})
	snapshot, ofEvents := v.State.Encode(), 0
	for _, shelf := range v.State.Events().Shelves() {
		for _, page := range shelf.Full {
			ofEvents += len(page.Data)
		}
	}
	b.Run("snapshot/write", func(b *testing.B) {
		for b.Loop() {
			v.State.Encode()
		}
		b.ReportMetric(float64(len(snapshot)>>20), "MiB")
		b.ReportMetric(float64(ofEvents>>20), "MiB-of-events")
	})
	b.Run("snapshot/read", func(b *testing.B) {
		for b.Loop() {
			if _, err := state.Decode(snapshot); err != nil {
				b.Fatal(err)
			}
		}
	})
}
