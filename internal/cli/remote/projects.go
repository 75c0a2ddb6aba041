package remote

import (
	"cmp"
	"context"
	"io"
	"strings"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
)

func projectsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "projects", Aliases: []string{"project"}, Short: "Show or set the projects that jobs are charged to"}
	view(cmd, func(ctx context.Context, r reading) (*pb.ListProjectsResponse, error) {
		return pages(0, func(size uint32, token string) (*pb.ListProjectsResponse, error) {
			return r.ListProjects(ctx, &pb.ListProjectsRequest{Consistency: r.consistency, PageSize: size, PageToken: token})
		})
	}, func(out io.Writer, list *pb.ListProjectsResponse) {
		t := newTable(out, "PROJECT", "USERS", "DEFAULT FOR")
		for _, p := range list.GetProjects() {
			t.row(p.GetName(), cmp.Or(when(p.GetEveryone(), "(everyone)"), strings.Join(p.GetUsers(), ",")), strings.Join(p.GetDefaultFor(), ","))
		}
		t.Flush()
	})
	cmd.AddCommand(setProjectCommand(), defaultProjectCommand(), deleteProjectCommand())
	return cmd
}

func setProjectCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set PROJECT",
		Short: "Create a project, or change who may charge to it",
		Example: `  splay projects set llm --add ada,bob
  splay projects set llm --remove bob
  splay projects set teaching --everyone`,
		Args: cobra.ExactArgs(1),
	}
	f := cmd.Flags()
	add := f.StringSlice("add", nil, "let these `users` charge to it")
	remove := f.StringSlice("remove", nil, "take these `users` off its list; their jobs so far keep the project")
	everyone := f.Bool("everyone", false, "let every user charge to it; --everyone=false ends that")
	return action(cmd, func(ctx context.Context, s *session) error {
		request := &pb.SetProjectRequest{Name: s.args[0], AddUsers: *add, RemoveUsers: *remove}
		override(&request.Everyone, everyone, f.Changed("everyone"))
		response, err := s.SetProject(ctx, request)
		if err != nil {
			return err
		}
		return s.report(response, "project %s is set", request.GetName())
	})
}

func deleteProjectCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete PROJECT", Short: "Let no new job be charged to a project; its usage is kept", Args: cobra.ExactArgs(1)}
	return action(cmd, func(ctx context.Context, s *session) error {
		response, err := s.SetProject(ctx, &pb.SetProjectRequest{Name: s.args[0], Delete: true})
		if err != nil {
			return err
		}
		return s.report(response, "project %s is deleted", s.args[0])
	})
}

func defaultProjectCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "default USER (PROJECT | --none)",
		Short:   "Name the project of a user's jobs that name none",
		Example: "  splay projects default ada llm",
		Args:    cobra.RangeArgs(1, 2),
	}
	none := cmd.Flags().Bool("none", false, "leave the user with no default")
	return action(cmd, func(ctx context.Context, s *session) error {
		request := &pb.SetDefaultProjectRequest{User: s.args[0], Project: append(s.args, "")[1]}
		if *none == (request.GetProject() != "") {
			return wrong("name one project, or give --none")
		}
		response, err := s.SetDefaultProject(ctx, request)
		if err != nil {
			return err
		}
		return s.report(response, "new jobs of %s are charged to %s unless they name one", request.GetUser(), cmp.Or(request.GetProject(), "no project"))
	})
}
