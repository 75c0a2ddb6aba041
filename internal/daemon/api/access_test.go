package api_test

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/daemon/translate"
	"splay/internal/lab/apitest"
	"splay/internal/lab/sim"
)

// fetch is curl, with -d if there is a body.
func fetch(t *testing.T, s *apitest.Site, of site.ControllerID, token, path, body string) (int, string) {
	t.Helper()
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request := must(http.NewRequestWithContext(t.Context(), method, "https://"+s.Addresses[of-1]+path, strings.NewReader(body)))
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	transport := client.Transport(s.TLS())
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

func TestEachRoleMayMakeOnlyItsOwnCalls(t *testing.T) {
	s := start(t)
	const (
		strangers = "GetIssuer BeginSignIn FinishSignIn"
		anyone    = strangers + " ListControllers WhoAmI"
		seeing    = anyone + " SignOut ListJobs GetJob WaitJob ListOffsets ListQuotas ListEnergy ListEvents GetUsage ListProjects ListNodes GetNode ListGrants GetSite GetHistory ListHistorySeries GetGridReport GetRoom GetCoherence ListCapChanges ListAllocators GetWiring TryLosses ListCurtailments GetFlex"
	)
	methods := pb.File_splay_v1_splay_proto.Services().Get(0).Methods()
	for token, calls := range map[string]string{
		"":                                  strangers,
		must(auth.New()).Sign(auth.Founder): strangers,
		s.Cluster.Sign(auth.NewClaims(auth.Viewer, "v")):    seeing,
		s.Cluster.Sign(auth.NewClaims(auth.User, "u")):      seeing + " Submit CancelJob CancelJobs HoldJobs SignalJob RequeueJob UpdateJob ReadLogs ListRanks SetSecret ListSecrets",
		s.Cluster.Sign(auth.NewClaims(auth.Enroller, "e")):  anyone + " Enrol",
		s.Cluster.Sign(auth.NodeClaims(1)):                  anyone + " Enrol GetTask AwaitRelease Adopt DeclareStopped",
		s.Cluster.Sign(auth.NewClaims(auth.Scheduler, "s")): seeing + " Reserve",
		s.Cluster.Sign(auth.NewClaims(auth.Facility, "f")):  seeing + " Curtail EndCurtailment ReportSources ReportMeters",
	} {
		for i := range methods.Len() {
			name := string(methods.Get(i).Name())
			if methods.Get(i).IsStreamingServer() {
				continue
			}
			status, body := fetch(t, s, 1, token, "/splay.v1.Splay/"+name, "{}")
			if barred := status == http.StatusUnauthorized || status == http.StatusForbidden; barred == slices.Contains(strings.Fields(calls), name) {
				t.Errorf("%s with a token for %q: %d %s", name, calls, status, body)
			}
		}
	}
	stream := must(s.Client(auth.NewClaims(auth.User, "u")).Backup(t.Context(), &pb.BackupRequest{}))
	defer stream.Close()
	refused(t, errOf(stream.Receive()), connect.CodePermissionDenied, "Backup")
}

func TestAJobIsPrivateToItsOwnerAndItsNodes(t *testing.T) {
	s := start(t)
	ctx, ada := t.Context(), s.Client(auth.NewClaims(auth.User, "ada"))
	id := submit(t, ada, &pb.JobSpec{
		Gpus: 1, Command: []string{"hidden"}, Env: map[string]string{"KEY": "hidden"}, Dir: "/hidden", Labels: map[string]string{"a": "hidden"},
	})
	node := site.NodeID(placed(t, ada, id).GetPlacement()[0].GetNode())

	for _, claims := range []auth.Claims{auth.NewClaims(auth.User, "bob"), auth.NewClaims(auth.Viewer, "ada")} {
		c := s.Client(claims, s.Follower())
		seen := must(c.GetJob(ctx, &pb.GetJobRequest{Id: id})).String() + must(c.ListJobs(ctx, &pb.ListJobsRequest{})).String() +
			must(c.WaitJob(ctx, &pb.WaitJobRequest{Id: id, WhileState: queued})).String()
		if strings.Contains(seen, "hidden") {
			t.Errorf("%+v sees %s", claims, seen)
		}
		refused(t, errOf(c.CancelJob(ctx, &pb.CancelJobRequest{Id: id})), connect.CodePermissionDenied, "")
		refused(t, errOf(c.ReadLogs(ctx, &pb.ReadLogsRequest{Id: id})), connect.CodePermissionDenied, "")
		refused(t, errOf(c.Submit(ctx, &pb.SubmitRequest{Spec: &pb.JobSpec{Gpus: 1}, User: "ada"})), connect.CodePermissionDenied, "")
	}
	task := &pb.GetTaskRequest{Job: id, Attempt: 1}
	if got := must(s.Client(auth.NodeClaims(node)).GetTask(ctx, task)); got.GetSpec().GetEnv()["KEY"] != "hidden" || got.GetUser() != "ada" {
		t.Errorf("its node gets %v", got)
	}
	refused(t, errOf(s.Client(auth.NodeClaims(node%4+1)).GetTask(ctx, task)), connect.CodeNotFound, "task")
	must(s.Client(auth.Founder).CancelJob(ctx, &pb.CancelJobRequest{Id: id}))
}

func TestAControllerThatHasCaughtUpTakesNoOthersWordForAToken(t *testing.T) {
	s := start(t)
	claims := auth.NewRecordedClaims(auth.Operator, "forgotten")
	claims.Seconded = true
	refused(t, errOf(s.Client(claims).TrustDisk(t.Context(), &pb.TrustDiskRequest{Id: 1})), connect.CodeUnauthenticated, "not on record")
	refused(t, errOf(s.Client(claims).ListControllers(t.Context(), &pb.ListControllersRequest{Consistency: pb.Consistency_CONSISTENCY_STALE})),
		connect.CodeUnauthenticated, "not on record")
}

func TestARevokedTokenWorksNowhere(t *testing.T) {
	s := start(t)
	ctx, operator := t.Context(), s.Client(auth.Founder)
	issued := must(operator.CreateToken(ctx, &pb.CreateTokenRequest{Name: "ada", Role: "user", TtlS: 3600}))
	if status, body := fetch(t, s, 2, issued.GetSecret(), "/splay.v1.Splay/Submit", `{"spec": {"gpus": 1}}`); status != http.StatusOK {
		t.Fatalf("%d %s", status, body)
	}
	refused(t, errOf(operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Id: "mistyped"})), connect.CodeNotFound, "no token")
	refused(t, errOf(operator.CreateToken(ctx, &pb.CreateTokenRequest{Name: "n", Role: "node"})), connect.CodeInvalidArgument, "role")
	must(operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Id: issued.GetToken().GetId()}))
	for id := site.ControllerID(1); id <= 3; id++ {
		if status, body := fetch(t, s, id, issued.GetSecret(), "/splay.v1.Splay/ListEnergy", "{}"); status != http.StatusUnauthorized {
			t.Errorf("a read on controller %d: %d %s", id, status, body)
		}
		eventually(t, "metrics are barred", func() bool {
			status, _ := fetch(t, s, id, issued.GetSecret(), "/metrics", "")
			return status == http.StatusUnauthorized
		})
	}
	list := must(operator.ListTokens(ctx, &pb.ListTokensRequest{}))
	if tokens := list.GetTokens(); len(tokens) != 2 || tokens[0].GetRevoked() || !tokens[1].GetRevoked() || tokens[1].GetIssuedBy() != "admin" {
		t.Errorf("got %v", tokens)
	}
}

