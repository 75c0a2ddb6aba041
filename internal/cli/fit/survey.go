package fit

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cli/analyze"
	"splay/internal/cli/remote"
)

// Surveyed returns the workload of a running cluster at its busiest, and fills in the facts of its hardware that the user left out.
//
// The history holds only the site's whole draw. So the jobs that run now give the mix, and the history says how much
// more the site drew at its busiest. That is made up first by more such jobs on the idle accelerators, and then by heavier jobs.
func Surveyed(survey *remote.Survey, facts *Facts) (*analyze.Workload, error) {
	if len(survey.Nodes) == 0 {
		return nil, errors.New("the cluster has no nodes")
	}
	c := takeCensus(survey.Nodes)
	hardware := c.usual
	facts.PeakW, facts.FloorW = cmp.Or(facts.PeakW, hardware.GetPeakW()), cmp.Or(facts.FloorW, c.floorW)
	facts.BaseW = cmp.Or(facts.BaseW, new(hardware.GetBaseW()))
	facts.Overshoot, facts.ActuationMS = cmp.Or(facts.Overshoot, new(hardware.GetOvershoot())), cmp.Or(facts.ActuationMS, hardware.GetActuationMs())

	w := &analyze.Workload{PerNode: int(hardware.GetGpus()), Notes: c.notes(len(survey.Nodes))}
	var seen []running
	var seenGPUs, seenW, unlearnt float64
	for _, job := range survey.Jobs {
		if job.GetRhythm().GetDrawW() > 0 && len(job.GetPlacement()) > 0 {
			r := c.running(job)
			seen, seenGPUs, seenW = append(seen, r), seenGPUs+float64(r.gpus), seenW+float64(r.gpus)*r.meanW
			if !r.GetKnown() {
				unlearnt += float64(r.gpus)
			}
		}
	}
	if seenGPUs == 0 {
		return nil, errors.New("no running job has reported its draw, so there is no mix of jobs to plan for; try again while the site is at work")
	}
	if unlearnt > seenGPUs/2 {
		w.Notes = append(w.Notes, "Warning: most jobs have shown no rhythm. If they or the agents have only just started, plan again in a few minutes")
	}
	busiest, extraW := beyondPresent(survey)
	eachW, busy := seenW/seenGPUs, max(float64(survey.BusyGPUs), seenGPUs)
	added := min(extraW/max(eachW-hardware.GetIdleW(), 1), max(float64(c.gpus)-busy, 0))
	busy += added
	heavier := 1 + (extraW-added*(eachW-hardware.GetIdleW()))/(busy*eachW)
	for _, r := range seen {
		w.Jobs = append(w.Jobs, r.profile(heavier, hardware.GetPeakW()))
	}
	if idle := int(math.Round(seenGPUs * (float64(c.gpus)/busy - 1))); idle > 0 {
		w.Jobs = append(w.Jobs, analyze.Profile{GPUs: idle, Levels: []float64{0}})
	}
	if busiest == nil {
		w.Notes = append(w.Notes, "The history has nothing to compare with the present, so the plan is for the jobs that run now")
	} else {
		w.Notes = append(w.Notes, fmt.Sprintf("Since %s the site was busiest at %s, when it drew %v more than now. The jobs that run now stand for those, with %.0f more accelerators busy and %.0f%% more draw on each",
			minute(survey.Past.GetPoints()[0]), minute(busiest), site.Watts(extraW), added, 100*max(heavier-1, 0)))
	}
	return w, nil
}

func minute(point *pb.HistoryPoint) string {
	return point.GetAt().AsTime().In(time.Local).Format("2006-01-02 15:04")
}

