package harness

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/daemon/controllerd"
	"splay/internal/lab/scenario"
)

// Conditions are a benchmark's faults, as one controller imposes them on itself.
type Conditions struct {
	Delay, Jitter time.Duration
	Loss          float64
	TelemetryLag  time.Duration
	Cuts          []Cut
	StallDisk     bool
}

// Cut is a group that reaches nobody outside it, nor, unless OneWay, hears them.
type Cut struct {
	Controllers []site.ControllerID
	Nodes       []site.NodeID // in rising order
	OneWay      bool
}

func (c *Cut) has(p controllerd.Party) bool {
	_, node := slices.BinarySearch(c.Nodes, p.Node)
	return node || slices.Contains(c.Controllers, p.Controller)
}

func (c *Conditions) cuts(from, to controllerd.Party) bool {
	for i := range c.Cuts {
		if cut := &c.Cuts[i]; scenario.Severs(cut.has(from), cut.has(to), cut.OneWay) {
			return true
		}
	}
	return false
}

// faults is a [controllerd.Network] under the current Conditions.
type faults struct{ atomic.Pointer[Conditions] }

// Cross implements [controllerd.Network].
func (f *faults) Cross(from, to controllerd.Party) (delay time.Duration, arrives bool) {
	c := f.Load()
	return c.Delay + rand.N(c.Jitter+1), !c.cuts(from, to) && rand.Float64() >= c.Loss
}

func (f *faults) Lag(send func()) { time.AfterFunc(f.Load().TelemetryLag, send) }

// Gate leaves the API's callers unanswered while the controller is cut off.
func (f *faults) Gate(self controllerd.Party, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if f.Load().cuts(self, controllerd.Party{}) {
			<-r.Context().Done()
			return
		}
		next.ServeHTTP(w, r)
	})
}

// stallingDisk holds back each write while the current Conditions say so.
type stallingDisk struct {
	controllerd.Disk
	faults *faults
}

func (d stallingDisk) Write(batch *consensus.Batch) error {
	for d.faults.Load().StallDisk {
		time.Sleep(5 * time.Millisecond)
	}
	return d.Disk.Write(batch)
}