func TestOnlyAnEnrolTokenExpiresUnlessToldOtherwise(t *testing.T) {
	s := start(t)
	operator := s.Client(auth.Founder)
	var now time.Time
	s.With(func(w *sim.World) { now = time.Unix(0, int64(w.SiteTime())) })
	for request, want := range map[*pb.CreateTokenRequest]time.Duration{
		{Name: "a", Role: "enrol"}:                     24 * time.Hour,
		{Name: "b", Role: "enrol", TtlS: 7200}:         2 * time.Hour,
		{Name: "c", Role: "enrol", NeverExpires: true}: 0,
		{Name: "d", Role: "user"}:                      0,
	} {
		var got time.Duration
		if expires := must(operator.CreateToken(t.Context(), request)).GetToken().GetExpires(); expires != nil {
			got = expires.AsTime().Sub(now).Round(time.Hour)
		}
		if got != want {
			t.Errorf("%v lasts %v, want %v", request, got, want)
		}
	}
	both := &pb.CreateTokenRequest{Name: "e", Role: "enrol", TtlS: 60, NeverExpires: true}
	refused(t, errOf(operator.CreateToken(t.Context(), both)), connect.CodeInvalidArgument, "only one")
}

// Such a token is what a restore, or a second founding with one key, leaves behind.
func TestASignedTokenThatIsNotOnRecordOpensNothing(t *testing.T) {
	s := start(t)
	forgotten := auth.NewRecordedClaims(auth.Operator, "later")
	refused(t, errOf(s.Client(forgotten).SetCap(t.Context(), &pb.SetCapRequest{CapW: 1e6})), connect.CodeUnauthenticated, "not on record")
	refused(t, errOf(s.Client(forgotten).ListJobs(t.Context(), &pb.ListJobsRequest{Consistency: pb.Consistency_CONSISTENCY_STALE})),
		connect.CodeUnauthenticated, "not on record")
	if status, body := fetch(t, s, 1, s.Cluster.Sign(forgotten), "/metrics", ""); status != http.StatusUnauthorized {
		t.Errorf("metrics: %d %s", status, body)
	}

	// A controller that is cut off cannot tell it from a token that is newer than its state.
	alone := s.Follower()
	s.Cut(sim.Process(alone))
	refused(t, errOf(s.Client(forgotten, alone).WhoAmI(t.Context(), &pb.WhoAmIRequest{})), connect.CodeUnavailable, "")
}