// beyondPresent returns the busiest step of the history, or nil, and how much more the site drew then than now.
// A step of which under half a minute was measured is passed over, since it may hold only a peak.
func beyondPresent(survey *remote.Survey) (busiest *pb.HistoryPoint, extraW float64) {
	var joules, seconds float64
	for _, point := range survey.Present.GetPoints() {
		joules += point.GetMeanW() * point.GetMeasuredS()
		seconds += point.GetMeasuredS()
	}
	for _, point := range survey.Past.GetPoints() {
		if point.GetMeasuredS() >= 30 && point.GetMeanW() > busiest.GetMeanW() {
			busiest = point
		}
	}
	if busiest == nil || seconds == 0 {
		return nil, 0
	}
	return busiest, max(busiest.GetMeanW()-joules/seconds, 0)
}

// census sums up a cluster's nodes.
type census struct {
	usual *pb.Hardware // the commonest
	// floorW is its lowest limit, or 0 if only nodes in the shadow have it, since they give their peak as their floor.
	floorW          float64
	peaks           map[uint32]float64 // by node
	gpus            int
	alike, governed int // nodes
}

func takeCensus(nodes []*pb.Node) *census {
	type kind struct {
		gpus  uint32
		peakW float64
	}
	c, counts := &census{peaks: map[uint32]float64{}}, map[kind]int{}
	for _, node := range nodes {
		hardware := node.GetHardware()
		k := kind{hardware.GetGpus(), hardware.GetPeakW()}
		counts[k]++
		if counts[k] > c.alike {
			c.usual, c.alike = hardware, counts[k]
		}
		if node.GetMode() != pb.NodeMode_NODE_MODE_SHADOW {
			c.governed++
		}
		c.peaks[node.GetId()] = k.peakW
		c.gpus += int(k.gpus)
	}
	if c.usual.GetFloorW() < c.usual.GetPeakW() {
		c.floorW = c.usual.GetFloorW()
	}
	return c
}

func (c *census) notes(nodes int) (notes []string) {
	if c.alike < nodes {
		notes = append(notes, fmt.Sprintf("Every node is like the commonest %d of the %d, and a job draws the same part of any card's peak", c.alike, nodes))
	}
	if c.governed > 0 {
		notes = append(notes, fmt.Sprintf("Warning: %d of the %d nodes are not in the shadow. If splay is limiting their jobs, those want more than they show, and the plan is too hopeful", c.governed, nodes))
	}
	return notes
}

// running is a job as it would be on the usual hardware. Its watts are those of each accelerator.
type running struct {
	*pb.Rhythm
	gpus          int
	meanW, swingW float64
}

func (c *census) running(job *pb.GetJobResponse) running {
	r, peaks := running{Rhythm: job.GetRhythm()}, 0.0
	for _, part := range job.GetPlacement() {
		r.gpus += len(part.GetGpus())
		peaks += float64(len(part.GetGpus())) * cmp.Or(c.peaks[part.GetNode()], c.usual.GetPeakW())
	}
	scale := c.usual.GetPeakW() / peaks
	r.meanW, r.swingW = scale*r.GetDrawW(), scale*r.GetSwingW()
	return r
}

// profile returns the job as two levels that have its swing and its mean, times heavier: mean = high − (1 − duty) × swing.
// Where that would pass the peak, the exchange is raised to keep the mean.
func (r running) profile(heavier, peakW float64) analyze.Profile {
	const levels, usualDuty = 20, 0.7
	duty := usualDuty
	if r.GetKnown() {
		duty = min(max(r.GetDuty(), 1.0/levels), 1-1.0/levels)
	}
	mean := min(heavier*r.meanW, peakW)
	high := min(mean+(1-duty)*heavier*r.swingW, peakW, mean/duty)
	low := max((mean-duty*high)/(1-duty), 0)
	computing := int(math.Round(duty * levels))
	p := analyze.Profile{GPUs: r.gpus, Levels: append(slices.Repeat([]float64{low}, levels-computing), slices.Repeat([]float64{high}, computing)...)}
	if r.GetKnown() {
		p.Rhythm = &analyze.Rhythm{Period: r.GetPeriodS(), Duty: duty, Compute: []float64{high}, Exchange: low}
	}
	return p
}
