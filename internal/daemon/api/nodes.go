package api

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/daemon/translate"
	"splay/internal/power/allocator"
)

const minSecret = 16

// nodePage is a request for one node, or for a page of them.
type nodePage interface {
	pageRequest
	GetNode() string
	GetConsistency() pb.Consistency
}

// candidateNodes returns the node that a request names, or else all after some id.
func (s *service) candidateNodes(ctx context.Context, q nodePage, after site.NodeID) (view, iter.Seq[*state.Node], error) {
	if q.GetNode() != "" {
		v, node, err := s.node(ctx, q.GetConsistency(), q.GetNode())
		return v, slices.Values([]*state.Node{node}), err
	}
	v, err := s.read(ctx, q.GetConsistency())
	if err != nil {
		return v, nil, err
	}
	return v, v.State.Nodes(after), nil
}

func (s *service) pageOfNodes(ctx context.Context, q nodePage) (v view, nodes []*state.Node, next string, err error) {
	after, err := pageAfter[site.NodeID](q)
	if err != nil {
		return v, nil, "", err
	}
	v, rows, err := s.candidateNodes(ctx, q, after)
	if err != nil {
		return v, nil, "", err
	}
	nodes, next = page(q, rows, nodeToken)
	return v, nodes, next, nil
}

func nodeToken(node *state.Node) string { return fmt.Sprint(node.ID) }

// node finds a node by name or number. No name is a number.
func (s *service) node(ctx context.Context, consistency pb.Consistency, name string) (view, *state.Node, error) {
	v, err := s.read(ctx, consistency)
	if err != nil {
		return v, nil, err
	}
	node := v.State.NodeByName(name)
	if id, err := strconv.ParseUint(name, 10, 32); err == nil {
		node = v.State.Node(site.NodeID(id))
	}
	if node == nil {
		return v, nil, v.missing("node %.128q", name)
	}
	return v, node, nil
}

// grants asks the Hosts about some nodes.
func (s *service) grants(ctx context.Context, nodes []*state.Node, stale bool) (allocator.Answer, error) {
	ids := each(nodes, func(node *state.Node) site.NodeID { return node.ID })
	return await(ctx, s, func(now mono.Time, c *controller.Controller, done func(allocator.Answer, error)) {
		c.Grants(now, ids, stale, func(a allocator.Answer) { done(a, nil) })
	})
}

// nodeOf describes a node as far as the replicated state can.
func nodeOf(node *state.Node) *pb.Node {
	if node.Absent {
		return absentNodeOf(node)
	}
	m := &pb.Node{
		Id: uint32(node.ID), Name: node.Name, Address: node.Address, Feeder: uint32(node.Feeder), Hardware: translate.HardwareMessage(node.Hardware),
		Reason: node.Reason, FreeGpus: uint32(node.Usable().Count()), FloorW: float64(node.Hardware.NodeFloor()),
		OutOfService: indexes(node.OutOfService), Model: node.ModelName(), AsideUntil: date(max(node.Aside.Until, node.Aside.Bar.Until)), Mode: pb.NodeMode(node.Mode),
		Containment: containmentOf(node.Containment), Resources: translate.ResourcesMessage(node.Resources),
	}
	if m.GetReason() == "" && node.BeingFenced() {
		m.Reason = "takes no job while the fencing command may still power it off"
	}
	if m.GetReason() == "" && node.Unsettled {
		m.Reason = "restore: it gets no job until it has stopped its tasks from after the backup and checked in"
	}
	if bar := node.Aside.Bar; m.GetReason() == "" && bar.Until != 0 {
		m.Reason = "set aside " + bar.Why()
	}
	if m.GetReason() == "" && node.OutOfService != 0 {
		m.Reason = "accelerator " + strings.Trim(fmt.Sprint(m.GetOutOfService()), "[]") + " out of service; the agent's log says why"
	}
	if m.GetReason() == "" && node.ImposedOn != 0 {
		m.Reason = fmt.Sprintf("a limit that was set out of band, as by the BMC, holds accelerator %s to %v", strings.Trim(fmt.Sprint(indexes(node.ImposedOn)), "[]"), node.Imposed)
	}
	if m.GetReason() == "" && node.Foreign > 0 {
		m.Reason = fmt.Sprintf("work that splay did not start is held at the floor on %d of its accelerators; to govern it, set mode: adopt", node.Foreign)
	}
	if node.LockedOut {
		m.Reason = strings.TrimPrefix(m.GetReason()+"; locked out: no floor is reserved for it, so it must stay off until `splay nodes unlock` succeeds", "; ")
	}
	if m.GetReason() == "" && node.Off {
		m.Reason = "known to be powered off, so the others have its allocation until it is heard"
	}
	if node.Unlimited > 0 {
		m.Reason = strings.TrimPrefix(m.GetReason()+"; `splay unlimit` has lifted its limits, so it counts at its peak until its agent governs it again, or it is removed", "; ")
	} else if node.Margin > 0 {
		m.Reason = strings.TrimPrefix(m.GetReason()+"; its peak is reserved until its agent reports after the restore, or it is removed", "; ")
	}
	for _, task := range node.Assignment.Tasks {
		m.Jobs = append(m.Jobs, uint64(task.Job))
	}
	slices.Sort(m.Jobs)
	m.State = storedState(node)
	return m
}

