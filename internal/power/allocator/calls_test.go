package allocator

import (
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/wire"
)

func TestAReadTellsOfACallThatWasNotServed(t *testing.T) {
	for name, call := range map[string]func(*Host, mono.Time){
		"ignored": func(h *Host, now mono.Time) { h.Serve(now, &wire.Request{Node: 1}) },
		"shed":    func(h *Host, now mono.Time) { h.Admit(now, 1, time.Second) },
	} {
		w := calm(t, plain())
		w.fleet[1].holder = nil
		w.run(3 * time.Second)
		read := func() NodeGrant {
			answer, _ := w.read(w.hosts[2], Read{Nodes: []site.NodeID{1}, Stale: true})
			return answer.Grants[0]
		}
		if grant := read(); grant.Called < 2*time.Second {
			t.Errorf("before a call that is %s, got %+v", name, grant)
		}
		p := w.hosts[1]
		p.call(p.host, func(now mono.Time) { call(p.host, now) })
		w.run(10 * ms)
		if grant := read(); grant.Called == 0 || grant.Called > 200*ms || grant.Age < 2*time.Second {
			t.Errorf("after a call that is %s, got %+v", name, grant)
		}
	}
}

func TestTheCallOfARevokedNodeDoesNotDateAGrant(t *testing.T) {
	w := calm(t, plain())
	const revoked = 999
	p := w.hosts[1]
	p.call(p.host, func(now mono.Time) { p.host.Admit(now, revoked, 0) })
	w.run(10 * ms)
	answer, _ := w.read(w.hosts[2], Read{Nodes: []site.NodeID{revoked}, Stale: true})
	if grant := answer.Grants[0]; grant.Called == 0 || grant.Server != 0 || !grant.Stale {
		t.Errorf("got %+v", grant)
	}
}
