package api

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/cluster/state"
	"splay/internal/daemon/nodelog"
)

const (
	// aheadEvery is how often the spares are told of their jobs' images. It is well within turnLasts.
	aheadEvery = 2 * time.Second
	// aheadAtOnce is how many spares are being told at one time, and aheadPatience how long each has to answer.
	aheadAtOnce   = 64
	aheadPatience = 2 * time.Second
)

// WarmSpares has each spare pull its job's image while this controller leads, until ctx ends. It leaves nothing in the log.
func (s *Server) WarmSpares(ctx context.Context) {
	for wait.For(ctx, aheadEvery) {
		now, err := s.service.latest(ctx)
		if err != nil || now.status.Leader != s.service.ID || !now.inTouch() {
			continue
		}
		var telling errgroup.Group
		telling.SetLimit(aheadAtOnce)
		for job := range now.State.Jobs(state.Running) {
			if job.ImageDigest == "" || job.MayBePulling() { // the job's own nodes have the turns first
				continue
			}
			for _, id := range job.SpareNodes {
				telling.Go(func() error { return s.service.warmSpare(ctx, now.State, job, now.State.Node(id)) })
			}
		}
		_ = telling.Wait() // a spare that was not reached is told in the next round
	}
}

// warmSpare gives the user's login only to a node that lacks the image and has a turn.
func (s *service) warmSpare(ctx context.Context, replicated *state.State, job *state.Job, node *state.Node) error {
	if node == nil || node.Revoked || node.Address == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, aheadPatience)
	defer cancel()
	order := nodelog.PullAhead{Job: uint64(job.ID), Image: job.Image, Digest: job.ImageDigest}
	answer, err := nodelog.TellAhead(ctx, s.clientFor(node), node.Address, order)
	image, _ := site.ParseImage(job.Image) // it was checked as it was submitted
	line, who := pullLine{job.User, image.Registry}, puller{node.ID, job.ID}
	switch {
	case err != nil:
	case answer.Pulls:
		s.pullTurns.take(time.Now(), line, who, math.MaxInt) // which only renews its turn, or tells a new leader of it
	case !answer.Lacks:
		s.pullTurns.giveBack(line, who)
	case s.pullTurns.take(time.Now(), line, who, int(answer.AtOnce)):
		order.Turn = true
		order.Login = s.registryLogin(replicated, job)
		_, err = nodelog.TellAhead(ctx, s.clientFor(node), node.Address, order)
	}
	return err
}
