package testbed

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/lab/liveplant"
	"splay/internal/lab/plant"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
)

const ms = time.Millisecond

type recorder struct{ *record.Meter }

func (recorder) Floor(liveplant.Floor) {}

// metering is the whole way from the plants' readouts to the records.
type metering struct {
	*merger
	records *record.Meter
	grants  strings.Builder
	tallies []*tally
}

// newMetering shares a site's nodes evenly among some machines. One more machine has none.
func newMetering(t testing.TB, text string, machines int, listGrants bool) (*metering, *scenario.Scenario) {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	m, count := &metering{}, s.Site.Nodes/machines
	m.records = record.NewMeter(s, &m.grants)
	m.merger = newMerger(recorder{m.records}, append(slices.Repeat([]*remote{{count: count}}, machines), &remote{}))
	for i := range machines {
		m.tallies = append(m.tallies, newTally(s, i*count, count, listGrants))
	}
	return m, s
}

func (m *metering) take(machine int, readout *liveplant.Readout, clock Correction) {
	m.add(machine, new(m.tallies[machine].sum(readout, clock)))
	m.flush()
}

func finish(t *testing.T, meter *record.Meter) *record.Run {
	t.Helper()
	run, err := meter.Finish()
	if err != nil {
		t.Fatal(err)
	}
	return run
}

// A node on one machine hands 1,000 W to a node on another, whose readings come first.
func TestMergerForgivesOnlyTheClocksError(t *testing.T) {
	for overlap, want := range map[time.Duration]site.Watts{ms: 1000, 2 * ms: 1000, 2*ms + 1: 2000, 3 * ms: 2000} {
		m, s := newMetering(t, `{"duration_s": 0.1, "site": {"cap_w": 9000, "nodes": 2, "accelerators_per_node": 1}, "jobs": []}`, 2, false)
		m.take(1, &liveplant.Readout{
			Through: 1200 * ms, Flows: []plant.Flow{{At: time.Second, DrawW: 300}},
			Holds: []liveplant.Hold{{At: 1050*ms - overlap, Node: 1, Entitlement: record.Lease(1000, 1500*ms)}},
		}, Correction{Shift: -time.Second, Doubt: ms})
		m.take(0, &liveplant.Readout{
			Through: 200 * ms, Flows: []plant.Flow{{DrawW: 500}},
			Holds: []liveplant.Hold{{Entitlement: record.Lease(1000, 400*ms)}, {At: 50 * ms, Entitlement: record.Lease(0, 400*ms)}},
		}, Correction{Doubt: ms})
		if row := finish(t, m.records).Power[0]; row.GrantedW-s.Floors() != want || row.PeakW != 800 {
			t.Errorf("an overlap of %v: granted %v above the floors and drew %v, want %v and 800", overlap, row.GrantedW-s.Floors(), row.PeakW, want)
		}
	}
}

func TestADeadAgentsLeaseStaysInTheRecordUntilItExpires(t *testing.T) {
	m, s := newMetering(t, `{"duration_s": 0.5, "site": {"cap_w": 9000, "nodes": 1, "accelerators_per_node": 1}, "jobs": []}`, 1, false)
	m.take(0, &liveplant.Readout{Through: 500 * ms, Holds: []liveplant.Hold{
		{Entitlement: record.Lease(1000, 300*ms), NewAgent: true},
		{At: 50 * ms, Entitlement: record.Lease(200, 500*ms), NewAgent: true},
	}}, Correction{})
	rows := finish(t, m.records).Power
	if before, after := rows[2].GrantedW-s.Floors(), rows[4].GrantedW-s.Floors(); before != 1000 || after != 200 {
		t.Errorf("the node held %v before the first lease expired, and %v after", before, after)
	}
}

