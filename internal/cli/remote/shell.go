package remote

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/site"
	"splay/internal/base/wait"
)

// shellFlagNames are those of submit's flags that make sense for a person at a keyboard.
var shellFlagNames = []string{
	"gpus", "nodes", "model", "cpus", "mem", "nodelist", "exclude", "within", "name", "time", "priority", "project", "env", "secret", "image", "mount", "dir", "label",
}

// startLookEvery is how often a shell's job is asked after while it waits.
const startLookEvery = 250 * time.Millisecond

func shellCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "shell [-- COMMAND...]",
		Short: "Start an interactive job, and open a shell in it",
		Long: `Start an interactive job, with one accelerator unless --gpus says otherwise, and open a shell on its first node.
The job ends when that shell exits, or when it has long been idle. If the connection is lost, go back in with splay exec.`,
		Example: "  splay shell --gpus 1 --time 4h\n  splay shell --image registry.example.com/team/torch:2.4 -- tmux",
		Args: func(cmd *cobra.Command, args []string) error {
			if before, _ := splitAtDash(cmd, args); len(before) > 0 {
				return errors.New("put the command after --; to enter a job that is running, use splay exec")
			}
			return nil
		},
	}
	var o submitFlags
	all := pflag.NewFlagSet("", pflag.ContinueOnError)
	o.define(all)
	for _, name := range shellFlagNames {
		cmd.Flags().AddFlag(all.Lookup(name))
	}
	idle := cmd.Flags().Duration("idle", time.Hour, "end the job after this `span` with no typing, output or work; 0 for never")
	tty := ttyFlag(cmd)
	return action(cmd, func(ctx context.Context, s *session) error {
		request, err := o.shellRequest(s)
		if err != nil {
			return InputError{err}
		}
		request.Spec.IdleS = idle.Seconds()
		submitted, err := s.Submit(ctx, request)
		if err != nil {
			return err
		}
		return s.runShell(ctx, client.SessionRequest{Job: submitted.GetId(), Command: s.args, Terminal: tty(), EndsTask: true})
	})
}

// shellRequest returns a job that only waits. It is an MPI job, so that it ends with its first node's task.
func (o *submitFlags) shellRequest(s *session) (*pb.SubmitRequest, error) {
	job, err := o.read(s.cmd, s.args)
	if err != nil {
		return nil, err
	}
	job.Command = site.WaitingCommand()
	job.MPI = true
	override(&job.GPUs, new(uint32(1)), job.GPUs == nil)
	override(&job.Name, "shell", job.Name == "")
	return job.request()
}

func (s *session) runShell(ctx context.Context, request client.SessionRequest) error {
	opened, err := s.awaitShell(ctx, request)
	if err != nil {
		if _, cancelErr := s.CancelJob(context.WithoutCancel(ctx), &pb.CancelJobRequest{Id: request.Job}); cancelErr != nil && !errors.Is(err, ErrJobFailed) {
			return fmt.Errorf("%w; job %d may still be there: %w", err, request.Job, cancelErr)
		}
		return err
	}
	err = s.attach(ctx, opened, request.Terminal)
	if _, exited := errors.AsType[ExitError](err); err == nil || exited {
		return err
	}
	return fmt.Errorf("%w; if job %d still runs, go back in with `splay exec %[2]d`, or end it with `splay cancel %[2]d`", err, request.Job)
}

// awaitShell opens a session once its job runs, and says meanwhile why the job waits. It outlasts any outage.
func (s *session) awaitShell(ctx context.Context, request client.SessionRequest) (*client.Session, error) {
	// A job that starts at once needs no word, and a reason may count down the seconds.
	const firstWordAt, looksPerWord = 4, 40
	var said string
	for look := 0; ctx.Err() == nil; look++ {
		answer, err := s.GetJob(ctx, &pb.GetJobRequest{Id: request.Job, Consistency: pb.Consistency_CONSISTENCY_STRICT})
		job := answer.GetJob()
		if job.GetState().Ended() {
			return nil, fmt.Errorf("job %d %w: %s (%s); see `splay logs %[1]d`", request.Job, ErrJobFailed, word(job.GetState()), job.GetReason())
		}
		if job.GetState() == pb.JobState_JOB_STATE_RUNNING {
			var opened *client.Session
			opened, err = s.OpenSession(ctx, request)
			if err == nil {
				s.note("job %d runs on %s", request.Job, answer.GetPlacement()[0].GetNodeName())
				return opened, nil
			}
		}
		stoppedMeanwhile := client.Code(err) == connect.CodeFailedPrecondition
		if err != nil && !client.Temporary(err) && !stoppedMeanwhile {
			return nil, err
		}
		if reason := job.GetReason(); reason != said && reason != "" && look%looksPerWord == firstWordAt {
			s.note("job %d waits: %s", request.Job, reason)
			said = reason
		}
		wait.For(ctx, startLookEvery)
	}
	return nil, ctx.Err()
}
