package hold

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/durable"
	"splay/internal/base/wait"
)

const (
	// nodesEvery is how often the controllers are asked about the nodes.
	nodesEvery = 2 * time.Second
	// steadyFor is how long a node's condition, or the controllers' silence, must last for Slurm to be
	// told. An agent's restart and an election are over sooner.
	steadyFor = 5 * time.Second

	// The faults, each of which names a reservation.
	silent  = "splay-silent-agent"
	badCard = "splay-bad-accelerator"
)

// Nodes tells Slurm what is wrong with the nodes that splay governs. It reserves those on which a new job
// would crawl or fail, and gives more time to the jobs that run at the floor. It reserves
// nothing for a failure of splay as a whole.
type Nodes struct {
	Slurm Slurm
	// Dir is the gate's directory, in which it keeps the list of the governed nodes.
	Dir string

	// governed holds the nodes in mode adopt, as of heard, by their names in splay. It is nil until then.
	governed map[string]condition
	heard    time.Time
	lapsed   bool // a call has failed since heard
	held     bool // a restore keeps every node at its floor
	// keepsPace says that the operator has set no outage cap, so a node with no lease keeps about its usual speed.
	keepsPace bool
	limits    timeLimits
	// These are shared with the gate: an inventory, and the jobs that run without having been admitted.
	hosts, crawling atomic.Value
}

// inventory returns Slurm's nodes as last read, or nil until the controllers have answered. It is safe for concurrent use.
func (n *Nodes) inventory() inventory {
	hosts, _ := n.hosts.Load().(inventory)
	return hosts
}

// condition is what is wrong with a node, or "" if nothing is.
type condition struct {
	id    uint32
	fault string
	since time.Time
	bad   bool // it has a bad accelerator, or had when it fell silent
}

// Run follows the nodes until ctx ends. list returns them all, and the site.
func (n *Nodes) Run(ctx context.Context, list func(context.Context) ([]*pb.Node, *pb.GetSiteResponse, error)) {
	_ = wait.Repeat(ctx, nodesEvery, "Slurm has not been told all that is wrong with its nodes", func() error { // no error here is fatal
		asking, cancel := context.WithTimeout(ctx, steadyFor)
		defer cancel()
		switch nodes, site, err := list(asking); {
		case err == nil:
			n.held, n.keepsPace = site.GetPowerHeld(), site.GetOutage().GetCapW() == 0
			return n.Update(ctx, time.Now(), nodes)
		case client.Temporary(err) || client.Unknown(err) || asking.Err() != nil:
			return n.Outage(ctx, time.Now())
		default:
			return err
		}
	})
}

// Update takes the controllers' word on all the nodes.
func (n *Nodes) Update(ctx context.Context, now time.Time, nodes []*pb.Node) error {
	governed := map[string]condition{}
	for _, node := range nodes {
		if node.GetMode() != pb.NodeMode_NODE_MODE_ADOPT {
			continue
		}
		last, known := n.governed[node.GetName()]
		// Only the leader knows which nodes are heard from, so without it nothing is steady.
		if fault := faultOf(node); !known || fault != last.fault || n.lapsed || node.GetState() == pb.NodeState_NODE_STATE_UNSPECIFIED {
			last = condition{fault: fault, since: now}
		}
		last.id, last.bad = node.GetId(), len(node.GetOutOfService()) > 0
		governed[node.GetName()] = last
	}
	n.governed, n.heard, n.lapsed = governed, now, false

	hosts, err := n.Slurm.hosts(ctx, governed)
	if err != nil {
		return err
	}
	n.hosts.Store(hosts)
	var names, floored []string
	for _, name := range slices.Sorted(maps.Keys(hosts)) {
		c, ok := governed[hosts[name].node]
		if ok {
			names = append(names, name)
		}
		if ok && n.held || c.fault == silent && now.Sub(c.since) >= steadyFor && !n.keepsPace {
			floored = append(floored, name)
		}
	}
	crawling, _ := n.crawling.Load().([]string)
	err = durable.Update(filepath.Join(n.Dir, governedFile), []byte(strings.Join(names, "\n")), 0o644)
	return errors.Join(err, n.setAside(ctx, now, hosts), n.limits.extend(ctx, n.Slurm, now, floored, crawling))
}

// Outage says that the controllers did not answer. If that lasts under an outage cap, every governed node is at its floor.
// If they have never said which those are, to this process or an earlier one, all are taken to be.
func (n *Nodes) Outage(ctx context.Context, now time.Time) error {
	if n.heard.IsZero() {
		n.heard = now
	}
	if n.lapsed = true; now.Sub(n.heard) < steadyFor || n.keepsPace && !n.held {
		return nil
	}
	floored, listed, err := readGoverned(n.Dir)
	if err == nil && !listed {
		var hosts inventory
		hosts, err = n.Slurm.hosts(ctx, nil)
		floored = slices.Sorted(maps.Keys(hosts))
	}
	if err != nil {
		return err
	}
	return n.limits.extend(ctx, n.Slurm, now, floored, nil)
}

func faultOf(node *pb.Node) string {
	switch state := node.GetState(); {
	case state == pb.NodeState_NODE_STATE_DOWN || state == pb.NodeState_NODE_STATE_REVOKED:
		return silent
	case len(node.GetOutOfService()) > 0:
		return badCard
	}
	return ""
}

// setAside keeps the nodes that have each fault in a reservation. A node stays where it is until its condition is steady.
// One that Slurm has switched off is not reserved for its silence, since Slurm would then never switch it on.
func (n *Nodes) setAside(ctx context.Context, now time.Time, hosts inventory) error {
	reservations, err := n.Slurm.show(ctx, "reservations", "ReservationName")
	if err != nil {
		return err
	}
	awake, quiet, asleep := 0, 0, map[string]bool{}
	for _, h := range hosts {
		asleep[h.node] = h.asleep()
	}
	for name, c := range n.governed {
		if !asleep[name] {
			awake++
		}
		if !asleep[name] && c.fault == silent {
			quiet++
		}
	}
	// That is a failure of splay or of its network, which must not stop the site.
	widespread := 2*quiet > awake
	var failures error
	for _, fault := range []string{silent, badCard} {
		var had, nodes []string
		if reservations[fault]["State"] == "ACTIVE" {
			had = expand(reservations[fault]["Nodes"], mostNodes)
		}
		for _, h := range hosts {
			c := n.governed[h.node]
			aside, steady := slices.Contains(had, h.name), now.Sub(c.since) >= steadyFor
			switch {
			case h.asleep():
				aside = fault == badCard && c.bad
			case steady && c.fault == silent && widespread:
				err = errors.New("most agents are silent, so no node is reserved for that")
			case steady:
				aside = c.fault == fault
			}
			if aside {
				nodes = append(nodes, h.name)
			}
		}
		failures = errors.Join(failures, n.Slurm.reserveNodes(ctx, fault, reservations[fault], had, nodes))
	}
	return errors.Join(err, failures)
}
