package remote

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"
	"google.golang.org/protobuf/proto"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/wait"
)

// reading is a session of a command that only reads.
type reading struct {
	*session
	consistency pb.Consistency
}

// view makes cmd fetch a message and print it, once or as it changes.
func view[M proto.Message](cmd *cobra.Command, fetch func(context.Context, reading) (M, error), text func(io.Writer, M)) *cobra.Command {
	var watch bool
	cmd.Flags().BoolVarP(&watch, "watch", "w", false, "keep showing it as it changes")
	var zero M
	chosen := func() (pb.Consistency, error) { return pb.Consistency_CONSISTENCY_UNSPECIFIED, nil }
	if _, dated := any(zero).(interface{ GetFreshness() *pb.Freshness }); dated {
		chosen = consistencyFlags(cmd)
	}
	return action(cmd, func(ctx context.Context, s *session) error {
		consistency, err := chosen()
		if err != nil {
			return err
		}
		r := reading{s, consistency}
		draw := func(out, notes io.Writer) error {
			message, err := fetch(ctx, r)
			if err != nil {
				return err
			}
			annotate(notes, message)
			if s.json {
				return printJSON(out, message)
			}
			var page bytes.Buffer
			text(&page, message)
			_, err = out.Write(page.Bytes())
			return err
		}
		if !watch {
			return draw(cmd.OutOrStdout(), cmd.ErrOrStderr())
		}
		return s.watch(ctx, draw)
	})
}

// consistencyFlags adds --stale and --strict, and returns what reads them.
func consistencyFlags(cmd *cobra.Command) func() (pb.Consistency, error) {
	stale := cmd.Flags().Bool("stale", false, "accept whatever one controller has, at once")
	strict := cmd.Flags().Bool("strict", false, "fail rather than show a stale answer")
	return func() (pb.Consistency, error) {
		switch {
		case *stale && *strict:
			return 0, wrong("--stale and --strict contradict each other")
		case *stale:
			return pb.Consistency_CONSISTENCY_STALE, nil
		case *strict:
			return pb.Consistency_CONSISTENCY_STRICT, nil
		}
		return pb.Consistency_CONSISTENCY_UNSPECIFIED, nil
	}
}

// watch draws every second until it is interrupted, and outlasts an outage.
func (s *session) watch(ctx context.Context, draw func(out, notes io.Writer) error) error {
	var last string
	for {
		var out, notes bytes.Buffer
		err := draw(&out, &notes)
		switch {
		case ctx.Err() != nil:
			return nil //nolint:nilerr // an interrupt is how a watch ends
		case client.Temporary(err):
			fmt.Fprintln(&notes, "splay:", Plain(err.Error()))
		case err != nil:
			return err
		}
		if shown := notes.String() + out.String(); shown != last {
			if s.terminal() && !s.json {
				fmt.Fprint(s.cmd.OutOrStdout(), "\x1b[H\x1b[2J")
			} else if last != "" {
				fmt.Fprintln(s.cmd.OutOrStdout())
			}
			last = shown
			fmt.Fprint(s.cmd.ErrOrStderr(), notes.String())
			fmt.Fprint(s.cmd.OutOrStdout(), out.String())
		}
		if !wait.For(ctx, time.Second) {
			return nil
		}
	}
}

// annotate says what a message leaves out or cannot vouch for.
func annotate(notes io.Writer, message proto.Message) {
	if f := pb.FreshnessOf(message); f.GetStale() {
		fmt.Fprintf(notes, "stale (%s, from controller %d): %s\n", age(f.AgeS), f.GetController(), Plain(f.GetReason()))
	}
	if record, ok := message.(interface{ GetGaps() []*pb.RecordGap }); ok {
		for _, gap := range record.GetGaps() {
			fmt.Fprintln(notes, gapText(gap))
		}
	}
	if page, ok := message.(paged); ok && page.GetNextPageToken() != "" {
		fmt.Fprintln(notes, "there are more; --limit 0 shows all")
	}
}

type paged interface {
	proto.Message
	GetNextPageToken() string
}

// limitFlag adds --limit.
func limitFlag(cmd *cobra.Command, rows uint32) *uint32 {
	return cmd.Flags().Uint32("limit", rows, "show at most this many; 0 for all")
}

// pages joins the pages of a list, up to limit rows if that is not 0. The result
// is stale if any page was.
func pages[M paged](limit uint32, fetch func(size uint32, token string) (M, error)) (M, error) {
	const largest = 1000
	var all M
	for rows := uint32(0); ; rows += largest {
		size := uint32(largest)
		if limit > 0 {
			size = min(size, limit-rows)
		}
		page, err := fetch(size, all.GetNextPageToken())
		if err != nil {
			return all, err
		}
		if rows == 0 {
			all = page
		} else {
			joined := all.ProtoReflect()
			joined.Clear(joined.Descriptor().Fields().ByName("next_page_token"))
			proto.Merge(all, page)
		}
		if all.GetNextPageToken() == "" || rows+size == limit {
			return all, nil
		}
	}
}

// report prints the outcome of a change.
func (s *session) report(message proto.Message, format string, args ...any) error {
	if s.json {
		return printJSON(s.cmd.OutOrStdout(), message)
	}
	_, err := fmt.Fprintln(s.cmd.OutOrStdout(), Plain(fmt.Sprintf(format, args...)))
	return err
}

// note tells the user something that is not the command's result.
func (s *session) note(format string, args ...any) {
	fmt.Fprintln(s.cmd.ErrOrStderr(), Plain(fmt.Sprintf(format, args...)))
}

func (s *session) terminal() bool { return isTerminal(s.cmd.OutOrStdout()) }

func isTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

func printJSON(out io.Writer, message proto.Message) error {
	data, err := pb.JSON.Marshal(message)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(out)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(json.RawMessage(data))
}
