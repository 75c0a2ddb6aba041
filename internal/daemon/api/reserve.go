package api

import (
	"context"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	pb "splay/api/splayv1"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/reserve"
	"splay/internal/cluster/state"
)

const (
	// maxClaims is how many claims one request may have.
	maxClaims = 1024
	// maxReserveBytes is how long it may be. It names every gang that may be shed.
	maxReserveBytes = 2 << 20
	// forwardedBytes is how much of it a busy leader is sure to take in each forwardPatience.
	forwardedBytes = 64 << 10
)

// Reserve changes only what the leader remembers of a scheduler, so its ticket is a stamp of the leader's.
func (s *service) Reserve(ctx context.Context, q *pb.ReserveRequest) (*pb.ReserveResponse, error) {
	request, wrong, err := reserveRequest(q)
	if err != nil {
		return nil, err
	}
	if leader, elsewhere := s.leaderElsewhere(ctx); elsewhere {
		// A fixed time would never be enough for a long request on a slow link.
		ctx, cancel := context.WithTimeout(ctx, forwardPatience*time.Duration(1+proto.Size(q)/forwardedBytes))
		defer cancel()
		response, err := forward(ctx, s, leader, pb.SplayClient.Reserve, q)
		if callerOf(ctx).turn.info.ResponseHeader().Has(pb.TicketHeader) {
			return relay(response, err)
		}
		if err != nil {
			_, cause := pb.Status(err)
			return nil, connect.Errorf(connect.CodeUnavailable, "the leader did not take the call: %s", cause)
		}
		return response, nil
	}
	// A leader that has been replaced would not know of a cut.
	if _, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT); err != nil {
		return nil, err
	}
	stamp, err := s.stamp(ctx)
	if err != nil {
		return nil, err
	}
	type outcome struct {
		controller.Reserved
		err error
	}
	got, err := lookAfterRollCall(ctx, s, func(now mono.Time, c *controller.Controller) outcome {
		if !c.TakeTurn(now, request.Scheduler, stamp) {
			return outcome{err: errStampOutdated}
		}
		reserved, err := c.Reserve(now, request)
		return outcome{reserved, err}
	})
	if err != nil {
		return nil, err
	}
	if got.err != nil {
		return nil, callerOf(ctx).turn.explain(answer(got.err))
	}
	response := reserveResponse(request.Scheduler, &got.Reserved)
	for _, w := range wrong {
		response.Judgements = slices.Insert(response.Judgements, w.index, &pb.Judgement{Verdict: pb.Verdict_VERDICT_INVALID, Reason: w.reason})
	}
	return response, nil
}

// wrongClaim is one that is left out of a request. It may come from one user's job, which must not stop the others.
type wrongClaim struct {
	index  int
	reason string
}

func reserveRequest(q *pb.ReserveRequest) (_ reserve.Request, wrong []wrongClaim, _ error) {
	request := reserve.Request{Scheduler: q.GetScheduler(), Released: q.GetReleased(), Ended: q.GetEnded(), Sheddable: q.GetSheddable()}
	switch {
	case !strings.HasSuffix(request.Scheduler, "/") || len(request.Scheduler) > state.MaxNameBytes:
		return request, nil, invalid("scheduler: %.40q is not a short name that ends with a slash", request.Scheduler)
	case len(q.GetClaims()) > maxClaims:
		return request, nil, invalid("claims: there are %d; the limit is %d", len(q.GetClaims()), maxClaims)
	}
	request.Usable = map[site.NodeID]int{}
	for id, count := range q.GetUsableGpus() {
		request.Usable[site.NodeID(id)] = int(count)
	}
	gangs := slices.Concat(request.Released, request.Ended, request.Sheddable)
	listed := map[string]bool{}
	for _, gang := range slices.Concat(request.Released, request.Ended) {
		listed[gang] = true
	}
	for i, c := range q.GetClaims() {
		claim, err := gangClaim(c)
		if err != nil {
			wrong = append(wrong, wrongClaim{i, err.Reason})
			continue
		}
		if listed[claim.Gang] {
			return request, nil, invalid("claim %d: its gang is claimed twice, or is also released or ended", i+1)
		}
		listed[claim.Gang] = true
		request.Claims, gangs = append(request.Claims, claim), append(gangs, claim.Gang)
	}
	for _, gang := range gangs {
		if !strings.HasPrefix(gang, request.Scheduler) {
			return request, nil, invalid("gang: %.64q does not begin with the scheduler's name, %q", gang, request.Scheduler)
		}
	}
	return request, wrong, nil
}

