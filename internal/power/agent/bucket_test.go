package agent_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/agent"
	"splay/internal/power/guard"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// bench is an agent with one job on four accelerators that obey at once. The test
// plays the allocator and the guard, and meters the true draw.
type bench struct {
	agent  *agent.Agent
	now    mono.Time
	hw     site.Hardware
	random *rand.Rand

	natural func(since time.Duration) float64 // what the job would draw on each accelerator
	gain    float64                           // of the sensors
	reading func()                            // if set, is called before each reading
	frozen  float64                           // if not 0, what they all read
	offer   level.Offer
	surge   site.Surge
	grant   site.Watts // what the allocator keeps the node at, above its floor

	ask     *lease.Ask // unanswered
	given   site.Watts
	held    site.Watts
	order   guard.Order
	demand  level.Demand
	billedJ int64
	ended   []wire.TaskStatus
	// The energy of the job and of the ballast, and the latter as the agent reported it.
	jobJ, ballastJ, reportedJ float64
	// debtJ is the energy drawn beyond the grants, and never under 0.
	debtJ, deepestJ float64
}

const (
	benchFloor = 4 * 600
	benchStart = mono.Time(time.Hour)
	// benchBucketJ is the node's part of a rating of 1.5 for 2 s, under a cap of its floor.
	benchBucketJ = 0.5 * 2 * benchFloor
)

func newBench(sensorError float64) *bench {
	b := &bench{
		now: benchStart, random: rand.New(rand.NewPCG(1, 2)), natural: drawing(2000), gain: 1 - sensorError,
		offer: level.Offer{Level: 1, Rest: 1}, surge: site.Surge{Ratio: 1.5, Duration: 2 * time.Second}, grant: 1600,
		order: guard.Order{Limits: []site.Watts{600, 600, 600, 600}},
		hw: site.Hardware{
			Accelerators: 4, Peak: 2000, Floor: 600, Idle: 300, Actuation: 50 * time.Millisecond,
			SensorNoise: 0.02, SensorError: sensorError, Ballast: true,
		},
	}
	b.agent = agent.New(b.now, agent.Config{Node: 1, Controllers: []site.ControllerID{1}, Boot: 1, Hardware: b.hw}, b)
	return b
}

func drawing(watts float64) func(time.Duration) float64 {
	return func(time.Duration) float64 { return watts }
}

// draw returns what the job draws on an accelerator, and what that burns beside it.
func (b *bench) draw(accelerator int) (job, ballast float64) {
	limit := float64(b.order.Limits[accelerator])
	job = min(b.natural(b.now.Sub(benchStart)), limit)
	if accelerator < len(b.order.Least) {
		ballast = max(min(float64(b.order.Least[accelerator]), limit)-job, 0)
	}
	return job, ballast
}

func (b *bench) Read(accelerator int) device.Reading {
	if b.reading != nil {
		b.reading()
	}
	if b.frozen != 0 {
		return device.Reading{Watts: b.frozen, Limited: true}
	}
	job, ballast := b.draw(accelerator)
	noise := 1 + b.hw.SensorNoise*b.random.NormFloat64()
	return device.Reading{Watts: (job + ballast) * b.gain * noise, Limited: job == float64(b.order.Limits[accelerator])}
}

func (b *bench) Send(_ site.ControllerID, r *wire.Request) {
	b.ask, b.demand = new(r.Lease), r.Demand
	for _, meter := range r.Meters {
		b.billedJ = meter.Joules
	}
}

func (b *bench) Order(order *guard.Order) {
	b.order = *order
	b.order.Limits, b.order.Least = slices.Clone(order.Limits), slices.Clone(order.Least)
}

func (b *bench) Holding(e lease.Entitlement)                    { b.held = e.Watts }
func (b *bench) Run([]wire.Task)                                {}
func (b *bench) Ended(into []wire.TaskStatus) []wire.TaskStatus { return append(into, b.ended...) }

// beyondGrant returns by how much the limits exceed the grant.
func (b *bench) beyondGrant() site.Watts {
	sum := -benchFloor - b.held
	for _, limit := range b.order.Limits {
		sum += limit
	}
	return sum
}

// run fails the test if the limits pass the rating's ratio or the debt passes the bucket.
func (b *bench) run(t *testing.T, d time.Duration) {
	t.Helper()
	const step = 2 * time.Millisecond
	assignment := wire.Assignment{Version: 1, Tasks: []wire.Task{{Job: 1, Attempt: 1, Slots: 15, Nodes: 1, Size: 4}}}
	for end := b.now.Add(d); b.now < end; b.now = b.now.Add(step) {
		if b.now >= b.agent.Next() {
			b.agent.Tick(b.now)
		}
		if ask := b.ask; ask != nil {
			b.ask, b.given = nil, b.given+max(b.grant-b.held, 0)
			b.agent.Receive(b.now, 1, &wire.Reply{Assignment: &assignment, Offer: b.offer, Lease: lease.Grant{
				Serial: ask.Serial, Sent: ask.Sent, Session: ask.Session, Boot: 1, Oldest: 1, For: 400 * time.Millisecond, Given: b.given,
				Route: lease.Route{Epoch: 1, Primary: lease.Incarnation{ID: 1, Boot: 1}, Rating: lease.Rating{Surge: b.surge}},
			}})
		}
		b.agent.Guarded(b.now, guard.Status{Seq: b.order.Seq, Charged: b.held + b.beyondGrant()})

		excess := -float64(benchFloor + b.held)
		for i := range b.order.Limits {
			job, ballast := b.draw(i)
			excess, b.jobJ, b.ballastJ = excess+job+ballast, b.jobJ+job*step.Seconds(), b.ballastJ+ballast*step.Seconds()
		}
		b.debtJ = max(b.debtJ+excess*step.Seconds(), 0)
		b.reportedJ += float64(b.demand.Ballast) * step.Seconds()
		b.deepestJ = max(b.deepestJ, b.debtJ)
		if over := b.beyondGrant(); b.debtJ > benchBucketJ || 2*over > benchFloor+b.held {
			t.Fatalf("after %v the debt is %.0f J, and the limits are %v over a grant of %v", b.now.Sub(benchStart), b.debtJ, over, benchFloor+b.held)
		}
	}
}

