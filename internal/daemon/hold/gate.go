package hold

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/wait"
	"splay/internal/daemon/adopt"
)

const (
	// gateEvery is how often the gate's pipes are looked at, and the controllers asked while any job waits.
	gateEvery = 100 * time.Millisecond
	// Slurm's jobs are listed when a new one is at the gate, but no sooner than listSoonest after
	// the last time. Otherwise they are listed every listBusy, or every listIdle while nothing is under way.
	listSoonest, listBusy, listIdle = 250 * time.Millisecond, time.Second, 10 * time.Second
	// policyEvery is how often Slurm's configuration is read.
	policyEvery = 30 * time.Second
	// startsWithin is how long a job that Slurm has started keeps its reservation, if its nodes do not report it.
	startsWithin = 30 * time.Second
	// slipsWithin is how soon a job that has slipped through the gate must be seen, for it to have done no work worth keeping.
	slipsWithin = time.Minute
	// strandedAfter is how long a job whose gate Slurm has killed may wait for its prolog, before it is taken never to begin.
	strandedAfter = 20 * time.Second
	// pipeSuffix ends the name of the pipe on which packaging/slurm/splay-gate holds a job.
	pipeSuffix = ".pipe"
)

// Gate lets the jobs that packaging/slurm/splay-gate holds start, each once its watts are reserved.
// Slurm and the controllers know all that matters, so it can restart at any time.
//
// One runs on each host that slurmctld may run on, and all speak as one scheduler. So a reservation may be another's, for a job
// that this one has yet to list. Only a listing that is newer than the controllers' answer shows that a gang in it is over.
type Gate struct {
	Slurm    Slurm
	Splay    pb.SplayClient
	Settings Settings
	Nodes    *Nodes

	hosts inventory

	policy policy
	read   time.Time // when the policy was

	// jobs, and the pipes by their jobs' numbers, are as of listed.
	jobs   []*job
	pipes  []string
	listed time.Time
	// starts are the gangs that are configuring, are in their prolog or have a reservation. line is those that wait, in their order.
	starts map[string]*start
	line   []*start
	live   map[string]bool // the gangs that have nodes
	// offered are the gangs that may be shed, the first to go first. stopping are those that Slurm is ending.
	offered, stopping []string
	// unadmitted are the gangs that crawled at the last listing.
	unadmitted []string

	answer  *pb.ReserveResponse
	asked   time.Time
	ended   map[string]bool // gangs that were requeued or have lost their nodes, until the controllers are told and a listing shows it
	lent    map[string]bool // the jobs that have yet to get their --no-requeue back
	settled time.Time       // when that was last tried
	yield   yielder
	slipped []*start // those whose gates Slurm has just killed
}

// start is a gang that Slurm has placed.
type start struct {
	gang  string
	parts []*job
	// cards and account are read when its turn nears. cards is by Slurm's names, and is nil until then.
	cards   map[string]int
	account string

	judgement *pb.Judgement
	// since is when it was first seen, and starting when it was last seen to be on its way to running.
	since, starting time.Time
	// killed is when Slurm was seen to have started it by killing its gate, or zero.
	killed time.Time
	// gated says that it has waited on this host, opened that it may start, and recalled that it has been requeued.
	gated, opened, recalled bool
	// landed says that its nodes have reported all of it, so that it needs no reservation any more.
	landed bool
}

func (g *Gate) begin() {
	g.starts, g.ended = map[string]*start{}, map[string]bool{}
	g.yield = yielder{Gate: g, aside: map[string]*setAside{}, served: map[string]*service{}}
	g.readLoans()
}

// Run serves the gate until ctx ends, or the controllers refuse the token.
func (g *Gate) Run(ctx context.Context) error {
	g.begin()
	defer g.tidy(context.WithoutCancel(ctx))
	return wait.Repeat(ctx, gateEvery, "jobs on governed nodes wait", func() error {
		err := g.round(ctx, time.Now())
		if err != nil {
			wait.For(ctx, listSoonest)
		}
		return err
	})
}

