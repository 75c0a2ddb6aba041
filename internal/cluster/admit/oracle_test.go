package admit

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// The invariant: a job is given a place exactly if some set of nodes meets all of its demands, and the place is such a set.
// That holds of an empty site for a submission, of the site as it is for the search, and of any pieces for the applier.
// The oracle knows no index: it tries every subset of a few nodes.

var trialsTimes = flag.Uint64("trials-times", 1, "run so many times the usual seeds")

const gib = 1 << 30

// plainNode is a node as the oracle sees it.
type plainNode struct {
	*state.Node
	free       int
	cpus, gibs int64
	position   state.Position
}

type oracle struct {
	nodes []plainNode
	// cards is how many more accelerators each feeder's cap would power.
	cards []int
}

// oracleOf reads the state's records, as they are or as if no job ran.
func oracleOf(s *state.State, empty bool) (o oracle) {
	for id, feeder := range s.Feeders() {
		o.cards = append(o.cards, int(min((s.FeederHeadroom(site.FeederID(id))+feeder.Least)/400, 1000)))
	}
	for node := range s.Nodes(0) {
		n := plainNode{node, node.Hardware.Accelerators, node.Resources.MilliCPUs / 1000, node.Resources.MemoryBytes / gib, s.Position(node)}
		for _, task := range node.Assignment.Tasks {
			if job := s.Job(task.Job); !empty {
				n.free, n.cpus, n.gibs = n.free-task.Slots.Count(), n.cpus-job.MilliCPUs/1000, n.gibs-job.MemoryBytes/gib
				o.cards[node.Feeder] -= task.Slots.Count()
			}
		}
		o.nodes = append(o.nodes, n)
	}
	return o
}

// allows reports whether a job could run on exactly these nodes, in some order.
func (o oracle) allows(spec *state.Spec, nodes []plainNode) bool {
	included, excluded := strings.Fields(spec.NodeList), strings.Fields(spec.Exclude)
	listed, domains, least, most := 0, map[string]int{}, make([]int, len(o.cards)), make([]int, len(o.cards))
	for _, n := range nodes {
		reports := n.Resources != state.Resources{}
		if reports && (n.cpus < spec.MilliCPUs/1000 || n.gibs < spec.MemoryBytes/gib) || !reports && spec.Accelerators == 0 {
			return false
		}
		if slices.Contains(excluded, n.Name) || spec.Model != "" && n.Model != spec.Model {
			return false
		}
		low, high := 1, n.free
		if spec.Shape == state.Even {
			low, high = spec.Accelerators/spec.Nodes, spec.Accelerators/spec.Nodes
		}
		if n.free < low || spec.Shape == state.Even && n.Model != nodes[0].Model {
			return false
		}
		least[n.Feeder] += low
		most[n.Feeder] += high
		domains[n.position[spec.Within]]++
		if slices.Contains(included, n.Name) {
			listed++
		}
	}
	for name, count := range domains {
		if spec.Within != state.NoTier && (name == "" || count%spec.Demand().SegmentOf(spec.Nodes) != 0) {
			return false
		}
	}
	if spec.Within != state.NoTier && len(included) > 0 && listed < len(nodes) {
		return false
	}
	if spec.Shape == state.Even {
		return len(nodes) == spec.Nodes && listed == min(len(included), len(nodes)) && o.powers(spec.Accelerators, least, most)
	}
	return len(nodes) <= spec.Accelerators && (len(included) == 0 || listed == len(nodes)) && o.powers(spec.Accelerators, least, most)
}

// powers reports whether the caps allow so many accelerators, with from least to most of them on each feeder.
func (o oracle) powers(accelerators int, least, most []int) bool {
	for id, cards := range o.cards {
		if least[id] > cards {
			return false
		}
		accelerators -= min(most[id], cards)
	}
	return accelerators <= 0
}

func blocksOf(nodes []plainNode) int {
	blocks := map[string]bool{}
	for _, n := range nodes {
		blocks[n.position[state.NVLink]] = true
	}
	return len(blocks)
}

