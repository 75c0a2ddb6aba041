// Package hold keeps another scheduler from starting more than the caps can power. The rule
// is that of splay's own queue: every running job must be able to compute at the least level.
// A start that gets past it costs speed only, since the leases keep the cap whatever runs.
//
// It also tells Slurm of the nodes on which jobs would crawl, and of the time that jobs lose there.
package hold

import (
	"context"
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
	// settle is how long an admitted job may take to show up on its nodes.
	settle = 5 * time.Second
	// Unbounded is the allowance of a site whose caps can power all its accelerators.
	Unbounded = math.MaxInt32
)

// Run calls update with the site's room, about once a second, until ctx ends or an error is fatal.
// While the controllers do not answer it calls nothing, so that no more is admitted than they last allowed.
func Run(ctx context.Context, splay *client.Client, update func(*pb.GetRoomResponse) error) error {
	return wait.Repeat(ctx, Every, "what is held stays as it is for now", func() error {
		switch room, err := splay.GetRoom(ctx, &pb.GetRoomRequest{}); {
		case err == nil:
			return update(room)
		case client.Temporary(err) || client.Unknown(err):
			return err
		default:
			return wait.Fatal(err)
		}
	})
}

// Allowance works out how many accelerators the jobs that a scheduler admits may have between them:
//
//	allowed = powerable − others
//	others  = max over the last settle of (in use − admitted), and at least 0
//
// The others are work that did not ask. Taking the maximum keeps a job that has been
// admitted, and is not yet in use, from hiding them.
type Allowance struct{ others []sample }

type sample struct {
	at   time.Time
	gpus int
}

// Update takes the site's room and the accelerators of the jobs admitted so far, and returns the allowance.
func (a *Allowance) Update(now time.Time, room *pb.GetRoomResponse, admitted int) int {
	a.others = slices.DeleteFunc(a.others, func(s sample) bool { return now.Sub(s.at) >= settle })
	a.others = append(a.others, sample{now, int(room.GetUsedGpus()) - admitted})
	if room.GetPowerableGpus() >= room.GetGpus() {
		return Unbounded
	}
	others := 0
	for _, s := range a.others {
		others = max(others, s.gpus)
	}
	return max(int(room.GetPowerableGpus())-others, 0)
}
