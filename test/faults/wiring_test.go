package faults

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/sim"
	"splay/internal/power/wiring"
)

// These trials have eight nodes under five levels of limits, and check every limit at every change of a grant:
//
//	hall ─ ups0, ups1, ups2 ─ a bus from each ─ four rows with cords to two buses ─ racks
//
// The weights are worked out here, and not by the product.

func TestWiredSearch(t *testing.T) {
	mustHappen := []string{
		"lapses", "limits lowered", "wirings changed", "sources lost", "looks at a holdout", "looks at a borrower", "looks at the reserve in use",
		"looks at a full hall", "looks at a full ups", "looks at a full bus", "looks at a full row", "looks at a full rack",
	}
	searchSome(t, (*seeds+1)/2, mustHappen, func(t *trial) { t.wired, t.rated = &wired{}, t.seed%4 == 0 })
}

const wiredNodes, sources = 8, 3

// overload is that of every limit that has one. A report is good for half of it.
var overload = site.Surge{Ratio: 1.5, Duration: wiring.MinOverload}

// rows has each row's nodes and buses. Its first bus takes so many fifths of the load.
var rows = [...]struct {
	nodes  []int
	buses  [2]int
	fifths uint32
}{{[]int{0, 1, 2}, [2]int{0, 1}, 3}, {[]int{3, 4}, [2]int{1, 2}, 2}, {[]int{5, 6}, [2]int{2, 0}, 3}, {[]int{7}, [2]int{0, 1}, 3}}

// wired is the operator's and the building's side of a wired trial.
type wired struct {
	limits   []*namedLimit
	building *sim.Building
	lost     int           // or -1
	mute     int           // the building makes no reports
	sound    time.Duration // when it last saw every source to be sound
	changing bool
	// split lists the racks' losses too, which regroups the nodes' pools and changes no limit.
	split bool
}

type namedLimit struct {
	name, level string
	wiring.Supply
	// weight is a node's on it while a source is lost, or none with -1.
	weight func(node, lost int) float64
	// bound is what the operator has last been told that it is kept within.
	bound site.Watts
	// spared says that it need have no room for the loss of another source. That lasts from when its own is
	// reported down until that is sound again, and the operator has been told that the limit is in force.
	spared bool
}

// load returns what the limit carries while a source is lost.
func (l *namedLimit) load(lost int, watts func(node int) site.Watts) float64 {
	load := float64(l.Other)
	for node := range wiredNodes {
		load += l.weight(node, lost) * float64(watts(node))
	}
	return load
}

// worst returns the most that it carries with all sound, or after any one loss.
func (l *namedLimit) worst(watts func(node int) site.Watts) (load float64) {
	for lost := -1; lost < sources; lost++ {
		load = max(load, l.load(lost, watts))
	}
	return load
}

func over(nodes ...int) func(node, lost int) float64 {
	return func(node, _ int) float64 {
		if slices.Contains(nodes, node) {
			return 1
		}
		return 0
	}
}

func fedBy(source int) func(node, lost int) float64 {
	return func(node, lost int) float64 {
		for _, row := range rows {
			side := slices.Index(row.buses[:], source)
			switch {
			case side < 0 || source == lost || !slices.Contains(row.nodes, node):
			case row.buses[1-side] == lost:
				return 1
			case side == 0:
				return float64(row.fifths) / 5
			default:
				return 1 - float64(row.fifths)/5
			}
		}
		return 0
	}
}

// wireSite draws the limits, under a site's cap that seldom binds before they do.
func (t *trial) wireSite() *state.Wiring {
	w := t.wired
	w.lost = -1
	t.scenario.Site.CapW = 4 * wiredNodes * pick(t, 1300.0, 1600, 2000)
	add := func(level string, n int, supply wiring.Supply, weight func(node, lost int) float64) {
		l := &namedLimit{name: fmt.Sprint(level, n), level: level, Supply: supply, weight: weight}
		if t.rated {
			l.Surge = pick(t, t.scenario.Rating(), t.scenario.Rating(), site.Surge{Ratio: 1.05, Duration: time.Second})
		}
		t.drawHard(l)
		l.bound, w.limits = l.Hard, append(w.limits, l)
	}
	add("hall", 0, wiring.Supply{Other: 700}, over(0, 1, 2, 3, 4, 5, 6, 7))
	rating := pick(t, overload, overload, overload, site.Surge{Ratio: 1.1, Duration: overload.Duration}, site.Surge{})
	for source := range sources {
		add("ups", source, wiring.Supply{From: "hall0", Overload: rating}, fedBy(source))
		add("bus", source, wiring.Supply{From: fmt.Sprint("ups", source), Overload: overload}, fedBy(source))
	}
	for i, row := range rows {
		cords := []wiring.Cord{{To: fmt.Sprint("bus", row.buses[0]), Weight: row.fifths}, {To: fmt.Sprint("bus", row.buses[1]), Weight: 5 - row.fifths}}
		add("row", i, wiring.Supply{Cords: cords}, over(row.nodes...))
		for rack := range slices.Chunk(row.nodes, 2) {
			add("rack", rack[0], wiring.Supply{From: fmt.Sprint("row", i)}, over(rack...))
		}
	}
	return t.file()
}

