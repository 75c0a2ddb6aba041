//go:build nvml && slurm

package e2e

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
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

// notedGate runs splay's gate, and notes when that lets Slurm go on.
const notedGate = `#!/bin/sh
%[1]s/splay-gate.real
echo "$SLURM_JOB_ID $(/bin/date +%%s.%%N)" >>%[1]s/passed
`

// longestPassed returns the longest that a job's gate ended before that of a job with a lower number, and how many have ended.
func (s *slurmSite) longestPassed() (seconds float64, gates int) {
	ended := map[int]float64{}
	for line := range strings.Lines(string(must(os.ReadFile(filepath.Join(s.dir, "passed"))))) {
		var m moment
		must(fmt.Sscan(line, &m.job, &m.at))
		ended[m.job] = m.at
	}
	latest := 0.0
	for _, job := range slices.Sorted(maps.Keys(ended)) {
		seconds = max(seconds, latest-ended[job])
		latest = max(latest, ended[job])
	}
	return seconds, len(ended)
}

// The order is judged where splay's part ends. From there Slurm takes a time of its own to launch each job.
func TestSlurmsThousandJobsStartInOrderWithinTheCap(t *testing.T) {
	s := newQueuedSlurmSite(t, 2*time.Second)
	gate := filepath.Join(s.dir, "splay-gate")
	check(os.Rename(gate, gate+".real"))
	s.write("splay-gate", fmt.Sprintf(notedGate, s.dir))
	check(os.Chmod(gate, 0o755))
	s.tool("scontrol update PartitionName=batch State=UP")
	running, most := 0, 0
	for _, m := range s.drain(queueJobs) {
		running += m.change
		most = max(most, running)
	}
	highestW := s.read().highestW
	passedFor, gates := s.longestPassed()
	t.Logf("at most %d ran at once, and none passed the gate more than %.2f s before an earlier one; limits of %.0f W at most", most, passedFor, highestW)
	if most > queuePowered || highestW > float64(capFor(queueNodes, queuePowered)) {
		t.Error("jobs started over the budget")
	}
	// Gates that are opened together end in any order.
	if gates != queueJobs || passedFor > 1 {
		t.Errorf("%d jobs passed the gate, or some out of their order", gates)
	}
	placed := placesInLog(s.slurmctld, `(?:Allocate|Started) JobId=(\d+)`)
	given := placesInLog(s.holder, `a job may start job=(\d+)`)
	if len(placed) != queueJobs || len(given) != queueJobs {
		t.Fatalf("%d jobs were placed, and %d were given their watts", len(placed), len(given))
	}
	for job := range given {
		for later := range given {
			if job < later && placed[job] < placed[later] && given[later] < given[job] {
				t.Fatalf("job %d was given its watts before job %d, which was submitted and placed first", later, job)
			}
		}
	}
}

// placesInLog returns the order in which a daemon has logged some jobs. The pattern's group matches their numbers.
func placesInLog(d *daemon, pattern string) map[int]int {
	places := map[int]int{}
	for i, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(d.output(), -1) {
		places[must(strconv.Atoi(match[1]))] = i
	}
	return places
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
