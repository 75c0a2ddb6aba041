package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/mono"
	"splay/internal/daemon/clock"
	"splay/internal/lab/freeze"
)

// options are a run's settings.
type options struct {
	cluster        client.Profile // with no controllers, the run starts its own
	dir            string
	nodes          int
	rate           int
	duration       time.Duration
	sceneName      string
	allocatorCount int
	only           string // is in the name of every blow
	seed           uint64
}

const (
	users = 8
	// callTimeout outlasts the second that a cut-off controller waits before it answers stale.
	callTimeout = 1500 * time.Millisecond
	// settleWithin bounds the start, and the draining of the queue after the load.
	settleWithin = 90 * time.Second
)

// run is one run of the load against a cluster.
type run struct {
	options
	scene   *scene
	network *network // nil if all processes share this one's
	zero    mono.Time
	fences  bool   // the controllers can fence a node
	traces  string // the file that jobs' commands write to

	operator caller
	users    [users]caller
	// residents are the jobs that run throughout, and newest is the latest to be acknowledged.
	residents []uint64
	newest    uint64
	spared    uint64 // the gang that has spares, or 0

	// sparing is held while a blow tests that gang's recovery, so that its user does not cancel it meanwhile.
	sparing sync.Mutex

	mu sync.Mutex
	record
}

// caller is one token's clients. The first finds a controller by itself. Each of
// the others knows only one, and so keeps calling a controller that is cut off.
type caller []*client.Client

func newCaller(config client.Config) (caller, error) {
	var c caller
	all := config.Controllers
	config.Timeout = callTimeout
	for i := range len(all) + 1 {
		if i > 0 {
			config.Controllers = all[i-1 : i]
		}
		one, err := client.New(config)
		if err != nil {
			return nil, err
		}
		c = append(c, one)
	}
	return c, nil
}

func (c caller) any() *client.Client { return c[rand.N(len(c))] }

func (c caller) close() {
	for _, one := range c {
		one.Close()
	}
}

func (r *run) now() instant { return clock.Now().Sub(r.zero) }

// note changes the record.
func (r *run) note(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
}

func (r *run) trouble(format string, args ...any) {
	r.note(func() { r.Troubles = append(r.Troubles, fmt.Sprintf(format, args...)) })
}

// execute drives the load and returns its record.
func execute(ctx context.Context, o options) (*record, error) {
	r := &run{options: o, zero: clock.Now(), record: record{Format: recordFormat, Began: time.Now(), Scene: o.sceneName}}
	r.scene = sceneNamed(o.sceneName)
	if r.scene.storm != nil {
		var err error
		r.network, err = newNetwork(r.hosts())
		defer r.network.close()
		if err != nil {
			return nil, err
		}
	}
	// Jobs run under accounts of their own, and must reach their hosts and notices beneath it.
	if err := os.Chmod(o.dir, 0o711); err != nil {
		return nil, err
	}
	var own *localCluster
	if len(o.cluster.Controllers) == 0 {
		var err error
		if own, err = r.startControllers(); err != nil {
			return nil, err
		}
		defer own.stop()
	}
	starting, cancel := context.WithTimeout(ctx, settleWithin)
	defer cancel()
	if err := r.signIn(starting); err != nil {
		return nil, err
	}
	if own != nil {
		if err := own.startAllocators(starting); err != nil {
			return nil, err
		}
	}
	fleet, err := r.startAgents(starting)
	defer fleet.stop()
	if err == nil && r.scene.prepare != nil {
		err = r.scene.prepare(r, starting)
	}
	if err != nil {
		return nil, err
	}

	// Whatever is begun during the load is seen through, within settleWithin of its end.
	ctx, cancel = context.WithTimeout(ctx, o.duration+settleWithin)
	defer cancel()
	loading, stop := context.WithTimeout(ctx, o.duration)
	defer stop()
	slog.Info("the load begins", "for", o.duration, "unix", time.Now().Unix())
	r.Load = span{r.now(), r.now() + o.duration}
	freezes := freeze.Watch(ctx)
	watching, stopWatching := context.WithCancel(ctx)
	var watcher, faults sync.WaitGroup
	watcher.Go(func() { r.watchProcessors(watching) })
	if r.scene.storm != nil {
		s := &storm{run: r, cluster: own, fleet: fleet, random: rand.New(rand.NewPCG(o.seed, 0))}
		faults.Go(func() { s.rage(ctx, loading) })
	} else {
		faults.Go(func() { fleet.disturb(loading) })
		if own != nil {
			faults.Go(func() { own.disturb(ctx, loading) })
		}
	}
	r.scene.load(r, ctx, loading)
	faults.Wait()
	if r.scene.stands {
		pause(ctx, calm)
	}
	r.Ended = r.now()
	stopWatching()
	watcher.Wait()

	if err := r.listFinal(context.WithoutCancel(ctx)); err != nil {
		r.Final, r.Unlisted = nil, true
		r.trouble("the jobs could not be listed at the end: %v", err)
	}
	for _, s := range freezes.SoFar() {
		r.Freezes = append(r.Freezes, freeze.Span{From: s.From - r.zero, Until: s.Until - r.zero})
	}
	r.OutagesKnown = own != nil
	return &r.record, errors.Join(r.readTraces(), fleet.readMeters())
}

