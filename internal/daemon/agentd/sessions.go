package agentd

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/session"
	"splay/internal/base/site"
	"splay/internal/daemon/hook"
	"splay/internal/daemon/runner"
)

// Sessions are relayed by the process that renews the node's lease, on one processor. These bound what they can take of it.
const (
	sessionBytesPerSecond = 16 << 20
	// mostLaunches is how many of its jobs' calls of `splay rsh` a node has under way. Open MPI makes up to 128 at once.
	mostLaunches = 512
	// launchPause is the least time between two of those, each of which costs a TLS handshake.
	launchPause = 5 * time.Millisecond
)

func hostsOf(task *pb.GetTaskResponse) (hosts []runner.Host) {
	for _, host := range task.GetHosts() {
		hosts = append(hosts, runner.Host{Name: host.GetName(), Accelerators: int(host.GetGpus())})
	}
	return hosts
}

// serveSession links a controller to a task's supervisor. The controller has checked the caller.
func (c *commands) serveSession(ctx context.Context) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		request, err := session.ReadRequest(r)
		if err != nil {
			(&session.RefusedError{Message: err.Error()}).Write(w, http.StatusBadRequest)
			return
		}
		task, err := c.DialTask(r.Context(), site.JobID(request.Job), request.Attempt)
		if err != nil {
			(&session.RefusedError{Message: err.Error()}).Write(w, http.StatusServiceUnavailable)
			return
		}
		defer task.Close()
		if controller, err := session.Accept(w); err == nil {
			c.pace.Relay(ctx, controller, task)
		}
	}
}

// servePeers starts commands in other tasks of an MPI job, for that job's own processes, until ctx ends.
func (c *commands) servePeers(ctx context.Context, address string, api *client.Client) {
	listener, err := hook.Listen(address)
	if err != nil {
		slog.Warn("mpirun will not be able to start ranks from this node", "error", err)
		return
	}
	listener.SetUnlinkOnClose(false) // the next agent may have its own there by then
	context.AfterFunc(ctx, func() { listener.Close() })
	for places := make(chan struct{}, mostLaunches); ; time.Sleep(launchPause) {
		link, err := listener.AcceptUnix()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // out of descriptors, for now
			continue
		}
		caller := session.NewConn(link)
		job, known, sure := c.Caller(hook.PeerProcess(link))
		if !known && sure {
			caller.Fail(session.Refusal(errors.New("the caller is in none of this node's jobs")))
			continue
		}
		if !known || len(places) == mostLaunches {
			caller.Abort("the node's agent is busy")
			continue
		}
		places <- struct{}{}
		go func() {
			c.launchPeer(ctx, caller, job, api)
			<-places
		}()
	}
}

func (c *commands) launchPeer(ctx context.Context, caller *session.Conn, job site.JobID, api *client.Client) {
	const requestPatience = 10 * time.Second
	asked, err := caller.ReceiveRequest(requestPatience)
	if err != nil {
		caller.Abort(err.Error())
		return
	}
	if call := asked.Call(); call.Verb == session.AskCards {
		c.answerOfCards(ctx, caller, call)
		return
	}
	request := session.Request{Job: uint64(job), Attempt: asked.Attempt, Rank: asked.Rank, Node: asked.Node, Command: asked.Command, Detach: true}
	task, err := api.OpenSession(ctx, request)
	if err != nil {
		if refusesForGood(err) {
			err = session.Refusal(err)
		}
		caller.Fail(err)
		return
	}
	c.pace.Relay(ctx, caller, task)
}

// refusesForGood reports whether a controller has judged the request itself. The node's own token may be refused only until it is renewed.
func refusesForGood(err error) bool {
	final := []connect.Code{connect.CodeInvalidArgument, connect.CodeFailedPrecondition, connect.CodePermissionDenied, connect.CodeNotFound}
	return slices.Contains(final, client.Code(err))
}

func (c *commands) answerOfCards(ctx context.Context, caller *session.Conn, call session.Call) {
	defer caller.Close()
	question, err := runner.ParseCardsQuestion(call.Subject)
	if err != nil {
		caller.Fail(session.Refusal(err))
		return
	}
	answer := session.Idle
	if c.rest != nil {
		answer = c.rest.answer(ctx, question)
	}
	caller.Finish(session.Ending{ExitCode: int(answer)})
}
