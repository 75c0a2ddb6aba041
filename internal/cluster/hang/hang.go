// Package hang tells which jobs have hung, from the lulls that their ranks report. It is pure, and only the leader runs it.
//
// The invariant: an attempt is judged to have hung for some time only if, for all of that time, no rank has worked or been
// held to a limit that could hide work, and most ranks had readings in which their own work would have shown. Where ballast
// hides the ranks, most of the few that peek beneath it will do: see [wire.Peeks].
//
// One rank's word is not enough. A gang keeps the pace of its slowest rank, so a rank can draw as little as in an
// exchange merely because splay has slowed another. The slowed rank then says that its readings cannot tell.
//
// Four kinds of lull are no hang, however sure:
//
//   - One before the attempt's first work, which is its set-up. Loading a checkpoint draws what waiting for a dead peer does,
//     and may take any time. A set-up that takes far longer than an earlier attempt's is only pointed out: see [Watch.SlowSetUp].
//   - One in which a rank draws enough to be doing lighter work than before.
//   - One that the job's rhythm explains, or that is hardly longer than a pause from which the job has come back, such as a checkpoint.
//   - One that most of the site's jobs share, as when their storage stops. Starting them again would mend nothing.
//
// A node times its own lulls, but cannot know what the rest of the site did meanwhile. So a lull counts toward a job's end
// only for as long as this Watch has followed the site. An election can put that end off by a span, and can bring about none.
package hang

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

const (
	// ShownAfter is the length from which a hang goes on record, unless its job is to be ended sooner.
	ShownAfter = time.Minute
	// LeastSetUp is the time for which any attempt may set up before it is called slow.
	LeastSetUp = 5 * time.Minute
	// longestExcuse bounds what earlier pauses excuse in a job that is never ended. In any other, that is twice its span.
	longestExcuse = 30 * time.Minute
	// leastPause is the shortest pause that is worth storing, since no span is shorter than it with its margin.
	leastPause = 6 * time.Second
	// pauseSlack is added to a pause that has been seen, for the time between two reports of it.
	pauseSlack = 2 * time.Second
	// A rank's word stands for freshFor.
	freshFor = 7 * time.Second
	// A job rests only once most of its ranks have been sure of that for leastSure.
	leastSure = 2 * time.Second
	// A rank has stopped first if it did so leastLead before every other. The dates are good to a fifth of that.
	leastLead = time.Second
	// A job is taken to be at its lighter work for lighterLasts after the last sign of that. No span is as short.
	lighterLasts = 5 * time.Second
	// An attempt may take setUpsExcused times as long to set up as the job has before, and LeastSetUp in any case.
	setUpsExcused = 3
	// mostJudged bounds the items of one command.
	mostJudged = 1024
)

// Watch follows the lulls of a site's jobs for one leader's term.
type Watch struct {
	// began is since when it has judged without a break, and judged is when it last did.
	began, judged mono.Time

	attempts map[site.JobID]*attempt      // of the jobs that have a rank in a lull, or are on record as hung
	worked   map[site.JobID]mono.Time     // when a rank of a job last said that it works, if that is fresh
	setUps   map[site.JobID]time.Duration // the longest that ranks have told of since the last judgement
	stuck    map[site.JobID]mono.Time     // when a running job was last left out of the census
	slow     map[site.JobID]time.Duration // as of the last judgement: see [Watch.SlowSetUp]
	// stalled is when most of the site's jobs were last stalled together, or 0. stalling says that they still are.
	stalled  mono.Time
	stalling bool
}

// attempt is what is known of the lull of one attempt.
type attempt struct {
	number uint32
	words  map[uint32]word // by rank; a rank that works has none
	// ended has the ranks that have ended, and since when each is known to have done no work. Their words do not count.
	ended map[uint32]mono.Time
	// length is how long all of its ranks were last known to have rested, or 0 if one has worked since.
	length time.Duration
	shared bool // that lull has been part of a stall of the site
	apart  bool // it was halfway to going on record while most of the site's jobs worked
	old    bool // it lasted for ShownAfter while most of the site's jobs worked, if lighter work counts toward that
	worked bool // a rank has said that it works, since the last judgement
}

// word is what a rank last said.
type word struct {
	wire.Lull
	at    site.Time // when its allocator passed it on
	heard mono.Time
}

// New returns a Watch that has heard nothing.
func New(now mono.Time) *Watch {
	return &Watch{
		began: now, judged: now, attempts: map[site.JobID]*attempt{}, worked: map[site.JobID]mono.Time{},
		setUps: map[site.JobID]time.Duration{}, stuck: map[site.JobID]mono.Time{}, slow: map[site.JobID]time.Duration{},
	}
}

