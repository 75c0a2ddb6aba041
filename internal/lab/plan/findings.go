package plan

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"splay/internal/base/site"
	"splay/internal/base/units"
	"splay/internal/cluster/state"
	"splay/internal/lab/policy"
	"splay/internal/lab/scenario"
	"splay/internal/power/ramp"
)

// worthwhile is the least gain in accelerators that counts as one. A plan is good to about half of it.
const worthwhile = 0.02

// guessed is how the two guaranteed options do in [Question.Guess].
type guessed struct{ equal, splay Outcome }

func (p *Plan) findings(q *Question, guess *guessed) []string {
	found := []string{p.verdict(p.Option(Splay), guess, "With no rating")}
	if q.Rating.Rated() {
		found = append(found, p.verdict(p.Option(SplayRated), guess, fmt.Sprintf("If the feed is rated %v", q.Rating)))
	}
	found = append(found, p.steadier(), p.swingBudget(q), p.store(), p.ownLimit(), p.tunedLimit(), p.workPeak(), p.leastLevel(), p.brokenPromises())
	if q.Guess != nil {
		found = append(found, fmt.Sprintf("%s, splay fits about %s with no rating, and an equal cap %s. That is only a guess.",
			q.Guess.About, count(float64(guess.splay.Accelerators)), count(float64(guess.equal.Accelerators))))
	}
	return slices.DeleteFunc(found, func(sentence string) bool { return sentence == "" })
}

// gain returns the least and the most by which one option fits more than another in the same case, as parts of the other.
func gain(o, over *Option) (least, most float64) {
	least, most = math.Inf(1), math.Inf(-1)
	for i := range o.Outcomes {
		part := float64(o.Outcomes[i].Accelerators)/float64(max(over.Outcomes[i].Accelerators, 1)) - 1
		least, most = min(least, part), max(most, part)
	}
	return least, most
}

// verdict sets splay beside the only rival that guarantees the cap.
func (p *Plan) verdict(splay *Option, guess *guessed, condition string) string {
	equal := p.Option(Equal)
	least, most := gain(splay, equal)
	// splay may gain most between the ends: the flattest jobs hardly mind an equal cap, and the steepest can spare nothing.
	if guess.equal.Accelerators > 0 {
		most = max(most, float64(guess.splay.Accelerators)/float64(guess.equal.Accelerators)-1)
	}
	figures := fmt.Sprintf("%s accelerators, against %s under an equal cap", splay.accelerators(), equal.accelerators())
	if equal.Fewest > 0 {
		figures += " (" + between(least, most, signedPercent) + ")"
	}
	switch {
	case most < worthwhile:
		return fmt.Sprintf("%s, splay would not help: it fits %s.", condition, figures)
	case least < worthwhile:
		return fmt.Sprintf("%s, splay may not help: it fits %s.", condition, figures)
	default:
		return fmt.Sprintf("%s, splay fits %s.", condition, figures)
	}
}

// steadier says so if splay halves the swing, which may be worth having even where it fits no more.
func (p *Plan) steadier() string {
	var own, rival float64
	for i, o := range p.Option(Splay).Outcomes {
		equal := p.Option(Equal).Outcomes[i]
		if o.SwingW == nil || equal.SwingW == nil {
			return ""
		}
		own, rival = max(own, *o.SwingW), max(rival, *equal.SwingW)
	}
	if 2*own >= rival {
		return ""
	}
	return fmt.Sprintf("That counts only accelerators. splay also holds the swing to %s, against %s under an equal cap.", watts(significant(own)), watts(significant(rival)))
}

// swingBudget suggests a budget to found the planned site with, unless its scenario has chosen one.
func (p *Plan) swingBudget(q *Question) string {
	s := p.Scenario
	if s.Site.SwingW > 0 {
		return ""
	}
	squares := 0.0
	if !q.NoSwing {
		for i := range s.Groups {
			group := &s.Groups[i]
			squares += float64(group.Count) * group.SwingW() * group.SwingW()
		}
	}
	budget := ramp.SuggestedBudget(site.Watts(p.CapW), site.Watts(site.Unit(squares)))
	return fmt.Sprintf("If your grid operator names no limit on the ramp, found this site with `--swing %s`. "+
		"`--swing auto` keeps 3 U, under which a site can take an hour to fill, and burn ballast for hours as it drains.", units.Argument(budget))
}

// store points to a plan of one if splay burns much.
func (p *Plan) store() string {
	const much = 0.02
	_, most := p.Option(Splay).span(func(o *Outcome) float64 { return o.Ballast })
	if most < much {
		return ""
	}
	return fmt.Sprintf("splay burns up to %s of the energy here. `splay plan store`, on the scenario that --save writes, says what a battery would save.", percent(most))
}

