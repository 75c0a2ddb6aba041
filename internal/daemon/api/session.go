package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"path"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/session"
	"splay/internal/base/wait"
	"splay/internal/cluster/state"
)

// A session reaches a job's secrets and files, so it is for the job's own user, and not for operators. The one
// other caller is a node of an MPI job, whose command starts its other ranks in this way.
//
// No byte of a session touches the log, the controller's goroutine or a lease's socket.

const (
	// sessionBytesPerSecond is what one controller relays for all sessions together.
	sessionBytesPerSecond = 64 << 20
	// recheckEvery is how often a session's token is checked again.
	recheckEvery = 500 * time.Millisecond
	// outOfTouchPatience is how long a session goes on while its controller may be missing a revocation. It outlasts an election.
	outOfTouchPatience = 10 * time.Second
	// handshakePatience is how long the node has to answer, and then the client.
	handshakePatience = 4 * time.Second
	// forwardRecordEvery is how often one token's connections to one port are recorded. A browser makes dozens in a minute.
	forwardRecordEvery = 10 * time.Minute
)

var refusalStatus = map[connect.Code]int{
	connect.CodeInvalidArgument: http.StatusBadRequest, connect.CodeFailedPrecondition: http.StatusBadRequest,
	connect.CodeUnauthenticated: http.StatusUnauthorized, connect.CodePermissionDenied: http.StatusForbidden,
	connect.CodeNotFound: http.StatusNotFound, connect.CodeResourceExhausted: http.StatusTooManyRequests,
}

func refuseSession(w http.ResponseWriter, err error) {
	code, message := pb.Status(err)
	status, listed := refusalStatus[code]
	if !listed { // Even if the record may have been made, nothing was started, so the client may try again.
		code = connect.CodeUnavailable
		status = http.StatusServiceUnavailable
	}
	(&session.RefusedError{Code: code.String(), Message: message}).Write(w, status)
}

// serveSession relays one session, for as long as its token stands.
func (s *service) serveSession(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithCancelCause(r.Context())
	defer cancel(nil)
	who, err := s.admitSession(ctx, r.Header.Get("Authorization"))
	if err != nil {
		refuseSession(w, err)
		return
	}
	defer who.pass.leave()
	ctx = context.WithValue(ctx, callerKey{}, who)
	request, err := session.ReadRequest(r)
	if err != nil {
		refuseSession(w, invalid("%v", err))
		return
	}
	task, err := s.reachTask(ctx, request)
	if err != nil {
		refuseSession(w, err)
		return
	}
	defer task.Close()
	user, err := session.Accept(transferOf(ctx).ResponseWriter)
	if err != nil {
		return
	}
	defer user.Close()
	if _, _, err := user.ReceiveWithin(handshakePatience); err != nil || task.Begin(request) != nil {
		return
	}
	go func() {
		if problem := s.awaitLossOfStanding(ctx, who); problem != "" {
			cancel(session.AbortError(problem))
		}
	}()
	s.sessionPace.Relay(ctx, user, task)
}

// admitSession is [service.admit] for a session. Its caller must leave the pass.
func (s *service) admitSession(ctx context.Context, authorization string) (caller, error) {
	who, err := s.identify(ctx, authorization)
	if err != nil {
		return who, s.doubt(ctx, err)
	}
	countConnection(ctx, who)
	if err := checkSessionRole(who.Role); err != nil {
		return who, err
	}
	who.showsReads = who.Role != auth.Node
	who.pass, err = s.gate.enter(who.Claims, relaying)
	return who, err
}

func checkSessionRole(role auth.Role) error {
	if !slices.Contains(users, role) && role != auth.Node {
		return denied("a token with the role %s may not enter a job", role)
	}
	return nil
}

// reachTask checks a request, links to its task and records it, in that order. It fills in the request's attempt.
func (s *service) reachTask(ctx context.Context, request *session.Request) (*session.Conn, error) {
	v, job, err := s.job(ctx, pb.Consistency_CONSISTENCY_STRICT, request.Job)
	if err != nil {
		return nil, err
	}
	who := callerOf(ctx)
	if err := mayEnter(v.State, who, job); err != nil {
		return nil, err
	}
	node, err := nodeOfTask(v.State, job, request)
	if err != nil {
		return nil, err
	}
	request.Attempt = job.AttemptNumber
	dialing, cancel := context.WithTimeout(ctx, handshakePatience)
	defer cancel()
	secure := s.keys.Load().identity.NodeClient(node.ID, auth.CertifiedEra(node.Era, node.Proof))
	task, err := session.Dial(dialing, secure, node.Address, "", &session.Request{Job: request.Job, Attempt: request.Attempt})
	if err != nil {
		return nil, connect.Errorf(connect.CodeUnavailable, "job %d cannot be entered on node %s: %v", job.ID, node.Name, err)
	}
	if who.Role == auth.Node { // What a job starts in itself is no person's act.
		return task, nil
	}
	record := state.OpenSession{Job: job.ID, Attempt: request.Attempt, Node: node.ID, What: describeSession(request)}
	if err := s.recordSession(ctx, record, request.Port != 0); err != nil {
		task.Close()
		return nil, err
	}
	return task, nil
}