// tidy removes the pipes of the jobs that have lost their nodes since the last listing. A gate that Slurm kills cannot.
func (g *Gate) tidy(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, steadyFor)
	defer cancel()
	pipes, _ := g.named(pipeSuffix)
	pipes = slices.DeleteFunc(pipes, g.holds)
	if len(pipes) == 0 {
		return
	}
	jobs, err := g.Slurm.jobs(ctx)
	for _, id := range pipes {
		if j := numbered(jobs, id); err == nil && (j == nil || !j.placed()) {
			_ = os.Remove(g.pipe(id))
		}
	}
}

// named returns the numbers of the jobs that have a file of some kind in the gate's directory.
func (g *Gate) named(suffix string) (ids []string, _ error) {
	entries, err := os.ReadDir(g.Settings.Gate)
	for _, entry := range entries {
		if id, has := strings.CutSuffix(entry.Name(), suffix); has {
			ids = append(ids, id)
		}
	}
	return ids, err
}

func (g *Gate) round(ctx context.Context, now time.Time) error {
	if now.Sub(g.settled) >= listBusy {
		g.settled = now
		g.settleLoans(ctx)
	}
	g.hosts = g.Nodes.inventory()
	if g.hosts == nil {
		return nil
	}
	if err := g.list(ctx, now); err != nil {
		return err
	}
	return errors.Join(g.requeueSlipped(ctx, now), g.ask(ctx, now))
}

// ask makes the claims, and acts on the controllers' answer.
func (g *Gate) ask(ctx context.Context, now time.Time) error {
	request := g.request(now)
	atGate := slices.DeleteFunc(slices.Clone(g.line), func(s *start) bool { return s.opened })
	waiting, claims := g.claims(ctx, slices.Concat(g.lapsed(now, request), atGate))
	if len(claims) == 0 && now.Sub(g.asked) < listBusy {
		return nil
	}
	probes := g.yield.probes()
	request.Claims = slices.Concat(claims, probes)
	answer, err := Reserve(ctx, g.Splay, request)
	if err != nil {
		return err
	}
	g.answer, g.asked = answer, now
	maps.DeleteFunc(g.ended, func(gang string, _ bool) bool { return !g.live[gang] })
	for i, s := range waiting {
		if !claims[i].GetStarted() {
			g.judge(s, answer.GetJudgements()[i])
		}
	}
	return errors.Join(
		g.yield.followProbes(ctx, now, probes, answer.GetJudgements()[len(claims):]),
		g.requeueShed(ctx), g.yield.makeWay(ctx, now))
}

// list reads the pipes, and Slurm's jobs if that is due.
func (g *Gate) list(ctx context.Context, now time.Time) error {
	pipes, err := g.named(pipeSuffix)
	if err != nil {
		return err
	}
	due := listIdle
	followed := len(g.starts) + len(g.yield.aside) + len(g.answer.GetSilent()) + len(g.answer.GetReservations())
	if followed > 0 || g.answer.GetShort() || !slices.Equal(g.unadmitted, g.answer.GetUnadmitted()) {
		due = listBusy
	}
	if slices.ContainsFunc(pipes, func(id string) bool { return !g.atGate(id) }) {
		due = listSoonest
	}
	if now.Sub(g.listed) < due {
		return nil
	}
	if now.Sub(g.read) >= policyEvery {
		policy, err := g.Slurm.policy(ctx, g.Settings.Priorities)
		if err != nil {
			return err
		}
		g.policy, g.read = policy, now
	}
	jobs, err := g.readJobs(ctx)
	if err != nil {
		return err
	}
	slices.Sort(pipes)
	g.jobs, g.pipes, g.listed = jobs, pipes, time.Now()
	g.follow(now)
	return nil
}

// atGate reports whether a job had a pipe at the last listing.
func (g *Gate) atGate(id string) bool {
	_, found := slices.BinarySearch(g.pipes, id)
	return found
}

// leftPipe reports whether a job that Slurm has started still has its pipe. A gate that ends by itself removes that first.
func (g *Gate) leftPipe(j *job) bool {
	if !g.atGate(j.id) {
		return false
	}
	_, err := os.Stat(g.pipe(j.id))
	return err == nil
}

