package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/base/wiring"
	"splay/internal/base/wiringfile"
	"splay/internal/power/lease"
)

// wiredFile is for a rig of 4 nodes, each with a floor of 4.8 kW and a peak of 16 kW. The odd ones are on feeder 0.
const wiredFile = `
hard: 50kW
limits:
- name: feed
  hard: 47kW
  limits:
  - name: row0
    feeder: 0
    hard: 30kW
    limits:
    - {name: a, hard: 13kW, surge: 1.25x10s, nodes: "n[1,3,5]"}
    - {name: b, hard: 40kW, nodes: n7}
  - {name: row1, feeder: 1, hard: 30kW, nodes: n2}
`

// rewired returns the order of wiredFile, with some of its text replaced.
func rewired(replaced ...string) Command {
	return Command{SetWiring: &SetWiring{Tree: *must(wiringfile.Read([]byte(strings.NewReplacer(replaced...).Replace(wiredFile)))).Tree}}
}

func limitOrder(name string, watts site.Watts) Command {
	return Command{SetCap: &SetCap{Limit: name, Watts: watts}}
}

// recount takes a feeder through a recount.
func (r *rig) recount(id site.FeederID, share site.Watts) {
	epoch := r.Book().Feeders[id].Epoch + 1
	r.ok(Command{Recounts: []lease.Change{
		{Step: lease.Open, Feeder: id, Epoch: epoch, Share: share}, {Step: lease.Close, Feeder: id, Epoch: epoch}, {Step: lease.Done, Feeder: id, Epoch: epoch},
	}})
}

func (r *rig) wantInForce(name string, watts site.Watts) {
	r.Helper()
	if got := r.LimitInForce(r.Wiring().Named(name)); got != watts {
		r.Errorf("%s has %v in force, want %v", name, got, watts)
	}
}

func TestNoOrderRaisesACapOverItsHardLimit(t *testing.T) {
	r, rating := newRig(t, 4), site.Surge{Ratio: 1.5, Duration: time.Second}
	r.refuses(rewired("50kW", "47kW"), Conflict, "the site's cap of 48 kW is over its hard limit of 47 kW")
	r.ok(rewired())
	r.refuses(Command{SetCap: &SetCap{Watts: 50_001}}, NeverFits, "over its hard limit of 50 kW")
	r.refuses(Command{SetCap: &SetCap{Watts: 40_000, Surge: rating}}, NeverFits, "would carry the draw over its hard limit")
	r.ok(Command{SetCap: &SetCap{Watts: 30_000, Surge: rating}})
	r.refuses(Command{SetCap: &SetCap{Watts: 30_001, Feeder: new(site.FeederID(1))}}, NeverFits, "row1's cap")
	r.refuses(limitOrder("a", 13_001), NeverFits, "over its hard limit of 13 kW")
	r.refuses(Command{SetCap: &SetCap{Limit: "a", Watts: 12_000, Surge: rating}}, NeverFits, "over the one in the wiring")
	r.refuses(limitOrder("c", 1), NotFound, `no limit named "c"`)

	a := r.Wiring().Named("a")
	r.ok(limitOrder("a", 12_000))
	for _, hard := range []site.Watts{14_000, 11_000} {
		if r.ok(rewired("13kW", fmt.Sprint(int(hard)))); r.LimitCap(a) != min(hard, 12_000) || r.LimitSurge(a).Rated() {
			t.Errorf("under a hard limit of %v, the cap is %v, rated %v", hard, r.LimitCap(a), r.LimitSurge(a))
		}
	}
	if r.ok(rewired()); r.ok(limitOrder("a", 0)).Duplicate || r.LimitCap(a) != 13_000 || !r.LimitSurge(a).Rated() {
		t.Errorf("with no order the cap is %v, rated %v", r.LimitCap(a), r.LimitSurge(a))
	}
}

