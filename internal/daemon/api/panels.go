package api

import (
	"context"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/cluster/vouch"
	"splay/internal/daemon/vouchd"
)

// panelFor returns how a node reaches the witnesses of its task in a job, or nil if there is nothing to say of them.
func (s *service) panelFor(replicated *state.State, asker *state.Node, job *state.Job) *pb.Panel {
	rank := asker.RankIn(job)
	members, index := job.PanelOf(rank)
	handover, awaited := job.HandoverOf(rank)
	if members == nil && handover.Serial == 0 {
		return nil
	}
	panel := &pb.Panel{Index: index, Serial: handover.Serial, Unconfirmed: awaited}
	for _, id := range members {
		contact := &pb.Witness{}
		if witness := replicated.Node(id); witness != nil && !witness.Revoked {
			key := s.keys.Load().heldBy(witness).ForAsker(asker.ID)
			contact.Address, contact.Key = witness.Address, key[:]
		}
		panel.Witnesses = append(panel.Witnesses, contact)
	}
	return panel
}

// confirmPanel enters a node's word that its task has stored a panel, if that word is awaited.
func (s *service) confirmPanel(ctx context.Context, node *state.Node, job *state.Job, serial uint64) error {
	handover, awaited := job.HandoverOf(node.RankIn(job))
	if !awaited || handover.Serial != serial {
		return nil
	}
	_, err := s.propose(ctx, state.Command{ConfirmPanel: &state.ConfirmPanel{Node: node.ID, Job: job.ID, Attempt: job.AttemptNumber, Serial: serial}})
	return err
}

// heldBy returns the key that a node has. While the cluster's key is rotated, that may be of either generation.
func (k *keys) heldBy(node *state.Node) auth.Key {
	for _, key := range k.Keys() {
		if uint32(key.Generation()) == node.Key {
			return key.NodeKey(node.ID, node.Era)
		}
	}
	return k.NodeKey(node.ID, node.Era)
}

// Summon takes the leader's order to its witness, and returns the answer.
func (s *Server) Summon(ctx context.Context, summons controller.Summons) (vouch.Answer, error) {
	return vouchd.Summon(ctx, s.service.clientFor(summons.Witness), summons.Witness.Address, summons.Order)
}
