package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

var waiterSeeds = flag.Uint64("waiter-seeds", 16, "how many sealed sites to disturb while their jobs wait for the corridor")

// A mishap befalls a site while its jobs wait for the corridor. It returns the scenario's further jobs and its events.
type mishap struct {
	name       string
	allocators int
	script     func(random *rand.Rand) (jobs, events []string)
}

// waitersQueuedAt is the second at which the waiting jobs are submitted. The site has been sealed for a window by then.
const waitersQueuedAt = 30

// cancellations cancels the first four waiting jobs, one after another, from some second on.
func cancellations(random *rand.Rand, at float64) (events []string) {
	for job := range 4 {
		at += 0.3 + 2*random.Float64()
		events = append(events, fmt.Sprintf(`{"at_s": %.2f, "do": "cancel", "group": "waiter%d"}`, at, job))
	}
	return events
}

func killed(target string, at, lasts float64) string {
	return fmt.Sprintf(`{"at_s": %.2f, "do": "kill", "target": %q, "for_s": %.2f}`, at, target, lasts)
}

var mishaps = []mishap{
	{"cancelled", 0, func(random *rand.Rand) (jobs, events []string) {
		return nil, cancellations(random, waitersQueuedAt)
	}},
	{"preempted", 0, func(random *rand.Rand) (jobs, events []string) {
		for priority := 1; priority <= 4; priority++ {
			at := waitersQueuedAt + 2*float64(priority) + random.Float64()
			jobs = append(jobs, fmt.Sprintf(`{"name": "urgent%d", "count": 1, "accelerators": 16, "preemptible": true, "priority": %[1]d, "submit_s": %.2f}`, priority, at))
		}
		return jobs, nil
	}},
	{"agents restart", 0, func(random *rand.Rand) (jobs, events []string) {
		return nil, []string{killed("nodes:2", waitersQueuedAt+1+5*random.Float64(), 0.2+3*random.Float64())}
	}},
	{"cancelled while the agents are away", 0, func(random *rand.Rand) (jobs, events []string) {
		at := waitersQueuedAt + 1 + random.Float64()
		return nil, append(cancellations(random, at), killed("nodes:2", at, 0.2+3*random.Float64()))
	}},
	{"agents restart with the controllers", 0, func(random *rand.Rand) (jobs, events []string) {
		at := waitersQueuedAt + 1 + 5*random.Float64()
		return nil, []string{killed("controllers:3", at, 2), killed("nodes:2", at, 1+random.Float64())}
	}},
	{"agents restart with the allocator", 1, func(random *rand.Rand) (jobs, events []string) {
		at := waitersQueuedAt + 1 + 5*random.Float64()
		return nil, []string{killed("allocator", at, 0.1+0.3*random.Float64()), killed("nodes:2", at, 0.1+0.3*random.Float64())}
	}},
	{"cancelled as the leader dies", 0, func(random *rand.Rand) (jobs, events []string) {
		return nil, append(cancellations(random, waitersQueuedAt), killed("leader", waitersQueuedAt+5*random.Float64(), 3))
	}},
	{"cancelled on a poor network", 0, func(random *rand.Rand) (jobs, events []string) {
		poor := fmt.Sprintf(`{"at_s": %d, "do": "set_network", "loss": 0.2, "delay_ms": 20, "jitter_ms": 60, "for_s": 15}`, waitersQueuedAt)
		return nil, append(cancellations(random, waitersQueuedAt), poor)
	}},
}

// Each job takes the whole site, whose way from idle to its floors is three times the grid's limit. So a job that
// began without the ledger's leave would pass the limit at once.
func TestNothingThatBefallsAWaitingJobPassesAGridsLimit(t *testing.T) {
	const limitW, window = 1500, 10 * time.Second
	for seed := range *waiterSeeds {
		mishap := mishaps[seed%uint64(len(mishaps))]
		t.Run(fmt.Sprint("seed ", seed, " ", mishap.name), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 7))
			jobs, events := mishap.script(random)
			for job := range 5 {
				jobs = append(jobs, fmt.Sprintf(`{"name": "waiter%d", "count": 1, "accelerators": 16, "preemptible": true, "submit_s": %d.%[1]d}`, job, waitersQueuedAt))
			}
			text := fmt.Sprintf(`{"seed": %d, "duration_s": 150, "accelerator": {"actuation_ms": %d},
				"site": {"cap_w": 100000, "nodes": 2, "accelerators_per_node": 8, "feeders": %d, "swing_w": 1e6, "swing_seal": "on", "grid": [{"window_s": %v, "swing_w": %d}]},
				"jobs": [%s], "events": [%s]}`, seed+1, 50+random.IntN(200), 1+random.IntN(2), window.Seconds(), limitW, strings.Join(jobs, ","), strings.Join(events, ","))
			w, err := New(parse(t, "%s", text), Options{Allocators: mishap.allocators})
			if err != nil {
				t.Fatal(err)
			}
			run := recordOf(t, w)
			for from := 20 * time.Second; from < 140*time.Second; from += time.Second / 2 {
				if swing := run.Swing(from, from+window); swing > limitW {
					t.Fatalf("the draw moved by %.0f W from %v", swing, from)
				}
			}
			if run.Power[len(run.Power)-1].Work == 0 {
				t.Error("no job runs at the end")
			}
		})
	}
}
