package agent

import (
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/rhythm"
)

// plan works out when the task needs its compute limit, and writes that into
// its claim. It reports whether the task has just begun to need more watts.
func (a *Agent) plan(now mono.Time, t *task, claim *level.Claim) bool {
	wasRaised, wasShort, wasCeiling := claim.Raised, claim.Short, claim.Ceiling
	claim.Accelerators, claim.Size, claim.Priority = t.Slots.Count(), int(t.Size), t.Priority
	claim.Protected = t.Protected
	if claim.Need == 0 {
		claim.Need = a.hw.Peak
	}
	claim.Ceiling, claim.Probing, claim.Undrawn = 0, false, t.undrawn(&a.hw)
	limit := claim.ComputeLimit(&a.offer, &a.hw)
	forecast := t.rhythm.Forecast(now, limit)
	if forecast.Known || forecast.Rough {
		t.duty, t.recalled = forecast.Duty, false
	} else if t.recalled {
		forecast.Duty = t.duty
	}
	if t.blind() {
		forecast = rhythm.Forecast{Need: a.hw.Peak, Rest: a.hw.Peak, RestDraw: a.hw.Peak, Duty: 1}
	}
	// A need that was learnt too low would hide its own error, so none counts that is under a draw once seen.
	claim.Need, claim.Stairs, claim.Short = min(max(forecast.Need, t.highest), a.hw.Peak), level.Stairs{}, 0
	if t.Nodes > 1 {
		claim.Need = min(site.Watts(float64(claim.Need)*gangRoom), a.hw.Peak)
	}
	t.need = claim.Need
	a.weigh(now, t, claim, &forecast)
	// Sensors that average hide a faint swing from the band too, so the limit must bite to show it.
	if a.hw.SensorAverage > 2*lease.Renewal && !a.offer.Free && now >= t.probed {
		claim.Need = min(claim.Need, max(a.hw.Afford(site.Watts(clip*float64(a.hw.Peak))), a.hw.Floor))
	}
	if t.Protected { // a burst that was never seen must find its watts there
		claim.Need = a.hw.Peak
	}
	if t.Ceiling != 0 { // it has not been admitted
		claim.Need = min(claim.Need, t.Ceiling)
	}
	claim.Need = min(claim.Need, a.curtailedLimit(t, claim))
	if forecast.Started && !t.started {
		t.began = forecast.Start
	}
	t.started, t.predicted = forecast.Started, forecast.Known
	t.due = now.Add(2 * lease.Renewal)
	claim.Probing, claim.Probe = a.probing(now, t, claim), float32(forecast.Probe)
	if most := float32(a.offer.Steepest) / float32(site.Watts(t.Size)*a.hw.Peak); most > 0 {
		claim.Probe = min(max(claim.Probe, -most/2), most/2)
	}
	claim.Probe = min(max(claim.Probe+claim.Rung(&a.offer), -level.MostShift), level.MostShift)
	claim.Foreseen, claim.Resting = forecast.Known, float32(1-forecast.Duty)

	// notice is the time from asking for watts to drawing them.
	trip := a.holder.RoundTrip()
	notice := a.usual.Up + trip + trip/4
	if forecast.Known || forecast.Rough {
		t.cycle = forecast.Next.Sub(forecast.Start)
	}
	if forecast.Known {
		a.predict(now, t, claim, &forecast, notice)
		a.watch(now, t, claim, &forecast)
	} else {
		a.steady(now, t, claim, &forecast, t.rhythm.MeanDraw(limit), notice)
	}
	if t.Protected {
		t.keepLimit(claim)
	}
	if now.Sub(t.valued) >= valueEvery {
		a.value(now, t, claim, &forecast, limit)
	}
	a.restrain(now, t, claim, limit)
	a.claimVeiled(now, t, claim)
	a.fallBack(now, t, claim, &forecast, notice)

	// What is only lent to a resting job is up already, and needs no request.
	_, wanted := claim.Limits(&a.offer, &a.hw)
	return claim.Raised && wanted > t.limit && (!wasRaised || claim.Short < wasShort || wasCeiling != 0 && claim.Ceiling == 0)
}

// weigh notes when the task has news to report, and keeps its swing and its resting draw up to date.
func (a *Agent) weigh(now mono.Time, t *task, claim *level.Claim, forecast *rhythm.Forecast) {
	longEnded := t.started && !forecast.Started && forecast.End.Sub(forecast.Start) > rhythm.LongCompute*4/5
	if forecast.Started && !t.started || longEnded || now.Sub(t.weighed) > latestReport {
		t.weighed, t.news = now, true
	}
	if t.weighed == now || now.Sub(t.valued) >= valueEvery {
		model := t.rhythm.Model(&a.clock)
		t.lull.learn(&model)
		// A limit that holds a job down in both phases is no swing, and the highest of many readings is too high.
		if t.highest = max(t.highest, model.High); model.Low < model.High {
			t.rest = model.Rest
			claim.Swing = max(site.Watts(float64(t.highest)*(1-highestNoise*a.hw.SensorNoise))-model.Low, 0)
		}
		claim.Hidden, claim.Faint = 0, 0
		if float64(claim.Swing) < faintUnder*float64(a.hw.Peak) {
			claim.Faint = t.faint.swing
		}
		if tried := max(t.tried, a.hw.Floor); float64(t.highest) > filledLimit*(1-a.hw.SensorError)*float64(tried) {
			claim.Hidden = max(a.hw.Peak-max(tried, t.highest), 0)
		}
	}
}

// probing reports whether the job is to have its peak for a moment, so that its whole
// swing shows. A new job has it at once. One that was running already has two turns,
// which go by the site's clock so that a gang's members have them together. So does a new job whose
// probe would not fit the budget, once it has shown an exchange: it can then rise by no more than its swing.
func (a *Agent) probing(now mono.Time, t *task, claim *level.Claim) bool {
	if a.offer.Deepest > 0 { // an operator's budget does not go by the swings, and a large job's probe could break it
		return false
	}
	if now < t.probed && a.offer.Steepest > 0 && site.Watts(t.Size)*(a.hw.Peak-a.hw.Floor) > widestProbe*a.offer.Steepest {
		t.probed, t.unshown = 0, now
	}
	if t.unshown != 0 && claim.Swing == 0 {
		t.unshown = now
	}
	if t.probed != 0 || a.leased == 0 {
		return now < t.probed
	}
	// After an outage it may be at its floor, and has nothing left to show.
	if a.demand.Paced && t.unshown == 0 && claim.Swing > 0 && claim.Hidden == 0 {
		return false
	}
	turn := (uint64(a.clock.Site(now))/uint64(probeTurn) + uint64(t.Job)) % probeTurns
	waited := now.Sub(max(a.leased, t.unshown)) - probeFrom
	return turn == 0 && waited > 0 && waited < 2*probeTurns*probeTurn
}
