package hold

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Slurm keeps nodes for the job that is next, but passes over one that lacks licences, so smaller jobs take
// each licence as it comes free. A second reservation therefore keeps them all until that job fits.
// Slurm then starts it first, in its own order.

// passOverFor is how long no room is kept for a job that had room, and was then held by something else.
const passOverFor = 10 * time.Minute

// pending is a job in Slurm's queue.
type pending struct {
	id, partition  string
	tier, priority int
	need           int
	reason         string // Slurm's, for which it waits
	nodes          string // those that it names
	// held says that it asks for the licence. That leaves out a heterogeneous job: only
	// Slurm's backfill starts those, and others would take their room first.
	held bool
}

// queue returns the jobs that lack no other licence, in the order in which Slurm tries them.
func (l *Licence) queue(ctx context.Context, licences map[string]record) ([]pending, error) {
	rows, err := l.Slurm.table(ctx, "squeue", []string{"JobArrayID", "Partition", "PriorityLong", "Reason", "ReqNodes", "Licenses"}, "--states=PENDING", "--sort=V,i")
	if err != nil || len(rows) == 0 {
		return nil, err
	}
	partitions, err := l.Slurm.show(ctx, "partitions", "PartitionName")
	var queue []pending
	for _, row := range rows {
		asked := counts(strings.TrimPrefix(row[5], "(null)"))
		_, asks := asked[l.Name] // for none, while it is excused
		job := pending{id: row[0], partition: row[1], need: asked[l.Name], reason: row[3], nodes: row[4], held: asks && whole(row[0]) == row[0]}
		if delete(asked, l.Name); lacksAny(asked, licences) {
			continue
		}
		job.priority, _ = strconv.Atoi(row[2])
		for partition := range strings.SplitSeq(row[1], ",") {
			tier, _ := strconv.Atoi(partitions[partition]["PriorityTier"])
			job.tier = max(job.tier, tier)
		}
		queue = append(queue, job)
	}
	slices.SortStableFunc(queue, func(a, b pending) int { return cmp.Or(b.tier-a.tier, b.priority-a.priority) })
	return queue, err
}

func lacksAny(asked map[string]int, licences map[string]record) bool {
	for name, count := range asked {
		if free, _ := strconv.Atoi(licences[name]["Free"]); free < count {
			return true
		}
	}
	return false
}

// inLine are the reasons of a job that waits only for other jobs.
var inLine = []string{"Licenses", "None", "Priority", "Resources"}

// turns decides whose turn it is. Slurm looks at a job's licences before its nodes, so only a job that has
// had room shows whether it can use it. One that cannot, say because a node that it needs is down, is passed over.
type turns struct {
	offered    map[string]bool      // the jobs that had room last time
	passedOver map[string]time.Time // until when
}

// lackNodes are those of the reasons in line that more licences would not end.
var lackNodes = []string{"Priority", "Resources"}

// keep returns how many licences to reserve. That is none if every job in line fits within those allowed.
// Otherwise it leaves free only those of the jobs ahead of the first that does not. A job that needs
// more than an empty site would allow does not count. One that lacks nodes may do so for days,
// so a later job need not fit beside it.
func (t *turns) keep(now time.Time, queue []pending, used, allowed, whenEmpty int) int {
	offered := t.offered
	if t.offered = map[string]bool{}; t.passedOver == nil {
		t.passedOver = map[string]time.Time{}
	}
	maps.DeleteFunc(t.passedOver, func(_ string, until time.Time) bool { return now.After(until) })
	ahead, starting := 0, 0 // the licences of the jobs that fit, and of those among them that lack nothing else
	for _, job := range queue {
		_, passed := t.passedOver[job.id]
		switch {
		case !slices.Contains(inLine, job.reason):
			if offered[job.id] {
				t.passedOver[job.id] = now.Add(passOverFor)
			}
		case passed || job.need > whenEmpty:
		case used+starting+job.need <= allowed:
			if ahead, t.offered[job.id] = ahead+job.need, true; !slices.Contains(lackNodes, job.reason) {
				starting += job.need
			}
		case ahead == 0: // the licences that come free before the next look are kept too
			return whenEmpty
		default:
			return max(allowed-used-ahead, 0)
		}
	}
	return 0
}
