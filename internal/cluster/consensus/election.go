package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// The library's election timer draws on global randomness, so only a leader is
// ever ticked, and the timer here calls the elections.
const (
	heartbeat = 50 * time.Millisecond
	// quorumBeats is the window in which a leader must hear a majority.
	quorumBeats = 10
	// reprobeAfter is the least time between two repeats of an unacknowledged append.
	reprobeAfter = heartbeat
	// leaderSilence is six lost heartbeats: one in 10¹² at 1% loss.
	leaderSilence = 7 * heartbeat
	// The voters then stand in turn, so that they seldom split the vote.
	turn = 60 * time.Millisecond
	// campaignTime is the least that an election is given. It doubles each time
	// that a majority was in reach and still too slow, as with slow disks.
	campaignTime = 200 * time.Millisecond
	maxDoublings = 4
	// maxPassed is how many turns in a row a node that is unfit to lead leaves to the others.
	maxPassed    = 4
	handOverTime = 2 * quorumBeats * heartbeat
	// outpacedAfter is how long another voter must stay fit and ahead of a leader's stalled disk before it gets the lead. A voter whose
	// disk is as slow says so well within that. The other voters commit meanwhile, so the wait delays nothing.
	outpacedAfter = 15 * heartbeat
)

// election is who leads, and when to act on it.
type election struct {
	lead      site.ControllerID // as Raft has it
	role      raft.StateType
	due       mono.Time // of a leader's heartbeat, or the others' next step
	replea    mono.Time // when a candidate asks again those that have not answered; else zero
	doublings int
	passed    int       // turns that it has had since it last knew a leader
	handOver  mono.Time // no transfer before this
	retired   bool
	deaf      bool
	// ownMatch is how far a leader's own disk had come at keptUp, which is when it last made progress or no fit voter's was ahead.
	ownMatch uint64
	keptUp   mono.Time

	announced     site.ControllerID // as the machine has it
	announcedTerm uint64
}

// Retire makes this node hand on the lead, if it has it, and stand for no more
// elections. Call it before a planned stop, and stop once another leads.
func (n *Node) Retire() {
	n.retired, n.urgent = true, true
	if n.leading() {
		n.election.due = n.now
	}
}

// SetDeaf says whether the rest of this controller is cut off from the others, though Raft is not. It is then unfit to lead.
func (n *Node) SetDeaf(deaf bool) { n.deaf = deaf }

// StepAside hands on the lead once, if this node has it and another is fit for it.
func (n *Node) StepAside() {
	if n.leading() {
		n.urgent = true
		n.handOn()
	}
}

func (n *Node) leading() bool { return n.role == raft.StateLeader }

// established reports whether the node leads and has applied all earlier terms.
func (n *Node) established() bool { return n.leading() && n.applied.Term == n.ballot.Term }

// fit reports whether the node would make a good leader.
func (n *Node) fit() bool { return n.fitButForAStall() && n.writer.trouble(n.now) == nil }

func (n *Node) fitButForAStall() bool {
	return n.standing == Current && !n.retired && n.writer.failure == nil && n.machineRuns() && !n.deaf
}

// givesWay reports whether a leader is to hand on the lead. It is called at every heartbeat.
//
// A stalled disk is a reason only if another voter's has stored the same entries long since. Disks often stall together,
// as on one storage array. The others' last word that they are fit is then out of date, and an election would
// add its own writes to the wait, for a leader that is no better off.
func (n *Node) givesWay() bool {
	var own, best uint64
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if controllerOf(id) == n.config.Self {
			own = progress.Match
		} else if !progress.IsLearner && n.peer(controllerOf(id)).fit {
			best = max(best, progress.Match)
		}
	})
	if best <= own || own != n.ownMatch {
		n.ownMatch, n.keptUp = own, n.now
	}
	outpaced := n.now.Sub(n.keptUp) >= outpacedAfter
	return !n.fitButForAStall() || !n.fit() && outpaced
}

func (n *Node) jitter(most time.Duration) time.Duration {
	return time.Duration(n.random.Int64N(int64(most)))
}