// Three nodes, each on its own machine, hold the whole cap between them, and the first two all of their
// feeder's. Halfway through, the first hands 500 W to the second. Each fault is the least that there can be.
func TestTheSmallestFaultAcrossMachinesBreaksAPromise(t *testing.T) {
	const half, end = 150 * ms, 300 * ms
	type readouts = [3]liveplant.Readout
	for _, c := range []struct {
		fault, breach string
		plant         func(*readouts)
	}{
		{"none", "", func(*readouts) {}},
		{"a watt over the cap", "grants over the cap", func(r *readouts) { r[2].Holds[1].Watts++ }},
		{"watts taken a nanosecond early", "grants over the cap", func(r *readouts) { r[1].Holds[1].At-- }},
		{"a watt from the other feeder", "grants over a feeder's cap", func(r *readouts) { r[2].Holds[1].Watts--; r[1].Holds[1].Watts++ }},
		{"a lease renewed a nanosecond late", "nodes without a lease", func(r *readouts) { r[2].Holds[0].Entitlement = record.Lease(r[2].Holds[0].Watts, half-1) }},
		{"a lease that is never renewed", "nodes without a lease", func(r *readouts) { r[2].Holds = r[2].Holds[:1] }},
		{"a lease a microsecond too long", "a grant was good for", func(r *readouts) { r[2].Holds[1].Expiry += mono.Time(time.Microsecond) }},
		{"a draw that rises a nanosecond early", "draw over the grants", func(r *readouts) { r[1].Flows[1].At-- }},
	} {
		m, _ := newMetering(t, `{"duration_s": 0.3, "jobs": [],
			"site": {"cap_w": 3300, "feeder_cap_w": 2200, "feeders": 2, "nodes": 3, "accelerators_per_node": 1}}`, 3, false)
		var all readouts
		for node, watts := range [3][2]site.Watts{{750, 250}, {250, 750}, {500, 500}} {
			all[node].Through = end
			for i, at := range [2]time.Duration{0, half} {
				all[node].Holds = append(all[node].Holds, liveplant.Hold{At: at, Node: node, Entitlement: record.Lease(watts[i], at+[2]time.Duration{200 * ms, 500 * ms}[i])})
				all[node].Flows = append(all[node].Flows, plant.Flow{At: at, DrawW: float64(600 + watts[i])})
			}
		}
		c.plant(&all)
		for machine := range all {
			m.take(machine, &all[machine], Correction{})
		}
		var breaches []string
		for _, promise := range finish(t, m.records).Judge().Promises {
			breaches = append(breaches, promise.Breaches...)
		}
		if text := strings.Join(breaches, "; "); !strings.Contains(text, c.breach) || c.breach == "" && text != "" {
			t.Errorf("with %s the breaches are %q, want %q", c.fault, text, c.breach)
		}
	}
}

// Five machines with clocks of their own report at random moments. One meter that sees every node is the truth.
func TestSummingOnEachMachineChangesNoRecord(t *testing.T) {
	const machines, each = 5, 4
	m, s := newMetering(t, `{"duration_s": 20, "jobs": [],
		"site": {"cap_w": 900000, "feeders": 3, "nodes": 20, "accelerators_per_node": 1}}`, machines, true)
	var grants strings.Builder
	truth, random := record.NewMeter(s, &grants), rand.New(rand.NewPCG(1, 2))
	var readouts [machines]liveplant.Readout
	var flows [machines]plant.Flow
	var held [machines * each]site.Watts
	ahead := func(machine int) time.Duration { return time.Duration(machine) * 1234567 }
	report := func(machine int, now time.Duration) {
		readouts[machine].Through = now + ahead(machine)
		m.take(machine, &readouts[machine], Correction{Shift: -ahead(machine)})
		readouts[machine] = liveplant.Readout{}
	}
	for now := time.Duration(0); now < s.Duration(); now += time.Duration(random.IntN(4)) * ms / 2 {
		node := random.IntN(len(held))
		machine := node / each
		switch r, at := &readouts[machine], now+ahead(machine); random.IntN(8) {
		case 0:
			held[node] = site.Watts(random.IntN(1400))
			fallthrough
		case 1, 2:
			good := time.Duration(random.IntN(100)) * ms
			truth.Hold(now, node, record.Lease(held[node], now+good))
			r.Holds = append(r.Holds, liveplant.Hold{At: at, Node: node, Entitlement: record.Lease(held[node], at+good)})
		case 3, 4, 5:
			f := &flows[machine]
			f.At, f.Writes, f.Feeders = at, random.IntN(3), nil
			f.BallastW, f.Work, f.OverFloorW = float64(random.IntN(99))/4, float64(random.IntN(99))/1024, float64(random.IntN(50)/40*random.IntN(99))
			for _, node := range []int{machine * each, machine*each + each - 1}[:random.IntN(3)] {
				step := plant.FeederStep{Feeder: s.Feeder(node), Watts: float64(random.IntN(1<<20)-1<<18) / (1 << 16)}
				f.DrawW, f.Feeders = f.DrawW+step.Watts, append(f.Feeders, step)
			}
			r.Flows = append(r.Flows, *f)
			sum := plant.Flow{At: now, Writes: f.Writes, Feeders: f.Feeders}
			for _, f := range flows {
				sum.DrawW, sum.BallastW, sum.Work, sum.OverFloorW = sum.DrawW+f.DrawW, sum.BallastW+f.BallastW, sum.Work+f.Work, max(sum.OverFloorW, f.OverFloorW)
			}
			truth.Flow(&sum)
		default:
			if random.IntN(1+8*machine) == 0 {
				report(machine, now)
			}
		}
	}
	for machine := range machines {
		report(machine, s.Duration())
	}

	got, want := finish(t, m.records), finish(t, truth)
	for i, row := range got.Power {
		// Feeders' energies are added up in another order.
		if math.Abs(row.FeederDebtJ-want.Power[i].FeederDebtJ) < 1e-6 {
			row.FeederDebtJ = want.Power[i].FeederDebtJ
		}
		if row != want.Power[i] {
			t.Fatalf("row %d is %+v, want %+v", i, row, want.Power[i])
		}
	}
	sorted := func(rows *strings.Builder) []string { return slices.Sorted(strings.Lines(rows.String())) }
	if got.LongestGrant != want.LongestGrant || !slices.Equal(sorted(&m.grants), sorted(&grants)) {
		t.Errorf("the longest grant is %v, and grants.csv has %d bytes; want %v and %d", got.LongestGrant, m.grants.Len(), want.LongestGrant, grants.Len())
	}
	if left := m.flows.bytes() + m.steps.bytes(); left > 0 {
		t.Errorf("%d bytes were never metered", left)
	}
}

