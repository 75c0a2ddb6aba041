// Site prints the scenario of the scale benchmarks at any size: a full site of
// 8-accelerator nodes, on which some jobs end, and a queue from 1,000 users.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
)

const users = 1000

type object = map[string]any

func main() {
	nodes := flag.Int("nodes", 50_000, "nodes, a multiple of 40")
	feeders := flag.Int("feeders", 64, "feeders, each with a ledger")
	controllers := flag.Int("controllers", 7, "controllers")
	full := flag.Float64("full", 1, "the part of the site that is in use at the start")
	queued := flag.Int("queued", 100_000, "jobs that are submitted")
	over := flag.Float64("over", 40, "the seconds over which they are, from 10 s on")
	seconds := flag.Float64("seconds", 360, "the length of the run")
	settle := flag.Float64("settle", 60, "the seconds that are not measured")
	kill := flag.Float64("kill", 0, "when to kill the leader for 20 s; 0 for never")
	cut := flag.Float64("cut", 0, "when to cut the cap by a tenth; 0 for never")
	flag.Parse()

	var jobs []object
	// The mix of halvard, for each 40 nodes. A tenth of the jobs end within ten minutes.
	for _, mix := range []struct{ size, count int }{{4, 4}, {8, 8}, {16, 9}, {32, 3}} {
		count := int(float64(*nodes/40*mix.count) * *full)
		jobs = append(jobs, object{"name": fmt.Sprint("long-", mix.size), "accelerators": mix.size, "count": count - count/10})
		if count >= 10 {
			jobs = append(jobs, object{"name": fmt.Sprint("short-", mix.size), "accelerators": mix.size, "count": count / 10, "work_s": []int{30, 600}})
		}
	}
	for i, count := range skewed(*queued) {
		if user := fmt.Sprint("user-", i); count > 0 {
			jobs = append(jobs, object{"name": user, "user": user, "accelerators": 4 << (i % 4), "count": count, "submit_s": []float64{10, 10 + *over}})
		}
	}
	events := []object{}
	if *kill > 0 {
		events = append(events, object{"at_s": *kill, "do": "kill", "target": "leader", "for_s": 20})
	}
	capW := 12_000 * *nodes
	if *cut > 0 {
		events = append(events, object{"at_s": *cut, "do": "set_cap", "cap_w": capW * 9 / 10})
	}
	if err := json.NewEncoder(os.Stdout).Encode(object{
		"name": fmt.Sprint("site-", *nodes), "duration_s": *seconds, "settle_s": *settle, "jobs": jobs, "events": events,
		"site":    object{"cap_w": capW, "nodes": *nodes, "accelerators_per_node": 8, "controllers": *controllers, "feeders": *feeders},
		"network": object{"delay_ms": 0, "jitter_ms": 0, "telemetry_lag_ms": 0}, // the real ones are enough
	}); err != nil {
		log.Fatal(err)
	}
}

// skewed shares jobs among the users by Zipf's law, under which the busiest has nearly a quarter.
func skewed(jobs int) []int {
	var sums [users + 1]float64
	for i := range users {
		sums[i+1] = sums[i] + math.Pow(float64(i+1), -1.2)
	}
	upTo := func(user int) int { return int(math.Round(float64(jobs) * sums[user] / sums[users])) }
	counts := make([]int, users)
	for i := range counts {
		counts[i] = upTo(i+1) - upTo(i)
	}
	return counts
}
