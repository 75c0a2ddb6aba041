//go:build nvml && slurm

package e2e

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/daemon/nvml/nvmltest"
)

// These are for TestSlurmsThousandJobs.
var (
	queuedFor    = flag.Duration("queued-jobs-last", 3*time.Second, "how long each job trains")
	queuePowered = flag.Int("queued-jobs-powered", 34, "how many of the 40 accelerators the cap can power")
	queuePaced   = flag.Bool("queued-jobs-paced", false, "keep the default swing budget")
)

// timedScript trains on one accelerator for a while, and notes when it begins and ends. Its arguments are the job's number and its seconds.
const timedScript = `#!/bin/sh
echo "$1 $(date +%s.%N) 1" >>times
timeout "$2" sh rank "j$1" 1 "1.$(($1 % 7 + 2))"
echo "$1 $(date +%s.%N) -1" >>times
`

// moment is a line of timedScript's.
type moment struct {
	job, change int
	at          float64
}

// drain waits until so many jobs have ended, and returns what they noted in order of time.
func (f *fleet) drain(jobs int) (moments []moment) {
	f.Helper()
	for len(moments) < 2*jobs {
		var lines []string
		f.eventually("another job starts or ends", func() bool {
			lines = strings.Split(string(must(os.ReadFile(filepath.Join(f.dir, "times")))), "\n")
			return len(lines)-1 > len(moments)
		})
		for _, line := range lines[len(moments) : len(lines)-1] {
			var m moment
			must(fmt.Sscan(line, &m.job, &m.at, &m.change))
			moments = append(moments, m)
		}
		time.Sleep(200 * time.Millisecond)
	}
	slices.SortFunc(moments, func(a, b moment) int { return cmp.Compare(a.at, b.at) })
	return moments
}

// The same jobs go to Slurm, and to splay's own queue on a twin site.
func TestSlurmsThousandJobsStartInOrderAndAsFastAsSplaysOwn(t *testing.T) {
	const jobs, nodes = 1000, 5
	powered := *queuePowered
	nvmltest.Install(t)
	capW := capFor(nodes, powered)
	s, own := newSlurmSite(t, nodes, capW), newFleet(t, nodes, "schedule", capW)
	for _, f := range []*fleet{s.fleet, own} {
		f.write("timed", timedScript)
		f.write("times", "")
		if !*queuePaced { // the ramp would hold these short jobs back before the cap did
			f.run("swing set 1MW")
		}
		for _, name := range []string{"timed", "times"} {
			check(os.Chmod(filepath.Join(f.dir, name), 0o666))
		}
	}
	s.tool("scontrol update PartitionName=batch State=DOWN")
	for i := range jobs {
		s.tool("sbatch --gpus 1 --output /dev/null timed", fmt.Sprint(i), fmt.Sprint(queuedFor.Seconds()))
	}
	own.write("own", fmt.Sprintf("exec sh timed $SPLAY_ARRAY_INDEX %g\n", queuedFor.Seconds()))
	check(os.Chmod(filepath.Join(own.dir, "own"), 0o666))
	s.tool("scontrol update PartitionName=batch State=UP")
	own.run(fmt.Sprintf("submit --gpus 1 --array 0-%d --dir %s -- sh own", jobs-1, own.dir))

	moments, twins := s.drain(jobs), own.drain(jobs)
	// Jobs that are let through together reach their nodes in any order.
	const together = 1.0
	running, most, passedFor := 0, 0, 0.0
	var starts []moment
	for _, m := range moments {
		running += m.change
		most = max(most, running)
		if m.change < 0 {
			continue
		}
		if i := slices.IndexFunc(starts, func(earlier moment) bool { return earlier.job > m.job }); i >= 0 {
			passedFor = max(passedFor, m.at-starts[i].at)
		}
		starts = append(starts, m)
	}
	a, o := s.read(), own.read()
	took := func(all []moment) float64 { return all[len(all)-1].at - all[0].at }
	t.Logf("at most %d ran at once, and none started more than %.2f s before an earlier one; limits of %.0f W at most", most, passedFor, a.highestW)
	t.Logf("goodput %.4f in %.0f s under Slurm, and %.4f in %.0f s in splay's queue", a.goodput(), took(moments), o.goodput(), took(twins))
	if most > powered || a.highestW > float64(capW) || passedFor > together {
		t.Error("jobs started over the budget or out of their order")
	}
	if !(math.Abs(a.goodput()-o.goodput()) <= 0.005) {
		t.Error("the goodputs differ by more than 0.005")
	}
}
