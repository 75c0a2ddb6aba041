package controllerd

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"splay/internal/base/mono"
	"splay/internal/daemon/api"
	"splay/internal/daemon/modbus"
	"splay/internal/power/battery"
	"splay/internal/power/registers"
)

// storeLoop makes the leader's exchanges with the site's store, on a goroutine of its own. The controller only
// leaves an errand, and never waits, so a plant that is slow or gone delays no lease, election or call.
type storeLoop struct {
	control *controlPlane
	errands chan storeErrand
	news    atomic.Pointer[api.StoreNews]

	// These belong to the loop's goroutine. There is no driver while this controller has no store to drive.
	driver *modbus.Driver
	known  api.StoreNews
	// readAt is when the last exchange that was believed began. logged is the time of the last warning.
	readAt, logged time.Time
	// failedAt is when the last exchange that failed began.
	failedAt time.Time
	// unacknowledged is the last [battery.Outcome.Unacknowledged]. It outlasts the driver that wrote the order.
	unacknowledged bool
}

// storeErrand is an exchange, the store that it is with, and when the leader decided on it.
type storeErrand struct {
	battery.Exchange
	store battery.Description
	link  registers.Link
	began time.Time
}

const (
	// storeIdle is how long the connection outlasts the last exchange. Many plants take only a few clients.
	storeIdle = 2 * battery.Term
	// storeWarnsEvery bounds the warnings about a store that keeps failing.
	storeWarnsEvery = time.Minute
)

func newStoreLoop(control *controlPlane) *storeLoop {
	l := &storeLoop{control: control, errands: make(chan storeErrand, 1)}
	l.news.Store(&api.StoreNews{})
	return l
}

// begin is [controller.Config.Store].
func (l *storeLoop) begin(exchange battery.Exchange) {
	c := l.control
	wiring := c.controller.State().Wiring()
	// The decision is as old as the tick, and the process may have been paused since.
	began := time.Now().Add(-c.outside.Clock.Now().Sub(c.ticked))
	select {
	case l.errands <- storeErrand{exchange, *wiring.Store, wiring.StoreLink, began}:
	default: // It goes unanswered, which the leader allows for.
	}
}

// run makes the exchanges until ctx ends.
func (l *storeLoop) run(ctx context.Context) {
	defer l.rest()
	for {
		var idle <-chan time.Time
		if l.driver != nil {
			idle = time.After(storeIdle)
		}
		select {
		case <-ctx.Done():
			return
		case <-idle:
			l.rest()
		case errand := <-l.errands:
			l.exchange(ctx, &errand)
		}
	}
}

// rest forgets the store, as when this controller no longer leads.
func (l *storeLoop) rest() {
	if l.driver != nil {
		l.driver.Close()
	}
	l.driver, l.known = nil, api.StoreNews{}
	l.news.Store(&api.StoreNews{})
}

func (l *storeLoop) exchange(ctx context.Context, errand *storeErrand) {
	if l.driver == nil || !l.driver.Drives(&errand.store, &errand.link) {
		l.rest()
		l.driver = modbus.NewDriver(errand.store, errand.link)
		l.logged = errand.began.Add(battery.Term - storeWarnsEvery) // the first heartbeat takes a moment
	}
	defer func() { l.news.Store(new(l.known)) }()
	answer, err := l.driver.Exchange(ctx, errand.began, errand.Order)
	outcome := l.driver.Outcome(errand.Serial)
	l.unacknowledged = outcome.Unacknowledged || l.unacknowledged && !outcome.Answered
	outcome.Unacknowledged = l.unacknowledged
	defer l.control.inbox.Must(func(now mono.Time) { l.control.controller.HearStore(now, outcome) })
	if err != nil {
		l.known.Problem, l.failedAt = err.Error(), errand.began
		if time.Since(l.logged) >= storeWarnsEvery {
			l.logged = time.Now()
			slog.Warn("the store is not counted on", "address", errand.link.Address, "error", err)
		}
		return
	}
	// The exchange after a failure only reads, so its success does not show that an order can be written.
	if answer.Holds.Term > 0 || errand.began.Sub(l.failedAt) > battery.Term {
		l.known.Problem = ""
	}
	l.known.Health = answer.Health
	if since := errand.began.Sub(l.readAt); since <= battery.OldestReading {
		l.known.GivenJoules += max(float64(answer.Giving), 0) * since.Seconds()
		l.known.LostJoules += errand.store.Loss(float64(answer.Giving)) * since.Seconds()
	}
	l.readAt = errand.began
}

// latest is [api.Config.Store].
func (l *storeLoop) latest() api.StoreNews { return *l.news.Load() }
