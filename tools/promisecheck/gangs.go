package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
)

// This file holds the load of jobs that restart, have witnesses, and are warned of their stops.

const (
	// witnessSpan is the least that a job may ask for, and the one that spares give it.
	witnessSpan = 10 * time.Second
	// roomyW is a cap for each node that has room for its peak, so that no job waits for watts.
	roomyW = 20000.0
)

// loosen keeps the cap and the swing budget out of the jobs' way.
func (r *run) loosen(ctx context.Context) error {
	r.orderCap(ctx, wholeSite, roomyW*float64(r.nodes))
	r.orderSwing(ctx, 1e7)
	return ctx.Err()
}

// loadGangs keeps a gang of each kind running, and preemptible jobs on the rest of the site and on the spares.
func (r *run) loadGangs(ctx, loading context.Context) {
	var all sync.WaitGroup
	repeat(loading, &all, 1, func() { r.runGang(ctx, loading, &pb.JobSpec{Gpus: 2 * gpusPerNode, Spares: 1}) })
	repeat(loading, &all, 1, func() { r.runGang(ctx, loading, &pb.JobSpec{Gpus: 6, Nodes: 2, RequeueAfterS: witnessSpan.Seconds()}) })
	repeat(loading, &all, 1, func() { r.runGang(ctx, loading, &pb.JobSpec{Gpus: 4, Nodes: 2}) })
	repeat(loading, &all, 1, func() {
		j := r.newSteadyJob(skewed(users), &pb.JobSpec{Gpus: 1, Preemptible: true, Priority: 1, TimeLimitS: 8, OnLimit: pb.OnLimit_ON_LIMIT_REQUEUE}, time.Hour, 0)
		j.runFor(ctx, loading, 40*time.Second)
	})
	repeat(loading, &all, r.nodes, func() {
		spec := &pb.JobSpec{Gpus: uint32(2 + rand.N(7)), Split: true, Preemptible: true, RequeueAfterS: witnessSpan.Seconds()}
		r.newSteadyJob(skewed(users), spec, 5*time.Second+rand.N(25*time.Second), 0).runFor(ctx, loading, time.Minute)
	})
	all.Go(func() { paced(loading, r.rate/10, func() { r.submitAndCancel(ctx) }) })
	all.Go(func() { paced(loading, r.rate*6/10, func() { r.readSomething(ctx) }) })
	all.Wait()
}

// repeat has so many clients each do something over and over, until loading ends.
func repeat(loading context.Context, all *sync.WaitGroup, clients int, do func()) {
	for range clients {
		all.Go(func() {
			for pause(loading, rand.N(200*time.Millisecond)) {
				do()
			}
		})
	}
}

// runGang follows a gang for about a minute. Rank 0 crashes in the first attempt, and its user may requeue a later one.
func (r *run) runGang(ctx, loading context.Context, spec *pb.JobSpec) {
	spec.Priority, spec.Retries, spec.StallAfterS = residentPriority, 3, witnessSpan.Seconds()
	j := r.newSteadyJob(skewed(users), spec, time.Hour, 3*time.Second+rand.N(10*time.Second))
	if !j.submit(ctx) {
		return
	}
	if spec.GetSpares() > 0 {
		r.note(func() { r.spared = j.id })
	}
	if pause(loading, 20*time.Second+rand.N(20*time.Second)) && rand.N(2) == 0 {
		_, _ = r.attempt(ctx, j.owner, &j.Requeue, func(ctx context.Context, c *client.Client, _ *try) error { // it is on record
			_, err := c.RequeueJob(ctx, &pb.RequeueJobRequest{Id: j.id})
			return err
		})
	}
	pause(loading, 30*time.Second)
	if spec.GetSpares() > 0 {
		r.sparing.Lock()
		r.note(func() { r.spared = 0 })
		r.sparing.Unlock()
	}
	j.cancel(ctx)
	j.awaitEnd(ctx)
}

// newSteadyJob returns a job whose command lasts for some time, and is warned of its stops.
// If crash is not 0, rank 0 fails so long into the first attempt.
func (r *run) newSteadyJob(user int, spec *pb.JobSpec, lasts, crash time.Duration) *job {
	spec.Signal, spec.NoticeS, spec.GraceS = "USR1", notice.Seconds(), grace.Seconds()
	j := r.newJobOf(user, spec)
	spec.Command = []string{"bash", "-c", steadyScript, "bash", r.traces, j.Key, fmt.Sprint(int(lasts / tick)), fmt.Sprint(int(crash / tick))}
	j.Terms = terms{
		Project: spec.GetProject(), Preemptible: spec.GetPreemptible(), Spares: spec.GetSpares() > 0,
		Witnessed: spec.GetSpares() > 0 || spec.GetRequeueAfterS() > 0, Limit: time.Duration(spec.GetTimeLimitS()) * time.Second,
	}
	return j
}

// runFor submits a job, and cancels it if it has not ended after some time, or when loading ends.
func (j *job) runFor(ctx, loading context.Context, longest time.Duration) {
	if !j.submit(ctx) {
		return
	}
	waiting, stop := context.WithTimeout(loading, longest)
	defer stop()
	j.awaitEnd(waiting)
	if waiting.Err() != nil {
		j.cancel(ctx)
		j.awaitEnd(ctx)
	}
}