func (p *Plan) ownLimit() string {
	own := p.Option(Own)
	if own == nil {
		return ""
	}
	least, most := own.span(func(o *Outcome) float64 { return 1 - o.Speed })
	text := fmt.Sprintf("Your limit slows the jobs by %s", between(least, most, percent))
	if least > p.Slowdown {
		text += ", which is more than you allow"
	}
	return fmt.Sprintf("%s. It guarantees the cap for up to %s accelerators.", text, count(float64(own.Outcomes[0].SafeUpTo)))
}

func (p *Plan) tunedLimit() string {
	splay := p.Option(Splay)
	least, most := gain(p.Option(Tuned), splay)
	if most < 0 || splay.Fewest == 0 {
		return ""
	}
	return fmt.Sprintf("If you need no guarantee, a tuned limit may fit more than splay (%s). "+
		"It is tuned to these very jobs with no margin, so heavier ones, or jobs that fall into step, take it over the cap.", between(least, most, signedPercent))
}

func (p *Plan) workPeak() string {
	splay := p.Option(Splay)
	fewest, most := splay.span(func(o *Outcome) float64 { return float64(o.MostWorkAt) })
	if most == 0 {
		curve := splay.Outcomes[0].Curve
		return fmt.Sprintf("Under splay, total work still rises at %s accelerators, the most that were tried. The nodes' floors must always fit the cap.",
			count(float64(curve[len(curve)-1].Accelerators)))
	}
	if fewest == 0 {
		fewest = most
	}
	return fmt.Sprintf("Warning: under splay with no rating, total work peaks near %s accelerators. More than that do less work in all.", between(fewest, most, count))
}

// leastLevel warns of a site whose jobs run only because a simulation starts them whatever the watts.
func (p *Plan) leastLevel() string {
	s := p.Scenario
	least := policy.Cost(s, site.Watts(state.DefaultLeast*s.Accelerator.PeakW))
	needed := float64(s.Floors()) + float64(least-s.Floors())*float64(busy(s))/float64(s.Accelerators())
	if needed <= s.Site.CapW {
		return ""
	}
	return fmt.Sprintf("At that size the cap does not cover %.0f%% of every busy accelerator's peak, so some jobs may wait until you lower `splay cap least-level`.", 100*state.DefaultLeast)
}

func (p *Plan) brokenPromises() string {
	var broken []string
	for _, option := range p.Options {
		for _, o := range option.Outcomes {
			broken = append(broken, o.Broken...)
		}
	}
	if len(broken) == 0 {
		return ""
	}
	slices.Sort(broken)
	return "Warning: at the size shown, splay broke a promise in the simulation: " + strings.Join(slices.Compact(broken), ", ") + "."
}

// assumed says how the study differs from the scenario that it was made from.
func (st *study) assumed(from *scenario.Scenario) []string {
	s := st.sample
	all := []string{
		fmt.Sprintf("New accelerators run the same mix of jobs, which keeps %s of them busy.", percent(float64(busy(st.site))/float64(st.site.Accelerators()))),
		fmt.Sprintf("Speeds, and splay's draw, come from %g s on a sample of %s accelerators; --sample takes more. splay's swing is scaled from that as chance would have it.",
			s.DurationS-s.SettleS, count(float64(s.Accelerators()))),
	}
	if churns(from) {
		all = append(all, "The jobs of the scenario's busiest instant run for ever, so the cost of starting jobs is left out.")
	}
	if slices.ContainsFunc(from.Groups, func(g scenario.Group) bool { return g.Start != 0 }) {
		all = append(all, "Jobs that begin in step each lose up to a cycle while splay pulls them apart. That happens once, and is left out.")
	}
	if from.Site.Store != nil {
		all = append(all, "The scenario's store is left out.")
	}
	if len(from.Events) > 0 {
		all = append(all, "The scenario's events are left out.")
	}
	if from.Site.FeederCapW > 0 || len(from.Site.Wiring) > 0 || from.Site.Sources != nil {
		all = append(all, "Only the site's cap binds. The limits of feeders, wiring and sources are left out, so check that they can carry the new nodes.")
	}
	if slices.ContainsFunc(from.Groups, func(g scenario.Group) bool { return g.Protected || g.Priority != from.Groups[0].Priority }) {
		all = append(all, "splay alone spares the jobs that are protected or have a higher priority, and its mean speed pays for that.")
	}
	if limitsSwing(from) {
		all = append(all, "splay alone keeps the limits on the swing, which are taken to grow with U, and its speed pays for that. The other options ignore them.")
	}
	return all
}
