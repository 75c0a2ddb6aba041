package admit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// rackedRig returns a site of NVLink racks, four to a leaf, whose nodes have 4 accelerators, 16 processors and 64 GiB.
// The nodes enrol a rack apart, so their ids say nothing of the topology.
func rackedRig(t testing.TB, racks, nodes, feeders int) *rig {
	r := newRig(t, 1, 1, 1)
	r.apply(state.Command{RemoveNode: &state.RemoveNode{Node: 1}})
	r.setCap(site.Watts(racks * nodes * 4 * 2000))
	r.shape = state.Even
	var wiring state.Wiring
	for i := range racks {
		wiring.Racks = append(wiring.Racks, state.Rack{
			Name: fmt.Sprint(i), Nodes: fmt.Sprintf("r%dn[1-%d]", i, nodes), NodePeak: 8000,
			Feeder: site.FeederID(i * feeders / racks), NVLink: fmt.Sprint(i), Leaf: fmt.Sprint(i / 4),
		})
	}
	r.apply(state.Command{SetWiring: &wiring})
	for n := range nodes {
		for i, rack := range wiring.Racks {
			r.SetAlive(r.apply(state.Command{Enrol: &state.NodeSpec{
				Name: fmt.Sprintf("r%dn%d", i, n+1), Feeder: rack.Feeder, Model: "gb200",
				Hardware:  site.Hardware{Accelerators: 4, Peak: 2000, Floor: 600},
				Resources: state.Resources{MilliCPUs: 16_000, MemoryBytes: 64 * gib},
			}}).Node, true)
		}
	}
	return r
}

// occupy starts a job of one accelerator on each of some nodes.
func (r *rig) occupy(length time.Duration, preemptible bool, nodes ...string) (jobs []site.JobID) {
	for _, node := range nodes {
		jobs = append(jobs, r.add(state.Spec{User: "resident", Accelerators: 1, NodeList: node, Preemptible: preemptible}, length))
	}
	r.tick()
	return jobs
}

// domains returns a job's domains at a tier in order of rank, with each run of ranks as one.
func (r *rig) domains(id site.JobID, tier state.Tier) (names []string) {
	for _, piece := range r.state.Job(id).Placement {
		names = append(names, r.state.Position(r.state.Node(piece.Node))[tier])
	}
	return slices.Compact(names)
}

func TestJobsTakeTheFewestRacksAndLeavesWithTheirRanksInOrder(t *testing.T) {
	for _, shape := range []state.Shape{state.Even, state.Split} {
		r := rackedRig(t, 16, 18, 4)
		r.shape = shape
		// The first three fill one rack between them, or the last would not fit.
		for _, c := range []struct{ size, racks, leaves int }{{16, 1, 1}, {4, 1, 1}, {52, 1, 1}, {288, 4, 1}, {216, 3, 1}, {576, 8, 2}} {
			job := r.submit("u", 0, c.size, 0)
			r.await(job, time.Second, nil)
			if racks, leaves := r.domains(job, state.NVLink), r.domains(job, state.Leaf); len(racks) != c.racks || len(leaves) != c.leaves {
				t.Errorf("shape %d: the ranks of a job of %d run through the racks %v and the leaves %v", shape, c.size, racks, leaves)
			}
		}
	}
}

func TestAJobOfSeveralLeavesTakesThemFromEachFeederInTurn(t *testing.T) {
	r := rackedRig(t, 16, 2, 2)
	job := r.submit("u", 0, 64, 0)
	r.await(job, time.Second, nil)
	if used := r.state.Feeders()[0].Used; used != 32 || len(r.domains(job, state.Leaf)) != 2 {
		t.Errorf("it has %d accelerators on the first feeder, and the leaves %v", used, r.domains(job, state.Leaf))
	}
}

