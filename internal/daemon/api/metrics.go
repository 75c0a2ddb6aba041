package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	pb "splay/api/splayv1"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/base/version"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/power/scatter"
)

// metricUsers is how many users have series of their own: those who have used
// most energy. No series is by job or by node.
const metricUsers = 100

type callMetrics struct {
	count   *prometheus.CounterVec
	seconds *prometheus.HistogramVec
}

func newCallMetrics() callMetrics {
	return callMetrics{
		prometheus.NewCounterVec(prometheus.CounterOpts{Name: "splay_api_calls_total", Help: "Calls answered."}, []string{"method", "code"}),
		prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "splay_api_call_duration_seconds", Help: "Time to answer a call.",
			Buckets: []float64{.001, .005, .01, .025, .05, .1, .2, .5, 1, 5},
		}, []string{"method"}),
	}
}

func (s *service) measure(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		began := time.Now()
		err := next(ctx, spec, stream)
		if info, _ := connect.CallInfoForServerContext(ctx); ticketDrawn(info) {
			return err
		}
		method, code := "unknown", "ok"
		if spec.Schema != nil {
			method = path.Base(spec.Procedure)
		}
		if err != nil {
			code = connect.CodeOf(err).String()
		}
		s.calls.count.WithLabelValues(method, code).Inc()
		s.calls.seconds.WithLabelValues(method).Observe(time.Since(began).Seconds())
		return err
	}
}

func (s *service) registry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		s.calls.count, s.calls.seconds, scraper{s})
	return registry
}

// metrics serves the registry to those who may see the site.
func (s *service) metrics(registry *prometheus.Registry) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		err := s.scrape(w, r, registry)
		if err == nil {
			return
		}
		code, message := pb.Status(err)
		status := map[connect.Code]int{connect.CodeUnauthenticated: http.StatusUnauthorized, connect.CodePermissionDenied: http.StatusForbidden}
		http.Error(w, message, cmp.Or(status[code], http.StatusServiceUnavailable))
	})
}

// scrape admits a scrape and serves it, or returns why not.
func (s *service) scrape(w http.ResponseWriter, r *http.Request, shown prometheus.Gatherer) error {
	who, err := s.identify(r.Context(), r.Header.Get("Authorization"))
	if err != nil {
		return err
	}
	if !slices.Contains(viewers, who.Role) {
		return denied("a token with the role %s may not read metrics", who.Role)
	}
	who.pass, err = s.gate.enter(who.Claims, scraping)
	if err != nil {
		return err
	}
	defer who.pass.leave()
	task, err := s.beginRead(r.Context(), who.pass.account)
	if err != nil {
		return err
	}
	defer task.End()
	transferOf(r.Context()).task = task
	ctx := withTask(context.WithValue(r.Context(), callerKey{}, who), task)
	if err := s.vouch(ctx, who.Claims, false); err != nil {
		return err
	}
	// The registry passes no context to its collectors, so they cannot pause. What they would wait for is waited for here.
	patient, cancel := context.WithTimeout(ctx, healthPatience)
	defer cancel()
	_, _ = lookAfterRollCall(patient, s, func(mono.Time, *controller.Controller) bool { return true })
	now, err := s.latest(patient)
	if err != nil || sightOf(ctx, now.State).confined {
		shown = withoutUsers(shown)
	}
	promhttp.HandlerFor(shown, promhttp.HandlerOpts{}).ServeHTTP(w, r)
	return nil
}

// scraper reads the controller at each scrape. Only the leader reports on the
// site, so that a sum over the controllers counts it once.
type scraper struct{ *service }

// Describe says nothing, since which series exist depends on who leads.
func (scraper) Describe(chan<- *prometheus.Desc) {}

