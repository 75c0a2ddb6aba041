package agenda

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestFirstIsTheEarliestAndThenTheLowest(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var q Queue
	if _, at := q.First(); at != Never {
		t.Fatalf("an empty queue is due at %v", at)
	}
	due := slices.Repeat([]time.Duration{Never}, 200)
	for range 20_000 {
		id := random.IntN(len(due))
		if random.IntN(2) == 0 {
			id, _ = q.First()
		}
		due[id] = time.Duration(random.IntN(1000))
		q.Set(id, due[id])
		want := slices.Min(due)
		if id, at := q.First(); at != want || id != slices.Index(due, want) {
			t.Fatalf("first is %d at %v, want %d at %v", id, at, slices.Index(due, want), want)
		}
	}
}

func TestBeforeListsAllThatAreDue(t *testing.T) {
	var q Queue
	if due := q.Before(Never, nil); due != nil {
		t.Fatalf("an empty queue has %v due", due)
	}
	for id, at := range []time.Duration{7, 3, 5, Never, 4} {
		q.Set(id, at)
	}
	if due := q.Before(5, nil); !slices.Equal(due, []int{1, 4}) || q.At(4) != 4 {
		t.Errorf("%v are due before 5, and the last at %v", due, q.At(4))
	}
}

// BenchmarkPostponeTheFirst is what a simulation of 2,000 nodes does at each step.
func BenchmarkPostponeTheFirst(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	var q Queue
	for id := range 2000 {
		q.Set(id, 0)
	}
	for b.Loop() {
		id, at := q.First()
		q.Set(id, at+time.Duration(random.Int64N(int64(20*time.Millisecond))))
	}
}
