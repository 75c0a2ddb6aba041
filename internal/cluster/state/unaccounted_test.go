package state

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/curtail"
	"splay/internal/power/wire"
	"splay/internal/power/wiring"
)

// rackOf makes a rack for the rig's nodes.
func rackOf(name, nodes string, feeder site.FeederID, hard site.Watts) Rack {
	return Rack{Name: name, Nodes: nodes, Feeder: feeder, NodePeak: hardware.NodePeak(), Supply: wiring.Supply{Hard: hard}}
}

// rackedRig has n1 in rack a and n2 in rack b, and room for everything.
func rackedRig(t *testing.T) *rig {
	r := newRig(t, 2)
	r.ok(Command{SetCap: &SetCap{Watts: 100_000}})
	r.ok(rewiring(rackOf("a", "n1", 0, 20_000), rackOf("b", "n2", 1, 20_000)))
	return r
}

func rewiring(racks ...Rack) Command { return Command{SetWiring: &Wiring{Racks: racks}} }

// restoredWith restores with a wiring, which is the backup's if no racks are given.
func (r *rig) restoredWith(racks ...Rack) *rig {
	r.Helper()
	if racks == nil {
		racks = r.Wiring().Racks
	}
	return r.restoredUnder(&Wiring{Racks: racks})
}

func (r *rig) restoredUnder(w *Wiring) *rig {
	r.Helper()
	r = r.restored(r.now, 1)
	if refusal := r.RestoreWiring(r.now, w); refusal != nil {
		r.Fatal(refusal)
	}
	r.State = must(Decode(r.Encode()))
	return r
}

func (r *rig) confirmation(force bool) Command {
	return Command{ConfirmCap: &ConfirmCap{Watts: r.Book().Ordered(), Force: force}}
}

func TestNothingIsInForceWhileARestoreCannotAccountForAMachine(t *testing.T) {
	for name, restore := range map[string]func(*rig) *rig{
		"no wiring": func(r *rig) *rig { return r.restoredWith([]Rack{}...) },
		"a newer node": func(r *rig) *rig {
			return r.restoredWith(rackOf("a", "n1,n3", 0, 40_000), rackOf("b", "n2", 1, 20_000))
		},
		"a moved node": func(r *rig) *rig { return r.restoredWith(rackOf("a", "n1,n2", 0, 40_000)) },
	} {
		r := restore(rackedRig(t))
		r.checksIn(1, 2)
		whole, _ := r.CapsInForce()
		if slices.Max(append(r.LimitsInForce(), whole)) != 0 || r.Beneath(curtail.Scope{}).Surging != NoCap {
			t.Errorf("with %s, %v and %v are in force", name, whole, r.LimitsInForce())
		}
	}
	r := rackedRig(t).restoredWith()
	r.checksIn(1)
	early, _ := r.CapsInForce()
	r.checksIn(2)
	if late, _ := r.CapsInForce(); early != 0 || late != 100_000 {
		t.Errorf("%v is in force before the last node has reported, and %v after", early, late)
	}
}

func TestANodeThatABackupHasRevokedMayBeAtWork(t *testing.T) {
	r := rackedRig(t)
	r.ok(Command{RevokeNode: &RevokeNode{Node: 2}})
	job := r.ok(submission(8)).Job
	r = r.restoredWith()
	r.checksIn(1)
	r.confirms()
	r.ok(Command{ReleaseQueue: &ReleaseQueue{}})
	if reserved := r.Node(2).Reserved(); reserved != hardware.NodePeak() || !r.InDoubt(r.Job(job)) {
		t.Errorf("%v is reserved for it, and the backup's job waits: %v", reserved, r.InDoubt(r.Job(job)))
	}
}

func TestTheConfirmationComparesTheNodesWithTheWiring(t *testing.T) {
	moved := rackedRig(t).restoredWith(rackOf("a", "n1,n2", 0, 40_000))
	moved.refuses(moved.confirmation(false), Conflict, `"n2" is on feeder 1`)

	left := rackedRig(t).restoredWith(rackOf("a", "n1", 0, 20_000))
	left.refuses(left.confirmation(true), Conflict, `does not list node "n2"`)
	left.ok(Command{RemoveNode: &RemoveNode{Node: 2}})
	left.confirms()

	live := rackedRig(t).restoredWith()
	live.checksIn(2)
	live.refuses(rewiring(rackOf("a", "n1", 0, 20_000)), Conflict, `does not list node "n2"`)
}

func TestAStandInFollowsACorrectionOfItsRack(t *testing.T) {
	r := rackedRig(t).restoredWith(rackOf("a", "n1,n3", 0, 40_000), rackOf("b", "n2", 1, 40_000))
	r.ok(rewiring(rackOf("a", "n1", 0, 40_000), rackOf("b", "n2,n3", 1, 40_000)))
	r.confirms()
	if floors := r.Book().Feeders[1].Floors; floors != 2*hardware.NodePeak() {
		t.Errorf("%v is reserved on its feeder", floors)
	}
}

