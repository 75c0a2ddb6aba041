// Gigawatt prints the scenario of a gigawatt site as it is really built, or of a part of one. Its nodes have 4 rough
// accelerators, and stand in racks of 18 under five levels of limits. One job takes a quarter of them.
//
// The giant job starts, and then loses a node, which stays dead, and starts again on a spare. After that the site loses its leader,
// an allocator, and the majority of its controllers for 10 s. With -cuts, its cap is cut beside the first two losses and in place of
// the third, and jobs are then cancelled. Run it with allocators.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
)

const (
	fullNodes, giantNodes = 125_000, 32_768
	perNode, perFeeder    = 4, 864
	// capW is one node's part of the site's cap, and peakW is the most that it can draw.
	capW, peakW = 8000, 10_400
)

type object = map[string]any

func main() {
	nodes := flag.Int("nodes", fullNodes, "nodes; all else is in proportion")
	faults := flag.Bool("faults", true, "have nodes and servers fail")
	ramp := flag.Float64("ramp", 0, "the seconds after the giant's submission that are not measured; the draw rises for about 150")
	apart := flag.Float64("apart", 30, "the seconds from then to the first fault, and between the faults")
	loss := flag.Float64("loss", 0, "the part of the packets that is lost")
	live := flag.Bool("live", false, "add no delay to the network's own, as suits splay bench")
	lift := flag.Float64("lift", 0, "more seconds for the site to rise to its level before it is sealed, beyond 20; a large live site needs them")
	sealed := flag.Bool("sealed", false, "seal the site from its start, so that its nodes never ask at the pace of an unsealed one; it then rises from its floors as the grid allows, in about 240 s of -lift")
	feeders := flag.Int("feeders", 0, "feeders; the default is one for each hall of 864 nodes")
	drained := flag.Bool("drained", false, "leave the giant whole feeders, in place of a quarter of each")
	cuts := flag.Bool("cuts", false, "cut the cap to 90% as the leader dies, to 85% as an allocator does, and to 80% in place of the outage; then cancel the jobs of one node")
	kills := flag.Bool("kills", true, "kill the servers; without it, their machines can be made to lose power at the same times")
	flag.Parse()

	whole, network := describe(*nodes, *faults, *ramp, *apart), object{"loss": *loss}
	if *live {
		network["delay_ms"], network["jitter_ms"], network["telemetry_lag_ms"] = 0, 0, 0
	}
	whole["network"] = network
	if *cuts {
		addCuts(whole, *apart)
	}
	if !*kills {
		whole["events"] = slices.DeleteFunc(whole["events"].([]object), func(event object) bool { return event["do"] == "kill" })
	}
	delay(whole, *lift)
	if *sealed {
		sealAtOnce(whole)
	}
	divide(whole["site"].(object), *feeders, *drained)
	if err := json.NewEncoder(os.Stdout).Encode(whole); err != nil {
		log.Fatal(err)
	}
}

func describe(nodes int, faults bool, ramp, apart float64) object {
	const submitted = 25
	settle := submitted + ramp
	events, seconds := []object{}, settle+apart
	if faults {
		events = []object{
			{"do": "lose_node", "group": "giant"},
			{"do": "kill", "target": "leader", "for_s": 3},
			{"do": "kill", "target": "allocator", "for_s": 3},
			{"do": "kill", "target": "controllers:3", "for_s": 10},
		}
		for _, event := range events {
			event["at_s"] = seconds
			seconds += apart
		}
		seconds += 10
	}
	return object{
		"name": fmt.Sprint("gigawatt-", nodes), "duration_s": seconds, "settle_s": settle,
		"site": building(nodes), "jobs": jobs(nodes, submitted), "events": events,
		"accelerator": object{"peak_w": 2000, "floor_w": 654, "idle_w": 200, "actuation_ms": 230, "overshoot": 0.05, "sensor_lag_ms": 100, "sensor_noise": 0.02},
		"actual": object{
			"overshoot": 0.02, "sensor_lag_ms": 50, "sensor_hold_ms": 100, "sensor_bias": 0.03, "flag_late_ms": 100, "flag_missed": 0.2,
			"flag_false": 0.01, "write_ms": []int{2, 10}, "actuation_ms": []int{20, 90}, "settle_ms": 60, "raise_extra_ms": 100, "card_spread": 0.05,
		},
	}
}

