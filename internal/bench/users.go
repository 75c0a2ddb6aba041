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

	"splay/internal/api/pb"
	"splay/internal/client"
	"splay/internal/record"
	"splay/internal/rig"
	"splay/internal/scenario"
	"splay/internal/site"
	"splay/internal/testbed"
	"splay/internal/wait"
)

const (
	callTimeout = 5 * time.Second
	retryPause  = 25 * time.Millisecond
	auditWithin = time.Minute
)

// users are a scenario's clients and its operator. They use the API as anybody would.
type users struct {
	ctx   context.Context
	end   context.CancelFunc
	calls sync.WaitGroup
	bed   *testbed.Site
	api   *client.Client
	until time.Duration // what they hear after it is not in the records
	caps  chan site.Watts

	overloads atomic.Int64

	mu      sync.Mutex
	meter   *record.Meter // only its Cap is theirs
	jobs    []record.Job
	ids     []site.JobID // by job; 0 until acknowledged
	doomed  map[int]bool // cancelled, perhaps before they were acknowledged
	inForce site.Watts
}

func startUsers(ctx context.Context, bed *testbed.Site, s *scenario.Scenario, meter *record.Meter, clients int) (*users, error) {
	api, err := bed.Client(callTimeout)
	if err != nil {
		return nil, err
	}
	u := &users{
		bed: bed, api: api, until: s.Duration(), caps: make(chan site.Watts, 2*scenario.MaxEvents), meter: meter,
		ids: make([]site.JobID, len(bed.Jobs)), doomed: map[int]bool{}, inForce: site.Watts(s.Site.CapW),
	}
	u.ctx, u.end = context.WithCancel(ctx)
	var later []*scenario.Job
	for i := range bed.Jobs {
		job := &bed.Jobs[i]
		if u.jobs = append(u.jobs, rig.Row(job)); !job.Running && job.Submit < u.until {
			later = append(later, job)
		}
	}
	for i, index := range bed.Running {
		u.ids[index] = site.JobID(i + 1)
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
	u.calls.Go(u.orderCaps)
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
func (u *users) note(change func(now time.Duration)) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if now := u.bed.Now(); now < u.until && u.ctx.Err() == nil {
		change(now)
	}
}

func (u *users) submit(api *client.Client, job *scenario.Job) {
	if u.ctx.Err() != nil {
		return
	}
	row, g := &u.jobs[job.Index], job.Group
	u.note(func(now time.Duration) { row.Submitted = now })
	submit := func(ctx context.Context, request *pb.SubmitRequest) (*pb.SubmitResponse, error) {
		response, err := api.Submit(ctx, request)
		if client.Code(err) == connect.CodeResourceExhausted {
			u.overloads.Add(1)
		}
		return response, err
	}
	response, err := insist(u.ctx, submit, &pb.SubmitRequest{
		Spec: &pb.JobSpec{
			Name: job.Name, Gpus: uint32(g.Accelerators), Priority: g.Priority, PowerPriority: g.Priority, Preemptible: g.Preemptible, Split: true,
		},
		User: g.User, IdempotencyKey: job.Name,
	})
	u.note(func(now time.Duration) {
		if err != nil {
			row.State = record.Refused
			return
		}
		row.Acked, row.State, u.ids[job.Index] = now, record.Queued, site.JobID(response.GetId())
		if u.bed.Define(u.ids[job.Index], job.Index); u.doomed[job.Index] {
			u.cancelJob(job.Index)
		}
	})
}

// cancel cancels the jobs of a group that have been submitted.
func (u *users) cancel(group string) {
	u.note(func(time.Duration) {
		for i := range u.jobs {
			if row := &u.jobs[i]; row.Group.Name == group && row.Submitted != record.Never {
				if u.doomed[i] = true; u.ids[i] != 0 {
					u.cancelJob(i)
				}
			}
		}
	})
}

func (u *users) cancelJob(index int) {
	request := &pb.CancelJobRequest{Id: uint64(u.ids[index])}
	u.calls.Go(func() {
		response, _ := insist(u.ctx, u.api.CancelJob, request) // the audit shows what came of it
		u.note(func(now time.Duration) {
			if row := &u.jobs[index]; response.GetState() == pb.JobState_JOB_STATE_CANCELLED && row.State != record.Cancelled {
				row.State, row.Ended = record.Cancelled, now
			}
		})
	})
}

// setCap orders a cap, after any earlier order is stored. A raise is in force from now.
func (u *users) setCap(watts site.Watts) {
	u.note(func(now time.Duration) {
		if watts > u.inForce {
			u.inForce = watts
			u.meter.Cap(now, watts)
		}
		u.caps <- watts
	})
}

// orderCaps repeats each order until it is in force, or is stored and another waits.
func (u *users) orderCaps() {
	for {
		var watts site.Watts
		select {
		case <-u.ctx.Done():
			return
		case watts = <-u.caps:
		}
		request := &pb.SetCapRequest{CapW: float64(watts), IdempotencyKey: rand.Text()}
		response, err := insist(u.ctx, u.api.SetCap, request)
		for err == nil && !response.GetInForce() && len(u.caps) == 0 {
			response, err = insist(u.ctx, u.api.SetCap, request)
		}
		u.note(func(now time.Duration) {
			if response.GetInForce() && len(u.caps) == 0 {
				u.inForce = watts
				u.meter.Cap(now, watts)
			}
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
	for i := range u.jobs {
		row, job := &u.jobs[i], known[u.ids[i]]
		switch state := job.GetState(); {
		case row.Acked == record.Never:
		case job.GetSpec().GetName() != row.Name:
			row.State = record.Lost
		case state == pb.JobState_JOB_STATE_CANCELLED || state == pb.JobState_JOB_STATE_STOPPING && u.doomed[i]:
			row.State = record.Cancelled
		case state.Ended(): // only the hardware can say that it is done
			row.State = record.Failed
		default:
			row.State = record.Queued
		}
	}
	return u.jobs, nil
}
