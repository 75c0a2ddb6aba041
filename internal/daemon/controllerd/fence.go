package controllerd

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"

	"splay/internal/controller"
	"splay/internal/mono"
	"splay/internal/state"
	"splay/internal/wait"
)

const (
	defaultFenceAfterS = 120
	// leastFenceAfterS outlasts an election and an agent's restart.
	leastFenceAfterS = 5
	fenceEvery       = 500 * time.Millisecond
	// maxFencing is how many fencing commands may run at once.
	maxFencing = 16
	// fenceOutputBytes is how much of a failed command's output is logged.
	fenceOutputBytes = 2048
)

// fence runs the operator's command on each node that the controller orders powered off, until ctx ends.
func (c *controlPlane) fence(ctx context.Context) {
	after, running := time.Duration(c.config.FenceAfterS)*time.Second, make(chan struct{}, maxFencing)
	for wait.For(ctx, fenceEvery) {
		var orders []controller.Fence
		if c.Do(ctx, func(now mono.Time, c *controller.Controller) { orders = c.Fences(now, after, maxFencing-len(running)) }) != nil {
			continue
		}
		for _, order := range orders {
			running <- struct{}{}
			go func() {
				defer func() { <-running }()
				slog.Warn("fencing a silent node", "node", order.Node.Name)
				if err := powerOff(ctx, c.config.FenceCommand, order.Node); err != nil {
					slog.Error("cannot fence a node, so its jobs wait", "node", order.Node.Name, "error", err)
					return
				}
				slog.Warn("a node is fenced, and its tasks are lost", "node", order.Node.Name)
				c.inbox.Must(func(now mono.Time) { c.controller.Fenced(now, order) })
			}()
		}
	}
}

// powerOff runs the command. A node chooses its own name and address, so they go by the environment and never into a word.
func powerOff(ctx context.Context, command []string, node *state.Node) error {
	ctx, cancel := context.WithTimeout(ctx, controller.FenceTimeout-time.Second)
	defer cancel()
	host, _, _ := net.SplitHostPort(node.Address) // a simulated node has no address
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Env = append(os.Environ(), "SPLAY_NODE="+node.Name, fmt.Sprint("SPLAY_NODE_ID=", node.ID), "SPLAY_NODE_HOST="+host)
	// All of a command that has timed out must end, or it might power the node off much later.
	cmd.SysProcAttr, cmd.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Second/2
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	output, err := cmd.CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, output[max(0, len(output)-fenceOutputBytes):])
	}
	return nil
}