// storedState is a node's state as far as the replicated state tells it.
func storedState(node *state.Node) pb.NodeState {
	switch {
	case node.Revoked:
		return pb.NodeState_NODE_STATE_REVOKED
	case node.Drained:
		return pb.NodeState_NODE_STATE_DRAINING
	}
	return pb.NodeState_NODE_STATE_UNSPECIFIED
}

func (s *service) ListGrants(ctx context.Context, q *pb.ListGrantsRequest) (*pb.ListGrantsResponse, error) {
	response, err := pageWithinCaps(func() (*pb.ListGrantsResponse, *state.State, error) { return s.pageOfGrants(ctx, q) })
	if f := response.GetFreshness(); f.GetStale() && q.GetConsistency() == pb.Consistency_CONSISTENCY_STRICT {
		return nil, connect.NewError(connect.CodeUnavailable, f.GetReason())
	}
	return response, err
}

// pageOfGrants returns what each node held at some instant of the call, and the caps as it began.
func (s *service) pageOfGrants(ctx context.Context, q *pb.ListGrantsRequest) (*pb.ListGrantsResponse, *state.State, error) {
	v, nodes, next, err := s.pageOfNodes(ctx, q)
	if err != nil {
		return nil, nil, err
	}
	heard, err := s.grants(ctx, nodes, v.asked)
	if err != nil {
		return nil, nil, answer(err)
	}
	response := &pb.ListGrantsResponse{Freshness: v.freshness, NextPageToken: next}
	for i, node := range nodes {
		g := allocator.NodeGrant{Stale: true}
		if i < len(heard.Grants) {
			g = heard.Grants[i]
		}
		response.Grants = append(response.Grants, grantOf(node, g))
	}
	markStale(v.freshness, response.GetGrants())
	return response, v.State, nil
}

func grantOf(node *state.Node, g allocator.NodeGrant) *pb.Grant {
	floor := node.Hardware.NodeFloor()
	grant := &pb.Grant{
		Node: uint32(node.ID), NodeName: node.Name, Feeder: uint32(node.Feeder), Watts: float64(max(g.Watts, floor)), FloorW: float64(floor),
		AllocationW: float64(max(g.Allocation, floor)),
		DrawW:       float64(g.Draw - g.Meter.Unused), Stale: g.Stale, Controller: uint32(g.Server), BadSensors: indexes(g.BadSensors), BadLimits: indexes(g.BadLimits),
	}
	if g.Server != 0 {
		grant.Watts, grant.AgeS = float64(g.Watts), new(g.Age.Seconds()) // an idle node may hold less than its floor
	}
	if g.Called > 0 {
		grant.CalledS = new(g.Called.Seconds())
	}
	return grant
}

