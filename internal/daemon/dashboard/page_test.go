package dashboard_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

const enter = "\r"

// A sweep of 24 twins, and 16 accelerators free.
const twins = `{
	"duration_s": 3600,
	"site": {"cap_w": 128000, "nodes": 8, "accelerators_per_node": 8, "feeders": 2},
	"jobs": [{"name": "twin", "count": 24, "accelerators": 2, "period_s": 2, "duty": 0.7, "jitter": 0.005}]
}`

// demo is a cluster whose simulated fleet can be thrown into step.
type demo struct {
	pb.SplayClient
	site   *apitest.Site
	thrown atomic.Int32
}

func (d *demo) GetSite(ctx context.Context, q *pb.GetSiteRequest) (*pb.GetSiteResponse, error) {
	response, err := d.SplayClient.GetSite(ctx, q)
	if err == nil {
		response.Demo = true
	}
	return response, err
}

func (d *demo) Lock(context.Context, *pb.LockRequest) (*pb.LockResponse, error) {
	d.thrown.Add(1)
	d.site.With(func(w *sim.World) { w.Plant.Lock("", 1) })
	return &pb.LockResponse{}, nil
}

func (d *demo) Stall(context.Context, *pb.StallRequest) (*pb.StallResponse, error) {
	d.site.With(func(w *sim.World) { w.Plant.Stall("", w.Now()+20*time.Second) })
	return &pb.StallResponse{}, nil
}

// edited is a cluster whose answers about the site a test changes.
type edited struct {
	pb.SplayClient
	edit atomic.Pointer[func(*pb.GetSiteResponse)]
}

func (e *edited) GetSite(ctx context.Context, q *pb.GetSiteRequest) (*pb.GetSiteResponse, error) {
	response, err := e.SplayClient.GetSite(ctx, q)
	if edit := e.edit.Load(); edit != nil && response.GetTelemetry() != nil {
		(*edit)(response)
	}
	return response, err
}

func submit(t testing.TB, cluster pb.SplayClient, user string, spec *pb.JobSpec) uint64 {
	t.Helper()
	response, err := cluster.Submit(t.Context(), &pb.SubmitRequest{Spec: spec, User: user})
	if err != nil {
		t.Fatal(err)
	}
	return response.GetId()
}

func TestTheLinkShowsTheSiteAndALockBeingBroken(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	site := apitest.StartScenario(t, twins, 1)
	cluster := &demo{SplayClient: site.Client(auth.Founder), site: site}
	p.open(openGateway(t, cluster).Link)

	p.see("#link", "live")
	if address := value[string](p, "location.href"); strings.Contains(address, "key") {
		t.Errorf("the key is left in the address: %s", address)
	}
	p.see("#tiles", "Scattered")
	p.see("#tiles", "granted of 128 kW")
	p.see("#tiles", "3 of 3")
	p.see("#power", "cap 128 kW")
	p.see("#swing", "bound")
	p.see(".cohort", "24 jobs")
	p.see("#loops", "allocate")
	p.count("#feeders .meter", 2)
	for _, trace := range []string{"#power .draw", "#power .granted", "#power .line", "#spectrum .draw"} {
		p.await(fmt.Sprintf("document.querySelector(%q).getBBox().width > 100", trace))
	}

	p.press("#lock", enter)
	p.see("#tiles", "In step")
	p.see(".cohort.locked", "R1")
	p.see("#tiles", "Scattered")
	if thrown := cluster.thrown.Load(); thrown != 1 {
		t.Errorf("one press threw the fleet %d times", thrown)
	}

	const background = "getComputedStyle(document.body).backgroundColor"
	before := value[string](p, background)
	p.press("#theme", enter)
	p.await(fmt.Sprintf("%s !== %q", background, before))
}

func TestJobsAreFoundAndExplainedAndTheirTextStaysText(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	operator := apitest.Start(t).Client(auth.Founder)
	const name, user = `<img src=x onerror="alert(1)">`, `<b>ada&amp;</b>`
	waiting := submit(t, operator, user, &pb.JobSpec{Name: name, Gpus: 32})
	for range 55 {
		submit(t, operator, "bob", &pb.JobSpec{Gpus: 32})
	}
	p.open(openGateway(t, operator).Link)

	p.see("#queue-note", "56 jobs waiting")
	p.see("#queue", user)
	p.see("#queue td", "accelerators")
	p.count("#lock, #stall", 0)

	p.press("#queue-note a", enter)
	p.count("#list tbody tr", 50)
	p.see("#list", name)
	p.press("#list a[rel=next]", enter)
	p.count("#list tbody tr", 6)
	p.press("#user", user+enter)
	p.count("#list tbody tr", 1)

	p.press("#list tbody a", enter)
	p.see("#job-head", fmt.Sprint("Job ", waiting, name, "queued"))
	p.see("#why", "accelerators")
	p.await(`!document.querySelector("main img, main b")`)

	p.goTo("#/job/1")
	p.see("#job-tiles", "compute 1.")
	p.await(`/Speed\d+%of full speed/.test(document.querySelector("#job-tiles").textContent)`)
	p.await(`/computed for (6|7).% /.test(document.querySelector("#phases svg").ariaLabel)`)
	p.count("#placement tbody tr", 1)

	p.goTo("#/job/999")
	p.see("#notice", "there is no job 999")
	p.count("main", 0)
	for address, want := range map[string]string{
		"#/job/abc": "“abc” is not a job's number", "#/job/99999999999999999999999": "9” is not a job's number", "#/jbos": "no page at #/jbos",
	} {
		p.goTo(address)
		p.see("#notice", want)
		p.count("main", 0)
	}
}

