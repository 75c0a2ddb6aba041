package controller

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/reserve"
	"splay/internal/cluster/shed"
	"splay/internal/cluster/state"
	"splay/internal/power/ramp"
)

// expectFor is how long the ramp counts a gang that has been given its watts and has not shown on its nodes.
// One that takes longer, as to fetch an image, must not hold up the starts of others.
const expectFor = 15 * time.Second

// expected are the gangs that the ramp counts before they are jobs. They outlast a term in the lead, as the ramp does.
type expected struct {
	gangs map[string]expectation
	count site.JobID
}

type expectation struct {
	id    site.JobID // in the ramp, from the top down, where no job has one
	until mono.Time
}

// Reserved is the leader's answer to another scheduler.
type Reserved struct {
	State *state.State
	// Judgements and Places are by claim.
	Judgements []reserve.Judgement
	Places     [][]state.Share
	// Silent are its gangs that have admitted accelerators on nodes which are not heard.
	Silent []string
	// Short says that gangs may have to be shed. Shed and Stopping are as in [reserve.Planner].
	Short          bool
	Shed, Stopping []string
}

// Reserve takes another scheduler's request, and says how its claims stand so far. Only the leader can.
func (c *Controller) Reserve(now mono.Time, request reserve.Request) (Reserved, error) {
	c.now = now
	l := c.lead
	switch {
	case l == nil:
		return Reserved{}, ErrUnavailable
	case l.reserver.Full(request.Scheduler):
		return Reserved{}, &state.Refusal{Code: state.Full, Reason: fmt.Sprintf("%d other schedulers have asked in the last minute", reserve.MaxSchedulers)}
	}
	l.reserver.Ask(c.Time(now), request)
	l.reserveDue, c.due = true, true
	answer := Reserved{
		State: c.freeze(), Short: l.reserver.Short() || shed.Needed(c.Time(now), c.state),
		Shed: l.reserver.Shed(c.Time(now), c.state, request.Scheduler), Stopping: l.reserver.Stopping(c.state, request.Scheduler),
	}
	for i := range request.Claims {
		answer.Judgements = append(answer.Judgements, l.reserver.Judge(c.state, &request.Claims[i]))
		answer.Places = append(answer.Places, l.reserver.Places(request.Claims[i].Gang))
	}
	for _, id := range c.admitter.Down() {
		for _, task := range c.state.Node(id).Assignment.Tasks {
			if gang := c.state.Job(task.Job).Gang; strings.HasPrefix(gang, request.Scheduler) && task.Unadmitted != task.Slots {
				answer.Silent = append(answer.Silent, gang)
			}
		}
	}
	answer.Silent = slices.Compact(slices.Sorted(slices.Values(answer.Silent)))
	return answer, nil
}

// reserve proposes the next decisions on other schedulers' work, and reports whether there were any.
// It takes turns with the starts of splay's own jobs, since both spend the same watts.
func (l *leader) reserve() bool {
	if !l.reserveDue {
		return false
	}
	l.reserveDue = false
	now := l.Time(l.now)
	for gang, e := range l.expected.gangs {
		if l.now >= e.until {
			l.unexpect(now, gang)
		}
	}
	world := reserve.World{Alive: l.admitter.Alive, Ramp: l.expect, AwaitsLoans: l.admitter.AwaitsLoans}
	if !l.reserver.Idle(l.state) { // These take a look at every silent node, and at every node of a gang that holds its room.
		world.Silent, world.SilentPeaks = l.admitter.KeptForSilent(), l.admitter.SilentPeaks()
		world.WhyKept, world.Restarts = l.admitter.WhyKept(), l.admitter.HeldWatts(now)
	}
	world.Front, world.FrontWatts, world.FrontPaced = l.admitter.AwaitsPower()
	if shed.Needed(now, l.state) { // the curtailer's plan may lack a gang that has only just begun
		world.Curtailments = func() *shed.Plan { return shed.New(now, l.state, l.shedWorld()) }
	}
	plan := l.reserver.Plan(now, l.state, world)
	if plan == nil {
		return false
	}
	for _, gang := range plan.Releases {
		l.unexpect(now, gang)
	}
	l.starting = true
	l.enqueue(&proposal{command: state.Command{Admission: plan}, duty: true, deadline: l.now.Add(Timeout), done: func(state.Result, error) {
		l.starting = false
		for _, r := range plan.Reserves {
			if l.state.Reservation(r.Gang) == nil {
				l.unexpect(now, r.Gang)
			}
		}
	}})
	return true
}

// expect is [reserve.World.Ramp].
func (l *leader) expect(gang string, accelerators int, like *state.Node) bool {
	now := l.Time(l.now)
	l.unexpect(now, gang)
	if l.sealed() {
		return !l.awaitsSeal(&state.Job{Spec: state.Spec{Accelerators: accelerators}})
	}
	l.expected.count++
	job := ramp.Job{ID: ^l.expected.count, Accelerators: accelerators, Hardware: &like.Hardware}
	if !l.ramp.Fits(now, job) {
		return false
	}
	l.ramp.Started(now, job)
	if l.expected.gangs == nil {
		l.expected.gangs = map[string]expectation{}
	}
	l.expected.gangs[gang] = expectation{job.ID, l.now.Add(expectFor)}
	return true
}

// unexpect takes a gang out of the ramp, because it has become a job or will not.
func (c *Controller) unexpect(now site.Time, gang string) {
	if e, known := c.expected.gangs[gang]; known {
		c.ramp.Ended(now, e.id)
		delete(c.expected.gangs, gang)
	}
}

// yielding returns a test of whether one of splay's own jobs must leave its watts to other schedulers' jobs that are ahead of it.
// The test takes each job that need not as started.
func (l *leader) yielding() func(*state.Job, []state.Piece) bool {
	var planned []state.Share
	return func(job *state.Job, placement []state.Piece) bool {
		if !l.reserver.Keeps() {
			return false
		}
		with := slices.Clone(planned)
		for _, piece := range placement {
			with = append(with, l.state.ShareOn(l.state.Node(piece.Node), piece.Slots.Count()))
		}
		if l.reserver.Yields(l.state, job, l.state.LoadOf(with)) {
			l.yielded = job.ID
			return true
		}
		planned = with
		return false
	}
}

// whyOutside gives the reason of a job that waits because of another scheduler's work, or is such work itself.
func (l *leader) whyOutside(job *state.Job) string {
	switch {
	case job.State == state.Queued && job.ID == l.yielded && l.reserver.Keeps():
		return "power: the watts that come free are kept for another scheduler's job that is ahead of it"
	case job.State == state.Running && l.state.Waits(job.ID):
		return "power: the caps had no room for it when it started, so it gets only watts that no admitted job can use"
	}
	return ""
}
