package api_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/descriptorpb"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

// unordered says of each change that has no opposite here why a late one undoes nothing, or where that is shown.
var unordered = map[string]string{
	"Submit":         "it makes a job that no other change can have named",
	"CreateToken":    "it makes a token that no other change can have named",
	"CancelJob":      "nothing brings a job back",
	"SignalJob":      "it takes nothing back, and its caller can name the attempt",
	"RequeueJob":     "it takes nothing back, and its caller can name the attempt",
	"FinishSignIn":   "it makes a token that no other change can have named",
	"SignOut":        "nothing brings a token back",
	"RevokeToken":    "nothing brings a token back",
	"EndCurtailment": "it names an id, and a later order has a new one",
	"GetTask":        "it names an attempt, which only moves forward",
	"DeclareStopped": "it names a run of the agent, and a later run takes it back",
	"ReportMeters":   "a reading joins the others, and replaces none",
	"Lock":           "it only disturbs a simulated fleet",
	"Stall":          "it only disturbs a simulated fleet",
	"Backup":         "it only reads",
	"Adopt":          "it needs a node of another scheduler's: see the tickets in the tests of package state",
	"ConfirmCap":     "it needs a restore: see TestATicketDoesNotOutlastARestore in package state",
	"ReleaseQueue":   "it needs a restore: see TestALateCopyNeverUndoesALaterChange in package state",
}

// duel is a site on which a call is held up while its opposite is made.
type duel struct {
	*testing.T
	site   *apitest.Site
	c      *client.Client
	direct pb.SplayClient
}

// holdUp draws a call's ticket, and makes the opposite change. It then sends the call with that ticket, and with none.
// Neither may be taken, or leave an event. Once it is made afresh it must be taken, so only its age can have stopped it.
func holdUp[Q, R any](d duel, call func(pb.SplayClient, context.Context, Q) (R, error), request Q, opposite func()) {
	d.Helper()
	send := func(ticket string) (header string, taken bool) {
		eventually(d.T, "the controller answers", func() bool {
			ctx, info := connect.NewClientContext(d.Context())
			info.RequestHeader().Set("Authorization", "Bearer "+d.site.Cluster.Sign(auth.Founder))
			if ticket != "" {
				info.RequestHeader().Set(pb.TicketHeader, ticket)
			}
			response, err := call(d.direct, ctx, request)
			header, taken = info.ResponseHeader().Get(pb.TicketHeader), err == nil
			if report, is := any(response).(*pb.ReportSourcesResponse); is {
				taken = report.GetTaken()
			}
			return err == nil || header != "" || pb.Refusal(connect.CodeOf(err)) && connect.CodeOf(err) != connect.CodeUnavailable
		})
		return header, taken
	}
	changes := func() []string {
		return eventTexts(d.T, d.c, &pb.ListEventsRequest{Consistency: strict, User: auth.Founder.Name})
	}
	ticket, _ := send(pb.NewTicket)
	if ticket == "" {
		d.Fatal("no ticket was drawn")
	}
	opposite()
	before := changes()
	for _, ticket := range []string{ticket, ""} {
		if _, taken := send(ticket); taken || !slices.Equal(changes(), before) {
			d.Fatalf("the late call with the ticket %q was taken", ticket)
		}
	}
	if _, err := call(d.c.SplayClient, d.Context(), request); err != nil {
		d.Errorf("the same call is refused when it is on time: %v", err)
	}
}

// reverse is holdUp for a call whose opposite is another request.
func reverse[Q, R any](d duel, call func(pb.SplayClient, context.Context, Q) (R, error), request, opposite Q) {
	d.Helper()
	holdUp(d, call, request, func() { must(call(d.c.SplayClient, d.Context(), opposite)) })
}

func twoSources(hardW float64) *pb.SetWiringRequest {
	source, both := &pb.Supply{HardW: hardW}, &pb.Supply{Cords: []*pb.Cord{{To: "a"}, {To: "b"}}}
	return &pb.SetWiringRequest{
		Limits: []*pb.NamedLimit{{Name: "a", Supply: source}, {Name: "b", Supply: source}},
		Racks:  []*pb.Rack{{Name: "r0", Nodes: "node-[0-1]", NodePeakW: 16_000, Supply: both}, {Name: "r1", Nodes: "node-[2-3]", NodePeakW: 16_000, Feeder: 1, Supply: both}},
	}
}

// spare is a machine whose agent never runs.
func spare(port int) *pb.EnrolRequest {
	return &pb.EnrolRequest{Name: "spare", Address: fmt.Sprint("spare.invalid:", port), Secret: "0123456789abcdef", Hardware: &pb.Hardware{Gpus: 1, PeakW: 10, FloorW: 10}}
}

func (d duel) enrol() { must(d.c.Enrol(d.Context(), spare(1))) }

