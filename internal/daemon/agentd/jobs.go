package agentd

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/session"
	"splay/internal/base/site"
	"splay/internal/daemon/hook"
	"splay/internal/daemon/nodelog"
	"splay/internal/daemon/runner"
	"splay/internal/daemon/vouchd"
	"splay/internal/power/wire"
)

// commands is the part of a node that runs users' commands: the runner, the hook's socket and the log server.
type commands struct {
	*runner.Runner
	hook *net.UnixListener
	pace session.Pace
	rest *cardRest // nil for simulated accelerators, which play a load whatever their task does
}

var barriers = map[pb.Barrier]runner.Barrier{
	pb.Barrier_BARRIER_CLOSED: runner.Closed, pb.Barrier_BARRIER_OPENING: runner.Opening, pb.Barrier_BARRIER_OPEN: runner.Opened,
}

// openCommands finds the tasks that an earlier agent left running, and serves their logs on logs until ctx ends.
func (m *machine) openCommands(ctx context.Context, config runner.Config, api *client.Client, logs net.Listener) (*commands, error) {
	err := m.certificate.offer(m.record.Credential)
	if err != nil {
		return nil, err
	}
	config.Secret = string(m.record.taskSecret())
	config.Accelerators = m.record.Hardware.Accelerators
	self := m.record.credential().Node
	ask := func(ctx context.Context, q *pb.GetTaskRequest) (runner.Spec, error) {
		q.KnowsImages = true
		task, err := api.GetTask(ctx, q)
		spec := task.GetSpec()
		if err == nil && m.work != nil && len(spec.GetCommand()) == 0 { // it was given to the runner while nobody could tell
			return runner.Spec{}, fmt.Errorf("%w: it is for the simulated accelerators to play", runner.ErrHeld)
		}
		return runner.Spec{
			User: task.GetUser(), Command: spec.GetCommand(), Env: spec.GetEnv(), Dir: spec.GetDir(), LogFile: spec.GetLog(),
			Image: spec.GetImage(), ImageDigest: task.GetImageDigest(), Mounts: spec.GetMounts(), Login: task.GetRegistryLogin(),
			SecretNames: spec.GetSecrets(), Secrets: task.GetSecrets(),
			Hosts: hostsOf(task), MPI: spec.GetMpi(), Idle: pb.Duration(spec.GetIdleS()),
			MasterAddr: task.GetMasterAddr(), MasterPort: uint16(task.GetMasterPort()),
			Limits: runner.Limits{MilliCPUs: int64(math.Round(1000 * spec.GetCpus())), MemoryBytes: int64(spec.GetMemoryBytes())},
			Array:  site.JobID(task.GetArray()), Index: task.GetArrayIndex(),
			Grace: pb.Duration(spec.GetGraceS()), Timeout: pb.Duration(spec.GetRequeueAfterS()) / 2, Abandoned: task.GetAbandoned(),
			Panel:     panelOf(self, q, task.GetPanel()),
			Notice:    noticeOf(spec),
			StopAfter: pb.Duration(task.GetStopAfterS()), Counted: pb.Duration(task.GetCountedS()), StartedBefore: task.GetStartedBefore(),
			Barrier: barriers[task.GetBarrier()], Window: pb.Duration(task.GetStartWindowS()), Format2: task.GetBarrier() == pb.Barrier_BARRIER_UNSPECIFIED,
		}, m.excuse(err)
	}
	config.Fetch = func(ctx context.Context, job site.JobID, attempt uint32, claim uint64) (runner.Spec, error) {
		return ask(ctx, &pb.GetTaskRequest{Job: uint64(job), Attempt: attempt, Claim: claim, Running: claim == 0, Unready: claim != 0})
	}
	config.Ready = func(ctx context.Context, job site.JobID, attempt uint32, claim uint64) (runner.Spec, error) {
		return ask(ctx, &pb.GetTaskRequest{Job: uint64(job), Attempt: attempt, Claim: claim})
	}
	config.Images.Ask = func(ctx context.Context, job site.JobID, attempt uint32, step runner.PullStep) (runner.Spec, error) {
		pull := &pb.PullStep{WantsTurn: step.WantsTurn, AtOnce: config.Images.PullsAtOnce, Digest: step.Digest, Fault: string(step.Fault), Done: step.Done}
		task, err := api.GetTask(ctx, &pb.GetTaskRequest{Job: uint64(job), Attempt: attempt, Pull: pull})
		return runner.Spec{ImageDigest: task.GetImageDigest(), PullTurn: task.GetPullTurn()}, m.excuse(err)
	}
	config.AwaitRelease = func(ctx context.Context, job site.JobID, attempt uint32, within time.Duration) (bool, error) {
		answer, err := api.AwaitRelease(ctx, &pb.AwaitReleaseRequest{Job: uint64(job), Attempt: attempt, TimeoutS: within.Seconds()})
		return answer.GetReleased(), err
	}
	config.Overran = func(ctx context.Context, job site.JobID, attempt uint32) error {
		_, err := api.GetTask(ctx, &pb.GetTaskRequest{Job: uint64(job), Attempt: attempt, Running: true, Overran: true})
		return err
	}
	config.ConfirmPanel = func(ctx context.Context, job site.JobID, attempt uint32, serial uint64) error {
		_, err := api.GetTask(ctx, &pb.GetTaskRequest{Job: uint64(job), Attempt: attempt, Running: true, StoredPanel: serial})
		return err
	}
	config.Report = func(ctx context.Context, job site.JobID, attempt uint32, ran time.Duration) (runner.Spec, error) {
		return ask(ctx, &pb.GetTaskRequest{Job: uint64(job), Attempt: attempt, Running: true, RanS: ran.Seconds()})
	}
	config.Ending = func(ctx context.Context, status wire.TaskStatus) error {
		ending := &pb.TaskEnding{Fate: pb.TaskFate(status.State), ExitCode: status.ExitCode, AgoS: status.Ago.Seconds(), RanS: max(status.Lasted, status.Ran).Seconds()}
		ending.OutOfMemory = status.OutOfMemory
		_, err := api.GetTask(ctx, &pb.GetTaskRequest{Job: uint64(status.Job), Attempt: status.Attempt, Running: true, Ending: ending})
		return err
	}
	config.Held = func(ctx context.Context, job site.JobID, attempt uint32, held time.Duration) error {
		_, err := api.GetTask(ctx, &pb.GetTaskRequest{Job: uint64(job), Attempt: attempt, Running: true, HeldS: held.Seconds()})
		return err
	}
	config.Unfit = func(ctx context.Context, job site.JobID, attempt uint32, why string, inProlog bool) error {
		_, err := api.GetTask(ctx, &pb.GetTaskRequest{Job: uint64(job), Attempt: attempt, Running: true, Unfit: strings.ToValidUTF8(why, "?"), InProlog: inProlog})
		if !client.Temporary(err) { // A node that no longer has the task is set aside all the same, and a revoked one need not be.
			return nil
		}
		return m.excuse(err)
	}
	gauges := m.gauges()
	c := &commands{pace: session.NewPace(sessionBytesPerSecond)}
	if m.polled != nil {
		c.rest = newCardRest(m.devices, gauges.read, m.record.Hardware)
	}
	if c.hook, err = hook.Listen(config.Hook); err != nil {
		return nil, err
	}
	if c.Runner, err = runner.Open(config); err != nil {
		return nil, errors.Join(err, c.hook.Close())
	}
	m.puller = c
	has := c.Containment()
	m.containment = &pb.Containment{Cgroup: has.Cgroup, Pids: has.Pids, Cpu: has.CPU, Systemd: has.Systemd, Devices: has.Devices, Shm: has.Shm}
	m.scripts = scriptsOf(&config)
	served := http.NewServeMux()
	served.Handle("/", nodelog.Handler(c.ReadLog))
	served.Handle(vouchd.OrderPattern, m.beWitness(ctx, logs.Addr()))
	served.Handle(nodelog.CardsPattern, nodelog.CardsHandler(gauges.read))
	served.Handle(nodelog.AheadPattern, nodelog.AheadHandler(c.PullAhead))
	served.Handle(session.Pattern, c.serveSession(ctx))
	go c.servePeers(ctx, runner.PeersAddress(config.Hook), api)
	go nodelog.Serve(ctx, logs, m.certificate.server.Load, served)
	return c, nil
}

// clearTasks ends and forgets the tasks of an earlier enrolment, whose job ids
// might otherwise be taken for attempts already run.
func clearTasks(ctx context.Context, config runner.Config) error {
	if err := EndTasks(ctx, config); err != nil {
		return err
	}
	return os.RemoveAll(config.Dir)
}

// EndTasks ends the tasks that an agent has left running, and returns once they have no process.
func EndTasks(ctx context.Context, config runner.Config) error {
	config.Fetch = func(context.Context, site.JobID, uint32, uint64) (runner.Spec, error) {
		return runner.Spec{Abandoned: true}, nil // No controller is asked.
	}
	old, err := runner.Open(config)
	if err != nil {
		return err
	}
	defer old.Close()
	return old.Stop(ctx)
}

// serveHook answers the commands' calls of the hook until ctx ends.
func (c *commands) serveHook(ctx context.Context, edge func(job site.JobID, compute bool) time.Duration, turn func(job site.JobID, within time.Duration) time.Duration) {
	(&hook.Server{JobOf: c.JobOf, Edge: edge, Turn: turn}).Serve(ctx, c.hook)
}
