// Package analyze finds the rhythms in recorded power logs, and how far they
// are in step, with the planner that a cluster runs.
package analyze

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"splay/internal/cli/smilog"
)

// MaxSpan is the longest time that the logs may cover together.
const MaxSpan = 7 * 24 * time.Hour

// Source is one log and what to call it.
type Source struct {
	Name string
	*smilog.Log
	// Node is the user's word on whose log it is: those with one Node are joined, and to no other. It may be empty.
	Node string
}

// Result is what the logs show. Times are seconds.
type Result struct {
	Seconds float64  `json:"seconds"`
	Jobs    []Job    `json:"jobs"`
	Site    *Site    `json:"site,omitempty"` // nil if the logs share no time
	Notes   []string `json:"notes"`
	// Coarse reports that some log's readings are too far apart for its rhythms and the swing to be relied on.
	Coarse bool `json:"coarse,omitempty"`

	whole    []Job // with the nodes of each joined
	rhythmic int   // whole jobs with a rhythm
	// quickest is the shortest cycle that every log could show.
	quickest time.Duration
}

// Job is the GPUs of one node that move together, or one that moves alone.
type Job struct {
	// Number counts from 1, and is the same for the logs of nodes that seem to run one job.
	Number int      `json:"job"`
	Source string   `json:"source"`
	GPUs   []string `json:"gpus"`
	// Steady is the part of its time at work in which it had a rhythm. The next four are 0 if that is.
	Steady float64 `json:"steady"`
	Period float64 `json:"period_s"`
	Duty   float64 `json:"duty"`
	Every  int     `json:"pause_every"`
	Pause  float64 `json:"pause_s"`
	// High and Low are its GPUs' summed typical draw in each phase. With no rhythm,
	// they are of the upper and the lower half of its range while it was at work.
	High float64 `json:"high_w"`
	Low  float64 `json:"low_w"`

	tracks []*track
	beat   *beat // of the GPU that kept its rhythm longest; nil if none had one
}

// Swing is the difference between the job's two phases.
func (j *Job) Swing() float64 { return j.High - j.Low }

// Analyze examines logs of the same time.
func Analyze(sources []Source) (*Result, error) {
	first, last := time.Duration(math.MaxInt64), time.Duration(0)
	for _, s := range sources {
		from, to := s.times()
		first, last = min(first, from), max(last, to)
	}
	if last-first > MaxSpan {
		return nil, fmt.Errorf("the timestamps span %.0f days, over the limit of %.0f; if that is not so, save every log's dates with the year first",
			(last-first).Hours()/24, MaxSpan.Hours()/24)
	}
	if last <= first {
		return nil, errors.New("the logs hold a single instant; record a minute or more with -lms 100")
	}

	r := &Result{Seconds: (last - first).Seconds(), Notes: []string{}}
	sources, err := joinNodesFiles(sources)
	if err != nil {
		return nil, err
	}
	for _, s := range sources {
		if gap := s.gap(); gap > longestGap {
			return nil, fmt.Errorf("%s: %s, which shows neither a job's rhythm nor the swing; "+
				"log with `nvidia-smi --query-gpu=timestamp,index,power.draw.instant --format=csv -lms 100`, or give this log to `splay plan`", s.Name, s.pace())
		}
		r.quickest = max(r.quickest, leastReadings*max(s.gap(), sensorRefresh))
		jobs := findJobs(s)
		r.Coarse = r.Coarse || tooSlow(s, jobs)
		r.Jobs = append(r.Jobs, jobs...)
		for _, note := range slices.Concat(s.Notes, caveats(s, jobs)) {
			r.Notes = append(r.Notes, s.Name+": "+note)
		}
	}
	if i := slices.IndexFunc(sources, func(s Source) bool { return s.Undated }); i >= 0 && (len(sources) > 1 || sources[i].Joined) {
		for i := range r.Jobs {
			r.Jobs[i].Number = i + 1
		}
		r.whole = r.Jobs
		r.rhythmic, r.Notes = countRhythmic(r.Jobs), append(r.Notes, sources[i].Name+" has no dates, so the logs were not added up")
		return r, nil
	}
	whole := joinNodes(r.Jobs)
	r.whole, r.rhythmic, r.Site = whole, countRhythmic(whole), measureSite(whole, first, last)
	if s := r.Site; s != nil && s.whole < 0.9*r.Seconds {
		r.Notes = append(r.Notes, fmt.Sprintf("the logs span %.0f s, and were added up over the %.0f s that enough of them cover; "+
			"for %.0f s of that some GPU has no readings, and counts at its mean draw", r.Seconds, s.seconds, s.seconds-s.whole))
	}
	switch {
	case r.Site == nil:
		r.Notes = append(r.Notes, "the logs share no time, so they were not added up; check the machines' clocks and time zones")
	case len(whole) < len(r.Jobs):
		r.Notes = append(r.Notes, fmt.Sprintf("rows with one JOB number rise and fall together, and are taken for the nodes of one job; "+
			"if they are separate jobs, they have locked, and the swing is %.1f U", r.Site.Swing/unit(r.Jobs)))
	}
	return r, nil
}

