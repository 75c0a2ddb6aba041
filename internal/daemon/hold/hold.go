// Package hold keeps another scheduler from starting more than the caps can power. The rule
// is that of splay's own queue: every running job must be able to compute at the least level.
// A start that gets past it costs speed only, since the leases keep the cap whatever runs.
//
// It also tells Slurm of the nodes on which jobs would crawl, and of the time that jobs lose there.
package hold

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/wait"
)

const (
	// Every is how often the room is worked out.
	Every = time.Second
	// settle is how long splay and the scheduler may disagree on whether a job runs.
	settle = 5 * time.Second
	// Unbounded is the allowance of a site whose caps can power all its accelerators.
	Unbounded = math.MaxInt32
)

// Run calls update with the site's room, about once a second, until ctx ends or an error is fatal.
// Once the controllers have not answered for a while, the room is nil, and nothing should start.
func Run(ctx context.Context, splay *client.Client, update func(*pb.GetRoomResponse) error) error {
	heard := time.Now()
	return wait.Repeat(ctx, Every, "the hold is not up to date", func() error {
		asking, cancel := context.WithTimeout(ctx, steadyFor)
		defer cancel()
		switch room, err := splay.GetRoom(asking, &pb.GetRoomRequest{Nodes: true}); {
		case err == nil:
			heard = time.Now()
			return update(room)
		case !client.Temporary(err) && !client.Unknown(err) && asking.Err() == nil:
			return wait.Fatal(err)
		case ctx.Err() == nil && time.Since(heard) >= steadyFor:
			return errors.Join(errors.New("the controllers do not answer, so no job may start"), update(nil))
		default:
			return err
		}
	})
}

// Allowance works out how many accelerators the jobs that a scheduler admits may have between them:
//
//	allowed = powerable − others
//	others  = max over the last settle of (in use − own), and at least 0
//
// The others are work that did not ask. Taking the maximum covers the moment in which splay and the
// scheduler disagree on a job that starts or ends.
type Allowance struct{ others []sample }

type sample struct {
	at            time.Time
	gpus, lasting int
}

// Update takes the site's room, and how many of the accelerators in use are the admitted jobs' own. It returns
// the allowance. Of the others, those that are leaving belong to jobs that the scheduler is stopping.
func (a *Allowance) Update(now time.Time, room *pb.GetRoomResponse, own, leaving int) int {
	a.others = slices.DeleteFunc(a.others, func(s sample) bool { return now.Sub(s.at) >= settle })
	inUse := int(room.GetUsedGpus())
	a.others = append(a.others, sample{now, inUse - own, inUse - own - leaving})
	if powersAll(room) {
		return Unbounded
	}
	others := 0
	for _, s := range a.others {
		others = max(others, s.gpus)
	}
	return max(int(room.GetPowerableGpus())-others, 0)
}

// WhenEmpty returns what the last Update's allowance would be once all the admitted and leaving jobs had ended.
// No room is kept for a job that needs more, since that could stop every other for as long as the others run.
func (a *Allowance) WhenEmpty(room *pb.GetRoomResponse) int {
	if powersAll(room) {
		return Unbounded
	}
	lasting := slices.MinFunc(a.others, func(a, b sample) int { return a.lasting - b.lasting }).lasting
	return max(int(room.GetPowerableGpus())-max(lasting, 0), 0)
}

// powersAll reports whether the caps can power every accelerator of the site.
func powersAll(room *pb.GetRoomResponse) bool { return room.GetPowerableGpus() >= room.GetGpus() }
