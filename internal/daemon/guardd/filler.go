package guardd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/daemon/child"
	"splay/internal/daemon/nvml"
	"splay/internal/daemon/priority"
)

// The filler kernel runs in a process of its own, which is the guard's child and ends with it. The driver
// lists a process that has a CUDA context among a card's users, and a site's epilog may kill all of those
// after each job. That must not be the guard. The filler has a context only while it has a least draw to keep.

// afterKill is how long a filler that was killed has no successor. An epilog looks
// again some seconds later, and drains the node if it finds a process on a card.
const afterKill = 30 * time.Second

// fillerOrder has what each card is to burn up to. Each replaces the last.
type fillerOrder struct{ Watts []site.Watts }

// fillerStatus has the error of each card's kernel, or "".
type fillerStatus struct{ Errors []string }

var errNoFiller = errors.New("the filler's process is not running")

// fillerProcess is the guard's side of its filler.
type fillerProcess struct {
	mu     sync.Mutex
	order  fillerOrder
	link   *child.Link // nil between two processes
	down   bool        // one has ended, and the next is yet to start
	errors []string
}

func newFillerProcess(accelerators int) *fillerProcess {
	return &fillerProcess{order: fillerOrder{make([]site.Watts, accelerators)}}
}

// fill is as [nvml.Node.Fill]. It never waits for the process.
func (f *fillerProcess) fill(accelerator int, watts site.Watts) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.order.Watts[accelerator] = watts
	if f.link != nil {
		f.link.Supersede(&f.order)
	}
	switch {
	case watts == 0:
	case f.down:
		return errNoFiller
	case f.errors != nil && f.errors[accelerator] != "":
		return errors.New(f.errors[accelerator])
	}
	return nil
}

// keep has a filler stand by until ctx ends.
func (f *fillerProcess) keep(ctx context.Context) {
	for {
		err := f.run(ctx)
		f.mu.Lock()
		f.link, f.errors, f.down = nil, nil, true
		f.mu.Unlock()
		if ctx.Err() == nil {
			slog.Warn("the filler has ended, as when an epilog kills it, so no ballast is burnt for a time", "for", afterKill, "error", err)
		}
		if !wait.For(ctx, afterKill) {
			return
		}
	}
}

func (f *fillerProcess) run(ctx context.Context) error {
	process, err := child.Start(child.Options{Args: []string{"filler"}, Output: os.Stderr, Group: true})
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { process.Signal(syscall.SIGKILL) })()
	link := child.NewLink(process.Conn, backlog)
	f.mu.Lock()
	f.link, f.down = link, false
	link.Supersede(&f.order)
	f.mu.Unlock()
	child.Each(link, func(status *fillerStatus) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.errors = status.Errors
	})
	return process.Err()
}

// fillerReportEvery is how often a filler looks for a change in its kernels' errors.
const fillerReportEvery = 100 * time.Millisecond

// FillerMain is the whole of a filler's process. It returns when its guard has gone.
func FillerMain() error {
	runtime.GOMAXPROCS(Processors(false))
	conn, err := child.Parent()
	if err != nil {
		return err
	}
	child.Name("filler")
	priority.Leave() // CUDA takes much processor time to start, which must not be the guard's
	node, err := nvml.Open()
	if err != nil {
		return fmt.Errorf("the filler: %w", err)
	}
	link := child.NewLink(conn, backlog)
	var mu sync.Mutex // for the next two
	order, status := fillerOrder{make([]site.Watts, node.Count())}, fillerStatus{make([]string, node.Count())}
	wakes := make([]chan struct{}, node.Count())
	for i := range wakes {
		wakes[i] = make(chan struct{}, 1)
		go func() { // A card that hangs holds up no other.
			for {
				mu.Lock()
				watts := order.Watts[i]
				mu.Unlock()
				text, again := "", (<-chan time.Time)(nil)
				if err := node.Fill(i, watts); err != nil {
					text = err.Error()
				}
				mu.Lock()
				if text != status.Errors[i] {
					status.Errors[i] = text
					link.Supersede(&status)
				}
				mu.Unlock()
				if watts > 0 {
					again = time.After(fillerReportEvery)
				}
				select {
				case <-wakes[i]:
				case <-again:
				}
			}
		}()
	}
	child.Each(link, func(next *fillerOrder) {
		mu.Lock()
		defer mu.Unlock()
		order = *next
		for _, wake := range wakes {
			select {
			case wake <- struct{}{}:
			default:
			}
		}
	})
	return nil
}
