package api_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/descriptorpb"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
)

func eventTexts(t *testing.T, c *client.Client, q *pb.ListEventsRequest) (texts []string) {
	for q.PageSize = 2; ; {
		page := must(c.ListEvents(t.Context(), q))
		for _, e := range page.GetEvents() {
			texts = append(texts, e.GetText())
		}
		if q.PageToken = page.GetNextPageToken(); q.PageToken == "" {
			return texts
		}
	}
}

// A new call that changes anything must be given a step here, or be listed with why it needs none.
func TestEveryChangingCallLeavesItsEventOnce(t *testing.T) {
	s := start(t)
	c, ctx := s.Client(auth.Founder), t.Context()
	source := &pb.Supply{HardW: 60_000, Overload: &pb.Surge{Ratio: 1.5, Seconds: 120}}
	both := &pb.Supply{Cords: []*pb.Cord{{To: "a"}, {To: "b"}}}
	wiring := &pb.SetWiringRequest{
		Limits: []*pb.NamedLimit{{Name: "a", Supply: source}, {Name: "b", Supply: source}}, Survive: []*pb.Loss{{Limits: []string{"a"}}, {Limits: []string{"b"}}},
		Racks: []*pb.Rack{{Name: "r0", Nodes: "node-[0-1]", NodePeakW: 16_000, Supply: both}, {Name: "r1", Nodes: "node-[2-3]", NodePeakW: 16_000, Feeder: 1, Supply: both}},
	}
	covered := strings.Fields(strings.Join([]string{
		"GetTask Reserve ReportMeters",                                             // are routine, and change no setting
		"Enrol Adopt DeclareStopped DeclareOff UnlockNode ConfirmCap ReleaseQueue", // are in the state's tests of events
		"SignalJob RequeueJob",                                                     // are in the state's tests of notices
		"FinishSignIn SignOut",                                                     // leave those of CreateToken and RevokeToken
		"Lock Stall TrustDisk RemoveNode",                                          // are in those of test/e2e
	}, " "))
	last := must(c.ListEvents(ctx, &pb.ListEventsRequest{})).GetLastId()
	leaves := func(call string, err error, want string) {
		t.Helper()
		page := must(c.ListEvents(ctx, &pb.ListEventsRequest{Consistency: strict, AfterId: last, User: "admin"}))
		if got := page.GetEvents(); err != nil || len(got) != 1 || !strings.HasPrefix(got[0].GetText(), "admin "+want) {
			t.Errorf("%s answered %v and left %v, want %q", call, err, got, want)
		}
		last, covered = page.GetLastId(), append(covered, call)
	}

	leaves("SetCap", errOf(c.SetCap(ctx, &pb.SetCapRequest{CapW: 70_000})), "changed the site's cap")
	leaves("SetCap", errOf(c.SetCap(ctx, &pb.SetCapRequest{CapW: 65_000, Reason: "heat"})), "changed the site's cap: cap from 70 kW to 65 kW (heat)")
	leaves("SetLeastLevel", errOf(c.SetLeastLevel(ctx, &pb.SetLeastLevelRequest{Level: 0.4})), "changed the least level: level from 0.5 to 0.4")
	leaves("SetOutageCap", errOf(c.SetOutageCap(ctx, &pb.SetOutageCapRequest{CapW: 64_000})), "changed the outage cap: cap 64 kW")
	leaves("SetSwing", errOf(c.SetSwing(ctx, &pb.SetSwingRequest{Ballast: new(false)})), "changed the policy on the swing: ballast from true to false")
	leaves("SetWiring", errOf(c.SetWiring(ctx, wiring)), "changed the wiring: a listed true, limit 60 kW")
	wiring.Racks[1].Nodes = "node-[2-4]"
	leaves("SetWiring", errOf(c.SetWiring(ctx, wiring)), "changed the wiring: r1 nodes from node-[2-3] to node-[2-4]")
	leaves("SetLimit", errOf(c.SetLimit(ctx, &pb.SetLimitRequest{Name: "a", CapW: 59_000})), "changed a named limit: a cap 59 kW")
	leaves("ReportSources", errOf(c.ReportSources(ctx, &pb.ReportSourcesRequest{Down: []string{"a"}})), "reported a change of the sources: a state from sound to down")
	leaves("Curtail", errOf(c.Curtail(ctx, &pb.CurtailRequest{CapW: 60_000})), "ordered a curtailment: #1 target 60 kW")
	leaves("EndCurtailment", errOf(c.EndCurtailment(ctx, &pb.EndCurtailmentRequest{Id: 1})), "ended curtailment 1")

	leaves("SetQuota", errOf(c.SetQuota(ctx, &pb.SetQuotaRequest{User: "ada", Gpus: new(uint32(8))})), "changed the quota of ada: gpus 8")
	leaves("SetProject", errOf(c.SetProject(ctx, &pb.SetProjectRequest{Name: "llm", AddUsers: []string{"ada"}})), "changed project llm: exists from false to true, ada may charge true")
	leaves("SetDefaultProject", errOf(c.SetDefaultProject(ctx, &pb.SetDefaultProjectRequest{User: "ada", Project: "llm"})), "changed the default project of ada: project llm")
	leaves("SetProject", errOf(c.SetProject(ctx, &pb.SetProjectRequest{Name: "llm", Gpus: new(uint32(8))})), "changed project llm: gpus 8, weight 1")
	leaves("SetPrivacy", errOf(c.SetPrivacy(ctx, &pb.SetPrivacyRequest{Private: true})), "changed what users see of other projects: private from false to true")
	leaves("SetSecret", errOf(c.SetSecret(ctx, &pb.SetSecretRequest{User: "ada", Name: "KEY", Value: "hers"})), "changed secret KEY of ada")
	leaves("SetProvider", errOf(c.SetProvider(ctx, &pb.SetProviderRequest{Provider: apitest.StartProvider(t, nil).Described(0)})), "changed the sign-in provider: issuer")
	token, err := c.CreateToken(ctx, &pb.CreateTokenRequest{Role: "user", Name: "ada"})
	leaves("CreateToken", err, "created token "+token.GetToken().GetId()+" for ada: role user")
	leaves("FreeNames", errOf(c.FreeNames(ctx, &pb.FreeNamesRequest{Name: "ada"})), "freed names for the next sign-in: ada held from true")
	leaves("RevokeToken", errOf(c.RevokeToken(ctx, &pb.RevokeTokenRequest{Id: token.GetToken().GetId()})), "revoked token")

	job, err := c.Submit(ctx, &pb.SubmitRequest{User: "ada", Array: []uint32{0, 1, 2}, Spec: &pb.JobSpec{Gpus: 1, DelayS: 3600}})
	leaves("Submit", err, "submitted jobs")
	leaves("UpdateJob", errOf(c.UpdateJob(ctx, &pb.UpdateJobRequest{Id: job.GetId(), Priority: new(int32(2))})), "updated job")
	leaves("HoldJobs", errOf(c.HoldJobs(ctx, &pb.HoldJobsRequest{FromId: job.GetId(), ToId: job.GetId() + 2})), "held jobs")
	leaves("CancelJob", errOf(c.CancelJob(ctx, &pb.CancelJobRequest{Id: job.GetId()})), fmt.Sprintf("cancelled job %d of ada", job.GetId()))
	leaves("CancelJobs", errOf(c.CancelJobs(ctx, &pb.CancelJobsRequest{User: "ada"})), "cancelled jobs")

	leaves("DrainNode", errOf(c.DrainNode(ctx, &pb.DrainNodeRequest{Node: "node-1", Reason: "fan"})), "drained node node-1 (fan)")
	leaves("DrainNode", errOf(c.DrainNode(ctx, &pb.DrainNodeRequest{Node: "node-1", Undo: true})), "resumed node node-1")
	leaves("RevokeNode", errOf(c.RevokeNode(ctx, &pb.RevokeNodeRequest{Node: "node-1"})), "revoked node node-1")

	leaves("AddAllocator", errOf(c.AddAllocator(ctx, &pb.AddAllocatorRequest{Id: 9, Address: s.Addresses[0]})), "added allocator 9")
	leaves("RemoveAllocator", errOf(c.RemoveAllocator(ctx, &pb.RemoveAllocatorRequest{Id: 9})), "removed allocator 9")
	leaves("StepDown", errOf(c.StepDown(ctx, &pb.StepDownRequest{})), "asked controller")
	id := s.Follower()
	c = s.Client(auth.Founder, s.Leader())
	leaves("RemoveController", errOf(c.RemoveController(ctx, &pb.RemoveControllerRequest{Id: uint32(id)})), fmt.Sprintf("removed controller %d: address from", id))
	leaves("AddController", errOf(c.AddController(ctx, &pb.AddControllerRequest{Id: uint32(id), Address: s.Addresses[id-1]})), "added controller")

	methods := pb.File_splay_v1_splay_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		method := methods.Get(i)
		reads := method.Options().(*descriptorpb.MethodOptions).GetIdempotencyLevel() == descriptorpb.MethodOptions_NO_SIDE_EFFECTS
		if !reads && !method.IsStreamingServer() && !slices.Contains(covered, string(method.Name())) {
			t.Errorf("no step shows the event that %s leaves", method.Name())
		}
	}
}

