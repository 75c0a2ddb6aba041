package remote

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
)

func allocatorsCommand() *cobra.Command {
	cmd := view(&cobra.Command{Use: "allocators", Short: "List, add or remove the allocators that serve a large site's leases"},
		func(ctx context.Context, r reading) (*pb.ListAllocatorsResponse, error) {
			return r.ListAllocators(ctx, &pb.ListAllocatorsRequest{Consistency: r.consistency})
		}, func(out io.Writer, list *pb.ListAllocatorsResponse) {
			t := newTable(out, "ID", "ADDRESS", "STATE", "NODES", "FEEDERS", "VERSION")
			for _, a := range list.GetAllocators() {
				state := "down"
				switch {
				case a.GetOverloaded():
					state = "overloaded"
				case a.GetUp():
					state = "up"
				}
				t.row(a.GetId(), a.GetAddress(), state, when(a.GetUp(), "%d", a.GetNodes()), ranges(a.GetFeeders()), a.GetVersion())
			}
			t.Flush()
		})
	cmd.AddCommand(
		action(&cobra.Command{Use: "add ID HOST:PORT", Short: "Add an allocator, or give one a new address", Args: cobra.ExactArgs(2)}, addAllocator),
		action(&cobra.Command{Use: "remove ID", Short: "Remove an allocator; its feeders go to their standbys", Args: cobra.ExactArgs(1)}, removeAllocator),
	)
	return cmd
}

func addAllocator(ctx context.Context, s *session) error {
	id, err := parseID[uint32]("allocator", s.args[0])
	if err != nil {
		return err
	}
	response, err := s.AddAllocator(ctx, &pb.AddAllocatorRequest{Id: id, Address: s.args[1]})
	if err != nil {
		return err
	}
	return s.report(response, "allocator %d is added at %s; it gets feeders once it runs", id, s.args[1])
}

func removeAllocator(ctx context.Context, s *session) error {
	id, err := parseID[uint32]("allocator", s.args[0])
	if err != nil {
		return err
	}
	response, err := s.RemoveAllocator(ctx, &pb.RemoveAllocatorRequest{Id: id})
	if err != nil {
		return err
	}
	return s.report(response, "allocator %d is removed", id)
}
