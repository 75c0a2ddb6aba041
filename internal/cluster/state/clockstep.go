package state

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/events"
	"splay/internal/power/curtail"
)

// ClockStep moves the stored dates after a step of the site clock, so that what was ordered keeps its meaning. A leader
// proposes it as it starts a new site clock, and before anything has gone by that, or else with GivenBy.
//
// The step is known to be between Least and Most. Each date moves by whichever is safe: a curtailment begins and a token
// expires by the Least, and a curtailment ends and a job begins by the Most.
type ClockStep struct {
	// Number is one more than the [ClockSteps.Count] that the step was measured at. A repeat therefore changes nothing.
	Number uint64        `cbor:"1,keyasint"`
	Least  time.Duration `cbor:"2,keyasint,omitempty"`
	Most   time.Duration `cbor:"3,keyasint,omitempty"`
	// A time that was given from now, such as "for an hour", always moves. One that was given as a date, such as "until 19:00",
	// stays if DatesStand, which says that the new clock is known to be right. Otherwise it is kept by both clocks.
	DatesStand bool `cbor:"4,keyasint,omitempty"`
	// Unproven stands alone. It is a time that only one wall clock says has passed since the log's last change.
	// A curtailment that held before it keeps what it then had left.
	Unproven time.Duration `cbor:"5,keyasint,omitempty"`
	// GivenBy is set if the step was found only after the new clock had started. It is the time of the log's last change by
	// the old clock, and only what was ordered by then moves. Running attempts stay, since they have been billed by the new one.
	GivenBy site.Time `cbor:"2020,keyasint,omitempty"`
	// Between comes only with GivenBy, and only if the clock started more than once before the step was found.
	Between StepBetween `cbor:"2180,keyasint,omitzero"`
}

// StepBetween is the part of a [ClockStep] that may have come after its first outage. It moves what was ordered after
// [ClockStep.GivenBy], and no later than Until.
type StepBetween struct {
	Until site.Time     `cbor:"2181,keyasint,omitempty"`
	Least time.Duration `cbor:"2182,keyasint,omitempty"`
	Most  time.Duration `cbor:"2183,keyasint,omitempty"`
}

// ClockDoubt is the outages of all the controllers whose lengths nothing but their wall clocks has told. It is stored,
// since a node that remembers the time may not call until the controller has restarted again.
type ClockDoubt struct {
	// From is the time of the log's last change before the first outage, and First is how long that outage seemed.
	From  site.Time     `cbor:"2184,keyasint,omitempty"`
	First time.Duration `cbor:"2185,keyasint,omitempty"`
	// LastFrom is the time of the log's last change before the latest outage, and Later is how long all but the first seemed.
	LastFrom site.Time     `cbor:"2186,keyasint,omitempty"`
	Later    time.Duration `cbor:"2187,keyasint,omitempty"`
}

// ClockDoubt returns the stored doubt, which is zero if there is none.
func (s *State) ClockDoubt() ClockDoubt { return s.head.ClockDoubt }

// noteClockDoubt is for every command.
func (s *State) noteClockDoubt(c *Command) {
	if c.ClockDoubt != nil {
		s.head.ClockDoubt = *c.ClockDoubt
	}
}

// spares reports whether a time is by a later clock than the one that the whole step began from.
func (r *ClockStep) spares(ordered site.Time) bool { return r.GivenBy != 0 && ordered > r.GivenBy }

// since returns the part of the step that came after something was ordered, or nil if its dates are by the present clock already.
func (r *ClockStep) since(ordered site.Time) *ClockStep {
	switch {
	case !r.spares(ordered):
		return r
	case ordered <= r.Between.Until:
		return &ClockStep{Number: r.Number, Least: r.Between.Least, Most: r.Between.Most}
	}
	return nil
}

// MostDoubt is the widest difference of two clocks that a date is kept across, and allows for any mistake of zone.
// Keeping a date by two clocks that are years apart would curtail a site for years.
const MostDoubt = 24 * time.Hour

// ClockSteps sums up the [ClockStep] commands so far.
type ClockSteps struct {
	Count uint64 `cbor:"1,keyasint,omitempty"`
	// Shift is the sum of the steps.
	Shift time.Duration `cbor:"2,keyasint,omitempty"`
}

// ClockSteps returns how often and how far the stored dates have been moved.
func (s *State) ClockSteps() ClockSteps { return s.head.ClockSteps }

// LatestChange returns the site time of the latest command that changed anything, or 0 in a format that does not keep it.
func (s *State) LatestChange() site.Time { return s.head.Recording.Latest }

// HasDates reports whether a small step of the site clock could change what a curtailment or a token does.
func (s *State) HasDates() bool {
	latest := s.LatestChange()
	// A restore is dated by one machine's wall clock. If that was fast, what seems over may still hold.
	if restores := s.head.Recording.Restores; s.head.Book.Held && len(restores) > 0 {
		latest = min(latest, restores[len(restores)-1].From)
	}
	found := slices.ContainsFunc(s.head.Curtailments, func(c Curtailment) bool { return !c.Course.Over(latest) })
	s.tokens.Scan(func(_ string, token Token) bool {
		found = found || token.Expires > latest
		return !found
	})
	return found
}

