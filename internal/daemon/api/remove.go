package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/mono"
	"splay/internal/base/wait"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/power/lease"
)

const (
	// listenFor is how long a node must go unheard before it is removed. An agent with no lease calls at least once a second.
	listenFor   = 2500 * time.Millisecond
	listenEvery = 100 * time.Millisecond
	// A standing node that is not answered calls less often, and hails the controllers in turn over 5 s.
	listenForStanding = max(6*time.Second, lease.LongestUnheard+2*time.Second)
)

// listening returns how long a node of this site must go unheard to count as off.
func (s *service) listening(ctx context.Context) time.Duration {
	stands, err := look(ctx, s, func(_ mono.Time, c *controller.Controller) bool { return c.MayStand() })
	if stands || err != nil {
		return listenForStanding
	}
	return listenFor
}

// confirmOff fails unless the node says nothing for [service.listening], by the word of every voter. A majority's would
// show that it has no lease, but not that it is off: it may still call the others, and run its tasks.
// A voter that is not running need not answer. Its machine says so by refusing the connection, or else the operator names it as dead.
func (s *service) confirmOff(ctx context.Context, members consensus.Membership, node *state.Node, dead []uint32) error {
	if calls, err := s.stillCalls(ctx, node); calls {
		return errNotOff(node)
	} else if err != nil || node.Absent { // no server can hear such a node, since nobody has its record's credential
		return err
	}
	if err := s.takeTicket(ctx); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var (
		listeners sync.WaitGroup
		heard     atomic.Bool
	)
	voters := members.Voters()
	answered := make([]bool, len(voters))
	for i, id := range voters {
		member, _ := members.Find(id)
		listeners.Go(func() {
			if spoke, err := s.listen(ctx, member, node); spoke {
				heard.Store(true)
				stop()
			} else if err == nil || errors.Is(err, syscall.ECONNREFUSED) || slices.Contains(dead, uint32(id)) {
				answered[i] = true
			}
		})
	}
	switch listeners.Wait(); {
	case heard.Load():
		return errNotOff(node)
	case slices.Contains(answered, false):
		return connect.Errorf(connect.CodeUnavailable, "cannot tell whether %s is silent: it may be calling controller %d, which has not answered; "+
			"if you know that it is not running, add --dead-controller %[2]d", node.Name, voters[slices.Index(answered, false)])
	}
	return nil
}

func errNotOff(node *state.Node) error {
	return connect.Errorf(connect.CodeFailedPrecondition, "%s is not powered off: its agent has just called", node.Name)
}

// listen reports whether a controller learns of any word from the node within [service.listening].
func (s *service) listen(ctx context.Context, member consensus.Member, node *state.Node) (bool, error) {
	enough := s.listening(ctx)
	for began := time.Now(); ; {
		listened := time.Since(began)
		grant, err := s.lastWord(ctx, member, node)
		during := func(ago *float64) bool { return ago != nil && pb.Duration(*ago) < listened }
		switch {
		case grant != nil && (during(grant.CalledS) || during(grant.AgeS)): // a server of an earlier release gives only the age
			return true, nil
		case listened >= enough:
			return false, err
		case !wait.For(ctx, listenEvery):
			return false, ctx.Err()
		}
	}
}

// lastWord returns the latest that any server within a controller's reach has heard from the node.
func (s *service) lastWord(ctx context.Context, member consensus.Member, node *state.Node) (*pb.Grant, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*forwardPatience)
	defer cancel()
	var (
		q        = &pb.ListGrantsRequest{Node: fmt.Sprint(node.ID), Consistency: pb.Consistency_CONSISTENCY_STALE}
		response *pb.ListGrantsResponse
		err      error
	)
	if member.ID == s.ID {
		response, err = s.ListGrants(ctx, q)
	} else {
		response, err = forward(ctx, s, member, pb.SplayClient.ListGrants, q)
	}
	if len(response.GetGrants()) == 0 {
		return nil, err
	}
	return response.GetGrants()[0], err
}
