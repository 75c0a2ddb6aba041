package bench

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"splay/internal/base/histogram"
	"splay/internal/lab/record"
	"splay/internal/lab/testbed"
)

// Findings describes, in a few lines, what only a live run shows.
func (r *Result) Findings() string {
	var text strings.Builder
	var line printer = func(label, format string, args ...any) {
		fmt.Fprintf(&text, "  %-16s %s\n", label, fmt.Sprintf(format, args...))
	}
	r.describeUsage(line)
	describeMachines(line, r.Machines, int(r.Scenario.SettleS))
	describeLapses(line, r.Machines)
	line("meter", "clocks within %.3f ms, sensors refreshed within %.0f ms, at most %.0f ms behind",
		millis(r.Quality.ClockError), millis(r.Quality.Stall), millis(r.Quality.Lag))
	for _, fault := range slices.Sorted(maps.Keys(r.Trials)) {
		times := slices.Sorted(slices.Values(r.Trials[fault]))
		worst := fmt.Sprintf("%.0f ms", millis(times[len(times)-1]))
		if times[len(times)-1] == never {
			worst = "NEVER"
		}
		line(fault, "at the floor in %s at worst, %.0f ms at the median; %d trials", worst, millis(times[len(times)/2]), len(times))
	}
	measured := r.Scenario.DurationS - r.Scenario.SettleS
	line.quantiles("round trip", r.RoundTrips, measured, "replies")
	line.quantiles("in the server", r.RequestTimes, measured, "datagrams")
	for _, outage := range r.Outages {
		role, end := "", "the end"
		if outage.Leader {
			role = ", the leader,"
		}
		if outage.Until != 0 {
			end = fmt.Sprintf("%.1f s", outage.Until.Seconds())
		}
		line("machine lost", "that of %s%s from %.1f s to %s", outage.Name, role, outage.From.Seconds(), end)
	}
	line.spread("rejoin", r.Rejoins)
	line.spread("telemetry age", r.TelemetryAges)
	for _, kind := range slices.Sorted(maps.Keys(r.Reads)) {
		line.spread(kind, r.Reads[kind])
	}
	r.describeSubmissions(line)
	describeWidestJob(line, r.Jobs)
	return text.String()
}

// printer adds a line to the findings.
type printer func(label, format string, args ...any)

// quantiles describes the times of things that were counted for so many seconds.
func (line printer) quantiles(label string, times *histogram.Counts, seconds float64, things string) {
	if times.Total() > 0 {
		line(label, "p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms, worst %.0f ms; %.0f %s a second", millis(times.Quantile(0.5)), millis(times.Quantile(0.99)),
			millis(times.Quantile(0.999)), millis(times.Quantile(1)), float64(times.Total())/seconds, things)
	}
}

func (line printer) spread(label string, times []time.Duration) {
	if len(times) > 0 {
		line(label, "%s", spread(times))
	}
}

// spread describes some durations, of which at least one is given.
func spread(times []time.Duration) string {
	times = slices.Sorted(slices.Values(times))
	at := func(part float64) string {
		if d := times[int(math.Ceil(part*float64(len(times))))-1]; d != never {
			return fmt.Sprintf("%.1f ms", millis(d))
		}
		return "failed"
	}
	return fmt.Sprintf("p50 %s, p99 %s, worst %s; %d in all", at(0.5), at(0.99), at(1), len(times))
}

// stint is how many submissions one line of a long series covers.
const stint = 25_000

func (r *Result) describeSubmissions(line printer) {
	var acked []record.Job
	var starts []time.Duration
	for _, job := range r.Jobs {
		if !job.Running && job.Acked != record.Never {
			if acked = append(acked, job); job.Started != record.Never {
				starts = append(starts, job.Started-job.Submitted)
			}
		}
	}
	slices.SortFunc(acked, func(a, b record.Job) int { return cmp.Compare(a.Acked, b.Acked) })
	for done := 0; done < len(acked); {
		jobs, label, rate := acked[done:], "submissions", ""
		if r.clients > 0 {
			jobs = jobs[:min(len(jobs), stint)]
			label = fmt.Sprintf("jobs from %d", done)
			rate = fmt.Sprintf(", %.0f a second", float64(len(jobs))/(jobs[len(jobs)-1].Acked-jobs[0].Submitted).Seconds())
		}
		var waits []time.Duration
		for _, job := range jobs {
			waits = append(waits, job.Acked-job.Submitted)
		}
		line(label, "acknowledged in %s%s", spread(waits), rate)
		done += len(jobs)
	}
	line.spread("submit to start", starts)
	if r.Overloads > 0 {
		line("overload", "%d calls were refused because a limit was reached, and repeated", r.Overloads)
	}
}

func millis(d time.Duration) float64 { return 1e3 * d.Seconds() }

func (r *Result) describeUsage(line printer) {
	// An agent and its guard count as one.
	type cost struct{ cores, privateMB, fileMB float64 }
	costs := map[testbed.Name]cost{}
	for _, u := range r.Usage {
		if u.Name.Role == testbed.Guard {
			u.Name.Role = testbed.Agent
		}
		if u.Name.Role == testbed.Controller || u.Name.Role == testbed.Allocator {
			u.Resident = u.Peak
		}
		c := costs[u.Name]
		costs[u.Name] = cost{c.cores + u.Cores(), c.privateMB + float64(u.Private)/1e6, max(c.fileMB, float64(u.Resident-u.Private)/1e6)}
	}
	for _, kind := range []struct {
		role  testbed.Role
		label string
	}{{testbed.Agent, "agent and guard"}, {testbed.Controller, "controller"}, {testbed.Allocator, "allocator"}, {testbed.Plants, "plant"}} {
		var count, cores, mostCores, mostMB float64
		for name, c := range costs {
			if name.Role == kind.role {
				count, cores, mostCores, mostMB = count+1, cores+c.cores, max(mostCores, c.cores), max(mostMB, c.privateMB+c.fileMB)
			}
		}
		if count > 0 {
			line(kind.label, "%.1f%% of a core on average, at most %.1f%% and %.0f MB; %.2f cores in all", 100*cores/count, 100*mostCores, mostMB, cores)
		}
	}
}
