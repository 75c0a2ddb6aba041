package remote

import (
	"context"
	"errors"
	"fmt"
	"io"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/wait"
)

func controllersCommand() *cobra.Command {
	cmd := view(&cobra.Command{Use: "controllers", Short: "List, add, remove or replace controllers"},
		func(ctx context.Context, r reading) (*pb.ListControllersResponse, error) {
			return r.ListControllers(ctx, &pb.ListControllersRequest{Consistency: r.consistency, Probe: true})
		}, func(out io.Writer, list *pb.ListControllersResponse) {
			t := newTable(out, "ID", "ADDRESS", "ROLE", "APPLIED", "VERSION", "PROBLEM")
			for _, c := range list.GetControllers() {
				role := "learner"
				switch {
				case c.GetLeader():
					role = "leader"
				case c.GetVoter():
					role = "follower"
				}
				t.row(c.GetId(), c.GetAddress(), role, when(c.GetReachable(), "%d", c.GetApplied()), c.GetVersion(), c.GetProblem())
			}
			t.Flush()
			if list.GetFormat() < list.GetNewestFormat() {
				fmt.Fprintf(out, "\nAn upgrade is under way. The cluster goes from format %d to %d once every controller answers and runs the new release.\n",
					list.GetFormat(), list.GetNewestFormat())
			}
		})
	cmd.AddCommand(
		action(&cobra.Command{Use: "add ID HOST:PORT", Short: "Add a controller; it votes once it has caught up", Args: cobra.ExactArgs(2)},
			func(ctx context.Context, s *session) error { return s.addController(ctx, s.args[0], s.args[1]) }),
		action(&cobra.Command{Use: "remove ID", Short: "Remove a controller", Args: cobra.ExactArgs(1)},
			func(ctx context.Context, s *session) error { return s.removeController(ctx, s.args[0]) }),
		replaceControllerCommand(), stepDownCommand(), trustDiskCommand(),
	)
	return cmd
}

func (s *session) addController(ctx context.Context, number, address string) error {
	id, err := parseID[uint32]("controller", number)
	if err != nil {
		return err
	}
	response, err := s.AddController(ctx, &pb.AddControllerRequest{Id: id, Address: address})
	if err != nil {
		return err
	}
	return s.report(response, "controller %d is added at %s; it votes once it has caught up", id, address)
}

func (s *session) removeController(ctx context.Context, number string) error {
	id, err := parseID[uint32]("controller", number)
	if err != nil {
		return err
	}
	response, err := s.RemoveController(ctx, &pb.RemoveControllerRequest{Id: id})
	if err != nil {
		return err
	}
	return s.report(response, "controller %d is removed", id)
}

func replaceControllerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace OLD NEW HOST:PORT",
		Short: "Add controller NEW, wait until it votes, and remove OLD",
		Args:  cobra.ExactArgs(3),
	}
	return action(cmd, func(ctx context.Context, s *session) error {
		old, oldErr := parseID[uint32]("OLD", s.args[0])
		id, newErr := parseID[uint32]("NEW", s.args[1])
		if err := errors.Join(oldErr, newErr); err != nil {
			return err
		}
		if old == id {
			return wrong("OLD and NEW are both %d; to move a controller, add it again with its new address", id)
		}
		if member, err := s.controller(ctx, old); err != nil {
			return err
		} else if member == nil {
			return fmt.Errorf("there is no controller %d", old)
		}
		// It is a member at this very address if an earlier try got that far.
		if member, err := s.controller(ctx, id); err != nil {
			return err
		} else if member != nil && member.GetAddress() != s.args[2] {
			return fmt.Errorf("there is a controller %d already, at %s: give the new one an id of its own", id, member.GetAddress())
		}
		if err := s.addController(ctx, s.args[1], s.args[2]); err != nil {
			return err
		}
		s.note("waiting for controller %d to run and catch up", id)
		err := s.awaitVote(ctx, id)
		if err == nil {
			err = s.removeController(ctx, s.args[0])
		}
		return unfinished(err, "controller %d is added, and %d may be a member still; run this again", id, old)
	})
}

func (s *session) awaitVote(ctx context.Context, id uint32) error {
	for {
		switch member, err := s.controller(ctx, id); {
		case err != nil || member.GetVoter():
			return err
		case member == nil:
			return fmt.Errorf("controller %d has been removed again", id)
		case !wait.For(ctx, poll):
			return ctx.Err()
		}
	}
}

// unfinished returns the failure, if any, of a command's later step. It is no refusal, since an earlier step has been made.
func unfinished(err error, format string, args ...any) error {
	if err == nil {
		return nil
	}
	cause := err.Error()
	if failure, ok := errors.AsType[*client.Error](err); ok {
		cause = failure.Message
	}
	return &client.Error{Code: connect.CodeUnknown, Unknown: true, Message: fmt.Sprintf(format, args...) + ": " + cause}
}

// controller returns a member, or nil.
func (s *session) controller(ctx context.Context, id uint32) (*pb.Controller, error) {
	list, err := s.ListControllers(ctx, &pb.ListControllersRequest{Consistency: pb.Consistency_CONSISTENCY_STRICT})
	for _, member := range list.GetControllers() {
		if member.GetId() == id {
			return member, nil
		}
	}
	return nil, err
}

func stepDownCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "step-down", Short: "Make the leader hand the lead to another controller"}
	return action(cmd, func(ctx context.Context, s *session) error {
		response, err := s.StepDown(ctx, &pb.StepDownRequest{})
		if err != nil {
			return err
		}
		return s.report(response, "controller %d leads", response.GetLeader())
	})
}
