package controllerd

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"splay/internal/daemon/datagram"
	"splay/internal/daemon/quiet"
	"splay/internal/power/allocator"
)

// mostWorkers bounds the goroutines that answer nodes. More would wait for the Host.
const mostWorkers = 4

// So many full batches in a row, or about 2 ms of work, are a backlog and not just what a beat has gathered.
const backlogBatches = 4

// worker takes each request all the way from the socket to its reply. So the kernel has
// the only queue, and the Host learns how long a request has waited before anything is spent on it.
type worker struct {
	*leasePlane
	requests *datagram.Reader
	replies  *quiet.Sender
	yielder  *quiet.Yielder
	// help wakes another worker, if one is asleep.
	help      chan struct{}
	full      int // batches in a row
	exchanges [datagram.BatchSize]exchange
	records   allocator.Prefetch
}

// startWorkers starts the goroutines that read the sockets. One does it all, since to
// wake a thread costs more than a request, and the others only help it with a backlog.
// Once ctx has ended, stop waits for them.
func (l *leasePlane) startWorkers(ctx context.Context) (stop func(), err error) {
	watch, err := datagram.NewWatch(l.leases, l.pings)
	if err != nil {
		return nil, err
	}
	workers, help := make([]*worker, min(mostWorkers, runtime.GOMAXPROCS(0))), make(chan struct{})
	var running sync.WaitGroup
	for i := range workers {
		yielder, failed := quiet.NewYielder()
		workers[i] = &worker{leasePlane: l, requests: l.leases.NewReader(), replies: l.leases.NewSender(), yielder: yielder, help: help}
		err = errors.Join(err, failed)
	}
	stop = func() {
		_ = watch.Close()
		running.Wait()
		for _, w := range workers {
			_ = w.yielder.Close()
		}
	}
	if err != nil {
		stop()
		return nil, err
	}
	running.Go(func() { workers[0].lead(ctx, watch) })
	for _, w := range workers[1:] {
		running.Go(func() { w.assist(ctx) })
	}
	return stop, nil
}

// lead reads both sockets in turn, so that no ping waits behind more than one batch of requests.
func (w *worker) lead(ctx context.Context, watch *datagram.Watch) {
	pings := w.pings.NewReader()
	for taken := 0; ctx.Err() == nil; {
		heard := pings.Read()
		for i := range heard {
			w.ping(&heard[i])
		}
		asked := w.work()
		if taken += len(heard) + asked; max(len(heard), asked) == datagram.BatchSize {
			continue
		}
		watch.Patient = w.stands.Load()
		if watch.Wait(taken) != nil {
			return
		}
		taken = 0
	}
}

// assist answers nodes whenever there is a backlog, until it has gone.
func (w *worker) assist(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.help:
		}
		for full := true; full && ctx.Err() == nil; {
			full = w.work() == datagram.BatchSize
		}
	}
}

// work answers one batch of requests, and returns how many it had.
func (w *worker) work() int {
	batch := w.requests.Read()
	if len(batch) > 0 {
		read := time.Now()
		w.answer(batch)
		w.countTimes(batch, time.Since(read))
	}
	if w.full++; len(batch) < datagram.BatchSize {
		w.full = 0
	} else if w.full%backlogBatches == 0 {
		select {
		case w.help <- struct{}{}:
		default:
		}
		// With one processor and a queue that never empties, nothing else would let the timers and Raft in.
		w.yielder.Yield()
	}
	return len(batch)
}

// countTimes counts how long each datagram of a batch was inside this server. The batch took so long once it was read.
func (l *leasePlane) countTimes(batch []datagram.Arrival, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range batch {
		inside := batch[i].Waited + took
		l.host.CountRequestTime(inside)
		if l.outside.CountRequestTime != nil {
			l.outside.CountRequestTime(inside)
		}
	}
}