func findJobs(s Source) []Job {
	var jobs []Job
	for _, gpu := range s.GPUs {
		t := newTrack(gpu)
		i := slices.IndexFunc(jobs, func(j Job) bool { return t.node == j.tracks[0].node && t.movesWith(j.tracks[0]) })
		if i < 0 {
			i, jobs = len(jobs), append(jobs, Job{Source: s.Name})
		}
		jobs[i].add(t)
	}
	return jobs
}

func (j *Job) add(t *track) {
	j.GPUs, j.tracks = append(j.GPUs, t.name), append(j.tracks, t)
	j.High, j.Low = j.High+t.high, j.Low+t.low
	if b := t.beat; b != nil && (j.beat == nil || b.lasted > j.beat.lasted) {
		j.beat, j.Steady = b, min(b.lasted.Seconds()/t.worked.Seconds(), 1)
		j.Period, j.Duty = b.period.Seconds(), b.compute.Seconds()/b.period.Seconds()
		j.Every, j.Pause = b.every, b.pause.Seconds()
	}
}

// caveats says what the table leaves out, and what the log is too slow to show.
func caveats(s Source, jobs []Job) []string {
	var notes []string
	if note := s.averaged(); note != "" {
		notes = append(notes, note)
	}
	for _, j := range jobs {
		if j.beat != nil && j.beat.other > 0 {
			notes = append(notes, fmt.Sprintf("for part of the time the period of GPU %s was %.2f s", j.GPUs[0], j.beat.other.Seconds()))
		}
	}
	if tooSlow(s, jobs) {
		notes = append(notes, fmt.Sprintf("%s, so a period under %.3g s may be missed or mistaken; log with -lms 100", s.pace(), 10*s.gap().Seconds()))
	}
	return notes
}

// averaged returns a warning if the readings are likely to be means, or else "".
func (s Source) averaged() string {
	const warning = " is a 1 s mean on many GPUs, which hides shorter phases; "
	switch {
	case strings.HasSuffix(s.Column, "power.draw"), strings.HasSuffix(s.Column, "power.draw.average"):
		return s.Column + warning + "log power.draw.instant"
	case s.Column == "dcgm_fi_dev_power_usage":
		return "DCGM_FI_DEV_POWER_USAGE" + warning + "export DCGM_FI_DEV_POWER_USAGE_INSTANT"
	}
	return ""
}

// tooSlow reports whether some job may have a rhythm that the log cannot follow.
func tooSlow(s Source, jobs []Job) bool {
	gap := s.gap().Seconds()
	return gap > quickGap.Seconds() && slices.ContainsFunc(jobs, func(j Job) bool { return j.Period < 20*gap })
}

// gap returns the time between fresh readings.
func (s Source) gap() time.Duration {
	if s.Held > 0 {
		return s.Held
	}
	return smilog.Gap(s.GPUs[0].Samples)
}

// pace says how often the log has a fresh reading.
func (s Source) pace() string {
	if s.Held > 0 {
		return fmt.Sprintf("each reading is held for %.3g s and only repeated meanwhile, as dcgm-exporter's are", s.Held.Seconds())
	}
	return fmt.Sprintf("readings are %.3g s apart", s.gap().Seconds())
}
