package hold

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	pb "splay/api/splayv1"
)

const (
	// yieldEvery is how often it is asked whether a waiting job should give up its nodes.
	yieldEvery = 500 * time.Millisecond
	// returnAfter is how long a job that gives up its nodes stays out of Slurm's queue. Slurm has that long to give them to another.
	returnAfter = 10 * time.Second
	// servesIn is how long the first way that is made for a job is given to work. It is short, since Slurm may be keeping other nodes for that job.
	servesIn = 2 * time.Second
	// asideFor is the same for a job that is too large. That is renewed for as long as it is, because
	// Slurm would otherwise empty its nodes for it again and again.
	asideFor = 10 * time.Minute
	// mostUrgent bounds the pending jobs that are made way for at once, and mostProbes the jobs aside that are asked about.
	mostUrgent, mostProbes = 32, 64
)

// yielder takes their nodes back from jobs that wait at the gate, by requeueing them. They have not begun, so they lose no work.
// That is done for a more urgent job, for any job if the waiting one is too large to start, and to move it to nodes that have watts.
type yielder struct {
	*Gate
	looked time.Time
	aside  map[string]*setAside // by the jobs' numbers
	served map[string]service   // by the pending jobs' refs, of which an array's changes as its tasks start
}

// service is when way was last made for a pending job, and how long that is given to work.
// A job that stays pending may be unable to use those nodes, so the pause doubles each time, up to asideFor.
type service struct {
	at    time.Time
	pause time.Duration
}

// setAside is a job that was too large, and when it was last told to stay out.
type setAside struct {
	*start
	told time.Time
}

// makeWay requeues the waiting jobs that should give up their nodes now.
func (y *yielder) makeWay(ctx context.Context, now time.Time) error {
	if now.Sub(y.looked) < yieldEvery {
		return nil
	}
	y.looked = now
	err := y.undoMoves(ctx, now)
	waiting := slices.DeleteFunc(slices.Clone(y.line), func(s *start) bool {
		unjudged := s.judgement.GetVerdict() == pb.Verdict_VERDICT_UNSPECIFIED && now.Sub(s.since) < listBusy
		return s.opened || s.recalled || unjudged || !s.parts[0].batch || !s.gated
	})
	if len(waiting) == 0 {
		return err
	}
	queue := slices.DeleteFunc(slices.Clone(y.jobs), func(j *job) bool { return !j.wantsNodes() })
	slices.SortFunc(queue, func(a, b *job) int { return y.policy.urgency(b).compare(y.policy.urgency(a)) })
	err = errors.Join(err, y.move(ctx, now, waiting), y.putAside(ctx, now, waiting, queue))
	maps.DeleteFunc(y.served, func(_ string, last service) bool { return now.Sub(last.at) >= last.pause+2*returnAfter })
	for _, urgent := range queue[:min(len(queue), mostUrgent)] {
		if last := y.served[urgent.ref]; now.Sub(last.at) >= last.pause {
			err = errors.Join(err, y.serve(ctx, now, urgent, waiting))
		}
	}
	return err
}

// serve requeues less urgent jobs from as many nodes as a pending job needs, the last in the line first.
// It does nothing if the job would still lack nodes that running jobs have.
func (y *yielder) serve(ctx context.Context, now time.Time, urgent *job, waiting []*start) error {
	lower := slices.DeleteFunc(slices.Clone(waiting), func(s *start) bool {
		return s.recalled || y.policy.urgency(s.parts[0]).compare(y.policy.urgency(urgent)) >= 0
	})
	if len(lower) == 0 {
		return nil
	}
	required, err := y.Slurm.expand(ctx, urgent.required)
	if err != nil {
		return err
	}
	suits := func(name string) bool {
		return y.hosts[name].in(urgent.partitions) && (len(required) < urgent.nodeCount || slices.Contains(required, name))
	}
	freed, idle, partly := map[string]bool{}, 0, map[string]bool{}
	for name, n := range y.hosts {
		if suits(name) && n.idle() {
			idle++
		} else if suits(name) && n.state == "mix" {
			partly[name] = true
		}
	}
	var victims []*start
	for _, s := range slices.Backward(lower) {
		own := slices.DeleteFunc(slices.Collect(maps.Keys(s.cards)), func(name string) bool { return !suits(name) })
		enough := len(freed) > 0 && len(freed)+idle >= urgent.nodeCount
		// The job may need all of a node that several share.
		if len(own) == 0 || enough && !slices.ContainsFunc(own, func(name string) bool { return freed[name] }) {
			continue
		}
		victims = append(victims, s)
		for _, name := range own {
			freed[name] = true
			delete(partly, name)
		}
	}
	if len(freed)+idle+len(partly) < urgent.nodeCount || len(victims) == 0 {
		return nil
	}
	y.served[urgent.ref] = service{now, min(max(2*y.served[urgent.ref].pause, servesIn), asideFor)}
	for _, s := range victims {
		err = errors.Join(err, y.recall(ctx, s, returnAfter, "job "+urgent.ref+" is more urgent"))
	}
	return err
}