func TestARunFailsBeforeItsReadingsFillTheMemory(t *testing.T) {
	var s Site
	readings := Readings{Flows: make([]byte, 1<<20)}
	for queued := range maxBacklog>>20 + 1 {
		if err := s.queue(0, readings); (err != nil) != (queued == maxBacklog>>20) {
			t.Fatalf("with %d MiB queued: %v", queued, err)
		}
	}
}

// BenchmarkMeter meters 125,000 nodes on 40 machines, each node with 9 renewals and 10 changes of draw a second.
// It reports the processor time for each second of the site, on the caller and on all the machines together.
func BenchmarkMeter(b *testing.B) {
	const nodes, machines, each = 125_000, 40, 125_000 / 40
	m, s := newMetering(b, fmt.Sprintf(`{"duration_s": 3600, "jobs": [],
		"site": {"cap_w": 1.5e9, "feeders": 128, "nodes": %d, "accelerators_per_node": 8}}`, nodes), machines, false)
	random, flows, held := rand.New(rand.NewPCG(1, 2)), make([]plant.Flow, machines), make([]site.Watts, nodes)
	var now, summing, merging time.Duration
	var bytes, turn int
	for b.Loop() {
		for end := now + time.Second; now < end; now += exchangeEvery {
			for machine := range machines {
				const holds, changes = each * 9 / 200, each * 10 / 200
				readout := liveplant.Readout{Through: now + exchangeEvery}
				for i := range holds {
					at, node := now+exchangeEvery*time.Duration(i)/holds+time.Duration(random.IntN(30_000)), machine*each+(turn*holds+i)*7%each
					if random.IntN(2) == 0 {
						held[node] = site.Watts(random.IntN(11_000))
					}
					readout.Holds = append(readout.Holds, liveplant.Hold{At: at, Node: node, Entitlement: record.Lease(held[node], at+450*ms)})
				}
				for i := range changes {
					f, step := &flows[machine], plant.FeederStep{Feeder: s.Feeder(machine*each + random.IntN(each)), Watts: float64(random.IntN(1<<27)-1<<26) / perWatt}
					f.At, f.Writes, f.Feeders = now+exchangeEvery*time.Duration(i)/changes+time.Duration(random.IntN(30_000)), 1, []plant.FeederStep{step}
					f.DrawW, f.Work = f.DrawW+step.Watts, f.Work+float64(random.IntN(1<<27)-1<<26)/perWork
					readout.Flows = append(readout.Flows, *f)
				}
				began := time.Now()
				readings := m.tallies[machine].sum(&readout, Correction{Doubt: ms})
				summed := time.Now()
				m.add(machine, &readings)
				m.flush()
				summing, merging, bytes = summing+summed.Sub(began), merging+time.Since(summed), bytes+readings.bytes()
			}
			turn++
		}
	}
	b.ReportMetric(merging.Seconds()/now.Seconds(), "caller-s/s")
	b.ReportMetric(summing.Seconds()/now.Seconds(), "machines-s/s")
	b.ReportMetric(float64(bytes)/1e6/now.Seconds(), "MB/s")
}
