package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/client"
)

func nodesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "nodes", Aliases: []string{"node"}, Short: "List, revoke or remove nodes"}
	node := cmd.Flags().String("node", "", "only this node, by name or number")
	limit := limitFlag(cmd, 1000)
	listNodes := nodeFilterFlags(cmd)
	view(cmd, func(ctx context.Context, r reading) (*pb.ListNodesResponse, error) {
		return pages(*limit, func(size uint32, token string) (*pb.ListNodesResponse, error) {
			return listNodes(ctx, r.Client, &pb.ListNodesRequest{Consistency: r.consistency, Node: *node, PageSize: size, PageToken: token, Probe: true})
		})
	}, func(out io.Writer, list *pb.ListNodesResponse) {
		t := newTable(out, "ID", "NAME", "FEEDER", "STATE", "MODE", "GPUS", "FREE", "JOBS", "FLOOR", "METER", "VERSION", "MODEL", "CPUS", "MEMORY", "CONTAINMENT", "REASON")
		for _, n := range list.GetNodes() {
			has, free := n.GetResources(), n.GetFreeResources()
			cpus := when(has != nil, "%g/%g", free.GetCpus(), has.GetCpus())
			memory := when(has != nil, "%d/%dG", free.GetMemoryBytes()>>30, has.GetMemoryBytes()>>30)
			t.row(n.GetId(), n.GetName(), n.GetFeeder(), word(n.GetState()), modeOf(n), n.GetHardware().GetGpus(), n.GetFreeGpus(),
				len(n.GetJobs()), watts(n.GetFloorW()), meterOf(n), n.GetVersion(), n.GetModel(), cpus, memory, containment(n.GetContainment()), n.GetReason())
		}
		t.Flush()
	})
	cmd.AddCommand(revokeNodeCommand(), removeNodeCommand(), nodesDownCommand(), nodesUnlockCommand())
	return cmd
}

// containment names what a node lacks to hold its tasks.
func containment(has *pb.Containment) string {
	switch {
	case has == nil:
		return ""
	case !has.GetCgroup():
		return "no cgroup" + when(!has.GetShm(), ", shm")
	}
	lacks := when(!has.GetPids(), ", pids") + when(!has.GetCpu(), ", cpu") + when(!has.GetSystemd(), ", systemd") +
		when(!has.GetDevices(), ", devices") + when(!has.GetShm(), ", shm")
	if lacks == "" {
		return "full"
	}
	return "no" + lacks[1:]
}

// meterOf describes a node's own meter, or returns "" if it has none.
func meterOf(n *pb.Node) string {
	if n.GetMeter() == pb.MeterState_METER_STATE_SOUND {
		return "base " + watts(n.GetHardware().GetBaseW()-n.GetUnusedBaseW())
	}
	return when(n.GetMeter() != pb.MeterState_METER_STATE_UNSPECIFIED, "%s", word(n.GetMeter()))
}

func modeOf(n *pb.Node) string {
	if n.GetMode() == pb.NodeMode_NODE_MODE_UNSPECIFIED {
		return "schedule"
	}
	return word(n.GetMode())
}

func drainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "drain NODE...",
		Short:   "Keep new jobs off nodes; those that they have run to their end",
		Example: `  splay drain 'gpu[01-16,20]' spare --reason firmware`,
		Args:    cobra.MinimumNArgs(1),
	}
	reason := cmd.Flags().String("reason", "", "why (required)")
	undo := cmd.Flags().Bool("undo", false, "let the nodes take jobs again")
	return action(cmd, func(ctx context.Context, s *session) error {
		names, err := parseNodes(s.args)
		if err != nil {
			return err
		}
		if *reason == "" && !*undo {
			return wrong("--reason: say why the nodes are drained")
		}
		return tryEach(ctx, names, func(name string) error {
			response, err := s.DrainNode(ctx, &pb.DrainNodeRequest{Node: name, Reason: *reason, Undo: *undo})
			if err != nil {
				return err
			}
			node := response.GetNode()
			if *undo {
				return s.report(response, "%s takes jobs again", node.GetName())
			}
			return s.report(response, "%s takes no new jobs%s", node.GetName(), when(len(node.GetJobs()) > 0, "; still on it: job %s", ranges(node.GetJobs())))
		})
	})
}

func revokeNodeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke NODE", Short: "End a node's credential and leases; its floor stays reserved", Args: cobra.ExactArgs(1)}
	return action(cmd, func(ctx context.Context, s *session) error {
		response, err := s.RevokeNode(ctx, &pb.RevokeNodeRequest{Node: s.args[0]})
		if err != nil {
			return err
		}
		return s.report(response, "%s is revoked", s.args[0])
	})
}

// removalsAtOnce is how many nodes are removed side by side. The controllers listen for each for 2.5 s.
const removalsAtOnce = 32

func removeNodeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "remove NODE... --powered-off",
		Short:   "Forget nodes that are powered off, and give their floors to the others",
		Example: `  splay nodes remove 'gpu[01-16,20]' spare --powered-off`,
		Args:    cobra.MinimumNArgs(1),
	}
	off := cmd.Flags().Bool("powered-off", false, "your word that the nodes draw nothing and run nothing (required)")
	dead := deadControllersFlag(cmd)
	return action(cmd, func(ctx context.Context, s *session) error {
		names, err := parseNodes(s.args)
		if err != nil {
			return err
		}
		if !*off {
			return wrong("--powered-off: power %s off first, and say so; if it still draws, the site may pass its cap", strings.Join(s.args, " "))
		}
		var failures []error
		for some := range slices.Chunk(names, removalsAtOnce) {
			if slices.ContainsFunc(failures, client.Temporary) || ctx.Err() != nil {
				return errors.Join(append(failures, fmt.Errorf("not tried: %s and the nodes after it", some[0]))...)
			}
			failures = append(failures, s.removeNodes(ctx, some, dead())...)
		}
		return errors.Join(failures...)
	})
}

// deadControllersFlag returns a function that gives the flag's ids.
func deadControllersFlag(cmd *cobra.Command) func() []uint32 {
	var ids []uint32
	cmd.Flags().Func("dead-controller", "your word that the controller with this `id`, which does not answer, is not running; repeatable", func(text string) error {
		id, err := parseID[uint32]("controller", text)
		ids = append(ids, id)
		return err
	})
	return func() []uint32 { return ids }
}

// removeNodes removes nodes side by side, and reports on them in their order. It returns the error of each, or nil.
func (s *session) removeNodes(ctx context.Context, names []string, dead []uint32) []error {
	failures := make([]error, len(names))
	var calls sync.WaitGroup
	for i, name := range names {
		request := &pb.RemoveNodeRequest{Node: name, PoweredOff: true, DeadControllers: dead}
		calls.Go(func() { _, failures[i] = s.RemoveNode(ctx, request) })
	}
	calls.Wait()
	for i, name := range names {
		if failures[i] == nil {
			failures[i] = s.report(&pb.RemoveNodeResponse{}, "%s is removed", name)
		}
	}
	return failures
}
