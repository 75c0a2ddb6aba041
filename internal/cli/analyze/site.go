package analyze

import (
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/rhythm"
	"splay/internal/power/scatter"
	"splay/internal/power/wire"
)

// The summed draw is taken on a grid, and its swing over a window.
const (
	gridStep = 100 * time.Millisecond
	window   = time.Minute
)

// Site is all the jobs together, over the time that enough of the logs cover.
type Site struct {
	Mean float64 `json:"mean_w"`
	// Swing is the highest draw minus the lowest in the worst minute, and Unit
	// the root of the jobs' summed squared swings: U.
	Swing float64 `json:"swing_w"`
	Unit  float64 `json:"unit_w"`
	// InStep is the part of the time in which some cohort was locked.
	InStep float64 `json:"in_step"`
	// Cohorts and Lines are as they stood when the cohorts rippled most.
	Cohorts []Cohort `json:"cohorts"`
	Lines   []Line   `json:"lines"`

	seconds, whole float64 // that were added up, and those of them that lack no GPU
	judged         int     // looks at which some job had a rhythm
}

// Cohort is a [scatter.Cohort] of two jobs or more.
type Cohort struct {
	Period float64   `json:"period_s"`
	Jobs   int       `json:"jobs"`
	Swing  float64   `json:"swing_w"`
	Ripple float64   `json:"ripple_w"`
	Order  []float64 `json:"order"`
	Chance float64   `json:"chance"`
	Locked bool      `json:"locked"`

	cycles int // in a Period
}

// Line is a [scatter.Line].
type Line struct {
	Period    float64 `json:"period_s"`
	Amplitude float64 `json:"amplitude_w"`
	Chance    float64 `json:"chance_w"`
}

func measureSite(jobs []Job, first, last time.Duration) *Site {
	stretches, whole := sum(jobs, first, last)
	if len(stretches) == 0 {
		return nil
	}
	s := &Site{Unit: unit(jobs), Cohorts: []Cohort{}, Lines: []Line{}}
	var draw []float64
	var times []time.Duration
	for _, part := range stretches {
		s.Swing, draw = max(s.Swing, swing(part.draw)), append(draw, part.draw...)
		for i := range part.draw {
			times = append(times, part.from+time.Duration(i)*gridStep)
		}
	}
	s.seconds, s.whole = float64(len(draw))*gridStep.Seconds(), float64(whole)*gridStep.Seconds()
	for _, watts := range draw {
		s.Mean += watts / float64(len(draw))
	}
	planner := scatter.New()
	for i := range jobs {
		planner.Track(site.JobID(i), rhythm.Offset{})
	}

	var worst *scatter.View
	var most site.Watts
	drawn, judged, locked := 0, 0, 0
	looks := min(mostLooks, int(s.seconds)+1)
	for look := range looks {
		at := times[(len(times)-1)*(look+1)/looks]
		// The time before any rhythm began would show in the spectrum as a slow line.
		for ; drawn < len(draw) && times[drawn] <= at; drawn++ {
			if judged > 0 {
				planner.Draw(site.Time(time.Duration(drawn)*gridStep), site.Watts(draw[drawn]))
			}
		}
		view := lookAt(planner, jobs, site.Time(at))
		if view.Rhythmic == 0 || atAnEdge(jobs, at) {
			continue
		}
		if judged++; slices.ContainsFunc(view.Cohorts, func(c scatter.Cohort) bool { return c.Locked }) {
			locked++
		}
		var ripple site.Watts
		for _, c := range view.Cohorts {
			ripple += c.Ripple
		}
		// Of two that are much the same, the later has more of the draw in its spectrum.
		if most = max(most, ripple); ripple >= most-most/50 {
			worst = view
		}
	}
	if worst != nil {
		s.InStep, s.judged = float64(locked)/float64(judged), judged
		s.take(worst)
	}
	return s
}

// atAnEdge reports whether many jobs are about to begin their first whole cycle, or have just ended their last.
// Those that have a rhythm then were picked by their phase, and would look locked.
func atAnEdge(jobs []Job, at time.Duration) bool {
	keeping, missing := 0, 0
	for i := range jobs {
		switch b := jobs[i].beat; {
		case b == nil || len(b.cycles) == 0:
		case b.at(at) != nil:
			keeping++
		case b.at(at+b.period) == &b.cycles[0] || b.at(at-b.period) == &b.cycles[len(b.cycles)-1]:
			missing++
		}
	}
	return 4*missing > keeping
}

