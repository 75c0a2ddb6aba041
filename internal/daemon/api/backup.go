package api

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
	"splay/internal/daemon/archive"
	"splay/internal/daemon/backupfile"
)

// backupPatience is how long a backup waits for others to be encoded.
const backupPatience = 10 * time.Second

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
	withHistory := s.Archive != nil && !q.GetNoHistory()
	response := &pb.BackupResponse{Freshness: v.freshness}
	switch {
	case withHistory && s.Archive.Copying():
		gap := cmp.Or(s.Archive.Problem(), errCatchingUp)
		if !v.Stale { // a stale backup takes what there is
			return s.cannotBackUp(gap)
		}
		response.HistoryGap = fmt.Sprintf("controller %d: %v", s.ID, gap)
	case withHistory && s.Archive.Running():
		if silent := s.Archive.Uncompared(); len(silent) > 0 {
			response.HistoryGap = fmt.Sprintf("controller %d has not compared its copy with that of %s since it opened it, and those may hold more; keep your earlier backups",
				s.ID, strings.Join(silent, " and "))
		} else if damaged := s.Archive.SalvagedAlone(); damaged != "" {
			response.HistoryGap = fmt.Sprintf("controller %d has the only copy, and rebuilt it from a damaged file; keep your earlier backups, and then delete %s",
				s.ID, damaged)
		}
	}
	snapshot, err := s.encodeBackup(ctx, v, response)
	if err != nil {
		return err
	}
	send := func(piece []byte) error {
		sent := response
		sent.Data, response = piece, &pb.BackupResponse{}
		return stream.Send(sent)
	}
	key := s.keys.Load().Cluster
	if withHistory {
		return backupfile.Write(send, key, snapshot, s.historyToBackUp(ctx))
	}
	return backupfile.Write(send, key, snapshot, func(func(archive.Record, error) bool) {})
}

// historyToBackUp yields every record, and gives an error its code.
func (s *service) historyToBackUp(ctx context.Context) iter.Seq2[archive.Record, error] {
	return func(yield func(archive.Record, error) bool) {
		for record, err := range s.Archive.All(taskOf(ctx)) {
			if err != nil {
				err = s.cannotBackUp(err)
			}
			if !yield(record, err) {
				return
			}
		}
	}
}

func (s *service) cannotBackUp(cause error) error {
	return connect.Errorf(connect.CodeUnavailable, "controller %d cannot back up the history, which --no-history leaves out: %v", s.ID, cause)
}

// encodeBackup returns the snapshot of a view. If that is stale, it notes in response how far the log went.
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
	return saved.Backup(s.keys.Load().ID()), nil
}