func TestTheListKeepsItsPlaceAndItsFilter(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	operator := apitest.Start(t).Client(auth.Founder)
	for range 45 {
		submit(t, operator, "Ada", &pb.JobSpec{Gpus: 32})
	}
	p.open(openGateway(t, operator).Link)
	p.see("#link", "live")
	p.goTo("#/jobs?state=all")

	// Job 10 is far down the list, and a new job pushes it one row further.
	p.press(`#list a[href="#/job/10"]`, "")
	newest := submit(t, operator, "bob", &pb.JobSpec{Gpus: 32})
	p.see("#list tr:first-child a", fmt.Sprint(newest))
	scroll := value[float64](p, "scrollY")
	if scroll == 0 {
		t.Fatal("the list did not scroll")
	}
	p.keys(enter)
	p.see("#job-head", "Job 10")
	value[bool](p, "history.back(), true")
	p.await(fmt.Sprintf(`Math.abs(scrollY - %v) < 2 && document.activeElement.matches('#list a[href="#/job/10"]')`, scroll))

	p.press("#user", "ada")
	p.await(`document.querySelector("#states a").href.includes("user=ada")`)
	p.press(`#states a[href*="queued"]`, enter)
	p.count("#list tbody tr", 45)
	p.await(`document.querySelector("#user").value === "ada"`)
}

func TestANewTabIsSignedInByTheOthers(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	link := openGateway(t, apitest.Start(t).Client(auth.Founder)).Link
	address, _, _ := strings.Cut(link, "#")
	p.open(address)
	p.press("#token", "a-token"+enter)
	p.see("#notice", "takes no token")
	p.press("#token", link+enter)
	p.see("#link", "live")

	other := &tab{t: t}
	p.do(func(ctx context.Context) (err error) {
		other.driver, err = p.another(ctx)
		return err
	})
	other.open(address + "#/job/1")
	other.see("#job-head", "Job 1")
	other.press("#leave", enter)
	p.await("sessionStorage.length === 0")
}

func TestSigningOutReachesATabThatWasElsewhere(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	link := openGateway(t, apitest.Start(t).Client(auth.Founder)).Link
	address, _, _ := strings.Cut(link, "#")
	p.open(link)
	p.see("#link", "live")
	p.open(address + "icon.svg")

	other := &tab{t: t}
	p.do(func(ctx context.Context) (err error) {
		other.driver, err = p.another(ctx)
		return err
	})
	other.open(link)
	other.see("#link", "live")
	other.press("#leave", enter)
	p.await(`localStorage.getItem("left") !== null`)
	p.open(address)
	p.await(`sessionStorage.length === 0 && !document.querySelector("#login").hidden`)
}

func TestACapThatIsOnlyOrderedIsShownAsSuch(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	cluster := &edited{SplayClient: apitest.Start(t).Client(auth.Founder)}
	cluster.edit.Store(new(func(site *pb.GetSiteResponse) {
		site.CapW, site.Telemetry, site.Feeders[0].CapW = 50_000, nil, 20_000
	}))
	p.open(openGateway(t, cluster).Link)
	p.see("#tiles", "50 kW is ordered and not yet in force")
	p.see("#feeders", "none; 20 kW ordered")
}

func TestALoweredCapIsDrawnFromWhenItCameIntoForce(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	operator := apitest.StartScenario(t, twins, 1).Client(auth.Founder)
	p.open(openGateway(t, operator).Link)
	p.see("#power", "cap 128 kW")
	if _, err := operator.SetCap(t.Context(), &pb.SetCapRequest{CapW: 50_000}); err != nil {
		t.Fatal(err)
	}
	p.see("#power", "cap 50 kW")
	// Each point of the draw is under the cap's line, and the earlier draw is over the line's end.
	p.await(`(() => {
		const ys = (kind) => [...document.querySelector("#power .trace." + kind).getAttribute("d").matchAll(/ ([\d.]+)/g)].map((m) => +m[1]);
		const [draw, cap] = [ys("draw"), ys("cap")];
		return draw.length === cap.length && draw.filter((y, i) => y < cap[i]).length <= 3 && draw.filter((y) => y < cap.at(-1)).length > 30;
	})()`)
}