// follow brings the starts up to date with a listing.
func (g *Gate) follow(now time.Time) {
	parts, held := map[string][]*job{}, map[string]bool{}
	wasLive := g.live
	g.live, g.line = map[string]bool{}, nil
	for _, j := range g.jobs {
		if j.placed() {
			gang := g.policy.gang(j)
			g.live[gang], parts[gang] = true, append(parts[gang], j)
		}
		held[j.id] = j.state == configuring
	}
	for gang, jobs := range parts {
		waits := slices.ContainsFunc(jobs, func(j *job) bool { return j.state == configuring })
		s := g.starts[gang]
		// One that this process has not seen waiting may have run for long, unless it is still in its prolog.
		killed := !waits && (s != nil || jobs[0].inProlog()) && slices.ContainsFunc(jobs, g.leftPipe)
		if s == nil && (waits || killed || jobs[0].inProlog() || g.answer.GetReservations()[gang] != nil) {
			s = &start{gang: gang, since: now, starting: now, opened: !waits && !killed}
			g.starts[gang] = s
		}
		if s == nil {
			continue
		}
		s.parts = jobs
		s.gated = s.gated || slices.ContainsFunc(jobs, func(j *job) bool { return g.atGate(j.id) })
		if waits || jobs[0].inProlog() {
			s.starting = now
		}
		if killed {
			s.killed = now
		}
		switch {
		case s.opened: // slurmctld runs the gate again when it restarts
			g.open(s)
		case waits:
			g.line = append(g.line, s)
		case killed:
			s.opened, g.slipped = true, append(g.slipped, s)
		default: // the operator has let it through, or the service on another host
			s.opened = true
		}
	}
	for gang := range wasLive {
		if !g.live[gang] {
			g.ended[gang] = true
		}
	}
	g.followShedding(parts)
	var crawling []string
	g.unadmitted = g.answer.GetUnadmitted()
	for _, gang := range g.unadmitted {
		for _, j := range parts[gang] {
			crawling = append(crawling, whole(j.ref))
		}
	}
	g.Nodes.crawling.Store(crawling)
	maps.DeleteFunc(g.starts, func(gang string, s *start) bool {
		return !g.live[gang] || !s.starting.Equal(now) && g.answer.GetReservations()[gang] == nil
	})
	slices.SortFunc(g.line, func(a, b *start) int { return g.policy.ahead(a.parts[0], b.parts[0]) })
	// The pipes were read before the jobs, so these are left over from gates that Slurm has killed.
	for _, id := range g.pipes {
		if !held[id] {
			g.wake(id)
			_ = os.Remove(g.pipe(id))
		}
	}
}

// followShedding finds the gangs that are offered and those that are stopping, given the parts of those that have nodes.
func (g *Gate) followShedding(parts map[string][]*job) {
	g.offered, g.stopping = nil, nil
	var offered []*job
	for _, jobs := range parts {
		if jobs[0].state == running && g.sheddable(jobs) {
			offered = append(offered, jobs[0])
		}
	}
	slices.SortFunc(offered, func(a, b *job) int { return g.policy.ahead(b, a) })
	for _, j := range offered {
		g.offered = append(g.offered, g.policy.gang(j))
	}
	for _, j := range g.jobs {
		if j.state != completing {
			continue
		}
		// A job that is being requeued has the number of its next attempt already.
		for restarts := max(j.restarts-1, 0); restarts <= j.restarts; restarts++ {
			if gang := g.policy.gang(&job{first: j.first, restarts: restarts}); !g.live[gang] {
				g.stopping = append(g.stopping, gang)
			}
		}
	}
}

// lapsed returns the starts that are past the gate and still in their prolog, and are not known to have a reservation.
// The controllers release those of a scheduler that has been silent, and would give their watts to the next job at the gate.
func (g *Gate) lapsed(now time.Time, request *pb.ReserveRequest) (starts []*start) {
	for _, gang := range slices.Sorted(maps.Keys(g.starts)) {
		s := g.starts[gang]
		onItsWay := s.opened && s.killed.IsZero() && !s.landed && s.parts[0].inProlog()
		held := now.Sub(g.asked) < AnswerLasts && g.answer.GetReservations()[gang] != nil
		if onItsWay && !held && !g.ended[gang] && !slices.Contains(request.GetReleased(), gang) {
			starts = append(starts, s)
		}
	}
	return starts
}

