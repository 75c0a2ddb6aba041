package genesis

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// describe returns a site with count jobs of size for each pair of sizes.
func describe(nodes, width, feeders int, sizes ...int) Site {
	g := Site{At: 1e18, Cap: site.Watts(nodes * width * 1500)}
	for i := range nodes {
		g.Nodes = append(g.Nodes, state.NodeSpec{
			Name: fmt.Sprint("n", i), Feeder: site.FeederID(i * feeders / nodes),
			Hardware: site.Hardware{Accelerators: width, Peak: 2000, Floor: 600, Idle: 300},
		})
	}
	for pair := range slices.Chunk(sizes, 2) {
		g.Jobs = append(g.Jobs, slices.Repeat([]state.Spec{{User: "u", Accelerators: pair[1]}}, pair[0])...)
	}
	return g
}

func TestFullSitesArePackedTightlyAndEvenly(t *testing.T) {
	for name, g := range map[string]Site{
		"mixed":    describe(2000, 20, 8, 500, 4, 1000, 8, 1125, 16, 375, 32),
		"giants":   describe(2000, 20, 8, 600, 2, 800, 4, 830, 8, 490, 16, 176, 32, 70, 64, 24, 128, 7, 256, 3, 2048),
		"small":    describe(24, 8, 2, 16, 2, 24, 4, 8, 8),
		"awkward":  describe(700, 8, 7, 400, 3, 400, 5, 200, 7, 40, 25),
		"halffull": describe(2000, 20, 8, 250, 4, 500, 8, 560, 16, 184, 32),
	} {
		t.Run(name, func(t *testing.T) {
			s, err := Build(g)
			if err != nil {
				t.Fatal(err)
			}
			if s.Count(state.Running) != len(g.Jobs) {
				t.Fatalf("%d of %d jobs run", s.Count(state.Running), len(g.Jobs))
			}
			spread := s.Spread()
			if 4*spread.Nodes > 5*spread.Fewest {
				t.Errorf("jobs take %d nodes, and could have taken %d", spread.Nodes, spread.Fewest)
			}
			mean := s.Total().Used / len(s.Feeders())
			for id, f := range s.Feeders() {
				if max(f.Used-mean, mean-f.Used) > 32 {
					t.Errorf("feeder %d has %d accelerators in use, and the mean is %d", id, f.Used, mean)
				}
			}
			split := 0
			for job := range s.Jobs(state.Running) {
				on := map[site.FeederID]int{}
				for _, piece := range job.Placement {
					on[s.Node(piece.Node).Feeder] += piece.Slots.Count()
				}
				if job.Accelerators < 256 && len(on) > 1 {
					split++
				}
				if job.Accelerators == 2048 && (len(on) != 8 || on[0] < 236 || on[0] > 276) {
					t.Errorf("job %d is not striped evenly: %v", job.ID, on)
				}
			}
			// The last jobs onto an exactly full site must take each feeder's leftovers.
			if split > len(s.Feeders())/2 {
				t.Errorf("%d small jobs span feeders", split)
			}
			t.Logf("%.3f times the fewest nodes", float64(spread.Nodes)/float64(spread.Fewest))
		})
	}
}

func TestJobsRunAtTheFoundingWhateverTheWatts(t *testing.T) {
	g := describe(4, 8, 2, 4, 8)
	g.Cap, g.FeederCap = 32*700, 16*700
	s, err := Build(g)
	if err != nil {
		t.Fatal(err)
	}
	if book := s.Book(); s.Count(state.Running) != 4 || book.InForce != g.Cap || book.Feeders[1].InForce != g.FeederCap {
		t.Errorf("%d jobs run under %+v", s.Count(state.Running), book)
	}
}

func TestImpossibleSitesAreRefused(t *testing.T) {
	tooMany, lowCap := describe(2, 8, 1, 3, 8), describe(2, 8, 1)
	lowCap.Cap = 9000
	for want, g := range map[string]Site{"16 accelerators": tooMany, "floors": lowCap} {
		if _, err := Build(g); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error about %s", err, want)
		}
	}
}

