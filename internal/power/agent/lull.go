package agent

import (
	"cmp"
	"math"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/rhythm"
	"splay/internal/power/sense"
	"splay/internal/power/wire"
)

// A job may be ended for a lull, so a lull counts only the time in which work would have shown. Each reading says one of
// three things: the task works, it rests, or splay's own limit or ballast hides which it does. Only an unbroken run of
// readings of rest is a lull. Package hang joins the lulls of a job's ranks.
//
// The levels by which power is shared out will not do for this. Where they err, a few watts are wasted, so they take
// the noise on a steady job for a shallow exchange, and ballast on a job that sets up for work. A lull keeps levels of its own.

const (
	// A lull is reported from leastLull on, and from then on every lullEvery, so that the leader can act within a second.
	leastLull, lullEvery = 3 * time.Second, time.Second
	// lullSmoothing is the time over which readings are averaged, so that noise does not pass for work.
	lullSmoothing = 400 * time.Millisecond
	// workFades is about how much work it takes to forget a higher draw.
	workFades = 10 * time.Minute
	// A task that has worked for less than leastWork is still setting up.
	leastWork = 2 * time.Second
	// Work can go unseen between two reads that are unwatchedAfter apart.
	unwatchedAfter = time.Second
	// Bursts of work that are shorter than leastBurst can keep step with the readings, and fall between them for a long time.
	leastBurst = 150 * time.Millisecond
	// burstsKept is about how many bursts it takes to forget a longer one.
	burstsKept = 8
	// An exchange counts as rest if it draws at most deepExchange of what computing does.
	deepExchange = 0.8
	// Any task rests in the lowest idleOfPeak of the range from idle to peak, unless that is over idleOfWork of the range to its work.
	idleOfPeak, idleOfWork = 0.2, 1.0 / 3
	// A gang's rank keeps the pace of one that a limit holds back, and so draws less with no flag of its own. Its exchange does not
	// fall with that. So until it has worked for youngFor, in which its rhythm can show the exchange, idleOfPaced stands for idleOfWork.
	youngFor, idleOfPaced = 20 * time.Second, 0.5
	// A throttle flag is believed on a draw of nearLimit of the limit.
	nearLimit = 0.8
	// A sign of work is plain if it has come in so much of the last moments, or is beyondNoise times what rest explains.
	// Among a giant's sensors, some reading is always high by chance, and that must not keep its hang from being seen.
	often, beyondNoise = 0.4, 1.3
	// A rank that hangs draws little, or just what it does in an exchange. Any other draw may be lighter work, such as an
	// evaluation, and so may any over busyOfPeak of the range. That counts once it is lightOften of the last leastLull, or comes in a burst.
	busyOfPeak, lightOften = 0.5, 0.2
)

// lull follows whether a task works. Its watts are those of one accelerator.
type lull struct {
	// These are the latest readings: of plain work, under a limit that may hide the gang's work, and that showed neither work nor rest.
	worked, hidden, doubted mono.Time
	blind                   mono.Time // when it last had no believable reading, or 0
	unclear                 mono.Time // when it may last have done lighter work
	// covered is when ballast on all of its accelerators could last have hidden some lighter work, and buried is the same for work at busyOfPeak.
	covered, buried mono.Time
	moved           mono.Time   // when the reading of its first accelerator last changed
	count           steadyCount // of that accelerator
	// masked is since when ballast may have hidden its work, and showed is when a peek first gave a sign of any. Either may be 0.
	masked, showed mono.Time
	first, looked  mono.Time
	setUp          time.Duration // as in [wire.Meter]
	work           time.Duration // in all
	// burst is the first reading of the present signs of work, or 0. longestBurst is the longest that they have lasted
	// of late, as it would be at full speed: a low limit draws out a burst that a higher one makes too short to be seen.
	burst        mono.Time
	longestBurst time.Duration
	// As the present burst began, longestBurst was earlierBurst, and a draw over burstOver was work.
	earlierBurst time.Duration
	burstOver    float64

	// exchange is the draw between the compute phases of a steady rhythm, or 0 if the task has shown none.
	exchange float64
	// waitsAt is the same, as of when it last computed in full. Lighter work that draws more than the exchange soon passes for that.
	waitsAt float64
	// reading is the latest mean of its accelerators.
	reading float64
	// computing is the highest draw of late that ballast could not explain.
	computing float64
	// latest is the same for its last burst of work alone.
	latest float64
	// wants is a draw that its work has been seen to reach, by its readings or by its flags.
	wants float64
	// heldAt is the highest draw at which its flags have shown it to be held back, or 0.
	heldAt float64
	// flagsWork says that its flags have been seen to, and sustained that it computes for long enough at a time to set them.
	flagsWork, sustained bool

	// These are running means: of its own draw, of that on its busiest accelerator, and of how often it is flagged or shows a sign of work.
	draw, busiest, flags, signs float64
	// light is a slower running mean, of how often lighter work would explain its readings.
	light float64
	// limit follows a cut at once and a raise slowly, so a flag that comes late is not taken to be of a higher limit.
	limit    float64
	reported bool // the last meter had a lull
	inGang   bool
	waited   bool // its command had yet to begin at the last reading
}

