package remote

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
)

func trustDiskCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "trust-disk [ID]",
		Short: "Let restarted controllers vote although others are silent",
		Long: `A controller that restarts cannot tell whether its disk is current, so it waits to hear from all the
others or from a leader. After a power cut that one of them does not come back from, all wait.

This is your word that the waiting controllers' disks were neither wiped nor rolled back. If that is
untrue, acknowledged jobs may be lost. With no ID it covers every controller that waits with a log on
its disk, and does nothing unless that restores a majority.

A silent controller may be the only one that knows of a token's revocation, so this also takes the cluster's
key. Run it where cluster.key lies beside the CA file, or use a token from "splay recover-token".

If most disks are empty or lost, use such a token, and give the ID of the controller whose disk is left.
Make sure first that it is still a member: the disk of one that was removed would found a second cluster.

If a disk has been carried to a new address, give its ID and --carried, and only that address in --controllers.
Make sure first that nothing runs at the old address: both would count as that controller.`,
		Args: cobra.MaximumNArgs(1),
	}
	carried := cmd.Flags().Bool("carried", false, "the disk is at a new address, and nothing runs at the old one")
	return action(cmd, func(ctx context.Context, s *session) error {
		if len(s.args) == 0 {
			if *carried {
				return errors.New("--carried needs the ID of the controller whose disk was carried")
			}
			return s.trustWaitingDisks(ctx)
		}
		id, err := parseID[uint32]("controller", s.args[0])
		if err != nil {
			return err
		}
		return s.trustOneDisk(ctx, id, *carried)
	})
}

// trust calls TrustDisk. If the controllers take the token and ask for the cluster's key as well, it looks for that beside the CA file.
func (s *session) trust(ctx context.Context, request *pb.TrustDiskRequest) error {
	_, refusal := s.TrustDisk(ctx, request)
	if refusal == nil || !strings.Contains(refusal.Error(), pb.NeedsKey) {
		return refusal
	}
	keyHolder, err := s.withKey(ctx)
	if err != nil {
		return fmt.Errorf("%w (%v)", refusal, err) //nolint:errorlint // the refusal alone decides the exit code
	}
	defer keyHolder.Close()
	_, err = keyHolder.TrustDisk(ctx, request)
	return err
}

// withKey returns a client whose token is signed here, in the caller's name.
func (s *session) withKey(ctx context.Context) (*client.Client, error) {
	profile, err := s.options.profile()
	if err != nil {
		return nil, err
	}
	cluster, err := auth.Load(filepath.Dir(profile.CAFile))
	if err != nil {
		return nil, err
	}
	caller, err := s.WhoAmI(ctx, &pb.WhoAmIRequest{})
	if err != nil {
		return nil, err
	}
	now, err := s.now(ctx)
	if err != nil {
		return nil, err
	}
	claims := auth.NewClaims(auth.Operator, caller.GetToken().GetName())
	// The token never leaves this process. It must outlast any difference between the site's clock and the controllers' own.
	claims.Expires = now.Add(24 * time.Hour).Unix()
	signed := *s.options
	signed.flags.Token, signed.flags.TokenFile = cluster.Sign(claims), ""
	return signed.connect()
}

// stillWaits reports whether a controller may be waiting after this answer to TrustDisk.
func stillWaits(answer error) bool {
	return answer != nil && !strings.Contains(answer.Error(), "not waiting")
}

// trustOneDisk also ends the wait of the empty disks that can copy this one, since it may need their votes.
func (s *session) trustOneDisk(ctx context.Context, id uint32, carried bool) error {
	refusal := s.trust(ctx, &pb.TrustDiskRequest{Id: id, Carried: carried})
	if stillWaits(refusal) {
		return refusal
	}
	list, err := s.ListControllers(ctx, &pb.ListControllersRequest{Consistency: pb.Consistency_CONSISTENCY_STALE, Probe: true})
	if err != nil && refusal == nil {
		return unfinished(err, "controller %d trusts its disk, but those with empty disks may still wait", id)
	}
	empty := waitingEmpty(list.GetControllers(), id)
	for _, other := range empty {
		err := s.trust(ctx, &pb.TrustDiskRequest{Id: other})
		if stillWaits(err) { // a leader may have let it in meanwhile
			return unfinished(err, "controller %d trusts its disk, but controller %d may still wait", id, other)
		}
	}
	switch {
	case len(empty) > 0:
		return s.report(&pb.TrustDiskResponse{}, "controller %d trusts its disk, and controllers %v copy it", id, empty)
	case refusal != nil:
		return refusal
	}
	return s.report(&pb.TrustDiskResponse{}, "controller %d trusts its disk", id)
}

