//go:build nvml

package e2e

import (
	"context"
	"fmt"
	"math"
	"math/cmplx"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/daemon/guardd"
	"splay/internal/daemon/nvml/nvmltest"
	"splay/internal/lab/scenario"
)

// The figures of the stand-in cards and their nodes, and of a training job on them.
const (
	baseW, peakW, floorW, idleW = 500, 700, 229, 70
	exchangeW                   = 150
	duty                        = 0.7
)

// rankScript is one node's part of a training job, whichever scheduler starts it. It says where
// it is, and the fleet then has its cards draw. Its arguments are the job's name, nodes and period.
const rankScript = `#!/bin/sh
echo "$1 $2 $3 ${SPLAY_HOOK##*-} ${SPLAY_NODE_GPUS:-$CUDA_VISIBLE_DEVICES} $$" >>ranks
until [ -e "end-$1" ] || [ -e end ]; do sleep 1; done
`

// fleet is a site whose nodes have stand-in drivers, and the physics of the jobs on them. The physics
// knows nothing of splay: a job runs as fast as the lowest limit among its cards allows.
type fleet struct {
	shell
	*client.Client
	address    string
	controller *daemon
	agents     map[string]*daemon
	cards      map[string]*[8]nvmltest.Card

	mu    sync.Mutex
	gangs map[string]*gang
	meter meter
	// leader, if set, is a job that all the others keep in step with.
	leader *gang
}

type gang struct {
	pids    []int
	nodes   int
	cards   []*nvmltest.Card
	periodS float64
	phase   float64 // from 0 to 1; it computes up to duty
}

// meter sums up a stretch of time.
type meter struct {
	workS, cardS float64 // in accelerator-seconds: at full speed, and in all
	highestW     float64 // of the sum of the limits in effect, and the nodes' bases
}

// newFleet starts a controller, and the agents of nodes n1, n2 and so on. The stand-in driver must be installed.
func newFleet(t *testing.T, nodes int, mode string, capW int) *fleet {
	t.Helper()
	f := &fleet{shell: newShell(t), agents: map[string]*daemon{}, cards: map[string]*[8]nvmltest.Card{}, gangs: map[string]*gang{}}
	f.address, f.controller = f.startController(fmt.Sprint(capW, "W"))
	profile := must(client.ReadProfile(filepath.Join(f.dir, "splay", client.ProfileFile)))
	f.Client = must(client.New(must(profile.Config())))
	f.write("rank", rankScript)
	f.write("ranks", "")
	for _, name := range []string{"rank", "ranks"} { // for jobs that run under another id
		check(os.Chmod(filepath.Join(f.dir, name), 0o666))
	}
	for i := range nodes {
		name := fmt.Sprint("n", i+1)
		f.cards[name] = must(nvmltest.OpenCards(filepath.Join(f.dir, name+".cards")))
		f.startAgent(name, mode)
	}
	f.matches("nodes", fmt.Sprintf(`(?s)(ready.*){%d}`, nodes))

	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { f.play(ctx) })
	t.Cleanup(func() {
		f.write("end", "")
		stop()
		running.Wait()
	})
	return f
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// on runs one of splay's commands on a node.
func (f *fleet) on(node, line string) *daemon {
	cmd := f.command(context.Background(), line+" --config "+node+".yaml")
	cmd.Env = append(cmd.Env, "STAND_IN_CARDS="+filepath.Join(f.dir, node+".cards"))
	return f.launch(cmd)
}

// startAgent states no mode if that is "".
func (f *fleet) startAgent(node, mode string) {
	settings := fmt.Sprintf("hardware: {base_w: %d}", baseW)
	if mode != "" {
		settings += ", mode: " + mode
	}
	f.configureNode(f.address, node, settings)
	f.agents[node] = f.on(node, "agent")
}

// killSplay kills the controller, and every agent and guard.
func (f *fleet) killSplay() {
	_ = f.controller.end(syscall.SIGKILL)
	for node, agent := range f.agents {
		_ = agent.end(syscall.SIGKILL)
		if err := guardd.End(filepath.Join(f.dir, node)); err != nil {
			f.Fatal(err)
		}
	}
}

