package agentd

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"splay/internal/auth"
	"splay/internal/daemon/child"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/datagram"
	"splay/internal/daemon/guardd"
	"splay/internal/liveplant"
	"splay/internal/mono"
	"splay/internal/runner"
	"splay/internal/site"
)

// Rig is what `splay bench` and `splay up` send to an agent process that they start.
type Rig struct {
	Board string // the plant's
	First int    // the index in the site of Nodes[0]
	Nodes []Identity
	Since []uint64 // by node, as in agent.Config
	Clock clock.Clock
	// Dir is the node's own directory. A process with several nodes has none, and
	// runs their guards itself.
	Dir string
	// Commands lets users' commands run on the node.
	Commands bool
}

// linkBacklog is how many messages, for each node, may wait for the plant.
const linkBacklog = 64

// RunRig is the whole of an agent process that a plant has started.
func RunRig(ctx context.Context) error {
	child.ExitWithStdin()
	conn, err := child.Parent()
	if err != nil {
		return err
	}
	link := child.NewLink(conn, linkBacklog)
	var rig Rig
	if err := link.Receive(&rig); err != nil {
		return fmt.Errorf("the agent's configuration: %w", err)
	}
	if len(rig.Nodes) == 1 {
		runtime.GOMAXPROCS(1) // idle processors cost wake-ups
	}
	board, err := liveplant.OpenBoard(rig.Board)
	if err != nil {
		return err
	}
	plant := liveplant.NewClient(link, rig.First, len(rig.Nodes))
	machines := make([]*machine, len(rig.Nodes))
	group, ctx := errgroup.WithContext(ctx)
	for i := range machines {
		m, err := rig.machine(i, board, plant)
		if err != nil {
			return err
		}
		machines[i] = m
		if rig.Commands {
			group.Go(func() error { return rig.serveCommands(ctx, m, plant.Jobs(rig.First+i)) })
		} else {
			group.Go(func() error { return m.serve(ctx) })
		}
	}
	go plant.Listen(func(node int, job site.JobID, compute bool) {
		if wait := machines[node-rig.First].edge(job, compute); wait > 0 {
			plant.Jobs(node).Wait(job, wait)
		}
	})
	return group.Wait()
}

func (rig *Rig) machine(i int, board *liveplant.Board, plant *liveplant.Client) (*machine, error) {
	r := &record{}
	if rig.Dir != "" {
		var err error
		if r, err = openRecord(rig.Dir); err != nil {
			return nil, err
		}
	}
	r.Identity = rig.Nodes[i]
	node := rig.First + i
	devices := board.Device(node)
	return &machine{
		record: r, devices: devices, tasks: plant.Jobs(node), since: rig.Since[i], rosters: make(chan datagram.Roster, 1),
		guard: guardd.Config{Hardware: r.Hardware, Clock: rig.Clock, Dir: rig.Dir, Board: rig.Board, Node: node, ExitWithStdin: true},
		timed: board.CountRoundTrip,
		meter: func(watts site.Watts, expiry mono.Time) {
			// A grant that the meter missed would make a run look safer than it was.
			for !devices.Holding(watts, rig.Clock.Machine(expiry)) {
				time.Sleep(time.Millisecond)
			}
		},
	}, nil
}

// serveCommands serves a node that runs users' commands too, and ends them when it stops.
func (rig *Rig) serveCommands(ctx context.Context, m *machine, jobs *liveplant.Jobs) error {
	logs, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	config := runner.Config{
		Dir: filepath.Join(rig.Dir, "tasks"), Owner: auth.Founder.Name, Grace: 2 * time.Second,
		Hook: fmt.Sprintf("@splay-hook-%x", sha256.Sum256([]byte(m.record.Credential.Token)))[:40],
	}
	return m.serveJobs(ctx, jobsConfig{runner: config, logs: logs, address: logs.Addr().String(), simulated: jobs, endTasks: true})
}
