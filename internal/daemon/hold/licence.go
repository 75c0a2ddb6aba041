package hold

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"slices"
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

	// closedSuffix ends the name of the reservation of the nodes that no watts are left for: see place.go.
	closedSuffix = "-no-watts"
	// shadowSuffix ends the name of an empty reservation, which says that every node was in the shadow when the
	// controllers last answered. Jobs there need nothing of splay. It is kept in Slurm so that it outlasts this process.
	shadowSuffix = "-shadow"
)

// ErrNoLicence reports that Slurm is not set up for holding.
var ErrNoLicence = errors.New("no such licence in Slurm")

// Licence holds Slurm's starts with a licence, of which a job takes one for each accelerator. Those that
// cannot be powered are kept in a reservation of the same name, which holds no node.
type Licence struct {
	Name  string
	Slurm Slurm

	allowance Allowance
	turns     turns
	openings  openings
	renewed   time.Time
	repaid    bool // no job is known to be without its licences: see loan.go
}

// Resize makes the reservations fit the site's room and Slurm's queue. With a nil room, no job may start.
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
	if room == nil {
		if reservations[l.Name+shadowSuffix] != nil {
			return l.repay(ctx)
		}
		// No node need be closed then, and the operator has one reservation to delete.
		if err = l.withhold(ctx, base, total); err == nil && reservations[l.Name+closedSuffix] != nil {
			err = l.Slurm.change(ctx, "delete", "ReservationName="+l.Name+closedSuffix)
		}
		return errors.Join(err, l.repay(ctx))
	}
	noted := l.noteShadow(ctx, room, reservations[l.Name+shadowSuffix])

	site, err := l.survey(ctx, room)
	if err != nil {
		return errors.Join(err, l.withhold(ctx, base, total))
	}
	allowed := min(l.allowance.Update(now, room, used-site.unseen, 0), total)
	reserved, _ := strconv.Atoi(own["Reserved"])
	foreign := max(reserved-l.size(base)-l.size(next), 0) // somebody else reserves these
	free, risky := allowed-foreign-used, site.atRisk(allowed, used)
	var queue []pending
	if free < int(room.GetGpus()) { // otherwise no job can be short of licences
		queue, err = l.queue(ctx, licences)
	}
	held := slices.DeleteFunc(slices.Clone(queue), func(job pending) bool { return !job.held })
	lends, kept := powersAll(room) && foreign == 0 && len(held) > 0 && l.Slurm.preempts(ctx), 0
	if err != nil {
		kept = l.size(next)
	} else if !lends {
		kept = l.turns.keep(now, held, used, allowed-foreign, min(l.allowance.WhenEmpty(room), total)-foreign)
	}
	closed, excess, failed := l.place(ctx, now, site, risky, reservations, queue, free-kept)
	err = errors.Join(noted, err, failed)

	// What is taken away goes first, so that at no moment is more on offer than before or after.
	name := l.Name + closedSuffix
	had, failed := l.Slurm.reserved(ctx, reservations[name])
	both := slices.Compact(slices.Sorted(slices.Values(slices.Concat(had, closed))))
	if failed == nil {
		failed = l.Slurm.reserveNodes(ctx, name, reservations[name], had, both)
	}
	steps := []func() error{
		func() error { return l.withhold(ctx, base, total-allowed+excess) },
		func() error { return l.keep(ctx, now, next, kept) },
	}
	if kept > l.size(next) {
		slices.Reverse(steps)
	}
	if failed = errors.Join(failed, steps[0](), steps[1]()); failed == nil {
		failed = l.Slurm.reserveNodes(ctx, name, reservations[name], both, closed)
	}
	if lends {
		return errors.Join(err, failed, l.lend(ctx, held, free))
	}
	return errors.Join(err, failed, l.repay(ctx))
}

// noteShadow has the reservation that shadowSuffix names exist only while every node is in the shadow.
func (l *Licence) noteShadow(ctx context.Context, room *pb.GetRoomResponse, note record) error {
	watching := len(room.GetNodes()) > 0 && !slices.ContainsFunc(room.GetNodes(), func(n *pb.NodeRoom) bool { return !n.GetShadow() })
	switch {
	case watching && note["State"] != "ACTIVE":
		return l.reserve(ctx, l.Name+shadowSuffix, note, 0, "UNLIMITED")
	case !watching && note != nil:
		return l.Slurm.change(ctx, "delete", "ReservationName="+l.Name+shadowSuffix)
	}
	return nil
}

// Close withholds every licence, since nothing will follow the caps from now on. ctx may have ended.
func (l *Licence) Close(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), steadyFor)
	defer cancel()
	if err := l.Resize(ctx, time.Now(), nil); err != nil && !errors.Is(err, ErrNoLicence) && !errors.Is(err, exec.ErrNotFound) {
		slog.Warn("Slurm may go on starting jobs", "error", err)
	}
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
	create := func(size string) error {
		return l.Slurm.change(ctx, "create", "reservation", name, size, "StartTime=now", "Duration="+duration, "Users=root", "Flags=LICENSE_ONLY")
	}
	if create(size) == nil {
		return nil
	}
	// Slurm makes no reservation that takes their sum past the total, but it lets one grow.
	if err := create("Licenses=" + l.Name + ":0"); err != nil {
		return err
	}
	return l.Slurm.change(ctx, "update", name, size)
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
