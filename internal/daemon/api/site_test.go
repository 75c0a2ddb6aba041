package api_test

import (
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/lab/apitest"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

func TestAFollowerGivesTheLeadersTelemetry(t *testing.T) {
	s := start(t)
	ctx, c := t.Context(), s.Client(auth.NewClaims(auth.Viewer, "v"), s.Follower())
	var got *pb.GetSiteResponse
	eventually(t, "telemetry comes", func() bool {
		got = must(c.GetSite(ctx, &pb.GetSiteRequest{HistoryS: 5}))
		return got.GetTelemetry() != nil
	})
	m := got.GetTelemetry()
	if got.GetCapInForceW() != 64000 || got.GetRunningJobs() != 4 || got.GetFreeGpus() != 16 || len(got.GetFeeders()) != 2 ||
		m.GetDrawW() < 32*300 || m.GetGrantedW() > 64000 || len(m.GetDrawHistoryW()) < 25 || len(m.GetDrawHistoryW()) > 55 {
		t.Errorf("got %v", got)
	}
	cohorts := must(c.GetCoherence(ctx, &pb.GetCoherenceRequest{})).GetCohorts()
	if len(cohorts) == 0 || math.Abs(cohorts[0].GetPeriodS()-2) > 0.4 || len(cohorts[0].GetOrder()) != 16 {
		t.Errorf("got %v", cohorts)
	}
	job := must(c.GetJob(ctx, &pb.GetJobRequest{Id: 1}))
	if r := job.GetRhythm(); !r.GetKnown() || math.Abs(r.GetDuty()-0.7) > 0.1 || r.GetPhase() < 0 || r.GetPhase() >= 1 || job.GetJob().GetEnergyJ() == 0 {
		t.Errorf("got %v", job)
	}
	if offsets := must(c.ListOffsets(ctx, &pb.ListOffsetsRequest{Consistency: strict})).GetOffsets(); len(offsets) != 4 {
		t.Errorf("got %v", offsets)
	}
}

func TestACapIsInForceWhenTheCallSaysSo(t *testing.T) {
	s := start(t)
	ctx, c := t.Context(), s.Client(auth.Founder)
	order := &pb.SetCapRequest{CapW: 24000, Reason: "grid", IdempotencyKey: "first"}
	if !must(c.SetCap(ctx, order)).GetInForce() {
		t.Fatal("not in force")
	}
	s.With(func(w *sim.World) {
		if granted := w.Meter.Granted(); granted > 24000 {
			t.Errorf("the nodes hold %v", granted)
		}
	})
	must(c.SetCap(ctx, &pb.SetCapRequest{CapW: 22000}))
	must(c.SetCap(ctx, order)) // a late repeat must not undo the later order
	must(c.SetCap(ctx, &pb.SetCapRequest{CapW: 10000, Feeder: new(uint32(1))}))
	refused(t, errOf(c.SetCap(ctx, &pb.SetCapRequest{CapW: math.Inf(1)})), connect.CodeInvalidArgument, "cap_w")
	refused(t, errOf(c.SetCap(ctx, &pb.SetCapRequest{CapW: 1e4, Feeder: new(uint32(1 << 16))})), connect.CodeInvalidArgument, "feeder")

	changes := must(c.ListCapChanges(ctx, &pb.ListCapChangesRequest{})).GetChanges()
	if len(changes) != 4 || changes[1].GetBy() != "admin" || changes[1].GetReason() != "grid" || changes[2].GetToW() != 22000 || changes[3].GetFeeder() != 1 {
		t.Errorf("got %v", changes)
	}
}

func TestAnIsolatedControllerSaysThatItIsStale(t *testing.T) {
	s := start(t)
	ctx, old := t.Context(), s.Leader()
	alone, rest := s.Client(auth.Founder, old), s.Client(auth.Founder)
	s.Cut(sim.ControllerProcess(old))
	id := submit(t, rest, &pb.JobSpec{Gpus: 32})

	list := must(alone.ListJobs(ctx, &pb.ListJobsRequest{}))
	if f := list.GetFreshness(); len(list.GetJobs()) != 4 || !f.GetStale() || f.GetAgeS() < 1 || f.GetReason() == "" {
		t.Errorf("got %d jobs, %v", len(list.GetJobs()), f)
	}
	if f := must(alone.ListOffsets(ctx, &pb.ListOffsetsRequest{})).GetFreshness(); !f.GetStale() {
		t.Errorf("offsets: %v", f)
	}
	refused(t, errOf(alone.GetJob(ctx, &pb.GetJobRequest{Id: id})), connect.CodeUnavailable, "cannot tell")
	refused(t, errOf(alone.ListJobs(ctx, &pb.ListJobsRequest{Consistency: strict})), connect.CodeUnavailable, "majority")
	refused(t, errOf(alone.Submit(ctx, &pb.SubmitRequest{Spec: &pb.JobSpec{Gpus: 1}})), connect.CodeUnavailable, "majority")
	ready, why := fetch(t, s, old, "", "/readyz", "")
	if alive, _ := fetch(t, s, old, "", "/healthz", ""); alive != http.StatusOK || ready != http.StatusServiceUnavailable || !strings.Contains(why, "majority") {
		t.Errorf("health %d, readiness %d %s", alive, ready, why)
	}

	s.Cut(sim.Client)
	eventually(t, "it is ready again", func() bool { status, _ := fetch(t, s, old, "", "/readyz", ""); return status == http.StatusOK })
	if jobs := must(alone.ListJobs(ctx, &pb.ListJobsRequest{Consistency: strict})).GetJobs(); len(jobs) != 5 {
		t.Errorf("after healing there are %d jobs, want the 4 and the acknowledged one", len(jobs))
	}
}

func TestAnIsolatedControllerGivesOutNoCommand(t *testing.T) {
	s := start(t)
	ctx, old, c := t.Context(), s.Leader(), s.Client(auth.Founder)
	id := submit(t, c, &pb.JobSpec{Gpus: 1})
	node := site.NodeID(placed(t, c, id).GetPlacement()[0].GetNode())
	alone, task := s.Client(auth.NodeClaims(node), old), &pb.GetTaskRequest{Job: id, Attempt: 1}
	must(alone.GetTask(ctx, task))
	s.Cut(sim.ControllerProcess(old))
	refused(t, errOf(alone.GetTask(ctx, task)), connect.CodeUnavailable, "majority")
}

func TestASilentNodesGrantIsStale(t *testing.T) {
	s := start(t)
	ctx, c := t.Context(), s.Client(auth.Founder, s.Follower())
	if list := must(c.ListGrants(ctx, &pb.ListGrantsRequest{Consistency: strict})); len(list.GetGrants()) != 4 || list.GetFreshness().GetStale() {
		t.Errorf("got %v", list)
	}
	s.Cut(sim.NodeProcess(2))
	list := must(c.ListGrants(ctx, &pb.ListGrantsRequest{}))
	for i, grant := range list.GetGrants() {
		if grant.GetStale() != (i == 2) || grant.GetWatts() < 4800 {
			t.Errorf("got %v", grant)
		}
	}
	if f := list.GetFreshness(); !f.GetStale() || f.GetAgeS() < 0.3 {
		t.Errorf("got %v", f)
	}
	refused(t, errOf(c.ListGrants(ctx, &pb.ListGrantsRequest{Consistency: strict})), connect.CodeUnavailable, "1 of 4")
}

func TestSilentNodesCountAtTheirAllocations(t *testing.T) {
	s := start(t)
	ctx, c := t.Context(), s.Client(auth.Founder)
	for silent := range 4 { // three leave a feeder with no node that is heard
		s.With(func(w *sim.World) {
			w.Link = func(from, _ sim.Process, _ *rand.Rand) (fate sim.Fate) {
				for node := range silent {
					fate.Drop = fate.Drop || from == sim.NodeProcess(node)
				}
				return fate
			}
		})
		var got *pb.GetSiteResponse
		eventually(t, "the rest are heard", func() bool {
			got = must(c.GetSite(ctx, &pb.GetSiteRequest{}))
			return int(got.GetTelemetry().GetNodes()) == 4-silent
		})
		if got.GetTelemetry().GetGrantedW() < got.GetFloorsW() {
			t.Errorf("with %d nodes silent, got %v", silent, got)
		}
		// isAllocated reports whether some watts are the silent nodes' allocations, but for rounding.
		isAllocated := func(watts float64) bool {
			for _, grant := range must(c.ListGrants(ctx, &pb.ListGrantsRequest{})).GetGrants()[:silent] {
				watts -= grant.GetAllocationW()
			}
			return watts >= 0 && watts <= float64(silent)
		}
		eventually(t, "the silent nodes count at their allocations", func() bool {
			watts := must(c.GetSite(ctx, &pb.GetSiteRequest{})).GetTelemetry().GetSilentFloorsW()
			return isAllocated(watts) && (silent == 0 || watts > float64(silent)*got.GetFloorsW()/4)
		})
		eventually(t, "an order says what it takes on trust", func() bool {
			trusted := must(s.Client(auth.Founder).SetCap(t.Context(), &pb.SetCapRequest{CapW: got.GetCapW()})).SilentFloorsW
			return trusted != nil && isAllocated(*trusted)
		})
	}
}

func TestManagingControllers(t *testing.T) {
	s := start(t)
	ctx, c, old := t.Context(), s.Client(auth.Founder), s.Leader()
	if next := must(s.Client(auth.Founder, s.Follower()).StepDown(ctx, &pb.StepDownRequest{})).GetLeader(); next == uint32(old) || next == 0 {
		t.Errorf("controller %d leads after %d stepped down", next, old)
	}
	refused(t, errOf(c.RemoveController(ctx, &pb.RemoveControllerRequest{Id: 9})), connect.CodeNotFound, "controller 9")
	refused(t, errOf(c.AddController(ctx, &pb.AddControllerRequest{Id: 4, Address: "c4"})), connect.CodeInvalidArgument, "address")
	refused(t, errOf(c.TrustDisk(ctx, &pb.TrustDiskRequest{Id: 2})), connect.CodeFailedPrecondition, "not waiting")
	must(c.RemoveController(ctx, &pb.RemoveControllerRequest{Id: uint32(old)}))
	list := must(c.ListControllers(ctx, &pb.ListControllersRequest{Probe: true, Consistency: strict})).GetControllers()
	if len(list) != 2 || !list[0].GetReachable() || !list[1].GetReachable() || list[0].GetProblem()+list[1].GetProblem() != "" {
		t.Errorf("got %v", list)
	}
}

func TestABackupOverGRPCHoldsWhatWasAcknowledged(t *testing.T) {
	s := start(t)
	id := submit(t, s.Client(auth.Founder, s.Leader()), &pb.JobSpec{Gpus: 32, Name: "kept"})
	transport := client.Transport(s.TLS())
	defer transport.CloseIdleConnections()
	grpc := connecthttp.NewTransport(&http.Client{Transport: transport}, "https://"+s.Addresses[s.Follower()-1], connecthttp.WithGRPC())
	ctx, info := connect.NewClientContext(t.Context())
	info.RequestHeader().Set("Authorization", "Bearer "+s.Cluster.Sign(auth.Founder))
	stream := must(pb.NewSplayClient(connect.NewClient(grpc)).Backup(ctx, &pb.BackupRequest{}))
	data := append(must(stream.Receive()).GetData(), must(stream.Receive()).GetData()...) // the state, and the history
	if _, err := stream.Receive(); !errors.Is(err, io.EOF) || must(apitest.OpenBackup(t, s.Cluster, data)).Job(site.JobID(id)).Name != "kept" {
		t.Errorf("the backup ends with %v, or lacks the job", err)
	}
}

func TestAControllerThatHasNotCaughtUpAnswersNoRead(t *testing.T) {
	s := start(t)
	empty := s.Follower()
	s.Cut(sim.Process(empty))
	s.With(func(w *sim.World) { w.Hit(scenario.Wipe, sim.Process(empty))() })
	token := s.Cluster.Sign(auth.Founder)
	for call := range strings.FieldsSeq("ListJobs GetJob ListOffsets ListEnergy ListNodes ListGrants GetSite ListCapChanges ListTokens ListControllers") {
		status, body := fetch(t, s, empty, token, "/splay.v1.Splay/"+call, `{"consistency": "CONSISTENCY_STALE"}`)
		if status != http.StatusServiceUnavailable || !strings.Contains(body, "empty disk") {
			t.Errorf("%s: %d %s", call, status, body)
		}
	}
	refused(t, errOf(s.Client(auth.Founder, empty).ListJobs(t.Context(), &pb.ListJobsRequest{})), connect.CodeUnavailable, "empty disk")
	for _, row := range must(s.Client(auth.Founder, s.Leader()).ListControllers(t.Context(), &pb.ListControllersRequest{Probe: true})).GetControllers() {
		if row.GetId() == uint32(empty) && !strings.HasPrefix(row.GetProblem(), "has an empty disk") {
			t.Errorf("the others say of it: %v", row)
		}
	}
	s.Cut(sim.Client)
	if jobs := must(s.Client(auth.Founder, empty).ListJobs(t.Context(), &pb.ListJobsRequest{})).GetJobs(); len(jobs) != 4 {
		t.Errorf("once it has caught up, it lists %d jobs", len(jobs))
	}
}

func TestAControllerWithAnEmptyDiskGivesNoBackup(t *testing.T) {
	s := start(t)
	empty, whole := s.Follower(), s.Leader()
	s.Cut(sim.Process(empty))
	s.With(func(w *sim.World) { w.Hit(scenario.Wipe, sim.Process(empty))() })
	piece := func(from ...site.ControllerID) (*pb.BackupResponse, error) {
		stream := must(s.Client(auth.Founder, from...).Backup(t.Context(), &pb.BackupRequest{Stale: true}))
		defer stream.Close()
		return stream.Receive()
	}
	refused(t, errOf(piece(empty)), connect.CodeUnavailable, "no state")
	if nodes := must(apitest.OpenBackup(t, s.Cluster, must(piece(empty, whole)).GetData())).Total().Nodes; nodes != 4 {
		t.Errorf("the backup has %d nodes", nodes)
	}
}

func TestJSONAsCurlSendsIt(t *testing.T) {
	s := start(t)
	token := s.Cluster.Sign(auth.Founder)
	for body, want := range map[string]string{
		`{"spec": {"gpus": 32, "time_limit_s": 60}}`: `"id":"5"`,
		`{"spec": {"gpu": 32}}`:                      `unknown field \"gpu\"`,
		`{"spec": `:                                  "invalid_argument",
	} {
		if _, got := fetch(t, s, 1, token, "/splay.v1.Splay/Submit", body); !strings.Contains(strings.ReplaceAll(got, `": "`, `":"`), want) {
			t.Errorf("%s: got %s", body, got)
		}
	}
}

func TestMetricsAreWellFormedAndOnlyTheLeadersCoverTheSite(t *testing.T) {
	s := start(t)
	token := s.Cluster.Sign(auth.NewClaims(auth.Viewer, "prometheus"))
	for id, leads := range map[site.ControllerID]bool{s.Leader(): true, s.Follower(): false} {
		status, text := fetch(t, s, id, token, "/metrics", "")
		if problems := must(promlint.New(strings.NewReader(text)).Lint()); status != http.StatusOK || len(problems) > 0 {
			t.Errorf("%d %v", status, problems)
		}
		if !strings.Contains(text, "\nsplay_controller_ready 1\n") || strings.Contains(text, "\nsplay_cap_in_force_watts 64000\n") != leads {
			t.Errorf("controller %d gave\n%s", id, text)
		}
	}
	if status, _ := fetch(t, s, 1, "", "/metrics", ""); status != http.StatusUnauthorized {
		t.Errorf("without a token: %d", status)
	}
}

func TestTheMetricsGiveTheRatingsInForce(t *testing.T) {
	s := start(t)
	token := s.Cluster.Sign(auth.Founder)
	if _, text := fetch(t, s, s.Leader(), token, "/metrics", ""); strings.Contains(text, "surge_ratio") {
		t.Errorf("with no rating:\n%s", text)
	}
	must(s.Client(auth.Founder, 1).SetCap(t.Context(), &pb.SetCapRequest{CapW: 64_000, Surge: &pb.Surge{Ratio: 1.25, Seconds: 10}}))
	fetch(t, s, 1, token, "/splay.v1.Splay/SetCap", `{"feeder": 0, "cap_w": 40000, "surge": {"ratio": 1.5, "seconds": 5}}`)
	_, text := fetch(t, s, s.Leader(), token, "/metrics", "")
	for _, line := range []string{"surge_ratio 1.25", "surge_seconds 10", `feeder_surge_ratio{feeder="0"} 1.5`, `feeder_surge_seconds{feeder="0"} 5`, `feeder_cap_in_force_watts{feeder="0"} 40000`} {
		if !strings.Contains(text, "\nsplay_"+line+"\n") {
			t.Errorf("there is no %s in\n%s", line, text)
		}
	}
}
