package api

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
)

const (
	backupPiece = 1 << 20
	// backupPatience is how long a backup waits for others to be encoded.
	backupPatience = 10 * time.Second
)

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
	response := &pb.BackupResponse{Freshness: v.freshness}
	backup, err := s.encodeBackup(ctx, v, response)
	if err != nil {
		return err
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

// encodeBackup returns the backup of a view. If that is stale, it notes in response how far the log went.
func (s *service) encodeBackup(ctx context.Context, v view, response *pb.BackupResponse) ([]byte, error) {
	resume := taskOf(ctx).Pause()
	defer resume()
	task, err := s.shares.backups.Begin(ctx, "", callerOf(ctx).Name, backupPatience)
	if err != nil {
		return nil, exhausted("this controller is busy with other backups")
	}
	defer task.End()
	if !v.Stale {
		return v.State.Backup(s.keys.Load().ID()), nil
	}
	held, err := look(ctx, s, func(_ mono.Time, c *controller.Controller) controller.Salvage { return c.Salvage() })
	if err != nil {
		return nil, err
	}
	saved := held.Replay()
	response.Era, response.LogTerm, response.LogIndex = saved.Era(), held.Term, held.Index
	return s.keys.Load().SealBackup(saved.Backup(s.keys.Load().ID())), nil // the caller's token may have been revoked
}