func mayEnter(replicated *state.State, who caller, job *state.Job) error {
	if who.Role != auth.Node {
		if who.Name != job.User {
			return denied("job %d is not yours, and only its own user may enter a job", job.ID)
		}
		return nil
	}
	if node := replicated.Node(who.Node); !job.MPI || node == nil || !node.Holds(job.ID, job.AttemptNumber) {
		return denied("a node may enter only a job with --mpi that it runs")
	}
	return nil
}

// nodeOfTask returns the node of the task that a request names.
func nodeOfTask(replicated *state.State, job *state.Job, request *session.Request) (*state.Node, error) {
	rank := int(request.Rank)
	if request.Node != "" {
		named := replicated.NodeByName(request.Node)
		rank = slices.IndexFunc(job.Placement, func(piece state.Piece) bool { return named != nil && piece.Node == named.ID })
	}
	switch {
	case !job.State.Placed():
		return nil, connect.Errorf(connect.CodeFailedPrecondition, "job %d is %v, and not running", job.ID, job.State)
	case job.Adopted() || len(job.Command) == 0:
		return nil, connect.Errorf(connect.CodeFailedPrecondition, "splay runs no command for job %d, so there is nothing to enter", job.ID)
	case request.Attempt != 0 && request.Attempt != job.AttemptNumber:
		return nil, connect.Errorf(connect.CodeFailedPrecondition, "job %d is in attempt %d, and not %d", job.ID, job.AttemptNumber, request.Attempt)
	case rank < 0:
		return nil, invalid("node: job %d does not run on %.64q", job.ID, request.Node)
	case rank >= len(job.Placement):
		return nil, invalid("rank: job %d has ranks 0 to %d", job.ID, len(job.Placement)-1)
	}
	node := replicated.Node(job.Placement[rank].Node)
	if node == nil || node.Revoked || !node.Holds(job.ID, job.AttemptNumber) {
		return nil, connect.Errorf(connect.CodeFailedPrecondition, "rank %d of job %d has ended", rank, job.ID)
	}
	return node, nil
}

// describeSession words a request for the log of events. It leaves out a command's arguments, which may hold secrets.
func describeSession(request *session.Request) string {
	switch {
	case request.Port != 0:
		return fmt.Sprint("port ", request.Port)
	case len(request.Command) == 0:
		return "a shell"
	}
	name := fmt.Sprintf("%+.64q", path.Base(request.Command[0]))
	return "the command " + name[:min(len(name), state.MaxNameBytes/2)]
}

// forwardRecords holds when the connections of each token to each port were last recorded.
type forwardRecords struct {
	sync.Mutex
	at map[forwardKey]time.Time
}

type forwardKey struct {
	token string
	state.OpenSession
}

func (f *forwardRecords) isRecent(key forwardKey) bool {
	f.Lock()
	defer f.Unlock()
	return time.Since(f.at[key]) < forwardRecordEvery
}

func (f *forwardRecords) add(key forwardKey) {
	f.Lock()
	defer f.Unlock()
	if f.at == nil {
		f.at = map[forwardKey]time.Time{}
	}
	maps.DeleteFunc(f.at, func(_ forwardKey, at time.Time) bool { return time.Since(at) >= forwardRecordEvery })
	f.at[key] = time.Now()
}

// recordSession returns once a majority has the session's event.
func (s *service) recordSession(ctx context.Context, record state.OpenSession, forPort bool) error {
	key := forwardKey{callerOf(ctx).ID, record}
	if forPort && s.forwards.isRecent(key) {
		return nil
	}
	_, err := s.propose(ctx, state.Command{OpenSession: &record})
	if err == nil && forPort {
		s.forwards.add(key)
	}
	return err
}

// awaitLossOfStanding returns why a session must end, or "" once ctx is done.
func (s *service) awaitLossOfStanding(ctx context.Context, who caller) string {
	for wait.For(ctx, recheckEvery) {
		now, err := s.latest(ctx)
		if err == nil {
			_, err = s.identify(ctx, who.authorization) // its key may have been dropped, or its time may be up
		}
		if err == nil {
			// A sign-in's rights change with its groups. The job is still its bearer's own, whatever their projects are.
			claims := current(who.Claims, now.State)
			err = cmp.Or(standing(claims, now.State), checkSessionRole(claims.Role))
		}
		switch {
		case ctx.Err() != nil:
		case errors.Is(err, errNotServing) || err == nil && now.Age > outOfTouchPatience:
			return fmt.Sprintf("controller %d is stopping or out of touch with the others, so it cannot tell that your token still stands", s.ID)
		case err != nil:
			_, message := pb.Status(err)
			return message
		}
	}
	return ""
}