// Hear takes a task's meter, which its allocator passed on at some site time.
func (w *Watch) Hear(now mono.Time, at site.Time, m *wire.Meter) {
	a := w.attempts[m.Job]
	if m.SetUp > 0 {
		w.setUps[m.Job] = max(w.setUps[m.Job], m.SetUp)
	}
	works := m.Lull == wire.Lull{}
	if works {
		w.worked[m.Job] = now
	}
	if a == nil && works || a != nil && m.Attempt < a.number {
		return
	}
	a = w.attempt(m.Job, m.Attempt)
	if since, ended := a.ended[m.Rank]; ended { // a task's last meter often comes after the news of its end
		a.ended[m.Rank] = min(since, now.Add(-m.Lull.BeforeEnd))
		a.worked = a.worked || works
		return
	}
	if works {
		delete(a.words, m.Rank)
		a.worked = true
		return
	}
	a.words[m.Rank] = word{Lull: m.Lull, at: at, heard: now}
}

// attempt finds or begins the record of a job's latest attempt.
func (w *Watch) attempt(job site.JobID, number uint32) *attempt {
	a := w.attempts[job]
	if a == nil || a.number != number {
		a = &attempt{number: number, words: map[uint32]word{}, ended: map[uint32]mono.Time{}}
		w.attempts[job] = a
	}
	return a
}

// lull is the time in which all of a job's ranks are known to have rested.
type lull struct {
	job     *state.Job
	attempt *attempt
	length  time.Duration
}

// Judge returns what is to be entered in the state, or nil. usualRest gives the longest rest that a job's rhythm explains.
// stuck has the jobs with a node that has long been silent. That explains why they are not heard, so they are no sign of a stall.
func (w *Watch) Judge(now mono.Time, s *state.State, usualRest func(site.JobID) time.Duration, stuck map[site.JobID]bool) *state.JudgeHangs {
	if now.Sub(w.judged) > freshFor { // the leader was frozen
		w.began = now
	}
	w.judged = now
	w.forgetEnded(now, s)
	clear(w.slow)
	var verdict state.JudgeHangs
	var lulls []lull
	var jobs census
	for job := range s.Jobs(state.Running) {
		onRecord := job.Hung != state.Hung{}
		if job.Accelerators == 0 {
			continue
		}
		if took := w.setUps[job.ID]; took > job.LongestSetUp+job.LongestSetUp/4 && len(verdict.SetUps) < mostJudged {
			verdict.SetUps = append(verdict.SetUps, state.SetUp{Job: job.ID, Took: took})
		}
		count := func(doing activity, longerThanUsual bool) {
			doing = w.unlessSilent(now, job, doing)
			if doing == unknown && stuck[job.ID] {
				w.stuck[job.ID] = now
			} else if !onRecord { // old hangs must not add up to a stall of the site
				jobs.count(job, doing, longerThanUsual)
			}
		}
		if w.attempts[job.ID] == nil && !onRecord {
			count(working, false)
			continue
		}
		a := w.attempt(job.ID, job.AttemptNumber)
		a.noteEnds(now, s, job)
		if resumed, news := a.takeWork(job); news && len(verdict.Resumed) < mostJudged {
			verdict.Resumed = append(verdict.Resumed, resumed)
		}
		length, doing := a.rested(now, job)
		if doing == resting {
			a.length = length
			clearFor := a.clearFor(now)
			// Lighter work never goes on record, and must no more add up to a stall of the site than an old hang does.
			if a.old && clearFor < lighterLasts {
				continue
			}
			lulls = append(lulls, lull{job, a, clearFor})
		}
		if doing == settingUp && length > 0 {
			w.slow[job.ID] = length
		}
		count(doing, doing == resting && length > usualRest(job.ID))
	}
	clear(w.setUps)
	verdict.Hung = w.hangs(now, lulls, &jobs, usualRest)
	if len(verdict.Hung)+len(verdict.Resumed)+len(verdict.SetUps) == 0 {
		return nil
	}
	return &verdict
}