// waitingEmpty returns the voters with empty disks that have heard from all who are up, the source among them, and wait for the rest.
func waitingEmpty(controllers []*pb.Controller, source uint32) (ids []uint32) {
	up := func(id uint32) bool {
		return slices.ContainsFunc(controllers, func(c *pb.Controller) bool { return c.GetId() == id && c.GetReachable() })
	}
	if !slices.ContainsFunc(controllers, func(c *pb.Controller) bool { return c.GetId() == source && c.GetVoter() && c.GetApplied() > 0 }) {
		return nil
	}
	for _, c := range controllers {
		if c.GetVoter() && c.GetApplied() == 0 && len(c.GetWaitsFor()) > 0 && !slices.ContainsFunc(c.GetWaitsFor(), up) {
			ids = append(ids, c.GetId())
		}
	}
	return ids
}

func (s *session) trustWaitingDisks(ctx context.Context) error {
	list, err := s.ListControllers(ctx, &pb.ListControllersRequest{Consistency: pb.Consistency_CONSISTENCY_STALE, Probe: true})
	if err != nil {
		return err
	}
	if leader := servingLeader(list.GetControllers()); leader != 0 {
		return s.report(&pb.TrustDiskResponse{}, "no controller waits for trust, and controller %d leads", leader)
	}
	waiting, silent, err := disksToTrust(list.GetControllers())
	if err != nil {
		return err
	}
	for i, id := range waiting {
		err := s.trust(ctx, &pb.TrustDiskRequest{Id: id})
		// Once a majority are trusted, their leader lets the rest in, which then refuse.
		if stillWaits(err) {
			if i > 0 {
				return unfinished(err, "controllers %v are trusted, but perhaps not %d", waiting[:i], id)
			}
			return fmt.Errorf("controller %d: %w", id, err)
		}
	}
	return s.report(&pb.TrustDiskResponse{}, "controllers %v go on without %v; start or replace those", waiting, silent)
}

// servingLeader returns the leader if it has a majority and nobody waits, as when they have mended themselves.
func servingLeader(controllers []*pb.Controller) (leader uint32) {
	for _, c := range controllers {
		if c.GetNeedsTrust() {
			return 0
		}
		if c.GetLeader() && c.GetReachable() && c.GetProblem() == "" {
			leader = c.GetId()
		}
	}
	return leader
}

// disksToTrust returns the controllers that wait and those that do not answer, or why it is no time to trust any.
func disksToTrust(controllers []*pb.Controller) (waiting, silent []uint32, err error) {
	var voters, whole int
	for _, c := range controllers {
		if !c.GetReachable() {
			silent = append(silent, c.GetId())
		}
		if c.GetVoter() {
			voters++
		}
		if c.GetVoter() && c.GetApplied() > 0 {
			whole++
		}
	}
	for _, c := range controllers {
		if !c.GetNeedsTrust() {
			continue
		}
		waiting = append(waiting, c.GetId())
		// What the other has to say could show this disk to be old.
		for _, other := range c.GetWaitsFor() {
			if !slices.Contains(silent, other) {
				return nil, nil, fmt.Errorf("controller %d has yet to hear from controller %d, which may be up: check the network between them, and try again", c.GetId(), other)
			}
		}
	}
	switch {
	case 2*whole <= voters && slices.ContainsFunc(controllers, func(c *pb.Controller) bool { return len(waitingEmpty(controllers, c.GetId())) > 0 }):
		return nil, nil, fmt.Errorf("only %d of the %d voters answer and have a log on their disks, which is no majority: "+
			"start more of them, or if you are sure that one's disk is current, give its ID", whole, voters)
	case len(waiting) == 0:
		return nil, nil, errors.New("no controller waits for a silent one; `splay controllers` shows how each is")
	case 2*whole <= voters:
		return nil, nil, fmt.Errorf("only %d of the %d voters answer and have a log on their disks, which is no majority: "+
			"start more of them, see --carried for a disk at a new address, or, only if most disks are lost, restore a backup", whole, voters)
	}
	return waiting, silent, nil
}