// markStale makes an answer as old as its oldest stale grant.
func markStale(f *pb.Freshness, grants []*pb.Grant) {
	count := 0
	for _, grant := range grants {
		if !grant.GetStale() {
			continue
		}
		if count++; grant.AgeS == nil || f.GetStale() && f.AgeS == nil {
			f.AgeS = nil
		} else {
			f.AgeS = new(max(f.GetAgeS(), grant.GetAgeS()))
		}
		f.Stale = true
	}
	if count > 0 && f.GetReason() == "" {
		f.Reason = fmt.Sprintf("%d of %d nodes did not confirm their grants", count, len(grants))
	}
}

func (s *service) Enrol(ctx context.Context, q *pb.EnrolRequest) (*pb.EnrolResponse, error) {
	if err := checkEnrolment(q); err != nil {
		return nil, err
	}
	proof, keys := Proof(q.GetSecret()), s.keys.Load()
	held := keys.Generation()
	var known *state.Node
	var nextEra uint64
	switch who := callerOf(ctx); {
	case who.Role == auth.Node:
		v, node, err := s.node(ctx, pb.Consistency_CONSISTENCY_STRICT, fmt.Sprint(who.Node))
		if err != nil {
			return nil, err
		}
		if node.Name != q.GetName() {
			return nil, denied("this token speaks only for %s", node.Name)
		}
		// Whoever has the old key can sign any node's token, but does not know its secret.
		if who.key < held && proof != node.Proof {
			return nil, denied("only the secret that %s enrolled with can renew its credential", node.Name)
		}
		nextEra = eraOnOffer(v.State, node, proof)
		known, proof, held = node, node.Proof, who.key
	case len(q.GetSecret()) < minSecret:
		return nil, invalid("secret: must be at least %d random characters", minSecret)
	case q.GetByCommand():
		return s.renewCredential(ctx, q.GetName(), proof)
	}
	var out, floored site.Slots
	for _, accelerator := range q.GetOutOfService() {
		if accelerator >= min(q.GetHardware().GetGpus(), site.MaxAccelerators) {
			return nil, invalid("out_of_service: the node has no accelerator %d", accelerator)
		}
		if out |= 1 << accelerator; slices.Contains(q.GetFloored(), accelerator) {
			floored |= 1 << accelerator
		}
	}
	spec := state.NodeSpec{
		Name: q.GetName(), Address: q.GetAddress(), Feeder: site.FeederID(q.GetFeeder()), Hardware: translate.Hardware(q.GetHardware()), Proof: proof,
		OutOfService: out, Floored: floored, Foreign: q.GetForeignGpus(), Model: q.GetModel(), Mode: site.Mode(q.GetMode()), Certified: q.GetCertified(),
		Ungoverned: site.Watts(q.GetUngovernedPeakW()), Containment: storedContainment(q.GetContainment()), Imposed: site.Watts(q.GetImposedLimitW()),
	}
	spec.Resources, spec.Key = translate.Resources(q.GetResources()), uint32(held)
	spec.Scripts = storedScripts(q.GetScripts())
	spec.Witness = q.GetWitness()
	for _, accelerator := range q.GetImposedOn() {
		spec.ImposedOn |= 1 << accelerator
	}
	for _, accelerator := range q.GetDoubtful() {
		if accelerator >= q.GetHardware().GetGpus() {
			return nil, invalid("doubtful: the node has no accelerator %d", accelerator)
		}
		spec.Doubtful |= 1 << accelerator
	}
	spec.Unjudged = q.GetUnjudged()
	if known != nil && q.GetByCommand() {
		keepFacts(&spec, known, q.GetLent())
	}
	status, err := s.status(ctx)
	if err != nil {
		return nil, err
	}
	if response, answered, err := s.turnAway(ctx, q, proof, status.Counters.Stuck); answered {
		return response, err
	}
	result, err := s.propose(ctx, state.Command{
		Enrol: new(spec), Resumes: q.GetResumes(), Settles: q.GetSettledIn() != 0 && q.GetSettledIn() == uint64(status.Cluster),
		Rebase: known != nil && known.Rebases(&spec), TakesEra: known != nil && known.Era != callerOf(ctx).Era,
		Called: s.hails.heardLike(&spec),
		// `splay unlimit` raises the limits whatever it is told.
		Regardless: q.GetByCommand() && !q.GetLent() && spec.Mode == site.Shadow,
	})
	if err != nil {
		return nil, err
	}
	// A node that enters the shadow raises its limits on this answer.
	s.forgetLatest()
	if !s.until(ctx, capPatience, func(now snapshot) bool {
		node := now.State.Node(result.Node)
		return node != nil && now.State.Covered(node)
	}) {
		return nil, connect.Errorf(connect.CodeDeadlineExceeded, "%s is listed, but %s; ask again", q.GetName(), s.whyFloorless(ctx))
	}
	credential, err := keys.CertifiedNode(result.Node, max(result.Era, nextEra), auth.CertifiedEra(result.Era, proof))
	if err != nil {
		return nil, err
	}
	stored, _ := look(ctx, s, func(_ mono.Time, c *controller.Controller) state.Node { // if it is empty, the node only asks again
		if node := c.State().Node(result.Node); node != nil {
			return *node
		}
		return state.Node{}
	})
	spec.Certified, spec.Containment, spec.Resources, spec.Scripts = stored.Certified, stored.Containment, stored.Resources, stored.Scripts
	spec.Witness = stored.Witness
	response := credentialOf(credential)
	response.Witness = stored.Witness
	response.Model, response.Partial, response.Unsettled, response.Certified = stored.Model, stored.NodeSpec != spec, stored.Unsettled, stored.Certified
	response.Containment, response.Resources = containmentOf(stored.Containment), translate.ResourcesMessage(stored.Resources)
	response.Scripts = scriptsOf(stored.Scripts)
	response.ImposedLimitW, response.LastStop = uint32(stored.Imposed), stored.LastStop
	return response, nil
}