// drawHard gives a limit room for the least level at its worst, and often little more.
func (t *trial) drawHard(l *namedLimit) {
	each := 4 * site.Watts(pick(t, 1100, 1200, 1300, 1500, 1700, 2000)+t.random.IntN(50))
	l.Hard = site.Watts(l.worst(func(int) site.Watts { return each }))
	t.say("  %s can carry %v", l.name, l.Hard)
}

// file returns the wiring as the operator now has it.
func (t *trial) file() *state.Wiring {
	file := &state.Wiring{}
	for _, l := range t.wired.limits {
		file.Limits = append(file.Limits, wiring.Limit{Name: l.name, Supply: l.Supply})
		for node := 0; l.level == "rack" && node < wiredNodes; node++ {
			if l.weight(node, -1) > 0 {
				name := fmt.Sprint("node-", node)
				file.Racks = append(file.Racks, state.Rack{Name: name, Nodes: name, Feeder: t.scenario.Feeder(node), NodePeak: 4 * peak, Supply: wiring.Supply{From: l.name}})
			}
		}
		if l.level == "ups" || l.level == "rack" && t.wired.split {
			file.Survive = append(file.Survive, wiring.Loss{l.name})
		}
	}
	return file
}

// startWiring starts the building's reports, and the faults of the wiring.
func (t *trial) startWiring() {
	t.wired.building = t.NewBuilding()
	t.report(pick(t, 200*ms, 500*ms))
	t.At(stormFrom, func() {
		t.every(pick(t, 700*ms, 2*time.Second, 5*time.Second), func() {
			pick(t, t.lowerLimit, t.lowerLimit, t.changeFile, t.loseSource, t.muteBuilding)(t.upTo(8 * time.Second))
		})
	})
}

func (t *trial) report(every time.Duration) {
	t.after(every, func() { t.report(every) })
	w, report := t.wired, &state.Sources{}
	if w.mute > 0 {
		return
	}
	for source := range sources {
		if name := fmt.Sprint("ups", source); source == w.lost {
			report.Down = append(report.Down, name)
		} else {
			report.Sound = append(report.Sound, name)
		}
	}
	if w.lost < 0 {
		w.sound = t.Now()
	}
	w.building.Report(report)
}

// rewire makes one change at a time.
func (t *trial) rewire(command state.Command) {
	if w := t.wired; !w.changing {
		w.changing = true
		t.Propose(command, func(state.Result) { w.changing = false })
	}
}

func (t *trial) lowerLimit(span time.Duration) {
	l := pick(t, t.wired.limits...)
	watts := site.Watts(float64(l.Hard) * pick(t, 0.3, 0.7, 0.8, 0.9))
	t.say("lower %s to %v for %v", l.name, watts, span)
	t.tally["limits lowered"]++
	t.rewire(state.Command{LowerLimits: []state.LimitCap{{Name: l.name, Watts: watts}}})
	t.after(span, func() { t.rewire(state.Command{LowerLimits: []state.LimitCap{{Name: l.name}}}) })
}

func (t *trial) changeFile(time.Duration) {
	w := t.wired
	t.say("change the wiring")
	t.tally["wirings changed"]++
	if t.random.IntN(2) == 0 {
		w.split = !w.split
	} else {
		t.drawHard(pick(t, w.limits...))
	}
	t.random.Shuffle(len(w.limits), func(i, j int) { w.limits[i], w.limits[j] = w.limits[j], w.limits[i] })
	t.rewire(state.Command{SetWiring: t.file()})
}

func (t *trial) loseSource(span time.Duration) {
	if w := t.wired; w.lost < 0 {
		w.lost = t.random.IntN(sources)
		t.say("lose source %d for %v", w.lost, span)
		t.tally["sources lost"]++
		t.lasts(span, func() { w.lost = -1 })
	}
}

func (t *trial) muteBuilding(span time.Duration) {
	t.say("mute the building for %v", span)
	t.wired.mute++
	t.lasts(span, func() { t.wired.mute-- })
}