// awaitTurn sets the timer by the node's place in the ring after a lost leader.
func (n *Node) awaitTurn(lost site.ControllerID) {
	voters := n.members.Voters()
	place := slices.Index(voters, n.config.Self) - slices.Index(voters, lost) - 1
	if place < 0 {
		place += len(voters)
	}
	n.election.due = n.now.Add(time.Duration(place)*turn + turn/6 + n.jitter(turn/3))
}

func (n *Node) awaitElection() {
	allowed := campaignTime << n.doublings
	n.election.due = n.now.Add(allowed + n.jitter(allowed))
}

// plead asks again for the votes that have not been answered. A voter ignores the request while it still
// hears of the old leader, and that or a lost message would otherwise cost the whole campaign.
func (n *Node) plead() {
	n.replea = 0
	for _, p := range n.peers {
		if p.plea != nil {
			n.route(p.plea)
		}
	}
}

func (n *Node) tickElection() {
	if n.replea != 0 && n.now >= n.replea {
		n.plead()
	}
	switch {
	case n.now < n.election.due:
	case n.leading():
		n.election.due = n.now.Add(heartbeat)
		n.raft.Tick()
		n.expireSnapshots()
		n.promoteLearners()
		n.reseatArrivals()
		n.listCarried()
		n.tellSilent()
		if n.givesWay() {
			n.handOn()
		}
	case n.lead != 0:
		n.awaitTurn(n.lead)
		must(n.raft.ForgetLeader())
	default:
		if n.role == raft.StateCandidate {
			n.doublings = min(n.doublings+1, maxDoublings)
		}
		n.awaitElection()
		// Its log may be the only one that the others can vote for. It can win without its own
		// disk, and hands the lead on once they have that log.
		if n.passed++; n.fit() || n.passed > maxPassed && n.standing == Current && !n.retired {
			must(n.raft.Campaign())
		}
	}
}

func (n *Node) changeRole(soft *raft.SoftState) {
	deposed := n.leading() && soft.Lead == 0 && n.now >= n.handOver
	outbid := n.role != raft.StateFollower && soft.RaftState == raft.StateFollower && n.raft.BasicStatus().GetTerm() > n.ballot.Term
	n.role, n.lead = soft.RaftState, controllerOf(soft.Lead)
	n.dropPleas()
	if n.lead != 0 {
		n.passed = 0
	}
	switch {
	case n.leading():
		n.doublings, n.handOver, n.changing, n.election.due = 0, 0, false, n.now.Add(heartbeat)
	case n.lead != 0:
		n.doublings, n.election.due = 0, n.now.Add(leaderSilence)
	case deposed:
		// Most likely by a restarted follower's higher term. No log is better than
		// this one, and the others would wait out its silence.
		n.election.due = n.now
	case n.role == raft.StateCandidate:
		n.awaitElection()
	case outbid:
		// Its campaign met a higher term, which a restarted node takes without standing.
		// That was no slowness to back off from. Voting for a rival sets the timer again.
		n.awaitTurn(0)
	}
}

func (n *Node) dropPleas() {
	for _, p := range n.peers {
		p.plea = nil
	}
}

// handOn gives the lead to the fit voter that has stored the most. Among equals it goes round the ring of ids,
// so that repeated hand-overs reach every controller.
func (n *Node) handOn() {
	if n.now < n.handOver {
		return
	}
	var heir, most uint64
	ahead := func(id uint64) site.ControllerID { return controllerOf(id) - n.config.Self } // which wraps around
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		controller := controllerOf(id)
		better := progress.Match > most || heir != 0 && progress.Match == most && ahead(id) < ahead(heir)
		if controller != n.config.Self && !progress.IsLearner && n.alive(controller) && n.peer(controller).fit && better {
			heir, most = id, progress.Match
		}
	})
	if heir != 0 {
		n.handOver = n.now.Add(handOverTime)
		n.raft.TransferLeader(heir)
	}
}

func (n *Node) announce() {
	leader := n.lead
	if n.leading() && !n.established() {
		leader = 0
	}
	if leader != n.announced || leader != 0 && n.ballot.Term != n.announcedTerm {
		n.announced, n.announcedTerm = leader, n.ballot.Term
		n.reads.retry = n.now
		term := n.ballot.Term
		n.outbox.add(func(m Machine) { m.Led(leader, term) })
	}
}
