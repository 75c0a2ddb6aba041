package dashboard_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
)

// withNodes is a cluster whose simulated nodes seem to serve output and readings.
type withNodes struct {
	pb.SplayClient
	output atomic.Pointer[string]
	read   atomic.Int64 // bytes
}

func (n *withNodes) ReadLogs(_ context.Context, q *pb.ReadLogsRequest) (*pb.ReadLogsResponse, error) {
	output := *n.output.Load()
	piece := output[q.GetOffset():min(int(q.GetOffset())+256<<10, len(output))]
	n.read.Add(int64(len(piece)))
	return &pb.ReadLogsResponse{Data: []byte(piece), NextOffset: q.GetOffset() + uint64(len(piece)), Written: uint64(len(output))}, nil
}

func (n *withNodes) ListRanks(ctx context.Context, q *pb.ListRanksRequest) (*pb.ListRanksResponse, error) {
	response, err := n.SplayClient.ListRanks(ctx, q)
	for _, rank := range response.GetRanks() {
		card := &pb.RankCard{DrawW: new(300.0), LimitW: new(450.0), Utilisation: new(0.97), MemoryUsedBytes: new(uint64(3 << 29)), MemoryBytes: new(uint64(80 << 30))}
		rank.Problem = ""
		rank.Cards = []*pb.RankCard{card, card}
	}
	return response, err
}

func TestAJobsPageShowsItsOutputAndRanksAndCancelsIt(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	cluster := &withNodes{SplayClient: apitest.Start(t).Client(auth.Founder)}
	output := strings.Repeat("an old line\n", 1<<20) + "\x1b[1m<b>loss</b>\x1b[0m 0.5 é\n10%\r20%\n"
	cluster.output.Store(&output)
	gateway := openGateway(t, cluster)
	gateway.LetManage(cluster)
	p.open(gateway.Link)
	p.see("#link", "live")
	p.goTo("#/job/1")
	p.see("#ranks tbody tr", "600 W900 W97%3.0 of 160 GiB")
	p.see("#output", "<b>loss</b> 0.5 é\n20%\n")
	cluster.output.Store(new(output + "saved\n"))
	p.see("#output", "20%\nsaved\n")
	p.await(`(({scrollTop, clientHeight, scrollHeight}) => scrollTop > 0 && scrollTop + clientHeight >= scrollHeight - 2)(document.querySelector("#output"))`)
	if read := cluster.read.Load(); read > 1<<20 {
		t.Errorf("the page read %d bytes for the end of the output", read)
	}

	p.press("#cancel-job", enter)
	p.see("#cancel-job", "Press again to cancel job 1")
	p.see("#job-head", "running")
	p.keys(enter)
	p.see("#job-head", "cancelled")
	p.count("#cancel-job, #ranks-panel", 0)
}

func TestOnlyAnOwnerWhoseLinkMayManageIsOfferedThat(t *testing.T) {
	t.Parallel()
	p, site := newTab(t), apitest.Start(t)
	ada := site.Client(auth.NewClaims(auth.User, "ada"))
	own := fmt.Sprint("#/job/", submit(t, ada, "ada", &pb.JobSpec{Gpus: 32}))
	p.open(openGateway(t, ada).Link)
	p.see("#link", "live")
	p.goTo(own)
	p.see("#owner-hint", "splay dashboard --manage")
	p.count("#cancel-job, #output-panel", 0)

	gateway := openGateway(t, ada)
	gateway.LetManage(ada)
	p.open(gateway.Link)
	p.see("#link", "live")
	p.goTo(own)
	p.see("#cancel-job", "Cancel job")
	p.goTo("#/job/1")
	p.see("#job-head", "Job 1")
	p.count("#cancel-job, #output-panel, #ranks-panel", 0)
}
