package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestMain(m *testing.M) {
	beSplay()
	os.Exit(m.Run())
}

func TestPromisesHoldThroughTheDeathOfEveryController(t *testing.T) {
	dir := t.TempDir()
	live, err := execute(t.Context(), options{dir: dir, nodes: 4, rate: 100, duration: 9 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(dir, "record")
	if err := live.save(path); err != nil {
		t.Fatal(err)
	}
	r, err := loadRecord(path)
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	if !report(&text, r) || len(r.Final) == 0 || len(r.Holds[0]) == 0 || len(r.Draws[0]) == 0 || !slices.ContainsFunc(r.Faults, func(f fault) bool { return f.Outage }) {
		t.Error(text.String())
	}
}

func at(from, until float64) span { return span{instant(from * 1e9), instant(until * 1e9)} }

func fresh(from, until float64) read { return read{span: at(from, until)} }

func aged(from, until, age float64) read { return read{at(from, until), askStale, true, &age} }

func leased(from, until, watts float64) hold { return hold{span: at(from, until), Watts: watts} }

// lent is the lease of a node that holds some watts, and has lent the rest of its allocation until pledged.
func lent(from, until, pledged, watts, allocation float64) hold {
	return hold{span: at(from, until), Watts: watts, Kept: watts, Allocation: allocation, Pledged: at(pledged, 0).From}
}

// sound returns a small record of two nodes in which every promise is kept.
func sound() *record {
	yes := func(from, until float64, job uint64) try {
		return try{span: at(from, until), Outcome: acked, Job: job, InForce: true}
	}
	one, two := jobView{1, running, 1, 8, 2}, jobView{2, running, 1, 8, 2}
	return &record{
		Caps: []*capOrder{
			{wholeSite, 16000, change{yes(0, 0.1, 0)}, surge{1.25, 0.1}},
			{0, 9000, change{yes(0.2, 0.3, 0)}, surge{1.25, 0.1}},
			{wholeSite, 13000, change{yes(5, 6, 0)}, surge{}},
		},
		Wirings: []*wiringOrder{{[]limit{{"ups", 1, 16000, [sources][]float64{{0.5, 0.5}, {1, 1}}}}, change{yes(0, 0.1, 0)}, at(0.2, 0).From}},
		Submissions: []*submission{
			{Key: "a", GPUs: 8, Command: true, Submit: change{{span: at(1, 1.1), Outcome: unknown}, yes(1.2, 1.3, 1), yes(1.4, 1.5, 1)}},
			{Key: "b", GPUs: 8, Submit: change{yes(1, 1.1, 2)}, Cancel: change{{span: at(8, 8.1), Outcome: acked, State: stopping}}},
			{Key: "c", GPUs: 8, Submit: change{{span: at(21, 22), Outcome: refused}}},
		},
		JobReads: []jobRead{
			{fresh(2, 2.1), true, []jobView{one}},
			{fresh(3, 3.1), true, []jobView{one, two}},
			{aged(4, 4.1, 1.5), false, []jobView{{2, queued, 0, 8, 2}}},
			{fresh(0.5, 1.05), false, []jobView{{ID: 2}}},
		},
		OffsetReads: []offsetRead{
			{fresh(2, 2.1), []offsetView{{1, 0, 0}}},
			{fresh(3, 3.1), []offsetView{{1, 1, 0.5}}},
			{aged(4, 4.1, 1.5), []offsetView{{1, 0, 0}}},
		},
		CapReads: []capRead{{fresh(5.5, 5.6), 16000}, {fresh(7, 7.1), 13000}, {aged(21, 21.1, 2), 13000}},
		GrantReads: []grantRead{
			{fresh(2.1, 2.3), false, 0, floorW + 4000},
			{aged(3, 3.1, 0.7), true, 0, floorW + 3000},
		},
		Holds: [][]hold{
			{leased(2, 2.5, 4000), leased(2.2, 2.5, 3000), lent(19.8, 20.3, 21.1, 200, 1500)},
			{leased(2, 2.5, 2400), leased(2.3, 2.8, 3400), leased(19.9, 20.4, 100)},
		},
		Draws: [][]draw{
			{{at(2, 2.1), 10000, 0}, {at(2.1, 2.5), 7000, 500}, {at(2.5, 3), floorW, 500}, {at(3, 19), 3000, 0}, {at(19, 21.1), 3000, 0}, {at(21.1, 30), floorW + 1500, 500}},
			{{at(2, 2.1), 9000, 0}, {at(2.1, 19.9), floorW, 0}, {at(19.9, 20), floorW + 100, 0}},
		},
		Tasks:  []task{{at(2, 7), "a", 1, 0, 4, true}, {at(2, 7.5), "a", 1, 1, 4, true}},
		Final:  []finalJob{{jobView{1, done, 1, 8, 2}, "a", "", ""}, {jobView{2, cancelled, 1, 8, 2}, "b", "", ""}},
		Faults: []fault{{at(20, 25), "outage", noNode, true}, {at(3, 19), "a node is off", 1, false}, {at(4, 19), "a node is off", 0, false}},

		OutagesKnown: true,
	}
}

// restartOffsets gives job 1 a second attempt, which has had no order yet.
func restartOffsets(r *record) {
	r.Final[0].Attempt = 2
	r.OffsetReads = append(r.OffsetReads, offsetRead{fresh(5, 5.1), []offsetView{{1, 0, 0.5}}})
}

func TestANewAttemptNumbersItsOffsetsAfresh(t *testing.T) {
	r, v := sound(), new(verdict)
	restartOffsets(r)
	if checkOffsetHistories(r, v); len(v.broken) != 0 {
		t.Error(v.broken)
	}
}

func TestEachPlantedFaultIsCaught(t *testing.T) {
	var text strings.Builder
	if !report(&text, sound()) || strings.Contains(text.String(), "untested") {
		t.Fatal(text.String())
	}
	sighting := func(when read, j jobView) func(*record) {
		return func(r *record) { r.JobReads = append(r.JobReads, jobRead{when, false, []jobView{j}}) }
	}
	for _, plant := range []struct {
		check, fault string
		do           func(*record)
	}{
		{"1 cap", "one watt too many", func(r *record) { r.Holds[1][0].Watts++ }},
		{"1 cap", "watts given before they are returned", func(r *record) { r.Holds[1][1].From = at(2.19, 0).From }},
		{"1 cap", "a feeder over its own cap", func(r *record) { r.Caps[1].Watts = 8000 }},
		{"1 cap", "a cut said to be in force too soon", func(r *record) { r.Holds[1][1] = leased(5.9, 6.3, 3500) }},
		{"1 cap", "allocations that pass the cap", func(r *record) { r.Holds[1][2] = lent(19.9, 20.4, 21.2, 100, 1901) }},
		{"1 cap", "a pledge that ends before the loan", func(r *record) { r.Holds[1][2].Watts, r.Holds[0][2].Pledged = 3000, 20.35e9 }},
		{"1 lease", "watts that outlast their lease", func(r *record) { r.Holds[1][2].Uncovered = -time.Millisecond }},
		{"1 lease", "more than the allocation kept", func(r *record) { r.Holds[0][2].Kept = 1501 }},
		{"1 lease", "an allocation raised in an outage", func(r *record) { r.Holds[0] = append(r.Holds[0], lent(22, 20.3, 21.1, 0, 1501)) }},
		{"1 floor", "a draw over the allocation", func(r *record) { r.Draws[0][5].Watts++ }},
		{"1 floor", "an allocation drawn while it is lent", func(r *record) { r.Holds[0][2].Pledged += time.Millisecond }},
		{"1 wiring", "a source one watt over after a loss", func(r *record) { r.Wirings[0].Limits[0].Watts-- }},
		{"1 lease", "a long lease", func(r *record) { r.Holds[1][1].Until += time.Millisecond }},
		{"1 lease", "a renewal without a majority", func(r *record) { r.Holds[1][2].span = at(20.1, 20.6) }},
		{"1 lapses", "a gap on a sound node", func(r *record) { r.Holds[0] = slices.Insert(r.Holds[0], 2, leased(3.1, 3.6, 0)) }},
		{"1 draw", "a peak over the rating", func(r *record) { r.Draws[1][0] = draw{at(2, 2.01), 10001, 0} }},
		{"1 draw", "a peak over a feeder's rating", func(r *record) { r.Draws[0][0] = draw{at(2, 2.01), 11251, 0}; r.Draws[1][0].Watts = floorW }},
		{"1 draw", "a debt over the rating", func(r *record) { r.Draws[1][0], r.Draws[1][1].From = draw{at(2, 2.15), 10000, 0}, 2.15e9 }},
		{"1 draw", "a debt over a feeder's rating", func(r *record) { r.Draws[0][1].Watts = 9000 }},
		{"1 draw", "a rating used after its removal", func(r *record) { r.Draws[1][2].Watts = 7000 }},
		{"1 floor", "a draw that outlasts its lease", func(r *record) { r.Draws[0][1].Until += time.Millisecond }},
		{"1 floor", "ballast that outlasts its lease", func(r *record) { r.Draws[0][3].BallastW = 1 }},
		{"2 kept", "a lost job", func(r *record) { r.Final = r.Final[1:] }},
		{"2 kept", "a doubled job", func(r *record) { r.Final = append(r.Final, finalJob{jobView: jobView{ID: 3}, Key: "a"}) }},
		{"2 kept", "a retry that makes another job", func(r *record) { r.Submissions[0].Submit[2].Job = 3 }},
		{"2 kept", "a refusal that made a job", func(r *record) { r.Final = append(r.Final, finalJob{jobView: jobView{ID: 3}, Key: "c"}) }},
		{"2 kept", "a job from nowhere", func(r *record) { r.Final = append(r.Final, finalJob{Key: "z"}) }},
		{"2 kept", "no answer, ever", func(r *record) { r.Submissions[2].Submit[0].Outcome = unknown }},
		{"2 ran", "a job that waits for ever", func(r *record) { r.Final[0].State = queued }},
		{"2 ran", "a job that is done and never ran", func(r *record) { r.Tasks = nil }},
		{"2 ran", "a job that is cancelled unasked", func(r *record) { r.Final[0].State = cancelled }},
		{"2 ran", "a failure with no cause", func(r *record) { r.Final[0].State = failed }},
		{"2 ran", "two attempts at once", func(r *record) { r.Tasks = append(r.Tasks, task{at(6, 8), "a", 2, 0, 4, true}) }},
		{"2 ran", "one attempt twice", func(r *record) { r.Tasks = append(r.Tasks, task{at(8, 9), "a", 1, 0, 4, true}) }},
		{"3 budget", "a start after a cut", func(r *record) { r.JobReads[0].span, r.JobReads[1].span = at(6.1, 6.2), at(6.5, 6.6) }},
		{"3 budget", "a start that one task's end does not pay for", func(r *record) { r.JobReads[0].span, r.JobReads[1].span = at(6.1, 6.2), at(7.1, 7.2) }},
		{"3 budget", "a start that is one watt over", func(r *record) { r.Caps[0].Watts-- }},
		{"3 budget", "a start paid for by a task of an earlier attempt", func(r *record) {
			r.Caps[0].Watts--
			r.Tasks = append(r.Tasks, task{at(1, 1.5), "a", 0, 0, 4, true})
		}},
		{"3 majority", "an acknowledgement", func(r *record) { r.Submissions[2].Submit[0].Outcome = acked }},
		{"3 majority", "a start", func(r *record) { r.Tasks[0].span = at(22, 23) }},
		{"3 majority", "a fresh read", func(r *record) { r.CapReads[2].read = fresh(21, 21.1) }},
		{"5 jobs", "an old state, unmarked", sighting(fresh(4, 4.1), jobView{2, queued, 0, 8, 2})},
		{"5 jobs", "an old state, older than it says", sighting(aged(4, 4.1, 0.5), jobView{2, queued, 0, 8, 2})},
		{"5 jobs", "not found after its acknowledgement", sighting(fresh(1.2, 1.3), jobView{ID: 2})},
		{"5 jobs", "found before its submission", sighting(fresh(0.1, 0.2), jobView{2, queued, 0, 8, 2})},
		{"5 jobs", "running after its cancellation", sighting(fresh(9, 9.1), jobView{2, running, 1, 8, 2})},
		{"5 jobs", "cancelled before it was asked", sighting(fresh(7, 7.1), jobView{2, cancelled, 1, 8, 2})},
		{"5 jobs", "two ends", sighting(fresh(9, 9.1), jobView{1, failed, 1, 8, 2})},
		{"5 offsets", "an old offset, unmarked", func(r *record) { r.OffsetReads[2].read = fresh(4, 4.1) }},
		{"5 offsets", "two orders with one number", func(r *record) { r.OffsetReads[2].Offsets[0] = offsetView{1, 1, 0.6} }},
		{"5 offsets", "an order forgotten within an attempt", func(r *record) { restartOffsets(r); r.Final[0].Attempt = 1 }},
		{"5 offsets", "an order of the attempt before", func(r *record) {
			restartOffsets(r)
			r.OffsetReads = append(r.OffsetReads, offsetRead{fresh(6, 6.1), []offsetView{{1, 1, 0.5}}})
		}},
		{"5 caps", "an old cap", func(r *record) { r.CapReads[1].Watts = 16000 }},
		{"5 grants", "an old grant, unmarked", func(r *record) { r.GrantReads[0].span = at(2.25, 2.3) }},
		{"5 grants", "an old grant, older than it says", func(r *record) { *r.GrantReads[1].AgeS = 0.4 }},
		{"processes", "a crash", func(r *record) { r.Troubles = []string{"a process ended by itself"} }},
		{"5 marks", "a stale answer to a strict read", func(r *record) { r.CapReads[2].Asked = strict }},
		{"5 marks", "no mark where stale was asked for", func(r *record) { r.CapReads[2].Stale = false }},
		{"5 marks", "a stale row on a fresh page", func(r *record) { r.GrantReads[1].PageStale, r.GrantReads[1].Asked = false, byDefault }},
	} {
		r, v := sound(), new(verdict)
		plant.do(r)
		for _, check := range checks {
			if check.name == plant.check {
				check.judge(r, v)
			}
		}
		if len(v.broken) == 0 {
			t.Errorf("%s missed %s", plant.check, plant.fault)
		}
	}
}