// voidsDates reports whether the new clock is too far out for a date to mean anything by it.
// The dates then become times from now, and so move back if the clock is put right.
func (r *ClockStep) voidsDates() bool {
	return !r.DatesStand && max(r.Least.Abs(), r.Most.Abs()) > MostDoubt
}

// moves returns how far a time moves that must not come too late, and how far one that must not come too soon.
func (r *ClockStep) moves(dated bool) (early, late time.Duration) {
	switch {
	case !dated || r.voidsDates():
		return r.Least, r.Most
	case r.DatesStand:
		return 0, 0
	}
	return min(r.Least, 0), max(r.Most, 0)
}

func (s *State) stepClock(at site.Time, r *ClockStep) Result {
	if r.Number != s.head.ClockSteps.Count+1 {
		return Result{Duplicate: true}
	}
	s.head.ClockSteps = ClockSteps{Count: r.Number, Shift: s.head.ClockSteps.Shift + r.Most}
	if r.GivenBy != 0 {
		s.head.ClockDoubt = ClockDoubt{}
	}
	before := s.head.Curtailments
	s.moveCurtailments(at, r)
	for _, token := range s.tokens.Values() {
		if part := r.since(token.Issued); token.Expires != 0 && part != nil {
			token.Expires = max(token.Expires.Add(part.Least), 1)
			s.tokens.Set(token.ID, token)
		}
	}
	if s.version < V6 {
		s.stepJobsFormat5(r)
		return Result{}
	}
	s.stepJobs(r, before)
	s.stepOtherRecords(r)
	return Result{}
}

// moveCurtailments also moves the nodes' copies, so that no node has the new clock with the old dates.
func (s *State) moveCurtailments(at site.Time, r *ClockStep) {
	orders, cuts := slices.Clone(s.head.Curtailments), slices.Clone(s.head.Book.Cuts)
	for i := range orders {
		c := &orders[i]
		old, part := c.Course, r.since(c.Ordered)
		switch {
		case part == nil, c.EndedBy != "" && r.spares(c.Course.Until):
		case c.resumes(at.Add(-r.Unproven)) && r.Unproven > 0:
			c.Course.Until = c.Course.Until.Add(r.Unproven)
			c.Ordered = at // which gives it a new record in the history
		case r.Unproven == 0:
			before := at.Add(-part.Most) // the earliest that its site clock can read by now
			if !c.Course.Over(min(at, before)) {
				c.move(before, part)
			}
		}
		if was := s.head.Curtailments[i]; *c != was {
			c.Step, c.FirstOrdered = r.Number, cmp.Or(was.FirstOrdered, was.Ordered)
		}
		for j, cut := range s.head.Book.Cuts {
			if cut.Scope == c.Scope && cut.Course == old {
				cuts[j].Course = c.Course
			}
		}
	}
	s.head.Curtailments = orders
	s.head.Book.SetCuts(cuts)
}

// resumes reports whether the curtailment held at a time, and has an end that a step of the clock would bring nearer.
func (c *Curtailment) resumes(at site.Time) bool {
	return c.Course.Holds(at) && c.Course.Until != curtail.Forever
}

// HeldUntilADate reports whether a curtailment with an end held at the time of the log's last change.
func (s *State) HeldUntilADate() bool {
	return slices.ContainsFunc(s.head.Curtailments, func(c Curtailment) bool { return c.resumes(s.LatestChange()) })
}

// CurtailmentPending reports whether a curtailment had yet to end at the time of the log's last change.
func (s *State) CurtailmentPending() bool { return s.Curtailed(s.LatestChange()) }

// move is for a curtailment that has yet to end by one clock or the other. before is the time by the last site clock.
func (c *Curtailment) move(before site.Time, r *ClockStep) {
	early, late := r.moves(!c.Undated)
	// One that held stays held, even at a server that has the new dates a moment before the new clock.
	if c.Course.By <= before {
		early = min(early, 0)
	}
	// An order with no start was for now, even if it named the date of its end.
	if c.Course.By == c.Ordered {
		early = min(early, r.Least)
	}
	if c.EndedBy != "" {
		late = r.Most
	}
	c.Ordered = c.Ordered.Add(r.Most)
	c.Undated = c.Undated || r.voidsDates()
	c.Course.By = c.Course.By.Add(early)
	if c.Course.Until != curtail.Forever {
		c.Course.Until = c.Course.Until.Add(late)
	}
}

func (s *State) clockSettings() events.Settings {
	var all events.Settings
	all.Add("", "steps", s.head.ClockSteps.Count)
	all.Add("", "their_sum_s", s.head.ClockSteps.Shift.Round(time.Second).Seconds())
	return all
}
