package hold

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// extendEvery is how often the jobs on floored nodes are listed.
	extendEvery = 10 * time.Second
	// lostPart is the part of its time that a job is taken to lose at the floor. The default curve loses two thirds.
	// It is under 1, so a job that hangs still ends, after four times its limit at most.
	lostPart = 0.75
)

// timeLimits gives Slurm's jobs back the time that they lose at the floor. Slurm's limits are whole minutes,
// and a job may reach its limit before the power returns, so each minute is given as it begins to be needed.
//
// The service on a backup host does the same, and the two share nothing but Slurm. So every raise of a limit pays what is owed,
// whoever made it. A job's first minute waits for the second listing, by which time both have seen the limit that it began with.
type timeLimits struct {
	jobs map[string]account
	// last is when the jobs were last listed, or zero if no node has been floored since.
	last time.Time
	// deferred says that some job is owed its first minute.
	deferred bool
}

// account is a running job's, as of the last listing.
type account struct {
	owed  time.Duration // the time that it has lost, less what it was given
	limit int           // in minutes
}

// extend takes the nodes that are at their floors now, and any other jobs that are.
func (t *timeLimits) extend(ctx context.Context, slurm Slurm, now time.Time, floored, crawling []string) error {
	if len(floored)+len(crawling) == 0 && !t.deferred {
		t.last = time.Time{}
		return nil
	}
	if t.last.IsZero() {
		t.last = now.Add(-extendEvery)
	}
	elapsed := now.Sub(t.last)
	if elapsed < extendEvery {
		return nil
	}
	slowed, err := slowedJobs(ctx, slurm, floored)
	if err != nil {
		return err
	}
	for _, job := range crawling {
		slowed[job] = true
	}
	// The parts of a heterogeneous job wait for each other, and each has a limit.
	rows, err := slurm.table(ctx, "squeue", []string{"JobArrayID", "TimeLimit", "TimeLeft"}, "--states=RUNNING")
	if err != nil {
		return err
	}
	before, raised := t.jobs, map[int][]string{} // by their new limits
	t.jobs, t.last, t.deferred = map[string]account{}, now, false
	for _, row := range rows {
		job := row[0]
		limit, limited := minutes(row[1])
		if !limited {
			continue
		}
		a, seen := before[job]
		// A raise counts once it shows, since a command may fail for only some of its jobs. An operator's pays for a minute ahead at most.
		if seen && limit > a.limit {
			a.owed = max(a.owed-time.Duration(limit-a.limit)*time.Minute, -time.Minute)
		}
		if slowed[whole(job)] {
			a.owed += time.Duration(lostPart * float64(elapsed))
		}
		a.limit = limit
		t.jobs[job] = a
		more := int(max(a.owed+time.Minute-1, 0) / time.Minute)
		left, _ := minutes(row[2])
		switch {
		case more == 0:
		case !seen && left > 0:
			t.deferred = true
		default:
			raised[limit+more] = append(raised[limit+more], job)
		}
	}
	for limit, all := range raised {
		for jobs := range slices.Chunk(all, mostNames) {
			list := strings.Join(jobs, ",")
			slog.Warn("raising the time limit of jobs that run at the floor", "jobs", list, "minutes", limit)
			err = errors.Join(err, slurm.change(ctx, "update", "JobId="+list, fmt.Sprint("TimeLimit=", limit)))
		}
	}
	return err
}

// minutes reads a limit as squeue prints it, [DAYS-][HOURS:]MINUTES:SECONDS. It reports false for a word, such as UNLIMITED.
func minutes(limit string) (sum int, ok bool) {
	parts := strings.Split(strings.Replace(limit, "-", ":", 1), ":")
	slices.Reverse(parts)
	for i, unit := range []int{0, 1, 60, 24 * 60}[:min(len(parts), 4)] {
		count, err := strconv.Atoi(parts[i])
		if err != nil {
			return 0, false
		}
		sum += count * unit
	}
	return sum, true
}

// slowedJobs returns the jobs that have accelerators, and run on any of some nodes.
// A job may get them without naming any, so it is its allocation that counts.
func slowedJobs(ctx context.Context, slurm Slurm, nodes []string) (map[string]bool, error) {
	details, err := slurm(ctx, "scontrol", "--all", "--details", "--oneliner", "show", "job")
	if err != nil {
		return nil, err
	}
	accelerated, id := map[string]bool{}, ""
	for line := range strings.Lines(details) {
		if rest, begins := strings.CutPrefix(line, "JobId="); begins {
			id, _, _ = strings.Cut(rest, " ")
		}
		for _, found := range allocation.FindAllStringSubmatch(line, -1) {
			accelerated[id] = accelerated[id] || gpusIn(found[2]) > 0
		}
	}
	slowed := map[string]bool{}
	for names := range slices.Chunk(nodes, mostNames) {
		rows, err := slurm.table(ctx, "squeue", []string{"JobArrayID", "JobID"}, "--states=RUNNING", "--nodelist="+strings.Join(names, ","))
		if err != nil {
			return nil, err
		}
		for _, row := range rows {
			if accelerated[row[1]] {
				slowed[whole(row[0])] = true
			}
		}
	}
	return slowed, nil
}