// claims returns the first of some starts that need watts, and a claim for each. It lets those start that have no governed accelerator.
func (g *Gate) claims(ctx context.Context, starts []*start) (waiting []*start, claims []*pb.Claim) {
	var budget Budget
	full, until := false, time.Now().Add(listSoonest)
	for _, s := range starts {
		if s.recalled {
			continue
		}
		if s.cards == nil && time.Now().After(until) {
			break
		}
		if err := g.describe(ctx, s); err != nil {
			slog.Warn("cannot tell where Slurm has placed a job, so it waits", "job", s.parts[0].ref, "error", err)
			g.line = slices.DeleteFunc(slices.Clone(g.line), func(other *start) bool { return other == s }) // until the next listing
			continue
		}
		claim := g.claim(s)
		claim.Started = s.opened
		if len(claim.GetNodeGpus()) == 0 {
			g.open(s)
			continue
		}
		if full = full || !budget.Take(claim); !full {
			waiting, claims = append(waiting, s), append(claims, claim)
		}
	}
	return waiting, claims
}

// describe reads a start's placement and account, once.
func (g *Gate) describe(ctx context.Context, s *start) error {
	if s.cards != nil {
		return nil
	}
	cards := map[string]int{}
	for _, part := range s.parts {
		counts, err := g.Slurm.placement(ctx, part)
		if err != nil {
			return err
		}
		for node, count := range counts {
			cards[node] += count
		}
	}
	account, err := g.Slurm.field(ctx, s.parts[0], "--Format=Account:0")
	if err == nil {
		s.cards, s.account = cards, adopt.Printable(account)
	}
	return err
}

func (g *Gate) claim(s *start) *pb.Claim {
	claim := &pb.Claim{Gang: s.gang, Project: s.account, Priority: g.policy.urgency(s.parts[0]).priority, NodeGpus: map[uint32]uint32{}}
	claim.Sheddable = g.sheddable(s.parts)
	if !slices.ContainsFunc(s.parts, func(j *job) bool { return j.minutes == 0 }) {
		claim.TimeLimitS = uint32(60 * slices.MaxFunc(s.parts, func(a, b *job) int { return a.minutes - b.minutes }).minutes)
	}
	for node, count := range s.cards {
		if h := g.hosts[node]; h.node != "" {
			claim.NodeGpus[h.id] += uint32(count)
		}
	}
	return claim
}

// request returns all that the controllers are to be told but the claims.
func (g *Gate) request(now time.Time) *pb.ReserveRequest {
	request := &pb.ReserveRequest{Scheduler: g.policy.scheduler(), Ended: slices.Collect(maps.Keys(g.ended))}
	gone := func(gang string) bool { return !g.live[gang] && g.listed.After(g.asked) } // an older listing may lack a job that has only just started
	for gang, held := range g.answer.GetReservations() {
		s := g.starts[gang]
		if s != nil && s.opened && held.GetPendingGpus() == 0 {
			s.landed = true
		}
		over := gone(gang) || s != nil && s.recalled
		if over || s != nil && s.opened && (held.GetPendingGpus() == 0 || now.Sub(s.starting) >= startsWithin) {
			request.Released = append(request.Released, gang)
		}
	}
	for _, gang := range g.answer.GetSilent() {
		if gone(gang) {
			request.Ended = append(request.Ended, gang)
		}
	}
	request.Ended = append(request.Ended, g.stopping...)
	request.Sheddable = g.offered
	return request
}

// judge takes the controllers' word on a start.
func (g *Gate) judge(s *start, judgement *pb.Judgement) {
	verdict, was := judgement.GetVerdict(), s.judgement.GetVerdict()
	s.judgement = judgement
	switch {
	case verdict == pb.Verdict_VERDICT_HELD:
		slog.Info("a job may start", "job", s.parts[0].ref)
		g.open(s)
	case verdict != was && verdict != pb.Verdict_VERDICT_UNSPECIFIED && verdict != pb.Verdict_VERDICT_RAMP:
		slog.Info("a job waits", "job", s.parts[0].ref, "why", Why(judgement))
	}
}