func TestTheReservedPeaksMustFitTheNamedLimits(t *testing.T) {
	for name, narrow := range map[string]Command{
		"hard figure": rewiring(rackOf("a", "n1", 0, 10_000), rackOf("b", "n2", 1, 20_000)),
		"lowered cap": {LowerLimits: []LimitCap{{Name: "a", Cause: ByOperator, Watts: 10_000}}},
	} {
		for _, reported := range []bool{false, true} {
			r := rackedRig(t)
			r.ok(narrow)
			r = r.restoredWith()
			if reported {
				r.checksIn(1)
			}
			r.confirms()
			if refusal := r.CrowdedMargins(); (refusal == nil) != reported {
				t.Errorf("under a %s, with the node reported %v: %v", name, reported, refusal)
			}
		}
	}
}

func TestARestoreDropsNoOrderOnARenamedLimit(t *testing.T) {
	lift := Command{LowerLimits: []LimitCap{{Name: "a", Cause: ByOperator}}}
	for name, c := range map[string]struct{ order, end Command }{
		"lowered":   {Command{LowerLimits: []LimitCap{{Name: "a", Cause: ByOperator, Watts: 9000}}}, lift},
		"down":      {Command{Sources: &Sources{Down: []string{"a"}}}, lift},
		"curtailed": {Command{Curtail: &Curtail{Scope: curtail.Scope{Limit: "a"}, Intervals: []Interval{{Watts: 9000}}}}, Command{EndCurtailment: &EndCurtailment{ID: 1, Operator: true}}},
	} {
		t.Run(name, func(t *testing.T) {
			under := func(name string) *Wiring {
				w := &Wiring{Racks: []Rack{rackOf("r1", "n1", 0, 0), rackOf("b", "n2", 1, 20_000)}, Limits: []wiring.Limit{{Name: name, Supply: wiring.Supply{Hard: 20_000}}}}
				w.Racks[0].Supply.Cords = []wiring.Cord{{To: name}}
				return w
			}
			backup := rackedRig(t)
			backup.ok(Command{SetWiring: under("a")})
			backup.ok(c.order)
			backup.restoredUnder(under("a")).refuses(Command{SetWiring: under("new")}, Conflict, `limit "a"`)

			ended := backup.restoredUnder(under("new"))
			ended.refuses(ended.confirmation(true), Conflict, `"a"`)
			ended.ok(c.end)
			ended.confirms()

			corrected := backup.restoredUnder(under("new"))
			corrected.ok(Command{SetWiring: under("a")})
			corrected.confirms()
			if got, want := corrected.Division(), backup.Division(); !slices.Equal(got.Lowered, want.Lowered) || !slices.Equal(got.Down, want.Down) {
				t.Errorf("%v is lowered and %v down", got.Lowered, got.Down)
			}
		})
	}
}

func TestABackupFromUnderTheFloorsIsRestored(t *testing.T) {
	r := rackedRig(t)
	r.ok(Command{SetCap: &SetCap{Watts: 5000, Sheds: true}})
	if r = r.restoredWith(rackOf("a", "n1,spare", 0, 40_000), rackOf("b", "n2", 1, 20_000)); r.NodeByName("spare") == nil {
		t.Error("the spare is not listed")
	}
}

func TestARestoreShedsNoJobOnItsBackupsWord(t *testing.T) {
	r := rackedRig(t)
	preemptible := submission(8)
	preemptible.Submit.Spec.Preemptible = true
	job := r.ok(preemptible).Job
	r.start(job, 1)
	r.ok(Command{Curb: &Curb{Sheds: []Shed{{Job: job, Attempt: 1, Shedding: Shedding{At: r.now.Add(time.Hour), KillAt: r.now.Add(2 * time.Hour), For: 1}}}}})
	r = r.restoredWith()
	if task := r.Node(1).Assignment.Tasks[0]; task.ShedAt != 0 || task.KillAt != 0 || r.Job(job).Shedding.At != 0 {
		t.Errorf("its node is told %+v", task)
	}
}

func TestARestoreOpensNoBarrier(t *testing.T) {
	for name, evidence := range map[string]func(*rig){
		"the other rank is ready":  func(r *rig) { r.claims(2) },
		"the other rank has begun": func(r *rig) { r.ok(Command{Progress: &Progress{Node: 2, Job: 1, Attempt: 1, Held: 1}}) },
		"the other rank is done":   func(r *rig) { r.end(1, 2, wire.TaskDone, 0) },
	} {
		r := timedGang(t)
		r = r.restored(r.now, 1)
		if first, again := r.claims(1), r.claims(1); first || again {
			t.Fatal("one rank may begin alone")
		}
		if evidence(r); !r.claims(1) {
			t.Errorf("it still waits, though %s", name)
		}
	}
}

func TestOnlyARaiseBeyondAllPeaksBindsNoNode(t *testing.T) {
	r := rackedRig(t).restoredWith() // its peaks come to 32 kW
	for _, step := range []struct {
		watts site.Watts
		want  bool
	}{{90_000, false}, {20_000, false}, {31_000, false}, {32_000, true}} {
		if r.ok(Command{SetCap: &SetCap{Watts: step.watts}}); r.LastCapBindsNone() != step.want {
			t.Errorf("a cap of %v binds none: %v", step.watts, !step.want)
		}
	}
}
