package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pb "splay/api/splayv1"
	"splay/client"
)

// Caps are drawn between these, for each node. The lower has watts for half the
// accelerators at the least level, so admission waits for power too.
const (
	tightW = floorW + gpusPerNode/2*leastW
	ampleW = 12000.0
)

// residentPriority is the highest that the users may take.
const residentPriority = 10

// skewed picks from n, the first few far more often than the rest.
func skewed(n int) int { return int(float64(n) * math.Pow(rand.Float64(), 4)) }

// load runs every kind of client until loading ends, and then until their jobs have ended.
func (r *run) load(ctx, loading context.Context) {
	var all, watching sync.WaitGroup
	for range r.nodes {
		all.Go(func() { r.reside(ctx, loading) })
		all.Go(func() {
			for loading.Err() == nil {
				r.runToEnd(ctx)
			}
		})
	}
	for i := range r.nodes/2 + 1 {
		all.Go(func() {
			for pause(loading, rand.N(time.Second)) {
				if i == 0 {
					r.runUrgent(ctx)
				} else {
					r.runLong(ctx)
				}
			}
		})
	}
	all.Go(func() { paced(loading, r.rate/10, func() { r.submitAndCancel(ctx) }) })
	all.Go(func() { r.changeCaps(ctx, loading) })
	all.Go(func() { r.changeWiring(ctx, loading) })

	reading, stop := context.WithCancel(ctx)
	watching.Go(func() { paced(reading, r.rate*6/10, func() { r.readSomething(ctx) }) })
	all.Wait()
	stop()
	watching.Wait()
}

// paced starts do so many times a second, without waiting for the last to return.
func paced(ctx context.Context, perSecond int, do func()) {
	var calls errgroup.Group
	calls.SetLimit(5 * perSecond)
	for due := time.Now(); pause(ctx, time.Until(due)); due = due.Add(time.Second / time.Duration(perSecond)) {
		calls.TryGo(func() error { do(); return nil })
	}
	_ = calls.Wait() // none fails
}

// attempt makes one call for a change, at any controller. One in ten hangs up early.
func (r *run) attempt(ctx context.Context, c caller, tries *change, call func(context.Context, *client.Client, *try) error) (try, error) {
	if rand.N(10) == 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, rand.N(3*time.Millisecond))
		defer cancel()
	}
	t := try{span: span{From: r.now()}, Outcome: acked}
	err := call(ctx, c.any(), &t)
	if t.Until = r.now(); err != nil {
		if t.Outcome, t.Error = refused, err.Error(); client.Unknown(err) {
			t.Outcome = unknown
		}
	}
	*tries = append(*tries, t)
	return t, err
}

// insist repeats a change until it is acknowledged or refused for good.
func (r *run) insist(ctx context.Context, c caller, tries *change, call func(context.Context, *client.Client, *try) error) try {
	for {
		t, err := r.attempt(ctx, c, tries, call)
		if err == nil || !client.Temporary(err) || !pause(ctx, 20*time.Millisecond) {
			return t
		}
	}
}

// job is a submission under way.
type job struct {
	*submission
	run     *run
	owner   caller
	request *pb.SubmitRequest
	id      uint64
}

func (r *run) newJob(spec *pb.JobSpec) *job { return r.newJobOf(skewed(users), spec) }

func (r *run) newJobOf(user int, spec *pb.JobSpec) *job {
	s := &submission{User: userName(user), GPUs: int(spec.GetGpus()), Priority: spec.GetPriority(), MayBorrow: spec.GetPreemptible(), Command: spec.GetSimulated() == nil}
	r.note(func() {
		s.Key = fmt.Sprint("check-", len(r.Submissions))
		r.Submissions = append(r.Submissions, s)
	})
	if spec.Name = s.Key; s.Command {
		spec.Command, spec.Dir = r.tracedCommand(s.Key, 0.2+rand.Float64()), "/"
	}
	return &job{submission: s, run: r, owner: r.users[user], request: &pb.SubmitRequest{Spec: spec, IdempotencyKey: s.Key}}
}

func (j *job) send(ctx context.Context, c *client.Client, t *try) error {
	answer, err := c.Submit(ctx, j.request)
	t.Job = answer.GetId()
	return err
}

// submit reports whether the job was acknowledged.
func (j *job) submit(ctx context.Context) bool {
	j.id = j.run.insist(ctx, j.owner, &j.Submit, j.send).Job
	j.run.note(func() { j.run.newest = max(j.run.newest, j.id) })
	return j.id != 0
}

func (j *job) cancel(ctx context.Context) {
	j.run.insist(ctx, j.owner, &j.Cancel, func(ctx context.Context, c *client.Client, t *try) error {
		answer, err := c.CancelJob(ctx, &pb.CancelJobRequest{Id: j.id})
		t.State = answer.GetState()
		return err
	})
}

func (j *job) awaitEnd(ctx context.Context) {
	for !ended(j.run.readJob(ctx, j.owner.any(), j.id)) && pause(ctx, 100*time.Millisecond) {
	}
}

