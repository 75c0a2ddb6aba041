package main

import (
	"context"
	"math/rand/v2"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/client"
)

const (
	strict    = pb.Consistency_CONSISTENCY_STRICT
	askStale  = pb.Consistency_CONSISTENCY_STALE
	byDefault = pb.Consistency_CONSISTENCY_UNSPECIFIED

	pageSize = 1000
)

func ended(state pb.JobState) bool { return state >= done }

func viewOf(job *pb.Job) jobView {
	return jobView{job.GetId(), job.GetState(), job.GetAttempt(), int(job.GetSpec().GetGpus()), int(job.GetNodes())}
}

// beginRead picks a consistency.
func (r *run) beginRead() read {
	return read{span: span{From: r.now()}, Asked: [...]pb.Consistency{byDefault, byDefault, strict, askStale}[rand.N(4)]}
}

// endRead completes a read, and has keep record it if it was answered.
func (r *run) endRead(begun read, freshness *pb.Freshness, err error, keep func(read)) {
	if begun.Until = r.now(); freshness != nil {
		begun.Stale, begun.AgeS = freshness.GetStale(), freshness.AgeS
	}
	r.note(func() {
		if err != nil {
			r.FailedReads++
		} else {
			keep(begun)
		}
	})
}

func (r *run) readSomething(ctx context.Context) {
	c := r.users[skewed(users)].any()
	switch pick := rand.N(20); {
	case pick < 2:
		r.readRunning(ctx, c)
	case pick < 4:
		r.readOffsets(ctx, c)
	case pick < 6:
		r.readGrants(ctx, c)
	case pick < 8:
		r.readCap(ctx, c)
	default:
		// The newest jobs race with their submissions, and a few residents get most of the rest.
		var id uint64
		r.note(func() {
			if id = max(r.newest+1, 9) - uint64(skewed(8)); pick < 14 && len(r.residents) > 0 {
				id = r.residents[skewed(len(r.residents))]
			}
		})
		r.readJob(ctx, c, id)
	}
}

// readJob returns the job's state, if it learns it.
func (r *run) readJob(ctx context.Context, c *client.Client, id uint64) pb.JobState {
	begun := r.beginRead()
	answer, err := c.GetJob(ctx, &pb.GetJobRequest{Consistency: begun.Asked, Id: id})
	view := viewOf(answer.GetJob())
	if client.Code(err) == connect.CodeNotFound {
		// An error bears no mark, so it is stale only if that was asked for.
		view.ID, err, begun.Stale = id, nil, begun.Asked == askStale
	}
	r.endRead(begun, answer.GetFreshness(), err, func(answered read) {
		r.JobReads = append(r.JobReads, jobRead{read: answered, Jobs: []jobView{view}})
		if view.State == running {
			r.OffsetReads = append(r.OffsetReads, offsetRead{answered, []offsetView{{id, answer.GetOffset().GetSeq(), answer.GetOffset().GetTotalS()}}})
		}
	})
	return view.State
}

func (r *run) readRunning(ctx context.Context, c *client.Client) {
	begun := r.beginRead()
	answer, err := c.ListJobs(ctx, &pb.ListJobsRequest{Consistency: begun.Asked, States: []pb.JobState{running}, PageSize: pageSize})
	r.endRead(begun, answer.GetFreshness(), err, func(answered read) {
		list := jobRead{read: answered, Running: answer.GetNextPageToken() == ""}
		for _, job := range answer.GetJobs() {
			list.Jobs = append(list.Jobs, viewOf(job))
		}
		r.JobReads = append(r.JobReads, list)
	})
}

func (r *run) readOffsets(ctx context.Context, c *client.Client) {
	begun := r.beginRead()
	answer, err := c.ListOffsets(ctx, &pb.ListOffsetsRequest{Consistency: begun.Asked, PageSize: pageSize})
	r.endRead(begun, answer.GetFreshness(), err, func(answered read) {
		list := offsetRead{read: answered}
		for _, o := range answer.GetOffsets() {
			list.Offsets = append(list.Offsets, offsetView{o.GetJob(), o.GetSeq(), o.GetTotalS()})
		}
		r.OffsetReads = append(r.OffsetReads, list)
	})
}

func (r *run) readCap(ctx context.Context, c *client.Client) {
	begun := r.beginRead()
	answer, err := c.GetSite(ctx, &pb.GetSiteRequest{Consistency: begun.Asked})
	r.endRead(begun, answer.GetFreshness(), err, func(answered read) {
		r.CapReads = append(r.CapReads, capRead{answered, answer.GetCapW()})
		r.InForceReads = append(r.InForceReads, capRead{answered, answer.GetCapInForceW()})
		r.SavedReads = append(r.SavedReads, capRead{answered, answer.GetLeastLevel().GetSavedW()})
	})
}

func (r *run) readGrants(ctx context.Context, c *client.Client) {
	begun := r.beginRead()
	request := &pb.ListGrantsRequest{Consistency: begun.Asked, PageSize: pageSize}
	if rand.N(4) > 0 {
		request.Node = nodeName(skewed(r.nodes))
	}
	answer, err := c.ListGrants(ctx, request)
	r.endRead(begun, answer.GetFreshness(), err, func(page read) {
		for _, g := range answer.GetGrants() {
			row := read{page.span, page.Asked, g.GetStale(), g.AgeS}
			r.GrantReads = append(r.GrantReads, grantRead{row, page.Stale, nodeIndex(g.GetNodeName()), g.GetWatts()})
		}
	})
}
