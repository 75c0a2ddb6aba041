package bench

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/base/wait"
	"splay/internal/lab/scenario"
	"splay/internal/lab/testbed"
)

const (
	// readEvery is the mean pause between two reads of a kind.
	readEvery = 200 * time.Millisecond
	// lagEcho is how long after an injected lag its telemetry may still be on show.
	lagEcho = time.Second
)

// Readings are what a reader of the API has measured.
type Readings struct {
	// Reads are by kind. One that failed counts as [never].
	Reads map[string][]time.Duration
	// TelemetryAges are those of the oldest feeder's, as a reader received them,
	// except while an event had changed their lag.
	TelemetryAges []time.Duration
}

// reader reads the API as dashboards, scripts and a monitoring system would.
type reader struct {
	bed      *testbed.Site
	scenario *scenario.Scenario
	config   client.Config
	api      *client.Client
	web      *http.Client
	end      context.CancelFunc
	calls    sync.WaitGroup

	mu sync.Mutex
	Readings
}

// startReader returns a reader, which does nothing unless it is wanted.
func startReader(ctx context.Context, bed *testbed.Site, s *scenario.Scenario, wanted bool) (*reader, error) {
	r := &reader{bed: bed, scenario: s, config: bed.Operator(callTimeout), Readings: Readings{Reads: map[string][]time.Duration{}}}
	secure, err := auth.Client(r.config.CA)
	if err != nil {
		return nil, err
	}
	r.web = &http.Client{Transport: client.Transport(secure), Timeout: callTimeout}
	if r.api, err = client.New(r.config); err != nil {
		return nil, err
	}
	if ctx, r.end = context.WithCancel(ctx); wanted {
		for kind, read := range r.kinds() {
			r.calls.Go(func() { r.repeat(ctx, kind, read) })
		}
	}
	return r, nil
}

func (r *reader) stop() Readings {
	r.end()
	r.calls.Wait()
	r.api.Close()
	r.web.CloseIdleConnections()
	return r.Readings
}

func (r *reader) repeat(ctx context.Context, kind string, read func(context.Context) error) {
	for pause := scenario.Seconds(r.scenario.SettleS) - r.bed.Now(); wait.For(ctx, pause); pause = rand.N(2 * readEvery) {
		began := time.Now()
		err := read(ctx)
		took := time.Since(began)
		if ctx.Err() != nil {
			return
		} else if err != nil {
			took = never
		}
		r.mu.Lock()
		r.Reads[kind] = append(r.Reads[kind], took)
		r.mu.Unlock()
	}
}

// kinds returns the reads. Each list goes on from its last page.
func (r *reader) kinds() map[string]func(context.Context) error {
	jobs, nodes, grants := &pb.ListJobsRequest{PageSize: 1000}, &pb.ListNodesRequest{PageSize: 1000}, &pb.ListGrantsRequest{PageSize: 1000}
	highest := uint64(1)
	return map[string]func(context.Context) error{
		"1,000 jobs":   paged(r.api.ListJobs, jobs, &jobs.PageToken),
		"1,000 nodes":  paged(r.api.ListNodes, nodes, &nodes.PageToken),
		"1,000 grants": paged(r.api.ListGrants, grants, &grants.PageToken),
		"one job": func(ctx context.Context) error {
			if rand.N(10) == 0 {
				newest, err := r.api.ListJobs(ctx, &pb.ListJobsRequest{PageSize: 1, NewestFirst: true})
				for _, job := range newest.GetJobs() {
					highest = job.GetId()
				}
				return err
			}
			_, err := r.api.GetJob(ctx, &pb.GetJobRequest{Id: 1 + rand.N(highest)})
			return err
		},
		"coherence": func(ctx context.Context) error {
			_, err := r.api.GetCoherence(ctx, &pb.GetCoherenceRequest{})
			return err
		},
		"site":    r.site,
		"metrics": r.metrics,
	}
}

func paged[Request any, Response interface{ GetNextPageToken() string }](
	list func(context.Context, Request) (Response, error), request Request, token *string,
) func(context.Context) error {
	return func(ctx context.Context) error {
		page, err := list(ctx, request)
		*token = page.GetNextPageToken()
		return err
	}
}

func (r *reader) site(ctx context.Context) error {
	began := r.bed.Now()
	site, err := r.api.GetSite(ctx, &pb.GetSiteRequest{HistoryS: 60})
	lagged := func(at time.Duration) bool {
		network, _ := r.scenario.Conditions(at)
		return network.TelemetryLagMS != r.scenario.Network.TelemetryLagMS
	}
	if now := r.bed.Now(); site.GetTelemetry() != nil && !lagged(now) && !lagged(began-lagEcho) {
		r.TelemetryAges = append(r.TelemetryAges, scenario.Seconds(site.GetTelemetry().GetAgeS())+now-began)
	}
	return err
}

// metrics scrapes the leader, which alone reports on the whole site.
func (r *reader) metrics(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+r.bed.Addresses()[r.bed.Leader()]+"/metrics", nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+r.config.Token)
	response, err := r.web.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	_, err = io.Copy(io.Discard, response.Body)
	return err
}