// unit returns the jobs' U.
func unit(jobs []Job) float64 {
	squares := 0.0
	for i := range jobs {
		swing := jobs[i].Swing()
		squares += swing * swing
	}
	return site.Unit(squares)
}

// lookAt reports every job to the planner, and returns its view. Its orders go nowhere.
func lookAt(planner *scatter.Planner, jobs []Job, at site.Time) *scatter.View {
	for i := range jobs {
		if j := &jobs[i]; j.beat != nil {
			m := j.beat.model(time.Duration(at))
			m.High, m.Low, m.Rest = site.Watts(j.High), site.Watts(j.Low), site.Watts(j.Low)
			planner.Report(at, 0, &wire.Report{Job: site.JobID(i), Size: 1, At: at, Rhythm: m})
		}
	}
	planner.Plan(at)
	return planner.View()
}

func (s *Site) take(view *scatter.View) {
	for _, c := range view.Cohorts {
		if c.Jobs > 1 {
			s.Cohorts = append(s.Cohorts, Cohort{
				c.Period.Seconds(), c.Jobs, float64(c.Swing), float64(c.Ripple), c.Order[:], c.Chance, c.Locked, max(c.Cycles, 1),
			})
		}
	}
	// Of a slower rhythm the spectrum would show only the harmonics.
	if len(view.Cohorts) == 0 || view.Cohorts[0].Period/time.Duration(view.Cohorts[0].Cycles) > longestLine {
		return
	}
	for _, l := range view.Spectrum.Lines {
		if l.Period <= longestLine {
			s.Lines = append(s.Lines, Line{l.Period.Seconds(), float64(l.Amplitude), float64(l.Chance)})
		}
	}
}

// stretch is the summed draw on the grid from an instant on.
type stretch struct {
	from time.Duration
	draw []float64
}

// sum adds up the GPUs' draws wherever more than half of them have readings, or enough jobs to show a lock.
// A GPU that has none then counts at its mean. whole is how many points of the grid lack no GPU.
func sum(jobs []Job, first, last time.Duration) (stretches []stretch, whole int) {
	place := func(at time.Duration) int { return int((at - first + gridStep - 1) / gridStep) }
	// These hold the changes at each point, until they are accumulated.
	size := place(last) + 2
	draw, gpus, logged := make([]float64, size), make([]int, size), make([]int, size)
	all := 0
	for _, j := range jobs {
		for i, t := range j.tracks {
			mean := 0.0
			for _, s := range t.all {
				mean += s.Watts / float64(len(t.all))
			}
			all, draw[0] = all+1, draw[0]+mean
			for _, run := range unbroken(t.all) {
				before, from, until := mean, place(run[0].At), place(run[len(run)-1].At+1)
				for _, s := range run {
					draw[place(s.At)] += s.Watts - before
					before = s.Watts
				}
				draw[until] += mean - before
				gpus[from]++
				gpus[until]--
				if i == 0 && j.beat != nil {
					logged[from]++
					logged[until]--
				}
			}
		}
	}
	from := 0
	for i := range draw {
		if i > 0 {
			draw[i], gpus[i], logged[i] = draw[i]+draw[i-1], gpus[i]+gpus[i-1], logged[i]+logged[i-1]
		}
		if gpus[i] == all {
			whole++
		}
		if 2*gpus[i] <= all && logged[i] < leastTelling {
			if i > from {
				stretches = append(stretches, stretch{first + time.Duration(from)*gridStep, draw[from:i]})
			}
			from = i + 1
		}
	}
	return stretches, whole
}

// swing returns the widest range of the draw in any window, moved a second at a time.
func swing(draw []float64) float64 {
	var highs, lows []float64
	for second := range slices.Chunk(draw, int(time.Second/gridStep)) {
		highs, lows = append(highs, slices.Max(second)), append(lows, slices.Min(second))
	}
	widest := 0.0
	for i := range highs {
		end := min(i+int(window/time.Second), len(highs))
		widest = max(widest, slices.Max(highs[i:end])-slices.Min(lows[i:end]))
	}
	return widest
}
