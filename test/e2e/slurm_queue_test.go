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

var thousandTwins = flag.Duration("thousand-twins", 0, "run TestSlurmsThousandJobsAreAsFastAsInSplaysQueue, with jobs that last this long")

// A thousand jobs of one accelerator run on 40, of which the cap powers 34.
const queueJobs, queueNodes, queuePowered = 1000, 5, 34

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

// readyForQueue gives a site timedScript, and a swing budget under which the cap holds the jobs back before the ramp does.
func (f *fleet) readyForQueue() {
	f.write("timed", timedScript)
	f.write("times", "")
	for _, name := range []string{"timed", "times"} {
		check(os.Chmod(filepath.Join(f.dir, name), 0o666))
	}
	f.run("swing set 1MW")
}

// newQueuedSlurmSite has the thousand jobs pending in a partition that is down.
func newQueuedSlurmSite(t *testing.T, each time.Duration) *slurmSite {
	t.Helper()
	nvmltest.Install(t)
	s := newSlurmSite(t, queueNodes, capFor(queueNodes, queuePowered))
	s.readyForQueue()
	s.tool("scontrol update PartitionName=batch State=DOWN")
	for i := range queueJobs {
		s.tool("sbatch --gpus 1 --output /dev/null timed", fmt.Sprint(i), fmt.Sprint(each.Seconds()))
	}
	return s
}

func TestSlurmsThousandJobsStartInOrderWithinTheCap(t *testing.T) {
	s := newQueuedSlurmSite(t, 2*time.Second)
	s.tool("scontrol update PartitionName=batch State=UP")
	running, most, passedFor := 0, 0, 0.0
	var starts []moment
	for _, m := range s.drain(queueJobs) {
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
	highestW := s.read().highestW
	t.Logf("at most %d ran at once, and none started more than %.2f s before an earlier one; limits of %.0f W at most", most, passedFor, highestW)
	// Jobs that are let through together reach their nodes in any order.
	if most > queuePowered || highestW > float64(capFor(queueNodes, queuePowered)) || passedFor > 1 {
		t.Error("jobs started over the budget or out of their order")
	}
}

// The same jobs go to Slurm, and to splay's own queue on a twin site.
func TestSlurmsThousandJobsAreAsFastAsInSplaysQueue(t *testing.T) {
	if *thousandTwins == 0 {
		t.Skip("it takes six minutes with -thousand-twins 10s")
	}
	s := newQueuedSlurmSite(t, *thousandTwins)
	own := newFleet(t, queueNodes, "schedule", capFor(queueNodes, queuePowered))
	own.readyForQueue()
	own.write("own", fmt.Sprintf("exec sh timed $SPLAY_ARRAY_INDEX %g\n", thousandTwins.Seconds()))
	check(os.Chmod(filepath.Join(own.dir, "own"), 0o666))
	s.tool("scontrol update PartitionName=batch State=UP")
	own.run(fmt.Sprintf("submit --gpus 1 --array 0-%d --dir %s -- sh own", queueJobs-1, own.dir))

	took := func(all []moment) float64 { return all[len(all)-1].at - all[0].at }
	slurms, splays := took(s.drain(queueJobs)), took(own.drain(queueJobs))
	a, o := s.read().goodput(), own.read().goodput()
	t.Logf("goodput %.4f in %.0f s under Slurm, and %.4f in %.0f s in splay's queue", a, slurms, o, splays)
	if !(math.Abs(a-o) <= 0.005) {
		t.Error("the goodputs differ by more than 0.005")
	}
}
