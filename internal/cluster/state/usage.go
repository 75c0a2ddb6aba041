package state

import (
	"cmp"
	"iter"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"time"

	"splay/internal/base/site"
)

// Usage is what jobs have used, by the hour. It is entered while they run, so it does not depend on how long
// their records are kept. Each user has a row for each day, and another for each label of that day's jobs.
// See journal/usage.md.

const (
	// KeepUsageBytes bounds the rows. Over it, the oldest day is forgotten.
	KeepUsageBytes = 64 << 20
	// One user's rows for one day list at most MaxUsageNames labels, and MaxUsageValues values
	// of each. So labels that differ for every job cannot use up the site's history.
	MaxUsageNames  = 16
	MaxUsageValues = 64
	// SimulatedPrefix begins the labels that describe a simulated job. They get no rows.
	SimulatedPrefix = "simulated."

	// longestEntry bounds the rows that one entry makes after a step of the clock.
	longestEntry = 30 * day
	keepRestores = 64
	day          = 24 * time.Hour
)

// Amount is energy, and the time for which accelerators were held.
type Amount struct {
	_             struct{} `cbor:",toarray"`
	Joules        int64
	AcceleratorMS int64
}

func (a *Amount) add(b Amount) {
	a.Joules += b.Joules
	a.AcceleratorMS += b.AcceleratorMS
}

// Period is the time from From up to To.
type Period struct {
	_        struct{} `cbor:",toarray"`
	From, To site.Time
}

func (p Period) within(q Period) Period {
	return Period{From: max(p.From, q.From), To: min(p.To, q.To)}
}

func (p Period) milliseconds() int64 {
	const ms = site.Time(time.Millisecond)
	return int64(max(0, p.To/ms-p.From/ms))
}

func truncate(t site.Time, unit time.Duration) site.Time { return t - t%site.Time(unit) }

// UsageBounds says for what time usage is known.
type UsageBounds struct {
	// Began is when the cluster reached V2, or 0 if it was founded so.
	Began site.Time `cbor:"1,keyasint,omitempty"`
	// Kept is the start of the first day that has not been forgotten, or 0 if none has.
	Kept site.Time `cbor:"2,keyasint,omitempty"`
	// Latest is the time of the last entry, and Restores the times from that of a backup to its restore.
	Latest   site.Time `cbor:"3,keyasint,omitempty"`
	Restores []Period  `cbor:"4,keyasint,omitempty"`
}

// usageKey names a row. With no Name it is of all the user's jobs.
type usageKey struct {
	_    struct{} `cbor:",toarray"`
	Day  site.Time
	User string
	Name string
	// Unlisted marks the row of the jobs whose value for Name has no row, or with no Name, of those with a label that has none.
	Unlisted bool
	Value    string
}

// usageRow is never changed once it is stored.
type usageRow struct {
	Key usageKey `cbor:"1,keyasint,omitzero" since:"2"`
	// Hours are those of the day from First on.
	First int      `cbor:"2,keyasint,omitempty" since:"2"`
	Hours []Amount `cbor:"3,keyasint,omitempty" since:"2"`
}

func (r *usageRow) less(other *usageRow) bool {
	a, b := &r.Key, &other.Key
	if a.Day != b.Day {
		return a.Day < b.Day
	}
	if order := cmp.Or(strings.Compare(a.User, b.User), strings.Compare(a.Name, b.Name)); order != 0 {
		return order < 0
	}
	if a.Unlisted != b.Unlisted {
		return b.Unlisted
	}
	return a.Value < b.Value
}

// bytes is about the memory that the row takes.
func (r *usageRow) bytes() int {
	return 112 + len(r.Key.User) + len(r.Key.Name) + len(r.Key.Value) + 16*len(r.Hours)
}

func (s *State) putUsage(row *usageRow) {
	if old, replaced := s.usage.Set(row); replaced {
		s.usageBytes -= old.bytes()
	}
	s.usageBytes += row.bytes()
}

// usageFrom yields the rows from a key on.
func (s *State) usageFrom(key usageKey) iter.Seq[*usageRow] {
	return func(yield func(*usageRow) bool) { s.usage.Ascend(&usageRow{Key: key}, yield) }
}

// unentered returns the time up to at for which a job's latest attempt has no entry yet.
func (s *State) unentered(job *Job, at site.Time) Period {
	from := cmp.Or(job.Entered, max(job.Submitted, job.Started, s.head.Usage.Began))
	return Period{From: min(at, max(from, at.Add(-longestEntry))), To: at}
}

