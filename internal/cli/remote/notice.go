package remote

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/base/units"
)

var onLimits = map[string]pb.OnLimit{"": pb.OnLimit_ON_LIMIT_UNSPECIFIED, "fail": pb.OnLimit_ON_LIMIT_FAIL, "requeue": pb.OnLimit_ON_LIMIT_REQUEUE}

// notice fills in how the job is warned of its stops, and what becomes of it at its time limit.
func (j *jobFile) notice(spec *pb.JobSpec) error {
	onLimit, known := onLimits[j.OnLimit]
	if !known {
		return fmt.Errorf("on_limit: %.32q is neither fail nor requeue", j.OnLimit)
	}
	spec.OnLimit = onLimit
	if j.Signal == "" {
		return nil
	}
	// Slurm's B: asks that the batch script be signalled. Here the command always is.
	name, span, timed := strings.Cut(strings.TrimPrefix(j.Signal, "B:"), "@")
	signal, err := site.ParseSignal(name)
	if err != nil {
		return fmt.Errorf("signal: %w", err)
	}
	spec.Signal = signal.String()
	if !timed {
		return nil
	}
	if _, err := strconv.ParseUint(span, 10, 64); err == nil { // seconds, as in Slurm
		span += "s"
	}
	notice, err := units.ParseSpan(span)
	if err != nil {
		return fmt.Errorf("signal: %w", err)
	}
	spec.NoticeS = max(notice.Seconds(), 0.001) // the API takes 0 for the default
	return nil
}

func signalCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "signal JOB... SIGNAL",
		Short: "Send a signal to running jobs",
		Long: `Send a signal, such as USR1, to each rank of running jobs, or to rank 0 of an MPI job.
It goes to the highest processes that have a handler for it, or else to the command.`,
		Example: `  splay signal 41 USR1`,
		Args:    cobra.MinimumNArgs(2),
	}
	return action(cmd, func(ctx context.Context, s *session) error {
		last := len(s.args) - 1
		signal, err := site.ParseSignal(s.args[last])
		if err != nil {
			return InputError{fmt.Errorf("signal: %w", err)}
		}
		return s.eachJob(ctx, s.args[:last], func(id uint64) error {
			response, err := s.SignalJob(ctx, &pb.SignalJobRequest{Id: id, Signal: signal.String()})
			if err != nil {
				return err
			}
			return s.report(response, "sent %v to job %d", signal, id)
		})
	})
}

func requeueCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "requeue JOB...",
		Short: "Stop running jobs and queue them again",
		Long:  `Stop running jobs, with their notice and grace period, and queue them again. That uses none of their retries.`,
		Args:  cobra.MinimumNArgs(1),
	}
	return action(cmd, func(ctx context.Context, s *session) error {
		return s.eachJob(ctx, s.args, func(id uint64) error {
			own := os.Getenv("SPLAY_JOB") == strconv.FormatUint(id, 10)
			response, err := s.RequeueJob(ctx, &pb.RequeueJobRequest{Id: id, Own: own})
			if err != nil {
				return err
			}
			return s.report(response, "job %d is stopping, and will be queued again", id)
		})
	})
}

// eachJob acts on the jobs that some arguments name, unless one of those is no id. It says so if that leaves out the rest of an array.
func (s *session) eachJob(ctx context.Context, args []string, act func(id uint64) error) error {
	var ids []idRange
	for _, arg := range args {
		id, err := parseID[uint64]("job", arg)
		if err != nil {
			return err
		}
		ids = append(ids, idRange{id, id})
	}
	for _, i := range possibleArrays(args, ids) {
		s.noteArray(ctx, ids[i].first)
	}
	return tryEach(ctx, ids, func(job idRange) error { return act(job.first) })
}
