package hold

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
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

	// feederSuffix ends the name of the reservation of the nodes whose feeders have no watts left for them.
	feederSuffix = "-feeder-cap"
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
	renewed   time.Time
	watching  bool // every node of the last room was in the shadow, where jobs need nothing of splay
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
		if l.watching {
			return l.repay(ctx)
		}
		return errors.Join(l.withhold(ctx, base, total), l.repay(ctx))
	}
	l.watching = len(room.GetNodes()) > 0 && !slices.ContainsFunc(room.GetNodes(), func(n *pb.NodeRoom) bool { return !n.GetShadow() })

	unseen, closed, err := l.compare(ctx, room)
	if err != nil {
		return errors.Join(err, l.withhold(ctx, base, total))
	}
	// The feeders come first, since the licences that are then let go may be meant for other nodes.
	err = l.Slurm.reserveNodes(ctx, l.Name+feederSuffix, reservations, closed)
	allowed := min(l.allowance.Update(now, room, used-unseen), total)
	if failed := l.withhold(ctx, base, total-allowed); failed != nil {
		return errors.Join(err, failed)
	}

	reserved, _ := strconv.Atoi(own["Reserved"])
	foreign := max(reserved-l.size(base)-l.size(next), 0) // somebody else reserves these
	whenEmpty := min(l.allowance.WhenEmpty(room), total) - foreign
	var queue []pending
	if allowed -= foreign; allowed-used < int(room.GetGpus()) { // otherwise no job can be short of licences
		var failed error
		if queue, failed = l.queue(ctx, licences); failed != nil {
			return errors.Join(err, failed)
		}
	}
	if powersAll(room) && foreign == 0 && len(queue) > 0 && l.Slurm.preempts(ctx) {
		return errors.Join(err, l.keep(ctx, now, next, 0), l.lend(ctx, queue, allowed-used))
	}
	return errors.Join(err, l.repay(ctx), l.keep(ctx, now, next, l.turns.keep(now, queue, used, allowed, whenEmpty)))
}

// Close withholds every licence, since nothing will follow the caps from now on. ctx may have ended.
func (l *Licence) Close(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), steadyFor)
	defer cancel()
	if err := l.Resize(ctx, time.Now(), nil); err != nil && !errors.Is(err, ErrNoLicence) && !errors.Is(err, exec.ErrNotFound) {
		slog.Warn("Slurm may go on starting jobs", "error", err)
	}
}

// compare sets what Slurm has given out on each node beside what splay finds there. It returns how many
// more accelerators are taken than splay counts, and Slurm's names for the nodes that are closed.
// A job that has yet to show counts, with licences or without. One that Slurm has given up with its node does not.
func (l *Licence) compare(ctx context.Context, room *pb.GetRoomResponse) (unseen int, closed []string, _ error) {
	if powersAll(room) || len(room.GetNodes()) == 0 {
		return 0, nil, nil
	}
	nodes := map[string]*pb.NodeRoom{}
	for _, node := range room.GetNodes() {
		nodes[node.GetName()] = node
	}
	hosts, err := l.Slurm.hosts(ctx, maps.Keys(nodes))
	given := map[*pb.NodeRoom]int{} // one of splay's nodes may be several of Slurm's
	for _, h := range hosts {
		if node := nodes[h.node]; node != nil {
			if given[node] += h.used; node.GetClosed() {
				closed = append(closed, h.name)
			}
		}
	}
	for node, more := range given {
		for _, gpus := range node.GetGangs() {
			more -= int(gpus)
		}
		if more > 0 && !node.GetShadow() || more < 0 && node.GetSilent() {
			unseen += more
		}
	}
	return unseen, closed, err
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