func (s scraper) Collect(out chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), healthPatience)
	defer cancel()
	n, newsErr := s.news(ctx)
	s.forgetLatest() // a look from before it led may lack energy that the last leader has reported
	now, err := s.latest(ctx)
	m := series{out: out}
	m.with("version", version.String()).gauge("build_info", "Always 1.", 1)
	m.gauge("controller_ready", "Whether this controller can serve.", truth(err == nil && newsErr == nil && now.status.Problem() == ""))
	if err != nil || newsErr != nil {
		return
	}
	m.controller(now, n.leading)
	if n.leading {
		m.site(now.State, n)
		m.users(now.State)
		m.coherence(n.Coherence)
	}
}

// series emits metrics that share some labels.
type series struct {
	out           chan<- prometheus.Metric
	names, values []string
}

func (m series) with(name, value string) series {
	return series{m.out, append(slices.Clip(m.names), name), append(slices.Clip(m.values), value)}
}

func (m series) gauge(name, help string, value float64) {
	m.emit(prometheus.GaugeValue, name, help, value)
}

func (m series) counter(name, help string, value float64) {
	m.emit(prometheus.CounterValue, name+"_total", help, value)
}

func (m series) emit(kind prometheus.ValueType, name, help string, value float64) {
	m.out <- prometheus.MustNewConstMetric(prometheus.NewDesc("splay_"+name, help, m.names, nil), kind, value, m.values...)
}

