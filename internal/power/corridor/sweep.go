package corridor

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/site"
)

// A sweep is many copies of one job. They can dip or end in one instant, as a giant would, and feedback then breaks the budget.
// Most never do, and to seal them all would burn as much as giants do. So a sweep seals a site only where that is cheap.

const (
	// Jobs of one size are a sweep if the longest of their cycles is at most sweepSpread times the shortest.
	sweepSpread = 1.1
	// fairBallast is the most of the draw that may be burnt for a sweep's sake. It is about half of what one giant burns.
	fairBallast = 0.07
	// Jobs of this mean speed are not held back.
	unhindered = 0.98
)

// Rhythm is what a running job has shown. High and Low are the draws of one of its accelerators.
type Rhythm struct {
	Accelerators int
	Cycle, Rest  time.Duration
	High, Low    site.Watts
	// Speed is its estimated part of full speed. A job that is held back has yet to show its whole swing.
	Speed float64
}

// Sweep returns the accelerators of the largest sweep that draws more than a budget above idle, or 0 if there is none. It sorts the jobs.
func Sweep(jobs []Rhythm, idle, budget site.Watts) (largest int) {
	slices.SortFunc(jobs, func(a, b Rhythm) int {
		return cmp.Or(cmp.Compare(a.Accelerators, b.Accelerators), cmp.Compare(a.Cycle, b.Cycle))
	})
	drawOf := func(job Rhythm) site.Watts { return site.Watts(job.Accelerators) * (job.High - idle) }
	first, draw := 0, site.Watts(0)
	for last, job := range jobs {
		draw += drawOf(job)
		for jobs[first].Accelerators != job.Accelerators || float64(job.Cycle) > sweepSpread*float64(jobs[first].Cycle) {
			draw -= drawOf(jobs[first])
			first++
		}
		if job.Cycle > 0 && draw > budget {
			largest = max(largest, (last-first+1)*job.Accelerators)
		}
	}
	return largest
}

// Cheap reports whether a corridor would slow none of the jobs, and burn at most fairBallast. equal is the limit that
// the cap affords every accelerator at once. The least draws must cover the part of the jobs' swings that is over the budget:
//
//	ballast = Σ swing × rest ÷ cycle × (1 − budget ÷ Σ swing)
//
// All of the site's accelerators are taken to run jobs like those that have shown a cycle, or a site that is filling or emptying would look cheap.
func Cheap(jobs []Rhythm, accelerators int, equal, budget site.Watts) bool {
	var known, speeds, peaks, over, swings, resting float64
	for _, job := range jobs {
		count := float64(job.Accelerators)
		if job.Cycle == 0 {
			continue
		}
		swing := count * float64(job.High-job.Low)
		known, peaks, over = known+count, peaks+count*float64(job.High), over+count*float64(max(job.High-equal, 0))
		speeds += count * job.Speed
		swings, resting = swings+swing, resting+swing*float64(job.Rest)/float64(job.Cycle)
	}
	ballast := resting * max(1-float64(budget)*known/max(float64(accelerators)*swings, 1), 0)
	return speeds >= unhindered*known && over <= peaks/100 && ballast <= fairBallast*(peaks-resting+ballast)
}
