package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/daemon/translate"
	"splay/internal/lab/record"
	"splay/internal/lab/rig"
	"splay/internal/lab/scenario"
	"splay/internal/lab/testbed"
)

const (
	callTimeout = 5 * time.Second
	retryPause  = 25 * time.Millisecond
	auditWithin = time.Minute
)

// users make the calls of a scenario's users and its operator, through the API as anybody would.
// They are the [rig.Cluster] of records.
type users struct {
	ctx      context.Context
	end      context.CancelFunc
	calls    sync.WaitGroup
	bed      *testbed.Site
	scenario *scenario.Scenario
	api      *client.Client
	until    time.Duration // what they hear after it is not in the records

	overloads atomic.Int64

	mu      sync.Mutex
	records *rig.Users
	jobs    []record.Job
	// The latest order of a cap that was answered, and its answer; nil for a refusal.
	order  *pb.SetCapRequest
	answer *pb.SetCapResponse
}

func startUsers(ctx context.Context, bed *testbed.Site, s *scenario.Scenario, meter *record.Meter, clients int) (*users, error) {
	api, err := bed.Client(callTimeout)
	if err != nil {
		return nil, err
	}
	u := &users{bed: bed, scenario: s, api: api, until: s.Duration()}
	u.records = rig.NewUsers(s, u, &u.jobs, meter)
	u.ctx, u.end = context.WithCancel(ctx)
	var later []*scenario.Job
	for i := range bed.Jobs {
		job := &bed.Jobs[i]
		if u.jobs = append(u.jobs, rig.Row(job)); !job.Running && job.Submit < u.until {
			later = append(later, job)
		}
	}
	for i, index := range bed.Running {
		u.records.Identify(index, site.JobID(i+1))
	}
	slices.SortStableFunc(later, func(a, b *scenario.Job) int { return cmp.Compare(a.Submit, b.Submit) })
	due := make(chan *scenario.Job, len(later))
	for range clients {
		own, err := bed.Client(callTimeout)
		if err != nil {
			return nil, err
		}
		u.calls.Go(func() {
			defer own.Close()
			for job := range due {
				u.submit(own, job)
			}
		})
	}
	u.calls.Go(func() {
		defer close(due)
		for _, job := range later {
			if !wait.For(u.ctx, job.Submit-bed.Now()) {
				return
			}
			if clients > 0 {
				due <- job
			} else {
				u.calls.Go(func() { u.submit(api, job) })
			}
		}
	})
	if every := s.Site.Sources.ReportEvery(); every > 0 {
		u.calls.Go(func() { u.reportSources(every) })
	}
	return u, nil
}

func (u *users) stop() {
	u.end()
	u.calls.Wait()
}

// insist repeats a call until it succeeds, it is refused for good, or ctx ends.
func insist[Request, Response any](ctx context.Context, call func(context.Context, Request) (Response, error), request Request) (Response, error) {
	for {
		response, err := call(ctx, request)
		if err == nil || !client.Temporary(err) && !client.Unknown(err) || !wait.For(ctx, retryPause) {
			return response, err
		}
	}
}

// note changes the records, unless the run is over.
func (u *users) note(change func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.bed.Now() < u.until && u.ctx.Err() == nil {
		change()
	}
}

func (u *users) submit(api *client.Client, job *scenario.Job) {
	if u.ctx.Err() != nil {
		return
	}
	g := job.Group
	u.note(func() { u.records.Submitted(job.Index) })
	submit := func(ctx context.Context, request *pb.SubmitRequest) (*pb.SubmitResponse, error) {
		response, err := api.Submit(ctx, request)
		if client.Code(err) == connect.CodeResourceExhausted {
			u.overloads.Add(1)
		}
		return response, err
	}
	response, err := insist(u.ctx, submit, &pb.SubmitRequest{
		Spec: &pb.JobSpec{
			Name: job.Name, Gpus: uint32(g.Accelerators), Priority: g.Priority, PowerPriority: g.Priority, Preemptible: g.Preemptible, Protected: g.Protected, Split: !g.Even,
			Retries: uint32(g.Retries), Spares: uint32(g.Spares), StallAfterS: g.StallAfterS, PowerLevelW: g.PowerLevelW,
		},
		User: g.User, IdempotencyKey: job.Name,
	})
	u.note(func() {
		id := site.JobID(response.GetId())
		if err == nil {
			u.bed.Define(id, job.Index)
		}
		u.records.Answered(job.Index, id)
	})
}

func (u *users) Now() time.Duration { return min(u.bed.Now(), u.until-1) }

func (u *users) Cancel(id site.JobID, cancelled func()) {
	u.calls.Go(func() {
		response, _ := insist(u.ctx, u.api.CancelJob, &pb.CancelJobRequest{Id: uint64(id)}) // the audit shows what came of it
		if response.GetState() == pb.JobState_JOB_STATE_CANCELLED {
			u.note(cancelled)
		}
	})
}

func (u *users) SetCap(_ int, watts site.Watts, stored func()) {
	u.calls.Go(func() {
		order := &pb.SetCapRequest{CapW: float64(watts), IdempotencyKey: rand.Text()}
		answer, _ := insist(u.ctx, u.api.SetCap, order)
		u.note(func() {
			u.order, u.answer = order, answer
			stored()
		})
	})
}

// setLimits orders the scenario's swing budget and grid limits.
func (u *users) setLimits(s *scenario.Scenario) {
	order := &pb.SetSwingRequest{BudgetW: &s.Site.SwingW}
	for _, limit := range s.Site.Grid {
		order.Limits = append(order.Limits, translate.LimitMessage(limit.Limit()))
	}
	u.calls.Go(func() { _, _ = insist(u.ctx, u.api.SetSwing, order) }) // the records show what came of it
}

// AwaitCap repeats the latest order, which changes nothing, and is answered once it holds or after a while.
func (u *users) AwaitCap(wanted func() bool, holds func(site.Watts)) {
	switch order := u.order; {
	case !wanted() || u.answer == nil:
	case u.answer.GetInForce():
		holds(site.Watts(order.GetCapW()))
	default:
		u.calls.Go(func() {
			answer, _ := insist(u.ctx, u.api.SetCap, order)
			u.note(func() {
				if wanted() {
					u.answer = answer
					u.AwaitCap(wanted, holds)
				}
			})
		})
	}
}

// audit returns the jobs' records, with what the controllers say became of those
// that they acknowledged. It comes after stop.
func (u *users) audit(ctx context.Context) ([]record.Job, error) {
	defer u.api.Close()
	within, cancel := context.WithTimeout(ctx, auditWithin)
	defer cancel()
	known := map[site.JobID]*pb.Job{}
	for request := (&pb.ListJobsRequest{PageSize: 1000}); ; {
		page, err := insist(within, u.api.ListJobs, request)
		if err != nil {
			return nil, fmt.Errorf("the controllers do not say what became of the jobs: %w", err)
		}
		for _, job := range page.GetJobs() {
			known[site.JobID(job.GetId())] = job
		}
		if request.PageToken = page.GetNextPageToken(); request.GetPageToken() == "" {
			break
		}
	}
	u.records.Audit(func(id site.JobID) rig.Memory {
		state := known[id].GetState()
		return rig.Memory{
			Name: known[id].GetSpec().GetName(), Ended: state.Ended(),
			Cancelled: state == pb.JobState_JOB_STATE_CANCELLED, Stopping: state == pb.JobState_JOB_STATE_STOPPING,
		}
	})
	return u.jobs, nil
}
