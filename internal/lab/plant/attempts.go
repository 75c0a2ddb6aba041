package plant

import (
	"cmp"
	"slices"
	"time"
)

// Attempt is one run of a job, as the hardware saw it.
type Attempt struct {
	Number uint32
	// Started is when its first rank began, Running when its last rank did, and Ended when its last rank had stopped.
	// Running and Ended are negative if they have not come.
	Started, Running, Ended time.Duration
	// LostS is the full-speed work that it had not saved when a fault struck it.
	LostS float64
	// Ranks is nil unless Config.TimeRanks is set.
	Ranks *RankTimes

	live int // its ranks on this plant that have begun and not ended
}

// RankTimes has the instants at which an attempt's ranks began and stopped, in no order.
type RankTimes struct{ Began, Left []time.Duration }

// noteBegun counts a rank that begins. A rank whose node heard late may begin after the others have ended.
func (p *Plant) noteBegun(key attempt) {
	a := p.attempts[key]
	if a == nil {
		a = &Attempt{Number: key.nth, Started: p.now, Running: -1}
		if p.config.TimeRanks {
			a.Ranks = &RankTimes{}
		}
		p.attempts[key] = a
	}
	if a.Ranks != nil {
		a.Ranks.Began = append(a.Ranks.Began, p.now)
	}
	a.live++
	a.Ended = -1
}

// noteLeft counts a rank that had begun, and has ended.
func (p *Plant) noteLeft(key attempt) {
	a := p.attempts[key]
	if a.Ranks != nil {
		a.Ranks.Left = append(a.Ranks.Left, p.now)
	}
	a.live--
	if a.live == 0 {
		a.Ended = p.now
	}
}

// Attempts returns the attempts of which a rank has begun on this plant, by scenario.Job.Index and in order.
func (p *Plant) Attempts() map[int][]Attempt {
	byJob := map[int][]Attempt{}
	for key, a := range p.attempts {
		if job := p.config.Lookup(key.job); job != nil {
			copied := *a
			if a.Ranks != nil {
				copied.Ranks = new(*a.Ranks) // The plant only appends, so the copy's slices never change.
			}
			byJob[job.Index] = MergeAttempt(byJob[job.Index], copied)
		}
	}
	return byJob
}

// MergeAttempt adds one plant's account of an attempt to a job's ordered list, which may have another plant's.
func MergeAttempt(list []Attempt, a Attempt) []Attempt {
	i, found := slices.BinarySearchFunc(list, a, func(x, y Attempt) int { return cmp.Compare(x.Number, y.Number) })
	if !found {
		return slices.Insert(list, i, a)
	}
	whole := &list[i]
	whole.Started = min(whole.Started, a.Started)
	// Each plant sets a gang running when it has heard that the last rank has begun. The first to hear is that rank's own.
	if whole.Running < 0 || a.Running >= 0 && a.Running < whole.Running {
		whole.Running = a.Running
	}
	if whole.Ended >= 0 && (a.Ended < 0 || a.Ended > whole.Ended) {
		whole.Ended = a.Ended
	}
	whole.LostS = max(whole.LostS, a.LostS)
	if a.Ranks != nil {
		whole.Ranks = &RankTimes{slices.Concat(whole.Ranks.Began, a.Ranks.Began), slices.Concat(whole.Ranks.Left, a.Ranks.Left)}
	}
	return list
}
