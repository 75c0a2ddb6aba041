package remote

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
)

func projectsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "projects", Aliases: []string{"project"}, Short: "Show or set the projects that jobs are charged to, and their guarantees"}
	view(cmd, func(ctx context.Context, r reading) (*pb.ListProjectsResponse, error) {
		return pages(0, func(size uint32, token string) (*pb.ListProjectsResponse, error) {
			return r.ListProjects(ctx, &pb.ListProjectsRequest{Consistency: r.consistency, PageSize: size, PageToken: token})
		})
	}, func(out io.Writer, list *pb.ListProjectsResponse) {
		t := newTable(out, "PROJECT", "USERS", "DEFAULT FOR", "GUARANTEED", "HELD", "BORROWED", "WAITING", "MAY BORROW", "WEIGHT")
		for _, p := range list.GetProjects() {
			g := p.GetGuarantee()
			t.row(p.GetName(), cmp.Or(when(p.GetEveryone(), "(everyone)"), strings.Join(p.GetUsers(), ",")), strings.Join(p.GetDefaultFor(), ","),
				when(g != nil, "%d", g.GetGpus()), p.GetHeldGpus(), p.GetBorrowedGpus(), p.GetWaitingGpus(),
				cmp.Or(when(g != nil && g.BorrowGpus != nil, "%d", g.GetBorrowGpus()), "any"), when(g != nil, "%d", g.GetWeight()))
		}
		t.Flush()
		if list.GetGuaranteedGpus() > 0 {
			fmt.Fprintf(out, "\n%d of the site's %d accelerators are guaranteed.\n", list.GetGuaranteedGpus(), list.GetGpus())
		}
	})
	cmd.AddCommand(setProjectCommand(), defaultProjectCommand(), deleteProjectCommand(), privacyCommand())
	return cmd
}

func setProjectCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set PROJECT",
		Short: "Create a project, or change its guarantee or who may charge to it",
		Example: `  splay projects set llm --add ada,bob
  splay projects set llm --remove bob
  splay projects set llm --gpus 4096 --borrow 2048 --weight 3
  splay projects set teaching --everyone`,
		Args: cobra.ExactArgs(1),
	}
	f := cmd.Flags()
	add := f.StringSlice("add", nil, "let these `users` charge to it")
	remove := f.StringSlice("remove", nil, "take these `users` off its list; their jobs so far keep the project")
	everyone := f.Bool("everyone", false, "let every user charge to it; --everyone=false ends that")
	gpus := f.String("gpus", "", "guarantee it this `number` of accelerators, or none")
	borrow := f.String("borrow", "", "the `number` more that its preemptible jobs may borrow, or any (the default)")
	weight := f.Uint32("weight", 1, "its part of what there is to borrow, beside the other projects' weights")
	return action(cmd, func(ctx context.Context, s *session) error {
		request := &pb.SetProjectRequest{Name: s.args[0], AddUsers: *add, RemoveUsers: *remove, RemoveGuarantee: *gpus == "none", BorrowAny: *borrow == "any"}
		override(&request.Weight, weight, f.Changed("weight"))
		var err error
		if f.Changed("gpus") && !request.GetRemoveGuarantee() {
			request.Gpus, err = parseCount("--gpus", *gpus, "none")
		}
		if err == nil && f.Changed("borrow") && !request.GetBorrowAny() {
			request.BorrowGpus, err = parseCount("--borrow", *borrow, "any")
		}
		if err != nil {
			return err
		}
		override(&request.Everyone, everyone, f.Changed("everyone"))
		response, err := s.SetProject(ctx, request)
		if err != nil {
			return err
		}
		return s.report(response, "project %s is set", request.GetName())
	})
}

// parseCount reads the value of a flag that takes a number or one word, and has not been given the word.
func parseCount(flag, text, word string) (*uint32, error) {
	count, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return nil, wrong("%s: %q is neither a number of accelerators nor %s", flag, text, word)
	}
	return new(uint32(count)), nil
}

func privacyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:       "privacy [on | off]",
		Short:     "Show or set whether users see only their own projects' jobs and usage",
		ValidArgs: []string{"on", "off"},
		Args:      cobra.MatchAll(cobra.MaximumNArgs(1), cobra.OnlyValidArgs),
	}
	sights := map[bool]string{true: "on: users see only their own projects' jobs and usage", false: "off: users see all jobs and usage"}
	return action(cmd, func(ctx context.Context, s *session) error {
		if len(s.args) == 0 {
			list, err := s.ListProjects(ctx, &pb.ListProjectsRequest{Consistency: pb.Consistency_CONSISTENCY_STRICT, PageSize: 1})
			if err != nil {
				return err
			}
			return s.report(&pb.SetPrivacyRequest{Private: list.GetPrivate()}, "privacy is %s", sights[list.GetPrivate()])
		}
		private := s.args[0] == "on"
		response, err := s.SetPrivacy(ctx, &pb.SetPrivacyRequest{Private: private})
		if err != nil {
			return err
		}
		return s.report(response, "privacy is %s", sights[private])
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
