package e2e

import (
	"testing"
)

// saysItsNotice prints its notice at each USR1, and then does what follows.
func saysItsNotice(then string) string {
	return `trap 'echo "USR1 $(cat "$SPLAY_NOTICE")"; ` + then + `' USR1; echo "attempt $SPLAY_ATTEMPT has begun"; while :; do sleep 600 & wait; done`
}

func newNoticeSite(t *testing.T) *single {
	t.Helper()
	s := newSingle(t)
	s.token("enrol", "enrol")
	s.agent("n")
	s.shows("nodes", "ready")
	s.run("swing set 1MW") // so that no job waits for a ramp
	return s
}

// expectCancelled ends job 1, so that none of its attempts outlives the agent.
func (s *single) expectCancelled() {
	s.run("cancel 1 --now")
	s.shows("status", "8 free")
}

func TestAJobThatSavesOnNoticeOfItsLimitIsQueuedAgain(t *testing.T) {
	s := newNoticeSite(t)
	s.refuses("submit --gpus 8 --signal STOP -- true", "is none of HUP")
	s.refuses("submit --gpus 8 --signal USR1@2m --time 1m -- true", "before it had begun")
	s.refuses("submit --gpus 8 --on-limit requeue -- true", "has no time limit")
	s.run("submit --gpus 8 --time 1h --signal B:USR1@3595 --on-limit requeue -- sh -c", saysItsNotice("exit 0"))
	s.shows("logs 1 --attempt 1", `USR1 {"cause":"time_limit"`)
	s.shows("logs 1 --attempt 2", "attempt 2 has begun")
	s.matches("describe 1", `\n1 .* ended on notice of its time limit\n`)
	s.shows("describe 1", "between attempts in all")
	s.shows("describe 1 -o json", `"time_limit"`)
	s.expectCancelled()
}

func TestAJobIsSignalledPreemptedAndRequeuedWithNotice(t *testing.T) {
	s := newNoticeSite(t)
	s.run("submit --gpus 8 --priority -1 --preemptible --signal USR1@5m --grace 5m -- sh -c", saysItsNotice(`[ ! -e "$SPLAY_NOTICE" ] || exit 0`))
	s.shows("logs 1", "attempt 1 has begun")
	s.run("signal 1 usr1")
	s.shows("logs 1", "USR1 \n")
	s.run("submit --wait --gpus 8 -- true")
	s.shows("logs 1 --attempt 1", `USR1 {"cause":"preempted"`)
	s.shows("logs 1 --attempt 2", "attempt 2 has begun")
	s.run("requeue 1")
	s.shows("logs 1 --attempt 2", `USR1 {"cause":"requeued"`)
	s.shows("logs 1 --attempt 3", "attempt 3 has begun")
	s.shows("events --job 1", "signalled job 1")
	s.refuses("signal 2 USR1", "not running")
	s.expectCancelled()
}

func TestAJobIsWarnedOfACurtailmentLongBeforeItIsShed(t *testing.T) {
	s := newNoticeSite(t)
	s.run("submit --gpus 8 --preemptible --signal USR1@2h -- sh -c", "trap 'exit 0' USR2; "+saysItsNotice(":"))
	s.shows("logs 1", "attempt 1 has begun")
	s.shows("curtail to 3kW --in 3m --key k", "preemptible jobs to stop: 1")
	s.shows("logs 1 --attempt 1", `USR1 {"cause":"shed"`)
	s.run("signal 1 USR2") // its save is over
	s.shows("describe 1", "ended on notice that it would be shed")
	s.matches("jobs", `queued.*curtailment`) // it is not started again inside its notice
	s.expectCancelled()
}
