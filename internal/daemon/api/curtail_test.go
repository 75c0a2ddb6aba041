package api_test

import (
	"math"
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
)

// The site's floors are 19.2 kW. With its four jobs at their floors, and the other accelerators idle, it draws 14.4 kW.

func TestACapUnderTheFloorsShedsAndSaysWhatIsLeft(t *testing.T) {
	ctx, c := t.Context(), start(t).Client(auth.Founder)
	id := submit(t, c, &pb.JobSpec{Gpus: 8, Preemptible: true, Split: true})
	placed(t, c, id)
	flex := must(c.GetFlex(ctx, &pb.GetFlexRequest{})).GetFlex()
	if flex[0].GetLowestW() != 16800 || flex[1].GetLowestW() != 14400 || flex[1].GetJobs() != 1 {
		t.Errorf("it can shed %v", flex)
	}
	if got := must(c.SetCap(ctx, &pb.SetCapRequest{CapW: 100})); got.GetInForce() || got.GetShedding().GetMet() || got.GetShedding().GetShortW() != 14300 {
		t.Errorf("got %v", got)
	}
	eventually(t, "a cap that idle accelerators make room for is met, and is not in force", func() bool {
		got := must(c.SetCap(ctx, &pb.SetCapRequest{CapW: 15000}))
		return got.GetShedding().GetMet() && !got.GetInForce()
	})
	site, job := must(c.GetSite(ctx, &pb.GetSiteRequest{})), must(c.GetJob(ctx, &pb.GetJobRequest{Id: id})).GetJob()
	if site.GetCapW() != 15000 || site.GetCapInForceW() != 19200 || site.GetRunningJobs() != 4 || job.GetPreemptions() != 1 {
		t.Errorf("the cap is %v, of which %v is in force, and the job is %v", site.GetCapW(), site.GetCapInForceW(), job)
	}
	must(c.SetCap(ctx, &pb.SetCapRequest{CapW: 64000}))
	placed(t, c, id)
}

func TestAutomationOrdersAndEndsOnlyItsOwnCurtailments(t *testing.T) {
	s := start(t)
	ctx, operator, c := t.Context(), s.Client(auth.Founder), s.Client(auth.NewClaims(auth.Facility, "bms"), s.Follower())
	order := &pb.CurtailRequest{CapW: 24000, IdempotencyKey: "ev"}
	got := must(c.Curtail(ctx, order)).GetCurtailments()
	if len(got) != 1 || !got[0].GetMet() || !must(c.Curtail(ctx, order)).GetDuplicate() {
		t.Fatalf("got %v", got)
	}
	later := must(operator.Curtail(ctx, &pb.CurtailRequest{CapW: 1000, Feeder: new(uint32(1)), InS: 3600, RampS: 60})).GetCurtailments()[0]
	if later.GetState() != pb.CurtailmentState_CURTAILMENT_STATE_SCHEDULED || later.GetMet() || later.GetShortW() == 0 {
		t.Errorf("got %v", later)
	}
	if site := must(c.GetSite(ctx, &pb.GetSiteRequest{})); len(site.GetCurtailments()) != 2 || site.GetCapW() != 64000 || site.GetCapInForceW() != 24000 {
		t.Errorf("the site has %v", site.GetCurtailments())
	}
	refused(t, errOf(c.EndCurtailment(ctx, &pb.EndCurtailmentRequest{Id: later.GetId()})), connect.CodePermissionDenied, "not yours")
	refused(t, errOf(c.Curtail(ctx, &pb.CurtailRequest{CapW: math.NaN()})), connect.CodeInvalidArgument, "cap_w")
	refused(t, errOf(c.Curtail(ctx, &pb.CurtailRequest{CapW: 1, Feeder: new(uint32(9))})), connect.CodeNotFound, "no nodes")
	refused(t, errOf(c.Curtail(ctx, &pb.CurtailRequest{OpenadrEvent: "{}"})), connect.CodeInvalidArgument, "IMPORT_CAPACITY_LIMIT")
	must(c.EndCurtailment(ctx, &pb.EndCurtailmentRequest{Id: got[0].GetId()}))
	eventually(t, "the cap is back", func() bool { return must(c.GetSite(ctx, &pb.GetSiteRequest{})).GetCapInForceW() == 64000 })
}

func TestProtectionNeedsAQuota(t *testing.T) {
	s := start(t)
	ctx, ada := t.Context(), s.Client(auth.NewClaims(auth.User, "ada"))
	spec := &pb.JobSpec{Gpus: 1, Protected: true}
	refused(t, errOf(ada.Submit(ctx, &pb.SubmitRequest{Spec: spec})), connect.CodePermissionDenied, "protection")
	must(s.Client(auth.Founder).SetQuota(ctx, &pb.SetQuotaRequest{User: "ada", Protected: new(true)}))
	if job := placed(t, ada, submit(t, ada, spec)).GetJob(); !job.GetSpec().GetProtected() {
		t.Errorf("got %v", job)
	}
}

func TestAWithdrawalListsEveryCurtailmentThatItEnded(t *testing.T) {
	s := start(t)
	event := `{"id": "A", "modificationDateTime": "2027-01-01T00:00:00Z", "intervalPeriod": {"start": "0001-01-01T00:00:00Z", "duration": "PT1H"},
		"intervals": [{"id": 0, "payloads": [{"type": "IMPORT_CAPACITY_LIMIT", "values": [30]}]}]}`
	for name, feeder := range map[string]*uint32{"site": nil, "hall": new(uint32(1))} {
		must(s.Client(auth.NewClaims(auth.Facility, name)).Curtail(t.Context(), &pb.CurtailRequest{OpenadrEvent: event, Feeder: feeder}))
	}
	withdrawal := &pb.CurtailRequest{OpenadrEvent: `{"objectType": "EVENT", "operation": "DELETE", "object": ` + event + `}`}
	if got := must(s.Client(auth.Founder).Curtail(t.Context(), withdrawal)).GetCurtailments(); len(got) != 2 {
		t.Errorf("got %v", got)
	}
}
