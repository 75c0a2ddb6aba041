package remote

import (
	"context"
	"io"
	"strings"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
)

func tokensCommand() *cobra.Command {
	cmd := view(&cobra.Command{Use: "tokens", Aliases: []string{"token"}, Short: "List, create or revoke tokens"},
		func(ctx context.Context, r reading) (*pb.ListTokensResponse, error) {
			return pages(0, func(size uint32, token string) (*pb.ListTokensResponse, error) {
				return r.ListTokens(ctx, &pb.ListTokensRequest{Consistency: r.consistency, PageSize: size, PageToken: token})
			})
		}, func(out io.Writer, list *pb.ListTokensResponse) { tokens(out, list.GetTokens()...) })
	cmd.AddCommand(createTokenCommand(), revokeTokenCommand())
	return cmd
}

func tokens(out io.Writer, list ...*pb.Token) {
	t := newTable(out, "ID", "NAME", "ROLE", "ISSUED BY", "EXPIRES", "STATE", "PROJECTS")
	for _, token := range list {
		state := "valid"
		switch {
		case token.GetRevoked():
			state = "revoked"
		case token.GetExpired():
			state = "expired"
		case token.GetKeyDropped():
			state = "key dropped"
		}
		t.row(token.GetId(), token.GetName(), token.GetRole(), token.GetIssuedBy(), instant(token.GetExpires()), state, strings.Join(token.GetProjects(), ","))
	}
	t.Flush()
}

func createTokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "create NAME",
		Short:   "Issue a token, and print it once",
		Example: "  (umask 077; splay tokens create ada > ada.token)\n  splay tokens create rack-12 --role enrol --ttl 1d",
		Args:    cobra.ExactArgs(1),
	}
	role := cmd.Flags().String("role", "user", "viewer, user, operator, scheduler, facility or enrol")
	ttl := cmd.Flags().String("ttl", "", "the `span` until it expires, or never (default 1d for the role enrol, and otherwise never)")
	projects := cmd.Flags().StringSlice("projects", nil, "make its bearer a member of these `projects`")
	complete(cmd, "role", "viewer", "user", "operator", "scheduler", "enrol")
	return action(cmd, func(ctx context.Context, s *session) error {
		request := &pb.CreateTokenRequest{Name: s.args[0], Role: *role, Projects: *projects, NeverExpires: *ttl == "never"}
		if cmd.Flags().Changed("ttl") && !request.GetNeverExpires() {
			span, err := parseNonZero(*ttl)
			if err != nil {
				return wrong("--ttl: %w", err)
			}
			request.TtlS = span.Seconds()
		}
		response, err := s.CreateToken(ctx, request)
		if err != nil {
			return err
		}
		token := response.GetToken()
		s.note("issued token %s to %s as %s%s", token.GetId(), s.args[0], *role, when(token.GetExpires() != nil, ", until %s", instant(token.GetExpires())))
		return s.report(response, "%s", response.GetSecret())
	})
}

func revokeTokenCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke ID", Short: "End a token", Args: cobra.ExactArgs(1)}
	return action(cmd, func(ctx context.Context, s *session) error {
		response, err := s.RevokeToken(ctx, &pb.RevokeTokenRequest{Id: s.args[0]})
		if err != nil {
			return err
		}
		return s.report(response, "token %s is revoked", s.args[0])
	})
}

func whoamiCommand() *cobra.Command {
	return view(&cobra.Command{Use: "whoami", Short: "Show the token in use"},
		func(ctx context.Context, r reading) (*pb.WhoAmIResponse, error) {
			return r.WhoAmI(ctx, &pb.WhoAmIRequest{})
		},
		func(out io.Writer, me *pb.WhoAmIResponse) { tokens(out, me.GetToken()) })
}
