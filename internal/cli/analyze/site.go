package analyze

import (
	"math"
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

// Site is all the jobs together, over the time that every log covers.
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
}

// Line is a [scatter.Line].
type Line struct {
	Period    float64 `json:"period_s"`
	Amplitude float64 `json:"amplitude_w"`
	Chance    float64 `json:"chance_w"`
}

func measureSite(jobs []Job, looks []time.Duration) *Site {
	from, draw := sum(jobs)
	if len(draw) == 0 {
		return nil
	}
	s := &Site{Swing: swing(draw), Unit: unit(jobs), Cohorts: []Cohort{}, Lines: []Line{}}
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
	for _, at := range looks {
		if at < from || at > from+time.Duration(len(draw))*gridStep {
			continue
		}
		// The time before any rhythm began would show in the spectrum as a slow line.
		for ; drawn < len(draw) && from+time.Duration(drawn)*gridStep <= at; drawn++ {
			if judged > 0 {
				planner.Draw(site.Time(time.Duration(drawn)*gridStep), site.Watts(draw[drawn]))
			}
		}
		view := lookAt(planner, jobs, site.Time(at))
		if view.Rhythmic == 0 {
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
		s.InStep = float64(locked) / float64(judged)
		s.take(worst)
	}
	return s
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
				c.Period.Seconds(), c.Jobs, float64(c.Swing), float64(c.Ripple), c.Order[:], c.Chance, c.Locked,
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

// sum adds up the GPUs' draws on the grid, from when all have begun until one ends.
func sum(jobs []Job) (from time.Duration, draw []float64) {
	until := time.Duration(math.MaxInt64)
	for _, j := range jobs {
		for _, t := range j.tracks {
			from, until = max(from, t.all[0].At), min(until, t.all[len(t.all)-1].At)
		}
	}
	if until <= from {
		return 0, nil
	}
	draw = make([]float64, (until-from)/gridStep+1)
	for _, j := range jobs {
		for _, t := range j.tracks {
			before := 0.0
			for _, s := range t.all {
				if place := (max(s.At-from, 0) + gridStep - 1) / gridStep; int(place) < len(draw) {
					draw[place] += s.Watts - before
				}
				before = s.Watts
			}
		}
	}
	for i := 1; i < len(draw); i++ {
		draw[i] += draw[i-1]
	}
	return from, draw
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