// hangs returns those of the lulls that are due to go on record or to end their attempts, unless the site has stalled.
func (w *Watch) hangs(now mono.Time, lulls []lull, jobs *census, usualRest func(site.JobID) time.Duration) (hung []state.Hang) {
	// Jobs that stopped while the site worked do not become a stall of it because the others end.
	allApart := jobs.unknown == 0 && !slices.ContainsFunc(lulls, func(l lull) bool { return !l.attempt.apart })
	// While most jobs rest, it is too soon to tell whether they have stalled.
	waits := jobs.most(jobs.resting) && !allApart
	// A stall lasts while most jobs rest, even if ballast has begun the count of some of them again.
	w.stalling = jobs.most(jobs.stalled) && !allApart || w.stalling && waits
	if w.stalling {
		w.stalled = now
	}
	for _, l := range lulls {
		if w.stalled != 0 && now.Sub(w.stalled) < l.length {
			l.attempt.shared = true
			l.length = now.Sub(w.stalled)
		}
		// A new leader takes the jobs that it has yet to hear to work.
		if !waits && now.Sub(w.began) > freshFor {
			l.attempt.apart = l.attempt.apart || l.length >= l.halfway()
			l.attempt.old = l.attempt.old || min(l.attempt.length, now.Sub(w.stalled)) >= ShownAfter
		}
		if l.job.StallAfter > 0 {
			l.length = min(l.length, now.Sub(max(w.began, w.stuck[l.job.ID])))
		}
		if !waits && l.due(usualRest(l.job.ID)) && len(hung) < mostJudged {
			hung = append(hung, state.Hang{Job: l.job.ID, Attempt: l.attempt.number, For: l.length, First: l.first()})
		}
	}
	return hung
}

// SlowSetUp returns how long a job's attempt has been setting up, if that is far longer than an earlier one took, and otherwise 0.
func (w *Watch) SlowSetUp(job site.JobID) time.Duration { return w.slow[job] }

// unlessSilent takes a job to work only on a fresh word. Ranks that are not heard report no lull either.
// A new leader first waits for that word, or each election would pass for a stall of the site.
func (w *Watch) unlessSilent(now mono.Time, job *state.Job, doing activity) activity {
	if doing == working && now.Sub(max(w.began, w.worked[job.ID])) > freshFor {
		return unknown
	}
	return doing
}

func (w *Watch) forgetEnded(now mono.Time, s *state.State) {
	maps.DeleteFunc(w.worked, func(_ site.JobID, at mono.Time) bool { return now.Sub(at) > freshFor })
	maps.DeleteFunc(w.stuck, func(id site.JobID, _ mono.Time) bool {
		job := s.Job(id)
		return job == nil || job.State != state.Running
	})
	for id, a := range w.attempts {
		job := s.Job(id)
		over := job == nil || job.State != state.Running || job.AttemptNumber != a.number
		if over || len(a.words) == 0 && a.length == 0 && job.Hung == (state.Hung{}) {
			delete(w.attempts, id)
		}
	}
}

// noteEnds sets aside the words of the ranks that have ended since it last looked.
// One that did not say for how long it had rested may have worked until now.
func (a *attempt) noteEnds(now mono.Time, s *state.State, job *state.Job) {
	if len(a.ended) == len(job.Placement)-job.Tasks {
		return
	}
	for i, piece := range job.Placement {
		rank, node := uint32(i), s.Node(piece.Node)
		if _, noted := a.ended[rank]; noted || node != nil && node.Holds(job.ID, a.number) {
			continue
		}
		a.ended[rank] = now
		if last := a.words[rank]; last.BeforeEnd > 0 {
			a.ended[rank] = last.heard.Add(-last.BeforeEnd)
		}
		delete(a.words, rank)
	}
}

// clearFor returns for how long no rank of an attempt that rests can have done lighter work, or worked and then ended.
func (a *attempt) clearFor(now mono.Time) time.Duration {
	length := a.length
	for _, word := range a.words {
		length = min(length, word.For-word.Unclear)
	}
	for _, since := range a.ended {
		length = min(length, now.Sub(since))
	}
	return length
}

// takeWork ends the attempt's lull if a rank has worked, and reports whether the state has to hear of that.
func (a *attempt) takeWork(job *state.Job) (state.Resumed, bool) {
	if !a.worked {
		return state.Resumed{}, false
	}
	resumed := state.Resumed{Job: job.ID, Attempt: a.number}
	if !a.shared && a.length >= max(leastPause, job.LongestPause+time.Second) {
		resumed.Pause = a.length
	}
	*a = attempt{number: a.number, words: a.words, ended: a.ended}
	return resumed, resumed.Pause > 0 || job.Hung != state.Hung{}
}

// activity is what an attempt's ranks together say of it.
type activity uint8

const (
	working   activity = iota
	resting            // every rank does, and one has worked before
	settingUp          // every rank rests, and none has worked
	unknown            // no rank is seen to work, and one cannot tell or has fallen silent
)

