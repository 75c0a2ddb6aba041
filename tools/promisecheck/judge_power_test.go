package main

import "testing"

// borrowing returns a record in which job 2 starts on just the 200 W that job 1 leaves, and job 4 then takes the place of job 3.
func borrowing() *record {
	r := &record{
		Holds:      make([][]hold, 2),
		Caps:       []*capOrder{{wholeSite, 2*floorW + 12*leastW - 200, change{{span: at(0, 0.1), Outcome: acked}}, surge{}}},
		SavedReads: []capRead{{fresh(0.5, 0.6), 900}, {fresh(0.7, 0.8), 200}, {aged(1.5, 1.6, 1), 900}, {fresh(2.5, 2.6), 200}, {fresh(4, 4.1), 200}, {fresh(5, 5.1), 900}},
	}
	for id := uint64(1); id <= 4; id++ {
		r.Submissions = append(r.Submissions, &submission{MayBorrow: id == 2, Submit: change{{Outcome: acked, Job: id}}})
	}
	one, two, three, four := jobView{1, running, 1, 8, 1}, jobView{2, running, 1, 2, 1}, jobView{3, running, 1, 2, 1}, jobView{4, running, 1, 2, 1}
	r.JobReads = []jobRead{
		{fresh(1, 1.1), true, []jobView{one, three}},
		{fresh(2, 2.1), true, []jobView{one, two, three}},
		{fresh(3, 3.1), true, []jobView{one, two, four}},
	}
	return r
}

func TestOnlyAPreemptibleJobStartsOnWhatMeasuredJobsLeave(t *testing.T) {
	for _, c := range []struct {
		name     string
		do       func(*record)
		breaches int
	}{
		{"a borrower, and a start beside it", func(*record) {}, 0},
		{"one watt too many", func(r *record) { r.Caps[0].Watts-- }, 2},
		{"no job is measured", func(r *record) { r.SavedReads = nil }, 2},
		{"the borrower is not preemptible", func(r *record) { r.Submissions[1].MayBorrow = false }, 2},
		{"a firm start on the difference, beside a preemptible job that borrowed nothing", func(r *record) {
			r.JobReads[1].Jobs = r.JobReads[1].Jobs[:2]
		}, 1},
	} {
		r, v := borrowing(), new(verdict)
		c.do(r)
		if checkBudget(r, v); len(v.broken) != c.breaches {
			t.Errorf("%s: want %d breaches, got %q", c.name, c.breaches, v.broken)
		}
	}
}
