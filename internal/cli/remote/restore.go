package remote

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/internal/base/units"
)

// holds says what a restored cluster is waiting for, or nothing.
func holds(site *pb.GetSiteResponse) string {
	switch {
	case site.GetPowerHeld():
		return "the nodes that are heard are at their floors, and no job starts; check the restored caps, and run `splay cap confirm WATTS`"
	case site.GetQueueHeld():
		return "no job starts; check the restored queue, and run `splay release`"
	}
	return ""
}

func capConfirmCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "confirm WATTS",
		Short: "After a restore, confirm the caps and let the nodes leave their floors",
		Long: `A restored cluster has the caps of its backup, which may have been cut since. It keeps every node at
its floor until you confirm them. Correct the site's and the feeders' caps with "splay cap set" first.
WATTS must be the site's cap. A node that has not reported since the restore has its peak reserved.

A machine may be newer than the backup, and silent. So if the site has no wiring, give --nodes every machine
that may be powered on, from your own list and not from "splay nodes".`,
		Example: "  splay cap confirm 57.5MW\n  splay cap confirm 800kW --nodes 'gpu[001-128]'",
		Args:    cobra.RangeArgs(1, 2), // 57.5 MW, as it is printed
	}
	force := cmd.Flags().Bool("force", false, "go ahead without the floors and peaks that do not fit the caps; it frees none that is already reserved")
	nodes := cmd.Flags().String("nodes", "", "`list` of every machine that may be powered on, or none; required if the site has no wiring")
	return action(cmd, func(ctx context.Context, s *session) error {
		capW, err := units.ParseWatts(strings.Join(s.args, " "))
		if err != nil {
			return wrong("cap: %w", err)
		}
		request := &pb.ConfirmCapRequest{CapW: capW, Force: *force}
		switch *nodes {
		case "": // the controllers refuse that, unless the site has a wiring
		case "none":
			request.Nodes = new("")
		default:
			request.Nodes = nodes
		}
		response, err := s.ConfirmCap(ctx, request)
		if err != nil {
			return err
		}
		return s.report(response, "site cap: %s, confirmed", watts(capW))
	})
}

func releaseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "release [JOB | ARRAY | FIRST-LAST...]",
		Short: "Let held jobs start, or after a restore all queued jobs",
		Args:  cobra.ArbitraryArgs,
		Long: `Release jobs that were held. With no job, end the hold that a restore puts on the whole queue.

A restored cluster has the queue of its backup, whose jobs may have been cancelled or run since.
It starts no job until you release the queue. Cancel those that are not wanted first.`,
	}
	force := cmd.Flags().Bool("force", false, "do not listen for nodes that the backup does not list, and reserve nothing for them")
	return action(cmd, func(ctx context.Context, s *session) error {
		if len(s.args) > 0 {
			return s.holdJobs(ctx, true)
		}
		// A script that meant to name a job must not be told that it is released. One that repeats a restore's step must not fail.
		site, err := s.GetSite(ctx, &pb.GetSiteRequest{Consistency: pb.Consistency_CONSISTENCY_STRICT})
		if err != nil {
			return err
		}
		if !site.GetQueueHeld() {
			s.note("no job was named, and no restore holds the queue, so any job that is held stays so")
		}
		response, err := s.ReleaseQueue(ctx, &pb.ReleaseQueueRequest{Force: *force})
		if err != nil {
			return err
		}
		return s.report(response, "the queue is released")
	})
}
