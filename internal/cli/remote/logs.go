package remote

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/wait"
)

const poll = 250 * time.Millisecond

func logsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "logs JOB", Short: "Print a job's output", Args: cobra.ExactArgs(1)}
	follow := cmd.Flags().BoolP("follow", "f", false, "keep printing until the job ends, through its retries")
	rank := cmd.Flags().Uint32("rank", 0, "which of the job's nodes, from 0")
	all := cmd.Flags().Bool("all", false, "every rank, each line after its rank's number")
	attempt := cmd.Flags().Uint32("attempt", 0, "which attempt, from 1 (default the latest)")
	node := cmd.Flags().Uint32("node", 0, "`id` of the node to read, for an attempt so old that its nodes are not on record")
	raw := cmd.Flags().Bool("raw", false, "let control characters reach the terminal")
	for _, other := range []string{"rank", "node"} {
		cmd.MarkFlagsMutuallyExclusive("all", other)
	}
	return action(cmd, func(ctx context.Context, s *session) error {
		id, err := parseID[uint64]("job", s.args[0])
		if err != nil {
			return err
		}
		out := cmd.OutOrStdout()
		if s.terminal() && !*raw {
			shown := transform.NewWriter(out, runes.Map(visibleInLog))
			defer shown.Close()
			out = shown
		}
		if *all && s.json {
			return wrong("--all prints only text; for JSON, ask for each --rank")
		}
		s.noteArray(ctx, id)
		switch {
		case *all && *attempt != 0:
			_, err := s.readAttempt(ctx, id, *attempt, *follow, out)
			return err
		case *all:
			return s.readAllRanks(ctx, id, *follow, out)
		}
		request := &pb.ReadLogsRequest{Id: id, Rank: *rank, Attempt: *attempt, Node: *node}
		return s.readLogs(ctx, request, *follow, func(piece *pb.ReadLogsResponse) error {
			if s.json {
				return printJSON(out, piece)
			}
			_, err := out.Write(piece.GetData())
			return err
		})
	})
}

func visibleInLog(r rune) rune {
	if r == '\n' || r == '\t' || r == '\r' {
		return r
	}
	return visible(r)
}

// logReader reads the pieces of a job's output.
type logReader struct {
	*session
	follow bool
	pinned bool // to one attempt
	// pause is the time between a follower's calls, if that is to be longer than poll.
	pause time.Duration
}

// read returns the next piece. A follower outlasts any outage of the controllers, and one of the node
// while the attempt lasts. After that, output that cannot be read ends where it is.
func (r logReader) read(ctx context.Context, request *pb.ReadLogsRequest) (*pb.ReadLogsResponse, error) {
	for controllersWork := false; ; {
		piece, err := r.ReadLogs(ctx, request)
		gone := client.Code(err) == connect.CodeNotFound
		if !r.follow || !gone && !client.Temporary(err) || ctx.Err() != nil {
			return piece, err
		}
		now, _ := r.GetJob(ctx, &pb.GetJobRequest{Id: request.GetId(), Consistency: pb.Consistency_CONSISTENCY_STRICT}) // without it, err stands
		job := now.GetJob()
		attempt := cmp.Or(request.GetAttempt(), job.GetAttempt())
		retried := job.GetAttempt() > attempt || job.GetState() == pb.JobState_JOB_STATE_QUEUED && job.GetAttempt() == attempt
		switch lost := gone || controllersWork; {
		case lost && retried && !r.pinned:
			r.note("splay: the rest of attempt %d is left out: %v", attempt, err)
			return &pb.ReadLogsResponse{Attempt: attempt, End: true, Retried: true}, nil
		case lost && (retried || job.GetState().Ended()), gone && (r.pinned || job == nil):
			return nil, err
		case !gone || !controllersWork:
			r.note("splay: %v; still trying", err)
		}
		if controllersWork = job != nil; !wait.For(ctx, poll) {
			return nil, ctx.Err()
		}
	}
}

func (s *session) readLogs(ctx context.Context, request *pb.ReadLogsRequest, follow bool, show func(*pb.ReadLogsResponse) error) error {
	return logReader{session: s, follow: follow, pinned: request.GetAttempt() != 0}.readLogs(ctx, request, show)
}

// readLogs shows each piece of one rank's output.
func (r logReader) readLogs(ctx context.Context, request *pb.ReadLogsRequest, show func(*pb.ReadLogsResponse) error) error {
	s, follow, pinned := r.session, r.follow, r.pinned
	stale, begun := false, false
	var until uint64 // without follow, the output that there was at first
	for {
		piece, err := r.read(ctx, request)
		if err != nil {
			return err
		}
		if !stale {
			annotate(s.cmd.ErrOrStderr(), piece)
		}
		stale = piece.GetFreshness().GetStale()
		if pinned && piece.GetAttempt() != request.GetAttempt() {
			return fmt.Errorf("job %d has no attempt %d, since a restore passed over it", request.GetId(), request.GetAttempt())
		}
		if begun && piece.GetAttempt() != request.GetAttempt() {
			s.note("splay: a restore has passed over the rest of attempt %d; attempt %d follows", request.GetAttempt(), piece.GetAttempt())
		}
		begun = begun || piece.GetNode() != 0
		request = &pb.ReadLogsRequest{
			Id: request.GetId(), Rank: request.GetRank(), Attempt: piece.GetAttempt(), Node: piece.GetNode(), Offset: piece.GetNextOffset(),
		}
		if len(piece.GetData()) > 0 {
			until = cmp.Or(until, piece.GetWritten())
			if err := show(piece); err != nil || !follow && until != 0 && piece.GetNextOffset() >= until {
				return err
			}
			continue
		}
		unbegun := piece.GetNode() == 0 && !piece.GetRetried() && (piece.GetEnd() || !follow)
		switch {
		case unbegun && pinned:
			return fmt.Errorf("job %d has no attempt %d", request.GetId(), piece.GetAttempt())
		case unbegun && !begun:
			s.note("job %d has not started", request.GetId())
			return nil
		case piece.GetEnd() && piece.GetRetried() && follow && !pinned:
			request.Attempt, request.Node, request.Offset = request.GetAttempt()+1, 0, 0
			s.note("splay: attempt %d follows", request.GetAttempt())
		case piece.GetEnd() || !follow:
			return nil
		case !wait.For(ctx, max(poll, r.pause)):
			return ctx.Err()
		}
	}
}
