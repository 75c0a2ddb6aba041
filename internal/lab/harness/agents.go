package harness

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"net"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"splay/internal/base/auth"
	"splay/internal/base/device"
	"splay/internal/daemon/agentd"
	"splay/internal/daemon/child"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/guardd"
	"splay/internal/daemon/powermeter"
	"splay/internal/daemon/runner"
	"splay/internal/lab/liveplant"
	"splay/internal/lab/scenario"
	"splay/internal/power/lease"
)

// Agents is what `splay bench` and `splay up` send to an agent process that they start.
type Agents struct {
	Board string // the plant's
	First int    // the index in the site of Nodes[0]
	Nodes []agentd.Identity
	Since []uint64 // by node, as in agent.Config
	// Delays says, by node, how long after the process its agent starts.
	Delays []time.Duration
	Clock  clock.Clock
	// Dir is the node's own directory. A process with several nodes has none, and
	// runs their guards itself.
	Dir string
	// Commands lets users' commands run on the node.
	Commands bool
	// NodeMeter is nil unless the nodes have meters of their own, which the plant serves at the address BMC.
	NodeMeter *scenario.NodeMeter
	BMC       string
	// Vouching is nil unless the plant plays a job that has witnesses.
	Vouching *Vouching
}

// linkBacklog is how many messages may wait for the plant. All the nodes of a process may start their tasks in one instant.
const linkBacklog = 4096

// RunAgents is the whole of an agent process that a plant has started.
func RunAgents(ctx context.Context) error {
	child.ExitWithStdin()
	conn, err := child.Parent()
	if err != nil {
		return err
	}
	link := child.NewLink(conn, linkBacklog)
	var config Agents
	if err := link.Receive(&config); err != nil {
		return fmt.Errorf("the agent's configuration: %w", err)
	}
	crowds, err := newCrowds(len(config.Nodes))
	if err != nil {
		return err
	}
	if len(config.Nodes) == 1 || len(crowds) > 0 {
		runtime.GOMAXPROCS(max(len(crowds), 1)) // idle processors cost wake-ups
	}
	board, err := liveplant.OpenBoard(config.Board)
	if err != nil {
		return err
	}
	plant := liveplant.NewClient(link, config.First, len(config.Nodes))
	group, ctx := errgroup.WithContext(ctx)
	for _, crowd := range crowds {
		group.Go(func() error { return crowd.Run(ctx) })
	}
	handshakes := rate.NewLimiter(handshakesPerSecond, 1)
	tenants := make([]*tenant, len(config.Nodes))
	for i := range tenants {
		t := &tenant{ctx: ctx, group: group}
		t.newGuest = func(ctx context.Context, since uint64) (*agentd.Guest, error) {
			guest, err := config.guest(i, since, board, plant, crowds)
			if err != nil {
				return nil, err
			}
			return guest, guest.PollMeter(ctx, config.meterOf(config.First+i))
		}
		t.serve = func(ctx context.Context, guest *agentd.Guest) error {
			if config.Commands {
				return config.serveCommands(ctx, guest, &config.Nodes[i])
			}
			if config.Vouching != nil {
				return config.Vouching.serve(ctx, guest, config.First+i, plant, handshakes)
			}
			return guest.Serve(ctx)
		}
		t.start(config.Since[i], config.Delays[i])
		tenants[i] = t
	}
	go plant.Listen(func(node int) liveplant.Agent { return tenants[node-config.First] })
	<-ctx.Done() // The process outlives its agents, which may start again.
	return group.Wait()
}

// meterOf returns what an operator would configure for a node's meter.
func (a *Agents) meterOf(node int) *powermeter.Config {
	m := a.NodeMeter
	if m == nil {
		return &powermeter.Config{}
	}
	return &powermeter.Config{Redfish: liveplant.MeterURL(a.BMC, node), EveryMS: new(int(math.Round(m.EveryMS))), LagMS: new(int(math.Ceil(m.LagMS))), Error: &m.Error}
}

func (a *Agents) guest(i int, since uint64, board *liveplant.Board, plant *liveplant.Client, crowds []*agentd.Crowd) (*agentd.Guest, error) {
	node := a.First + i
	devices := board.Device(node)
	config := agentd.GuestConfig{Identity: a.Nodes[i], Since: since, Clock: a.Clock, Dir: a.Dir}
	if len(crowds) > 0 {
		config.Crowd = crowds[i%len(crowds)]
	}
	return agentd.NewGuest(config, &agentd.Supplied{
		Hardware: a.Nodes[i].Hardware, Devices: devices, Address: guardd.Address{Path: a.Board, Node: node}, Work: work{Jobs: plant.Jobs(node)},
		RoundTrip: board.CountRoundTrip,
		Holding: func(entitlement lease.Entitlement) {
			// A grant that the meter missed would make a run look safer than it was.
			for !devices.Holding(entitlement.On(a.Clock.Machine)) {
				time.Sleep(time.Millisecond)
			}
		},
	})
}

func (a *Agents) serveCommands(ctx context.Context, guest *agentd.Guest, identity *agentd.Identity) error {
	logs, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	config := commandsIn(a.Dir)
	config.Hook = fmt.Sprintf("@splay-hook-%x", sha256.Sum256([]byte(identity.Credential.Token)))[:40]
	return guest.ServeCommands(ctx, config, logs)
}

func commandsIn(dir string) runner.Config {
	return runner.Config{Dir: filepath.Join(dir, "tasks"), Owner: auth.Founder.Name, Homes: filepath.Dir(dir) + "-homes"}
}

// EndCommands ends the users' commands of the node whose directory is dir, and whose agent is not running.
func EndCommands(ctx context.Context, dir string) error { return agentd.EndTasks(ctx, commandsIn(dir)) }

// OpenLimits gives a guard's process the accelerators that this package gave its agent.
func OpenLimits(address guardd.Address) (device.Limits, error) {
	board, err := liveplant.OpenBoard(address.Path)
	if err != nil {
		return nil, err
	}
	return board.Device(address.Node), nil
}