// rested returns what a job's attempt does. If it is resting, it also returns for how long all of its ranks have.
// If it is setting up, it returns for how long, once that is far longer than before.
func (a *attempt) rested(now mono.Time, job *state.Job) (time.Duration, activity) {
	if len(a.words) < job.Tasks {
		return 0, working
	}
	var length time.Duration
	var worked, idle certainty
	fresh, hidden := 0, false
	for rank, word := range a.words {
		if now.Sub(word.heard) > freshFor {
			continue
		}
		fresh++
		length = min(cmp.Or(length, word.For), word.For)
		peeks := wire.Peeks(rank, uint32(len(job.Placement)))
		if word.Seen {
			worked.add(word.Sure, peeks)
		} else {
			idle.add(word.Sure, peeks)
		}
		hidden = hidden || word.For <= 0
	}
	switch {
	case fresh < job.Tasks || hidden:
		return 0, unknown
	case len(worked.all) == 0 && job.LongestSetUp == 0:
		return 0, settingUp
	case len(worked.all) == 0:
		excused := max(setUpsExcused*job.LongestSetUp, LeastSetUp)
		if length < excused || idle.ofMost() < leastSure {
			return 0, settingUp
		}
		return length, settingUp
	case worked.ofMost() < leastSure:
		return 0, unknown
	}
	return min(length, worked.ofMost()), resting
}

// certainty has for how long each of some ranks has been sure of its lull, and the same of those among them that peek.
type certainty struct{ all, peeking []time.Duration }

func (c *certainty) add(sure time.Duration, peeks bool) {
	c.all = append(c.all, sure)
	if peeks {
		c.peeking = append(c.peeking, sure)
	}
}

// ofMost returns for how long most of the ranks have been sure, or most of those that peek if that is longer.
func (c *certainty) ofMost() (longest time.Duration) {
	for _, sure := range [][]time.Duration{c.all, c.peeking} {
		if len(sure) > 0 {
			slices.Sort(sure)
			longest = max(longest, sure[(len(sure)-1)/2])
		}
	}
	return longest
}

// halfway returns half of the length at which the lull is to go on record.
func (l *lull) halfway() time.Duration {
	return min(cmp.Or(l.job.StallAfter, ShownAfter), ShownAfter) / 2
}

// due reports whether the lull is to go on record as a hang, or to end its attempt.
func (l *lull) due(usualRest time.Duration) bool {
	span := l.job.StallAfter
	pause := l.job.LongestPause
	excused := min(pause+pause/4+pauseSlack, cmp.Or(2*span, longestExcuse))
	if l.length < max(excused, usualRest) || l.attempt.words[0].Unchecked {
		return false
	}
	ends := span > 0 && l.length >= span
	return ends || l.length >= ShownAfter && l.job.Hung == state.Hung{}
}

// first returns the node whose rank stopped clearly before all the others, or 0.
func (l *lull) first() site.NodeID {
	var stops []stop
	for rank, word := range l.attempt.words {
		if word.Seen && int(rank) < len(l.job.Placement) {
			stops = append(stops, stop{rank, word.at.Add(-word.For)})
		}
	}
	slices.SortFunc(stops, func(a, b stop) int { return cmp.Compare(a.at, b.at) })
	if len(stops) < 2 || stops[1].at.Sub(stops[0].at) < leastLead {
		return 0
	}
	return l.job.Placement[stops[0].rank].Node
}

// stop is when a rank last worked.
type stop struct {
	rank uint32
	at   site.Time
}

// census counts the jobs that are past their set-up. Those that rest for longer than usual have also stalled.
type census struct {
	working, resting, stalled, unknown int
	restingCards, unknownCards         int
}

func (c *census) count(job *state.Job, doing activity, longerThanUsual bool) {
	switch doing {
	case working:
		c.working++
	case resting:
		c.resting++
		c.restingCards += job.Accelerators
	case unknown:
		c.unknown++
		c.unknownCards += job.Accelerators
	case settingUp:
	}
	if longerThanUsual {
		c.stalled++
	}
}

// most reports whether some resting jobs may be most of the site's. One job is not, even if it is the only one.
//
// The ballast that stands in for a stalled site hides its jobs, so those of which nothing is known count as resting.
// But so does the ballast for one large job, and that is the likelier if no second job is seen to rest and any is seen to work.
// A job is large enough for that only if it has more accelerators than all those that are hidden.
func (c *census) most(jobs int) bool {
	if jobs > 1 || c.working == 0 || jobs == 1 && c.restingCards <= c.unknownCards {
		jobs += c.unknown
	}
	return jobs > 1 && 2*jobs > c.working+c.resting+c.unknown
}
