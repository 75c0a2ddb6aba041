package admit

import (
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

const (
	// MisfitGrace is how long a queued job may be too large for the site, after nodes
	// were removed or a cap was cut, before it is failed.
	MisfitGrace = 24 * time.Hour
	misfitEvery = time.Minute
)

// misfits follows which queued jobs could not fit the site, even empty and with every node up.
type misfits struct {
	demands map[state.Demand]wanted
	checked site.Time
}

type wanted struct {
	jobs  int
	since site.Time // when it was first seen not to fit, or 0
}

func (m *misfits) count(d state.Demand, sign int) {
	w := m.demands[d]
	w.jobs += sign
	if m.demands[d] = w; w.jobs == 0 {
		delete(m.demands, d)
	}
}

// Misfits returns up to limit of the queued jobs that have not fitted at any check in the last MisfitGrace.
func (a *Admitter) Misfits(now site.Time, limit int) (ids []site.JobID) {
	m := &a.misfits
	if now.Sub(m.checked).Abs() < misfitEvery {
		return nil
	}
	m.checked = now
	expired := map[state.Demand]bool{}
	for d, w := range m.demands {
		switch {
		case a.state.NeverFits(d) == nil:
			w.since = 0
		case w.since == 0:
			w.since = now
		case now.Sub(w.since) >= MisfitGrace:
			expired[d] = true
		}
		m.demands[d] = w
	}
	if len(expired) == 0 {
		return nil
	}
	for job := range a.state.Jobs(state.Queued) {
		if len(ids) < limit && expired[job.Demand()] {
			ids = append(ids, job.ID)
		}
	}
	return ids
}

func (m *misfits) forget() {
	for d, w := range m.demands {
		m.demands[d] = wanted{jobs: w.jobs}
	}
}