func TestOnlyOperatorsSeeTokensAndWhoDrainedANode(t *testing.T) {
	s := start(t)
	operator, ctx := s.Client(auth.Founder), t.Context()
	secret := must(operator.CreateToken(ctx, &pb.CreateTokenRequest{Role: "user", Name: "hidden"})).GetSecret()
	must(operator.DrainNode(ctx, &pb.DrainNodeRequest{Node: "node-1", Reason: "fan"}))
	if seen := must(operator.ListEvents(ctx, &pb.ListEventsRequest{})).String(); strings.Contains(seen, secret) || !strings.Contains(seen, "hidden") {
		t.Errorf("an operator sees %s", seen)
	}
	for _, role := range []auth.Role{auth.Viewer, auth.User, auth.Scheduler, auth.Facility} {
		c := s.Client(auth.NewClaims(role, "bob"))
		seen := must(c.ListEvents(ctx, &pb.ListEventsRequest{})).String()
		if strings.Contains(seen, "hidden") || strings.Contains(seen, "admin") || strings.Contains(seen, "token") || !strings.Contains(seen, "somebody drained") {
			t.Errorf("a %s sees %s", role, seen)
		}
		if found := eventTexts(t, c, &pb.ListEventsRequest{User: "admin"}); found != nil {
			t.Errorf("a %s finds %q", role, found)
		}
	}
	newest, oldest := eventTexts(t, operator, &pb.ListEventsRequest{Kinds: []string{"node.enrolled", "node.drained"}}), eventTexts(t, operator, &pb.ListEventsRequest{Kinds: []string{"node.enrolled", "node.drained"}, OldestFirst: true})
	if slices.Reverse(newest); len(oldest) != 5 || !slices.Equal(newest, oldest) {
		t.Errorf("the pages hold %q one way, and %q the other", newest, oldest)
	}
	refused(t, errOf(operator.ListEvents(ctx, &pb.ListEventsRequest{Kinds: []string{"caps"}})), connect.CodeInvalidArgument, "cap, card")
	refused(t, errOf(operator.ListEvents(ctx, &pb.ListEventsRequest{Node: "none"})), connect.CodeNotFound, "no node")
	refused(t, errOf(operator.GetUsage(ctx, &pb.GetUsageRequest{LastMonth: "2027-13"})), connect.CodeInvalidArgument, "not a month")
	refused(t, errOf(operator.GetUsage(ctx, &pb.GetUsageRequest{By: []string{"day"}})), connect.CodeInvalidArgument, "by:")
}

func TestDuringAnUpgradeEventsAndUsageSayThatTheyAreNotKept(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.StartUnupgraded(t).Client(auth.Founder), t.Context()
	for _, gaps := range [][]*pb.RecordGap{must(c.ListEvents(ctx, &pb.ListEventsRequest{})).GetGaps(), must(c.GetUsage(ctx, &pb.GetUsageRequest{})).GetGaps()} {
		if len(gaps) != 1 || gaps[0].GetCause() != "upgrade" || gaps[0].To != nil {
			t.Errorf("the gaps are %v", gaps)
		}
	}
	must(c.StepDown(ctx, &pb.StepDownRequest{})) // an upgrade needs it
}
