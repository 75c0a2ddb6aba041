package api

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"

	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/daemon/archive"
)

// handOverPatience is how long a controller's removal waits for its history to be copied.
const handOverPatience = 5 * time.Second

// historyProblem says what is wrong with this controller's copy of the history, or nothing. The text follows "controller N".
func (s *service) historyProblem() string {
	if s.Archive == nil {
		return ""
	}
	if err := s.Archive.Problem(); err != nil {
		return "cannot write the history: " + err.Error()
	}
	if s.Archive.Copying() {
		return "is still copying the history"
	}
	return ""
}

// awaitHandOver refuses the departure of a controller that may have the only copy of some of the history.
func (s *service) awaitHandOver(ctx context.Context, members consensus.Membership, id site.ControllerID) error {
	leaving, _ := members.Find(id)
	staying := addressesBut(members, id)
	if s.Archive == nil || !s.Archive.Running() || len(staying) == 0 {
		return nil
	}
	if archive.HandedOver(ctx, s.callArchive, leaving.Address, staying, handOverPatience) {
		return nil
	}
	return connect.Errorf(connect.CodeResourceExhausted, "controller %d may have history that no other has yet: try again once `splay controllers` "+
		"shows no problem, or stop it first to do without that history", id)
}

func addressesBut(members consensus.Membership, id site.ControllerID) (addresses []string) {
	for _, member := range members.Members {
		if member.ID != id {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses
}
