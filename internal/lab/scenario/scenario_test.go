package scenario

import (
	"math"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"splay/internal/base/site"
)

const plain = `{
  "duration_s": 60,
  "site": {"cap_w": 100000, "nodes": 8, "accelerators_per_node": 8, "feeders": 3},
  "jobs": [{"name": "résnet", "count": 4, "accelerators": 2}],
  "events": []
}`

func edited(old, replacement string) string { return strings.Replace(plain, old, replacement, 1) }

func withEvents(events string) string { return edited(`"events": []`, `"events": [`+events+`]`) }

func withGroup(fields string) string { return edited(`"count"`, fields+`, "count"`) }

func withTop(fields string) string { return edited(`"jobs"`, fields+`, "jobs"`) }

func parse(t *testing.T, text string) *Scenario {
	t.Helper()
	s, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestDefaults(t *testing.T) {
	s := parse(t, edited(`"jobs"`, `"accelerator": {"peak_w": 2500, "overshoot": 0.02}, "jobs"`))
	want := DefaultGroup(2500)
	want.Name, want.Count, want.Accelerators = "résnet", 4, 2
	if !reflect.DeepEqual(s.Groups[0], want) || s.Seed != 1 || s.Site.Controllers != 3 || s.Accelerator.FloorW != 600 || s.Network.TelemetryLagMS != 100 {
		t.Errorf("got %+v", s)
	}
	if got := s.Floors(); got != 8*8*612 {
		t.Errorf("floors are %v", got)
	}
}

func TestAKindIsLikeTheSiteWhereItDoesNotSay(t *testing.T) {
	s := parse(t, withTop(`"kinds": [{"nodes": 2, "accelerator": {"peak_w": 1000, "ballast": false}}, {"nodes": 1, "node_base_w": 50}],
		"accelerator": {"floor_w": 400, "sensor_error": 0.05}`))
	for node, want := range map[int]struct {
		peak, base site.Watts
		ballast    bool
	}{4: {2000, 0, true}, 5: {1000, 0, false}, 6: {1000, 0, false}, 7: {2000, 50, true}} {
		if h := s.HardwareOf(node); h.Peak != want.peak || h.Base != want.base || h.Ballast != want.ballast || h.Floor != 400 || h.SensorError != 0.05 {
			t.Errorf("node %d has %+v", node, h)
		}
	}
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	for name, text := range map[string]string{
		"Windows lines":   strings.ReplaceAll(plain, "\n", "\r\n"),
		"byte order mark": "\ufeff" + plain,
		"UTF-16":          utf16,
		"whole floats":    edited(`"nodes": 8`, `"nodes": 8.0`),
		"exponents":       edited(`100000`, `1e5`),
		"nulls":           edited(`"jobs": [{`, `"seed": null, "network": null, "jobs": [{"duty": null, "jitter": null, "work_s": null, "user": null, "start": null, `),
	} {
		if got, err := Parse([]byte(text)); err != nil || !reflect.DeepEqual(got, parse(t, plain)) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestErrorsNameTheFieldAndTheCause(t *testing.T) {
	for text, want := range map[string]string{
		``:                                     "not valid JSON",
		`[]`:                                   "the file: want an object, not a list",
		edited(`60,`, `60`):                    "line 3",
		edited(`"duration_s": 60,`, ``):        "duration_s: required",
		edited(`60,`, `60, "settle_s": 60,`):   "settle_s: must be from 0 to under duration_s",
		edited(`60,`, `"60",`):                 "duration_s: want a number, not text in quotes",
		edited(`60,`, `60, "duration_s": 9,`):  "duplicate",
		edited(`"nodes"`, `"Nodes"`):           "site.Nodes: unknown field",
		edited(`8,`, `8.5,`):                   "site.nodes: want a whole number, not 8.5",
		edited(`8,`, `1e9,`):                   "site.nodes: must be from 1 to 250000",
		edited(`100000`, `1000`):               "site.cap_w: 1000 is under the sum of the nodes' floors, 38400",
		edited(`3}`, `3, "feeder_cap_w": 9}`):  "site.feeder_cap_w: 9 is under",
		edited(`"count": 4`, `"count": 40`):    "need 80 accelerators and the site has 64",
		edited(`"count": 4,`, ``):              "jobs[0].count: required",
		withGroup(`"dutty": 1`):                "jobs[0].dutty: unknown field",
		withGroup(`"duty": [0.9, 0.5]`):        "jobs[0].duty: the low end 0.9 is above",
		withGroup(`"duty": 70`):                "jobs[0].duty: must be from 0.001 to 1, not 70",
		withGroup(`"period_s": [1, 2, 3]`):     "jobs[0].period_s: want a number or [low, high]",
		withGroup(`"start": "together"`):       `jobs[0].start: want "scattered"`,
		withGroup(`"hook": 1`):                 "jobs[0].hook: want true or false, not a number",
		withGroup(`"priority": 5000`):          "jobs[0].priority: must be from -1000 to 1000",
		withGroup(`"long_pause": {"evry": 2}`): "jobs[0].long_pause.evry: unknown field",

		edited(`"jobs"`, `"accelerator": {"speed_curve": [[0, 0], [0.5, 0.9], [1, 0.8]]}, "jobs"`): "speed_curve[2]: the ratio must rise",

		withGroup(`"shape": [[0.5, 1], [0.4, 0.8]]`):                                         "jobs[0].shape: the shares must add up to 1, not 0.9",
		withGroup(`"shape": [[1, -1]]`):                                                      "jobs[0].shape[0]: the part of compute_w",
		withGroup(`"speed_curve": [[1, 1]]`):                                                 "jobs[0].speed_curve: needs from 2",
		edited(`3}`, `3, "surge": {"ratio": 125, "seconds": 10}}`):                           "site.surge.ratio: must be over 1 and at most 10, not 125",
		edited(`3}`, `3, "surge": {"ratio": 1.25}}`):                                         "site.surge.seconds: must be over 0",
		edited(`3}`, `3, "swing_w": -1}`):                                                    "site.swing_w: must be from 0",
		withTop(`"actual": {"flag_missed": 20}`):                                             "actual.flag_missed: must be from 0 to 1",
		withTop(`"actual": {"write_ms": [9, 2]}`):                                            "actual.write_ms: the low end",
		withTop(`"actual": {"peak_w": 1}`):                                                   "actual.peak_w: unknown field",
		withTop(`"kinds": [{"nodes": 8}]`):                                                   "kinds[0].nodes: the kinds must leave at least one",
		withTop(`"kinds": [{"nodes": 1, "accelerator": {"peak_w": 500}}]`):                   "kinds[0].accelerator.floor_w: must be from 1 to peak_w (500), not 600",
		withTop(`"kinds": [{"nodes": 1, "accelerator": {"speed_curve": [[0, 0], [1, 1]]}}]`): "give it to the group",
		withTop(`"kinds": [{"nodes": 7, "node_base_w": 9000}]`):                              "under the sum of the nodes' floors, 101400",

		withEvents(`{"at_s": 1, "do": "set_cap", "cap_w": 38399}`):              "events[0].cap_w: 38399 is under the sum of the nodes' floors, 38400",
		withEvents(`{"at_s": 1, "do": "stall"}`):                                "events[0].for_s: required by stall",
		withEvents(`{"at_s": 1, "do": "hang_card", "target": "leader"}`):        "hang_card hits nodes",
		withEvents(`{"do": "kill", "target": "leader"}`):                        "events[0].at_s: required",
		withEvents(`{"at_s": 1, "do": "explode"}`):                              `events[0].do: "explode" is not an action`,
		withEvents(`{"at_s": 1, "do": "kill"}`):                                 "events[0].target: required by kill",
		withEvents(`{"at_s": 1, "do": "kill", "target": "boss"}`):               `events[0].target: want "leader"`,
		withEvents(`{"at_s": 1, "do": "kill", "target": 3}`):                    `events[0].target: want text in quotes`,
		withEvents(`{"at_s": 1, "do": "kill", "target": "feeder:3"}`):           "the feeders are 0 to 2",
		withEvents(`{"at_s": 1, "do": "kill", "target": "leader", "cap_w": 1}`): "events[0].cap_w: kill takes no such field",
		withEvents(`{"at_s": 1, "do": "kill", "target": "leader", "for_s": 0}`): "events[0].for_s: must be over 0",
		withEvents(`{"at_s": 1, "do": "power_off", "target": "leader"}`):        "power_off hits nodes",
		withEvents(`{"at_s": 1, "do": "lock", "group": "x"}`):                   `events[0].group: no group of jobs is named "x"`,
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	if _, err := Parse(make([]byte, MaxFileBytes+1)); err == nil || !strings.Contains(err.Error(), "limit of 16 MiB") {
		t.Errorf("a huge file gave %v", err)
	}
}

func TestShippedScenariosLoadAndWriteBack(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.json")
	deeper, _ := filepath.Glob("../../../scenarios/*/*.json")
	if paths = append(paths, deeper...); len(paths) == 0 {
		t.Fatal("no scenarios")
	}
	for _, path := range paths {
		s, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		text, err := s.JSON()
		if err != nil {
			t.Fatal(err)
		}
		if again, _ := parse(t, string(text)).JSON(); string(again) != string(text) {
			t.Errorf("%s changed on being written back", path)
		}
	}
}

func TestDrawsDependOnTheSeedAlone(t *testing.T) {
	s := parse(t, withEvents(`{"at_s": 1, "do": "kill", "target": "nodes:3"}, {"at_s": 1, "do": "kill", "target": "feeder:1"},
		{"at_s": 1, "do": "kill", "target": "follower"}, {"at_s": 1, "do": "kill", "target": "controllers:2"}`))
	jobs, nodes := s.Jobs(), s.TargetNodes(0)
	if !reflect.DeepEqual(jobs, s.Jobs()) || !slices.Equal(nodes, s.TargetNodes(0)) || len(slices.Compact(nodes)) != 3 {
		t.Error("the same seed drew differently")
	}
	for _, job := range jobs {
		if job.PeriodS < 2 || job.PeriodS > 6 || !math.IsInf(job.WorkS, 1) || !job.Running {
			t.Errorf("drew %+v", job)
		}
	}
	if got := s.TargetNodes(1); !slices.Equal(got, []int{3, 4, 5}) {
		t.Errorf("feeder 1 has nodes %v", got)
	}
	if follower, two := s.TargetControllers(2, 2), s.TargetControllers(3, 2); len(follower) != 1 || follower[0] == 2 || len(two) != 2 || two[0] != 2 || two[1] == 2 {
		t.Errorf("with leader 2, follower is %v and controllers:2 is %v", follower, two)
	}
	if s.Seed++; s.Jobs()[0].PeriodS == jobs[0].PeriodS {
		t.Error("another seed drew the same")
	}
}

func TestConditionsFollowOverlappingEvents(t *testing.T) {
	s := parse(t, withEvents(`{"at_s": 10, "do": "set_cap", "cap_w": 80000, "for_s": 20}, {"at_s": 15, "do": "set_cap", "cap_w": 60000, "for_s": 5},
		{"at_s": 12, "do": "set_network", "loss": 0.5, "for_s": 1}`))
	for at, want := range map[float64][2]float64{9: {100000, 0}, 12: {80000, 0.5}, 15: {60000, 0}, 20: {80000, 0}, 26: {80000, 0}, 30: {100000, 0}} {
		if network, capW := s.Conditions(Seconds(at)); capW != want[0] || network.Loss != want[1] || network.DelayMS != 0.5 {
			t.Errorf("at %g s: cap %v, %+v", at, capW, network)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(withEvents(`{"at_s": 1, "do": "isolate", "target": "nodes:3", "for_s": 2}`)))
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := Parse(data)
		if err != nil {
			return
		}
		text, err := s.JSON()
		if err != nil {
			t.Fatal(err)
		}
		parse(t, string(text))
	})
}
