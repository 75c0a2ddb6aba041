package client

import (
	"context"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
)

func (f *fake) Backup(ctx context.Context, _ *pb.BackupRequest, stream pb.SplayBackupServerStream) error {
	if err := f.take(ctx, ""); err != nil {
		return err
	}
	return stream.Send(f.backup)
}

func TestAStaleBackupIsOfTheControllerThatHoldsMost(t *testing.T) {
	holding := func(name string, era, term, index uint64) string {
		piece := &pb.BackupResponse{Data: []byte(name), Freshness: &pb.Freshness{Stale: true}, Era: era, LogTerm: term, LogIndex: index}
		return (&fake{behave: works, backup: piece}).start(t, cluster)
	}
	down := (&fake{}).start(t, cluster)
	c := dial(t, time.Minute, holding("behind", 2, 3, 10), holding("deposed", 2, 2, 99), down, holding("most", 2, 3, 20), holding("former", 1, 9, 99))
	stream := must(c.Backup(t.Context(), &pb.BackupRequest{Stale: true}))
	defer stream.Close()
	if piece := must(stream.Receive()); string(piece.GetData()) != "most" || !strings.Contains(piece.GetFreshness().GetReason(), down) {
		t.Errorf("got %v", piece)
	}
}

func TestAStaleBackupIsOfAControllerThatHasTheHistory(t *testing.T) {
	lacking := func(gap string) string {
		return (&fake{behave: works, backup: &pb.BackupResponse{Freshness: &pb.Freshness{Stale: true}, LogIndex: 9, HistoryGap: gap}}).start(t, cluster)
	}
	c := dial(t, time.Minute, lacking("a full disk"), lacking(""), lacking("a new disk"))
	stream := must(c.Backup(t.Context(), &pb.BackupRequest{Stale: true}))
	defer stream.Close()
	if gap := must(stream.Receive()).GetHistoryGap(); gap != "" {
		t.Errorf("the backup is of the controller with %s", gap)
	}
}

func TestABackupOutlastsAnElection(t *testing.T) {
	electing := &fake{backup: &pb.BackupResponse{}}
	electing.behave = func(ctx context.Context) error {
		if len(electing.seen()) <= 2 {
			return says(connect.CodeUnavailable)(ctx)
		}
		return nil
	}
	stream := must(dial(t, time.Minute, electing.start(t, cluster)).Backup(t.Context(), &pb.BackupRequest{}))
	defer stream.Close()
	if _, err := stream.Receive(); err != nil {
		t.Error(err)
	}
}

func TestABackupKeepsItsTimeoutAndPassesOverAFrozenController(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	backup := func(stale bool, timeout time.Duration, second *fake) error {
		c := dial(t, timeout, (&fake{behave: hangs}).start(t, cluster), second.start(t, cluster))
		stream := must(c.Backup(ctx, &pb.BackupRequest{Stale: stale}))
		defer stream.Close()
		_, err := stream.Receive()
		return err
	}
	for _, stale := range []bool{false, true} {
		if err := backup(stale, 100*time.Millisecond, &fake{behave: hangs}); !Temporary(err) || ctx.Err() != nil {
			t.Errorf("stale %v: got %v, and %v", stale, err, ctx.Err())
		}
	}
	if err := backup(false, time.Hour, &fake{behave: works, backup: &pb.BackupResponse{}}); err != nil {
		t.Error(err)
	}
}
