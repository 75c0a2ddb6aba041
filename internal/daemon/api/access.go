package api

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
)

var (
	operators  = []auth.Role{auth.Operator}
	facilities = []auth.Role{auth.Facility, auth.Operator}
	users      = []auth.Role{auth.User, auth.Operator}
	viewers    = []auth.Role{auth.Viewer, auth.User, auth.Operator, auth.Scheduler, auth.Facility}
	everyone   = []auth.Role{auth.Viewer, auth.User, auth.Operator, auth.Scheduler, auth.Facility, auth.Enroller, auth.Node}
)

// allowed says who may make each call. One that is not here is for operators.
var allowed = map[string][]auth.Role{
	pb.SplaySubmitProcedure:     users,
	pb.SplayCancelJobProcedure:  users,
	pb.SplayCancelJobsProcedure: users,
	pb.SplayHoldJobsProcedure:   users,
	pb.SplaySignalJobProcedure:  users,
	pb.SplayRequeueJobProcedure: users,
	pb.SplayUpdateJobProcedure:  users,
	pb.SplayReadLogsProcedure:   users,
	pb.SplayListRanksProcedure:  users,

	pb.SplaySetSecretProcedure:   users,
	pb.SplayListSecretsProcedure: users,

	pb.SplaySignOutProcedure: viewers,

	pb.SplayListJobsProcedure:       viewers,
	pb.SplayGetJobProcedure:         viewers,
	pb.SplayWaitJobProcedure:        viewers,
	pb.SplayListOffsetsProcedure:    viewers,
	pb.SplayListQuotasProcedure:     viewers,
	pb.SplayListEnergyProcedure:     viewers,
	pb.SplayListNodesProcedure:      viewers,
	pb.SplayGetNodeProcedure:        viewers,
	pb.SplayListGrantsProcedure:     viewers,
	pb.SplayGetRoomProcedure:        viewers,
	pb.SplayGetCoherenceProcedure:   viewers,
	pb.SplayListAllocatorsProcedure: viewers,
	pb.SplayListCapChangesProcedure: viewers,

	pb.SplayGetSiteProcedure: viewers,

	pb.SplayGetHistoryProcedure:        viewers,
	pb.SplayListHistorySeriesProcedure: viewers,
	pb.SplayGetGridReportProcedure:     viewers,
	pb.SplayListEventsProcedure:        viewers,
	pb.SplayGetUsageProcedure:          viewers,
	pb.SplayListProjectsProcedure:      viewers,

	pb.SplayGetWiringProcedure:        viewers,
	pb.SplayTryLossesProcedure:        viewers,
	pb.SplayListCurtailmentsProcedure: viewers,
	pb.SplayGetFlexProcedure:          viewers,
	pb.SplayReportMetersProcedure:     facilities,
	pb.SplayReportSourcesProcedure:    facilities,
	pb.SplayCurtailProcedure:          facilities,
	pb.SplayEndCurtailmentProcedure:   facilities,

	pb.SplayListControllersProcedure: everyone,
	pb.SplayWhoAmIProcedure:          everyone,
	pb.SplayEnrolProcedure:           {auth.Enroller, auth.Operator, auth.Node},
	pb.SplayReserveProcedure:         {auth.Scheduler, auth.Operator},
	pb.SplayDeclareStoppedProcedure:  {auth.Node},
	pb.SplayAdoptProcedure:           {auth.Node},
	pb.SplayAwaitReleaseProcedure:    {auth.Node},
	pb.SplayGetTaskProcedure:         {auth.Node},
}

// tokenRevoked is a refusal that controllers of every release also read from each other.
const tokenRevoked = "the token has been revoked"

// caller is who made a call.
type caller struct {
	auth.Claims
	key           auth.Generation // that signed the token
	authorization string          // the header, to pass on
	forwarded     bool            // another controller passed the call on
	pass          *pass
	turn          *turn // of a change
	// showsReads says that the call passes on what it reads, and so must not call that current while the controller is in doubt.
	showsReads bool
	// confirms says that the call is a change, which must not be confirmed while the controller is in doubt.
	confirms bool
}

type callerKey struct{}

func callerOf(ctx context.Context) caller {
	who, _ := ctx.Value(callerKey{}).(caller)
	return who
}

// owns reports whether the caller may manage the job and read what is private to it.
func (c caller) owns(job *state.Job) bool {
	return c.Role == auth.Operator || c.Role == auth.User && c.Name == job.User
}

// sign makes a command the caller's.
func (c caller) sign(command *state.Command) { command.By, command.Bearer = c.Name, c.ID }

func denied(format string, args ...any) error {
	return connect.Errorf(connect.CodePermissionDenied, format, args...)
}

