//go:build nvml && (slurm || kubernetes)

package e2e

import (
	"context"
	"fmt"
	"math"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/daemon/nvml/nvmltest"
)

// What must hold beneath any scheduler, and the means of running that scheduler's programs.

func (f *fleet) program(ctx context.Context, line string, more ...string) *exec.Cmd {
	words := strings.Fields(line)
	cmd := exec.CommandContext(ctx, words[0], append(words[1:], more...)...)
	cmd.Dir = f.dir
	return cmd
}

// tool runs a program, which must succeed.
func (f *fleet) tool(line string, more ...string) string {
	f.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	output, err := f.program(ctx, line, more...).CombinedOutput()
	if err != nil {
		f.Fatalf("%s: %v\n%s", line, err, output)
	}
	return string(output)
}

// sees waits until a program prints just this.
func (f *fleet) sees(line, want string) {
	f.Helper()
	var got []byte
	defer func() {
		if string(got) != want {
			f.Logf("it printed %q", got)
		}
	}()
	f.eventually(fmt.Sprintf("%s prints %q", line, want), func() bool {
		got, _ = f.program(context.Background(), line).CombinedOutput()
		return string(got) == want
	})
}

// newMixedFleet starts a fleet whose nodes each have their own settings, such as "adopt, feeder: 1".
func newMixedFleet(t *testing.T, capW int, modes ...string) *fleet {
	t.Helper()
	f := newFleet(t, 0, "", capW)
	for i, mode := range modes {
		name := fmt.Sprint("n", i+1)
		f.mu.Lock()
		f.cards[name] = must(nvmltest.OpenCards(filepath.Join(f.dir, name+".cards")))
		f.mu.Unlock()
		f.startAgent(name, mode)
	}
	f.matches("nodes", fmt.Sprintf(`(?s)(ready.*){%d}`, len(modes)))
	return f
}

// capFor returns the cap under which governed nodes can power so many accelerators.
// A node's floor is 2,424 W, and each accelerator needs 128 W more for half its peak.
func capFor(nodes, accelerators int) int { return 2424*nodes + 128*accelerators + 20 }

// shadowW is the floor of a node in the shadow, which is its peak.
const shadowW = 6380

// describe says who has a job and what it is made of.
func describe(j *pb.Job) string {
	return fmt.Sprintf("%s has %d on %d nodes at priority %d", j.GetUser(), j.GetSpec().GetGpus(), j.GetNodes(), j.GetSpec().GetPriority())
}

// The site of breaksALock, which could draw 36,600 W.
const lockNodes, lockCapW = 6, 23_000

// breaksALock fills the site with identical jobs of two accelerators, and throws them into step.
func (f *fleet) breaksALock(start func(name string)) {
	const jobs = 4 * lockNodes
	coherence := func() *pb.GetCoherenceResponse { return must(f.GetCoherence(f.Context(), &pb.GetCoherenceRequest{})) }
	f.read()
	// One at a time, since the slurmd of Slurm 22.05 can crash when it launches several steps at once.
	for i := range jobs {
		start(fmt.Sprint("j", i))
		f.training(i + 1)
	}
	f.running(jobs)
	f.eventually("the rhythms are known", func() bool { return coherence().GetRhythmicJobs() == jobs })
	before, locked := coherence().GetOrders(), time.Now()
	// Unequal limits may part the jobs before any offset is needed, so they are held together until one is ordered.
	f.follow("j0")
	f.eventually("offsets are ordered", func() bool { return coherence().GetOrders() > before })
	f.follow("")
	// Random phases would give about 1/√24, or 0.2.
	f.eventually("the lock is broken", func() bool { return f.order() < 0.4 })
	m := f.read()
	if f.Logf("the lock was broken in %.1f s; the limits came to %.0f W at most", time.Since(locked).Seconds(), m.highestW); m.highestW > lockCapW {
		f.Error("that is over the cap")
	}
}

// The site of a race, which could draw 24,400 W, how long it runs, and how many races are run.
const (
	raceNodes, raceCapW = 4, 21_000
	warmUp, measureFor  = 30 * time.Second, 60 * time.Second
	races               = 3
)

type shape struct {
	nodes, each int
	periodS     float64
}

// matchesSplaysOwn compares the goodput of adopted and submitted jobs over races on fresh sites. Two sites that run
// the same jobs differ by about 0.002 by chance, since each learns its jobs for itself, so the mean is judged.
func matchesSplaysOwn(t *testing.T, race func(t *testing.T) (lead float64)) {
	mean := 0.0
	for i := range races {
		if !t.Run(fmt.Sprint("race", i+1), func(t *testing.T) { mean += race(t) / races }) {
			return
		}
	}
	if t.Logf("adopted less submitted: %+.4f", mean); !(math.Abs(mean) <= 0.005) {
		t.Error("the goodputs differ by more than 0.005")
	}
}

// race fills the site, and beside it a twin whose jobs are submitted to splay. It returns by how much its own goodput is higher.
func (f *fleet) race(start func(name string, job shape)) float64 {
	own := newFleet(f.T, raceNodes, "schedule", raceCapW)
	jobs := []shape{{2, 8, 3.1}, {1, 4, 2.3}, {1, 4, 1.9}, {1, 2, 2.7}, {1, 2, 1.7}, {1, 2, 3.7}, {1, 2, 2.1}}
	for i, job := range jobs {
		name := fmt.Sprint("j", i)
		start(name, job)
		own.run(fmt.Sprintf("submit --gpus %d --dir %s -- sh rank %s %d %g", job.nodes*job.each, own.dir, name, job.nodes, job.periodS))
		f.training(i + 1)
	}
	own.training(len(jobs))
	// From one start, the two sites meet the same coincidences. The jump to it costs each site a different
	// amount, by where its jobs were, so it comes an iteration or two before the measurement.
	const settle = 6 * time.Second
	time.Sleep(warmUp - settle)
	f.lock()
	own.lock()
	time.Sleep(settle)
	f.read()
	own.read()
	time.Sleep(measureFor)
	a, o := f.read(), own.read()
	f.Logf("goodput %.4f adopted, and %.4f submitted to splay; limits of %.0f W and %.0f W at most", a.goodput(), o.goodput(), a.highestW, o.highestW)
	lead := a.goodput() - o.goodput()
	if !(math.Abs(lead) <= 0.008) || max(a.highestW, o.highestW) > raceCapW {
		f.Error("the goodputs differ by more than chance explains, or the limits passed the cap")
		for _, site := range []*fleet{f, own} {
			f.Log("\n" + site.run("nodes") + site.run("jobs"))
		}
	}
	return lead
}
