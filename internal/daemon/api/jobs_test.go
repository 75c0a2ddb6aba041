package api_test

import (
	"context"
	"crypto/tls"
	"io/fs"
	"math"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/daemon/api"
	"splay/internal/daemon/nodelog"
	"splay/internal/daemon/translate"
	"splay/internal/lab/sim"
)

func TestAJobRunsToItsEnd(t *testing.T) {
	s := start(t)
	ada := s.Client(auth.NewClaims(auth.User, "ada"), s.Follower())
	spec := &pb.JobSpec{
		Name: s.Short, Gpus: 1, Priority: -3, Command: []string{"train", "é"}, Env: map[string]string{"A": "b"}, Dir: "/srv", TimeLimitS: 90.5, Retries: 2,
		Labels: map[string]string{"team": "x"}, Simulated: &pb.Simulated{PeriodS: 2.5, WorkS: 1},
		Nodes: 1, Cpus: 1.5, MemoryBytes: 1 << 30, PowerPriority: -1, Preemptible: true, GraceS: 30, RequeueAfterS: 60,
	}
	id := submit(t, ada, spec)
	eventually(t, "the job ends", func() bool {
		return must(ada.WaitJob(t.Context(), &pb.WaitJobRequest{Id: id, TimeoutS: 1})).GetJob().GetState().Ended()
	})
	got := must(ada.GetJob(t.Context(), &pb.GetJobRequest{Id: id}))
	if job := got.GetJob(); job.GetState() != done || job.GetUser() != "ada" || !proto.Equal(job.GetSpec(), spec) || got.GetFreshness().GetStale() {
		t.Errorf("got %v", got)
	}
	if len(got.GetPlacement()) != 1 || len(got.GetEvents()) < 3 {
		t.Errorf("placement %v, events %v", got.GetPlacement(), got.GetEvents())
	}
	refused(t, errOf(ada.CancelJob(t.Context(), &pb.CancelJobRequest{Id: id})), connect.CodeFailedPrecondition, "finished")
}

func TestOneKeyMakesOneJobThroughAnyController(t *testing.T) {
	s := start(t)
	ada := auth.NewClaims(auth.User, "ada")
	request := &pb.SubmitRequest{Spec: &pb.JobSpec{Gpus: 32}, IdempotencyKey: "k"}
	ids := make([]uint64, 12)
	var all sync.WaitGroup
	for i := range ids {
		c := s.Client(ada, site.ControllerID(i%3+1))
		all.Go(func() { ids[i] = must(c.Submit(t.Context(), request)).GetId() })
	}
	all.Wait()
	if len(slices.Compact(ids)) != 1 {
		t.Errorf("got jobs %v", ids)
	}
	if other := must(s.Client(auth.NewClaims(auth.User, "bob")).Submit(t.Context(), request)); other.GetId() == ids[0] || other.GetDuplicate() {
		t.Error("two users share a key")
	}
	request.Spec.Gpus = 31
	refused(t, errOf(s.Client(ada).Submit(t.Context(), request)), connect.CodeFailedPrecondition, "different job")
}

func TestBadJobsAreRefusedByName(t *testing.T) {
	s := start(t)
	c := s.Client(auth.Founder, s.Leader())
	for field, spec := range map[string]*pb.JobSpec{
		"gpus":            nil,
		"time_limit_s":    {Gpus: 1, TimeLimitS: math.NaN()},
		"priority":        {Gpus: 1, Priority: 5000},
		"grace":           {Gpus: 1, GraceS: 60, TimeLimitS: 60},
		"grace_s":         {Gpus: 1, GraceS: 1e9},
		"requeue_after_s": {Gpus: 1, RequeueAfterS: 1},
		"cpus":            {Gpus: 1, Cpus: math.Inf(1)},
		"memory":          {Gpus: 1, MemoryBytes: 64},
		"nodes":           {Gpus: 1, Nodes: 2},
		"split":           {Gpus: 2, Nodes: 2, Split: true},
		"model":           {Gpus: 1, Model: "-"},
		"power priority":  {Gpus: 1, PowerPriority: 5000},
		"name":            {Gpus: 1, Name: "\x1b[2J"},
		"env":             {Gpus: 1, Env: map[string]string{"A=B": ""}},
		"duty":            {Gpus: 1, Simulated: &pb.Simulated{Duty: 7}},
		"labels":          {Gpus: 1, Labels: map[string]string{"simulated.duty": "7"}},
		"the limit is":    {Gpus: 1, Command: []string{strings.Repeat("x", 100_000)}},
	} {
		refused(t, errOf(c.Submit(t.Context(), &pb.SubmitRequest{Spec: spec})), connect.CodeInvalidArgument, field)
	}
	refused(t, errOf(c.Submit(t.Context(), &pb.SubmitRequest{Spec: &pb.JobSpec{Gpus: 33}})), connect.CodeFailedPrecondition, "site has 32")
	// Sending it again could never help, so it must not pass for back-pressure.
	huge := &pb.JobSpec{Gpus: 1, Command: []string{strings.Repeat("x", api.MaxRequestBytes)}}
	refused(t, errOf(c.Submit(t.Context(), &pb.SubmitRequest{Spec: huge})), connect.CodeInvalidArgument, "256 KiB")
	if jobs := must(c.ListJobs(t.Context(), &pb.ListJobsRequest{})).GetJobs(); len(jobs) != 4 {
		t.Errorf("%d jobs exist", len(jobs))
	}
}