// fill rests the job until the bucket is full, and has it compute again.
func (b *bench) fill(t *testing.T) {
	t.Helper()
	b.natural = drawing(400)
	b.run(t, 5*time.Second)
	b.natural = drawing(2000)
}

func TestAFullBucketIsSpentAndNeverOverdrawn(t *testing.T) {
	for _, sensorError := range []float64{0, 0.05, 0.6} {
		b := newBench(sensorError)
		b.fill(t)
		if b.run(t, 10*time.Minute); b.deepestJ < benchBucketJ/4 {
			t.Errorf("with sensors %v too low, only %.0f J of %v were used", sensorError, b.deepestJ, benchBucketJ)
		}
	}
}

func TestANewAgentsBucketIsEmpty(t *testing.T) {
	b := newBench(0)
	b.debtJ, b.grant = 0.9*benchBucketJ, 0 // the agent before it left that debt
	b.run(t, 5*time.Second)
}

// The job resumes beneath a least draw that is as high as its limit, so nothing shows that its stall has ended.
func TestAJobThatANewAgentTakesToBeStalledIsChargedWhatItDraws(t *testing.T) {
	b := newBench(0)
	shown := []agent.Shown{{Job: 1, Attempt: 1, Highest: 2000, Rest: 600, Swing: 1400, Duty: 0.7, Most: 2000}}
	b.agent = agent.New(b.now, agent.Config{Node: 1, Controllers: []site.ControllerID{1}, Boot: 1, Hardware: b.hw, Shown: shown}, b)
	b.natural, b.offer = drawing(600), level.Offer{Level: 0.6, Wide: 0.6, Rest: 0.6}
	b.run(t, 10*time.Second)
	b.offer.Fill = 1
	b.run(t, time.Second)
	b.natural = drawing(2000)
	b.run(t, time.Minute)
}

func TestASmallerRatingForAMomentPaysNoDebtOff(t *testing.T) {
	b := newBench(0)
	b.fill(t)
	b.run(t, 10*time.Second)
	rating := b.surge
	b.surge.Duration, b.natural = rating.Duration/4, drawing(float64(benchFloor+b.held)/4-100)
	b.run(t, 2*time.Second)
	b.surge, b.natural = rating, drawing(2000)
	b.run(t, 10*time.Second)
}

func TestAFrozenSensorWithNoNoiseEarnsNoCredit(t *testing.T) {
	b := newBench(0)
	b.hw.SensorNoise = 0
	b.agent = agent.New(b.now, agent.Config{Node: 1, Controllers: []site.ControllerID{1}, Boot: 1, Hardware: b.hw}, b)
	b.fill(t)
	b.frozen = 400
	b.run(t, time.Minute)
}

func TestWattsHandedBackNoLongerPayTheDebt(t *testing.T) {
	b := newBench(0)
	// The node is given far more than it wants at each renewal, and hands that back at once.
	b.offer, b.grant = level.Offer{Level: 0.6, Rest: 0.6}, 5000
	b.fill(t)
	if b.run(t, time.Minute); b.deepestJ < benchBucketJ/10 {
		t.Errorf("only %.0f J were ever owed", b.deepestJ)
	}
}

func TestLimitsGoBackInsideTheGrant(t *testing.T) {
	for name, change := range map[string]func(*bench){
		"with no rating":      func(b *bench) { b.surge = site.Surge{} },
		"with sensors at 0":   func(b *bench) { b.gain = 0 },
		"with sensors at NaN": func(b *bench) { b.gain = math.NaN() },
	} {
		b := newBench(0)
		b.fill(t)
		b.natural = drawing(700) // far under the grant, so the bucket stays full
		if b.run(t, 5*time.Second); b.beyondGrant() <= 0 {
			t.Fatalf("with a full bucket the limits are %v beyond the grant", b.beyondGrant())
		}
		change(b)
		if b.run(t, 10*time.Second); b.beyondGrant() > 10 {
			t.Errorf("%s the limits are %v beyond the grant", name, b.beyondGrant())
		}
	}
}

// This job's ends are read at once, as if they were foreseen exactly, and its starts only at the next reading.
func TestStartsThatAreReadLateAreCharged(t *testing.T) {
	b := newBench(0)
	b.hw.SensorNoise = 0.002 // since the surcharge for noise would hide the loss
	b.agent = agent.New(b.now, agent.Config{Node: 1, Controllers: []site.ControllerID{1}, Boot: 1, Hardware: b.hw}, b)
	b.fill(t)
	starts := b.now
	b.natural = func(time.Duration) float64 {
		if b.now < starts {
			return 400
		}
		return 2000
	}
	b.reading = func() {
		if b.now.Sub(starts) > 2*time.Second {
			starts = b.now.Add(time.Duration((50 + 300*b.random.Float64()) * float64(time.Millisecond)))
		}
	}
	b.run(t, 10*time.Minute)
}