// learn takes a model of the task's rhythm, while the task works. In a lull the model comes to take the lull's own draw for its exchange's.
func (l *lull) learn(model *rhythm.Model) {
	if !model.Known || l.exchange > 0 && l.worked < l.looked {
		return
	}
	l.sustained = model.Compute > lullSmoothing
	l.exchange = 0
	if float64(model.Rest) <= deepExchange*float64(model.High) {
		l.exchange = float64(model.Rest)
	}
	if l.waitsAt == 0 || l.reading > deepExchange*float64(model.High) {
		l.waitsAt = l.exchange
	}
}

// partOfRange returns the draw that is some part of the way from idle to peak.
func partOfRange(part float64, hw *site.Hardware) float64 {
	return float64(hw.Idle) + part*float64(hw.Peak-hw.Idle)
}

// idlesUnder returns the reading up to which an accelerator does not even do lighter work.
func idlesUnder(hw *site.Hardware) float64 { return sense.Distinct(partOfRange(idleOfPeak, hw), hw) }

// exchangeSlack is the part by which a reading in an exchange may differ from the exchange's known draw.
func exchangeSlack(hw *site.Hardware) float64 { return 0.02 + 2*hw.SensorNoise }

// quietUnder returns the draw up to which the task does no work.
func (l *lull) quietUnder(hw *site.Hardware) float64 {
	idle := float64(hw.Idle)
	quiet := partOfRange(idleOfPeak, hw)
	// Work that has only been seen under a limit that held it back may draw far more, and so may its exchange.
	onlyHeld := l.heldAt > 0 && l.computing <= sense.Distinct(l.heldAt, hw)
	if l.work >= leastWork && !onlyHeld {
		part := idleOfWork
		if l.inGang && l.work < youngFor {
			part = idleOfPaced
		}
		quiet = min(quiet, idle+part*(l.computing-idle))
	}
	if l.exchange > 0 {
		quiet = min(l.exchange*(1+exchangeSlack(hw)), (1+deepExchange)/2*l.computing)
	}
	return max(quiet, sense.Distinct(idle, hw))
}

// cardReadings sums up the believable readings of a task's accelerators.
type cardReadings struct {
	// mean and highest leave out what may be ballast, and whole is the mean with it.
	mean, highest, whole float64
	// plainMean and plainHighest are of only the accelerators that draw more than ballast can explain. They are 0 if none does.
	plainMean, plainHighest float64
	// busyMean is of those among them that do not idle, or 0.
	busyMean float64
	// ballast is the highest reading that ballast can explain, on the accelerator that burns the least, and mostBallast on any.
	ballast, mostBallast float64
}

// readCards takes an accelerator whose reading may be all ballast to draw no more than masked.
func (a *Agent) readCards(now mono.Time, t *task, masked float64) cardReadings {
	believed := t.Slots &^ a.sensors.bad
	count := float64(believed.Count())
	r := cardReadings{ballast: float64(2 * a.hw.Peak)}
	plain, busy, idle := 0.0, 0.0, idlesUnder(&a.hw)
	for slot := range believed.All {
		watts, ballast := a.sensors.cards.Watts(slot), 0.0
		if now < a.burner.active {
			ballast = explainedBy(a.burner.shown[slot], &a.hw)
		}
		r.whole += watts / count
		if watts < ballast {
			watts = min(watts, masked)
		} else {
			plain++
			r.plainMean += (watts - r.plainMean) / plain
			r.plainHighest = max(r.plainHighest, watts)
			if watts > idle {
				busy++
				r.busyMean += (watts - r.busyMean) / busy
			}
		}
		r.mean += watts / count
		r.highest = max(r.highest, watts)
		r.ballast = min(r.ballast, ballast)
		r.mostBallast = max(r.mostBallast, ballast)
	}
	return r
}

