package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/cluster/state"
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

func (f *fake) ListControllers(context.Context, *pb.ListControllersRequest) (*pb.ListControllersResponse, error) {
	return cmp.Or(f.account, &pb.ListControllersResponse{}), nil
}

func TestAStaleBackupDuringAnUpgradeIsOfAnEarlierReleaseThatHoldsMost(t *testing.T) {
	founded := must(os.ReadFile("../internal/cluster/genesis/testdata/c5e4e74/backup"))
	era := must(state.Decode(founded)).Era()
	restored := bytes.Replace(founded, binary.BigEndian.AppendUint64(nil, era), binary.BigEndian.AppendUint64(nil, era+1), 1)
	earlier := func(name string, snapshot []byte, applied uint64) string {
		account := &pb.ListControllersResponse{Controllers: []*pb.Controller{{Applied: applied}, {}}}
		piece := &pb.BackupResponse{Data: slices.Concat(snapshot, []byte(name))}
		return (&fake{behave: works, backup: piece, account: account}).start(t, cluster)
	}
	upgraded := func(era uint64, stale bool, index uint64) string {
		piece := &pb.BackupResponse{Data: []byte("upgraded"), Freshness: &pb.Freshness{Stale: stale}, Era: era, LogTerm: 2, LogIndex: index}
		account := &pb.ListControllersResponse{Controllers: []*pb.Controller{{Applied: min(index, 20)}}}
		return (&fake{behave: works, backup: piece, account: account}).start(t, cluster)
	}
	behind, ahead := earlier("behind", founded, 10), earlier("ahead", founded, 20)
	for i, c := range []struct{ third, want string }{
		{earlier("between", founded, 15), "ahead"},
		{upgraded(era, true, 15), "ahead"},
		{upgraded(era, true, 21), "upgraded"},
		{upgraded(0, false, 0), "upgraded"},

		// Some are left over from before a restore.
		{upgraded(era+1, true, 15), "upgraded"},
		{upgraded(era-1, true, 99), "ahead"},
		{earlier("restored", restored, 5), "restored"},
	} {
		stream := must(dial(t, time.Minute, behind, ahead, c.third).Backup(t.Context(), &pb.BackupRequest{Stale: true}))
		if got := must(stream.Receive()).GetData(); !bytes.HasSuffix(got, []byte(c.want)) {
			t.Errorf("case %d: got the backup that ends in %q, want that of %q", i, got[len(got)-8:], c.want)
		}
		_ = stream.Close()
	}
}

func TestASnapshotWithNoEraHasNoneWhateverFollowsItsHead(t *testing.T) {
	// A map of one pair is followed by 2 users, 3 tokens, 11 nodes and 20 jobs.
	snapshot := []byte{1, 0x85, 0xa1, 1, 7, 2, 3, 11, 20}
	if era := (&offer{opened: &opened{first: &pb.BackupResponse{Data: snapshot}}}).era(); era != 0 {
		t.Errorf("its era is %d", era)
	}
}

func TestAStaleBackupDoesNotPreferALogThatMayBeADeposedLeaders(t *testing.T) {
	offering := func(piece *pb.BackupResponse, applied uint64) string {
		account := &pb.ListControllersResponse{Controllers: []*pb.Controller{{Applied: applied}}}
		return (&fake{behave: works, backup: piece, account: account}).start(t, cluster)
	}
	deposed := offering(&pb.BackupResponse{Freshness: &pb.Freshness{Stale: true}, LogTerm: 2, LogIndex: 30}, 10)
	earlier, down := offering(&pb.BackupResponse{}, 20), (&fake{}).start(t, cluster)
	stream := must(dial(t, time.Minute, deposed, earlier, down).Backup(t.Context(), &pb.BackupRequest{Stale: true}))
	defer stream.Close()
	if piece, err := stream.Receive(); err == nil || Temporary(err) || !strings.Contains(err.Error(), earlier) {
		t.Errorf("got %v, and %v", piece, err)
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