// stillHeld counts the accelerators of a placed job's tasks that have not ended.
func (s *State) stillHeld(job *Job) (accelerators int) {
	if job.Tasks == len(job.Placement) {
		return job.Accelerators
	}
	for _, piece := range job.Placement {
		if node := s.Node(piece.Node); node != nil && node.Holds(job.ID, job.Attempt) {
			accelerators += piece.Slots.Count()
		}
	}
	return accelerators
}

// release takes a task off its node, and enters the rest of its accelerators' time.
func (s *State) release(node *Node, task int) {
	ended := &node.Assignment.Tasks[task]
	if job := s.Job(ended.Job); s.version >= V2 {
		s.enterUsage(job, s.unentered(job, s.changes.At), ended.Slots.Count(), 0)
	}
	s.assign(node, slices.Delete(slices.Clone(node.Assignment.Tasks), task, task+1))
}

// enterEnergy enters energy in a job's unstored copy, and with it the time of the accelerators that the job still holds.
func (s *State) enterEnergy(at site.Time, job *Job, joules int64) {
	switch {
	case s.version < V2:
	case job.State.Placed():
		s.enterUsage(job, s.unentered(job, at), s.stillHeld(job), joules)
		job.Entered = at
	default:
		s.enterUsage(job, s.unentered(job, job.Since()), 0, joules)
	}
}

// enterUsage shares out a job's use over the hours of a period, as if its draw had been even.
func (s *State) enterUsage(job *Job, p Period, accelerators int, joules int64) {
	s.head.Usage.Latest = p.To
	for {
		hour := truncate(p.From, time.Hour)
		part := p.within(Period{From: hour, To: hour.Add(time.Hour)})
		amount := Amount{Joules: joules, AcceleratorMS: int64(accelerators) * part.milliseconds()}
		if part.To < p.To {
			high, low := bits.Mul64(uint64(joules), uint64(part.To-part.From))
			share, _ := bits.Div64(high, low, uint64(p.To-p.From))
			amount.Joules = int64(share)
		}
		if amount != (Amount{}) && hour >= s.head.Usage.Kept {
			s.enterHour(job, hour, amount)
		}
		if p.From, joules = part.To, joules-amount.Joules; p.From == p.To {
			break
		}
	}
	s.forgetUsage(KeepUsageBytes)
}

func (s *State) enterHour(job *Job, hour site.Time, amount Amount) {
	all := usageKey{Day: truncate(hour, day), User: job.User}
	index, unlisted := int(hour.Sub(all.Day)/time.Hour), false
	s.addToRow(all, index, amount)
	for _, name := range slices.Sorted(maps.Keys(job.Labels)) {
		if strings.HasPrefix(name, SimulatedPrefix) {
			continue
		}
		// The last row goes to several labels alike, and takes the amount once.
		if key := s.rowFor(all, name, job.Labels[name]); key.Name != "" || !unlisted {
			unlisted = unlisted || key.Name == ""
			s.addToRow(key, index, amount)
		}
	}
}

// rowFor returns the row in which a label counts, among those of one user's day.
func (s *State) rowFor(all usageKey, name, value string) usageKey {
	key := usageKey{Day: all.Day, User: all.User, Name: name, Value: value}
	if _, known := s.usage.Get(&usageRow{Key: key}); known {
		return key
	}
	names, values, last := 0, 0, ""
	for row := range s.usageFrom(all) {
		if row.Key.Day != all.Day || row.Key.User != all.User {
			break
		}
		if row.Key.Name != last {
			names, last = names+1, row.Key.Name
		}
		if last == name {
			values++
		}
	}
	switch {
	case values == 0 && names >= MaxUsageNames || len(name) > MaxNameBytes:
		key.Name, key.Value, key.Unlisted = "", "", true
	case values >= MaxUsageValues || len(value) > MaxNameBytes:
		key.Value, key.Unlisted = "", true
	}
	return key
}

func (s *State) addToRow(key usageKey, hour int, amount Amount) {
	row := &usageRow{Key: key, First: hour}
	old, known := s.usage.Get(row)
	if !known {
		old = &usageRow{First: hour}
	}
	row.First = min(old.First, hour)
	row.Hours = make([]Amount, max(old.First+len(old.Hours), hour+1)-row.First)
	copy(row.Hours[old.First-row.First:], old.Hours)
	row.Hours[hour-row.First].add(amount)
	s.putUsage(row)
}

// forgetUsage forgets whole days, the oldest first, until the rest fit.
func (s *State) forgetUsage(bytes int) {
	for row, ok := s.usage.Min(); ok && (s.usageBytes > bytes || row.Key.Day < s.head.Usage.Kept); row, ok = s.usage.Min() {
		s.usage.Delete(row)
		s.usageBytes -= row.bytes()
		s.head.Usage.Kept = row.Key.Day.Add(day)
	}
}