// followLull takes the readings that have just been made.
func (a *Agent) followLull(now mono.Time, t *task) {
	l, hw := &t.lull, &a.hw
	l.inGang = t.Nodes > 1
	elapsed := l.look(now)
	waits := a.waiting != nil && a.waiting(t.Job, t.Attempt)
	if l.awaitsCommand(now, waits) {
		return
	}
	quiet := l.quietUnder(hw)
	allowed := allowedUnder(t.limit, hw)
	if t.onPurpose {
		l.hidden = now
	}
	if l.latelyBlind(now, t.blind()) {
		l.doubt(now, allowed > sense.Distinct(quiet, hw))
		return
	}
	cards := a.readCards(now, t, max(l.exchange, float64(hw.Idle)))
	flagged := t.cards.Throttled && cards.bearOutFlag(allowed, hw)
	gain := float64(elapsed) / float64(elapsed+lullSmoothing)
	l.smooth(gain, cards, flagged, float64(t.limit))

	// One accelerator's work may be all that a job needs for a while, as to evaluate its model.
	ceiling := min(l.computing, allowed)
	oneWorksOver := max(sense.Distinct(quiet, hw), (quiet+ceiling)/2)
	sign := min(l.draw, cards.mean) > quiet || cards.highest > oneWorksOver || flagged && allowed > quiet
	l.vetBurst(sign, cards.highest, oneWorksOver)
	l.takeSign(now, gain, sign, float64(t.limit-hw.Idle)/float64(hw.Peak-hw.Idle))
	l.takeLight(now, elapsed, l.mayBeLighterWork(cards, sign, hw))
	l.takeBallast(now, cards.ballast, hw)
	l.moved = a.sensors.cards.Changed(t.Slots & -t.Slots)
	a.checkSteadyReading(now, t)
	flagsShow := l.flagsShow(allowed, quiet)
	shows := min(l.workDraw(), allowed)
	wouldDraw := shows > max(sense.Distinct(quiet, hw), cards.ballast)
	wouldFlag := flagsShow && l.wants > float64(t.limit)
	settingUp := l.work < leastWork
	t.followMask(now, !wouldFlag && cards.ballast >= max(shows, quiet), sign, hw)
	switch {
	case sign && (l.signs > often || cards.highest > beyondNoise*max(quiet, cards.mostBallast)):
		l.noteWork(now, elapsed, hw)
		if flagged && l.flags > often {
			l.noteFlags(min(l.limit, cards.whole))
		}
	case sign:
		l.doubt(now, true)
	case flagged:
		l.hidden = now
	case settingUp && cards.ballast < quiet && allowed > quiet: // it has only ever been idle
	case settingUp && t.StallAfter != 0 && l.masked != 0: // the ranks that peek can speak for this one
		l.doubt(now, allowed > quiet)
	case l.longestBurst < leastBurst:
		l.doubt(now, wouldDraw)
	case !wouldDraw && !wouldFlag:
		l.doubt(now, flagsShow || t.limit == hw.Peak || t.StallAfter != 0 && ceiling > sense.Distinct(quiet, hw))
	}
}

// look takes the time of a reading, and returns for how long the task has been watched since the last.
func (l *lull) look(now mono.Time) time.Duration {
	elapsed := now.Sub(l.looked)
	if l.looked == 0 || elapsed > unwatchedAfter {
		elapsed = 0
		l.hidden = now
	}
	l.first = cmp.Or(l.first, now)
	l.looked = now
	return elapsed
}

// awaitsCommand takes and returns whether the task still waits for splay's own pull, prolog or barrier.
// That time is no part of its set-up, and what a prolog's test draws is not its work.
func (l *lull) awaitsCommand(now mono.Time, waits bool) bool {
	if waits {
		l.doubted = now
	} else if l.waited {
		l.first = now
		l.hidden = now
	}
	l.waited = waits
	return waits
}

// latelyBlind takes whether the task has no believable reading, and reports whether it has had none within leastLull.
// A broken sensor can be believed for a moment on either side of that, and would teach levels that the job never had.
func (l *lull) latelyBlind(now mono.Time, blind bool) bool {
	if blind {
		l.blind = now
		l.computing = 0
		l.wants = 0
		l.heldAt = 0
	}
	return l.blind != 0 && now.Sub(l.blind) < leastLull
}

// mayBeLighterWork judges some readings, unless they are a sign of the task's usual work.
func (l *lull) mayBeLighterWork(cards cardReadings, sign bool, hw *site.Hardware) bool {
	idles := cards.plainHighest <= idlesUnder(hw)
	// A process that is stuck leaves its accelerator idle while the others wait in their exchange. The mean of all
	// counts too, since noise puts some of an exchange's readings among the idle if it draws hardly more than those.
	offExchange := min(math.Abs(cards.busyMean-l.waitsAt), math.Abs(cards.plainMean-l.waitsAt))
	atExchange := offExchange <= l.waitsAt*exchangeSlack(hw) && cards.plainHighest <= beyondNoise*l.waitsAt
	waitsForPeers := atExchange && l.waitsAt <= partOfRange(busyOfPeak, hw)
	return !sign && !idles && !waitsForPeers
}