// persist repeats a call until it succeeds, is refused for good, or ctx ends.
func persist[Q, A any](ctx context.Context, call func(context.Context, Q) (A, error), request Q) (A, error) {
	for {
		answer, err := call(ctx, request)
		if err == nil || !client.Temporary(err) || !pause(ctx, 100*time.Millisecond) {
			return answer, err
		}
	}
}

// pause sleeps, and reports whether ctx is still going.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// signIn makes the clients, and gives the site its first cap.
func (r *run) signIn(ctx context.Context) error {
	config, err := r.cluster.Config()
	if err != nil {
		return err
	}
	if r.operator, err = newCaller(config); err != nil {
		return err
	}
	site, err := persist(ctx, r.operator[0].GetSite, &pb.GetSiteRequest{Consistency: strict})
	if err != nil {
		return err
	}
	if site.GetNodes() > 0 {
		return fmt.Errorf("the cluster has %d nodes; the check changes caps and enrols its own, so it needs a newly founded one", site.GetNodes())
	}
	for i := range r.users {
		if config.Token, err = r.createToken(ctx, "user", userName(i)); err != nil {
			return err
		}
		if r.users[i], err = newCaller(config); err != nil {
			return err
		}
	}
	if _, err := persist(ctx, r.operator[0].SetQuota, &pb.SetQuotaRequest{Priority: new(int32(residentPriority)), PowerPriority: new(int32(residentPriority))}); err != nil {
		return err
	}
	// On a private site a user's list of the running jobs would be only their own, and could show no start over the budget.
	if !r.scene.private {
		if _, err := persist(ctx, r.operator[0].SetPrivacy, &pb.SetPrivacyRequest{Private: false}); err != nil {
			return err
		}
	}
	r.orderCap(ctx, wholeSite, ampleW*float64(r.nodes))
	return ctx.Err()
}

func userName(i int) string { return fmt.Sprint("user-", i) }

func userIndex(name string) int {
	i, _ := strconv.Atoi(strings.TrimPrefix(name, "user-")) // the site has no other users
	return i
}

func (r *run) createToken(ctx context.Context, role, name string) (string, error) {
	token, err := persist(ctx, r.operator[0].CreateToken, &pb.CreateTokenRequest{Role: role, Name: name, TtlS: (r.duration + time.Hour).Seconds()})
	return token.GetSecret(), err
}

// listFinal records every job that the cluster knows.
func (r *run) listFinal(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, settleWithin)
	defer cancel()
	request := &pb.ListJobsRequest{Consistency: strict, PageSize: pageSize}
	for {
		page, err := persist(ctx, r.operator[0].ListJobs, request)
		if err != nil {
			return err
		}
		for _, job := range page.GetJobs() {
			r.Final = append(r.Final, finalJob{viewOf(job), memberKey(job.GetSpec().GetName(), job.GetArrayIndex()), job.GetUser(), job.GetReason()})
			r.Preemptions += int(job.GetPreemptions())
		}
		if request.PageToken = page.GetNextPageToken(); request.GetPageToken() == "" {
			return nil
		}
	}
}