func TestSmallFeedersAreTakenForRacks(t *testing.T) {
	r := newRig(t, 54, 4, 3)
	r.shape = state.Even
	for _, size := range []int{16, 32, 72} {
		job := r.submit("u", 0, size, 0)
		r.await(job, time.Second, nil)
		pieces := r.state.Job(job).Placement
		if slices.ContainsFunc(pieces, func(p state.Piece) bool { return r.state.Node(p.Node).Feeder != r.state.Node(pieces[0].Node).Feeder }) {
			t.Errorf("a job of %d is on %v", size, pieces)
		}
	}
}

func TestARackWithWattsToSpareBeatsATighterOne(t *testing.T) {
	for feederCap, want := range map[site.Watts]string{32_000: "0", 20_000: "1"} {
		r := rackedRig(t, 2, 4, 2)
		r.apply(state.Command{SetCap: &state.SetCap{Watts: feederCap, Feeder: new(site.FeederID)}})
		r.occupy(0, false, "r0n1")
		job := r.submit("u", 0, 8, 0)
		r.await(job, time.Second, nil)
		if got := r.domains(job, state.NVLink); !slices.Equal(got, []string{want}) {
			t.Errorf("with %v for rack 0, the job is in %v", feederCap, got)
		}
	}
}

func TestAJobWaitsForOneRackOnlyForAWhileUnlessItRequiresOne(t *testing.T) {
	for name, c := range map[string]struct {
		residents   time.Duration
		busy        bool
		within      state.Tier
		least, most time.Duration
		racks       int
	}{
		"a rack comes free":  {time.Minute, false, state.NoTier, 59 * time.Second, 61 * time.Second, 1},
		"no job ends":        {0, false, state.NoTier, packLull, packLull + 2*time.Second, 2},
		"only others end":    {0, true, state.NoTier, packPatience, packPatience + time.Minute, 2},
		"it requires a rack": {2 * time.Hour, false, state.NVLink, 2*time.Hour - time.Second, 2 * time.Hour, 1},
	} {
		t.Run(name, func(t *testing.T) {
			r := rackedRig(t, 2, 4, 1)
			r.occupy(c.residents, false, "r0n1", "r0n1", "r1n1", "r1n1")
			job := r.add(state.Spec{Accelerators: 16, Within: c.within}, 0)
			r.tick()
			r.waits(job, "topology: it needs 4 accelerators on each of 4 nodes in one NVLink domain")
			waited := r.await(job, c.most, func() {
				if c.busy && r.now%site.Time(time.Minute) == 0 {
					r.submit("other", 0, 1, 10*time.Second)
				}
			})
			if racks := r.domains(job, state.NVLink); waited < c.least || len(racks) != c.racks {
				t.Errorf("it started after %v in the racks %v", waited, racks)
			}
		})
	}
}

func TestAnUrgentJobPreemptsOnlyWhatItsDemandsNeed(t *testing.T) {
	for name, c := range map[string]struct {
		spec    state.Spec
		victims []bool
	}{
		"one rack":     {state.Spec{Accelerators: 16, Within: state.NVLink}, []bool{false, true, true}},
		"a named node": {state.Spec{Accelerators: 4, NodeList: "r1n1"}, []bool{false, true, false}},
		"memory":       {state.Spec{NodeList: "r0n2", MemoryBytes: 64 * gib, Reserves: true}, []bool{true, false, false}},
		"no one rack":  {state.Spec{Accelerators: 12, Exclude: "r0n4 r1n[2-4]"}, []bool{true, true, false}},
	} {
		t.Run(name, func(t *testing.T) {
			r := rackedRig(t, 2, 4, 1)
			r.occupy(0, false, "r0n1")
			others := []site.JobID{r.add(state.Spec{Accelerators: 1, NodeList: "r0n2", MemoryBytes: gib, Reserves: true, Preemptible: true}, 0)}
			others = append(others, r.occupy(0, true, "r1n1", "r1n2")...)
			c.spec.Priority = 1
			r.await(r.add(c.spec, 0), state.DefaultGrace+2*time.Second, nil)
			for i, id := range others {
				if stopped := r.state.Job(id).Preemptions > 0; stopped != c.victims[i] {
					t.Errorf("the job on %s was preempted: %v", r.state.Job(id).NodeList, stopped)
				}
			}
		})
	}
}

