package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/wiring"
	"splay/internal/base/wiringfile"
	"splay/internal/daemon/translate"
)

func wiringCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "wiring [LIMIT]", Short: "Show or change the tree of named limits: feeds, rows and racks", Args: cobra.MaximumNArgs(1),
		Example: "  splay wiring --levels 2\n  splay wiring row-3\n  splay wiring apply wiring.yaml --dry-run\n  splay cap set 90kW --limit rack-17",
	}
	levels := cmd.Flags().Uint32("levels", 0, "show only this `number` of levels")
	binding := cmd.Flags().Bool("binding", false, "show only the limits that are holding jobs back")
	limit := limitFlag(cmd, 1000)
	view(cmd, func(ctx context.Context, r reading) (*pb.GetWiringResponse, error) {
		return pages(*limit, func(size uint32, token string) (*pb.GetWiringResponse, error) {
			return r.GetWiring(ctx, &pb.GetWiringRequest{
				Consistency: r.consistency, PageSize: size, PageToken: token, Under: append(r.args, "")[0], Levels: *levels, Binding: *binding,
			})
		})
	}, showWiring)
	cmd.AddCommand(wiringApplyCommand())
	return cmd
}

func showWiring(out io.Writer, w *pb.GetWiringResponse) {
	if w.GetHardW() > 0 {
		fmt.Fprintf(out, "The site's hard limit is %s%s.\n", watts(w.GetHardW()), when(w.GetHardSurge() != nil, ", rated %v", translate.Surge(w.GetHardSurge())))
	}
	if w.GetTotal() == 0 {
		fmt.Fprintln(out, "The site has no named limits; `splay wiring apply FILE` gives it some.")
		return
	}
	t := newTable(out, "LIMIT", "FEEDER", "NODES", "FLOORS", "GRANTED", "DRAW", "CAP", "HARD LIMIT", "SURGE RATING", "NOTE")
	for _, l := range w.GetLimits() {
		notes := when(l.GetBinding(), "; binding") +
			when(l.GetSettling(), "; not yet in force%s", when(l.GetCapInForceW() > l.GetCapW(), ", %s is", watts(l.GetCapInForceW()))) +
			when(l.GetStrayNodes() > 0, "; %d on another feeder, at their peaks", l.GetStrayNodes())
		t.row(strings.Repeat("  ", max(int(l.GetDepth())-int(w.GetLimits()[0].GetDepth()), 0))+l.GetName(), when(l.Feeder != nil, "%d", l.GetFeeder()),
			l.GetNodes(), watts(l.GetFloorsW()), when(l.AgeS != nil, "%s", watts(l.GetGrantedW())), when(l.AgeS != nil, "%s", watts(l.GetDrawW())),
			watts(l.GetCapW()), watts(l.GetHardW()), translate.Surge(l.GetSurge()), strings.TrimPrefix(notes, "; "))
	}
	t.Flush()
	if n := w.GetUnnamedNodes(); n > 0 {
		fmt.Fprintf(out, "The file does not list %d of the enrolled nodes. Each counts only beneath its feeder.\n", n)
	}
}

// bindingLimits names the limits that are holding jobs back, or returns "" if the site has no wiring.
func bindingLimits(site *pb.GetSiteResponse) string {
	return when(site.GetLimits() > 0, "%d named limits", site.GetLimits()) +
		when(site.GetBindingLimits() > 0, "; binding: %s", some(&pb.Names{Count: site.GetBindingLimits(), First: site.GetBinding()}))
}

func some(names *pb.Names) string {
	more := int(names.GetCount()) - len(names.GetFirst())
	return strings.Join(names.GetFirst(), ", ") + when(more > 0, " and %d more", more)
}

func wiringApplyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "apply FILE",
		Short: "Replace the wiring with a file's, and wait until the grants fit it",
		Long: `Replace the wiring with a file's, or with standard input's if FILE is -, and wait until the grants fit it.

  hard: 66MW                # the most that the site's cap may be set to
  limits:
    - name: row-1
      feeder: 0             # as in its agents' configuration
      hard: 1.2MW
      surge: 1.25x10s
      limits:
        - name: rack-1
          hard: 120kW
          nodes: gpu[001-004]`,
		Args: cobra.ExactArgs(1),
	}
	dryRun := cmd.Flags().Bool("dry-run", false, "check the file and say what it would change, but change nothing")
	reason := cmd.Flags().String("reason", "", "why, for the record")
	return action(cmd, func(ctx context.Context, s *session) error {
		file, err := readWiring(s.args[0], cmd.InOrStdin())
		if err != nil {
			return InputError{err}
		}
		response, err := s.SetWiring(ctx, &pb.SetWiringRequest{File: file, DryRun: *dryRun, Reason: *reason})
		switch {
		case client.Unknown(err) && !*dryRun:
			return fmt.Errorf("%w; `splay cap history` shows whether it was stored", err)
		case err != nil:
			return fmt.Errorf("%s: %w", s.args[0], err)
		}
		if response.GetRepeated() {
			s.note("an earlier try had stored this file, so what it changed is not shown")
		} else if !s.json {
			showChanges(cmd.OutOrStdout(), response)
		}
		switch count := response.GetLimits(); {
		case *dryRun:
			return s.report(response, "wiring: %d limits would fit; nothing was changed", count)
		case response.GetInForce():
			return s.report(response, "wiring: %d limits, in force", count)
		default:
			return errors.Join(s.report(response, "wiring: %d limits ordered", count),
				&client.Error{Unknown: true, Message: "the wiring is stored and stands, but the grants are not yet known to fit it; see `splay wiring --watch`"})
		}
	})
}

// readWiring returns a file's text in UTF-8, once it has found no fault in it.
func readWiring(path string, stdin io.Reader) (string, error) {
	data, name, err := readInput(path, stdin, wiring.MaxFileBytes)
	if err != nil {
		return "", err
	}
	if data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data); err == nil && !utf8.Valid(data) {
		err = errors.New("it is neither UTF-8 nor UTF-16; save it as UTF-8")
	}
	if err == nil {
		_, err = wiringfile.Read(data)
	}
	if err != nil {
		return "", fmt.Errorf("%s: %w", name, err)
	}
	return string(data), nil
}

func showChanges(out io.Writer, r *pb.SetWiringResponse) {
	t := newTable(out)
	t.field("Limits added", some(r.GetAdded()))
	t.field("Limits removed", some(r.GetRemoved()))
	t.field("Limits changed", some(r.GetChanged()))
	t.field("Nodes moved", some(r.GetMoved()))
	t.field("Listed, but not enrolled", some(r.GetUnknown()))
	t.field("Enrolled, but not listed", some(r.GetUnnamed())+when(r.GetUnnamed() != nil, "; each counts only beneath its feeder"))
	t.field("On another feeder", some(r.GetStrays())+when(r.GetStrays() != nil, "; each counts at its peak until it is enrolled on the file's"))
	t.Flush()
}