// admit checks a call's token, role and rate before its request is even read.
func (s *service) admit(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		if slices.Contains(anonymous, spec.Procedure) {
			return s.admitStranger(ctx, next, spec, stream)
		}
		info, _ := connect.CallInfoForServerContext(ctx)
		who, err := s.identify(ctx, info.RequestHeader().Get("Authorization"))
		// A sign-in that has expired comes back once the provider does, so its bearer must still be able to end it.
		signsOut := who.SignedIn && spec.Procedure == pb.SplaySignOutProcedure
		if err != nil && !signsOut {
			return s.doubt(ctx, err)
		}
		countConnection(ctx, who)
		who.forwarded = info.RequestHeader().Has(forwardedHeader)
		roles, listed := allowed[spec.Procedure]
		if !listed {
			roles = operators
		}
		if !slices.Contains(roles, who.Role) && !signsOut { // A sign-in that is suspended has no role.
			return denied("a token with the role %s may not call %s", who.Role, path.Base(spec.Procedure))
		}
		kind := kindOf(spec)
		if who.pass, err = s.gate.enter(who.Claims, kind); err != nil {
			return err
		}
		defer who.pass.leave()
		reads := kind == reading || kind == waiting || spec.Procedure == pb.SplayBackupProcedure
		who.showsReads = reads && heedsDoubt(who.Role, spec.Procedure)
		who.confirms = !reads && heedsDoubt(who.Role, spec.Procedure)
		if who.Role != auth.Node && reads {
			task, err := s.beginRead(ctx, who.pass.account)
			if err != nil {
				return err
			}
			defer task.End()
			ctx = withTask(ctx, task)
		}

		if kind == managing || spec.Procedure == pb.SplayCancelJobsProcedure || spec.Procedure == pb.SplayReserveProcedure {
			if who.turn, err = arrive(info); err != nil {
				return err
			}
		}
		ctx = context.WithValue(ctx, callerKey{}, who)
		if err := s.vouchFor(ctx, who.Claims, spec.Procedure, kind == submitting || kind == managing); err != nil {
			return err
		}
		if err := s.checkExpiry(ctx, who.Claims); err != nil && !signsOut { // It may have waited for this controller to learn the time.
			return err
		}
		stream = weighedBy(ctx, who.pass, spec.Procedure, stream)
		if taskOf(ctx) == nil {
			stream = decodedInTurn{stream, ctx, s.shares.decoding, who.pass.account}
		}
		if who.turn != nil {
			stream = inTurn{stream, spec.Procedure, who}
		}
		if who.confirms {
			stream = confirming{stream, ctx, s}
		}
		err = next(ctx, spec, stream)
		if kind == managing && who.Role == auth.Operator && !ticketDrawn(info) {
			s.Log.InfoContext(ctx, "operator's call", "call", path.Base(spec.Procedure), "by", who.Name, "token", who.ID, "error", err)
		}
		return err
	}
}

// identify returns who bears a token. If only its expiry is in question, it returns both the caller and an error.
func (s *service) identify(ctx context.Context, authorization string) (caller, error) {
	scheme, token, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return caller{}, connect.NewError(connect.CodeUnauthenticated, `send a token in the header "Authorization: Bearer TOKEN"`)
	}
	claims, key, err := s.keys.Load().Recognise(strings.TrimSpace(token))
	if err != nil {
		return caller{}, connect.NewError(connect.CodeUnauthenticated, err.Error()).WithCause(err)
	}
	if claims.SignedIn {
		now, err := s.latest(ctx)
		if err != nil {
			return caller{}, err
		}
		claims = current(claims, now.State)
	}
	return caller{Claims: claims, key: key, authorization: authorization}, s.checkExpiry(ctx, claims)
}

// doubt sends the bearer of an unknown token on to another controller, if this one is out of touch and so may have missed a new key.
func (s *service) doubt(ctx context.Context, refusal error) error {
	if errors.Is(refusal, auth.ErrForeign) && s.trouble(ctx, (*controller.Status).Problem) != "" {
		return connect.Errorf(connect.CodeUnavailable, "controller %d does not know the token's key, and is out of touch with the others", s.ID)
	}
	return refusal
}

// vouchFor is vouch, with the exceptions for the calls that need no majority, since they help to restore one.
//
// A controller that has not caught up may lack the token's record. It then lists the controllers on the word
// of another that has the record. It changes nothing on that word, since the other may have missed a revocation.
func (s *service) vouchFor(ctx context.Context, claims auth.Claims, procedure string, changes bool) error {
	secondable := procedure == pb.SplayListControllersProcedure
	if !secondable && procedure != pb.SplayTrustDiskProcedure && procedure != pb.SplayBackupProcedure {
		return s.vouch(ctx, claims, changes)
	}
	now, err := s.latest(ctx)
	if err != nil {
		return err
	}
	behind := !now.Ready && claims.Role != auth.Node && unheardOf(claims, now.State)
	if behind && secondable && claims.Seconded {
		return nil
	}
	err = s.vouch(ctx, claims, false)
	if behind && claims.Role == auth.Operator && connect.CodeOf(err) == connect.CodeUnavailable {
		code, message := pb.Status(err)
		if procedure == pb.SplayTrustDiskProcedure && callerOf(ctx).forwarded { // no other controller can carry it out
			code = connect.CodePermissionDenied
		}
		return connect.Errorf(code, "%s; it has no record of this token, so until a majority is back "+
			"use one from `splay recover-token`", message)
	}
	if err == nil && procedure == pb.SplayTrustDiskProcedure && !now.inTouch() && !claims.Direct {
		return s.askAfterToken(ctx, now)
	}
	return err
}

