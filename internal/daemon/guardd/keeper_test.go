package guardd

import (
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/daemon/child"
	"splay/internal/power/guard"
)

// oneHung is cards of which the first never returns from a write.
type oneHung struct {
	device.Limits
	set     chan int
	recover chan struct{}
}

func (c oneHung) SetLimit(accelerator int, _ site.Watts) error {
	if c.set <- accelerator; accelerator == 0 {
		<-c.recover
	}
	return nil
}

// Ending the guard would panic here, since its process is no real one.
func TestAKeeperFloorsForALateGuardWithoutEndingIt(t *testing.T) {
	for actuation, want := range map[time.Duration]time.Duration{50 * time.Millisecond: standInAfter, 350 * time.Millisecond: 125 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			cards := oneHung{set: make(chan int, 16), recover: make(chan struct{})}
			defer close(cards.recover)
			ours, theirs := net.Pipe()
			defer theirs.Close()
			k := NewKeeper(Config{Hardware: site.Hardware{Accelerators: 8, Actuation: actuation}}, cards, nil, nil)
			var told mono.Time
			k.Floored = func(now mono.Time) { told = now }
			k.process, k.link = new(child.Process), child.NewLink(ours, backlog)
			go child.Each(k.link, func(*struct{}) {})

			// The agent's own pause is not the guard's silence.
			k.Tick(mono.Time(time.Minute))
			if synctest.Wait(); len(cards.set) != 0 {
				t.Fatal("floored after the agent's own pause")
			}
			for round, calls := range []int{8, 7} { // the hung card gets no second call
				k.looked, k.silence = 0, 0
				for len(cards.set) == 0 {
					k.Tick(k.Next())
					synctest.Wait()
				}
				if silent := time.Duration(k.looked); silent != want || len(cards.set) != calls {
					t.Errorf("round %d: %d cards floored after %v; want %d after %v", round, len(cards.set), silent, calls, want)
				}
				if told != k.looked {
					t.Errorf("round %d: the agent was told of the floor at %v; want %v", round, told, k.looked)
				}
				for k.silence < frozenAfter-glance {
					k.Tick(k.Next())
				}
				for len(cards.set) > 0 {
					<-cards.set
				}
				time.Sleep(time.Second)
			}
		})
	}
}

// On a saturated node an agent may give many orders before any is sent or read.
func TestAGuardThatFallsBehindGetsTheNewestOrderAndIsNotEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		defer theirs.Close()
		k := NewKeeper(Config{Hardware: site.Hardware{Accelerators: 8}}, nil, nil, nil)
		k.process, k.link = new(child.Process), child.NewLink(ours, backlog)
		go child.Each(k.link, func(*struct{}) {})
		const orders = 1000
		for seq := range uint64(orders) {
			k.Order(&guard.Order{Seq: seq + 1})
		}
		read := make(chan uint64, orders)
		go child.Each(child.NewLink(theirs, backlog), func(order *guard.Order) { read <- order.Seq })
		synctest.Wait()
		count, last := len(read), uint64(0)
		for range count {
			last = <-read
		}
		if k.process == nil || last != orders || count > 2 {
			t.Errorf("the guard read %d orders, of which the last was number %d; it was ended: %t", count, last, k.process == nil)
		}
	})
}

func TestAKeeperThatStopsDoesNotWaitForAFrozenGuardToFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cards := oneHung{set: make(chan int, 8), recover: make(chan struct{})}
		defer close(cards.recover)
		signals := make(chan syscall.Signal, 2)
		go NewKeeper(Config{Hardware: site.Hardware{Accelerators: 8}}, cards, nil, nil).dismiss(func(s syscall.Signal) { signals <- s })
		if synctest.Wait(); len(cards.set) != 8 {
			t.Errorf("%d cards were floored at once", len(cards.set))
		}
		if first, second := <-signals, <-signals; first != syscall.SIGTERM || second != syscall.SIGKILL {
			t.Errorf("the guard got %v and %v", first, second)
		}
	})
}

func TestWhileNoGuardCanStartTheKeeperAnswersForWhatItHasFloored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cards := oneHung{set: make(chan int, 2), recover: make(chan struct{})}
		defer close(cards.recover)
		var got guard.Status
		k := NewKeeper(Config{Hardware: site.Hardware{Accelerators: 2, Floor: 200, Peak: 700}}, cards, nil, func(_ mono.Time, s guard.Status) { got = s })
		k.answerAlone(k.floor())
		k.Order(&guard.Order{Seq: 7})
		k.Tick(k.Next())
		if want := (guard.Status{Seq: 7, Absent: true, Charged: 500, Stuck: 500, Bad: 0b11}); got != want || k.Next() != mono.Never {
			t.Errorf("got %+v, want %+v", got, want)
		}
	})
}
