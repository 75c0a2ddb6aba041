package remote

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
)

var nodeStates = []string{"ready", "draining", "down", "revoked"}

// nodeFilterFlags adds the flags that choose nodes, and returns a ListNodes that obeys them.
func nodeFilterFlags(cmd *cobra.Command) func(context.Context, pb.SplayClient, *pb.ListNodesRequest) (*pb.ListNodesResponse, error) {
	flags := cmd.Flags()
	states := flags.StringSlice("state", nil, "only nodes in these `states`: "+strings.Join(nodeStates, ", "))
	search := flags.String("search", "", "only nodes whose names hold this `text`")
	feeder := flags.Uint32("feeder", 0, "only the nodes of the feeder with this `number`")
	beneath := flags.String("beneath", "", "only the nodes beneath this `limit` or rack of the wiring")
	complete(cmd, "state", nodeStates...)
	return func(ctx context.Context, cluster pb.SplayClient, request *pb.ListNodesRequest) (*pb.ListNodesResponse, error) {
		for _, name := range *states {
			if !slices.Contains(nodeStates, strings.ToLower(name)) {
				return nil, wrong("--state: %q is not one of %s", name, strings.Join(nodeStates, ", "))
			}
			request.States = append(request.States, pb.NodeState(pb.NodeState_value["NODE_STATE_"+strings.ToUpper(name)]))
		}
		request.Search, request.Limit = *search, *beneath
		if flags.Changed("feeder") {
			request.Feeder = feeder
		}
		request.Count = slices.ContainsFunc([]string{"state", "search", "feeder", "beneath"}, flags.Changed)
		list, err := cluster.ListNodes(ctx, request)
		if err == nil && request.GetCount() && list.GetCounts() == nil { // it has ignored the filters
			return nil, errors.New("the controller that answered cannot filter nodes until it is upgraded")
		}
		return list, err
	}
}