func truth(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func (m series) controller(now snapshot, leading bool) {
	status, counters := now.status, now.status.Counters
	m.gauge("controller_leader", "Whether this controller believes that it leads.", truth(leading))
	m.gauge("controller_disk_failing", "Whether its writes have stopped finishing.", truth(status.Disk != nil))
	m.gauge("controller_needs_trust", "Whether it has restarted and waits for silent controllers, or for trust-disk.", truth(status.NeedsTrust))
	m.gauge("controller_superseded", "Whether it has stopped because nodes have seen a later membership.", truth(status.Standing == consensus.Superseded))
	m.gauge("controller_voters", "Controllers among which a majority is counted.", float64(len(now.Members.Voters())))
	m.gauge("controller_pending_commands", "Commands that await their outcome here.", float64(status.Pending))
	if status.Ready {
		m.gauge("controller_state_age_seconds", "How far behind its state may be.", status.Age.Seconds())
	}
	if status.Clocks.Set {
		m.gauge("controller_clock_offset_seconds", "How far this machine's wall clock is ahead of the site's clock.", status.Clocks.WallAhead.Seconds())
	}
	m.gauge("raft_term", "Raft's term, which rises with each election.", float64(status.Term))
	m.gauge("raft_applied_index", "The last entry applied here.", float64(status.Applied))
	m.counter("lease_requests", "Nodes' requests answered.", float64(counters.Requests))
	m.counter("lease_ignored", "Requests that were repeated, late or from an unknown node.", float64(counters.Ignored))
	m.counter("lease_extensions", "Requests answered for a session that another controller keeps.", float64(counters.Extensions))
	m.counter("lease_calls", "Calls made to standing nodes.", float64(counters.Calls))
	m.gauge("nodes_standing", "Nodes of the site that hold no lease by choice.", float64(counters.Standing))
	m.counter("lease_unvouched", "Requests answered with no lease, for want of a majority.", float64(counters.Unvouched))
	m.counter("lease_sessions", "Sessions opened.", float64(counters.Sessions))
	m.counter("lease_recounts", "Recounts finished as a feeder's primary.", float64(counters.Recounts))
	m.counter("lease_shed", "Requests dropped unopened, because of an overload.", float64(counters.Shed))
	m.gauge("lease_pace_seconds", "The least time between a node's requests that this controller asks for; 0 unless it is overloaded.", counters.Pace.Seconds())
	requestTimeMetrics(m, &counters, leading)
	var down, overloaded float64
	for _, a := range counters.Allocators {
		if !a.Up {
			down++
		} else if a.Pace > 0 {
			overloaded++
		}
	}
	m.gauge("allocators_down", "Allocators that do not answer this controller.", down)
	m.gauge("allocators_overloaded", "Allocators that are slowing their nodes down.", overloaded)
	m.gauge("lease_nodes", "Nodes that this controller serves.", float64(counters.Nodes))
	m.gauge("lease_frozen_watts", "Watts of its feeders that are neither free nor with a served node.", float64(counters.Frozen))
}

func (m series) site(replicated *state.State, n news) {
	site := siteOf(replicated, n, 0)
	if site.GetCapW() > 0 {
		m.gauge("cap_watts", "The site's cap as last ordered.", site.GetCapW())
	}
	if site.GetCapInForceW() > 0 {
		m.gauge("cap_in_force_watts", "The cap that the grants are known to be under.", float64(replicated.Book().FeedInForce()))
		m.rating("", site.GetSurgeInForce())
	}
	m.with("what", "power").gauge("restore_held", "Whether a restore still holds the power, or the queue.", truth(site.GetPowerHeld()))
	m.with("what", "queue").gauge("restore_held", "Whether a restore still holds the power, or the queue.", truth(site.GetQueueHeld()))
	if limit := site.GetSecondLimitW(); limit > 0 {
		m.gauge("steepest_second_limit_watts", "The change of the draw in one second at which the operator wants an alert.", limit)
	}
	if band := site.GetBand(); band != nil {
		m.gauge("band_low_hertz", "The lowest frequency of the operator's band.", band.GetLowHz())
		m.gauge("band_high_hertz", "The highest frequency of the operator's band.", band.GetHighHz())
		m.gauge("band_limit_watts", "The amplitude in the band at which the operator wants an alert.", band.GetLimitW())
	}
	contractMetrics(m, site.GetContract())
	m.gauge("ballast_allowed", "Whether the operator lets power be burnt to hold the draw up.", truth(site.GetBallast()))
	m.gauge("swing_ready", "Whether the operator lets any amount of ballast be burnt to be ready for a stall.", truth(site.GetReady()))
	m.gauge("gpus_without_ballast", "Accelerators that cannot burn ballast.", float64(site.GetGpusWithoutBallast()))
	outageMetrics(m, site.GetOutage())
	storeMetrics(m, replicated.Store(), site.GetStore())
	curtailmentMetrics(m, site.GetCurtailments())
	wiringMetrics(m, site.GetWiring())
	m.gauge("floors_watts", "The sum of the enrolled nodes' floors.", site.GetFloorsW())
	m.gauge("nodes", "Enrolled nodes.", float64(site.GetNodes()))
	m.gauge("nodes_off", "Nodes that have been fenced or declared off, and not heard since.", float64(countOff(replicated, n.down)))
	m.gauge("nodes_alive", "Nodes that some controller hears.", float64(n.Alive))
	m.gauge("gpus", "Enrolled accelerators.", float64(site.GetGpus()))
	m.gauge("gpus_out_of_service", "Accelerators that hang, fail or ignore their limit.", float64(site.GetGpusOutOfService()))
	m.gauge("gpus_foreign", "Accelerators whose work splay neither started nor adopts, and so holds at the floor.", float64(site.GetForeignGpus()))
	m.gauge("gpus_free", "Accelerators in service that no job holds, on nodes that are up and in use.", float64(site.GetFreeGpus()))
	for s := state.Queued; s <= state.Cancelled; s++ {
		m.with("state", s.String()).gauge("jobs", "Jobs that are remembered.", float64(replicated.Count(s)))
	}
	const stuck = "Jobs that have a long-silent node, have outstayed their grace period, or are possibly hung."
	m.with("why", "silent").gauge("jobs_stuck", stuck, float64(n.Stuck.Silent))
	m.with("why", "stopping").gauge("jobs_stuck", stuck, float64(n.Stuck.Stopping))
	m.with("why", "hung").gauge("jobs_stuck", stuck, float64(n.Stuck.Hung))
	m.gauge("nodes_set_aside", "Nodes that splay has drained for a time because jobs fail on them.", float64(n.Stuck.Aside))
	m.gauge("queue_blocked_seconds", "How long room has been kept for a job with no time limit to say when it will fit.", n.Stuck.Blocked.Seconds())
	oldest := 0.0
	for job := range replicated.Jobs(state.Queued) {
		oldest = n.age(job.Submitted)
		break
	}
	m.gauge("queue_oldest_seconds", "Time since the oldest queued job was submitted.", oldest)
	if t := site.GetTelemetry(); t != nil || n.UnheardSince != 0 {
		m.gauge("telemetry_age_seconds", "Age of the oldest feeder's latest telemetry.", max(t.GetAgeS(), n.unheard()))
	}
	if t := site.GetTelemetry(); t != nil {
		m.gauge("draw_watts", "The site's draw as its nodes measure it.", t.GetDrawW())
		m.gauge("silent_floors_watts", "The most that the nodes which are not heard can draw besides.", t.GetSilentFloorsW())
		m.gauge("granted_watts", "The sum of the grants as last reported, floors included.", t.GetGrantedW())
		m.gauge("swing_watts", "Highest minus lowest measured draw in the last minute.", t.GetSwingW())
		m.gauge("swing_budget_watts", "The most that the draw may move in a minute, by which starts and limits are paced.", t.GetSwingBudgetW())
		m.gauge("swing_bound_watts", "The swing budget, plus the allowances that `splay swing` names.", t.GetSwingBoundW())
		m.gauge("steepest_second_watts", "The greatest change of the draw within one second of the last minute.", t.GetSteepestSecondW())
		if t.BandAmplitudeW != nil {
			m.gauge("band_amplitude_watts", "The amplitude of the draw's strongest oscillation in the operator's band.", t.GetBandAmplitudeW())
		}
		m.gauge("peak_draw_watts", "The highest measured draw in the last minute.", t.GetPeakDrawW())
		m.gauge("surge_relied_watts", "By how much the limits may exceed the grants, on the strength of the surge rating.", t.GetSurgeReliedW())
		m.gauge("surge_used_ratio", "The most of the surge rating that the draw used in the last minute.", t.GetSurgeUsed())
		m.gauge("ballast_watts", "The part of the draw that is burnt to hold it up.", t.GetBallastW())
		m.counter("ballast_energy_joules", "Energy of ballast under this leader. It is billed to no job.", t.GetBallastJ())
		m.gauge("power_returning", "Whether a simulated site is rising from its floors at its start, so that the bound on the swing does not apply.", truth(t.GetReturning()))
		for _, bound := range boundMessages {
			m.with("by", label(bound)).gauge("power_held", "1 for what has held the most limits down in the last seconds.", truth(t.GetBound() == bound))
		}
		for _, why := range burnings {
			m.with("why", label(why.name)).gauge("ballast_burning", "1 for the reason for most of the ballast that burns now.", truth(t.GetBurning() == why.name))
		}
		m.gauge("stall_swing_watts", "About how far a stall of every job would swing, if that is over the budget; otherwise 0.", t.GetStallSwingW())
		m.gauge("swing_fill_seconds", "An estimate of how long the default budget will hold the rise of the draw back.", t.GetSwingFillS())
		m.gauge("swing_drain_seconds", "An estimate of how long ballast will burn in the place of ended jobs, under the default budget.", t.GetSwingDrainS())
		m.gauge("swing_drain_joules", "An estimate of what that ballast will burn.", t.GetSwingDrainJ())
		m.gauge("swing_suggested_watts", "A swing budget that would soon end such a fill or drain; 0 if there is none.", t.GetSwingSuggestedW())
	}
	for _, f := range site.GetFeeders() {
		m := m.with("feeder", strconv.Itoa(int(f.GetId())))
		m.gauge("feeder_share_watts", "The most that the feeder's nodes can hold, floors included.", f.GetChargeW())
		if f.GetCapW() > 0 {
			m.gauge("feeder_cap_watts", "The feeder's own cap as last ordered.", f.GetCapW())
			var inForce float64
			if f.GetCapInForceW() > 0 {
				inForce = float64(replicated.Book().Feeders[f.GetId()].InForce)
			}
			m.gauge("feeder_cap_in_force_watts", "The cap that the feeder's grants are known to be under, or 0 until its first is.", inForce)
			m.rating("feeder_", f.GetSurgeInForce())
		}
		if f.AgeS != nil {
			m.gauge("feeder_draw_watts", "The feeder's measured draw.", f.GetDrawW())
			m.gauge("feeder_granted_watts", "The sum of the feeder's grants as last reported.", f.GetGrantedW())
			m.gauge("feeder_level_ratio", "The limit of a computing accelerator, over its peak.", f.GetLevel())
		}
	}
}

// rating reports a surge rating, if there is one.
func (m series) rating(prefix string, surge *pb.Surge) {
	if surge != nil {
		m.gauge(prefix+"surge_ratio", "How many times its cap the feed may carry, by the surge rating in force.", surge.GetRatio())
		m.gauge(prefix+"surge_seconds", "For how long it may carry that.", surge.GetSeconds())
	}
}

// label turns BOUND_FEEDER_CAP into feeder_cap.
func label(value fmt.Stringer) string {
	_, name, _ := strings.Cut(value.String(), "_")
	return strings.ToLower(name)
}

func (m series) users(replicated *state.State) {
	users := slices.Collect(replicated.Users(""))
	slices.SortStableFunc(users, func(a, b state.User) int { return cmp.Compare(b.Joules, a.Joules) })
	total := 0.0
	for i, user := range users {
		if total += float64(user.Joules); i < metricUsers {
			m.with("user", user.Name).counter("user_energy_joules", "Energy of the users who have used most.", float64(user.Joules))
		}
	}
	m.counter("energy_joules", "Energy of all jobs' accelerators.", total)
}

func (m series) coherence(c *scatter.View) {
	if c == nil {
		return
	}
	locked := 0.0
	for _, cohort := range c.Cohorts {
		locked += truth(cohort.Locked)
	}
	m.gauge("cohorts_locked", "Cohorts more in step than chance explains.", locked)
	m.gauge("jobs_rhythmic", "Jobs whose rhythm is known.", float64(c.Rhythmic))
	m.counter("offsets", "Phase offsets that this leader has ordered.", float64(c.Orders))
	m.counter("offset_delay_seconds", "The sum of their delays.", c.Delayed.Seconds())
	if len(c.Cohorts) > 0 {
		m.gauge("coherence_chance_ratio", "The largest cohort's order parameter for random phases.", c.Cohorts[0].Chance)
		for i, order := range c.Cohorts[0].Order {
			m.with("harmonic", strconv.Itoa(i+1)).gauge("coherence_ratio", "The largest cohort's order parameters.", order)
		}
	}
	for _, loop := range c.Loops {
		m := m.with("loop", loop.Name)
		m.gauge("loop_lag_seconds", "Age of a control loop's inputs when it acts.", loop.Lag.Seconds())
		m.gauge("loop_backed_off", "Whether the loop has stopped acting because of its lag.", truth(loop.BackedOff))
		if loop.Period > 0 {
			m.gauge("loop_attractive_lag_seconds", "The lag at which the loop would pull the largest cohort into step.", loop.Attractive[0].Seconds())
		}
	}
}

// countOff counts those of the nodes that are down which are known to be off.
func countOff(replicated *state.State, down []site.NodeID) (off int) {
	for _, id := range down {
		if node := replicated.Node(id); node != nil && (node.Off || node.LockedOut) {
			off++
		}
	}
	return off
}
