package testbed

import (
	"context"
	"errors"
	"time"

	"splay/internal/base/site"
	"splay/internal/daemon/clock"
	"splay/internal/lab/plant"
	"splay/internal/lab/scenario"
)

// exchangeEvery is how often each machine is asked what has happened. News of a
// gang reaches another machine within two of these.
const exchangeEvery = 5 * time.Millisecond

// checkEvery replaces it for a machine with no nodes, which has no such news.
const checkEvery = 25 * time.Millisecond

// begin makes the present time 0, and from then on follows each machine's clock.
func (s *Site) begin(ctx context.Context) error {
	s.mu.Lock()
	s.zero = clock.Now()
	s.mu.Unlock()
	err := s.each(func(m *remote) error {
		ahead, _, err := m.offset()
		if m.zero = s.zero.Add(ahead); err != nil {
			return err
		}
		return m.call("Begin", m.zero, nil)
	})
	for i, m := range s.machines {
		if m.process == nil && m.count > 0 {
			s.watching.Go(func() { s.followClock(ctx, i) })
		}
		m.expendable.Store(m.count == 0)
	}
	return err
}

func (s *Site) followClock(ctx context.Context, i int) {
	m := s.machines[i]
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		ahead, doubt, err := m.offset()
		if err != nil {
			return // watch reports it
		}
		s.mu.Lock()
		shift, old := m.zero.Sub(s.zero)-ahead, s.tidings[i].Clock
		s.tidings[i].Clock = Correction{shift, doubt + (shift - old.Shift).Abs()}
		s.quality.ClockError = max(s.quality.ClockError, s.tidings[i].Clock.Doubt)
		s.mu.Unlock()
	}
}

// watch exchanges news with one machine until ctx ends.
func (s *Site) watch(ctx context.Context, i int) {
	every := exchangeEvery
	if s.machines[i].count == 0 {
		every = checkEvery
	}
	for gauged := -1; ctx.Err() == nil; time.Sleep(every) {
		s.mu.Lock()
		tidings := s.tidings[i]
		s.tidings[i] = Tidings{Clock: tidings.Clock}
		seconds := len(s.machines[i].seconds)
		tidings.Gauge, gauged = seconds != gauged, seconds
		s.mu.Unlock()
		var report Report
		asked := clock.Now()
		err := s.machines[i].call("Exchange", tidings, &report)
		if errors.Is(err, errLost) {
			err = s.regain(ctx, s.machines[i], asked)
		}
		if err == nil && report.Lock > 0 {
			err = s.Act(Act{Do: scenario.Lock, Clusters: report.Lock})
		}
		if err == nil && report.StallFor > 0 {
			err = s.Act(Act{Do: scenario.Stall, Until: s.Now() + report.StallFor})
		}
		if err == nil {
			err = s.take(i, &report)
		}
		if err != nil {
			select {
			case s.Failed <- err:
			default:
			}
			return
		}
	}
}

func (s *Site) take(from int, report *Report) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, standing := range report.Standings {
		if s.standings[id] = standing; standing.Leader != 0 && standing.Term >= s.leader.Term {
			s.leader = standing
		}
		if at, ok := s.restarted[id]; ok && standing.Ready {
			s.rejoins = append(s.rejoins, time.Since(at))
			delete(s.restarted, id)
		}
	}
	for _, exit := range report.Exits {
		select {
		case s.Exits <- exit:
		default:
		}
	}
	for i, m := range s.machines {
		if i != from && m.count > 0 {
			s.tidings[i].News = append(s.tidings[i].News, report.News...)
		}
	}
	if s.zero != 0 && s.config.Meter != nil {
		s.machines[from].remember(s.Now(), report)
	}
	if s.machines[from].count == 0 {
		return nil
	}
	return s.queue(from, report.Readings)
}

// Define tells the plant which of the scenario's jobs is behind an id.
func (s *Site) Define(id site.JobID, index int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, m := range s.machines {
		if m.count == 0 {
			continue
		}
		if s.tidings[i].Jobs == nil {
			s.tidings[i].Jobs = map[site.JobID]int{}
		}
		s.tidings[i].Jobs[id] = index
	}
}

// Outcomes returns what had become of each job that ran, by its index, at the scenario's end. Call it after that.
func (s *Site) Outcomes() (map[int]plant.Outcome, error) {
	all, parts := map[int]plant.Outcome{}, map[int][]plant.Outcome{}
	return all, s.each(func(m *remote) error {
		var outcomes map[int]plant.Outcome
		err := m.call("Outcomes", None(true), &outcomes)
		s.mu.Lock()
		defer s.mu.Unlock()
		for index, o := range outcomes {
			parts[index] = append(parts[index], o)
			if other, shared := all[index]; shared {
				if other.Attempt > o.Attempt {
					o.Nodes, o.Attempt, o.Cards = other.Nodes, other.Attempt, other.Cards
				} else if other.Attempt == o.Attempt {
					for kind, cards := range other.Cards {
						o.Cards[kind] += cards
					}
				}
				o.Started, o.WorkS = min(o.Started, other.Started), plant.TotalWork(parts[index])
				o.Done, o.Doubled = o.Done || other.Done, o.Doubled || other.Doubled
				if o.Ended >= 0 && (other.Ended < 0 || other.Ended > o.Ended) {
					o.Ended = other.Ended
				}
			}
			all[index] = o
		}
		return err
	})
}

// Term returns the term of the latest leader.
func (s *Site) Term() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.leader.Term
}
