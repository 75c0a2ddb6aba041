package controllerd

import (
	"context"
	"net/http"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/daemon/clock"
)

// Surroundings are what a caller may put in the place of the machine's own. Production uses the zero value.
type Surroundings struct {
	Clock   clock.Clock
	Network Network
	// Disk returns what to write to in place of the store.
	Disk func(store Disk) Disk
	// Report is told each change of the process's standing.
	Report func(Standing)
	// CountRequestTime is told how long each of the nodes' datagrams was inside the process. It must not block.
	CountRequestTime func(time.Duration)
	// Lock and Stall are as in [api.Config].
	Lock  func(ctx context.Context, clusters int) error
	Stall func(ctx context.Context, length time.Duration) error
}

// Disk stores what Raft must not forget.
type Disk interface {
	Write(*consensus.Batch) error
}

// Network stands between a process and its sockets. Every link has a controller
// or an allocator at one end, so agents need none.
type Network interface {
	// Cross returns how long a message takes over a link, if it arrives at all.
	Cross(from, to Party) (delay time.Duration, arrives bool)
	// Lag calls send when telemetry is to leave.
	Lag(send func())
	// Gate returns what takes the API's calls in place of next.
	Gate(self Party, next http.Handler) http.Handler
}

// Party is one end of a link. The zero Party is a client of the API.
type Party struct {
	Controller site.ControllerID
	Node       site.NodeID
}

func (p *process) self() Party { return Party{Controller: p.config.ID} }

// cross is [Network.Cross]. With no Network, every message arrives at once.
func (p *process) cross(from, to Party) (delay time.Duration, arrives bool) {
	if p.outside.Network == nil {
		return 0, true
	}
	return p.outside.Network.Cross(from, to)
}

// arrive calls take for a message from another controller or allocator.
func (p *process) arrive(from site.ControllerID, take func()) {
	switch delay, arrives := p.cross(Party{Controller: from}, p.self()); {
	case !arrives:
	case delay == 0:
		take()
	default:
		time.AfterFunc(delay, take)
	}
}

func (p *process) report(standing Standing) {
	if p.outside.Report != nil {
		p.outside.Report(standing)
	}
}