func (d duel) report(sound, down []string) {
	eventually(d.T, "the report is taken", func() bool { return must(d.c.Report(d.Context(), time.Now(), sound, down)).GetTaken() })
}

func (d duel) submitHeld(user string) uint64 {
	return must(d.c.Submit(d.Context(), &pb.SubmitRequest{User: user, Spec: &pb.JobSpec{Gpus: 1, Hold: true}})).GetId()
}

func revision(second int) *pb.CurtailRequest {
	return &pb.CurtailRequest{OpenadrEvent: fmt.Sprintf(`{"id": "e1", "programID": "p", "modificationDateTime": "2020-01-01T00:00:0%dZ",
		"intervalPeriod": {"start": "0001-01-01", "duration": "PT2H"}, "payloadDescriptors": [{"payloadType": "IMPORT_CAPACITY_LIMIT", "units": "KW"}],
		"intervals": [{"id": 0, "payloads": [{"type": "IMPORT_CAPACITY_LIMIT", "values": [6%[1]d]}]}]}`, second)}
}

// duels are named for the call that is held up.
var duels = map[string]func(duel){
	"SetCap, a raise": func(d duel) {
		reverse(d, pb.SplayClient.SetCap, &pb.SetCapRequest{CapW: 90_000}, &pb.SetCapRequest{CapW: 50_000})
	},
	"SetCap, a cut": func(d duel) {
		reverse(d, pb.SplayClient.SetCap, &pb.SetCapRequest{CapW: 50_000}, &pb.SetCapRequest{CapW: 90_000})
	},
	"SetLeastLevel": func(d duel) {
		reverse(d, pb.SplayClient.SetLeastLevel, &pb.SetLeastLevelRequest{Level: 0.3}, &pb.SetLeastLevelRequest{Level: 0.5})
	},
	"SetOutageCap": func(d duel) {
		reverse(d, pb.SplayClient.SetOutageCap, &pb.SetOutageCapRequest{}, &pb.SetOutageCapRequest{CapW: 60_000})
	},
	"SetSwing": func(d duel) {
		reverse(d, pb.SplayClient.SetSwing, &pb.SetSwingRequest{Ballast: new(false)}, &pb.SetSwingRequest{Ballast: new(true)})
	},
	"SetWiring": func(d duel) { reverse(d, pb.SplayClient.SetWiring, twoSources(90_000), twoSources(80_000)) },
	"SetLimit": func(d duel) {
		must(d.c.SetWiring(d.Context(), twoSources(80_000)))
		reverse(d, pb.SplayClient.SetLimit, &pb.SetLimitRequest{Name: "a"}, &pb.SetLimitRequest{Name: "a", CapW: 70_000})
	},
	"ReportSources, down": func(d duel) {
		must(d.c.SetWiring(d.Context(), twoSources(80_000)))
		holdUp(d, pb.SplayClient.ReportSources, &pb.ReportSourcesRequest{Down: []string{"a"}}, func() { d.report([]string{"a"}, nil) })
	},
	"ReportSources, sound": func(d duel) {
		must(d.c.SetWiring(d.Context(), twoSources(80_000)))
		d.report(nil, []string{"a"})
		must(d.c.SetLimit(d.Context(), &pb.SetLimitRequest{Name: "b", CapW: 70_000})) // which waits for the slices to settle
		stamp := must(d.c.ReportSources(d.Context(), &pb.ReportSourcesRequest{Sound: []string{"a"}})).GetStamp()
		holdUp(d, pb.SplayClient.ReportSources, &pb.ReportSourcesRequest{Sound: []string{"a"}, Stamp: stamp}, func() { d.report(nil, []string{"a"}) })
	},
	"Curtail": func(d duel) {
		id := must(d.c.Curtail(d.Context(), revision(1))).GetCurtailments()[0].GetId()
		holdUp(d, pb.SplayClient.Curtail, revision(2), func() { must(d.c.EndCurtailment(d.Context(), &pb.EndCurtailmentRequest{Id: id})) })
	},
	"SetQuota": func(d duel) {
		reverse(d, pb.SplayClient.SetQuota, &pb.SetQuotaRequest{User: "ada", Gpus: new(uint32(512))}, &pb.SetQuotaRequest{User: "ada", Gpus: new(uint32(8))})
		reverse(d, pb.SplayClient.SetQuota, &pb.SetQuotaRequest{User: "bob", ResetOthers: true}, &pb.SetQuotaRequest{User: "bob", Protected: new(false)})
	},
	"SetProject": func(d duel) {
		add, remove := &pb.SetProjectRequest{Name: "llm", AddUsers: []string{"ada"}}, &pb.SetProjectRequest{Name: "llm", RemoveUsers: []string{"ada"}}
		reverse(d, pb.SplayClient.SetProject, remove, add)
		must(d.c.SetProject(d.Context(), add))
		holdUp(d, pb.SplayClient.SetProject, remove, func() {
			must(d.c.SetDefaultProject(d.Context(), &pb.SetDefaultProjectRequest{User: "ada", Project: "llm"}))
		})
	},
	"SetProvider": func(d duel) {
		set, off := &pb.SetProviderRequest{Provider: apitest.StartProvider(d, nil).Described(0)}, &pb.SetProviderRequest{Off: true}
		reverse(d, pb.SplayClient.SetProvider, set, off)
		reverse(d, pb.SplayClient.SetProvider, off, set)
	},
	"FreeNames": func(d duel) {
		free := &pb.FreeNamesRequest{Name: "ada"}
		take := func() { must(d.c.CreateToken(d.Context(), &pb.CreateTokenRequest{Name: "ada", Role: "user"})) }
		take()
		holdUp(d, pb.SplayClient.FreeNames, free, func() {
			must(d.c.FreeNames(d.Context(), free))
			take()
		})
	},
	"SetPrivacy": func(d duel) {
		reverse(d, pb.SplayClient.SetPrivacy, &pb.SetPrivacyRequest{}, &pb.SetPrivacyRequest{Private: true})
	},
	"UpdateJob": func(d duel) {
		id := d.submitHeld("ada")
		reverse(d, pb.SplayClient.UpdateJob, &pb.UpdateJobRequest{Id: id, Priority: new(int32(1))}, &pb.UpdateJobRequest{Id: id, Priority: new(int32(2))})
	},
	"SetSecret": func(d duel) {
		set, remove := &pb.SetSecretRequest{Name: "KEY", Value: "old"}, &pb.SetSecretRequest{Name: "KEY", Delete: true}
		reverse(d, pb.SplayClient.SetSecret, set, &pb.SetSecretRequest{Name: "KEY", Value: "new"})
		reverse(d, pb.SplayClient.SetSecret, set, remove)
		reverse(d, pb.SplayClient.SetSecret, remove, set)
	},
	"SetDefaultProject": func(d duel) {
		must(d.c.SetProject(d.Context(), &pb.SetProjectRequest{Name: "llm", Everyone: new(true)}))
		reverse(d, pb.SplayClient.SetDefaultProject, &pb.SetDefaultProjectRequest{User: "ada", Project: "llm"}, &pb.SetDefaultProjectRequest{User: "ada"})
	},
	"CancelJobs": func(d duel) {
		d.submitHeld("ada")
		if got := plainCall(d.T, d.site, d.direct.CancelJobs, &pb.CancelJobsRequest{User: "ada"}); got.err == nil {
			d.Errorf("a call with no ticket has cancelled %v", got.response.GetIds())
		}
	},
	"HoldJobs, of two users": func(d duel) {
		hers, his := d.submitHeld("ada"), d.submitHeld("bob")
		reverse(d, pb.SplayClient.HoldJobs, &pb.HoldJobsRequest{FromId: hers, ToId: his, Release: true}, &pb.HoldJobsRequest{FromId: his})
	},
	"HoldJobs, of a later job": func(d duel) {
		holdUp(d, pb.SplayClient.HoldJobs, &pb.HoldJobsRequest{FromId: 1, ToId: 100, Release: true}, func() { d.submitHeld("ada") })
	},
	"Reserve": func(d duel) {
		reverse(d, pb.SplayClient.Reserve, &pb.ReserveRequest{Scheduler: "s/", Ended: []string{"s/1"}},
			&pb.ReserveRequest{Scheduler: "s/", Claims: []*pb.Claim{{Gang: "s/1", Gpus: 1}}})
	},
	"Enrol": func(d duel) { reverse(d, pb.SplayClient.Enrol, spare(1), spare(2)) },
	"DrainNode": func(d duel) {
		reverse(d, pb.SplayClient.DrainNode, &pb.DrainNodeRequest{Node: "node-1", Undo: true}, &pb.DrainNodeRequest{Node: "node-1", Reason: "smoke"})
	},
	"RevokeNode": func(d duel) {
		d.enrol()
		holdUp(d, pb.SplayClient.RevokeNode, &pb.RevokeNodeRequest{Node: "spare"}, func() {
			must(d.c.RemoveNode(d.Context(), &pb.RemoveNodeRequest{Node: "spare", PoweredOff: true}))
			d.enrol()
		})
	},
	"RemoveNode": func(d duel) {
		d.enrol()
		holdUp(d, pb.SplayClient.RemoveNode, &pb.RemoveNodeRequest{Node: "spare", PoweredOff: true}, d.enrol)
	},
	"DeclareOff": func(d duel) {
		d.enrol()
		holdUp(d, pb.SplayClient.DeclareOff, &pb.DeclareOffRequest{Node: "spare", PoweredOff: true}, d.enrol)
	},
	"UnlockNode": func(d duel) {
		d.enrol()
		holdUp(d, pb.SplayClient.UnlockNode, &pb.UnlockNodeRequest{Node: "spare"}, func() {
			must(d.c.DeclareOff(d.Context(), &pb.DeclareOffRequest{Node: "spare", PoweredOff: true, LockedOut: true}))
		})
	},
	"AddAllocator": func(d duel) {
		add := &pb.AddAllocatorRequest{Id: 9, Address: d.site.Addresses[0]}
		must(d.c.AddAllocator(d.Context(), add))
		holdUp(d, pb.SplayClient.AddAllocator, add, func() { must(d.c.RemoveAllocator(d.Context(), &pb.RemoveAllocatorRequest{Id: 9})) })
	},
	"RemoveAllocator": func(d duel) {
		add := func() {
			must(d.c.AddAllocator(d.Context(), &pb.AddAllocatorRequest{Id: 9, Address: d.site.Addresses[0]}))
		}
		add()
		holdUp(d, pb.SplayClient.RemoveAllocator, &pb.RemoveAllocatorRequest{Id: 9}, add)
	},
	"AddController": func(d duel) {
		id := uint32(d.site.Follower())
		holdUp(d, pb.SplayClient.AddController, &pb.AddControllerRequest{Id: id, Address: d.site.Addresses[id-1]}, func() {
			must(d.c.RemoveController(d.Context(), &pb.RemoveControllerRequest{Id: id}))
		})
	},
	"RemoveController": func(d duel) {
		id := uint32(d.site.Follower())
		holdUp(d, pb.SplayClient.RemoveController, &pb.RemoveControllerRequest{Id: id}, func() {
			must(d.c.AddController(d.Context(), &pb.AddControllerRequest{Id: id, Address: d.site.Addresses[id-1]}))
		})
	},
	"StepDown": func(d duel) {
		late := copies(d.T, d.site, d.direct.StepDown, &pb.StepDownRequest{})
		must(d.c.StepDown(d.Context(), &pb.StepDownRequest{}))
		leader := d.site.Leader()
		eventually(d.T, "the late copy is refused", func() bool {
			_, err := late()
			if err == nil || d.site.Leader() != leader {
				d.Fatal("the late copy moved the lead")
			}
			return strings.Contains(err.Error(), "overtook")
		})
		plainCall(d.T, d.site, d.direct.StepDown, &pb.StepDownRequest{})
		if d.site.Leader() == leader {
			d.Error("a call with no ticket did not move the lead")
		}
	},
	"TrustDisk": func(d duel) {
		id := d.site.Follower()
		late := copies(d.T, d.site, d.direct.TrustDisk, &pb.TrustDiskRequest{Id: uint32(id)})
		d.site.With(func(w *sim.World) {
			restart := w.Hit(scenario.Kill, sim.ControllerProcess(id))
			restart()
			w.RunUntil(w.Now() + 3*time.Second)
		})
		if _, err := late(); err == nil || !strings.Contains(err.Error(), "overtook") {
			d.Errorf("a call from before the restart was answered %v", err)
		}
	},
}