func TestANodesLife(t *testing.T) {
	s := start(t)
	ctx, operator, enroller := t.Context(), s.Client(auth.Founder), s.Client(auth.NewClaims(auth.Enroller, "rack"))
	request := &pb.EnrolRequest{
		Name: "new", Secret: "0123456789abcdef", Hardware: &pb.Hardware{Gpus: 2, PeakW: 700, FloorW: 200, IdleW: 70, ActuationMs: 50},
	}
	credential := translate.Credential(must(enroller.Enrol(ctx, request)))
	if key := s.Cluster.NodeKey(5, 0); credential.Node != 5 || !slices.Equal(credential.Key, key[:]) {
		t.Fatalf("got %v", credential)
	}
	if again := translate.Credential(must(enroller.Enrol(ctx, request))); again.Node != 5 {
		t.Errorf("enrolling again gave %v", again)
	}
	request.Secret = "another machine's secret"
	refused(t, errOf(enroller.Enrol(ctx, request)), connect.CodeFailedPrecondition, "another machine")
	refused(t, errOf(s.Client(auth.NodeClaims(1)).Enrol(ctx, request)), connect.CodePermissionDenied, "node-0")
	request.Name, request.Hardware.BaseW = "hungry", 1e6
	refused(t, errOf(enroller.Enrol(ctx, request)), connect.CodeFailedPrecondition, "floors")

	stateOf := func(name string) pb.NodeState {
		return must(operator.ListNodes(ctx, &pb.ListNodesRequest{Node: name})).GetNodes()[0].GetState()
	}
	must(operator.DrainNode(ctx, &pb.DrainNodeRequest{Node: "node-1", Reason: "fan"}))
	got := []pb.NodeState{stateOf("node-0"), stateOf("2"), stateOf("new")}
	if !slices.Equal(got, []pb.NodeState{pb.NodeState_NODE_STATE_READY, pb.NodeState_NODE_STATE_DRAINING, pb.NodeState_NODE_STATE_DOWN}) {
		t.Errorf("got %v", got)
	}

	floors := func() float64 { return must(operator.GetSite(ctx, &pb.GetSiteRequest{})).GetFloorsW() }
	must(operator.RevokeNode(ctx, &pb.RevokeNodeRequest{Node: "new"}))
	refused(t, errOf(s.Client(auth.NodeClaims(5)).ListControllers(ctx, &pb.ListControllersRequest{})), connect.CodeUnauthenticated, "revoked")
	reserved := floors()
	refused(t, errOf(operator.RemoveNode(ctx, &pb.RemoveNodeRequest{Node: "new"})), connect.CodeInvalidArgument, "powered_off")
	refused(t, errOf(operator.RemoveNode(ctx, &pb.RemoveNodeRequest{Node: "node-0", PoweredOff: true})), connect.CodeFailedPrecondition, "not powered off")
	must(operator.RemoveNode(ctx, &pb.RemoveNodeRequest{Node: "new", PoweredOff: true}))
	if released := floors(); reserved != 19600 || released != 19200 {
		t.Errorf("the floors were %v, then %v", reserved, released)
	}
}

func TestAnEnrolmentIsAnsweredOnlyOnceItsFloorIsReserved(t *testing.T) {
	s := start(t)
	enrolled := must(s.Client(auth.NewClaims(auth.Enroller, "rack")).Enrol(t.Context(), &pb.EnrolRequest{
		Name: "new", Secret: "0123456789abcdef", Hardware: &pb.Hardware{Gpus: 2, PeakW: 700, FloorW: 200, IdleW: 70, ActuationMs: 50},
	}))
	s.With(func(w *sim.World) {
		if state := w.Controller(w.Leader()).State(); !state.Covered(state.Node(site.NodeID(enrolled.GetNode()))) {
			t.Error("the other nodes may still hold the watts of its floor")
		}
	})
}
