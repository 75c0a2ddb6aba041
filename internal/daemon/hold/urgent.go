package hold

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"
)

// A job that waits at the gate holds its nodes, so it is requeued when a more urgent one is pending. Only Slurm knows
// whether the urgent job can take those nodes. Its partitions, lists of nodes and features rule out most that it cannot.
// The rest is learnt by trying: a waiting job gives way mostTries times on one occasion, and then the next in line does.

const (
	// servesIn is how long the first way that is made for a job is given to work. It is short, since Slurm may be keeping other nodes for that job.
	servesIn = 2 * time.Second
	// mostUrgent bounds the pending jobs that are made way for at once.
	mostUrgent = 32
	// mostTries is more than one, since Slurm may give the nodes to another urgent job, or be slow to look at this one.
	mostTries = 3
)

// service is what is known of a pending job that is more urgent than some that wait.
type service struct {
	// at is when way was last made for it, and pause how long that is given to work. It doubles each time, up to asideFor.
	at    time.Time
	pause time.Duration
	tries map[occasion]int

	// These are as of read, since the user may change them.
	required, excluded []string
	constraint         string
	read               time.Time
}

// occasion is all that a try's outcome is taken to depend on.
type occasion struct {
	victim, nodes string // the waiting job's number, and where it was
	reason        string // the urgent job's, which shows whether Slurm ranks it first
	idle          int    // the nodes that it could have had besides
}

// serveAll makes way for the first of the pending jobs, which are in order of urgency.
func (y *yielder) serveAll(ctx context.Context, now time.Time, waiting []*start, queue []*job) (err error) {
	before := y.served
	y.served = map[string]*service{}
	for _, urgent := range queue[:min(len(queue), mostUrgent)] {
		known := before[urgent.ref]
		if known == nil {
			known = &service{tries: map[occasion]int{}}
		}
		y.served[urgent.ref] = known
		if now.Sub(known.at) >= known.pause {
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
	known := y.served[urgent.ref]
	err := known.refresh(ctx, y.Slurm, now, urgent)
	if err != nil {
		return err
	}
	suits := func(name string) bool { return known.suits(urgent, y.hosts[name]) }
	freed, idle, partly := map[string]bool{}, 0, map[string]bool{}
	for name, n := range y.hosts {
		if n.idle() && suits(name) {
			idle++
		} else if n.state == "mix" && suits(name) {
			partly[name] = true
		}
	}
	occasionOf := func(s *start) occasion {
		return occasion{s.parts[0].id, s.parts[0].nodes, urgent.reason, min(idle, urgent.nodeCount-1)}
	}
	var victims []*start
	for _, s := range slices.Backward(lower) {
		own := slices.DeleteFunc(slices.Collect(maps.Keys(s.cards)), func(name string) bool { return !suits(name) })
		enough := len(freed) > 0 && len(freed)+idle >= urgent.nodeCount
		// The job may need all of a node that several share.
		needless := enough && !slices.ContainsFunc(own, func(name string) bool { return freed[name] })
		if len(own) == 0 || needless || known.tries[occasionOf(s)] >= mostTries {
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
	known.at, known.pause = now, min(max(2*known.pause, servesIn), asideFor)
	for _, s := range victims {
		err = errors.Join(err, y.recall(ctx, s, y.waits, returnAfter, "job "+urgent.ref+" is more urgent"))
		if s.recalled {
			known.tries[occasionOf(s)]++
		}
	}
	return err
}

// refresh reads which nodes the job asks for, if that is due.
func (s *service) refresh(ctx context.Context, slurm Slurm, now time.Time, j *job) error {
	if now.Sub(s.read) < policyEvery {
		return nil
	}
	excluded, unlisted := slurm.excluded(ctx, j)
	constraint, unread := slurm.field(ctx, j, "--format=%f")
	err := errors.Join(unlisted, unread)
	if err == nil {
		s.required, s.excluded, s.constraint, s.read = expand(j.required, mostNodes), expand(excluded, mostNodes), constraint, now
	}
	return err
}

// suits reports whether the job might be given a node.
func (s *service) suits(j *job, h host) bool {
	named := len(s.required) < j.nodeCount || slices.Contains(s.required, h.name)
	return named && h.in(j.partitions) && !slices.Contains(s.excluded, h.name) && mayMeet(h.features, s.constraint)
}

// mayMeet is false only if no node with these features can serve a job with this --constraint.
// With "a&b" a node needs all the names, and with any "|" at least one. With a count, as in "a*2", the other nodes need none.
func mayMeet(features []string, constraint string) bool {
	names := strings.FieldsFunc(constraint, func(r rune) bool { return strings.ContainsRune("&,|()[]", r) })
	lacking := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(features, name) })
	switch {
	case strings.Contains(constraint, "*"):
		return true
	case strings.Contains(constraint, "|"):
		return len(lacking) < len(names)
	}
	return len(lacking) == 0
}
