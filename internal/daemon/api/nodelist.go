package api

import (
	"context"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/daemon/translate"
)

// nodesPerYield is how many nodes a search looks at between two looks at the clock.
const nodesPerYield = 1024

// listedNode is a node with its state, which the replicated state alone does not tell.
type listedNode struct {
	*state.Node
	state pb.NodeState
}

// isCounted reports whether a request's answer has counts, and so takes a walk of every node.
func isCounted(q *pb.ListNodesRequest) bool {
	return q.GetCount() || q.GetSearch() != "" || len(q.GetStates()) > 0 || q.Feeder != nil || q.GetLimit() != ""
}

func (s *service) ListNodes(ctx context.Context, q *pb.ListNodesRequest) (*pb.ListNodesResponse, error) {
	states := q.GetStates()
	needsLeader := slices.Contains(states, pb.NodeState_NODE_STATE_READY) || slices.Contains(states, pb.NodeState_NODE_STATE_DOWN)
	response, answered := askLeader(ctx, s, pb.SplayClient.ListNodes, q, needsLeader)
	if answered {
		return response, nil
	}
	after, err := pageAfter[site.NodeID](q)
	if err != nil {
		return nil, err
	}
	v, nodes, err := s.findNodes(ctx, q, after)
	if err != nil {
		return nil, err
	}
	listed, leading, err := s.withStates(ctx, v.State, nodes, needsLeader)
	if err != nil {
		return nil, err
	}
	if needsLeader && !leading {
		return nil, connect.NewError(connect.CodeUnavailable, "only the leader knows which nodes are down, and it has not said")
	}
	response = &pb.ListNodesResponse{Freshness: v.freshness}
	if isCounted(q) {
		response.Counts = countNodes(listed)
	}
	listed = slices.DeleteFunc(listed, func(node listedNode) bool {
		return node.ID <= after || len(states) > 0 && !slices.Contains(states, node.state)
	})
	listed, response.NextPageToken = page(q, slices.Values(listed), func(node listedNode) string { return nodeToken(node.Node) })
	response.Nodes, err = s.describeNodes(ctx, v.State, listed, q.GetProbe())
	return response, err
}

// findNodes returns the nodes that pass every filter but the states: all of them if they are
// to be counted, or else a page and the first of the next.
func (s *service) findNodes(ctx context.Context, q *pb.ListNodesRequest, after site.NodeID) (view, []*state.Node, error) {
	if isCounted(q) {
		after = 0
	}
	v, candidates, err := s.candidateNodes(ctx, q, after)
	if err != nil {
		return v, nil, err
	}
	passes, err := nodeFilter(v, q)
	if err != nil {
		return v, nil, err
	}
	var found []*state.Node
	task, seen := taskOf(ctx), 0
	for node := range candidates {
		seen++
		if seen%nodesPerYield == 0 {
			task.Yield()
		}
		if passes(node) {
			found = append(found, node)
		}
		if !isCounted(q) && len(found) > pageSize(q) {
			break
		}
	}
	return v, found, nil
}

// nodeFilter returns the test of all that a request asks of the replicated state.
func nodeFilter(v view, q *pb.ListNodesRequest) (func(*state.Node) bool, error) {
	if len(q.GetStates()) > len(pb.NodeState_name) {
		return nil, invalid("states: there are only %d", len(pb.NodeState_name))
	}
	tree := v.State.Tree()
	limit, named := tree.Find(q.GetLimit())
	if q.GetLimit() != "" && !named {
		return nil, v.missing("limit or rack %.64q", q.GetLimit())
	}
	beneathLimit := func(node *state.Node) bool {
		rack, listed := rackIndex(v.State, node.Name)
		return listed && slices.Contains(tree.Above(rack), limit)
	}
	text := strings.ToLower(q.GetSearch())
	return func(node *state.Node) bool {
		return (!q.GetOutOfService() || node.OutOfService != 0) &&
			(q.Feeder == nil || uint32(node.Feeder) == q.GetFeeder()) &&
			(text == "" || strings.Contains(strings.ToLower(node.Name), text)) &&
			(!named || beneathLimit(node))
	}, nil
}

// rackIndex returns the place of a node's rack in the wiring's tree.
func rackIndex(replicated *state.State, node string) (index int, listed bool) {
	rack := replicated.RackOf(node)
	if rack == nil {
		return 0, false
	}
	return replicated.Tree().Find(rack.Name)
}

// withStates gives each node its state. It also reports whether this controller leads, and so knows which are heard.
// Unless it must be sure, a node that a new leader has yet to hear has the state that any other controller would give.
func (s *service) withStates(ctx context.Context, replicated *state.State, nodes []*state.Node, sure bool) (_ []listedNode, leading bool, _ error) {
	ids := each(nodes, func(node *state.Node) site.NodeID { return node.ID }) // so that the controller's loop touches no node
	called, err := s.callRoll(ctx, ids, sure)
	heard := called.heard
	leading = heard != nil
	listed := make([]listedNode, len(nodes))
	for i, node := range nodes {
		listed[i] = listedNode{node, storedState(node)}
		switch {
		case node.Revoked || !leading || !heard[i] && called.listening:
		case !heard[i] && node.Unreported && replicated.Descending(): // it may only be coming down to its floor
		case !heard[i]:
			listed[i].state = pb.NodeState_NODE_STATE_DOWN
		case !node.Drained:
			listed[i].state = pb.NodeState_NODE_STATE_READY
		}
	}
	return listed, leading, err
}

func countNodes(nodes []listedNode) *pb.NodeCounts {
	counts := &pb.NodeCounts{}
	for _, node := range nodes {
		switch node.state {
		case pb.NodeState_NODE_STATE_READY:
			counts.Ready++
		case pb.NodeState_NODE_STATE_DRAINING:
			counts.Draining++
		case pb.NodeState_NODE_STATE_DOWN:
			counts.Down++
		case pb.NodeState_NODE_STATE_REVOKED:
			counts.Revoked++
		case pb.NodeState_NODE_STATE_UNSPECIFIED:
			counts.Unknown++
		}
	}
	return counts
}

// describeNodes makes the messages of at most a page of nodes. A probe adds what their servers last heard from them.
func (s *service) describeNodes(ctx context.Context, replicated *state.State, listed []listedNode, probe bool) ([]*pb.Node, error) {
	seen := sightOf(ctx, replicated)
	messages := each(listed, func(node listedNode) *pb.Node {
		m := nodeOf(seen.node(node.Node))
		m.State = node.state
		if m.GetResources() != nil {
			m.FreeResources = translate.FreeResourcesMessage(replicated.Unrequested(node.Node))
		}
		if rack := replicated.RackOf(node.Name); rack != nil {
			m.Rack = rack.Name
		}
		return m
	})
	if !probe {
		return messages, nil
	}
	words, err := s.grants(ctx, each(listed, func(node listedNode) *state.Node { return node.Node }), true)
	for i, grant := range words.Grants {
		messages[i].Version, messages[i].Grant = grant.Version, grantOf(listed[i].Node, grant)
		describeMeter(messages[i], grant.Meter)
	}
	return messages, answer(err)
}
