package state

import (
	"math"
	"testing"

	"splay/internal/power/wire"
)

func dependent(after ...Dependency) Command {
	c := submission(8)
	c.Submit.Spec.After = after
	return c
}

func TestDependenciesThatCannotBeMetAreRefused(t *testing.T) {
	r := newRig(t, 1)
	r.ok(submission(8))
	r.refuses(dependent(Dependency{First: 2}), NotFound, "submitted before it") // itself
	r.refuses(dependent(Dependency{First: 1, Last: 3}), NotFound, "there is no job 2")
	r.refuses(dependent(Dependency{First: 1, Last: math.MaxUint64}), Invalid, "more than 20000 jobs")
	r.refuses(dependent(Dependency{First: math.MaxUint64}), NotFound, "there is no job")
	r.refuses(dependent(Dependency{First: 3, Last: 1}), Invalid, "no range")
	r.refuses(dependent(Dependency{First: 1}, Dependency{First: 1, On: AnyUndone}), Invalid, "both succeed and fail")
}

func TestAJobEndsAlikeWhetherItsDependencyFailsBeforeOrAfterItsSubmission(t *testing.T) {
	r := newRig(t, 1)
	r.ok(submission(8))
	r.ok(dependent(Dependency{First: 1}))
	r.start(1, 1)
	r.end(1, 1, wire.TaskFailed, 3)
	r.ok(dependent(Dependency{First: 1}))
	r.want(2, Cancelled, "dependency: job 1 failed")
	r.want(3, Cancelled, "dependency: job 1 failed")
}

func TestWhoMayHoldAndReleaseAJob(t *testing.T) {
	r := newRig(t, 1)
	r.ok(submission(8))
	owner := submission(8).Submit.Spec.User
	hold := func(by string, release bool) Command {
		return Command{By: by, Hold: &Hold{First: 1, Last: 1, Release: release, Operator: by == "olga"}}
	}
	r.refuses(hold("stranger", false), Forbidden, "belongs to")
	r.ok(hold("olga", false))
	r.ok(hold(owner, false))
	r.refuses(hold(owner, true), Forbidden, "only an operator")
	r.ok(hold("olga", true))
	r.start(1, 1)
	r.refuses(hold(owner, false), Conflict, "is running")
}
