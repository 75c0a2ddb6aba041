package hold

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/wait"
)

const (
	// nodesEvery is how often the controllers are asked about the nodes.
	nodesEvery = 2 * time.Second
	// steadyFor is how long a node's condition, or the controllers' silence, must last for Slurm to be
	// told. An agent's restart and an election are over sooner.
	steadyFor = 5 * time.Second

	silent = "its agent is silent, so its accelerators are at their floor"
)

// Nodes tells Slurm what is wrong with the nodes that splay governs. It drains those on which a new job
// would crawl or fail, and gives more time to the jobs that run at the floor. It acts only on what the
// controllers have said, and drains nothing for a failure of splay as a whole.
type Nodes struct {
	// Name begins the reason of each drain that is this one's to undo.
	Name  string
	Slurm Slurm

	// governed holds the nodes in mode adopt, as of heard, by their names in splay. It is nil until then.
	governed map[string]condition
	heard    time.Time
	lapsed   bool // a call has failed since heard
	limits   timeLimits
}

// condition is what is wrong with a node, or "" if nothing is.
type condition struct {
	fault string
	since time.Time
}

// Run follows the nodes until ctx ends. list returns them all.
func (n *Nodes) Run(ctx context.Context, list func(context.Context) (*pb.ListNodesResponse, error)) {
	_ = wait.Repeat(ctx, nodesEvery, "Slurm has not been told all that is wrong with its nodes", func() error { // no error here is fatal
		asking, cancel := context.WithTimeout(ctx, steadyFor)
		defer cancel()
		switch response, err := list(asking); {
		case err == nil:
			return n.Update(ctx, time.Now(), response.GetNodes())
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
			last = condition{fault, now}
		}
		governed[node.GetName()] = last
	}
	n.governed, n.heard, n.lapsed = governed, now, false

	hosts, err := n.hosts(ctx)
	if err != nil {
		return err
	}
	var floored []string
	for _, h := range hosts {
		if h.fault == silent && now.Sub(h.since) >= steadyFor {
			floored = append(floored, h.name)
		}
	}
	return errors.Join(n.drain(ctx, now, hosts), n.limits.extend(ctx, n.Slurm, now, floored))
}

// Outage says that the controllers did not answer. If that lasts, every governed node is at its floor.
func (n *Nodes) Outage(ctx context.Context, now time.Time) error {
	if n.lapsed = true; n.governed == nil || now.Sub(n.heard) < steadyFor {
		return nil
	}
	hosts, err := n.hosts(ctx)
	if err != nil {
		return err
	}
	var floored []string
	for _, h := range hosts {
		if h.governed {
			floored = append(floored, h.name)
		}
	}
	return n.limits.extend(ctx, n.Slurm, now, floored)
}

func faultOf(node *pb.Node) string {
	switch state := node.GetState(); {
	case state == pb.NodeState_NODE_STATE_DOWN || state == pb.NodeState_NODE_STATE_REVOKED:
		return silent
	case len(node.GetOutOfService()) > 0:
		return "accelerator " + strings.Trim(fmt.Sprint(node.GetOutOfService()), "[]") + " is out of service"
	}
	return ""
}

// host is one of Slurm's nodes.
type host struct {
	name     string
	reason   string // why Slurm keeps jobs off it, or ""
	governed bool
	condition
}

// hosts returns Slurm's nodes. One is splay's if its name or its host's is the same in splay, with or without a domain.
func (n *Nodes) hosts(ctx context.Context) (hosts []host, _ error) {
	rows, err := n.Slurm.table(ctx, "sinfo", []string{"NodeList", "NodeHost", "Reason"}, "--Node")
	short := map[string]string{}
	for name := range n.governed {
		first, _, _ := strings.Cut(name, ".")
		if _, shared := short[first]; shared {
			name = ""
		}
		short[first] = name
	}
	listed := map[string]bool{} // a node has a row in each of its partitions
	for _, row := range rows {
		if listed[row[0]] {
			continue
		}
		h := host{name: row[0]}
		if listed[h.name] = true; row[2] != "none" {
			h.reason = row[2]
		}
		for _, name := range []string{row[0], row[1], short[row[0]], short[row[1]]} {
			if h.condition, h.governed = n.governed[name]; h.governed {
				break
			}
		}
		hosts = append(hosts, h)
	}
	return hosts, err
}

// drain drains the nodes that have a fault, and undoes that for those that no longer do.
// It leaves alone a node that is drained or down for somebody else's reason.
func (n *Nodes) drain(ctx context.Context, now time.Time, hosts []host) (err error) {
	quiet := 0
	for _, c := range n.governed {
		if c.fault == silent {
			quiet++
		}
	}
	// That is a failure of splay or of its network, which must not stop the site.
	widespread := 2*quiet > len(n.governed)
	if widespread && slices.ContainsFunc(hosts, func(h host) bool { return h.fault == silent && now.Sub(h.since) >= steadyFor }) {
		err = errors.New("most agents are silent, so no node is drained for that")
	}
	prefix, changes := n.Name+": ", map[string][]string{}
	for _, h := range hosts {
		had, ours := strings.CutPrefix(h.reason, prefix)
		if (ours || had == "") && had != h.fault && now.Sub(h.since) >= steadyFor && (h.fault != silent || !widespread) {
			changes[h.fault] = append(changes[h.fault], h.name)
		}
	}
	for fault, all := range changes {
		change, message := []string{"State=DRAIN", "Reason=" + prefix + fault}, "nodes are drained in Slurm: "+fault
		if fault == "" {
			change, message = []string{"State=UNDRAIN"}, "nodes take Slurm's jobs again"
		}
		for names := range slices.Chunk(all, mostNames) {
			list := strings.Join(names, ",")
			failed := n.Slurm.change(ctx, append([]string{"update", "NodeName=" + list}, change...)...)
			if err = errors.Join(err, failed); failed == nil {
				slog.Info(message, "nodes", list)
			}
		}
	}
	return err
}
