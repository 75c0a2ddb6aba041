package vouchd

import (
	"context"
	"net"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/vouch"
	"splay/internal/daemon/clock"
)

const asker site.NodeID = 9

// panel is three witnesses on this machine, and a task that asks them.
type panel struct {
	*testing.T
	Panel
	servers  []*httptest.Server
	deadline atomic.Int64
	reads    atomic.Int64
}

func newPanel(t *testing.T) *panel {
	p := &panel{T: t, Panel: Panel{ID: vouch.PanelID{Job: 1, Attempt: 1}, Asker: asker}}
	for i := range byte(3) {
		conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		key, witness := auth.Key{i}, NewWitness()
		go witness.Serve(t.Context(), conn, func() auth.Key { return key })
		server := httptest.NewTLSServer(witness)
		t.Cleanup(server.Close)
		p.servers = append(p.servers, server)
		p.Witnesses = append(p.Witnesses, Contact{Address: conn.LocalAddr().String(), Key: key.ForAsker(asker)})
	}
	return p
}

// hold runs a task that begins with some contacts. The controllers want it as often as they are given.
func (p *panel) hold(first Panel, wanted int64) {
	task := Task{Term: time.Second, Panel: first, Refresh: time.Hour, Extend: func(deadline mono.Time) { p.deadline.Store(int64(deadline)) }}
	task.Read = func(context.Context) (Panel, bool) { return p.Panel, p.reads.Add(1) <= wanted }
	p.run(task)
}

func (p *panel) run(task Task) {
	if task.Keep == nil {
		task.Keep = func(context.Context, Panel) error { return nil }
	}
	done := make(chan error)
	go func() { done <- Hold(p.Context(), task) }()
	p.Cleanup(func() {
		if err := <-done; err != nil {
			p.Error(err)
		}
	})
}

func (p *panel) await(what string, holds func() bool) {
	p.Helper()
	for began := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			p.Fatal("never true:", what)
		}
	}
}

// awaitRenewal waits for a deadline that counts from after this call.
func (p *panel) awaitRenewal() {
	p.Helper()
	least := clock.Now().Add(time.Second)
	p.await("the deadline is put off", func() bool { return mono.Time(p.deadline.Load()) > least })
}

// expectNoRenewal waits while the task asks the controllers several times, and its witnesses more often.
func (p *panel) expectNoRenewal() {
	p.Helper()
	most, reads := clock.Now().Add(time.Second), p.reads.Load()
	p.await("the task asks the controllers", func() bool { return p.reads.Load() > reads+4 })
	if mono.Time(p.deadline.Load()) > most {
		p.Error("the deadline was put off")
	}
}

func (p *panel) order(witness int, order vouch.Order) vouch.Answer {
	p.Helper()
	server := p.servers[witness]
	answer, err := Summon(p.Context(), server.Client(), strings.TrimPrefix(server.URL, "https://"), order)
	if err != nil {
		p.Fatal(err)
	}
	return answer
}

func TestATaskIsRenewedUntilMostOfItsWitnessesAreDismissed(t *testing.T) {
	p := newPanel(t)
	p.hold(p.Panel, 0)
	dismissal := vouch.Order{Panel: p.ID, Refuse: time.Hour, Suspects: []site.NodeID{7}}
	p.awaitRenewal()
	first := p.order(0, dismissal)
	p.awaitRenewal()
	if answer := p.order(1, dismissal); len(answer.Missed) != 1 || answer.Missed[0] != 7 {
		t.Errorf("a witness misses %v", answer.Missed)
	}
	p.expectNoRenewal()
	if again := p.order(0, dismissal); first.Refusal == 0 || again.Refusal != first.Refusal {
		t.Errorf("one refusal has the names %d and %d", first.Refusal, again.Refusal)
	}
}

func TestAWitnessAnswersNoQuestionUnderAnotherNodesKey(t *testing.T) {
	p := newPanel(t)
	other := p.Panel
	other.Asker++
	p.hold(other, 0)
	p.expectNoRenewal()
}

func TestATaskLearnsItsWitnessesOrTheirNewKeysFromOneRead(t *testing.T) {
	for name, count := range map[string]int{"none known": 0, "old keys": 3} {
		t.Run(name, func(t *testing.T) {
			p := newPanel(t)
			first := Panel{ID: p.ID, Asker: asker}
			for _, contact := range p.Witnesses[:count] {
				first.Witnesses = append(first.Witnesses, Contact{Address: contact.Address})
			}
			p.hold(first, 1)
			p.await("the task asks the controllers", func() bool { return p.reads.Load() > 0 })
			p.awaitRenewal()
		})
	}
}

// A witness that the task does not need yet may have a new key or address.
func TestATaskReadsItsContactsAgainThoughItsWitnessesHaveNotFailedIt(t *testing.T) {
	p := newPanel(t)
	// The term is so long that only a refresh can cause a read.
	task := Task{Term: time.Hour, Panel: p.Panel, Renewed: clock.Now(), Refresh: 50 * time.Millisecond, Extend: func(mono.Time) {}}
	task.Read = func(context.Context) (Panel, bool) { return p.Panel, p.reads.Add(1) > 0 }
	p.run(task)
	p.await("the task reads its contacts again and again", func() bool { return p.reads.Load() > 2 })
}

func TestATaskAsksOnlyItsLatestPanelAndHasItKept(t *testing.T) {
	former, p := newPanel(t), newPanel(t)
	p.Serial = 7
	p.Unconfirmed = true
	var kept atomic.Uint64
	reread := make(chan struct{})
	task := Task{Term: time.Second, Panel: former.Panel, Refresh: time.Hour, Reread: reread}
	task.Extend = func(deadline mono.Time) { p.deadline.Store(int64(deadline)) }
	task.Keep = func(_ context.Context, panel Panel) error {
		kept.Store(panel.Serial)
		return nil
	}
	// The first answer names the new panel, and the second the former one again.
	task.Read = func(context.Context) (Panel, bool) {
		if reads := p.reads.Add(1); reads > 1 {
			return former.Panel, reads == 2
		}
		return p.Panel, true
	}
	p.run(task)
	p.await("the new panel is kept", func() bool { return kept.Load() == 7 })
	reread <- struct{}{}
	p.await("the task reads again", func() bool { return p.reads.Load() > 1 })
	p.awaitRenewal()
	for witness := range 2 {
		p.order(witness, vouch.Order{Panel: p.ID, Refuse: time.Hour})
	}
	p.expectNoRenewal()
}

// The cluster has gone back to a backup from before the task had witnesses, so no leader will ever dismiss them.
func TestATaskDropsWitnessesThatItsClusterDoesNotKnow(t *testing.T) {
	p := newPanel(t)
	p.Serial = 7
	var dropped atomic.Bool
	reread := make(chan struct{})
	var goneBack atomic.Bool
	task := Task{Term: time.Second, Panel: p.Panel, Refresh: time.Hour, Reread: reread}
	task.Extend = func(deadline mono.Time) { p.deadline.Store(int64(deadline)) }
	task.Keep = func(_ context.Context, panel Panel) error {
		dropped.Store(len(panel.Witnesses) == 0)
		return nil
	}
	task.Read = func(context.Context) (Panel, bool) {
		p.reads.Add(1)
		return Panel{ID: p.ID, Asker: asker}, goneBack.Swap(false)
	}
	p.run(task)
	p.awaitRenewal()
	goneBack.Store(true)
	p.await("the task stores that it has no witnesses", func() bool {
		reread <- struct{}{}
		return dropped.Load()
	})
	p.expectNoRenewal()
}