func TestPagesHoldEachJobOnceWithItsReason(t *testing.T) {
	s := start(t)
	c := s.Client(auth.NewClaims(auth.User, "ada"), s.Follower())
	var want []uint64
	for range 7 {
		want = append(want, submit(t, c, &pb.JobSpec{Gpus: 32}))
	}
	for _, newest := range []bool{false, true} {
		var got []uint64
		request := &pb.ListJobsRequest{States: []pb.JobState{queued}, User: "ada", PageSize: 3, NewestFirst: newest}
		for more := true; more; more = request.GetPageToken() != "" {
			page := must(c.ListJobs(t.Context(), request))
			for _, job := range page.GetJobs() {
				if got = append(got, job.GetId()); job.GetReason() == "" {
					t.Errorf("job %d does not say why it waits", job.GetId())
				}
			}
			request.PageToken = page.GetNextPageToken()
		}
		if !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
		slices.Reverse(want)
	}
	refused(t, errOf(c.ListJobs(t.Context(), &pb.ListJobsRequest{PageToken: "x"})), connect.CodeInvalidArgument, "page_token")
	if state := must(c.CancelJob(t.Context(), &pb.CancelJobRequest{Id: want[0]})).GetState(); state != cancelled {
		t.Errorf("a queued job that is cancelled is %v", state)
	}
}

func TestLogsComeFromTheNodeAndEndWithTheJob(t *testing.T) {
	s := start(t)
	ctx, ada := t.Context(), s.Client(auth.NewClaims(auth.User, "ada"))
	id := submit(t, ada, &pb.JobSpec{Gpus: 1, Command: []string{"train"}})
	node := must(ada.ListNodes(ctx, &pb.ListNodesRequest{Node: placed(t, ada, id).GetPlacement()[0].GetNodeName()})).GetNodes()[0]

	const output = "step 1\nstep 2\n"
	logs := httptest.NewUnstartedServer(nodelog.Handler(func(job site.JobID, attempt uint32, offset int64, _ int) (nodelog.Piece, error) {
		if uint64(job) != id || attempt != 1 {
			return nodelog.Piece{}, fs.ErrNotExist
		}
		end := min(offset+7, int64(len(output)))
		return nodelog.Piece{Data: []byte(output[offset:end]), Next: end}, nil
	}))
	// At first the address is that of this node's namesake in another cluster with no era.
	var shown atomic.Pointer[tls.Config]
	shown.Store(must(must(s.Cluster.Node(site.NodeID(node.GetId()), 0)).Server()))
	logs.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return shown.Load(), nil }}
	logs.StartTLS()
	defer logs.Close()
	enrolled := must(s.Client(auth.NodeClaims(site.NodeID(node.GetId()))).Enrol(ctx, &pb.EnrolRequest{
		Name: node.GetName(), Feeder: node.GetFeeder(), Hardware: node.GetHardware(), Address: logs.Listener.Addr().String(),
	}))
	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if piece, err := ada.ReadLogs(brief, &pb.ReadLogsRequest{Id: id}); err == nil {
		t.Errorf("the namesake is believed: %q", piece.GetData())
	}
	shown.Store(must(translate.Credential(enrolled).Server()))

	var got string
	request := &pb.ReadLogsRequest{Id: id}
	for range 3 {
		piece := must(ada.ReadLogs(ctx, request))
		if got, request.Offset = got+string(piece.GetData()), piece.GetNextOffset(); piece.GetEnd() {
			t.Error("the log of a running job has ended")
		}
	}
	must(ada.CancelJob(ctx, &pb.CancelJobRequest{Id: id}))
	if job := must(ada.Wait(ctx, id)); job.GetState() != cancelled {
		t.Errorf("the job is %v", job.GetState())
	}
	if last := must(ada.ReadLogs(ctx, request)); got != output || !last.GetEnd() || last.GetRetried() {
		t.Errorf("got %q, then %v", got, last)
	}
	refused(t, errOf(ada.ReadLogs(ctx, &pb.ReadLogsRequest{Id: id, Rank: 1})), connect.CodeInvalidArgument, "rank")
}