// fewestBlocks returns in how few NVLink domains a job could run, or 0 if it could not.
func (o oracle) fewestBlocks(spec *state.Spec) (fewest int) {
	var nodes []plainNode
	for subset := site.Slots(1); subset < 1<<len(o.nodes); subset++ {
		if spec.Shape == state.Even && subset.Count() != spec.Nodes {
			continue
		}
		nodes = nodes[:0]
		for i := range subset.All {
			nodes = append(nodes, o.nodes[i])
		}
		if o.allows(spec, nodes) && (fewest == 0 || blocksOf(nodes) < fewest) {
			fewest = blocksOf(nodes)
		}
	}
	return fewest
}

func (o oracle) nodesOf(pieces []state.Piece) (nodes []plainNode) {
	for _, piece := range pieces {
		nodes = append(nodes, o.nodes[piece.Node-1])
	}
	return nodes
}

// ranked reports whether each segment of a job's ranks lies in one domain.
func ranked(spec *state.Spec, nodes []plainNode) bool {
	for i, n := range nodes {
		if first := nodes[i-i%spec.Demand().SegmentOf(len(nodes))]; n.position[spec.Within] != first.position[spec.Within] {
			return false
		}
	}
	return true
}

// A trial is a small random site.
type trial struct {
	*rig
	pick  func(int) int
	nodes int
	// capped says that some feeder's cap binds, and labelled that every node has an NVLink domain.
	capped, labelled bool
}

func newTrial(t *testing.T, seed uint64, peaks []site.Watts) *trial {
	c := &trial{rig: emptyRig(t), pick: rand.New(rand.NewPCG(seed, 41)).IntN}
	c.nodes, c.capped, c.labelled = 4+c.pick(5), c.pick(3) == 0, c.pick(4) > 0
	t.Cleanup(c.describe)
	var wiring state.Wiring
	for i := range c.nodes {
		domain := c.pick(3)
		rack := state.Rack{Name: fmt.Sprint("r", i), Nodes: fmt.Sprint("n", i), NodePeak: state.MaxNodePeak, Feeder: site.FeederID(domain % 2)}
		if c.labelled || c.pick(3) == 0 {
			rack.NVLink = fmt.Sprint("d", domain)
		}
		rack.Leaf = []string{"", "x", "y", fmt.Sprint(domain / 2), fmt.Sprint(domain / 2), fmt.Sprint(domain / 2)}[c.pick(6)]
		wiring.Racks = append(wiring.Racks, rack)
		spec := &state.NodeSpec{
			Name: rack.Nodes, Feeder: rack.Feeder, Model: []string{"a", "a", "a", "a", "b"}[c.pick(5)],
			Hardware: site.Hardware{Accelerators: []int{2, 4, 4, 4}[c.pick(4)], Peak: peaks[(i+int(seed))%len(peaks)], Floor: 600},
		}
		if c.pick(8) > 0 {
			spec.Resources = state.Resources{MilliCPUs: 4000 << c.pick(2), MemoryBytes: 4 * gib << c.pick(2)}
		}
		c.SetAlive(c.apply(state.Command{Enrol: spec}).Node, true)
	}
	_ = c.state.NeverFits(state.Demand{Accelerators: 1, Shape: state.Even, Within: state.Leaf}) // what is known of the site must not outlast its wiring
	if c.labelled || c.pick(2) == 0 {
		c.apply(state.Command{SetWiring: &wiring})
	}
	for id, feeder := range c.state.Feeders() {
		if c.capped && feeder.Nodes > 0 {
			c.leaveFeeder(site.FeederID(id), site.Watts(400*(2+c.pick(14))))
		}
	}
	return c
}

func (c *trial) spec() *state.Spec {
	spec := &state.Spec{User: fmt.Sprint("u", c.pick(3)), Shape: state.Even, Nodes: 1 + c.pick(4), Reserves: true, Model: []string{"", "", "", "a"}[c.pick(4)]}
	spec.Accelerators = spec.Nodes * c.pick(5)
	if spec.Accelerators == 0 || c.pick(2) == 0 {
		spec.MilliCPUs, spec.MemoryBytes = int64(1000*(1+c.pick(5))), int64(gib*c.pick(6))
	}
	switch kind := c.pick(6); {
	case kind == 0 && spec.Accelerators > 0:
		spec.Shape, spec.Nodes = state.Split, 0
	case kind == 1 && spec.Nodes%2 == 0:
		spec.Within, spec.Segment = state.Tier(1+c.pick(2)), 2
	case kind == 2:
		spec.Within = state.Tier(1 + c.pick(2))
	}
	includes, excludes := c.pick(4) == 0, c.pick(4) == 0
	for i := range c.nodes {
		switch chance := c.pick(5); {
		case includes && chance < 2:
			spec.NodeList += fmt.Sprint(" n", i)
		case excludes && chance == 2:
			spec.Exclude += fmt.Sprint(" n", i)
		}
	}
	return spec
}

