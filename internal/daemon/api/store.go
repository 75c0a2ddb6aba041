package api

import (
	"cmp"
	"math"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/daemon/history"
	"splay/internal/power/battery"
	"splay/internal/power/corridor"
	"splay/internal/power/curtail"
	"splay/internal/power/telemetry"
)

// StoreNews is what the driver of the site's store knows, beside the readings that it gives the leader.
type StoreNews struct {
	// Problem says why an exchange has just failed, or is empty.
	Problem string
	// Health is the part of its rated energy that the store can still hold, or nil if it does not tell.
	Health *float64
	// GivenJoules and LostJoules are sums of its readings since this controller began to drive it.
	GivenJoules, LostJoules float64
}

// storeView is all that a controller knows of the store. It is zero unless that leads a site which has one.
type storeView struct {
	battery.Status
	StoreNews
	driven bool
	feed   telemetry.Feed
}

func (s *service) viewStore(now mono.Time, c *controller.Controller) storeView {
	status, driven := c.StoreStatus(now)
	if !driven || s.Store == nil {
		return storeView{}
	}
	return storeView{status, s.Store(), true, c.StoreFeed(now)}
}

// message returns the status of a store, or nil if the site has none.
func (v *storeView) message(store *battery.Description) *pb.StoreStatus {
	if store == nil {
		return nil
	}
	m := &pb.StoreStatus{
		Units: uint32(store.Units), PowerW: float64(store.Power), EnergyJ: store.Joules, Use: pb.StoreUse_STORE_USE_NONE, Reason: v.Reason.String(),
		TakeW: float64(v.Allowance.Take), GiveW: float64(v.Allowance.Give), GivenJ: math.Round(v.GivenJoules), LostJ: math.Round(v.LostJoules),
	}
	allows := v.Allowance != battery.Allowance{}
	switch {
	case !v.driven:
		m.Reason = "there is no word from a leader"
	case allows && v.Statistical:
		m.Use = pb.StoreUse_STORE_USE_STATISTICAL
	case allows:
		m.Use = pb.StoreUse_STORE_USE_ALLOWANCE
	case store.ReadOnly && v.Heard:
		m.Use, m.Reason = pb.StoreUse_STORE_USE_READ_ONLY, ""
	}
	if v.Reason == battery.Silent || v.Reason == battery.Disobeys || !v.Heard {
		m.Reason = cmp.Or(v.Problem, m.GetReason())
	}
	if !v.Heard {
		return m
	}
	r := &v.Reading
	m.Reading = &pb.StoreReading{
		Units: uint32(r.Units), Charge: r.Charge, GivingW: float64(r.Giving), Health: v.Health, LowW: float64(r.Holds.Low), HighW: float64(r.Holds.High),
	}
	if v.feed.Watts > 0 {
		m.Reading.FeedW = new(float64(v.feed.Watts))
	}
	return m
}

// showStore adds the store to the site's figures. While its meter is heard, the site's draw is the feed's.
func (n news) showStore(replicated *state.State, response *pb.GetSiteResponse) {
	response.Store = n.store.message(replicated.Store())
	if book := replicated.Book(); response.Store != nil {
		response.Store.HoldsCut = book.BesideStore > book.Ordered()
	}
	t := response.GetTelemetry()
	if t == nil || n.store.feed == (telemetry.Feed{}) {
		return
	}
	if n.store.feed.Hidden { // The last sample of the feed stands, with its age.
		if last := len(n.History) - 1; last >= 0 {
			t.DrawW, t.AgeS = float64(n.History[last].Draw-n.History[last].Unused), max(t.GetAgeS(), n.age(n.History[last].At))
		}
		return
	}
	t.DrawW, t.BandAmplitudeW = float64(n.store.feed.Watts), n.feedAmplitude(replicated.Swing().Band)
}

// shownDraw returns the draw to show of a scope, given that of [news.draws]. The whole site's is the feed's, as in [news.showStore].
func (n news) shownDraw(scope curtail.Scope, beneath *float64) *float64 {
	switch feed := n.store.feed; {
	case scope != curtail.Scope{} || feed == telemetry.Feed{}:
		return beneath
	case feed.Hidden:
		return nil
	default:
		return new(float64(feed.Watts))
	}
}

// feedAmplitude is [news.amplitude] for the feed. The coherence's spectrum is of the nodes' draw, since jobs in step must show in that.
func (n news) feedAmplitude(band state.Band) *float64 {
	limit := corridor.Limit{Window: telemetry.SwingWindow, FromHz: band.LowHz, ToHz: band.HighHz, Watts: band.Limit}
	if band.Limit == 0 || limit.Check() != nil {
		return nil
	}
	draws := corridor.Resample(each(n.History, func(s telemetry.Sample) corridor.Sample { return corridor.Sample{At: s.At, Draw: s.Draw} }))
	if len(draws) < limit.Samples() {
		return nil
	}
	return new(math.Round(limit.Measures(draws[len(draws)-limit.Samples():])[0]))
}

func storeMetrics(m series, store *battery.Description, status *pb.StoreStatus) {
	if store == nil {
		return
	}
	r := status.GetReading()
	m.gauge("store_read", "Whether the leader has a reading of the store that it believes.", truth(r != nil))
	if !store.ReadOnly {
		m.gauge("store_counted_on", "Whether the site counts on the store for anything.", truth(status.GetUse() != pb.StoreUse_STORE_USE_NONE))
	}
	m.gauge("store_take_watts", "How far the nodes' draw may be under the store's band.", status.GetTakeW())
	m.gauge("store_give_watts", "How far the nodes' draw may be over the store's band.", status.GetGiveW())
	m.gauge("store_units", "The store's units, as the wiring states them.", float64(status.GetUnits()))
	m.counter("store_cycles", "The energy that the store has given under this leader, in full discharges.", status.GetGivenJ()/status.GetEnergyJ())
	m.counter("store_lost_joules", "What the store has lost under this leader, by its stated efficiency.", status.GetLostJ())
	if r == nil {
		return
	}
	m.gauge("store_units_working", "The store's units that work.", float64(r.GetUnits()))
	m.gauge("store_charge_ratio", "The part of their energy that the working units hold.", r.GetCharge())
	m.gauge("store_giving_watts", "The store's power, which is negative while it charges.", r.GetGivingW())
	if r.Health != nil {
		m.gauge("store_health_ratio", "The part of its rated energy that the store can still hold.", r.GetHealth())
	}
}

// storeRecording turns the store's views into the history's samples.
type storeRecording struct {
	at   site.Time
	last StoreNews
}

// sample returns the sample that is due, or nil. Powers are means since the sample before.
func (r *storeRecording) sample(at site.Time, store *battery.Description, v *storeView) *history.StoreSample {
	since := at.Sub(r.at)
	if store == nil || !v.Heard || since.Abs() < time.Second {
		return nil
	}
	mean := func(joules float64) site.Watts { return site.Watts(max(joules, 0) / since.Abs().Seconds()) }
	full := store.Joules * float64(v.Reading.Units) / float64(store.Units)
	sample := &history.StoreSample{
		At: at, Joules: v.Reading.Charge * full, FullJoules: full, Allowance: v.Allowance, Feed: v.feed.Watts,
		Giving: mean(v.GivenJoules - r.last.GivenJoules), Loss: mean(v.LostJoules - r.last.LostJoules),
	}
	r.at, r.last = at, v.StoreNews
	return sample
}
