package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
)

// localCluster is three `splay controller` processes on this machine, and any allocators.
type localCluster struct {
	*run
	controllers []*process // by id, from 1
	allocators  []*process
}

func (c *localCluster) path(index int, suffix string) string {
	return filepath.Join(c.dir, fmt.Sprint("controller-", index+1, suffix))
}

// startControllers founds a cluster as an operator would.
func (r *run) startControllers() (*localCluster, error) {
	const count = 3
	c, credentials := &localCluster{run: r}, filepath.Join(r.dir, "credentials")
	r.cluster = client.Profile{CAFile: filepath.Join(credentials, "ca.pem"), TokenFile: filepath.Join(credentials, "operator.token")}
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	r.fences = r.scene.storm == nil
	port := freePorts(2 * count)
	var peers []string
	for i := range count {
		r.cluster.Controllers = append(r.cluster.Controllers, r.address(controllerHost(i), port+2*i))
		peers = append(peers, fmt.Sprintf("%d: %q", i+1, r.cluster.Controllers[i]))
	}
	var settings string
	if r.fences {
		settings = fmt.Sprintf(", fence_command: [%q, %s, %q], fence_after_s: %d", program, fenceWord, r.dir, fenceAfterS)
	}
	if r.scene.stands {
		settings += ", stand_from_nodes: 1"
	}
	for i, address := range r.cluster.Controllers {
		config := fmt.Sprintf("{id: %d, listen: %q, data_dir: %q, credentials: %q, peers: {%s}%s}",
			i+1, address, c.path(i, ""), credentials, strings.Join(peers, ", "), settings)
		if err := os.WriteFile(c.path(i, ".yaml"), []byte(config), 0o600); err != nil {
			return nil, err
		}
		c.controllers = append(c.controllers, &process{run: r, host: controllerHost(i), log: c.path(i, ".log"), args: []string{"controller", "--config", c.path(i, ".yaml")}})
	}
	for _, args := range [][]string{
		{"init", credentials, "--controllers", strings.Join(r.cluster.Controllers, ",")},
		{"controller", "found", "--cap", "1kW", "--swing", "auto", "--config", c.path(0, ".yaml")},
	} {
		step := &process{run: r, host: controllerHost(0), log: c.path(0, ".log"), args: args}
		if err := step.start(); err != nil {
			return nil, err
		}
		if err := step.cmd.Wait(); err != nil {
			return nil, fmt.Errorf("splay %s: %w; see %s", args[0], err, step.log)
		}
	}
	for _, controller := range c.controllers {
		if err := controller.start(); err != nil {
			c.stop()
			return nil, err
		}
	}
	return c, nil
}

func (c *localCluster) stop() {
	for _, server := range slices.Concat(c.controllers, c.allocators) {
		server.kill()
	}
}

// controllerFaults are done in turn. Each hits count controllers, from the leader or the one after it.
var controllerFaults = []struct {
	what         string
	after, count int
	freeze, wipe bool
}{
	{what: "kill all controllers", count: 3},
	{what: "freeze the leader", count: 1, freeze: true},
	{what: "wipe the leader's disk", count: 1, wipe: true},
	{what: "freeze both followers", after: 1, count: 2, freeze: true},
	{what: "kill the leader", count: 1},
	{what: "wipe a follower's disk", after: 1, count: 1, wipe: true},
	{what: "kill both followers", after: 1, count: 2},
	{what: "freeze a follower", after: 1, count: 1, freeze: true},
}

// disturb does one fault at a time, and lets every controller catch up before the next.
func (c *localCluster) disturb(ctx, loading context.Context) {
	for turn := 0; pause(loading, 3*time.Second+rand.N(2*time.Second)); turn++ {
		leader, err := c.awaitHealth(ctx)
		if err != nil {
			c.trouble("the controllers have not recovered: %v", err)
			return
		}
		f := controllerFaults[turn%len(controllerFaults)]
		slog.Info(f.what, "at", c.now().Round(time.Millisecond))
		var undo []func()
		for i := range f.count {
			index := (leader + f.after + i) % len(c.controllers)
			p := c.controllers[index]
			if f.freeze {
				p.freeze()
				undo = append(undo, func() { p.signal(syscall.SIGCONT) })
				continue
			}
			p.kill()
			undo = append(undo, p.restart)
			if f.wipe {
				err = errors.Join(err, os.RemoveAll(c.path(index, "")))
			}
		}
		if err != nil {
			c.trouble("cannot wipe a disk: %v", err)
		}
		blow := fault{span: span{From: c.now()}, What: f.what, Node: noNode, Outage: f.count > 1}
		time.Sleep(2*time.Second + rand.N(time.Second))
		blow.Until = c.now()
		c.note(func() { c.Faults = append(c.Faults, blow) })
		for _, step := range undo {
			step()
		}
	}
}

// awaitHealth returns the leader's index once every controller votes and has no problem.
func (c *localCluster) awaitHealth(ctx context.Context) (int, error) {
	for {
		list, err := persist(ctx, c.operator[0].ListControllers, &pb.ListControllersRequest{Consistency: strict, Probe: true})
		if err != nil {
			return 0, err
		}
		all := list.GetControllers()
		ailing := func(one *pb.Controller) bool { return !one.GetReachable() || !one.GetVoter() || one.GetProblem() != "" }
		if i := slices.IndexFunc(all, (*pb.Controller).GetLeader); i >= 0 && !slices.ContainsFunc(all, ailing) {
			return int(all[i].GetId()) - 1, nil
		}
		if !pause(ctx, 100*time.Millisecond) {
			return 0, fmt.Errorf("%v", all)
		}
	}
}
