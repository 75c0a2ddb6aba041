package agentd

import (
	"context"
	"net"
	"time"

	"splay/client"
	"splay/internal/base/device"
	"splay/internal/base/site"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/datagram"
	"splay/internal/daemon/guardd"
	"splay/internal/daemon/runner"
	"splay/internal/power/lease"
)

// Supplied is accelerators that the caller gives an agent in place of NVML's.
type Supplied struct {
	Hardware site.Hardware
	Devices  Accelerators
	// Address is how the guard's process finds the same devices.
	Address guardd.Address
	Work    Work
	// Holding is told of each change or renewal of the node's grant, and RoundTrip
	// of how long each reply took. Either may be nil.
	Holding   func(lease.Entitlement)
	RoundTrip func(time.Duration)
}

// Supplier opens the accelerators of a configuration that says "simulate".
type Supplier func(ctx context.Context, config *Config) (*Supplied, error)

// Edge takes a job's call of the hook, and returns how long the job should wait.
type Edge func(job site.JobID, compute bool) time.Duration

// Work makes supplied accelerators draw for a node's tasks, which no process does by itself.
type Work interface {
	// Tasks are those of a node that runs no commands and adopts nothing.
	Tasks
	// WithCommands returns the tasks of a node that runs users' commands, and what takes their calls of the hook.
	WithCommands(ctx context.Context, commands Tasks, api *client.Client, edge Edge) (Tasks, Edge)
	// WithAdopted returns the tasks of a node whose work something else starts.
	WithAdopted(adopted Tasks) Tasks
}

// Laggard is [Tasks] that act on a list some time after they are given it.
type Laggard interface {
	// Behind reports whether the latest list has yet to be acted on.
	Behind() bool
	// Withholds reports whether a job of that list is sure not to have been started yet.
	Withholds(job site.JobID) bool
	// Plays reports whether a job has no command, and has been given to the accelerators.
	Plays(job site.JobID) bool
}

func (m *machine) use(s *Supplied) {
	m.devices, m.tasks, m.work, m.meter, m.timed = s.Devices, s.Work, s.Work, s.Holding, s.RoundTrip
	m.guard.Hardware, m.guard.Supplied = s.Hardware, s.Address
	m.counters, _ = s.Devices.(device.Counters)
}

// GuestConfig describes a node that its caller has enrolled.
type GuestConfig struct {
	Identity Identity
	Since    uint64 // as in agent.Config
	Clock    clock.Clock
	// Dir is the node's own directory. With none the node stores nothing, and its guard shares its process.
	Dir string
	// Crowd, unless it is nil, runs the agent.
	Crowd *Crowd
}

// Guest is the agent of a node with supplied accelerators, of which one process may hold many.
// Its guard's process ends when its standard input does.
type Guest struct{ machine *machine }

// NewGuest returns a Guest, which does nothing until it is told to serve.
func NewGuest(config GuestConfig, supplied *Supplied) (*Guest, error) {
	r := &record{}
	if config.Dir != "" {
		var err error
		if r, err = openRecord(config.Dir); err != nil {
			return nil, err
		}
	}
	r.Identity, r.given = config.Identity, true
	m := &machine{
		record: r, since: config.Since, crowd: config.Crowd, rosters: make(chan datagram.Roster, 1),
		guard: guardd.Config{Clock: config.Clock, Dir: config.Dir, ExitWithStdin: true},
	}
	m.use(supplied)
	return &Guest{m}, nil
}

// Serve runs the agent until ctx ends.
func (g *Guest) Serve(ctx context.Context) error { return g.machine.serve(ctx) }

// ServeCommands is Serve for a node that runs users' commands too, and serves their output on logs.
// It ends them when it stops.
func (g *Guest) ServeCommands(ctx context.Context, commands runner.Config, logs net.Listener) (err error) {
	g.machine.record.Resources, err = new(Hardware).resources()
	if err != nil {
		return err
	}
	return g.machine.serveJobs(ctx, jobsConfig{runner: commands, logs: logs, address: logs.Addr().String(), endTasks: true})
}

// Edge is the agent's [Edge].
func (g *Guest) Edge(job site.JobID, compute bool) time.Duration { return g.machine.edge(job, compute) }

// Turn returns how long a job should go on working before a checkpoint that can wait as long as within.
func (g *Guest) Turn(job site.JobID, within time.Duration) time.Duration {
	return g.machine.turn(job, within)
}
