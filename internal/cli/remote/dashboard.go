package remote

import (
	"context"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/structpb"

	pb "splay/api/splayv1"
	"splay/internal/daemon/dashboard"
)

func dashboardCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "dashboard",
		Short: "Print a link to the dashboard, and serve it on this machine until interrupted",
		Long: `Serve the dashboard on 127.0.0.1, and print a link that signs in to it. The browser needs no
certificate and never sees your token, and the page outlives any one controller.`,
	}
	port := cmd.Flags().Uint16("port", 0, "`port` to listen on; any free one if 0")
	at := cmd.Flags().String("at", "", "open the history of the ten minutes around this `time`, or around an age such as 2h")
	manage := cmd.Flags().Bool("manage", false, "let the link also show your jobs' output and ranks, and cancel them")
	return action(cmd, func(ctx context.Context, s *session) error {
		now, err := s.nowFor(ctx, *at)
		if err != nil {
			return err
		}
		middle, err := parseMoment("--at", *at, now)
		if err != nil {
			return err
		}
		if _, err := s.GetSite(ctx, &pb.GetSiteRequest{}); err != nil {
			return err
		}
		gateway, err := dashboard.Open(s.Client, int(*port))
		if err != nil {
			return wrong("--port: %w", err)
		}
		defer gateway.Close()
		if *manage {
			gateway.LetManage(s.Client)
		}
		link := gateway.Link
		if middle != nil {
			link = gateway.HistoryLink(middle.AsTime().Add(-5*time.Minute), middle.AsTime().Add(5*time.Minute))
		}
		if err := s.report(&structpb.Struct{Fields: map[string]*structpb.Value{"link": structpb.NewStringValue(link)}}, "%s", link); err != nil {
			return err
		}
		<-ctx.Done()
		return nil
	})
}