// offer submits a job, which must be refused exactly if the oracle has no place for it. It returns nil if so.
func (c *trial) offer(spec *state.Spec, length time.Duration) *state.Job {
	refusal := c.state.NeverFits(spec.Demand())
	if fits := oracleOf(c.state, true).fewestBlocks(spec) > 0; fits != (refusal == nil) {
		c.Fatalf("%+v fits an empty site: %v; its refusal: %v", spec.Demand(), fits, refusal)
	}
	if refusal != nil {
		return nil
	}
	return c.state.Job(c.add(*spec, length))
}

// checkSearch compares the place that a queued job would get now with the oracle's.
func (c *trial) checkSearch(job *state.Job) (found bool) {
	c.pool.setHeadroom(c.state, nil)
	r, o := round{Admitter: c.Admitter, now: c.now}, oracleOf(c.state, false)
	w := r.wantOf(c.entry(job))
	if w.loose != nil {
		w = w.loosened()
	}
	nodes, fewest := o.nodesOf(r.try(w)), o.fewestBlocks(&job.Spec)
	if (nodes != nil) != (fewest > 0) || nodes != nil && (!o.allows(&job.Spec, nodes) || !ranked(&job.Spec, nodes)) {
		c.Fatalf("%+v is placed on %v, and the oracle has a place for it: %v", job.Demand(), r.try(w), fewest > 0)
	}
	if nodes != nil && c.labelled && !c.capped && job.Shape == state.Even && job.Accelerators > 0 && job.Within != state.Leaf {
		onModel := job.Spec
		onModel.Model = nodes[0].Model
		if fewest := o.fewestBlocks(&onModel); blocksOf(nodes) != fewest {
			c.Fatalf("%+v is placed on %v, and %d domains would do", job.Demand(), r.try(w), fewest)
		}
	}
	return nodes != nil
}

// checkApplier proposes that a queued gang start on random nodes.
func (c *trial) checkApplier(job *state.Job) {
	var pieces []state.Piece
	for _, i := range c.random.Perm(c.nodes)[:job.Nodes] {
		id := site.NodeID(i + 1)
		pieces = append(pieces, state.Piece{Node: id, Slots: lowest(c.state.Node(id).Free(), job.Accelerators/job.Nodes)})
	}
	o, after := oracleOf(c.state, false), c.state.Clone()
	after.Apply(&state.Command{At: c.now, Starts: []state.Start{{Job: job.ID, Attempt: 1, Placement: pieces}}})
	allowed := o.allows(&job.Spec, o.nodesOf(pieces)) && ranked(&job.Spec, o.nodesOf(pieces))
	if started := after.Job(job.ID).State == state.Running; started != allowed {
		c.Fatalf("%+v on %v: started %v, allowed %v", job.Demand(), pieces, started, allowed)
	}
}

// checkPool fails if planning has left the pool unlike the state, or a node has given out more than it has.
func (c *trial) checkPool() {
	for _, n := range oracleOf(c.state, false).nodes {
		mirror := c.pool.nodes.at(n.ID)
		left := state.Resources{MilliCPUs: 1000 * n.cpus, MemoryBytes: gib * n.gibs}
		if mirror.free != n.Free() || mirror.barred != 0 || n.Resources != (state.Resources{}) && (mirror.left != left || n.cpus < 0 || n.gibs < 0) {
			c.Fatalf("node %s has %b and %+v free, and the pool has %+v", n.Name, n.Free(), left, *mirror)
		}
	}
}

// describe logs the site, if the test has failed.
func (c *trial) describe() {
	if !c.Failed() {
		return
	}
	o := oracleOf(c.state, false)
	for _, n := range o.nodes {
		c.Logf("%s, %s, in %q: %d of %d free, with %d processors and %d GiB; its feeder powers %d more",
			n.Name, n.Model, n.position, n.free, n.Hardware.Accelerators, n.cpus, n.gibs, o.cards[n.Feeder])
	}
	for job := range c.state.Jobs(state.Queued, state.Running) {
		c.Logf("job %d of %s at priority %d is %v on %v: %+v", job.ID, job.User, job.Priority, job.State, job.Placement, job.Demand())
	}
}