func TestANewLeaderIsNeitherQuietNorInStep(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	site := apitest.StartScenario(t, twins, 1)
	p.open(openGateway(t, site.Client(auth.Founder)).Link)
	p.see("#tiles", "Scattered")
	value[bool](p, `window.said = new Set(), setInterval(() => said.add(document.querySelectorAll("#tiles strong")[6].textContent), 10), true`)
	old := site.Leader()
	site.With(func(w *sim.World) { w.Hit(scenario.Kill, sim.ControllerProcess(old)) })
	p.see("#tiles", fmt.Sprintf("c%d does not answer", old))
	// The charts start empty under a new leader, so this is six seconds into its term.
	p.await(`(({ length }) => length > 60 && length < 100)(document.querySelector("#power .trace.draw").getAttribute("d").split("L"))`)
	p.see("#tiles", "Scattered")
	if said := value[string](p, "[...said].join()"); !strings.Contains(said, "Scattered") || strings.Contains(said, "Quiet") || strings.Contains(said, "n step") {
		t.Errorf("the fleet was said to be %s", said)
	}
}

func TestThePagesFitAPhone(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	operator := apitest.Start(t).Client(auth.Founder)
	for range 10 {
		submit(t, operator, "ada", &pb.JobSpec{Name: "llama-70b-finetune-seed-0123", Gpus: 32})
	}
	p.onPhone()
	p.open(openGateway(t, operator).Link)
	p.see(".cohort", "jobs")
	p.fitsPhone()
	p.goTo("#/job/1")
	p.see("#job-tiles", "Period")
	p.fitsPhone()
	p.goTo("#/jobs?state=queued")
	p.count("#list tbody tr", 10)
	p.fitsPhone()
	p.await(`[...document.querySelectorAll("#list, #list bdi")].every((e) => e.scrollWidth <= e.clientWidth)`)
	p.await(`document.querySelector("#list tbody tr:nth-child(6)").getBoundingClientRect().bottom < 844`)
}

func TestStaleDataAndALostConnectionAreMarked(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	site := apitest.Start(t)
	follower := site.Follower()
	gateway := openGateway(t, site.Client(auth.Founder, follower))
	p.open(gateway.Link)
	p.see(".cohort", "4 jobs")
	p.count("[data-stale]", 0)

	site.Cut(sim.ControllerProcess(follower))
	p.see("#notice", fmt.Sprint("Stale: this is what controller ", follower))
	p.see("#feeders-panel[data-stale]", "")
	p.see(".tile:first-child", "Granted under its cap")
	p.see(".tile:first-child", "With no majority, nodes keep their allocations")
	p.see(".tile:first-child", "of headroom")

	site.Cut(sim.Client)
	p.see("#power", "cap")
	p.see("#link", "live")
	p.count("[data-stale]", 0)

	if err := gateway.Close(); err != nil {
		t.Fatal(err)
	}
	p.see("#notice", "No connection")
	p.see(".tile.warn:first-child", "Not knownNo controller answers. It was last seen under its cap.")
	p.see("#power-panel[data-stale]", "")
	p.count("#site .panel:not([data-stale])", 0)
	p.await(`parseInt(document.querySelector("#power-panel").dataset.stale.slice("stale:".length)) >= 3`)
}

func TestAStaleJobIsMarkedThroughout(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	gateway := openGateway(t, apitest.Start(t).Client(auth.Founder))
	p.open(gateway.Link)
	p.see("#link", "live")
	p.goTo("#/job/1")
	p.see("#job-tiles", "Period")
	p.count("[data-stale]", 0)
	if err := gateway.Close(); err != nil {
		t.Fatal(err)
	}
	p.see("#job-head[data-stale]", "Job 1")
	p.count("#job .panel:not([data-stale])", 0)
}

func TestAThrowThatFailsSaysSo(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	site := apitest.Start(t)
	gateway := openGateway(t, &demo{SplayClient: site.Client(auth.Founder), site: site})
	p.open(gateway.Link)
	p.see("#lock", "Throw")
	if err := gateway.Close(); err != nil {
		t.Fatal(err)
	}
	p.see("#notice", "No connection")
	p.press("#lock", enter)
	p.see("#notice", "may not have been thrown")
}

