package client

import (
	"context"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
)

func (f *fake) ReportMeters(ctx context.Context, q *pb.ReportMetersRequest) (*pb.ReportMetersResponse, error) {
	return &pb.ReportMetersResponse{}, f.take(ctx, fmt.Sprint(q.GetReadings()[0].GetAgeS()))
}

func (f *fake) WaitJob(ctx context.Context, _ *pb.WaitJobRequest) (*pb.WaitJobResponse, error) {
	return &pb.WaitJobResponse{}, f.take(ctx, "")
}

func after(delay time.Duration, behave func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		time.Sleep(delay)
		return behave(ctx)
	}
}

func TestAReadingThatIsSentAgainHasAged(t *testing.T) {
	first, second := fake{behave: after(200*time.Millisecond, says(connect.CodeUnavailable))}, fake{behave: works}
	c := dial(t, time.Minute, first.start(t, cluster), second.start(t, cluster))
	must(c.ReportMeters(t.Context(), &pb.ReportMetersRequest{Readings: []*pb.MeterReading{{Limit: "feed", AgeS: 1}}}))
	if age := must(strconv.ParseFloat(second.seen()[0], 64)); age < 1.2 {
		t.Errorf("it is said to be %v s old", age)
	}
}

func TestTheDefaultWaitForAJobIsNoOutage(t *testing.T) {
	slow := fake{behave: after(500*time.Millisecond, works)}
	if _, err := dial(t, 100*time.Millisecond, slow.start(t, cluster)).WaitJob(t.Context(), &pb.WaitJobRequest{Id: 1}); err != nil {
		t.Error(err)
	}
}

func TestACallIsNoDuplicateOfItsOwnFirstAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := &attempt{response: &pb.CurtailResponse{}}, &attempt{index: 1, response: &pb.CurtailResponse{Duplicate: true}}
		finished := make(chan *attempt, 1)
		if original(second, []*attempt{first, nil}, finished) != second {
			t.Error("a frozen controller hides the answer")
		}
		time.AfterFunc(hopeFor/2, func() { finished <- first })
		if original(second, []*attempt{first, nil}, finished) != first {
			t.Error("the call is taken for a repeat of itself")
		}
	})
}

func TestATokenFileThatIsCutShortIsIgnored(t *testing.T) {
	dir, token := t.TempDir(), cluster.Sign(auth.Founder)
	profile := Profile{
		Controllers: []string{"127.0.0.1:1"}, TokenFile: write(t, filepath.Join(dir, "token"), token),
		CAFile: write(t, filepath.Join(dir, "ca.pem"), "\ufeff"+string(cluster.CA())), // as some editors save it
	}
	c := must(New(must(profile.Config())))
	defer c.Close()
	for length := range token {
		write(t, profile.TokenFile, token[:length])
		c.pool.follower.read = time.Time{}
		c.pool.follower.follow(c.pool)
		if c.pool.trust.Load().token != token {
			t.Fatalf("it takes up the first %d bytes", length)
		}
	}
}

func TestAnInterruptedWaitBlamesNoController(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	sound := fake{behave: func(ctx context.Context) error {
		interrupt()
		return hangs(ctx)
	}}
	if _, err := dial(t, time.Minute, sound.start(t, cluster)).Wait(ctx, 1); err == nil || err.Error() != context.Canceled.Error() {
		t.Errorf("the error is %v", err)
	}
}

func TestAnInterruptedChangeOrBackupBlamesNoController(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	sound := fake{behave: hangs}
	c := dial(t, time.Minute, sound.start(t, cluster))
	_, changeErr := c.SetCap(ctx, &pb.SetCapRequest{})
	_, backupErr := must(c.Backup(ctx, &pb.BackupRequest{})).Receive()
	for _, err := range []error{changeErr, backupErr} {
		if err == nil || strings.Contains(err.Error(), "no controller answered") {
			t.Errorf("the error is %v", err)
		}
	}
}