// takeLight takes whether lighter work would explain a reading.
func (l *lull) takeLight(now mono.Time, elapsed time.Duration, light bool) {
	l.light += float64(elapsed) / float64(elapsed+leastLull) * (oneIf(light) - l.light)
	// A rank that hangs draws steadily, so a rise that noise cannot explain counts however seldom it comes.
	rises := l.reading > beyondNoise*l.draw
	if light && (l.light > lightOften || rises) {
		l.unclear = now
	}
}

// bearOutFlag reports whether a throttle flag can be believed. A slow sensor's mean can be far under a limit that holds a short compute phase.
func (r cardReadings) bearOutFlag(allowed float64, hw *site.Hardware) bool {
	return r.whole > nearLimit*allowed || hw.SensorAverage > lullSmoothing
}

// flagsShow reports whether the throttle flags would show work that the limit held back.
func (l *lull) flagsShow(allowed, quiet float64) bool {
	return l.flagsWork && l.sustained && allowed > quiet
}

// doubt takes a reading that shows neither work nor rest. The gang's other ranks can then speak for this one,
// but only if its limit is harmless: a limit that holds the gang back can make all of them look at rest.
func (l *lull) doubt(now mono.Time, harmless bool) {
	l.doubted = now
	if !harmless {
		l.hidden = now
	}
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

func (l *lull) smooth(gain float64, cards cardReadings, flagged bool, limit float64) {
	l.reading = cards.mean
	l.draw += gain * (cards.mean - l.draw)
	l.busiest += gain * (cards.highest - l.busiest)
	l.flags += gain * (oneIf(flagged) - l.flags)
	l.limit = min(limit, l.limit+gain*(limit-l.limit))
}

// vetBurst forgets a burst that ends only because the draw which counts as work has risen. It may have been many short ones with
// their exchanges, which counted as work while the levels were being learnt. highest is a reading, and over is that draw.
func (l *lull) vetBurst(sign bool, highest, over float64) {
	switch {
	case sign && l.burst == 0:
		l.earlierBurst, l.burstOver = l.longestBurst, over
	case !sign && l.burst != 0 && highest > l.burstOver:
		l.longestBurst = min(l.longestBurst, l.earlierBurst)
	}
}

// takeSign takes whether a reading is a sign of work. pace is the least part of its full speed that the task's limit leaves it.
func (l *lull) takeSign(now mono.Time, gain float64, sign bool, pace float64) {
	l.signs += gain * (oneIf(sign) - l.signs)
	switch {
	case !sign:
		l.burst = 0
	case l.burst == 0:
		l.burst = now
	default:
		l.longestBurst = max(l.longestBurst, scaled(now.Sub(l.burst), pace))
	}
}

func (l *lull) noteWork(now mono.Time, elapsed time.Duration, hw *site.Hardware) {
	if l.worked < l.burst { // An old burst may have been long only because the limit was low then.
		l.longestBurst -= l.longestBurst / burstsKept
		l.latest = 0
	}
	l.worked = now
	if l.work < leastWork && l.work+elapsed >= leastWork {
		l.setUp = now.Sub(l.first)
	}
	l.work += elapsed
	kept := 1 - float64(elapsed)/float64(workFades)
	l.computing = max(kept*l.computing, l.busiest/(1+hw.SensorNoise))
	l.latest = max(l.latest, l.busiest/(1+hw.SensorNoise))
	l.wants = max(kept*l.wants, l.computing/(1+hw.SensorError+hw.SensorNoise))
}

// noteFlags takes a draw at which the flags show the task's work to be held back.
func (l *lull) noteFlags(watts float64) {
	l.flagsWork = true
	l.heldAt = max(l.heldAt, watts)
	l.wants = max(l.wants, watts)
	l.computing = max(l.computing, watts)
	l.latest = max(l.latest, watts)
}

// workDraw returns a draw that the task's next work should reach. Its highest alone will not do, since that may have been ballast.
func (l *lull) workDraw() float64 { return min(l.computing, l.latest) }

// lullNow returns what the task's meter is to say of its lull.
func (t *task) lullNow(hw *site.Hardware) wire.Lull {
	l := &t.lull
	since := max(l.worked, l.hidden)
	switch {
	case l.worked != 0 && l.looked.Sub(l.worked) < leastLull:
		return wire.Lull{}
	case l.looked.Sub(since) < leastLull:
		return wire.Lull{Hidden: true}
	case t.meter.stopped:
		return wire.Lull{Hidden: true, BeforeEnd: l.looked.Sub(max(since, l.unclear))}
	}
	return wire.Lull{
		For: l.looked.Sub(since), Sure: l.looked.Sub(max(since, l.doubted)), Unclear: max(l.unclear.Sub(since), 0),
		Seen: l.work >= leastWork && !t.blind(), Unchecked: t.unchecked(hw),
	}
}

// meterGap returns the time between the task's meters.
func (t *task) meterGap() time.Duration {
	if t.lull.reported {
		return lullEvery
	}
	return meterEvery
}
