package analyze

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/cli/smilog"
)

func TestRotatedLogsShowWhatTheWholeOnesDo(t *testing.T) {
	draw := func(node int) load { return pulses(2+0.37*float64(node), 0.7, 0.1*float64(node), 650, 150) }
	want, _ := analyzedFiles(t, tenNodes(func(node int) string { return header + rows("", node, 2, 0, 180, draw(node)) })...)
	for name, cut := range map[string]func(node int) []float64{
		"in two":             func(int) []float64 { return []float64{0, 90, 180} },
		"in three":           func(int) []float64 { return []float64{0, 60, 120, 180} },
		"with a short file":  func(int) []float64 { return []float64{0, 80, 90, 180} },
		"at different times": func(node int) []float64 { return []float64{0, 50 + 8*float64(node), 180} },
	} {
		var sources []Source
		for node := range 10 {
			cuts := cut(node)
			for i := len(cuts) - 2; i >= 0; i-- {
				log, err := smilog.Read(strings.NewReader(header+rows("", node, 2, cuts[i], cuts[i+1]-0.01, draw(node))), smilog.Options{})
				if err != nil {
					t.Fatal(err)
				}
				sources = append(sources, Source{Name: fmt.Sprintf("node%d.csv.%d", node, len(cuts)-i), Log: log})
			}
		}
		r, text := analyzed(t, sources...)
		if r.Site == nil || len(r.Jobs) != 10 || math.Abs(r.Site.Mean/want.Site.Mean-1) > 0.01 || math.Abs(r.Site.Unit/want.Site.Unit-1) > 0.01 {
			t.Errorf("%s: want a mean of %.0f W and a U of %.0f W:\n%s", name, want.Site.Mean, want.Site.Unit, text)
			continue
		}
		for i, job := range r.Jobs {
			if math.Abs(job.Period-want.Jobs[i].Period) > 0.05 || job.Steady < 0.9 {
				t.Errorf("%s: row %d is not its node's:\n%s", name, i, text)
			}
		}
	}
}

// logFile returns a node's log from one time to another.
func logFile(t *testing.T, name string, from, to float64) Source {
	t.Helper()
	log, err := smilog.Read(strings.NewReader(header+rows("", 0, 2, from, to, pulses(2, 0.7, 0, 650, 150))), smilog.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return Source{Name: name, Log: log}
}

func TestRotatedLogsArePairedByTheirNames(t *testing.T) {
	var sources []Source
	for node := range 8 {
		began := 2 * float64(node)
		sources = append(sources,
			logFile(t, fmt.Sprintf("node%d-1200.csv", node), began, began+52),
			logFile(t, fmt.Sprintf("node%d-1259.csv", node), began+60, began+70),
			logFile(t, fmt.Sprintf("node%d-1300.csv", node), began+78, began+130))
	}
	joined := joinRotated(sources)
	for _, s := range joined {
		if notes := strings.Join(s.Notes, "\n"); len(joined) != 8 || strings.Count(notes, s.Name[:len("node0")]) != 2 {
			t.Errorf("%s, one of %d, has the notes\n%s", s.Name, len(joined), notes)
		}
	}
}

func TestALogWithinAnotherOfTheSameCardsCountsOnce(t *testing.T) {
	for _, span := range [][2]float64{{0, 50}, {20, 50}, {50, 100}, {0, 100}} {
		for other, want := range map[int]int{0: 1, 1: 2} {
			var sources []Source
			for file, span := range [][2]float64{span, {0, 100}} {
				uuid := fmt.Sprintf("GPU-0b5e7c1a-93d4-4f60-8a21-%012d, ", file*other)
				log, err := smilog.Read(strings.NewReader("uuid, "+header+rows(uuid, 0, 1, span[0], span[1], pulses(2, 0.7, 0, 650, 150))), smilog.Options{})
				if err != nil {
					t.Fatal(err)
				}
				sources = append(sources, Source{Name: fmt.Sprint(file), Log: log})
			}
			joined := joinRotated(sources)
			if first, last := joined[len(joined)-1].times(); len(joined) != want || last-first < 99*time.Second {
				t.Errorf("%v: there are %d nodes, and the last has %v of readings; want %d", span, len(joined), last-first, want)
			}
		}
	}
}

func TestRotatedLogsThatOverlapAreJoinedOnlyByTheirUUIDs(t *testing.T) {
	spans := [][2]float64{{0, 50}, {48, 120}, {120.1, 120.5}, {120.6, 180}}
	for name, c := range map[string]struct {
		uuid  func(file int) string
		nodes int
	}{
		"one card":  {func(int) string { return "GPU-0b5e7c1a-93d4-4f60-8a21-000000000000" }, 1},
		"two cards": {func(file int) string { return fmt.Sprintf("GPU-0b5e7c1a-93d4-4f60-8a21-%012d", min(file, 1)) }, 2},
		"no uuid":   {func(int) string { return "[N/A]" }, 3},
	} {
		var sources []Source
		for file, span := range slices.Backward(spans) {
			log, err := smilog.Read(strings.NewReader("uuid, "+header+rows(c.uuid(file)+", ", 0, 1, span[0], span[1], pulses(2, 0.7, 0, 650, 150))), smilog.Options{})
			if err != nil {
				t.Fatal(err)
			}
			sources = append(sources, Source{Name: fmt.Sprint("node.csv.", file), Log: log})
		}
		joined := joinRotated(sources)
		if first, last := joined[len(joined)-1].times(); len(joined) != c.nodes || c.nodes == 1 && last-first < 179*time.Second {
			t.Errorf("%s: there are %d nodes, and one has %v of readings", name, len(joined), last-first)
		}
	}
}

func TestRotatedLogsThatOverlapAreOneNodes(t *testing.T) {
	whole, _ := analyzed(t, logFile(t, "whole.csv", 0, 180))
	for name, files := range map[string][]Source{
		"by two seconds":      {logFile(t, "node1.csv.1", 0, 92), logFile(t, "node1.csv", 90, 180)},
		"under unlike names":  {logFile(t, "noon.csv", 80, 180), logFile(t, "morning.csv", 0, 95)},
		"by most of a file":   {logFile(t, "node1.csv-20260101", 0, 150), logFile(t, "node1.csv", 30, 180)},
		"after a brief first": {logFile(t, "a.csv", 0, 0.5), logFile(t, "b.csv", 0.6, 180)},
	} {
		if _, err := Analyze(files); err == nil || !strings.Contains(err.Error(), "--node") {
			t.Errorf("%s: want a refusal that says how to tell, got %v", name, err)
		}
		files[0].Node, files[1].Node = "one", "one"
		if r, text := analyzed(t, files...); len(r.Jobs) != 1 || math.Abs(r.Site.Mean/whole.Site.Mean-1) > 0.01 || r.Site.Unit != whole.Site.Unit {
			t.Errorf("%s: as one node's they show\n%s", name, text)
		}
		files[1].Node = "another"
		if r, text := analyzed(t, files...); r.Jobs[0].Source == r.Jobs[len(r.Jobs)-1].Source {
			t.Errorf("%s: as two nodes' they show\n%s", name, text)
		}
	}
}

func TestNodesThatBeganToLogAtDifferentTimesNeedNoWord(t *testing.T) {
	r, text := analyzed(t, logFile(t, "a.csv", 0, 120), logFile(t, "b.csv", 30, 160), logFile(t, "c.csv", 0.5, 50), logFile(t, "a.csv.1", 1, 121))
	if len(r.Jobs) != 4 {
		t.Error(text)
	}
}