// With equalPeaks, every accelerator needs the 400 W above its floor that the oracle counts.
var equalPeaks = []site.Watts{2000}

func eachTrial(t *testing.T, seeds uint64, peaks []site.Watts, run func(*trial)) {
	for seed := range seeds * *trialsTimes {
		if !t.Run(fmt.Sprint(seed), func(t *testing.T) { run(newTrial(t, seed, peaks)) }) {
			t.FailNow()
		}
	}
}

func TestAJobIsPlacedExactlyWhereAndWhenItsDemandsAllow(t *testing.T) {
	outcomes := map[string]int{}
	eachTrial(t, 600, equalPeaks, func(c *trial) {
		for range 40 {
			job := c.offer(c.spec(), c.about(3*time.Second))
			if job == nil {
				outcomes["refused"]++
				continue
			}
			outcomes[fmt.Sprint("found ", c.checkSearch(job))]++
			if job.Shape == state.Even {
				c.checkApplier(job)
			}
			c.run(time.Second, nil)
			c.checkPool()
		}
	})
	if t.Log(outcomes); min(outcomes["refused"], outcomes["found true"], outcomes["found false"]) < 2000 {
		t.Errorf("the trials are one-sided: %v", outcomes)
	}
}

// Some jobs never end, and two other users never stop submitting small ones. Preemption and time limits are in play.
func TestNoJobStarvesThatFitsBesideTheEndlessOnes(t *testing.T) {
	eachTrial(t, 150, equalPeaks, func(c *trial) {
		for range c.pick(3) {
			c.offer(&state.Spec{Accelerators: 1, Nodes: 1, Shape: state.Even, NodeList: fmt.Sprint("n", c.pick(c.nodes))}, 0)
		}
		c.run(2*time.Second, nil)
		beside := oracleOf(c.state, false)
		stream := func() {
			for user, size := range []int{0, 1} {
				spec := state.Spec{User: fmt.Sprint("stream", user), Accelerators: size, Shape: state.Even, MilliCPUs: 1000, MemoryBytes: gib, Reserves: true}
				for c.state.User(spec.User).Queued < 4 && c.state.NeverFits(spec.Demand()) == nil {
					c.add(spec, c.about(10*time.Second))
				}
			}
		}
		c.run(10*time.Second, stream)
		var jobs []site.JobID
		for range 12 {
			spec := c.spec()
			spec.Priority, spec.Preemptible, spec.TimeLimit = int32(c.pick(2)), c.pick(3) == 0, time.Duration(c.pick(2))*time.Minute
			if beside.fewestBlocks(spec) > 0 {
				jobs = append(jobs, c.add(*spec, c.about(10*time.Second)))
			}
			c.run(2*time.Second, stream)
			c.checkPool()
		}
		for _, id := range jobs {
			if spec := c.state.Job(id).Spec; spec.Nodes > 1 && spec.Within == state.NoTier && !c.started(id) {
				c.packing[id] = c.now.Add(time.Minute - packPatience) // which spares the test 90 minutes
			}
		}
		for _, id := range jobs {
			c.await(id, 20*time.Minute, stream)
		}
	})
}

// The oracle knows only equal parts and equal watts. Here they differ, and the site's cap binds too.
func TestEveryConstrainedJobThatIsTakenStartsOnAnEmptySite(t *testing.T) {
	taken := 0
	eachTrial(t, 300, []site.Watts{1400, 2000, 1700}, func(c *trial) {
		c.setCap(c.state.Total().Floors + site.Watts(400+c.pick(4000)))
		for range 30 {
			spec := c.spec()
			if spec.Segment == 0 && spec.Accelerators > spec.Nodes+1 {
				spec.Accelerators -= c.pick(2)
			}
			if c.state.NeverFits(spec.Demand()) == nil {
				taken++
				job := c.add(*spec, step)
				c.packing[job] = c.now.Add(-packPatience)
				c.await(job, scatteredFor+3*time.Second, nil)
			}
		}
	})
	if taken < 2000 {
		t.Errorf("only %d jobs were taken", taken)
	}
}
