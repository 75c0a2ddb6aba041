package store_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/daemon/store"
)

// replica runs a node on its own goroutine and a real disk. Messages are encoded,
// and passed in memory.
type replica struct {
	tb       testing.TB
	node     *consensus.Node
	disk     *store.Disk
	inbox    chan func()
	peers    []*replica
	stop     chan struct{}
	snapshot []byte
	applied  func(command []byte)
	led      func()
}

var origin = time.Now()

func now() mono.Time { return mono.Time(time.Since(origin)) }

func (r *replica) post(f func()) {
	select {
	case r.inbox <- f:
	case <-r.stop:
	}
}

func (r *replica) run() {
	timer := time.NewTimer(0)
	for {
		select {
		case <-r.stop:
			return
		case <-timer.C:
		case f := <-r.inbox:
			for f(); len(r.inbox) > 0; {
				(<-r.inbox)()
			}
		}
		r.node.Tick(now())
		r.node.Collect(now()).Make(r)
		timer.Reset(r.node.Next().Sub(now()))
	}
}

func (r *replica) Send(m *consensus.Message) {
	data, _ := m.MarshalBinary()
	to := r.peers[m.To-1]
	to.post(func() {
		var m consensus.Message
		if err := m.UnmarshalBinary(data); err != nil {
			r.tb.Error(err)
		}
		to.node.Receive(now(), &m)
	})
}

func (r *replica) Write(b *consensus.Batch) {
	go func() {
		err := r.disk.Write(b)
		r.post(func() { r.node.Written(now(), b, err) })
	}()
}

func (r *replica) Restore(uint64, []byte)            {}
func (r *replica) Apply(_ uint64, command []byte)    { r.applied(command) }
func (r *replica) Capture(index uint64)              { r.node.Captured(index, r.snapshot) }
func (r *replica) Sought([]site.NodeID)              {}
func (r *replica) Readable(uint64)                   {}
func (r *replica) Reconfigured(consensus.Membership) {}
func (r *replica) Led(id site.ControllerID, _ uint64) {
	if id != 0 && r.peers[id-1] == r {
		r.led()
	}
}

// BenchmarkProposals has three nodes on one disk, and clients at the leader that
// each wait for a 300-byte command to be applied before they send the next.
func BenchmarkProposals(b *testing.B) {
	for _, load := range []struct{ clients, snapshotMB int }{{1, 0}, {64, 0}, {64, 100}, {1024, 0}} {
		b.Run(fmt.Sprintf("clients=%d/snapshot=%dMB", load.clients, load.snapshotMB), func(b *testing.B) {
			propose(b, load.clients, make([]byte, load.snapshotMB<<20))
		})
	}
}

func propose(b *testing.B, clients int, snapshot []byte) {
	var (
		running    sync.WaitGroup
		leader     *replica
		elect      sync.Once
		latencies  []time.Duration
		stop, done = make(chan struct{}), make(chan struct{})
		replicas   = make([]*replica, 3)
	)
	send := func() {
		command := make([]byte, 300)
		binary.BigEndian.PutUint64(command, uint64(now()))
		if err := leader.node.Propose(command); err != nil {
			b.Error(err)
		}
	}
	for i := range replicas {
		dir := b.TempDir()
		disk, _, err := store.Open(dir)
		check(b, err)
		founding := consensus.Found(1, consensus.Founders(1, 2, 3), 0, snapshot)
		check(b, disk.Write(founding))
		r := &replica{tb: b, disk: disk, inbox: make(chan func(), 1<<16), peers: replicas, stop: stop, snapshot: snapshot, applied: func([]byte) {}}
		stored := consensus.Stored{Ballot: founding.Ballot, Snapshot: founding.Snapshot}
		r.node = consensus.New(now(), consensus.Config{Self: site.ControllerID(i + 1), Boot: 1}, stored, r)
		r.led = func() {
			elect.Do(func() {
				leader = r
				b.ResetTimer()
				r.applied = func(command []byte) {
					latencies = append(latencies, now().Sub(mono.Time(binary.BigEndian.Uint64(command))))
					if len(latencies) == b.N {
						close(done)
					}
					send()
				}
				for range clients {
					send()
				}
			})
		}
		replicas[i] = r
	}
	for _, r := range replicas {
		running.Go(r.run)
	}
	<-done
	b.StopTimer()
	close(stop)
	running.Wait()
	for _, r := range replicas {
		check(b, r.disk.Close())
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "proposals/s")
	for name, rank := range map[string]int{"p50-ms": len(latencies) / 2, "p99-ms": len(latencies) * 99 / 100, "worst-ms": len(latencies) - 1} {
		b.ReportMetric(latencies[rank].Seconds()*1e3, name)
	}
}
