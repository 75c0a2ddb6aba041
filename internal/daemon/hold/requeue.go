package hold

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"splay/internal/base/durable"
)

// A job is chosen for requeueing by a listing that may be seconds old. Its user may have cancelled it since, or the operator
// may have let it through the gate. So each is read again just before, while `splay-gate open` is locked out.

// lentSuffix ends the name of a file which says that a job has --no-requeue, whatever Slurm shows.
const lentSuffix = ".no-requeue"

// grounds reports whether a job may still be requeued, given its parts as they are now.
type grounds func(parts []*job) bool

// requeue requeues the attempt that a listed job is a part of, if that is still Slurm's and the grounds hold.
// It does so even against --no-requeue, so grounds that allow a job which has begun must look at that.
func (g *Gate) requeue(ctx context.Context, listed *job, still grounds) (done bool, _ error) {
	lock, err := os.Open(g.Settings.Gate)
	if err != nil {
		return false, err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return false, fmt.Errorf("cannot keep `splay-gate open` out of %s: %w", g.Settings.Gate, err)
	}
	parts, err := g.reread(ctx, listed)
	if len(parts) == 0 || !still(parts) {
		return false, err
	}
	if !parts[0].requeue {
		defer g.takeBackRequeue(context.WithoutCancel(ctx), parts)
		if err := g.lendRequeue(ctx, parts); err != nil || !still(parts) {
			return false, err
		}
	}
	// Without Incomplete, Slurm would bring back a job that has been cancelled or has finished in the meantime.
	err = g.Slurm.change(ctx, "requeue", "Incomplete", whole(listed.ref))
	return err == nil, err
}

// reread returns the parts of a listed job's attempt as they are now. There are none once it has lost its nodes.
func (g *Gate) reread(ctx context.Context, listed *job) ([]*job, error) {
	jobs, err := g.readJobs(ctx, "--jobs="+listed.first)
	return slices.DeleteFunc(jobs, func(j *job) bool { return !j.placed() || g.policy.gang(j) != g.policy.gang(listed) }), err
}

// readJobs is [Slurm.jobs], with each job's own choice of whether it may be requeued.
func (g *Gate) readJobs(ctx context.Context, filters ...string) ([]*job, error) {
	jobs, err := g.Slurm.jobs(ctx, filters...)
	for _, j := range jobs {
		j.requeue = j.requeue && !g.lent[j.id]
	}
	return jobs, err
}

// waits is the grounds for requeueing a job that must not have begun.
func (g *Gate) waits(parts []*job) bool {
	return !g.isOpen() && slices.ContainsFunc(parts, func(j *job) bool { return j.state == configuring && g.holds(j.id) })
}

// isOpen reports whether the operator lets all jobs through.
func (g *Gate) isOpen() bool {
	_, err := os.Stat(filepath.Join(g.Settings.Gate, "open"))
	return err == nil
}

// holds reports whether a job's gate is reading its pipe, and has not been woken. A gate takes only one of the lines that wake it.
func (g *Gate) holds(id string) bool {
	writer, err := unix.Open(g.pipe(id), unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0) // which fails if nobody reads
	if err != nil {
		return false
	}
	defer unix.Close(writer)
	reader, err := unix.Open(g.pipe(id), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(reader)
	unread, err := unix.Poll([]unix.PollFd{{Fd: int32(reader), Events: unix.POLLIN}}, 0)
	return err == nil && unread == 0
}

func (g *Gate) lentFile(id string) string { return filepath.Join(g.Settings.Gate, id+lentSuffix) }

// lendRequeue lets Slurm requeue a job that has --no-requeue. It writes that down first, for the next process.
func (g *Gate) lendRequeue(ctx context.Context, parts []*job) error {
	for _, j := range parts {
		if err := durable.WriteFile(g.lentFile(j.id), nil, 0o644); err != nil {
			return err
		}
		g.lent[j.id] = true
		if err := g.Slurm.change(ctx, "update", "JobId="+j.ref, "Requeue=1"); err != nil {
			return err
		}
	}
	return nil
}

// takeBackRequeue undoes lendRequeue. What fails is left to [Gate.settleLoans].
func (g *Gate) takeBackRequeue(ctx context.Context, parts []*job) {
	for _, j := range parts {
		if err := g.Slurm.change(ctx, "update", "JobId="+j.ref, "Requeue=0"); err != nil {
			slog.Warn("a job has yet to get its --no-requeue back", "job", j.ref, "error", err)
			continue
		}
		g.forgetLoan(j.id)
	}
}

func (g *Gate) forgetLoan(id string) {
	delete(g.lent, id)
	_ = os.Remove(g.lentFile(id)) // one that stays only has the setting made again
}

// readLoans finds the jobs that an earlier process left requeueable.
func (g *Gate) readLoans() {
	g.lent = map[string]bool{}
	ids, _ := g.named(lentSuffix) // each listing reports that error
	for _, id := range ids {
		g.lent[id] = true
	}
}

// settleLoans gives --no-requeue back to each job that still lacks it.
func (g *Gate) settleLoans(ctx context.Context) {
	for id := range g.lent {
		switch j, err := g.Slurm.job(ctx, id); {
		case j != nil:
			g.takeBackRequeue(ctx, []*job{j})
		case err == nil:
			g.forgetLoan(id)
		}
	}
}