func TestNoLimitFallsUnderItsFloors(t *testing.T) {
	r := newRig(t, 4)
	r.refuses(rewired("13kW", "9599"), NeverFits, `limit "a": the cap would be below the nodes' floors: 9.599 kW is under 9.6 kW`)
	r.refuses(rewired("n[1,3,5]", "n[1,3,4]"), NeverFits, "1 of them are enrolled on another feeder")
	r.ok(rewired())
	r.refuses(limitOrder("a", 9599), NeverFits, "under 9.6 kW")
	r.refuses(limitOrder("feed", 19_199), NeverFits, "under 19.2 kW") // n4 is not listed, and counts beneath its feeder
	before := r.Encode()
	r.refuses(Command{Enrol: &NodeSpec{Name: "n5", Hardware: hardware}}, NeverFits, `limit "a"`)
	if !bytes.Equal(before, r.Encode()) || r.Unnamed() != 1 {
		t.Errorf("a refusal changed the state, or %d nodes are not listed", r.Unnamed())
	}
}

func TestANodeGoesIntoTheShadowOnlyIfItsRackCanCarryItsPeak(t *testing.T) {
	r, shadow := newRig(t, 4), NodeSpec{Name: "n1", Hardware: hardware, Mode: site.Shadow}
	shadow.Hardware.Floor = hardware.Peak
	r.ok(rewired())
	r.recount(0, 5000)
	before := r.Encode()
	if r.refuses(Command{Enrol: &shadow}, NeverFits, `limit "a"`); !bytes.Equal(before, r.Encode()) {
		t.Error("a refusal changed the state")
	}
	r.ok(rewired("13kW", "21kW"))
	r.recount(0, 5000)
	if r.ok(Command{Enrol: &shadow}); r.Covered(r.Node(1)) || r.Allowances(r.Node(1))[0].Watts != 200 {
		t.Errorf("it is covered before a recount, or has %v", r.Allowances(r.Node(1)))
	}
	if r.recount(0, 5000); !r.Covered(r.Node(1)) {
		t.Error("it is never covered")
	}
}

func TestALowerLimitIsInForceOnlyAfterItsRecounts(t *testing.T) {
	r := newRig(t, 4)
	r.recount(0, 14_400)
	r.recount(1, 14_400)
	r.ok(rewired())
	r.wantInForce("row0", 30_000)
	r.wantInForce("feed", 0)
	r.wantInForce("a", 0)
	r.recount(0, 13_400)
	r.wantInForce("feed", 47_000)
	r.wantInForce("a", 13_000)
	if r.recount(1, 14_401); r.Book().Feeders[1].Share != 14_400 {
		t.Error("a share rose beyond the feed's limit")
	}

	r.ok(limitOrder("a", 10_000))
	r.ok(limitOrder("a", 11_000))
	r.wantInForce("a", 13_000)
	r.recount(0, 13_400)
	r.wantInForce("a", 11_000)
	r.ok(limitOrder("a", 0))
	r.wantInForce("a", 13_000)
}

func TestARepeatedWiringDoesNotUndoALaterOne(t *testing.T) {
	r, first := newRig(t, 4), rewired()
	first.SetWiring.Key = "k"
	r.ok(first)
	r.ok(rewired("13kW", "12kW"))
	if !r.ok(first).Duplicate || r.LimitCap(r.Wiring().Named("a")) != 12_000 {
		t.Error("it did")
	}
	r.refuses(Command{SetCap: &SetCap{Watts: 48_000, Key: "k"}}, Conflict, "already names")
}

func TestAHardLimitDoesNotRiseWhileItsOldRatingIsInUse(t *testing.T) {
	r, rating := newRig(t, 4), site.Surge{Ratio: 1.25, Duration: 10 * time.Second}
	r.ok(Command{SetCap: &SetCap{Watts: 48_000, Surge: rating}})
	alone := func(figures string) Command {
		return rewired(wiredFile, "limits: [{name: a, nodes: 'n1,n3', "+figures+"}]")
	}
	r.ok(alone("hard: 13kW, surge: 1.25x10s"))
	if r.recount(0, 0); r.Book().Feeders[0].Rating != (lease.Rating{Surge: rating, Steps: 64 * 13_000 / 9600}) {
		t.Errorf("the feeder's rating is %+v", r.Book().Feeders[0].Rating)
	}
	r.refuses(alone("hard: 15kW"), Conflict, "lower the rating first")
	r.ok(alone("hard: 13kW"))
	r.recount(0, 0)
	r.ok(alone("hard: 15kW"))
}