// putAside requeues each job that is too large, if a pending job could use its nodes.
func (y *yielder) putAside(ctx context.Context, now time.Time, waiting []*start, queue []*job) (err error) {
	var wanted []string
	for _, j := range queue {
		wanted = append(wanted, j.partitions...)
	}
	wanted = slices.Compact(slices.Sorted(slices.Values(wanted)))
	for _, s := range waiting {
		inTheWay := slices.ContainsFunc(slices.Collect(maps.Keys(s.cards)), func(name string) bool { return y.hosts[name].in(wanted) })
		if s.recalled || s.judgement.GetVerdict() != pb.Verdict_VERDICT_TOO_LARGE || !inTheWay {
			continue
		}
		err = errors.Join(err, y.recall(ctx, s, asideFor, Why(s.judgement)))
		if s.recalled {
			y.aside[s.parts[0].id] = &setAside{s, now}
		}
	}
	return err
}

// probes asks whether the jobs that are aside are still too large for the nodes that they had.
func (y *yielder) probes() (claims []*pb.Claim) {
	if len(y.aside) == 0 {
		return nil
	}
	// An array's one row hides the tasks that are aside, and gives the reason of only some.
	delayed, hides := map[string]bool{}, map[string]bool{}
	for _, j := range y.jobs {
		delayed[j.id] = j.reason == "BeginTime" || j.state == "COMPLETING"
		array, _, several := strings.Cut(j.ref, "_[")
		hides[array] = hides[array] || several
	}
	for _, id := range slices.Sorted(maps.Keys(y.aside)) {
		a := y.aside[id]
		claim := y.claim(a.start)
		claim.Gang, claim.Probe = y.policy.scheduler()+id, true
		array, _, _ := strings.Cut(a.parts[0].ref, "_")
		out, listed := delayed[id]
		switch {
		case !out && (listed || !hides[array]) && y.listed.Sub(a.told) > returnAfter || len(claim.GetNodeGpus()) == 0:
			delete(y.aside, id)
		case len(claims) < mostProbes:
			claims = append(claims, claim)
		}
	}
	return claims
}

// followProbes has each job that is aside return to Slurm's queue now, or else stay out for longer.
// One that was too large only for a feeder returns in its time, since Slurm may then choose other nodes.
func (y *yielder) followProbes(ctx context.Context, now time.Time, probes []*pb.Claim, judgements []*pb.Judgement) (err error) {
	for i, probe := range probes {
		id := strings.TrimPrefix(probe.GetGang(), y.policy.scheduler())
		a, verdict := y.aside[id], judgements[i].GetVerdict()
		switch {
		case verdict == pb.Verdict_VERDICT_POSSIBLE:
			delete(y.aside, id)
			err = errors.Join(err, y.update(ctx, a.start, startIn(max(returnAfter-now.Sub(a.told), 0))))
		case verdict == pb.Verdict_VERDICT_TOO_LARGE && judgements[i].Feeder == nil && now.Sub(a.told) >= asideFor/2:
			a.told = now
			err = errors.Join(err, y.update(ctx, a.start, startIn(asideFor)))
		}
	}
	return err
}

func startIn(delay time.Duration) string { return fmt.Sprint("StartTime=now+", int(delay.Seconds())) }

// update changes all parts of a job.
func (y *yielder) update(ctx context.Context, s *start, changes ...string) (err error) {
	for _, part := range s.parts {
		err = errors.Join(err, y.Slurm.change(ctx, append([]string{"update", "JobId=" + part.ref}, changes...)...))
	}
	return err
}

// recall requeues a job that waits at the gate, and then changes it. One that may not be requeued is, too:
// that setting guards against running a job twice, and this one has not run.
func (y *yielder) recall(ctx context.Context, s *start, delay time.Duration, why string, changes ...string) error {
	first := s.parts[0]
	slog.Info("requeueing a job that was waiting", "job", first.ref, "why", why)
	var err error
	if !first.requeue {
		err = y.update(ctx, s, "Requeue=1")
	}
	if err == nil {
		err = y.Slurm.change(ctx, "requeue", whole(first.ref))
	}
	if err == nil {
		s.recalled = true
		err = y.update(ctx, s, append(changes, startIn(delay))...)
	}
	if !first.requeue {
		err = errors.Join(err, y.update(ctx, s, "Requeue=0"))
	}
	return err
}