func TestRestoreReusesNoID(t *testing.T) {
	old, err := Build(describe(2, 8, 1, 1, 8))
	if err != nil {
		t.Fatal(err)
	}
	backup := old.Encode()
	submit := &state.Command{Submit: &state.Submit{Spec: state.Spec{User: "u", Accelerators: 1}}}
	lost, _ := old.Apply(submit)
	restored, err := Restore(backup, 0, 0, 0)
	if err != nil {
		t.Fatal(err)
	}
	if fresh, _ := restored.Apply(submit); fresh.Job <= lost.Job || restored.Job(1).State != state.Running {
		t.Errorf("job %d follows the lost job %d, and job 1 is %v", fresh.Job, lost.Job, restored.Job(1).State)
	}
	if restored.Node(1).Assignment.Version <= old.Node(1).Assignment.Version {
		t.Error("a node would not take the restored assignment")
	}
}

func TestABackupIsRestoredOnlyWithItsOwnKey(t *testing.T) {
	backup := must(Build(describe(2, 8, 1))).Backup(1)
	if _, err := Restore(backup, 1e18, 2, 0); err == nil || !strings.Contains(err.Error(), "key") {
		t.Errorf("with another key: %v", err)
	}
	if id := state.KeyIDOf(must(Restore(backup, 1e18, 1, 0)).Encode()); id != 1 {
		t.Errorf("the restored state names the key %d", id)
	}
}

func TestTwoFoundingsWithOneKeyShareNoNodeCredential(t *testing.T) {
	enrol := func(at site.Time) state.Result {
		result, _ := must(Found(Site{At: at, Cap: 1e5}, 1)).Apply(&state.Command{Enrol: &describe(1, 8, 1).Nodes[0]})
		return result
	}
	// A credential is derived from the key, the node's number and its era.
	if first, second := enrol(1e18), enrol(1e18+1e9); first.Node != 1 || first.Era == 0 || first.Era == second.Era {
		t.Errorf("the first nodes are %+v and %+v", first, second)
	}
}

// The backup is of `splay up` at that release, after an operator's and a user's commands.
func TestABackupOfTheFirstReleaseIsRestoredWhole(t *testing.T) {
	backup, err := os.ReadFile("testdata/v0.1.0.backup")
	if err != nil {
		t.Fatal(err)
	}
	s, err := Restore(backup, 1e18, 7, 0)
	if err != nil {
		t.Fatal(err)
	}
	revoked := map[string]bool{}
	for token := range s.Tokens("") {
		revoked[token.Name] = token.Revoked
	}
	keyed, failed := s.Job(43), s.Job(44)
	again, _ := s.Apply(&state.Command{Submit: &state.Submit{Spec: keyed.Spec, Key: "k1"}})
	for what, pair := range map[string][2]any{
		"running jobs":     {s.Count(state.Running), 42},
		"a cancelled job":  {s.Job(2).State, state.Cancelled},
		"a failed job":     {fmt.Sprint(failed.State, failed.ExitCode, failed.AttemptNumber), "failed 3 2"},
		"a job's spec":     {fmt.Sprintf("%q %v %v", keyed.Command, keyed.Env, keyed.Labels), `["sh" "-c" "echo hi"] map[A:b] map[x:y]`},
		"a time limit":     {s.Job(45).TimeLimit, 2 * time.Hour},
		"a repeated key":   {again, state.Result{Job: 43, Duplicate: true}},
		"nodes":            {s.Total().Nodes, 16},
		"a drained node":   {s.NodeByName("node-3").Reason, "test"},
		"tokens":           {fmt.Sprint(revoked), "map[ada:false bob:true]"},
		"caps and changes": {fmt.Sprint(s.Book().Cap, s.Book().Feeders[0].Cap, len(s.CapChanges())), "150 kW 90 kW 3"},
	} {
		if pair[0] != pair[1] {
			t.Errorf("%s: got %v, want %v", what, pair[0], pair[1])
		}
	}
}

func BenchmarkBuild50000Nodes(b *testing.B) {
	g := describe(50_000, 8, 64, 5000, 4, 10_000, 8, 11_250, 16, 3750, 32)
	for b.Loop() {
		if _, err := Build(g); err != nil {
			b.Fatal(err)
		}
	}
}

func TestADemonstrationsJobsBeginAtTheFounding(t *testing.T) {
	g := describe(2, 8, 1, 3, 4)
	g.Demo = true
	s := must(Build(g))
	for id := range site.JobID(3) {
		if job := s.Job(id + 1); job.Submitted != g.At || job.RunningFrom() != g.At || job.Since() != g.At {
			t.Errorf("founded at %d, the site has %+v", g.At, job)
		}
	}
}