func (f *fleet) play(ctx context.Context) {
	curve := must(scenario.Parse([]byte(`{"duration_s": 1, "site": {"cap_w": 1e6, "nodes": 1, "accelerators_per_node": 8}, "jobs": []}`))).Accelerator.SpeedCurve
	known, last := 0, time.Now()
	for tick := time.Tick(2 * time.Millisecond); ctx.Err() == nil; <-tick {
		lines := strings.Split(string(must(os.ReadFile(filepath.Join(f.dir, "ranks")))), "\n")
		now := time.Now()
		f.mu.Lock()
		for ; known < len(lines)-1; known++ {
			f.join(strings.Fields(lines[known]))
		}
		f.step(curve, now.Sub(last).Seconds())
		f.mu.Unlock()
		last = now
	}
}

// join takes a line of rankScript's.
func (f *fleet) join(rank []string) {
	name, node, pid := rank[0], rank[3], must(strconv.Atoi(rank[5]))
	if f.gangs[name] == nil {
		f.gangs[name] = &gang{nodes: must(strconv.Atoi(rank[1])), periodS: must(strconv.ParseFloat(rank[2], 64))}
	}
	g := f.gangs[name]
	g.pids = append(g.pids, pid)
	for index := range strings.SplitSeq(rank[4], ",") {
		card := &f.cards[node][must(strconv.Atoi(index))]
		card.PID.Store(uint32(pid))
		g.cards = append(g.cards, card)
	}
}

func (f *fleet) step(curve scenario.Curve, seconds float64) {
	for name, g := range f.gangs {
		wants, lowest := uint32(idleW), math.Inf(1)
		for _, card := range g.cards {
			lowest = min(lowest, card.InEffectW())
		}
		if syscall.Kill(g.pids[0], 0) != nil {
			delete(f.gangs, name)
		} else if len(g.pids) == g.nodes {
			speed := 1.0
			if wants = exchangeW; g.phase < duty {
				wants, speed = peakW, curve.Speed(lowest/peakW)
			}
			g.phase = math.Mod(g.phase+speed*seconds/g.periodS, 1)
			if f.leader != nil {
				g.phase = f.leader.phase
			}
			f.meter.workS += speed * seconds * float64(len(g.cards))
			f.meter.cardS += seconds * float64(len(g.cards))
		}
		for _, card := range g.cards {
			card.WantsW.Store(wants)
		}
	}
	limits := 0.0
	for _, cards := range f.cards {
		limits += baseW
		for i := range cards {
			limits += cards[i].InEffectW()
		}
	}
	f.meter.highestW = max(f.meter.highestW, limits)
}

// read returns what the meter has summed up since it was last read.
func (f *fleet) read() (m meter) {
	f.mu.Lock()
	defer f.mu.Unlock()
	m, f.meter = f.meter, meter{}
	return m
}

func (m meter) goodput() float64 { return m.workS / m.cardS }

// training waits until so many jobs have all their ranks.
func (f *fleet) training(jobs int) {
	f.Helper()
	defer func() {
		if f.Failed() {
			f.Log(f.try("jobs"))
		}
	}()
	f.eventually(fmt.Sprint(jobs, " jobs train"), func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		whole := 0
		for _, g := range f.gangs {
			if len(g.pids) == g.nodes {
				whole++
			}
		}
		return whole == jobs
	})
}

// lock throws the jobs into step.
func (f *fleet) lock() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, g := range f.gangs {
		g.phase = 0
	}
}

// follow keeps the jobs in step with one of them, or with "" lets them go.
func (f *fleet) follow(name string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.leader = f.gangs[name]
}

// order returns the jobs' true order parameter, which is 1 in a lock.
func (f *fleet) order() float64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	var sum complex128
	for _, g := range f.gangs {
		sum += cmplx.Rect(1, 2*math.Pi*g.phase)
	}
	return cmplx.Abs(sum) / float64(len(f.gangs))
}

// firstNodeIsAt reports whether every card of n1 has a limit.
func (f *fleet) firstNodeIsAt(watts uint32) bool {
	for i := range f.cards["n1"] {
		if f.cards["n1"][i].LimitMW.Load() != 1000*watts {
			return false
		}
	}
	return true
}

// running returns the jobs that splay shows running, by name, once there are so many.
func (f *fleet) running(count int) (jobs map[string]*pb.Job) {
	f.Helper()
	f.eventually(fmt.Sprint("splay shows ", count, " jobs running"), func() bool {
		list, err := f.ListJobs(f.Context(), &pb.ListJobsRequest{States: []pb.JobState{pb.JobState_JOB_STATE_RUNNING}})
		jobs = map[string]*pb.Job{}
		for _, job := range list.GetJobs() {
			jobs[job.GetSpec().GetName()] = job
		}
		return err == nil && len(list.GetJobs()) == count
	})
	return jobs
}
