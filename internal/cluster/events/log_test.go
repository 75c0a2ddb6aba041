package events

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
)

const day = site.Time(24 * time.Hour)

func idsOf(l *Log, q Query) (ids []uint64) {
	for e := range l.Find(q) {
		ids = append(ids, e.ID)
	}
	return ids
}

// fill adds about so many MiB of one event, and returns how many that is.
func fill(l *Log, mib int, e Event) uint64 {
	e.Reason = strings.Repeat("x", 4<<10)
	for range mib << 8 {
		l.Add(new(e))
	}
	return uint64(mib << 8)
}

func dropped(l *Log, q Query) (events uint64) {
	for shelf := range l.Dropped(q) {
		events += shelf.Dropped.Events
	}
	return events
}

func TestAFloodPushesOutOnlyItselfAndIsCounted(t *testing.T) {
	var l Log
	fill(&l, 25, Event{At: day, Kind: CapSet, By: "root"})
	fill(&l, 2, Event{At: day, Kind: JobCancelled, Job: 1, By: "root", User: "ada"})
	fill(&l, 2, Event{At: day, Kind: NodeSilent, Nodes: []site.NodeID{1}})
	before := Query{Before: l.Last() + 1}
	flood := fill(&l, 100, Event{At: 2 * day, Kind: NodeSilent, Nodes: make([]site.NodeID, 100)})
	for _, kind := range []Kind{JobSubmitted, JobStarted, JobDone, JobCancelled} {
		flood += fill(&l, 40, Event{At: 2 * day, Kind: kind, Job: 2, By: "ada", User: "ada"})
	}
	if kept := len(idsOf(&l, before)); kept != 29<<8 || dropped(&l, before) != 0 {
		t.Errorf("%d of the earlier events are left", kept)
	}
	later := Query{From: 2 * day}
	if kept, gone := uint64(len(idsOf(&l, later))), dropped(&l, later); gone == 0 || kept+gone != flood {
		t.Errorf("%d are kept and %d are marked as dropped, of %d", kept, gone, flood)
	}
	if size := len(encode(l.Shelves())); size > OrderBytes+OtherBytes {
		t.Errorf("the log takes %d MiB", size>>20)
	}
}

func TestOldEventsMakeRoomBeforeThoseOfTheLastMonth(t *testing.T) {
	var l Log
	fill(&l, 30, Event{At: day, Kind: NodeEnrolled})
	fill(&l, 90, Event{At: 40 * day, Kind: JobDone, Job: 1})
	if dropped(&l, Query{From: 10 * day}) != 0 || dropped(&l, Query{}) == 0 {
		t.Error("the new events were dropped, or none")
	}
}

func TestASearchFindsWhatAPlainListWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	kinds := []Kind{JobStarted, JobDone, JobCancelled}
	id := func() int { return 1 << random.IntN(20) } // of every length in CBOR
	var l Log
	var all []Event
	for i := range 6000 {
		e := Event{At: site.Time(1 + i + random.IntN(50)), Kind: kinds[random.IntN(3)], Job: site.JobID(id() + i/500), User: fmt.Sprint("u", i/1000), Nodes: []site.NodeID{site.NodeID(id() + i/500)}}
		if i%50 == 0 {
			e.LastJob = e.Job + 30
		}
		l.Add(&e)
		all = append(all, e)
	}
	frozen := l.Clone()
	other := l.Clone()
	l.Add(&Event{Kind: JobDone, Job: 1, User: "original"})
	other.Add(&Event{Kind: JobDone, Job: 1, User: "the copy"})
	if len(idsOf(&l, Query{User: "original"})) != 1 {
		t.Error("a clone has written over its original")
	}
	for range 200 {
		q := Query{OldestFirst: random.IntN(2) == 0}
		for range 2 {
			[]func(){
				func() { q.Job = site.JobID(id() + random.IntN(30)) },
				func() { q.Nodes = []site.NodeID{site.NodeID(id() + random.IntN(12))} },
				func() { q.User = fmt.Sprint("u", random.IntN(7)) },
				func() { q.From, q.To = site.Time(random.IntN(3000)), site.Time(3000+random.IntN(3000)) },
				func() { q.After, q.Before = random.Uint64N(3000), 3000+random.Uint64N(3000) },
				func() { q.Kinds = kinds[:1] },
			}[random.IntN(6)]()
		}
		var want []uint64
		for _, e := range all {
			about := (q.Job == 0 || q.Job == e.Job || e.Job < q.Job && q.Job <= e.LastJob) && (q.Nodes == nil || q.Nodes[0] == e.Nodes[0]) && (q.User == "" || q.User == e.User)
			within := e.At >= q.From && (q.To == 0 || e.At < q.To) && e.ID > q.After && (q.Before == 0 || e.ID < q.Before)
			if about && within && (q.Kinds == nil || e.Kind == q.Kinds[0]) {
				want = append(want, e.ID)
			}
		}
		if !q.OldestFirst {
			slices.Reverse(want)
		}
		if got := idsOf(&frozen, q); !slices.Equal(got, want) {
			t.Fatalf("%+v finds %d events, want %d", q, len(got), len(want))
		}
	}
}

func TestEveryKindHasASentence(t *testing.T) {
	for _, kind := range Kinds() {
		if text := (&Event{Kind: kind}).Text(nil); len(text) < 10 || strings.Contains(text, "{") || kind.Severity() == 0 {
			t.Errorf("kind %d reads %q", kind, text)
		}
	}
}
