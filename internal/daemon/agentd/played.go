package agentd

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/cluster/vouch"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/nodelog"
	"splay/internal/daemon/vouchd"
	"splay/internal/power/wire"
)

const (
	// firstReadPatience bounds the read that tells a played task its term, and firstReadPause follows one that failed.
	firstReadPatience = 5 * time.Second
	firstReadPause    = time.Second
)

// Vouching is the part in package vouch of a [Guest] whose tasks have no command, and are played by simulated accelerators.
//
// A real task has its first deadline from its claim, before it begins. A played one makes no claim and begins at once,
// so it has no deadline until a controller has answered its first read.
type Vouching struct {
	// Orders, unless it is nil, makes the node a witness. It takes the leader's orders, and the other machines reach it at Address.
	Orders  net.Listener
	Address string
	// MayConsent reports whether a task's job may have a term. No other task reads anything.
	MayConsent func(*wire.Task) bool
	// Handshakes paces the check-ins and the tasks' first reads of all the nodes that share a process.
	Handshakes *rate.Limiter
	// Extend gives each later deadline to what plays the task. It must not block.
	Extend func(job site.JobID, attempt uint32, deadline mono.Time)
}

// ServeVouched is Serve for a node whose played tasks keep deadlines, and which may be a witness.
func (g *Guest) ServeVouched(ctx context.Context, v Vouching) error {
	m := g.machine
	if v.Orders != nil {
		err := m.servePlayedWitness(ctx, &v)
		if err != nil {
			return err
		}
	}
	m.tasks = &timedTasks{Tasks: m.tasks, ctx: ctx, vouching: v, record: m.record}
	return m.serve(ctx)
}

// servePlayedWitness begins to answer tasks and the leader, and checks in so that the controllers know where.
func (m *machine) servePlayedWitness(ctx context.Context, v *Vouching) error {
	err := m.certificate.offer(m.record.Credential)
	if err != nil {
		return err
	}
	api, err := m.connect(nil)
	if err != nil {
		return err
	}
	served := http.NewServeMux()
	served.Handle(vouchd.OrderPattern, m.beWitness(ctx, v.Orders.Addr()))
	go nodelog.Serve(ctx, v.Orders, m.certificate.server.Load, served)
	identity := m.record.Identity
	go func() {
		if v.Handshakes.Wait(ctx) == nil {
			m.keepInTouch(ctx, api, identity, v.Address)
		}
	}()
	return nil
}

// timedTasks are played [Tasks] whose deadlines are put off for as long as they are assigned.
type timedTasks struct {
	Tasks
	ctx      context.Context
	vouching Vouching
	record   *record

	mu   sync.Mutex
	held map[playedTask]context.CancelFunc
}

type playedTask struct {
	job     site.JobID
	attempt uint32
}

// Run implements [Tasks].
func (t *timedTasks) Run(tasks []wire.Task) {
	t.Tasks.Run(tasks)
	t.mu.Lock()
	defer t.mu.Unlock()
	held := map[playedTask]context.CancelFunc{}
	for i := range tasks {
		task := playedTask{tasks[i].Job, tasks[i].Attempt}
		release, begun := t.held[task]
		if !begun && (tasks[i].Stop || !t.vouching.MayConsent(&tasks[i])) {
			continue
		}
		if !begun {
			release = t.begin(task)
		}
		held[task] = release
		delete(t.held, task)
	}
	for _, release := range t.held {
		release()
	}
	t.held = held
}

func (t *timedTasks) begin(task playedTask) context.CancelFunc {
	ctx, release := context.WithCancel(t.ctx)
	go func() {
		err := t.hold(ctx, task)
		if err != nil && ctx.Err() == nil {
			slog.Error("cannot keep a task's deadline", "job", task.job, "error", err)
		}
	}()
	return release
}

// hold learns a task's term and panel, and then keeps putting off its deadline until ctx ends.
func (t *timedTasks) hold(ctx context.Context, task playedTask) error {
	err := t.vouching.Handshakes.Wait(ctx)
	if err != nil {
		return err
	}
	credential := t.record.credential()
	t.record.mu.Lock()
	controllers := slices.Sorted(maps.Values(t.record.Roster.Addresses))
	t.record.mu.Unlock()
	api, err := client.New(client.Config{Controllers: controllers, CA: []byte(credential.CA), Token: credential.Token})
	if err != nil {
		return err
	}
	defer api.Close()

	var term time.Duration // 0 until the first read has told it, and the same ever after
	read := func(ctx context.Context, storedPanel uint64) (*pb.GetTaskResponse, vouchd.Panel, error) {
		ctx, cancel := context.WithTimeout(ctx, cmp.Or(term/2, firstReadPatience))
		defer cancel()
		q := &pb.GetTaskRequest{Job: uint64(task.job), Attempt: task.attempt, Running: true, StoredPanel: storedPanel}
		answer, err := api.GetTask(ctx, q)
		return answer, panelOf(credential.Node, q, answer.GetPanel()), err
	}
	asked := clock.Now()
	first, panel, err := read(ctx, 0)
	for err != nil && wait.For(ctx, firstReadPause) {
		asked = clock.Now()
		first, panel, err = read(ctx, 0)
	}
	term = pb.Duration(first.GetSpec().GetRequeueAfterS()) / 2
	if term == 0 {
		return err
	}
	extend := func(deadline mono.Time) { t.vouching.Extend(task.job, task.attempt, deadline) }
	if first.GetAbandoned() {
		extend(asked)
		return nil
	}
	if clock.Now().Sub(asked) < term/2 {
		extend(asked.Add(term))
	} else { // a real task would not have begun on so slow an answer, and the holder asks again at once
		asked = 0
	}
	return vouchd.Hold(ctx, vouchd.Task{
		Term: term, Panel: panel, Renewed: asked, Refresh: vouch.Refresh, Extend: extend,
		Read: func(ctx context.Context) (vouchd.Panel, bool) {
			answer, panel, err := read(ctx, 0)
			return panel, err == nil && !answer.GetAbandoned()
		},
		Keep: func(ctx context.Context, panel vouchd.Panel) error {
			if !panel.Unconfirmed {
				return nil
			}
			_, _, err := read(ctx, panel.Serial)
			return err
		},
	})
}
