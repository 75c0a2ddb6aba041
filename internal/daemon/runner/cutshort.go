package runner

import (
	"context"
	"errors"
	"fmt"

	"splay/internal/base/wait"
	"splay/internal/daemon/clock"
)

// A gang's other ranks begin without a node that is held up, so a short time limit or their failure stops the task
// before the node would give up. The job must not pay for that, and one stop must not set a sound node aside.
// So the node asks once more for what it was waiting for, and is unfit if that takes longer than stopPatience.

// cutShort returns the error of a task that is to end, and whose readying gave err. If the stop interrupted a
// wait, it calls check, which fails if the fault is the node's.
func (t *task) cutShort(ctx context.Context, err error, check func(context.Context) error) error {
	if errors.Is(err, context.Canceled) {
		t.cutAt = clock.Now()
		patient, cancel := context.WithTimeout(ctx, min(stopPatience, t.runner.config.patience))
		defer cancel()
		err = check(patient)
	}
	if _, unfit := errors.AsType[unfitError](err); unfit && ctx.Err() == nil {
		return err
	}
	return errUnwanted
}

// checkAPI fails if the node is to blame for every call until ctx is done. It makes no claim.
func (t *task) checkAPI(ctx context.Context) error {
	for backoff := pollEvery; ; backoff *= 2 {
		_, err := t.runner.config.Fetch(ctx, t.Job, t.Attempt, 0)
		if err == nil || errors.Is(err, ErrHeld) {
			return nil
		}
		if !wait.For(ctx, backoff) {
			return unfitError{fmt.Errorf("it was told to stop, and the controllers have still not answered: %w", err)}
		}
	}
}

// checkAccounts fails if the user database answers nothing until ctx is done. As in [Config.awaitAccount], silence about one submitter is not the node's fault.
func (c *Config) checkAccounts(ctx context.Context, submitter string) error {
	ask := func() (account, error) { return c.findAccount(c, submitter) }
	if c.probeAccounts != nil {
		ask = func() (account, error) { c.probeAccounts(); return account{}, nil }
	} else if c.User == Private { // which needs no database
		return nil
	}
	if _, err := lookUpWithin(ctx, c.patience, ask); errors.Is(err, errNoAnswer) || errors.Is(err, context.DeadlineExceeded) {
		return unfitError{errNoAnswer}
	}
	return nil
}
