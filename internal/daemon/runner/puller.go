package runner

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/base/wait"
	"splay/internal/daemon/child"
	"splay/internal/daemon/image"
)

// All that speaks to a registry or reads a layer runs in a process of its own, behind the node's jobs. The agent must
// renew a lease every few milliseconds, and so cannot share its heap or its processors with gigabytes of archives.

const (
	// longestPull ends a pull from a registry that only trickles.
	longestPull = 2 * time.Hour
	pullerNice  = 10
)

// pullOrder is all that a puller is told. With no Digest, it only resolves the image's name.
type pullOrder struct {
	Cache    image.Cache
	Source   image.Source
	Digest   string
	Patience time.Duration
}

// pullOutcome is a puller's answer.
type pullOutcome struct {
	Digest string
	Fault  image.Fault
	Detail string // the whole error, which begins with the Fault
}

// pullError is the error of a puller.
type pullError struct{ outcome pullOutcome }

func (e pullError) Error() string { return e.outcome.Detail }

func (e pullError) Unwrap() error { return e.outcome.Fault }

// runPuller starts `splay pull`, which calls [Pull], and returns the digest that it has resolved.
func (c *Images) runPuller(ctx context.Context, order pullOrder) (digest string, err error) {
	order.Patience = cmp.Or(c.patience, 2*time.Minute)
	cmd := exec.CommandContext(ctx, "/proc/self/exe", "pull")
	cmd.Args[0], cmd.Stderr = "splay", os.Stderr
	// Its overlays end with it. The order goes by pipe, since it has the user's password.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Unshareflags: unix.CLONE_NEWNS}
	orders, err := cmd.StdinPipe()
	if err != nil {
		return "", err
	}
	go json.NewEncoder(orders).Encode(order) //nolint:errcheck // without all of it, the puller exits with an error
	said, err := cmd.Output()
	var outcome pullOutcome
	if err := cmp.Or(err, json.Unmarshal(said, &outcome)); err != nil {
		return "", fmt.Errorf("%w: the process that pulls it has failed: %w", image.ErrUnstored, err)
	}
	if outcome.Fault != "" {
		return "", pullError{outcome}
	}
	return outcome.Digest, nil
}

// Pull is the whole of the process that resolves or pulls an image for a Runner. It ends when its agent does.
func Pull(ctx context.Context) error {
	var order pullOrder
	if err := json.NewDecoder(os.Stdin).Decode(&order); err != nil {
		return fmt.Errorf("only an agent starts a puller: %w", err)
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(1)
	}()
	child.Name("splay-pull")
	dropFavours()
	if order.Digest != "" {
		_ = unix.Setpriority(unix.PRIO_PGRP, 0, pullerNice) // of all its threads
	}
	unix.Umask(0)
	ctx, cancel := context.WithTimeout(ctx, longestPull)
	defer cancel()
	digest, err := order.carryOut(ctx)
	outcome := pullOutcome{Digest: digest}
	if err != nil {
		outcome = pullOutcome{Fault: image.FaultOf(err), Detail: err.Error()}
	}
	return json.NewEncoder(os.Stdout).Encode(outcome)
}

func (o *pullOrder) carryOut(ctx context.Context) (digest string, err error) {
	err = tryRegistry(ctx, o.Patience, func() (err error) {
		if o.Digest != "" {
			return o.Cache.Pull(ctx, o.Source, o.Digest)
		}
		digest, err = o.Source.Resolve(ctx)
		return err
	})
	return digest, err
}

// tryRegistry tries again while the registry is unreachable. Each try keeps the layers of the last, so a long pull may be broken
// off about ten times. Only the pauses use up the patience, and those tries that did little but wait for a silent registry.
func tryRegistry(ctx context.Context, patience time.Duration, try func() error) error {
	left := patience
	for pause := patience / 128; ; pause = min(2*pause, patience/4) {
		began := time.Now()
		err := try()
		left -= pause
		if network, is := errors.AsType[net.Error](err); is && network.Timeout() && time.Since(began) < patience/2 {
			left -= time.Since(began)
		}
		if err == nil || image.FaultOf(err) != image.ErrUnreachable || left < 0 || !wait.For(ctx, pause/2+rand.N(pause)) {
			return err
		}
	}
}
