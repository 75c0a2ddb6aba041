package hold

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"time"

	pb "splay/api/splayv1"
)

const (
	// nextSuffix ends the name of the reservation that keeps room for the next job. That one can stop
	// every start, so it is a lease: it lasts for nextLasts, and is renewed after nextRenewal.
	nextSuffix  = "-next"
	nextLasts   = "2" // minutes
	nextRenewal = 30 * time.Second
)

// ErrNoLicence reports that Slurm is not set up for holding.
var ErrNoLicence = errors.New("no such licence in Slurm")

// Licence holds Slurm's starts with a licence, of which a job takes one for each accelerator. Those that
// cannot be powered are kept in a reservation of the same name, which holds no node. It stays
// as it is when this process or the controllers are gone.
type Licence struct {
	Name  string
	Slurm Slurm

	allowance Allowance
	turns     turns
	renewed   time.Time
}

// Resize makes the reservations fit the site's room and Slurm's queue.
func (l *Licence) Resize(ctx context.Context, now time.Time, room *pb.GetRoomResponse) error {
	licences, err := l.Slurm.show(ctx, "licenses", "LicenseName")
	if err != nil {
		return err
	}
	own := licences[l.Name]
	if own == nil {
		return fmt.Errorf("%w: add Licenses=%s:1000000 to slurm.conf", ErrNoLicence, l.Name)
	}
	total, totalErr := strconv.Atoi(own["Total"])
	used, usedErr := strconv.Atoi(own["Used"])
	if err := errors.Join(totalErr, usedErr); err != nil {
		return fmt.Errorf("scontrol show licenses: %w", err)
	}
	reservations, err := l.Slurm.show(ctx, "reservations", "ReservationName")
	if err != nil {
		return err
	}
	base, next := reservations[l.Name], reservations[l.Name+nextSuffix]
	allowed := min(l.allowance.Update(now, room, used), total)
	if err := l.withhold(ctx, base, total-allowed); err != nil {
		return err
	}

	reserved, _ := strconv.Atoi(own["Reserved"])
	foreign := max(reserved-l.size(base)-l.size(next), 0) // somebody else reserves these
	whenEmpty := min(max(allowed, int(room.GetPowerableGpus())), total) - foreign
	kept := 0
	if allowed -= foreign; allowed-used < int(room.GetGpus()) { // otherwise no job can be short of licences
		queue, err := l.queue(ctx, licences)
		if err != nil {
			return err
		}
		kept = l.turns.keep(now, queue, used, allowed, whenEmpty)
	}
	return l.keep(ctx, now, next, kept)
}

// size returns how many licences a reservation holds now.
func (l *Licence) size(reservation record) int {
	if reservation["State"] != "ACTIVE" {
		return 0
	}
	return counts(reservation["Licenses"])[l.Name]
}

// withhold sizes the reservation of the licences that cannot be powered.
func (l *Licence) withhold(ctx context.Context, reservation record, count int) error {
	if l.size(reservation) == count {
		return nil
	}
	err := l.reserve(ctx, l.Name, reservation, count, "UNLIMITED") // which Slurm takes for a year
	if err == nil {
		slog.Info("the licences withheld from Slurm have changed", "withheld", count)
	}
	return err
}

// keep sizes and renews the reservation that keeps room for the next job.
func (l *Licence) keep(ctx context.Context, now time.Time, reservation record, count int) error {
	if l.size(reservation) == count && (count == 0 || now.Sub(l.renewed) < nextRenewal) {
		return nil
	}
	err := l.reserve(ctx, l.Name+nextSuffix, reservation, count, nextLasts)
	if err == nil {
		l.renewed = now
	}
	return err
}

// reserve has a reservation hold count licences from now, for a duration in Slurm's form.
func (l *Licence) reserve(ctx context.Context, name string, old record, count int, duration string) error {
	name = "ReservationName=" + name
	size := fmt.Sprintf("Licenses=%s:%d", l.Name, count)
	switch {
	case old["State"] == "ACTIVE" && duration == "UNLIMITED":
		return l.Slurm.change(ctx, "update", name, size)
	case old["State"] == "ACTIVE":
		return l.Slurm.change(ctx, "update", name, size, "EndTime=now+"+duration+"minutes")
	case old != nil: // Slurm lists one that has ended for a while, and refuses to change it
		if err := l.Slurm.change(ctx, "delete", name); err != nil {
			return err
		}
	}
	return l.Slurm.change(ctx, "create", "reservation", name, size, "StartTime=now", "Duration="+duration, "Users=root", "Flags=LICENSE_ONLY")
}

// counts reads a list of licences, such as "splay:8,matlab".
func counts(list string) map[string]int {
	all := map[string]int{}
	for item := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' || r == ';' }) {
		name, number, _ := strings.Cut(strings.Replace(item, "*", ":", 1), ":")
		count, err := strconv.Atoi(number)
		if err != nil {
			count = 1
		}
		all[name] += count
	}
	return all
}