func TestNoChangeThatIsHeldUpUndoesItsOpposite(t *testing.T) {
	t.Parallel()
	covered := slices.Collect(maps.Keys(unordered))
	for name, run := range duels {
		call, _, _ := strings.Cut(name, ",")
		covered = append(covered, call)
		t.Run(name, func(t *testing.T) {
			s := start(t)
			run(duel{t, s, s.Client(auth.Founder, s.Leader()), plain(t, s)})
		})
	}
	methods := pb.File_splay_v1_splay_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		method := methods.Get(i)
		reads := method.Options().(*descriptorpb.MethodOptions).GetIdempotencyLevel() == descriptorpb.MethodOptions_NO_SIDE_EFFECTS
		if !reads && !slices.Contains(covered, string(method.Name())) {
			t.Errorf("%s is neither held up past its opposite, nor said to need no order", method.Name())
		}
	}
}

// A building's program that follows only the schema sends no ticket.
func TestAStampDatesAReportThatHasNoTicket(t *testing.T) {
	s := start(t)
	d := duel{t, s, s.Client(auth.Founder), plain(t, s)}
	must(d.c.SetWiring(t.Context(), twoSources(80_000)))
	d.report([]string{"a", "b"}, nil)
	request := &pb.ReportSourcesRequest{Down: []string{"a"}}
	first := plainCall(t, s, d.direct.ReportSources, request).response
	request.Stamp = first.GetStamp()
	second := plainCall(t, s, d.direct.ReportSources, request).response
	if first.GetTaken() || !second.GetTaken() || len(second.GetDown()) != 1 {
		t.Errorf("with no stamp the answer is %v, and with one %v", first, second)
	}
}