// addCuts cuts the cap at each server's fault, and leaves out the last of those faults. Half of a gap after the last cut it cancels
// the jobs of one node each, which have a seventh of the site.
func addCuts(whole object, apart float64) {
	faults := whole["events"].([]object)
	if len(faults) == 0 {
		log.Fatal("-cuts needs -faults")
	}
	last := len(faults) - 1
	events := slices.Clone(faults[:last])
	for i, percent := range []int{90, 85, 80} {
		events = append(events, object{"at_s": faults[1+i]["at_s"], "do": "set_cap", "cap_w": whole["site"].(object)["cap_w"].(int) * percent / 100})
	}
	whole["events"] = append(events, object{"at_s": faults[last]["at_s"].(float64) + apart/2, "do": "cancel", "group": "nodes-1"})
}

// delay puts off the seal, the giant and all that follows by some seconds.
func delay(whole object, seconds float64) {
	if seconds == 0 {
		return
	}
	const sealed = 20
	later := func(o object, key string) { o[key] = o[key].(float64) + seconds }
	whole["site"].(object)["limits_from_s"] = sealed + seconds
	later(whole, "settle_s")
	later(whole, "duration_s")
	later(whole["jobs"].([]object)[0], "submit_s")
	for _, event := range whole["events"].([]object) {
		later(event, "at_s")
	}
}

// sealAtOnce has the limits set before the site has left its floors. A time of 0 would stand for the default.
func sealAtOnce(whole object) { whole["site"].(object)["limits_from_s"] = 0.1 }

// divide gives a site some feeders, unless that is 0, and drops the limits that would span two. If the site is drained,
// as many whole feeders as the giant would fill have no other job.
func divide(building object, feeders int, drained bool) {
	if feeders > 0 {
		nodes := building["nodes"].(int) / feeders
		building["feeders"] = feeders
		building["wiring"] = slices.DeleteFunc(building["wiring"].([]object), func(level object) bool { return level["nodes"].(int) > nodes })
	}
	if drained {
		building["idle_feeders"] = building["feeders"].(int) * giantNodes / fullNodes
	}
}

// building returns the site. The grid allows a sixth of the cap in a minute, and a tenth in 5 s.
func building(nodes int) object {
	var wiring []object
	for _, level := range []struct {
		name           string
		nodes, percent int // of their peaks
	}{{"hall", perFeeder, 84}, {"ups", 432, 86}, {"row", 108, 88}, {"busway", 36, 92}, {"rack", 18, 95}} {
		wiring = append(wiring, object{"name": level.name, "nodes": level.nodes, "hard_w": level.nodes * peakW * level.percent / 100})
	}
	return object{
		"cap_w": capW * nodes, "nodes": nodes, "accelerators_per_node": perNode, "node_base_w": 2400,
		"controllers": 5, "feeders": (nodes + perFeeder - 1) / perFeeder, "wiring": wiring,
		"swing_w": capW * nodes / 6, "grid": []object{{"window_s": 5, "swing_w": capW * nodes / 10}},
	}
}

// jobs returns the giant, and jobs of five sizes that fill 70% of the nodes from the start.
func jobs(nodes int, submitted float64) []object {
	all := []object{{
		"name": "giant", "count": 1, "accelerators": perNode * (giantNodes * nodes / fullNodes), "even": true,
		"period_s": 4, "duty": 0.75, "jitter": 0.03, "exchange_w": 500, "submit_s": submitted, "retries": 10, "checkpoint_s": 4,
		"spares": max(1, nodes*giantNodes/fullNodes/1000),
	}}
	// What a size leaves of its part goes to the next smaller, so that a small site is as full as a large one.
	widths, counts, left := []int{1, 4, 16, 64, 256}, map[int]int{}, 0
	for _, width := range slices.Backward(widths) {
		left += nodes * 14 / 100
		counts[width], left = left/width, left%width
	}
	for _, width := range widths {
		if counts[width] > 0 {
			all = append(all, object{
				"name": fmt.Sprint("nodes-", width), "count": counts[width], "accelerators": perNode * width, "even": true,
				"period_s": []int{2, 10}, "jitter": 0.03, "exchange_w": 500,
			})
		}
	}
	return all
}
