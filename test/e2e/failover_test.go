package e2e

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/lab/scenario"
	"splay/internal/lab/testbed"
)

const (
	failoverSubmitters = 64
	failoverReaders    = 8
	// failoverSteady is how long the load runs before the leader is lost, and twice that after it is back.
	failoverSteady = 3 * time.Second
)

// BenchmarkLosingTheLeader submits jobs to three controllers as fast as they are
// acknowledged, beside linearizable reads, while the leader is lost and comes back.
// Each run is one loss: use -benchtime 1x, and -count for more.
func BenchmarkLosingTheLeader(b *testing.B) {
	for _, loss := range []struct {
		name   string
		signal syscall.Signal
		lasts  time.Duration
	}{
		{"killed", syscall.SIGKILL, 5 * time.Second},
		{"frozen", syscall.SIGSTOP, 1500 * time.Millisecond},
		{"frozen", syscall.SIGSTOP, 5 * time.Second},
		{"frozen", syscall.SIGSTOP, 12 * time.Second},
	} {
		b.Run(fmt.Sprint(loss.name, "-", loss.lasts), func(b *testing.B) { loseTheLeader(b, loss.signal, loss.lasts) })
	}
}

func loseTheLeader(b *testing.B, signal syscall.Signal, lasts time.Duration) {
	must := func(err error) {
		b.Helper()
		if err != nil {
			b.Fatal(err)
		}
	}
	full, err := scenario.Parse([]byte(`{"duration_s": 1, "site": {"cap_w": 64000, "nodes": 4, "accelerators_per_node": 8},
		"jobs": [{"name": "load", "count": 4, "accelerators": 8}]}`))
	must(err)
	dir := b.TempDir()
	bed, err := testbed.Start(b.Context(), testbed.Config{Scenario: full, Dir: dir, Credentials: filepath.Join(dir, "splay"), Demo: true})
	must(err)
	defer func() { must(bed.Close()) }()
	operator, err := bed.Client(patience)
	must(err)
	defer operator.Close()

	load := startLoad(b, operator)
	defer load.stop()
	time.Sleep(time.Second)
	first, began := bed.Term(), time.Now()
	time.Sleep(failoverSteady)
	leader, lost := testbed.ControllerName(bed.Leader()), time.Now()
	must(bed.Signal(signal, leader))
	time.Sleep(lasts)
	back := time.Now()
	if signal == syscall.SIGKILL {
		must(bed.Start(leader))
	} else {
		must(bed.Signal(syscall.SIGCONT, leader))
	}
	time.Sleep(2 * failoverSteady)
	ended := time.Now()
	load.stop()

	b.ReportMetric(0, "ns/op")
	b.ReportMetric(load.perSecond(began, lost), "jobs/s-before")
	b.ReportMetric(load.perSecond(back, ended), "jobs/s-after")
	b.ReportMetric(load.longestGap(lost, back).Seconds(), "s-gap-lost")
	b.ReportMetric(load.longestGap(back, ended).Seconds(), "s-gap-back")
	b.ReportMetric(float64(bed.Term()-first), "terms")
}

// load is a set of callers, and the times at which their submissions were acknowledged.
type load struct {
	stop func()

	mu           sync.Mutex
	acknowledged []time.Time // in order
}

func startLoad(b *testing.B, c *client.Client) *load {
	ctx, cancel := context.WithCancel(b.Context())
	var callers sync.WaitGroup
	l := &load{stop: func() { cancel(); callers.Wait() }}
	repeat := func(call func() error) {
		callers.Go(func() {
			for err := call(); ctx.Err() == nil; err = call() {
				if err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	spec := &pb.JobSpec{Gpus: 8, Command: []string{"python", "train.py", "--config", "configs/large.yaml"}, Dir: "/srv/runs"}
	for i := range failoverSubmitters {
		repeat(func() error {
			_, err := c.Submit(ctx, &pb.SubmitRequest{Spec: spec, User: fmt.Sprint("user-", i*i/512)})
			if err == nil {
				l.mu.Lock()
				defer l.mu.Unlock()
				l.acknowledged = append(l.acknowledged, time.Now())
			}
			return err
		})
	}
	for range failoverReaders {
		repeat(func() error {
			time.Sleep(5 * time.Millisecond)
			_, err := c.GetJob(ctx, &pb.GetJobRequest{Id: 1, Consistency: pb.Consistency_CONSISTENCY_STRICT})
			return err
		})
	}
	return l
}

func (l *load) between(from, to time.Time) []time.Time {
	i, _ := slices.BinarySearchFunc(l.acknowledged, from, time.Time.Compare)
	j, _ := slices.BinarySearchFunc(l.acknowledged, to, time.Time.Compare)
	return l.acknowledged[i:j]
}

func (l *load) perSecond(from, to time.Time) float64 {
	return float64(len(l.between(from, to))) / to.Sub(from).Seconds()
}

func (l *load) longestGap(from, to time.Time) (longest time.Duration) {
	for _, at := range l.between(from, to) {
		longest, from = max(longest, at.Sub(from)), at
	}
	return max(longest, to.Sub(from))
}