func gangClaim(c *pb.Claim) (reserve.Claim, *state.Refusal) {
	claim := reserve.Claim{
		Gang: c.GetGang(), Project: c.GetProject(), Priority: c.GetPriority(), Started: c.GetStarted(), Probe: c.GetProbe(),
		Nodes: map[site.NodeID]int{}, Accelerators: int(c.GetGpus()), PerNode: int(c.GetGpusPerNode()),
		Starting: int(c.GetStartingGpus()), Allowed: reserve.NodeSet(c.GetAllowedNodes()), Even: c.GetEven(), Racks: c.GetRacks(),
		Sheddable: c.GetSheddable(), TimeLimit: time.Duration(c.GetTimeLimitS()) * time.Second,
		Divisible: c.GetDivisible(), Placing: int(c.GetPlacingGpus()), Members: reserve.Members{},
	}
	for id, count := range c.GetNodeGpus() {
		if count == 0 {
			return claim, &state.Refusal{Reason: "node_gpus: a count is 0"}
		}
		claim.Nodes[site.NodeID(id)] = int(count)
	}
	for size, count := range c.GetMembersByGpus() {
		if size == 0 || size > site.MaxAccelerators || claim.Started {
			return claim, &state.Refusal{Reason: "members_by_gpus: it is only for a gang that has yet to start, and each member must fit a node"}
		}
		claim.Members[int(size)] = int(count)
	}
	for _, pool := range c.GetPools() {
		if pool.GetFeeder() >= state.MaxFeeders {
			return claim, &state.Refusal{Reason: "pools: no site has such a feeder"}
		}
		claim.Pools = append(claim.Pools, reserve.Pool{Feeder: site.FeederID(pool.GetFeeder()), Shadow: pool.GetShadow()})
	}
	switch {
	case (len(claim.Nodes) > 0) == (claim.Accelerators > 0):
		return claim, &state.Refusal{Reason: "give either node_gpus or gpus"}
	case claim.Placing > 0 && (!claim.Started || claim.Probe || claim.Accelerators == 0):
		return claim, &state.Refusal{Reason: "placing_gpus: it is only for a gang that has started, and is claimed by its size"}
	case claim.Accelerators > state.MaxNodes*site.MaxAccelerators:
		return claim, &state.Refusal{Reason: "gpus: no site has so many"}
	}
	return claim, state.CheckGang(claim.Gang, claim.Project, claim.Priority)
}

func reserveResponse(scheduler string, got *controller.Reserved) *pb.ReserveResponse {
	response := &pb.ReserveResponse{Silent: got.Silent, Short: got.Short, Shed: got.Shed, Stopping: got.Stopping, Reservations: map[string]*pb.Reservation{}}
	for i, j := range got.Judgements {
		judgement := &pb.Judgement{Verdict: pb.Verdict(j.Verdict), Reason: j.Cause, PlacedGpus: map[uint32]uint32{}}
		for _, share := range got.Places[i] {
			judgement.PlacedGpus[uint32(share.Node)] = uint32(share.Count)
		}
		switch pool, named := j.Limit.Pool(); {
		case j.Verdict != reserve.Watts && j.Verdict != reserve.Turn && j.Verdict != reserve.TooLarge:
		case named:
			judgement.Limit, judgement.LimitPart = got.State.LimitName(j.Limit), uint32(pool)
		case j.Limit != state.WholeSite:
			judgement.Feeder = new(uint32(j.Limit))
		}
		response.Judgements = append(response.Judgements, judgement)
	}
	for job := range got.State.Waiting() {
		if strings.HasPrefix(job.Gang, scheduler) {
			response.Unadmitted = append(response.Unadmitted, job.Gang)
		}
	}
	for r := range got.State.Reservations(scheduler) {
		held := &pb.Reservation{Gpus: uint32(state.CountOf(r.Shares)), PendingGpus: uint32(state.CountOf(r.Pending))}
		held.Placed = slices.ContainsFunc(r.Shares, func(share state.Share) bool { return share.Node != 0 })
		if len(r.Shares) == 1 && r.Shares[0].Feeder != state.WholeSite {
			held.Pool = &pb.Pool{Feeder: uint32(r.Shares[0].Feeder), Shadow: r.Shares[0].Shadow}
			if !r.Shares[0].Shadow && len(got.State.Tree().Pools) > 0 {
				held.Rack = rackName(got.State, got.State.Node(r.Shares[0].Node))
			}
		}
		response.Reservations[r.Gang] = held
	}
	return response
}

// rackName returns that of the rack which lists a node, or "" if there is no such node or rack.
func rackName(s *state.State, node *state.Node) string {
	if node == nil || s.RackOf(node.Name) == nil {
		return ""
	}
	return s.RackOf(node.Name).Name
}
