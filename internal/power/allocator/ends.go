package allocator

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// A node repeats a task's end in every request until its assignment reflects it. When a job of 32,768 nodes stops, that is
// 430,000 ends a second. They would all come to the socket on which the leader answers pings, and it would propose each
// again for as long as the first copy was not applied. So the slower its log, the more it would have to write.
//
// A Host therefore passes on new ends at once, but repeats only while a round has under fewEnded, or once in repeatEnds for
// each node. A lost message costs a quiet site one renewal, and a flooded one a second.
const (
	fewEnded   = 8
	repeatEnds = time.Second
)

// passedEnds says which of a node's ends were last passed on, to whom and when.
type passedEnds struct {
	digest uint64
	to     site.ControllerID
	at     mono.Time
}

// passEnds queues a request's ends for the leader, if they are due.
func (h *Host) passEnds(now mono.Time, n *node, request *wire.Request) {
	statuses := request.Tasks[:min(len(request.Tasks), site.MaxAccelerators)]
	if len(statuses) == 0 || len(h.ended)+len(statuses) > maxEnded {
		return
	}
	next := passedEnds{to: h.role.Leader, at: now}
	for _, status := range statuses {
		const prime = 1099511628211 // FNV's. A collision only delays an end.
		next.digest = ((next.digest^uint64(status.Job))*prime ^ uint64(status.Attempt)) * prime
	}
	repeated := next.digest == n.ends.digest && next.to == n.ends.to && now.Sub(n.ends.at) < repeatEnds
	if repeated && len(h.ended) >= fewEnded {
		return
	}
	n.ends = next
	for _, status := range statuses {
		h.ended = append(h.ended, Ended{n.ID, status, n.finalMeter(request.Meters, status), request.Made})
	}
}