func TestAWaitEndsOnlyWithItsJobItsTimeOrItsControllersMajority(t *testing.T) {
	s, ctx := start(t), t.Context()
	follower := s.Follower()
	there, leader := s.Client(auth.Founder, follower), s.Client(auth.Founder, s.Leader())
	began := time.Now()
	if got := must(there.WaitJob(ctx, &pb.WaitJobRequest{Id: 1, TimeoutS: 0.3})); got.GetJob().GetState().Ended() || time.Since(began) < 300*time.Millisecond {
		t.Errorf("after %v, got %v", time.Since(began), got)
	}

	answers := make(chan *pb.WaitJobResponse)
	for id := range uint64(40) {
		go func() { answers <- must(there.WaitJob(ctx, &pb.WaitJobRequest{Id: 1 + id%2, TimeoutS: 60})) }()
	}
	must(leader.CancelJob(ctx, &pb.CancelJobRequest{Id: 2}))
	for range 20 {
		if got := <-answers; got.GetJob().GetId() != 2 || got.GetJob().GetState() != cancelled || got.GetFreshness().GetStale() {
			t.Errorf("once job 2 was cancelled, got %v", got)
		}
	}
	s.Cut(sim.ControllerProcess(follower))
	for range 20 {
		if got := <-answers; !got.GetFreshness().GetCutOff() || time.Since(began) > 50*time.Second {
			t.Errorf("%v after the wait began at a controller that was cut off, got %v", time.Since(began), got)
		}
	}
}

func TestASubmissionWithATimeOfDayCanBeRepeatedAfterThatTime(t *testing.T) {
	ada := start(t).Client(auth.NewClaims(auth.User, "ada"))
	today := time.Now()
	day := func(n int) *timestamppb.Timestamp { return timestamppb.New(today.AddDate(0, 0, n)) }
	submit := func(gpus uint32, begin *timestamppb.Timestamp, earlier ...*timestamppb.Timestamp) (*pb.SubmitResponse, error) {
		return ada.Submit(t.Context(), &pb.SubmitRequest{Spec: &pb.JobSpec{Gpus: gpus, Begin: begin}, IdempotencyKey: "nightly", EarlierBegins: earlier})
	}
	id := must(submit(32, day(2), day(1))).GetId()
	if again, err := submit(32, day(4), day(3), day(2)); again.GetId() != id || !again.GetDuplicate() {
		t.Errorf("two days later: %v, %v", again, err)
	}
	refused(t, errOf(submit(32, day(3))), connect.CodeFailedPrecondition, "different job")
	refused(t, errOf(submit(16, day(3), day(2))), connect.CodeFailedPrecondition, "different job")
	refused(t, errOf(submit(32, day(3), slices.Repeat([]*timestamppb.Timestamp{day(2)}, 8)...)), connect.CodeInvalidArgument, "earlier_begins")
}

func TestAKeyNamesTheSameJobFromAShellWithAnotherPath(t *testing.T) {
	ada := start(t).Client(auth.NewClaims(auth.User, "ada"))
	submit := func(key string, env map[string]string) (*pb.SubmitResponse, error) {
		return ada.Submit(t.Context(), &pb.SubmitRequest{Spec: &pb.JobSpec{Gpus: 32, Env: env}, IdempotencyKey: key})
	}
	shells := map[string]map[string]string{"cron": nil, "venv": {site.PathVariable: "/venv"}, "conda": {site.PathVariable: "/conda"}}
	for key, first := range shells {
		id := must(submit(key, first)).GetId()
		for name, env := range shells {
			if again, err := submit(key, env); again.GetId() != id || !again.GetDuplicate() {
				t.Errorf("from %s and then from %s: %v, %v", key, name, again, err)
			}
		}
		refused(t, errOf(submit(key, map[string]string{"SEED": "2"})), connect.CodeFailedPrecondition, "different job")
	}
}
