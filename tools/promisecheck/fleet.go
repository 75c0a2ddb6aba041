package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	pb "splay/api/splayv1"
	"splay/internal/base/mono"
	"splay/internal/daemon/guardd"
	"splay/internal/lab/testbed"
)

// process is one of splay's commands, run by this same program.
type process struct {
	run  *run
	host host
	log  string
	args []string
	cmd  *exec.Cmd // nil while it is not running
}

func (p *process) start() error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	log, err := os.OpenFile(p.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := p.run.network.command(p.host, program, p.args...)
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	p.cmd = cmd
	return nil
}

func (p *process) signal(signal syscall.Signal) {
	if p.cmd != nil {
		_ = p.cmd.Process.Signal(signal) // one that has gone needs none
	}
}

// freeze returns once every thread has stopped.
func (p *process) freeze() {
	if p.signal(syscall.SIGSTOP); p.cmd != nil {
		_ = unix.Waitid(unix.P_PID, p.cmd.Process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil) // one that has gone is as still
	}
}

func (p *process) kill() {
	if p.signal(syscall.SIGKILL); p.cmd != nil {
		if err := p.cmd.Wait(); p.cmd.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
			p.run.trouble("a process ended by itself (%v); see %s", err, p.log)
		}
		p.cmd = nil
	}
}

func (p *process) restart() {
	if err := p.start(); err != nil {
		p.run.trouble("cannot restart the process of %s: %v", p.log, err)
	}
}

func writeJSON(path string, value any) error {
	text, err := json.Marshal(value)
	return errors.Join(err, os.WriteFile(path, text, 0o600))
}

// freePorts returns the first of some free ports. They lie below the kernel's own
// range, so that nothing takes one while its process is down.
func freePorts(count int) int {
	for {
		if first := 10000 + rand.N(20000); testbed.FreePorts(first, count) == nil {
			return first
		}
	}
}

const nodePrefix = "check-node-"

func nodeName(i int) string { return nodePrefix + strconv.Itoa(i) }

func nodeIndex(name string) int {
	i, _ := strconv.Atoi(strings.TrimPrefix(name, nodePrefix)) // the site has no other nodes
	return i
}

// fleet is the site's nodes: each a `splay agent` with its guard, on simulated accelerators.
type fleet struct {
	*run
	agents []*process
}

func (f *fleet) path(node int, suffix string) string {
	return filepath.Join(f.dir, nodeName(node)+suffix)
}

// startAgents returns when every node is ready. The fleet must be stopped even after an error.
func (r *run) startAgents(ctx context.Context) (*fleet, error) {
	f := &fleet{run: r}
	token, err := r.createToken(ctx, "enrol", "check-nodes")
	if err != nil {
		return f, err
	}
	tokenFile := filepath.Join(r.dir, "enrol.token")
	if err := errors.Join(os.WriteFile(tokenFile, []byte(token), 0o600), r.createTraces()); err != nil {
		return f, err
	}
	port := freePorts(r.nodes)
	for i := range r.nodes {
		agent := &process{run: r, host: nodeHost(i), log: f.path(i, ".log"), args: []string{"agent", "--config", f.path(i, ".json")}}
		f.agents = append(f.agents, agent)
		address := r.address(agent.host, port+i)
		if err := errors.Join(writeJSON(f.path(i, ".json"), map[string]any{
			"controllers": r.cluster.Controllers, "ca_file": r.cluster.CAFile, "token_file": tokenFile,
			"name": nodeName(i), "feeder": i % feeders, "data_dir": f.path(i, ""), "listen": address, "advertise": address,
			"hook": fmt.Sprintf("@splay-check-%d-%d", os.Getpid(), i), "same_user": true, "simulate": true,
			"allocation_log": f.path(i, ".grants"), "draw_log": f.path(i, ".draws"),
		}), agent.start()); err != nil {
			return f, err
		}
	}
	for ready := 0; ready < r.nodes; {
		list, err := persist(ctx, r.operator[0].ListNodes, &pb.ListNodesRequest{PageSize: pageSize})
		if err != nil || !pause(ctx, 100*time.Millisecond) {
			return f, fmt.Errorf("%d of %d nodes are ready, and their logs are in %s: %w", ready, r.nodes, r.dir, errors.Join(err, ctx.Err()))
		}
		ready = 0
		for _, node := range list.GetNodes() {
			if node.GetState() == pb.NodeState_NODE_STATE_READY {
				ready++
			}
		}
	}
	return f, nil
}

// disturb freezes or kills an agent every few seconds, for longer than its lease, and now and then until it is fenced.
func (f *fleet) disturb(loading context.Context) {
	for turn := 0; pause(loading, 3*time.Second+rand.N(4*time.Second)); turn++ {
		blow := fault{span: span{From: f.now()}, Node: skewed(f.nodes)}
		agent, away := f.agents[blow.Node], time.Second+rand.N(2*time.Second)
		switch {
		case turn%4 == 3 && f.fences:
			blow.What = f.strand(loading, blow.Node)
		case turn%2 == 0:
			blow.What = "kill an agent"
			agent.kill()
			time.Sleep(away)
			agent.restart()
		default:
			blow.What = "freeze an agent"
			agent.freeze()
			time.Sleep(away)
			agent.signal(syscall.SIGCONT)
		}
		blow.Until = f.now()
		f.note(func() { f.Faults = append(f.Faults, blow) })
	}
}

func (f *fleet) stop() {
	for i, agent := range f.agents {
		agent.kill()
		if err := guardd.End(f.path(i, "")); err != nil {
			slog.Error("cannot end a guard", "node", nodeName(i), "error", err)
		}
	}
	if f.traces != "" {
		os.Remove(f.traces)
	}
}

// readMeters records what the agents say that they held, and what their hardware drew.
func (f *fleet) readMeters() (err error) {
	f.Holds, f.Draws = make([][]hold, f.nodes), make([][]draw, f.nodes)
	for i := range f.nodes {
		var watts, ballast, kept, allocation float64
		var covered, pledged mono.Time
		takeHold := func(s span) {
			f.Holds[i] = append(f.Holds[i], hold{s, watts, s.Until - covered.Sub(f.zero), kept, allocation, pledged.Sub(f.zero)})
		}
		err = errors.Join(err,
			f.readSpans(f.path(i, ".grants"), takeHold, &watts, &covered, &kept, &pledged, &allocation),
			f.readSpans(f.path(i, ".draws"), func(s span) { f.Draws[i] = append(f.Draws[i], draw{s, watts, ballast}) }, &watts, &ballast))
	}
	return err
}

// readSpans calls take for each whole line of a log, having put the numbers after its span into values.
func (f *fleet) readSpans(path string, take func(span), values ...any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var from, until mono.Time
	fields := append([]any{&from, &until}, values...)
	for line := range strings.Lines(string(text[:strings.LastIndexByte(string(text), '\n')+1])) {
		if _, err := fmt.Sscan(line, fields...); err != nil {
			return fmt.Errorf("%s: %q: %w", path, line, err)
		}
		take(span{from.Sub(f.zero), until.Sub(f.zero)})
	}
	return nil
}