func TestAControllerServesThePageToATokensHolder(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	site := apitest.Start(t)
	operator := site.Client(auth.Founder)
	viewer, err := operator.CreateToken(t.Context(), &pb.CreateTokenRequest{Role: "viewer", Name: "wall"})
	if err != nil {
		t.Fatal(err)
	}
	p.open("https://" + site.Addresses[site.Follower()-1])

	p.press("#token", "guess"+enter)
	p.see("#notice", "not a splay token")
	p.press("#token", viewer.GetSecret()+enter)
	p.see("#power", "cap 64 kW")

	if _, err := operator.RevokeToken(t.Context(), &pb.RevokeTokenRequest{Id: viewer.GetToken().GetId()}); err != nil {
		t.Fatal(err)
	}
	p.see("#notice", "revoked")
	p.count("#site", 0)
	p.await(`sessionStorage.length === 0`)
}

func TestAStallShowsAsBallast(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	site := apitest.StartScenario(t, twins, 1)
	cluster := &demo{SplayClient: site.Client(auth.Founder), site: site}
	p.open(openGateway(t, cluster).Link)
	p.see("#tiles", "Scattered")
	p.press("#stall", enter)
	p.await(`/Ballast\d\d\S* kW/.test(document.querySelector("#tiles").textContent)`)
	p.see("#tiles", "because many jobs have stalled")
	p.await(`document.querySelector("#power .trace.ballast").getBBox().height > 10`)
	if _, err := cluster.SetSwing(t.Context(), &pb.SetSwingRequest{Ballast: new(false), SecondLimitW: new(1.0)}); err != nil {
		t.Fatal(err)
	}
	p.see("#tiles", "an operator has turned it off")
	p.see(".tile.bad", "alerts at 1 W")
}

func TestTheTopOfThePageSaysWhatNeedsAnOperator(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	cluster := &edited{SplayClient: apitest.Start(t).Client(auth.Founder)}
	p.open(openGateway(t, cluster).Link)
	p.see(".tile.good:first-child", "of headroom")
	p.count("#attention .panel", 0)

	rating := &pb.Surge{Ratio: 1.25, Seconds: 10}
	for _, c := range []struct {
		edit           func(*pb.GetSiteResponse)
		selector, text string
	}{
		{func(s *pb.GetSiteResponse) { s.Telemetry.DrawW = 66_000 }, ".tile.bad:first-child", "Over its cap2 kW over"},
		{func(s *pb.GetSiteResponse) {
			s.Telemetry.DrawW, s.Telemetry.SurgeUsed, s.SurgeInForce = 66_000, 0.4, rating
		}, ".tile.warn:first-child", "In a rated surge"},
		{func(s *pb.GetSiteResponse) { s.Telemetry.SurgeUsed, s.SurgeInForce = 1.2, rating }, ".tile.bad", "120%of 1.25× for 10 s"},
		{func(s *pb.GetSiteResponse) {
			s.Telemetry.DrawW, s.Telemetry.SilentFloorsW = 40_000, 15_000
		}, ".tile.good:first-child", "9 kW of headroom: it draws 40 kW and up to 15 kW more on silent nodes"},
		{func(s *pb.GetSiteResponse) { s.CapW = 1000 }, ".tile.warn:first-child", "Coming down to its cap"},
		{func(s *pb.GetSiteResponse) { s.Telemetry.Bound = pb.Bound_BOUND_SWING_BUDGET }, "#tiles", "held down byThe swing budget"},
		{func(s *pb.GetSiteResponse) { s.Telemetry.StallSwingW = 90_000 }, "#attention", "splay swing ready on burns"},
		{func(s *pb.GetSiteResponse) { s.ForeignGpus = 8 }, "#attention", "8 GPUs held at the floor"},
		{func(s *pb.GetSiteResponse) { s.PowerHeld = true }, "#attention", "splay cap confirm"},
		{func(s *pb.GetSiteResponse) { s.QueueHeld = true }, "#attention", "splay release"},
	} {
		cluster.edit.Store(&c.edit)
		p.see(c.selector, c.text)
	}

	cluster.edit.Store(nil)
	_, err := cluster.Enrol(t.Context(), &pb.EnrolRequest{
		Name: "rack7-n3", Address: "rack7-n3:7601", Secret: strings.Repeat("s", 32), OutOfService: []uint32{2, 5},
		Hardware: &pb.Hardware{Gpus: 8, PeakW: 2000, FloorW: 600, IdleW: 300},
	})
	if err != nil {
		t.Fatal(err)
	}
	p.see("#attention", "rack7-n3: GPUs 2, 5")
	p.see("#tiles", "8 of 40 GPUs have none")
	p.see("#attention", "1 node is downrack7-n3") // it has no agent
	p.count("#attention li", 2)
}
