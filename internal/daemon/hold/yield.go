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
	// asideFor is the same for a job that is too large. That is renewed for as long as it is, because
	// Slurm would otherwise empty its nodes for it again and again.
	asideFor = 10 * time.Minute
	// mostProbes bounds the jobs aside that are asked about.
	mostProbes = 64
)

// yielder takes their nodes back from jobs that wait at the gate, by requeueing them. They have not begun, so they lose no work.
// That is done for a more urgent job, for any job if the waiting one is too large to start, and to move it to nodes that have watts.
type yielder struct {
	*Gate
	// looked is when it last made way, and compared when it last read what the jobs that are aside ask for.
	looked, compared time.Time
	aside            map[string]*setAside // by the jobs' numbers
	served           map[string]*service  // by the pending jobs' refs, of which an array's changes as its tasks start
}

// setAside is a job that was too large or waited for a curtailment, and when it was last told to stay out.
type setAside struct {
	*start
	told time.Time
	// asks is what it asked of Slurm when it was first seen pending again, or "" until then.
	asks string
}

// makeWay requeues the waiting jobs that should give up their nodes now.
func (y *yielder) makeWay(ctx context.Context, now time.Time) error {
	if now.Sub(y.looked) < yieldEvery {
		return nil
	}
	y.looked = now
	err := errors.Join(y.undoMoves(ctx, now), y.returnChanged(ctx, now))
	waiting := slices.DeleteFunc(slices.Clone(y.line), func(s *start) bool {
		unjudged := s.judgement.GetVerdict() == pb.Verdict_VERDICT_UNSPECIFIED && now.Sub(s.since) < listBusy
		return s.opened || s.recalled || unjudged || !s.parts[0].batch || !s.gated
	})
	if len(waiting) == 0 {
		return err
	}
	queue := slices.DeleteFunc(slices.Clone(y.jobs), func(j *job) bool { return !j.wantsNodes() })
	slices.SortFunc(queue, func(a, b *job) int { return y.policy.urgency(b).compare(y.policy.urgency(a)) })
	return errors.Join(err, y.move(ctx, now, waiting), y.putAside(ctx, now, waiting, queue), y.serveAll(ctx, now, waiting, queue))
}

// putAside requeues each job that is too large or waits for a curtailment, if a pending job could use its nodes.
func (y *yielder) putAside(ctx context.Context, now time.Time, waiting []*start, queue []*job) (err error) {
	var wanted []string
	for _, j := range queue {
		wanted = append(wanted, j.partitions...)
	}
	wanted = slices.Compact(slices.Sorted(slices.Values(wanted)))
	for _, s := range waiting {
		inTheWay := slices.ContainsFunc(slices.Collect(maps.Keys(s.cards)), func(name string) bool { return y.hosts[name].in(wanted) })
		verdict := s.judgement.GetVerdict()
		barred := verdict == pb.Verdict_VERDICT_TOO_LARGE || verdict == pb.Verdict_VERDICT_CURTAILED
		if s.recalled || !barred || !inTheWay {
			continue
		}
		err = errors.Join(err, y.recall(ctx, s, y.waits, asideFor, Why(s.judgement)))
		if s.recalled {
			y.aside[s.parts[0].id] = &setAside{start: s, told: now}
		}
	}
	return err
}

// probes asks whether the jobs that are aside could now start on the nodes that they had.
func (y *yielder) probes() (claims []*pb.Claim) {
	if len(y.aside) == 0 {
		return nil
	}
	// An array's one row hides the tasks that are aside, and gives the reason of only some.
	delayed, hides := map[string]bool{}, map[string]bool{}
	for _, j := range y.jobs {
		unweighed := j.state == pending && j.reason == "None" // any update of a job clears its reason for a moment
		delayed[j.id] = j.reason == "BeginTime" || j.state == completing || unweighed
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
			err = errors.Join(err, y.letReturn(ctx, now, id))
		case verdict == pb.Verdict_VERDICT_TOO_LARGE && BySite(judgements[i]) && now.Sub(a.told) >= asideFor/2:
			a.told = now
			err = errors.Join(err, y.update(ctx, a.start, startIn(asideFor)))
		}
	}
	return err
}

// returnChanged has each job that is aside return to Slurm's queue if its owner has changed what it asks for.
// The nodes that it had then say nothing of it, and only Slurm can tell which it would get.
func (y *yielder) returnChanged(ctx context.Context, now time.Time) error {
	if len(y.aside) == 0 || now.Sub(y.compared) < listBusy {
		return nil
	}
	y.compared = now
	var ids []string
	for _, a := range y.aside {
		for _, part := range a.parts {
			ids = append(ids, part.id)
		}
	}
	requests, err := y.Slurm.requests(ctx, ids)
	if err != nil {
		return err
	}
	for id, a := range y.aside {
		var asks []string
		for _, part := range a.parts {
			asks = append(asks, requests[part.id])
		}
		switch all := strings.Join(asks, "\n"); {
		case slices.Contains(asks, ""): // it is still giving up its nodes
		case a.asks == "":
			a.asks = all
		case a.asks != all:
			err = errors.Join(err, y.letReturn(ctx, now, id))
		}
	}
	return err
}

// letReturn ends the delay of a job that is aside, once Slurm has had the time to give its nodes to another.
func (y *yielder) letReturn(ctx context.Context, now time.Time, id string) error {
	a := y.aside[id]
	delete(y.aside, id)
	return y.update(ctx, a.start, startIn(max(returnAfter-now.Sub(a.told), 0)))
}

func startIn(delay time.Duration) string { return fmt.Sprint("StartTime=now+", int(delay.Seconds())) }

// update changes all parts of a job.
func (y *yielder) update(ctx context.Context, s *start, changes ...string) (err error) {
	for _, part := range s.parts {
		err = errors.Join(err, y.Slurm.change(ctx, append([]string{"update", "JobId=" + part.ref}, changes...)...))
	}
	return err
}

// recall requeues a start if the grounds still hold, and then changes it.
func (y *yielder) recall(ctx context.Context, s *start, still grounds, delay time.Duration, why string, changes ...string) (err error) {
	s.recalled, err = y.requeue(ctx, s.parts[0], still)
	if !s.recalled {
		return err
	}
	slog.Info("requeueing a job that was waiting", "job", s.parts[0].ref, "why", why)
	return y.update(context.WithoutCancel(ctx), s, append(changes, startIn(delay))...)
}