// askAfterToken shows the caller's token to the other controllers, since this one may have missed its revocation.
// If any voter is silent, it may be the only one left that knows of that, so the token alone is not enough.
func (s *service) askAfterToken(ctx context.Context, now snapshot) error {
	ctx, cancel := context.WithTimeout(ctx, forwardPatience)
	defer cancel()
	var revoked, silence atomic.Bool
	var logs atomic.Int32 // of the voters that take the token
	var asking sync.WaitGroup
	for _, member := range now.status.Members.Members {
		if member.ID == s.ID {
			if member.Voter && now.Index > 0 {
				logs.Add(1)
			}
			continue
		}
		member.Address = cmp.Or(now.status.CarriedTo[member.ID], member.Address)
		asking.Go(func() {
			list, err := forward(ctx, s, member, pb.SplayClient.ListControllers, &pb.ListControllersRequest{Consistency: pb.Consistency_CONSISTENCY_STALE})
			if err != nil {
				if _, message := pb.Status(err); strings.HasPrefix(message, tokenRevoked) {
					revoked.Store(true)
				}
				silence.CompareAndSwap(false, member.Voter)
			} else if member.Voter && slices.ContainsFunc(list.GetControllers(), func(c *pb.Controller) bool { return c.GetApplied() > 0 }) {
				logs.Add(1)
			}
		})
	}
	switch asking.Wait(); {
	case revoked.Load():
		return connect.NewError(connect.CodeUnauthenticated, tokenRevoked)
	case !silence.Load():
		return nil
	case 2*int(logs.Load()) <= len(now.status.Members.Voters()):
		return denied("too few controllers with a log answer to say that this token stands; start more, or use a token from `splay recover-token`")
	}
	return denied("a silent controller may know that this token has been revoked, %s", pb.NeedsKey)
}

// seconded returns a context in which the caller's calls are passed on with this controller's word for its token.
func (s *service) seconded(ctx context.Context) context.Context {
	who := callerOf(ctx)
	if who.NeedsRecord() {
		who.Seconded = true
		who.authorization = "Bearer " + s.keys.Load().Sign(who.Claims)
	}
	return context.WithValue(ctx, callerKey{}, who)
}

// vouch checks that a token still stands. A controller that is out of touch may
// not know of a revocation, so before a change it must catch up. That also lets
// it refuse plainly what it could otherwise only leave in doubt. The applier refuses a revoked token's change,
// but knows nothing of roles, so a sign-in, whose role can be withdrawn, is checked afresh before every change.
func (s *service) vouch(ctx context.Context, claims auth.Claims, changes bool) error {
	now, err := s.latest(ctx)
	if err != nil {
		return err
	}
	if unheardOf(claims, now.State) || changes && (claims.SignedIn || !now.inTouch()) {
		_, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT) // which checks the caller's standing
		return err
	}
	return standing(claims, now.State)
}

// unheardOf reports whether the state lacks the record that a token rests on.
func unheardOf(claims auth.Claims, replicated *state.State) bool {
	if claims.Role == auth.Node {
		node := replicated.Node(claims.Node)
		return node == nil || !node.HasEra(claims.Era)
	}
	return claims.NeedsRecord() && !replicated.HasToken(claims.ID)
}

// standing returns why the state refuses a token, if it does.
func standing(claims auth.Claims, replicated *state.State) error {
	const forgotten = "after the backup that this cluster was restored from, or by an earlier cluster"
	switch unknown, node := unheardOf(claims, replicated), claims.Role == auth.Node; {
	case claims.SignedIn:
		return signInStanding(claims, replicated)
	case unknown && node:
		return connect.Errorf(connect.CodeUnauthenticated,
			"node %d has been removed, or was enrolled %s; to enrol it again, stop its agent, delete its node.json and start the agent with a new enrol token", claims.Node, forgotten)
	case unknown:
		return connect.Errorf(connect.CodeUnauthenticated, "the token is not on record: it was issued %s; ask for a new one", forgotten)
	case node && replicated.Node(claims.Node).Revoked:
		return connect.Errorf(connect.CodeUnauthenticated, "node %d has been revoked", claims.Node)
	case claims.ID == auth.Founder.ID && !replicated.IsFounder(claims.Era):
		return connect.NewError(connect.CodeUnauthenticated, "this operator.token is from `splay init` or from another founding; "+
			"copy the one that `splay controller found` wrote in that controller's data directory, or use `splay recover-token`")
	case replicated.Revoked(claims.ID):
		return connect.NewError(connect.CodeUnauthenticated, tokenRevoked)
	}
	return nil
}
