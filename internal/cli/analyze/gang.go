package analyze

import (
	"cmp"
	"slices"
	"time"
)

// A log does not say which nodes run one job. This file tells from their draws: the nodes of a
// job start every cycle together, while independent jobs drift apart or keep phases of their own.

// member is a row of the table, and how long after the first of its family its cycles start.
type member struct {
	*Job
	lag time.Duration
}

// family is the rows that keep one rhythm at fixed lags, in order of lag.
type family []member

// joinNodes numbers the rows so that those of one job have one number, and returns the whole jobs.
func joinNodes(rows []Job) []Job {
	gangs, rhythmic := gangsWithNoRhythm(rows), countRhythmic(rows)
	for _, f := range families(rows) {
		gangs = append(gangs, f.gangs(rhythmic)...)
	}

	gangOf := map[*Job][]*Job{}
	for _, gang := range gangs {
		for _, row := range gang {
			gangOf[row] = gang
		}
	}
	var whole []Job
	for i := range rows {
		if rows[i].Number != 0 {
			continue
		}
		var job Job
		for _, row := range gangOf[&rows[i]] {
			row.Number = len(whole) + 1
			for _, t := range row.tracks {
				job.add(t)
			}
		}
		whole = append(whole, job)
	}
	return whole
}

// gangsWithNoRhythm groups the rows that have none by how alike their draws are.
func gangsWithNoRhythm(rows []Job) (gangs [][]*Job) {
	for i := range rows {
		if row := &rows[i]; row.beat == nil {
			at := slices.IndexFunc(gangs, func(gang []*Job) bool { return row.tracks[0].movesWith(gang[0].tracks[0]) })
			if at < 0 {
				at, gangs = len(gangs), append(gangs, nil)
			}
			gangs[at] = append(gangs[at], row)
		}
	}
	return gangs
}

func countRhythmic(jobs []Job) (count int) {
	for i := range jobs {
		if jobs[i].beat != nil {
			count++
		}
	}
	return count
}

// families sorts the rows that have a rhythm. Each joins the family of the earlier row that it starts nearest to.
func families(rows []Job) (all []family) {
	for i := range rows {
		row := &rows[i]
		if row.beat == nil {
			continue
		}
		at, joined, nearest := len(all), member{Job: row}, row.beat.period
		for j, f := range all {
			for _, m := range f {
				if lag, fixed := row.beat.lagBehind(m.beat); fixed && lag.Abs() < nearest {
					at, joined.lag, nearest = j, m.lag+lag, lag.Abs()
				}
			}
		}
		if at == len(all) {
			all = append(all, nil)
		}
		all[at] = append(all[at], joined)
	}
	for _, f := range all {
		slices.SortStableFunc(f, func(a, b member) int { return cmp.Compare(a.lag, b.lag) })
	}
	return all
}

// lagBehind returns how long after the other's nearest its cycles start, and whether they keep that lag.
func (b *beat) lagBehind(other *beat) (lag time.Duration, fixed bool) {
	if !b.near(b.period, other.period) || !b.near(b.compute, other.compute) {
		return 0, false
	}
	var lags []time.Duration
	stride := len(b.cycles)/mostLags + 1
	for i := 0; i < len(b.cycles); i += stride {
		if o := other.at(b.cycles[i].start + b.period/2); o != nil {
			lags = append(lags, b.cycles[i].start-o.start)
		}
	}
	if len(lags) == 0 || 2*stride*len(lags) < min(len(b.cycles), len(other.cycles)) {
		return 0, false
	}
	for i := range lags {
		lags[i] = lags[0] + around(lags[i]-lags[0], other.period)
	}
	reading := max(b.gap, other.gap, sensorRefresh)
	middle, shared := median(slices.Sorted(slices.Values(lags))), len(lags)
	lags = slices.DeleteFunc(lags, func(one time.Duration) bool { return (one - middle).Abs() > 2*reading })
	// A mean is free of most of the sensors' noise, and so shows a slow drift.
	var means []time.Duration
	for quarter := range slices.Chunk(lags, max((len(lags)+3)/4, leastCycles)) {
		if 2*len(quarter) > leastCycles || len(means) == 0 {
			means = append(means, mean(quarter))
		}
	}
	return around(mean(lags), other.period), 10*len(lags) >= 9*shared && slices.Max(means)-slices.Min(means) <= reading*5/4
}

func mean(spans []time.Duration) (sum time.Duration) {
	for _, span := range spans {
		sum += span
	}
	return sum / time.Duration(len(spans))
}

// around returns the span that is nearest to 0 among those that differ from lag by whole periods.
func around(lag, period time.Duration) time.Duration { return lag - lag.Round(period) }

// gangs divides a family into jobs. rhythmic counts the rows of all the families.
func (f family) gangs(rhythmic int) (gangs [][]*Job) {
	period, reading := f[0].beat.period, max(f[0].beat.gap, sensorRefresh)
	apart := !f.clumped(period, reading) || f.looksLocked(period, reading, rhythmic)
	var first time.Duration // the lag at which the last gang begins
	for i, m := range f {
		if apart || i == 0 || m.lag-f[i-1].lag > reading || m.lag-first > 2*reading {
			gangs, first = append(gangs, nil), m.lag
		}
		gangs[len(gangs)-1] = append(gangs[len(gangs)-1], m.Job)
	}
	return gangs
}

// clumped reports whether pairs that start within a reading of each other are at least as many as pairs that start
// one to three readings apart. Among separate jobs, scattered or loosely locked, they are about half as many.
func (f family) clumped(period, reading time.Duration) bool {
	surplus := 0
	for i := range f {
		for j := range i {
			if lag := around(f[i].lag-f[j].lag, period).Abs(); lag <= reading {
				surplus++
			} else if lag <= 3*reading {
				surplus--
			}
		}
	}
	return surplus >= 0
}

// looksLocked reports whether most of the site starts at one phase, or at that and its opposite. A lock looks
// just so, and must not be explained away as one or two large jobs.
func (f family) looksLocked(period, reading time.Duration, rhythmic int) bool {
	return slices.ContainsFunc(f, func(centre member) bool {
		near := 0
		for _, m := range f {
			if around(m.lag-centre.lag, period/2).Abs() <= 2*reading {
				near++
			}
		}
		return near >= leastTelling && float64(near) >= lockedShare*float64(rhythmic)
	})
}