func TestAJobThatWaitsForOneNodeHoldsUpNoOther(t *testing.T) {
	r := rackedRig(t, 2, 4, 1)
	r.add(state.Spec{Accelerators: 1, NodeList: "r0n1", TimeLimit: 20 * time.Hour}, 0)
	victim := r.occupy(0, true, "r0n2")[0]
	pinned := r.add(state.Spec{User: "pinned", Priority: 2, Accelerators: 4, NodeList: "r0n1"}, 0)
	r.await(r.add(state.Spec{Priority: 1, Accelerators: 28}, time.Second), state.DefaultGrace+3*time.Second, nil)
	r.apply(state.Command{Cancel: &state.Cancel{Job: victim}})

	r.limits = true
	stream := func() { r.topUp(20, "small", of(1), time.Minute) }
	if used := r.run(5*time.Minute, stream); used < 0.9 {
		t.Errorf("%.0f%% of the site was in use", 100*used)
	}
	gang := r.add(state.Spec{User: "gang", Accelerators: 16, Within: state.NVLink}, 0)
	explained := false
	r.await(gang, 15*time.Minute, func() {
		stream()
		explained = explained || strings.Contains(r.why(gang), "it needs 4 accelerators on each of 4 nodes in one NVLink domain")
	})
	if !explained {
		t.Error("the gang's reason never said what it lacked")
	}
	r.waits(pinned, "nodes: it needs 4 accelerators on one node, and waits for busy nodes of its nodelist, such as r0n1")
}

func TestAGangStartsBehindAJobThatNeverFits(t *testing.T) {
	r, _ := halfHeld(t, state.Even, 0)
	stream := func() { r.topUp(20, "small", of(1), time.Minute) }
	r.run(3*firstPatience, stream)
	r.await(r.submit("gang", 0, 24, 0), 5*time.Minute, stream)
}

func TestARepeatedSubmissionIsTheSameJobOnceItsLimitsAreRequests(t *testing.T) {
	r := newRig(t, 1, 8, 1)
	before := state.Submit{Key: "k", Spec: state.Spec{User: "u", Accelerators: 1, Shape: state.Even, MilliCPUs: 1000}}
	after := before
	after.Spec.Reserves = true
	first, second := r.apply(state.Command{Submit: &before}), r.apply(state.Command{Submit: &after})
	if second.Job != first.Job || !second.Duplicate {
		t.Errorf("it was job %d, and is now %+v", first.Job, second)
	}
}

func TestOnlyTheEmptiestNodesAreKeptUntilTheyProveAWrongGuess(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	r.shape = state.Even
	r.occupy(0, false, "n0")
	for _, node := range []string{"n1", "n2", "n3"} {
		r.occupy(time.Minute, false, node, node)
	}
	gang := r.submit("gang", 0, 8, 0)
	stream := func() { r.topUp(30, "small", of(1), time.Minute) }
	r.run(10*time.Second, stream)
	if kept, idle := r.state.Node(1).Free().Count(), 32-r.state.Total().Used; kept != 7 || idle != 7 {
		t.Errorf("%d accelerators are idle, %d of them on the emptiest node", idle, kept)
	}
	r.await(gang, 5*time.Minute, stream)
}

