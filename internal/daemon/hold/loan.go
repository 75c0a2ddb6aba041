package hold

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Slurm preempts for nodes, and not for licences. So where slurm.conf has only as many licences as accelerators,
// an urgent job on a full site would wait for those of its victims. While the caps power every accelerator, the
// first job in each partition's line is therefore excused its licences. What it owes is written in its
// AdminComment, which outlasts this process, and it takes them again once it runs or the caps bind.

// owes begins the AdminComment of a job that is excused. The count, a space and the earlier comment follow.
const owes = "splay-owes="

// preempts reports whether Slurm is set up to preempt.
func (s Slurm) preempts(ctx context.Context) bool {
	config, _ := s(ctx, "scontrol", "show", "config") // the next look asks again
	return strings.Contains(config, "preempt/") && !strings.Contains(config, "preempt/none")
}

// lend excuses the first job in each partition's line, if it needs more licences than are free.
func (l *Licence) lend(ctx context.Context, queue []pending, free int) error {
	lines, excused := map[string]bool{}, map[string]bool{}
	for _, job := range queue {
		if !lines[job.partition] && slices.Contains(inLine, job.reason) {
			lines[job.partition], excused[firstTask(job.id)] = true, job.need == 0 || job.need > free
		}
	}
	return l.excuse(ctx, excused)
}

// repay gives every job that is excused its licences again.
func (l *Licence) repay(ctx context.Context) error {
	if l.repaid {
		return nil
	}
	err := l.excuse(ctx, nil)
	l.repaid = err == nil
	return err
}

// excuse makes these the only jobs and tasks that are excused.
func (l *Licence) excuse(ctx context.Context, excused map[string]bool) error {
	l.repaid = false
	// Without --array, squeue folds a task that waits into its array's row, which shows no debt.
	rows, err := l.Slurm.table(ctx, "squeue", []string{"JobArrayID", "Licenses", "admin_comment"}, "--array", "--licenses="+l.Name)
	for _, row := range rows {
		asked, comment := counts(row[1]), row[2]
		switch debt, owing := strings.CutPrefix(comment, owes); {
		case owing == excused[row[0]]:
			continue
		case owing:
			debt, comment, _ = strings.Cut(debt, " ")
			asked[l.Name], _ = strconv.Atoi(debt)
		default:
			comment, asked[l.Name] = fmt.Sprintf("%s%d %s", owes, asked[l.Name], strings.TrimPrefix(comment, "(null)")), 0
		}
		var list []string
		for name, count := range asked {
			list = append(list, fmt.Sprintf("%s:%d", name, count))
		}
		slices.Sort(list)
		err = errors.Join(err, l.Slurm.change(ctx, "update", "JobId="+row[0], "Licenses="+strings.Join(list, ","), "AdminComment="+comment))
	}
	return err
}

// firstTask names the first task of an array, such as 7_1 for 7_[1-99:2%4]. scontrol does not read
// every list that squeue prints. Slurm gives a task that is changed a record of its own.
func firstTask(job string) string {
	array, tasks, listed := strings.Cut(job, "[")
	if end := strings.IndexAny(tasks, "-,%]"); listed && end >= 0 {
		return array + tasks[:end]
	}
	return job
}