// eraOnOffer returns [state.Node.NextEra], once every controller accepts it, and only to a caller with the node's secret.
func eraOnOffer(replicated *state.State, node *state.Node, proof string) uint64 {
	if replicated.Version() < state.V4 || proof != node.Proof {
		return 0
	}
	return node.NextEra()
}

// keepFacts completes an enrolment with what only the node's agent knows.
func keepFacts(spec *state.NodeSpec, known *state.Node, lent bool) {
	spec.Model, spec.OutOfService, spec.Floored, spec.Certified = known.Model, known.OutOfService, known.Floored, known.Certified
	spec.Ungoverned, spec.Imposed, spec.ImposedOn = known.Ungoverned, known.Imposed, known.ImposedOn
	spec.Containment, spec.Resources, spec.Scripts = known.Containment, known.Resources, known.Scripts
	spec.Witness = known.Witness
	switch {
	case !lent || spec.Mode != site.Shadow:
	case known.Mode == site.Schedule:
		spec.LentFrom = known.Hardware
	default:
		spec.LentFrom = known.LentFrom
	}
}

// Proof is what the state keeps of the secret that a node enrols with.
func Proof(secret string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(secret))) }

func checkEnrolment(q *pb.EnrolRequest) error {
	switch {
	case strings.Trim(q.GetName(), "0123456789") == "":
		return invalid("name: %.128q must have more than digits in it", q.GetName())
	case q.GetFeeder() > math.MaxUint16:
		return invalid("feeder: %d is not under %d", q.GetFeeder(), state.MaxFeeders)
	case uint32(q.GetMode()) > uint32(site.Shadow):
		return invalid("mode: %d is not known", q.GetMode())
	case slices.ContainsFunc(q.GetImposedOn(), func(accelerator uint32) bool { return accelerator >= q.GetHardware().GetGpus() }):
		return invalid("imposed_on: the node has only %d accelerators", q.GetHardware().GetGpus())
	case !(q.GetUngovernedPeakW() >= 0 && q.GetUngovernedPeakW() < state.NoCap):
		return invalid("ungoverned_peak_w: %v is out of range", q.GetUngovernedPeakW())
	case q.GetAddress() != "":
		return checkAddress(q.GetAddress())
	}
	return nil
}

func checkAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	number, portErr := strconv.ParseUint(port, 10, 16)
	if err != nil || portErr != nil || number == 0 || host == "" || len(address) > state.MaxTextBytes ||
		strings.ContainsFunc(host, func(r rune) bool { return r <= ' ' || r > '~' || strings.ContainsRune("/@?#", r) }) {
		return invalid("address: %.128q is not host:port", address)
	}
	return nil
}

func (s *service) DrainNode(ctx context.Context, q *pb.DrainNodeRequest) (*pb.DrainNodeResponse, error) {
	if q.GetReason() == "" && !q.GetUndo() {
		return nil, invalid("reason: say why the node is drained")
	}
	_, node, err := s.node(ctx, pb.Consistency_CONSISTENCY_STRICT, q.GetNode())
	if err != nil {
		return nil, err
	}
	if _, err := s.propose(ctx, state.Command{Drain: &state.Drain{Node: node.ID, Reason: q.GetReason(), Undo: q.GetUndo()}}); err != nil {
		return nil, err
	}
	if after, _ := look(ctx, s, func(_ mono.Time, c *controller.Controller) *state.Node { return c.State().Node(node.ID) }); after != nil {
		node = after
	}
	return &pb.DrainNodeResponse{Node: nodeOf(node)}, nil
}

func (s *service) RevokeNode(ctx context.Context, q *pb.RevokeNodeRequest) (*pb.RevokeNodeResponse, error) {
	_, node, err := s.node(ctx, pb.Consistency_CONSISTENCY_STRICT, q.GetNode())
	if err != nil {
		return nil, err
	}
	defer s.forgetLatest()
	_, err = s.propose(ctx, state.Command{RevokeNode: &state.RevokeNode{Node: node.ID}})
	return &pb.RevokeNodeResponse{}, err
}

func (s *service) RemoveNode(ctx context.Context, q *pb.RemoveNodeRequest) (*pb.RemoveNodeResponse, error) {
	if !q.GetPoweredOff() {
		return nil, invalid("powered_off: must be true, since the node's floor goes to the others")
	}
	v, node, err := s.node(ctx, pb.Consistency_CONSISTENCY_STRICT, q.GetNode())
	if err != nil {
		return nil, err
	}
	if err := s.confirmOff(ctx, v.Members, node, q.GetDeadControllers()); err != nil {
		return nil, err
	}
	defer s.forgetLatest()
	if _, err = s.propose(ctx, state.Command{RemoveNode: &state.RemoveNode{Node: node.ID}}); err != nil || !node.Absent {
		return &pb.RemoveNodeResponse{}, err
	}
	// A restore's confirmation gives a machine that it has heard a new record, and may have done so meanwhile.
	if v, err = s.read(ctx, pb.Consistency_CONSISTENCY_STRICT); err != nil {
		return nil, connect.Errorf(connect.CodeDeadlineExceeded, "%s may still be listed; ask again", node.Name)
	}
	if again := v.State.NodeByName(node.Name); again != nil && again.Forgotten() {
		return nil, connect.Errorf(connect.CodeFailedPrecondition, "%s has just been listed anew, since it was heard lately; if it is powered off, ask again", node.Name)
	}
	return &pb.RemoveNodeResponse{}, nil
}