func TestNodesAndJobsOfTheLastReleaseAreNotHeldToRequests(t *testing.T) {
	r := newRig(t, 1, 8, 1)
	r.shape = state.Even
	modern := state.Spec{Accelerators: 1, MilliCPUs: 12_000, Reserves: true}
	r.await(r.add(modern, time.Minute), time.Second, nil)
	r.await(r.add(modern, time.Minute), time.Second, nil)
	none := state.Spec{Shape: state.Even, Reserves: true}
	if refusal := r.state.NeverFits(none.Demand()); refusal == nil || !strings.Contains(refusal.Reason, "reports") {
		t.Errorf("a job with no accelerator gets %v", refusal)
	}

	upgraded := r.state.Node(1).NodeSpec
	upgraded.Resources = state.Resources{MilliCPUs: 16_000, MemoryBytes: gib}
	r.apply(state.Command{Enrol: &upgraded})
	r.await(r.add(state.Spec{Accelerators: 1, MilliCPUs: 4000_000, MemoryBytes: 900 << 40}, 0), time.Second, nil)
	third := r.add(modern, 0)
	r.tick()
	r.waits(third, "resources: it needs 1 accelerators with 12 processors on one node")
	if waited := r.await(third, time.Minute, nil); waited < 58*time.Second {
		t.Errorf("it started after %v on processors that two others hold", waited)
	}
}

// largestSite returns 126,000 nodes in 7,000 racks.
func largestSite(b *testing.B) *rig { return rackedRig(b, 7000, 18, 64) }

var benchDemands = []struct {
	name string
	edit func(*state.Spec)
}{
	{"packed", func(*state.Spec) {}},
	{"requests", func(s *state.Spec) {
		each := int64(min(s.Accelerators, 4))
		s.MilliCPUs, s.MemoryBytes, s.Reserves = 4000*each, each*(8*gib+int64(len(s.User))<<20), true
	}},
	{"segments", func(s *state.Spec) { s.Within, s.Segment = state.NVLink, min(max(s.Accelerators/4, 1), 16) }},
}

// BenchmarkTurnoverOnRacks is one job's submission, placement and end, with 100,000 queued.
func BenchmarkTurnoverOnRacks(b *testing.B) {
	for _, demand := range benchDemands {
		b.Run(demand.name, func(b *testing.B) {
			r := largestSite(b)
			fill := func() {
				for r.state.Count(state.Queued) < 100_000 {
					spec := state.Spec{User: fmt.Sprint(r.random.IntN(1 + r.random.IntN(1000))), Accelerators: 1 << r.random.IntN(1+r.random.IntN(8))}
					demand.edit(&spec)
					r.add(spec, r.about(time.Minute))
				}
			}
			r.run(time.Minute, fill)
			wanted := len(r.lengths)
			for b.Loop() {
				for wanted++; len(r.lengths) < wanted; {
					r.run(step, fill)
				}
			}
		})
	}
}

// BenchmarkLongLists is BenchmarkTurnoverOnRacks on a smaller site, for jobs that each name 504 nodes.
func BenchmarkLongLists(b *testing.B) {
	const half = "r[0-27]n[1-18]"
	for name, spec := range map[string]state.Spec{"nodelist": {Accelerators: 4, NodeList: half}, "exclude": {Accelerators: 4, Exclude: half}} {
		b.Run(name, func(b *testing.B) {
			r := rackedRig(b, 56, 18, 4)
			for b.Loop() {
				r.add(spec, 30*time.Second)
				r.tick()
			}
		})
	}
}

// BenchmarkGiant is one plan that places a job of 131,072 accelerators, or that keeps room for it on a busy site.
func BenchmarkGiant(b *testing.B) {
	for _, demand := range benchDemands {
		for _, others := range []int{0, 100_000} {
			b.Run(fmt.Sprint(demand.name, "/beside", others), func(b *testing.B) {
				r := largestSite(b)
				for range others {
					r.submit("others", 0, 3, 0)
				}
				r.tick()
				spec := state.Spec{Accelerators: 131_072}
				demand.edit(&spec)
				r.add(spec, 0)
				r.submit("others", 0, 131_072, 0)
				r.now = r.now.Add(awaitLikeFor)
				for b.Loop() {
					r.Wake()
					r.front.looked = 0
					if started := len(r.Plan(r.now, r.ramp).Starts) > 0; started != (others == 0) {
						b.Fatalf("it started: %v", started)
					}
				}
			})
		}
	}
}
