package sim

import (
	"cmp"
	"time"

	"splay/internal/base/site"
)

const (
	// shedsPerAnswer is how many requests a Host can shed for the cost of answering one.
	shedsPerAnswer = 10
	// requestBuffer is how many requests wait for a Host that is paused or busy.
	requestBuffer = 8192
)

// processor is the time that a process has for its work. Unless it is starved, work takes none.
type processor struct {
	cost time.Duration // of a Host's answer, or of one of an agent's steps
	free time.Duration // when the work begun so far is done
	// read is the cost of taking a request from the socket, and socket is how many that holds, unless it is 0.
	read   time.Duration
	socket int
}

// NarrowSocket has some servers' sockets hold only so many requests, each of which takes some time to read, even if it is then shed.
// With [World.Starve], it scales the servers of a large site down to a small one.
func (w *World) NarrowSocket(requests int, read time.Duration, servers ...Process) {
	for _, server := range servers {
		m := w.control.machine(site.ControllerID(server))
		m.socket, m.read = requests, read
	}
}

// Starve adds cost to each request that the targets answer or, if they are agents, to each of their steps.
func (w *World) Starve(cost time.Duration, targets ...Process) (undo func()) {
	var starved []*processor
	for _, target := range targets {
		if index, isNode := target.Node(); isNode {
			starved = append(starved, &w.nodes[index].processor)
		} else {
			starved = append(starved, &w.control.machine(site.ControllerID(target)).processor)
		}
	}
	add := func(cost time.Duration) {
		for _, p := range starved {
			p.cost += cost
		}
	}
	add(cost)
	return w.undoable(func() { add(-cost) })
}

// serve puts a request into its Host's socket.
func (d *desk) serve(p *packet) {
	m := p.node.world.control.machine(p.controller)
	if m == nil || m.life == nil || len(m.life.requests) >= cmp.Or(m.socket, requestBuffer) {
		d.drop(p)
		return
	}
	l := m.life
	if len(l.requests) == 0 && m.paused == 0 && m.free <= d.now {
		l.answer(delivery{at: d.now, packet: p})
		return
	}
	l.requests = append(l.requests, delivery{at: d.now, packet: p})
	if len(l.requests) == 1 {
		l.later(max(m.free-d.now, 0), (*life).drain)
	}
}

// drain takes the next request from the socket.
func (l *life) drain() {
	l.answer(l.requests[0])
	if l.requests = l.requests[1:]; len(l.requests) > 0 {
		l.later(l.free-l.desk.now, (*life).drain)
	}
}

func (l *life) answer(request delivery) {
	w, p, now := l.world, request.packet, l.local()
	if !l.host.Admit(now, p.request.Node, l.desk.now-request.at) {
		l.free = l.desk.now + l.read + l.cost/shedsPerAnswer
		l.desk.drop(p)
		return
	}
	l.free = l.desk.now + l.read + l.cost
	if w.options.Witnesses && !l.exchangeMemberships(p) {
		l.desk.drop(p)
		return
	}
	reply := l.host.Serve(now, &p.request)
	if reply != nil {
		p.setReply(reply)
	}
	if reply != nil && reply.Lease.Leave > 0 {
		if l.callees == nil {
			l.callees = map[site.NodeID]*node{}
		}
		l.callees[p.request.Node] = p.node
	}
	if reply == nil || !w.post(l.desk.repliesTo(p.node), l.free, &l.sender, p.node.process, p) {
		l.desk.drop(p)
	}
}