func TestARackTakesNoJobThatItCannotPower(t *testing.T) {
	r := newRig(t, 4)
	r.ok(rewired()) // Rack a has 3.4 kW above its floors, and a node needs 3.2 kW.
	r.refuses(submission(25), NeverFits, "the caps can power 24")
	both, one, other := r.ok(submission(16)).Job, r.ok(submission(8)).Job, r.ok(submission(8)).Job
	r.start(both, 1, 3)
	r.start(one, 1)
	r.start(other, 3)
	r.want(both, Queued, "")
	r.want(one, Running, "")
	r.want(other, Queued, "")
}

func TestRandomWiringsKeepTheStateSoundAndReplay(t *testing.T) {
	for seed := range uint64(10) {
		random, r := rand.New(rand.NewPCG(seed, 1)), newRig(t, 4)
		var replica *State
		for step := range 600 {
			c := randomCommand(random, r.State)
			switch random.IntN(12) {
			case 0:
				c = rewired("hard: 50kW", "", "47kW", "150kW", "30kW", "80kW", "13kW", fmt.Sprint(10+random.IntN(60), "kW"), "n7", fmt.Sprint("n", 6+random.IntN(9)))
			case 1:
				c = limitOrder([]string{"feed", "row0", "a", "b"}[random.IntN(4)], site.Watts(random.IntN(5)*10_000))
			case 2, 3:
				r.recount(site.FeederID(random.IntN(2)), site.Watts(random.IntN(30_000)))
				replica = nil
			}
			if replica == nil {
				replica = must(Decode(r.Encode()))
			}
			clone, before := r.Clone(), r.Encode()
			r.try(c)
			replica.Apply(must(DecodeCommand(r.log[len(r.log)-1])))
			loads, named := r.weigh(r.wiring)
			for i, load := range loads {
				if r.Load(i) != load || replica.Load(i) != load {
					t.Fatalf("seed %d, step %d: limit %d has %+v, want %+v", seed, step, i, r.Load(i), load)
				}
			}
			if err := audit(r.State); err != nil || named != r.named || !bytes.Equal(clone.Encode(), before) ||
				!bytes.Equal(replica.Encode(), r.Encode()) || !reflect.DeepEqual(replica.scant.Keys(), r.scant.Keys()) {
				t.Fatalf("seed %d, step %d: %v, or a clone or a replica differs", seed, step, err)
			}
		}
	}
}

// BenchmarkWiring times each step of a wiring of four levels on 125,000 nodes.
func BenchmarkWiring(b *testing.B) {
	const nodes, perFeeder = 125_000, 500
	for _, perRack := range []int{20, 2} {
		s, tree := New(DefaultLeast), wiring.Tree{}
		for n := range nodes {
			s.Apply(&Command{Enrol: &NodeSpec{Name: fmt.Sprintf("gpu%06d", n), Feeder: site.FeederID(n / perFeeder), Hardware: hardware}})
			for depth, size := range []int{25 * perFeeder, perFeeder, 100, perRack} {
				if n%size == 0 {
					tree.Limits = append(tree.Limits, wiring.Limit{Name: fmt.Sprint("level", depth, "-", n/size), Depth: depth + 1, Hard: site.Watts(size) * 13_000})
					if l := &tree.Limits[len(tree.Limits)-1]; depth == 1 {
						l.Feeder = new(site.FeederID(n / perFeeder))
					} else if depth == 3 {
						l.Nodes = []string{fmt.Sprintf("gpu[%06d-%06d]", n, n+size-1)}
					}
				}
			}
		}
		file, wired := []byte(wiringfile.Format(&tree)), s.Clone()
		wired.Apply(&Command{SetWiring: &SetWiring{Tree: tree}})
		for _, step := range []struct {
			name string
			do   func()
		}{
			{"read", func() { must(wiringfile.Read(file)) }},
			{"apply", func() { s.Clone().Apply(&Command{SetWiring: &SetWiring{Tree: tree}}) }},
			{"allowances", func() { wired.nodes.Scan(func(_ site.NodeID, n *Node) bool { return wired.Allowances(n) != nil }) }},
			{"order", func() { wired.Clone().Apply(new(limitOrder("level3-7", site.Watts(perRack)*12_000))) }},
			{"enrol", func() { wired.Clone().Apply(&Command{Enrol: &NodeSpec{Name: "new", Hardware: hardware}}) }},
		} {
			b.Run(fmt.Sprintf("%d limits in %d kB/%s", len(tree.Limits), len(file)/1000, step.name), func(b *testing.B) {
				for b.Loop() {
					step.do()
				}
			})
		}
	}
}
