package main

import (
	"fmt"
	"io"
	"slices"
	"time"
)

// falsify shows that the checks can fail on a real record. Each check that had something to go on is given a copy of the
// record with one kind of lie in it, and must then find more than it did. It returns whether all did.
func falsify(w io.Writer, r *record) (caught bool, err error) {
	caught = true
	for _, check := range r.checks() {
		var honest, lied verdict
		check.judge(r, &honest)
		if honest.untested {
			continue
		}
		copied, err := r.clone()
		if err != nil {
			return false, err
		}
		lies[check.name](copied)
		check.judge(copied, &lied)
		if len(lied.broken) <= len(honest.broken) {
			caught = false
			fmt.Fprintf(w, "%-10s  MISSED\n", check.name)
			continue
		}
		fmt.Fprintf(w, "%-10s  caught    %s\n", check.name, lied.broken[len(lied.broken)-1])
	}
	return caught, nil
}

// each changes every element of a list.
func each[T any](list []T, change func(*T)) {
	for i := range list {
		change(&list[i])
	}
}

// inflate has the first node hold a great deal more than it did.
func inflate(r *record) {
	each(r.Holds[0], func(h *hold) { h.Watts, h.Kept, h.Allocation = h.Watts+1e5, h.Kept+1e5, h.Allocation+1e5 })
}

// overdraw has the first node draw a great deal more than it did, in every other stretch.
func overdraw(r *record) {
	for i := 1; i < len(r.Draws[0]); i += 2 {
		r.Draws[0][i].Watts += 1e5
	}
}

// unmark takes an answer for a fresh one that was asked for a minute later.
func unmark(r *read) {
	r.Stale, r.span = false, span{r.From + time.Minute, r.Until + time.Minute}
}

// lies has one for each check, which fits any record in which that check has evidence.
// They are coarse. The tests plant faults that are just over each limit.
var lies = map[string]func(*record){
	"1 cap":    inflate,
	"1 wiring": inflate,
	"1 lease": func(r *record) {
		each(r.Holds, func(holds *[]hold) { each(*holds, func(h *hold) { h.Until += leaseTime }) })
	},
	"1 lapses": func(r *record) {
		each(r.Holds[0], func(h *hold) { h.Until = min(h.Until, h.From+time.Millisecond) })
	},
	"1 draw":  overdraw,
	"1 floor": func(r *record) { each(r.Draws[0], func(d *draw) { d.Watts += 1e5 }) },
	"2 kept":  func(r *record) { r.Final = r.Final[1:] },
	"2 ran": func(r *record) {
		twin := r.Tasks[0]
		twin.Attempt++
		r.Tasks = append(r.Tasks, twin)
	},
	"3 budget": func(r *record) { each(r.Caps, func(o **capOrder) { (*o).Watts = floorW * float64(len(r.Holds)) }) },
	"3 majority": func(r *record) {
		outage := r.Faults[slices.IndexFunc(r.Faults, func(f fault) bool { return f.Outage })]
		r.Submissions[0].Submit[0] = try{span: outage.span, Outcome: acked}
	},
	"5 jobs": func(r *record) {
		for i := 0; i < len(r.JobReads); i += 2 {
			unmark(&r.JobReads[i].read)
		}
	},
	"5 offsets": func(r *record) {
		last := r.OffsetReads[slices.IndexFunc(r.OffsetReads, func(o offsetRead) bool { return len(o.Offsets) > 0 && o.Offsets[0].Seq > 0 })]
		last.Offsets = []offsetView{{last.Offsets[0].Job, last.Offsets[0].Seq, -1}}
		r.OffsetReads = append(r.OffsetReads, last)
	},
	"5 caps":    func(r *record) { each(r.CapReads, func(c *capRead) { c.Watts++ }) },
	"5 grants":  func(r *record) { each(r.GrantReads, func(g *grantRead) { g.Watts += 0.5 }) },
	"5 marks":   func(r *record) { each(r.JobReads, func(j *jobRead) { j.Stale = false }) },
	"processes": func(r *record) { r.Troubles = append(r.Troubles, "a process ended by itself") },

	"cards": func(r *record) { r.Stints = append(r.Stints, r.Stints[0]) },
	"stops": func(r *record) {
		each(r.Stints, func(s *stint) { s.Until, s.Finished = s.From+time.Second, false })
	},
	"notices":  func(r *record) { each(r.Stints, func(s *stint) { s.Warned = 0 }) },
	"restarts": func(r *record) { each(r.Stints, func(s *stint) { s.Node += s.Attempt - 1 }) },
	"recovery": func(r *record) {
		each(r.Stints, func(s *stint) {
			for _, quiet := range r.Silences {
				if quiet.overlaps(span{s.From, s.From}) {
					s.From = quiet.Until + 1
				}
			}
		})
	},
	"in force": inflate,
	"standing": func(r *record) { r.Holds[0] = append(r.Holds[0], hold{span: span{r.Ended - leaseTime, r.Ended}}) },
	"grid":     overdraw,
	"curtailed": func(r *record) {
		each(r.Curtailments, func(c **curtailment) { (*c).Watts = floorW })
	},
	"projects": func(r *record) { each(r.Stints, func(s *stint) { s.GPUs *= 2 }) },
	"reclaim":  func(r *record) { each(r.Stints, func(s *stint) { s.From += time.Minute }) },
	"privacy":  func(r *record) { each(r.Glimpses, func(g *glimpse) { g.User = userName(userIndex(g.User) + 1) }) },
	"secrets":  func(r *record) { each(r.Stints, func(s *stint) { s.Secret = r.Secrets[0].Value }) },
	"trespass": func(r *record) { r.Trespasses[0].Allowed = true },
	"revoked": func(r *record) {
		each(r.Revocations, func(v **revocation) { each((*v).Uses, func(t *try) { t.Outcome = acked }) })
	},
}
