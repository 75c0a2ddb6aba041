package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// keys is the cluster's keys, and the connections that rest on them.
type keys struct {
	*auth.Cluster
	identity *auth.Identity
	peers    *http.Client
	// nodes holds an *http.Client for each node whose logs have been read.
	nodes sync.Map
}

// dropped reports whether a generation is older than every key that is accepted.
func (k *keys) dropped(token state.Token) bool {
	return !slices.ContainsFunc(k.Keys(), func(key *auth.Cluster) bool {
		return uint32(key.Generation()) == token.Key && (token.Signer == "" || token.Signer == key.Fingerprint().String())
	})
}

// SetIdentity has the server use another reading of the key file from now on.
func (s *Server) SetIdentity(identity *auth.Identity) {
	peers := client.Transport(identity.PeerClient())
	if s.service.Resolved != nil {
		peers.DialContext = s.service.Resolved.Behind(peers.DialContext)
	}
	transport := cmp.Or[http.RoundTripper](s.service.Peers, pausing{peers})
	s.service.keys.Store(&keys{Cluster: identity.Cluster, identity: identity, peers: &http.Client{Transport: transport}})
}

func (s *service) GetKeys(ctx context.Context, q *pb.GetKeysRequest) (*pb.GetKeysResponse, error) {
	if response, ok := askLeader(ctx, s, pb.SplayClient.GetKeys, q, true); ok {
		return response, nil
	}
	v, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT)
	if err != nil {
		return nil, err
	}
	if status, err := s.status(ctx); err != nil || status.Leader != s.ID {
		return nil, connect.NewError(connect.CodeUnavailable, "only the leader hears which keys the others hold, and it did not answer")
	}
	own, held := s.keys.Load(), map[site.ControllerID]auth.Held{}
	if s.HeldKeys != nil {
		held = s.HeldKeys()
	}
	held[s.ID] = own.Held()
	newest := own.Newest()
	response := &pb.GetKeysResponse{Newest: newest.Fingerprint().String(), Generation: uint32(newest.Generation())}
	holder := func(id site.ControllerID, address string, allocator bool) {
		has, heard := held[id]
		response.Holders = append(response.Holders, &pb.KeyHolder{
			Id: uint32(id), Allocator: allocator, Address: address, Heard: heard, SignsWith: has.Signs.String(), AlsoAccepts: has.Other.String(),
		})
	}
	for _, member := range v.Members.Members {
		holder(member.ID, member.Address, false)
	}
	for _, id := range v.State.Book().Allocators {
		holder(id, v.State.Allocators()[id], true)
	}
	for node := range v.State.Nodes(0) {
		if node.Key < response.GetGeneration() && !node.Revoked {
			if response.OldNodeCount++; response.GetOldNodeCount() <= MaxPage {
				response.OldNodes = append(response.OldNodes, node.Name)
			}
		}
	}
	slices.Sort(response.GetOldNodes())
	for token := range v.State.Tokens("") {
		if token.Key < response.GetGeneration() && !own.dropped(token) && !token.Revoked && (token.Expires == 0 || token.Expires > v.At) {
			if response.OldTokenCount++; response.GetOldTokenCount() <= MaxPage {
				response.OldTokens = append(response.OldTokens, tokenOf(token))
			}
		}
	}
	return response, nil
}

// renewCredential answers `splay agent renew`. That command knows nothing of the node's accelerators, so
// the node's record stays as it is. It shows the new key once the node has called with it.
func (s *service) renewCredential(ctx context.Context, name, proof string) (*pb.EnrolResponse, error) {
	v, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT)
	if err != nil {
		return nil, err
	}
	node := v.State.NodeByName(name)
	if node == nil || node.Proof != proof || node.Revoked {
		return nil, connect.Errorf(connect.CodeFailedPrecondition,
			"this machine is not enrolled as %.64q, or has been revoked; to enrol it anew, remove any node of that name, stop its agent and delete its node.json", name)
	}
	credential, err := s.keys.Load().CertifiedNode(node.ID, node.Era, auth.CertifiedEra(node.Era, proof))
	if err != nil {
		return nil, err
	}
	return credentialOf(credential), nil
}

func credentialOf(c auth.NodeCredential) *pb.EnrolResponse {
	return &pb.EnrolResponse{Node: uint32(c.Node), Token: c.Token, DatagramKey: c.Key, Certificate: c.Certificate, Ca: c.CA}
}
