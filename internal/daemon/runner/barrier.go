package runner

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"splay/internal/base/bounded"
	"splay/internal/base/mono"
	"splay/internal/base/wait"
	"splay/internal/daemon/clock"
)

// A rank of a gang is claimed only once it is ready: its records are on the disk, and its supervisor waits for the
// launch. It then asks until the gang is released. [splay/internal/cluster/state.Phase] has the invariant.

// Barrier is what a question finds of a gang's release.
type Barrier uint8

// The answers.
const (
	NoBarrier Barrier = iota // the command waits for nobody
	Closed                   // the gang had not been released when the question came
	Opening                  // it had not been then, and is now
	Opened                   // it had been released, nobody knows how long before
)

// A rank asks again after firstPause, and then ever less often, down to once in lastPause. Each node of the gang adds
// pausePerNode to both, so that the widest gang asks at most 4,000 times a second. Its window grows twice as fast.
const (
	firstPause   = 20 * time.Millisecond
	lastPause    = 250 * time.Millisecond
	pausePerNode = 250 * time.Microsecond
	// The ranks that are told of the release ask over wakePerNode for each node, which is 20,000 times a second.
	wakePerNode = 50 * time.Microsecond
	// slowClaim is how long a rank waits for the answer to its claim before it asks beside it, and between such questions.
	slowClaim = time.Second
)

var (
	// errStartedBefore says that another claim on the task came first.
	errStartedBefore = errors.New("an earlier agent began this attempt, and this node's disk has no record of it")
	// errLate says that a rank cannot be sure to begin within its window.
	errLate = errors.New("the gang may have begun too long ago")
)

// release is what a rank knows of when its gang was released.
type release struct {
	// after is a time, on this machine's clock, at which it had not been. It is 0 if none is known.
	after mono.Time
}

// hear takes the answer to a question that was asked at the given time, and reports whether the gang is released.
// The question's time is used and not the answer's, which may have been held up for any length of time.
func (r *release) hear(answer Barrier, asked mono.Time) bool {
	if answer != Opened {
		r.after = max(r.after, asked)
	}
	return answer != Closed
}

// startBy returns the last time that is sure to lie within the window, or 0 if there is no window.
func (r *release) startBy(window time.Duration) mono.Time {
	switch {
	case window == 0:
		return 0
	case r.after == 0:
		return 1 // which has passed
	}
	return r.after.Add(window)
}

// knownAfter returns what the first answer and an earlier agent's mark show of the release.
func (t *task) knownAfter(first Spec) release {
	known := t.runner.waited[key{t.Job, t.Attempt}]
	known.hear(first.Barrier, first.asked)
	return known
}

// passBarrier claims a task that is ready, and waits for its gang's release. It returns the last answer, and by when the
// command must begin. The wait ends with the attempt if a peer cannot be readied, and so needs no bound of its own.
func (t *task) passBarrier(ctx context.Context, spec Spec) (Spec, mono.Time, error) {
	trying, cancel := t.whileWanted(ctx)
	defer cancel()
	known := t.knownAfter(spec)
	for pause := firstPause; ; pause = min(2*pause, lastPause) {
		stopAsking := t.askBeside(trying, &known)
		spec, err := t.fetch(trying, t.runner.config.Ready)
		stopAsking()
		switch {
		case trying.Err() != nil || spec.Abandoned:
			return spec, 0, t.cutShort(ctx, err, t.checkAPI)
		case err != nil:
			return spec, 0, err
		case spec.StartedBefore:
			return spec, 0, errStartedBefore
		case known.hear(spec.Barrier, spec.asked):
			return spec, known.startBy(spec.Window), nil
		}
		t.pauseAtBarrier(trying, pause)
	}
}

// pauseAtBarrier waits until the next question is due. In a gang of 32,768 nodes that is 8 s, so a controller ends the
// pause once it sees the release. Nothing rests on its word: if that is wrong, late or lost, the rank only asks sooner or later.
func (t *task) pauseAtBarrier(ctx context.Context, least time.Duration) {
	pause := least + time.Duration(t.Nodes)*pausePerNode
	pausing, end := context.WithTimeout(ctx, pause)
	defer end()
	if await := t.runner.config.AwaitRelease; await != nil {
		go func() {
			// The call outlives the pause, so that it is answered and need not be broken off.
			calling, cancel := context.WithTimeout(ctx, pause+slowClaim)
			defer cancel()
			released, err := await(calling, t.Job, t.Attempt, pause)
			if err == nil && released {
				wait.For(pausing, rand.N(1+time.Duration(t.Nodes)*wakePerNode))
				end()
			}
		}()
	}
	<-pausing.Done()
}

// askBeside keeps what is known of the release fresh while a claim waits for its answer. The caller may not use known
// until stop has returned. A claim must reach the controllers' disks and a question need not, so without this a disk
// that is slow there would use up the window before any rank could begin:
//
//	claim      asked ........................................ "opening"
//	questions  ....... "closed" ..... "closed" ..... "closed"     the window counts from the last of these
func (t *task) askBeside(ctx context.Context, known *release) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	asking.Go(func() {
		for wait.For(ctx, slowClaim+time.Duration(t.Nodes)*pausePerNode) {
			asked := clock.Now()
			spec, err := t.runner.config.Fetch(ctx, t.Job, t.Attempt, t.claim)
			if err == nil && spec.Barrier == Closed {
				known.hear(Closed, asked)
			}
		}
	})
	return func() { cancel(); asking.Wait() }
}

// waitingMark is the content of waitingFile.
const waitingMark = "%q %d" // the kernel's boot, and a [release.after]

// markWaiting records that the task's command has not begun, and will not before [taskDir.unmarkWaiting].
// Neither is synced, so the record names the kernel's boot, and counts in no other. It also keeps what is known
// of the release, without which an agent that returns to a released gang could never be sure of its window.
func (d taskDir) markWaiting(known release) error {
	return os.WriteFile(d.path(waitingFile), fmt.Appendf(nil, waitingMark, bootID(), int64(known.after)), 0o600)
}

func (d taskDir) unmarkWaiting() error { return os.Remove(d.path(waitingFile)) }

// dropIfWaiting removes the directory of a task that waited at its barrier when the last agent stopped, and reports whether
// it did. The task's supervisor went with that agent. This one readies it again, but for its prolog, and comes to the same claim.
func (d taskDir) dropIfWaiting() (known release, dropped bool) {
	mark, _ := bounded.ReadFile(d.path(waitingFile), bounded.Small) // most have none
	var boot string
	_, err := fmt.Sscanf(string(mark), waitingMark, &boot, &known.after)
	if err != nil || boot == "" || boot != bootID() || d.ended() {
		return release{}, false
	}
	_ = os.Rename(d.path(epilogFile), d.earlyChecks()) // there is none on a node without scripts
	return known, os.RemoveAll(string(d)) == nil
}
