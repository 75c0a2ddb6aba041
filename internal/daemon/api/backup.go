package api

import (
	"context"
	"slices"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
)

const backupPiece = 1 << 20

func (s *service) Backup(ctx context.Context, q *pb.BackupRequest, stream pb.SplayBackupServerStream) error {
	consistency := pb.Consistency_CONSISTENCY_STRICT
	if q.GetStale() {
		consistency = pb.Consistency_CONSISTENCY_UNSPECIFIED
	}
	v, err := s.readAnyAge(ctx, consistency) // the last disk that is left is worth saving
	if err != nil {
		return err
	}
	if v.Index == 0 { // restoring that would lose everything
		return connect.Errorf(connect.CodeUnavailable, "controller %d started with an empty disk, and has no state to back up", s.ID)
	}
	response, saved := &pb.BackupResponse{Freshness: v.freshness}, v.State
	if v.Stale {
		held, err := look(ctx, s, func(_ mono.Time, c *controller.Controller) controller.Salvage { return c.Salvage() })
		if err != nil {
			return err
		}
		saved = held.Replay()
		response.Era, response.LogTerm, response.LogIndex = saved.Era(), held.Term, held.Index
	}
	backup := saved.Backup(s.Cluster.ID())
	if v.Stale { // the caller's token may have been revoked
		backup = s.Cluster.SealBackup(backup)
	}
	for piece := range slices.Chunk(backup, backupPiece) {
		response.Data = piece
		if err := stream.Send(response); err != nil {
			return err
		}
		response = &pb.BackupResponse{}
	}
	return nil
}