// reside keeps one job running throughout. All have one period, so that they are given offsets.
func (r *run) reside(ctx, loading context.Context) {
	j := r.newJob(&pb.JobSpec{Gpus: 3, Priority: residentPriority, PowerPriority: residentPriority, Simulated: &pb.Simulated{PeriodS: 2, Duty: 0.7}})
	if j.submit(ctx) {
		r.note(func() { r.residents = append(r.residents, j.id) })
		<-loading.Done()
		j.cancel(ctx)
		j.awaitEnd(ctx)
	}
}

// runToEnd submits a short job, which may be a gang, and follows it to its end.
func (r *run) runToEnd(ctx context.Context) {
	spec := &pb.JobSpec{Gpus: uint32(1 + skewed(12) + rand.N(4))}
	// The residents may leave no room for a large even gang.
	if spec.Split = spec.GetGpus() > 2; !spec.GetSplit() {
		spec.Nodes = 1 + rand.N(spec.GetGpus())
	}
	// A simulated gang would give back accelerators task by task, and leave no trace of when.
	if spec.GetGpus() == 1 {
		spec.Simulated = &pb.Simulated{PeriodS: 2, Duty: 0.7, WorkS: 1 + 2*rand.Float64()}
	}
	if j := r.newJob(spec); j.submit(ctx) {
		j.awaitEnd(ctx)
	}
}

// submitAndCancel is the bulk of the changes. It reads after each, at any controller.
func (r *run) submitAndCancel(ctx context.Context) {
	spec := &pb.JobSpec{Gpus: uint32(1 + rand.N(gpusPerNode)), Split: true, Priority: -10, Simulated: &pb.Simulated{PeriodS: 3, Duty: 0.7}}
	if rand.N(50) == 0 {
		spec.Gpus = uint32(r.nodes*gpusPerNode + 1)
	}
	j := r.newJob(spec)
	// A user who is refused goes away, and must then find that nothing was made.
	if first, _ := r.attempt(ctx, j.owner, &j.Submit, j.send); first.Outcome == refused || !j.submit(ctx) {
		return
	}
	r.readJob(ctx, j.owner.any(), j.id)
	pause(ctx, rand.N(time.Second))
	j.cancel(ctx)
	j.awaitEnd(ctx)
}

// changeCaps moves the site's cap and the first feeder's, and leaves both ample.
func (r *run) changeCaps(ctx, loading context.Context) {
	onFeeder := (r.nodes + feeders - 1) / feeders
	for turn := 0; pause(loading, time.Second+rand.N(2*time.Second)); turn++ {
		feeder, nodes := wholeSite, r.nodes
		if rand.N(3) == 0 {
			feeder, nodes = 0, onFeeder
		}
		r.orderCap(ctx, feeder, float64(nodes)*(ampleW-(ampleW-tightW)*math.Sqrt(rand.Float64())))
		switch {
		case r.scene.stands:
			// The seal is off for two turns in twelve, so that the nodes go from standing to lending and back.
			r.orderSeal(ctx, turn%12 < 10)
		case turn%8 >= 6:
			// A tight swing budget now and then has the nodes burn ballast when jobs end.
			r.orderSwing(ctx, float64(7-turn%8)*floorW)
		}
	}
	if r.scene.stands {
		r.orderSeal(ctx, true)
	} else {
		r.orderSwing(ctx, 0)
	}
	r.orderCap(ctx, wholeSite, ampleW*float64(r.nodes))
	r.orderCap(ctx, 0, ampleW*float64(onFeeder))
}

// orderSwing sets the swing budget, of which 0 is the usual one.
func (r *run) orderSwing(ctx context.Context, watts float64) {
	if _, err := persist(ctx, r.operator[0].SetSwing, &pb.SetSwingRequest{BudgetW: &watts}); err != nil {
		r.trouble("the swing budget could not be set: %v", err)
	}
}

// ratings are short, so that the time between two orders can use one up.
var ratings = []surge{{}, {1.1, 3}, {1.25, 1}, {1.5, 0.5}}

// orderCap sets a cap of about so many watts, with any rating. No two are equal, so that a read names its order.
func (r *run) orderCap(ctx context.Context, feeder int, watts float64) {
	order := &capOrder{Feeder: feeder, Watts: math.Ceil(watts/1000)*1000 + float64(len(r.Caps)%1000)}
	r.Caps = append(r.Caps, order)
	request := &pb.SetCapRequest{CapW: order.Watts, IdempotencyKey: fmt.Sprint("check-cap-", len(r.Caps))}
	if order.Surge = ratings[rand.N(len(ratings))]; order.Surge != (surge{}) {
		request.Surge = &pb.Surge{Ratio: order.Surge.Ratio, Seconds: order.Surge.Seconds}
	}
	if feeder != wholeSite {
		request.Feeder = new(uint32(feeder))
	}
	r.insist(ctx, r.operator, &order.Tries, func(ctx context.Context, c *client.Client, t *try) error {
		answer, err := c.SetCap(ctx, request)
		t.InForce = answer.GetInForce()
		return err
	})
}