// requeueSlipped takes back the jobs that have begun although they were waiting for watts. Slurm kills the gate
// when slurmctld stops or is reconfigured, and takes that for success. A job that must not be requeued runs on, unadmitted.
//
// Slurm may also never send such a job's prolog to its nodes, which it then holds until its time limit.
// That job has not begun, so it is requeued whatever it allows, or cancelled if it is interactive.
func (g *Gate) requeueSlipped(ctx context.Context, now time.Time) (err error) {
	slipped := g.slipped
	g.slipped = nil
	for _, s := range slipped {
		if s.recalled || !g.live[s.gang] {
			continue
		}
		failed := g.takeBack(ctx, now, s)
		if !s.recalled && (failed != nil || s.parts[0].inProlog()) {
			g.slipped = append(g.slipped, s)
		}
		err = errors.Join(err, failed)
	}
	return err
}

// takeBack is [Gate.requeueSlipped] for one job.
func (g *Gate) takeBack(ctx context.Context, now time.Time, s *start) error {
	mayRepeat := func(parts []*job) bool { return parts[0].batch && parts[0].requeue && !g.isOpen() }
	if mayRepeat(s.parts) && now.Sub(s.starting) < slipsWithin {
		if err := g.describe(ctx, s); err != nil {
			return err
		}
		if len(g.claim(s).GetNodeGpus()) > 0 {
			return g.yield.recall(ctx, s, mayRepeat, returnAfter, "Slurm has started it without its watts")
		}
	}
	stranded := func(parts []*job) bool { return parts[0].inProlog() }
	switch {
	case !stranded(s.parts) || g.listed.Sub(s.killed) < strandedAfter:
		return nil
	case s.parts[0].batch:
		return g.yield.recall(ctx, s, stranded, returnAfter, "Slurm has killed its gate, and has not launched it")
	}
	return g.cancel(ctx, s, stranded)
}

// cancel ends an interactive job if the grounds still hold, and tells its user why.
func (g *Gate) cancel(ctx context.Context, s *start, still grounds) error {
	const why = "Slurm was restarted or reconfigured while this job waited for power, and has not launched it; start it again"
	parts, err := g.reread(ctx, s.parts[0])
	if len(parts) == 0 || !still(parts) {
		return err
	}
	slog.Warn("cancelling an interactive job", "job", parts[0].ref, "why", why)
	untold := g.Slurm.change(ctx, "notify", parts[0].first, "splay: "+why)
	_, err = g.Slurm(ctx, "scancel", parts[0].first)
	s.recalled = err == nil
	return errors.Join(untold, err)
}

// sheddable reports whether all the parts of a job may be requeued for a cut.
func (g *Gate) sheddable(parts []*job) bool {
	return !slices.ContainsFunc(parts, func(j *job) bool { return !g.policy.sheddable(j) })
}

// requeueShed requeues the jobs that the controllers have chosen for a cut.
func (g *Gate) requeueShed(ctx context.Context) (err error) {
	for _, gang := range g.answer.GetShed() {
		i := slices.IndexFunc(g.jobs, func(j *job) bool { return j.state == running && g.policy.gang(j) == gang })
		if i < 0 {
			continue
		}
		done, failed := g.requeue(ctx, g.jobs[i], g.sheddable)
		if done {
			slog.Warn("requeueing a job, because a cut has left too few watts for all that run", "job", g.jobs[i].ref)
			g.ended[gang] = true
		}
		err = errors.Join(err, failed)
	}
	return err
}

func (g *Gate) open(s *start) {
	s.opened = true
	for _, part := range s.parts {
		g.wake(part.id)
	}
}

func (g *Gate) pipe(id string) string { return filepath.Join(g.Settings.Gate, id+pipeSuffix) }

// wake lets a job's gate end, if it is reading its pipe. One that has yet to is woken after the next listing.
// A gate that a killed slurmctld left behind may be reading too, so there is a line for each of several.
func (g *Gate) wake(id string) {
	if pipe, err := os.OpenFile(g.pipe(id), os.O_WRONLY|syscall.O_NONBLOCK, 0); err == nil {
		_, _ = fmt.Fprint(pipe, "\n\n\n\n")
		_ = pipe.Close()
	}
}
