package state

import (
	"time"

	"splay/internal/base/site"
)

// A gang starts at a barrier. Each node readies its task, with all that must wait for a disk or a user database, and
// only then claims it. The last claim releases the gang, and a rank begins once it hears so.
//
// The invariant: no command of a gang begins before the release, and if the gang has a time limit, none begins more
// than [Job.StartWindow] after it. A rank that cannot be sure of that gives up its task, which counts as lost.
// So each supervisor counts the limit from its own command's start, on its own machine's clock, and all agree
// to within the window. No site clock is involved, and the leader gives no order of its own for the limit.
//
//	rank 0   ready, claim ... "closed" ... "closed" ....... "open", begins
//	rank 1   readying ............................. claim, "opening", begins
//	log      Claims 1 ............................. Claims 2, Released
//
// Rank 0 knows that the release came after it asked the question which was last answered "closed", since that answer
// is a linearizable read. It counts the window from there, as a node counts a lease from its request.
//
// An attempt on one node has nobody to agree with. Its node claims first, and may begin however much later. But a pull
// may take minutes, which are no running time, so one with an image has a barrier all the same.

// Phase is how far an attempt's start has got.
type Phase uint8

// The phases. An attempt passes from Readying to Released once, and keeps that to its end.
const (
	// NoPhase is that of an attempt that was adopted, or placed before format 3: see format2.go.
	NoPhase Phase = iota
	// Readying lasts until every task is claimed, and so for ever if simulated accelerators play the job.
	// No supervisor counts a time limit yet, so the leader counts it from the placement.
	Readying
	// Released lets the commands begin.
	Released
)

const (
	// windowPerNode widens a gang's window, since the ranks of a wide one ask less often whether it is released.
	windowPerNode = 500 * time.Microsecond
	// A window is one of windowParts parts of a long time limit. No limit and no loss takes it past widestWindow.
	windowParts  = 20
	widestWindow = time.Minute
)

// HasBarrier reports whether the attempt's nodes claim their tasks only once they are ready, and then wait for each other.
func (j *Job) HasBarrier() bool { return j.Phase != NoPhase && (len(j.Placement) > 1 || j.Image != "") }

// promptStart returns how long after its release a sound node takes to begin its command.
func (a *Attempt) promptStart() time.Duration {
	return startPatience + time.Duration(len(a.Placement))*windowPerNode
}

// StartWindow returns how long after its release a node may take to begin its command:
//
//	window = max(promptStart, limit ÷ 20) × 2^losses, and at most a minute
//
// A miss costs the whole attempt, whose other commands have begun. A wide window costs only that a late rank can pass
// the gang's limit by as much, and then only while no earlier rank is heard. So a long job rides out an election or an
// agent's restart. The doubling lets a short one start where every start is slow. Losses changes only between attempts.
func (j *Job) StartWindow() time.Duration {
	window := max(j.promptStart(), j.WarnAfter()/windowParts)
	for range j.Losses {
		window = min(2*window, widestWindow)
	}
	return max(min(window, widestWindow), j.promptStart())
}

// startDelay returns how long after its claim, or its gang's release, a command is taken to have begun if nothing dates it.
func (j *Job) startDelay() time.Duration {
	if j.HasBarrier() && j.TimeLimit > 0 {
		return j.StartWindow()
	}
	return startPatience
}

// awaitClaims gives its first phase to an attempt that has just been placed.
func (s *State) awaitClaims(id site.JobID) {
	job := s.Job(id)
	next := *job
	next.Phase = Readying
	s.putJob(job, &next)
}

// arrive counts a task's first claim, and releases the attempt if that is the last.
func (j *Job) arrive(at site.Time) {
	j.Claims++
	if (j.Phase == Readying || j.Assumed) && j.Claims == len(j.Placement) {
		j.Phase, j.Assumed = Released, false
		j.dateStart(at)
	}
}

// dateStart takes note of when the commands began. That is what users see, and what
// the admitter expects the job's end from. Nothing is stopped by it.
func (j *Job) dateStart(began site.Time) {
	waited := began.Sub(j.Started)
	if waited >= startPatience || j.HasBarrier() {
		j.Begun = max(j.Begun, began)
	}
	if j.TimeLimit > 0 {
		j.Skipped = waited
	}
}

// awaitsRelease reports whether the attempt's commands have yet to be let begin. A simulated job has none, and is never released.
func (j *Job) awaitsRelease() bool { return j.Phase == Readying && len(j.Command) > 0 }

// CalledOff reports whether a gang is stopping that was never released. None of its commands has begun, and no claim is taken any more.
func (j *Job) CalledOff() bool { return j.State == Stopping && j.HasBarrier() && j.awaitsRelease() }

// assumeReleased is for a restore. The cluster that the backup was taken from may have released the attempt
// since, and a running task claims no more. So it counts as one that may have begun. But it may as well not have, so its barrier
// stays closed until every rank has claimed, or some rank is known to have begun.
func (j *Job) assumeReleased() {
	if j.awaitsRelease() {
		j.Phase, j.Assumed = Released, j.HasBarrier()
	}
}

// Open reports whether a rank that waits at the barrier may begin. If one has ended and the job still runs, that one had begun.
func (j *Job) Open() bool {
	return j.Phase == Released && (!j.Assumed || j.State == Running && j.Tasks < len(j.Placement))
}
