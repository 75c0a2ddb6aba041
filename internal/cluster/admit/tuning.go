package admit

import "time"

const (
	// One Plan starts or parks at most maxSteps jobs, and stops once it has placed maxPieces.
	maxSteps  = 256
	maxPieces = 4096
	// Once it has parked maxParked, it parks one more job of each user, and leaves their others for the next.
	maxParked = maxSteps * 3 / 4
	// It defers maxDeferred jobs in the same way, and looks again at as many.
	maxDeferred = 8192
	// So many of the nodes in a job's lists cost about as much time as one piece.
	listedPerPiece = 4
	// While the front job waits, the search for jobs to preempt or backfill runs every lookEvery,
	// or every lookAnyway if only the time has changed. It looks at about lookDepth queued jobs, shared among the users.
	lookEvery  = time.Second
	lookAnyway = 10 * time.Second
	// lookAgain is how soon it runs after preemptions were put off: at the leader's next tick.
	lookAgain = 50 * time.Millisecond
	lookDepth = 1024
	// maxUrgent is how many jobs one search preempts for, and maxPruned how many running jobs it tries one by one.
	maxUrgent = 64
	maxPruned = 64
	// maxReclaimTries is how many choices of victims a reclaim tries when the cheapest borrowers do not make room.
	maxReclaimTries = 8

	// The oldest job goes next once it has waited for seniority and passedBy times its size has started ahead of it.
	seniority = time.Minute
	passedBy  = 8
	// The users' places in the queue follow their past use, and are renewed every rankEvery.
	rankEvery = time.Minute

	// turnaround is allowed for a job's start and end to be reported, beyond its time limit.
	turnaround = 5 * time.Second
	// A stopping job that is overdue by this long is no longer expected to end.
	overdue = time.Minute
	// Where nobody knows when the front job's room will be free, it is lent for 1/lendDivisor of the time that it has been kept.
	lendDivisor = 10
	// Any job may begin to take the room once none has come free for firstPatience, plus half of the time
	// for which it had been coming free, up to mostGrowth. A time limit that is over farOff counts as none for this.
	firstPatience = 10 * time.Minute
	mostGrowth    = 40 * time.Minute
	farOff        = 24 * time.Hour
	// While under muchIdle of the site is idle, firstPatience is longer in proportion, up to mostStretch times.
	muchIdle    = 0.25
	mostStretch = 6
	// Any job may take it in the first briskFor of the wait, if briskTimes the front job's size turns over in a turnoverSpan
	// and over 1/idleDivisor of the site is idle.
	idleDivisor  = 50
	briskFor     = 5 * time.Second
	briskTimes   = 3
	turnoverSpan = time.Minute
	// If less than briskTimes what it lacks is freed, jobs of its priority may take the room until it has been queued for awaitLikeFor.
	awaitLikeFor = 5 * time.Minute
	// Room stays kept for this long while too few nodes are up for the front job.
	outagePatience = time.Minute
	// The ramp counts as holding up the site for this long after it refused a job.
	pacedFor = 2 * time.Second

	// A job that has failed quickly n times in a row waits min(firstBackoff × 2^(n−1), longestBackoff).
	firstBackoff   = time.Second
	longestBackoff = 5 * time.Minute
	// From the second prolog in a row that fails, a job waits too. It waits no longer, since the fault may be the site's.
	firstPrologBackoff   = 15 * time.Second
	longestPrologBackoff = time.Minute
	// A job that failed epilogs have lost more often than would otherwise fail it waits too, up to a node's longest time aside.
	firstEpilogBackoff   = time.Minute
	longestEpilogBackoff = 16 * time.Minute
	// A node is suspected once this many jobs in a row have failed quickly on it.
	suspectAfter = 3
	// avoidFor is how long a job keeps off nodes that failed it, or its user's other jobs.
	avoidFor = 10 * time.Minute
	// If over 1/suspectDivisor of the nodes seem bad, the jobs are more likely at fault.
	suspectDivisor = 3
	// maxAvoided bounds the nodes that one job is kept off, since each costs time at every placement.
	maxAvoided = 256
)

const (
	// Where the wiring names no domain, feeders of up to rackAccelerators are taken for racks. That is an NVL72's.
	rackAccelerators = 72
	// A gang that fits one block waits for one for packPatience, or until no job has ended for packLull.
	packPatience = 90 * time.Minute
	packLull     = 5 * time.Minute
	// The nodes that are kept for a gang double whenever passedBy times its size has passed it, or 1/widenDivisor of the site if that is more.
	widenDivisor = 8
	// strainSteps is into how many steps a feeder's shortage of watts is sorted.
	strainSteps = 10
	// A packing looks for the tightest bin until maxMisses bins have had less room than they seemed to.
	maxMisses = 8
	// maxProspects is how many nodes more than are to be kept for a job are compared.
	maxProspects = 64
	// Room is kept for up to maxNext jobs behind one that can use under narrowShare of the site.
	maxNext     = 8
	narrowShare = 0.75
)

// Shares of nodes to the fewest possible, for jobs that may be split. One that would itself take more than
// mostSpread starts only while all jobs so far, together, stay under it; and, for the first easyFor of its
// wait, the running ones under easySpread. Both give way after scatteredFor, since a job must run in the end.
const (
	mostSpread   = 1.49
	easySpread   = 1.45
	easyFor      = time.Second
	scatteredFor = 45 * time.Second
)