// followWiring takes what the newest state says is in force.
func (t *trial) followWiring(s *state.State) {
	for _, l := range t.wired.limits {
		told, _ := s.Limit(l.name)
		if l.bound = max(l.bound, told.Cap); told.InForce != 0 {
			l.bound = told.InForce
		}
		source := "ups" + strings.TrimPrefix(l.name, l.level)
		down := (l.level == "ups" || l.level == "bus") && slices.Contains(s.Division().Down, source)
		l.spared = down || l.spared && told.InForce == 0
	}
}

// checkWiring holds the grants and the allocations of an instant to every limit, whichever source is lost then.
func (t *trial) checkWiring(at time.Duration) {
	m := &t.meter
	granted := func(node int) site.Watts { return 4*floor + max(m.held[node].at(at), m.orphaned[node].at(at)) }
	allocated := func(node int) site.Watts { return 4*floor + m.held[node].Allocation }
	reported := at < t.wired.sound+overload.Duration/2
	for _, l := range t.wired.limits {
		bound, sound, worst := float64(l.bound)+1e-6, l.load(-1, granted), l.worst(granted)
		switch {
		case sound > bound:
			t.failf("grants of %.0f W exceed %s, which is kept within %v", sound, l.name, l.bound)
		case l.load(-1, allocated) > bound:
			t.failf("allocations of %.0f W exceed %s, which is kept within %v", l.load(-1, allocated), l.name, l.bound)
		case l.spared:
		case l.worst(allocated) > bound:
			t.failf("a loss would leave allocations of %.0f W on %s, which is kept within %v", l.worst(allocated), l.name, l.bound)
		case worst > bound*max(l.Overload.Ratio, 1):
			t.failf("a loss would leave grants of %.0f W on %s, which is past the overload of %v", worst, l.name, l.bound)
		case worst > bound && !reported:
			t.failf("the reserve of %s is in use %v after every source was last seen to be sound", l.name, at-t.wired.sound)
		}
	}
}

// lookAtWiring holds the limits in the hardware to the named limits' ratings, and counts what the trial has come to.
func (t *trial) lookAtWiring() {
	granted := func(node int) site.Watts {
		watts, _ := t.holds(node)
		return 4*floor + watts
	}
	inHardware := func(node int) (watts site.Watts) {
		for accelerator := 0; accelerator < 4 && t.Now() >= t.meter.excused[node]; accelerator++ {
			watts += site.Watts(t.Plant.Node(node).LimitInEffect(accelerator))
		}
		return watts
	}
	count := func(what string, is bool) {
		if is {
			t.tally["looks at "+what]++
		}
	}
	for _, l := range t.wired.limits {
		if load := l.load(-1, inHardware); load > float64(surged(l.bound, l.Surge))+1e-6 {
			t.failf("limits of %.0f W exceed %s, which is kept within %v and rated %v", load, l.name, l.bound, l.Surge)
		}
		count("a full "+l.level, l.worst(granted) > 0.99*float64(l.bound))
		count("the reserve in use", l.worst(granted) > 1.01*float64(l.bound))
	}
	for node := range t.newest.State.Nodes(0) {
		outlet, _ := t.newest.State.Outlet(node)
		count("a borrower", slices.ContainsFunc(outlet.Slices, func(s wiring.Slice) bool { return granted(int(node.ID)-1) > max(s.Sound, 4*floor) }))
	}
	count("a holdout", len(t.newest.State.Division().Holdouts) > 0)
}

// unfitted returns what keeps the named limits from being as they were, or "". It lifts any that is still lowered.
func (t *trial) unfitted() string {
	if t.wired == nil {
		return ""
	}
	s := t.newest.State
	for _, order := range s.Division().Lowered {
		t.rewire(state.Command{LowerLimits: []state.LimitCap{{Name: order.Name}}})
	}
	for _, l := range t.wired.limits {
		if told, _ := s.Limit(l.name); told.InForce != told.Hard {
			return fmt.Sprintf("%s is at %+v", l.name, told)
		}
	}
	if d := s.Division(); s.Book().Wiring.Fitting() || len(d.Holdouts)+len(d.Down) > 0 {
		return fmt.Sprintf("the wiring is at %+v, with the holdouts %v and with %v down", s.Book().Wiring, d.Holdouts, d.Down)
	}
	return ""
}

// underCeilings returns how much a feeder's jobs could use within their nodes' own ceilings.
func (t *trial) underCeilings(feeder int) (watts site.Watts) {
	for node := range t.newest.State.Nodes(0) {
		if int(node.Feeder) == feeder {
			used := site.Watts(node.Hardware.Accelerators - node.Free().Count())
			watts += min(used*(peak-floor), max(t.newest.State.Ceiling(node.Name)-node.Reserved(), 0))
		}
	}
	return watts
}
