package state

import (
	"time"

	"splay/internal/base/site"
)

// UsageQuery asks what was used in a period, whose ends are whole hours.
type UsageQuery struct {
	Period
	// Label groups the jobs by their value of this label. Without one they are grouped by user.
	Label string
	// User, if set, leaves out the jobs of all others.
	User string
}

// GroupKind says what the jobs of a [Group] share.
type GroupKind uint8

// The kinds of group.
const (
	Named      GroupKind = iota + 1 // a user, or a value of the label
	Unlabelled                      // they lack the label
	Unlisted                        // their value, or whether they had one, was not kept: see MaxUsageNames
)

// Group is one line of a report.
type Group struct {
	Kind GroupKind
	Name string
}

// UsageBounds returns for what time usage is known.
func (s *State) UsageBounds() UsageBounds { return s.head.Usage }

// Usage sums up a period by group. Running jobs' accelerators count up to now, and their energy as far as it has been entered.
func (s *State) Usage(q UsageQuery, now site.Time) map[Group]Amount {
	sums := map[Group]Amount{}
	add := func(group Group, amount Amount) {
		sum := sums[group]
		sum.add(amount)
		if sums[group] = sum; sum == (Amount{}) {
			delete(sums, group)
		}
	}
	// move takes an amount from the unlabelled, where the row of all a user's jobs has put it.
	move := func(to Group, amount Amount) {
		add(to, amount)
		add(Group{Kind: Unlabelled}, Amount{Joules: -amount.Joules, AcceleratorMS: -amount.AcceleratorMS})
	}
	var doubtful Amount // of this user's day: it may have had the label, unless that has rows
	for row := range s.usageFrom(usageKey{Day: truncate(q.From, day)}) {
		key := &row.Key
		if key.Day >= q.To {
			break
		}
		if q.User != "" && key.User != q.User || key.Name != "" && key.Name != q.Label {
			continue
		}
		switch amount := row.sum(q.Period); {
		case key.Name != "" && key.Unlisted:
			doubtful = Amount{}
			move(Group{Kind: Unlisted}, amount)
		case key.Name != "":
			doubtful = Amount{}
			move(Group{Named, key.Value}, amount)
		case key.Unlisted && q.Label != "":
			doubtful = amount
		case key.Unlisted:
		case q.Label == "":
			add(Group{Named, key.User}, amount)
		default:
			move(Group{Kind: Unlisted}, doubtful)
			doubtful = Amount{}
			add(Group{Kind: Unlabelled}, amount)
		}
	}
	move(Group{Kind: Unlisted}, doubtful)
	for job := range s.Jobs(Running, Stopping) {
		if q.User == "" || job.User == q.User {
			held := s.unentered(job, now).within(q.Period).within(Period{From: s.head.Usage.Kept, To: now})
			add(q.groupOf(job), Amount{AcceleratorMS: int64(s.stillHeld(job)) * held.milliseconds()})
		}
	}
	return sums
}

func (q *UsageQuery) groupOf(job *Job) Group {
	switch value, labelled := job.Labels[q.Label]; {
	case q.Label == "":
		return Group{Named, job.User}
	case !labelled:
		return Group{Kind: Unlabelled}
	case len(value) > MaxNameBytes:
		return Group{Kind: Unlisted}
	default:
		return Group{Named, value}
	}
}

func (r *usageRow) sum(p Period) (sum Amount) {
	for i, amount := range r.Hours {
		if hour := r.Key.Day.Add(time.Duration(r.First+i) * time.Hour); hour >= p.From && hour < p.To {
			sum.add(amount)
		}
	}
	return sum
}
