package api

import (
	"cmp"
	"sync"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/power/allocator"
)

// Stated limits on size.
const (
	MaxRequestBytes = 256 << 10
	DefaultPage     = 100
	MaxPage         = allocator.MaxRead // A page of nodes is one read of their grants.
)

// kind sorts calls so that a flood of one sort leaves room for the others.
type kind int

const (
	submitting kind = iota // Submit, CancelJob and CancelJobs
	managing               // every other change, and Backup
	reading
	waiting  // WaitJob and AwaitRelease, which are cheap and long
	scraping // /metrics
	relaying // sessions
	kinds
)

// limits are those of one controller. A caller may make a second's calls at once.
var limits = [kinds]struct {
	name      string
	perSecond int // for one caller
	places    int // calls under way in one pool
}{
	submitting: {"submissions and cancellations", 20_000, 8192},
	managing:   {"changes", 5000, 4096},
	reading:    {"reads", 2000, 4096},
	waiting:    {"waits", 2000, 16384},
	scraping:   {"scrapes", 2000, 16},
	relaying:   {"sessions", 200, 4096},
}

const (
	// nodePerSecond is the rate for a node, which asks only about its own tasks.
	nodePerSecond = 200

	// poolBytes bounds the weight of the calls under way in one pool. A call weighs what
	// its request or its answer takes as protobuf, which is about a tenth of its memory.
	poolBytes = 36 << 20
	// A caller may hold as many places as are left free, and 1/bytesDivisor as many bytes.
	// So one caller alone gets half of the places and 4 MiB, and each further one gets less.
	// Seven controllers' 4 MiB fit in what [state.State.OverShare] leaves for other users.
	bytesDivisor = 8
)

func kindOf(spec connect.Spec) kind {
	switch {
	case spec.Procedure == pb.SplaySubmitProcedure || spec.Procedure == pb.SplayCancelJobProcedure || spec.Procedure == pb.SplayCancelJobsProcedure:
		return submitting
	case spec.Procedure == pb.SplayWaitJobProcedure || spec.Procedure == pb.SplayAwaitReleaseProcedure:
		return waiting
	case spec.IdempotencyLevel == connect.IdempotencyNoSideEffects || spec.Procedure == pb.SplayReserveProcedure:
		return reading
	}
	return managing
}

// gate holds the callers to the limits. Each role has a pool for each kind of call, so no
// number of users or viewers can keep out an operator or a node. The gate remembers a caller with no token
// only during its calls, so its size is bounded by the tokens and nodes that there have been.
type gate struct {
	sync.Mutex
	pools   map[pool]*underWay
	callers map[account]*allowance
}

type pool struct {
	role auth.Role
	kind kind
}

// account is what a limit applies to: all of one person's tokens count together.
type account struct {
	pool
	name string
}

// underWay sums up calls that are under way.
type underWay struct{ places, bytes int }

type allowance struct {
	*rate.Limiter
	underWay
	// front is held by that one of the caller's calls which is next for [service.awaitStrangersTurn].
	front chan struct{}
	// bulk is held by the caller's large changes: see [awaitRoomInLog].
	bulk *semaphore.Weighted
}

// pass is one call's part of a pool.
type pass struct {
	gate      *gate
	account   account
	own, pool *underWay
	bytes     int
	front     chan struct{}
	bulk      *semaphore.Weighted
}

func exhausted(format string, args ...any) error {
	return connect.Errorf(connect.CodeResourceExhausted, format, args...)
}

// enter admits a call, which must then leave, or refuses it at once.
func (g *gate) enter(who auth.Claims, kind kind) (*pass, error) {
	limit := limits[kind]
	if who.Role == auth.Node {
		limit.perSecond = nodePerSecond
	}
	key := account{pool{who.Role, kind}, cmp.Or(who.Name, who.ID)}
	g.Lock()
	defer g.Unlock()
	if g.pools == nil {
		g.pools, g.callers = map[pool]*underWay{}, map[account]*allowance{}
	}
	if g.pools[key.pool] == nil {
		g.pools[key.pool] = new(underWay)
	}
	if g.callers[key] == nil {
		g.callers[key] = &allowance{Limiter: rate.NewLimiter(rate.Limit(limit.perSecond), limit.perSecond), front: make(chan struct{}, 1)}
		g.callers[key].bulk = semaphore.NewWeighted(mostBulk)
	}
	own, all := g.callers[key], g.pools[key.pool]
	switch free := limit.places - all.places; {
	case free == 0:
		return nil, exhausted("this controller already has %d %s under way", limit.places, limit.name)
	case own.places >= free:
		return nil, exhausted("%s already has %d %s under way here", key.name, own.places, limit.name)
	case !own.Allow():
		return nil, exhausted("%s is over the limit of %d %s a second", key.name, limit.perSecond, limit.name)
	}
	own.places++
	all.places++
	return &pass{gate: g, account: key, own: &own.underWay, pool: all, front: own.front, bulk: own.bulk}, nil
}

// weigh raises the call's weight to so many bytes, or refuses. A caller's only call may
// take all that is free, so that no answer is too large to be given.
func (p *pass) weigh(bytes int) error {
	p.gate.Lock()
	defer p.gate.Unlock()
	more, name := bytes-p.bytes, limits[p.account.kind].name
	switch free := poolBytes - p.pool.bytes - more; {
	case more <= 0:
		return nil
	case free < 0:
		return exhausted("this controller already has %d KiB of %s under way", p.pool.bytes>>10, name)
	case p.own.bytes > p.bytes && p.own.bytes+more > free/bytesDivisor:
		return exhausted("%s already has %d KiB of %s under way here", p.account.name, p.own.bytes>>10, name)
	}
	p.bytes += more
	p.own.bytes += more
	p.pool.bytes += more
	return nil
}

func (p *pass) leave() {
	p.gate.Lock()
	defer p.gate.Unlock()
	for _, u := range [...]*underWay{p.own, p.pool} {
		u.places--
		u.bytes -= p.bytes
	}
	if p.account.role == stranger.Role && p.own.places == 0 {
		delete(p.gate.callers, p.account)
	}
}
