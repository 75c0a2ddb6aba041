package analyze

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"splay/internal/cli/smilog"
)

func TestTwoSlowLoggersOfOneNodeAreNotTakenForTwoNodes(t *testing.T) {
	sensor := record("", 1, pulses(3.1, 0.7, 0, 650, 150)).GPUs[0].Samples
	logger := func(name string, first int) Source {
		var gpu smilog.GPU
		for i := first; i < len(sensor); i += 4 {
			gpu.Samples = append(gpu.Samples, sensor[i])
		}
		return Source{Name: name, Log: &smilog.Log{GPUs: []smilog.GPU{gpu}}}
	}
	_, err := Analyze([]Source{logger("mine.csv", 0), logger("theirs.csv", 2)})
	if err == nil || !strings.Contains(err.Error(), "--separate") {
		t.Errorf("the node is counted twice, or the refusal is %v", err)
	}
	otherNode := logger("other.csv", 2)
	for i := range otherNode.GPUs[0].Samples {
		otherNode.GPUs[0].Samples[i].Watts *= 1.04
	}
	analyzed(t, logger("mine.csv", 0), otherNode)
}

// slowLog is of a node in a job with a cycle of 6.3 s, read twice a second. Its cards draw about 690 W, and differ by spread.
// Logs with the same node have the same cards.
func slowLog(node, logger uint64, gpus int, spread float64) Source {
	cards, readings := rand.New(rand.NewPCG(node, 1)), rand.New(rand.NewPCG(node, 2+logger))
	log, first := &smilog.Log{}, 1+readings.Float64()/2
	for i := range gpus {
		gpu := smilog.GPU{Name: fmt.Sprint(i)}
		draw := pulses(6.3, 0.7, 0, 690*(1+spread*cards.NormFloat64()), 140*(1+spread*cards.NormFloat64()))
		for at := first; at < 120; at += 0.5 {
			gpu.Samples = append(gpu.Samples, smilog.Sample{At: 1.7e18 + time.Duration(at*1e9), Watts: draw(at) * (1 + 0.005*readings.NormFloat64())})
		}
		log.GPUs = append(log.GPUs, gpu)
	}
	return Source{Name: fmt.Sprintf("node%d-%d.csv", node, logger), Log: log}
}

func slowLogs(nodes uint64, gpus int, spread float64) (logs []Source) {
	for node := range nodes {
		logs = append(logs, slowLog(node, 0, gpus, spread))
	}
	return logs
}

// Logs are refused only where the cards are so few or so alike that a second logger would have written the same.
func TestSlowLogsOfAJobsManyNodesAreNotTakenForTwins(t *testing.T) {
	for _, nodes := range []uint64{3, 16} {
		for _, gpus := range []int{1, 8} {
			for _, spread := range []float64{0, 0.003, 0.02} {
				logs := slowLogs(nodes, gpus, spread)
				_, err := Analyze(logs)
				toldApart := gpus == 8 && spread > 0 || nodes == 3 && spread == 0.02
				if err != nil && (toldApart || !strings.Contains(err.Error(), "--separate")) {
					t.Errorf("%d nodes of %d cards that differ by %v: %v", nodes, gpus, spread, err)
				}
				for i := range logs {
					logs[i].Node = logs[i].Name // as --separate does
				}
				if _, err := Analyze(logs); err != nil {
					t.Errorf("%d separate nodes of %d cards that differ by %v: %v", nodes, gpus, spread, err)
				}
			}
		}
	}
}

func TestASecondLoggerIsFoundAmongAJobsManyNodes(t *testing.T) {
	_, err := Analyze(append(slowLogs(16, 8, 0.01), slowLog(5, 1, 8, 0.01)))
	if err == nil || !strings.Contains(err.Error(), "NAME=node5-0.csv,node5-1.csv") {
		t.Errorf("the node is counted twice, or the refusal is %v", err)
	}
}

func TestASecondLoggerIsFoundAmongNodesWhoseCardsAllDrawAlike(t *testing.T) {
	for _, gpus := range []int{1, 8} {
		for _, spread := range []float64{0, 0.001, 0.003, 0.02} {
			for node := range uint64(3) {
				_, err := Analyze(append(slowLogs(3, gpus, spread), slowLog(node, 1, gpus, spread)))
				if err == nil || !strings.Contains(err.Error(), "--node") {
					t.Errorf("node %d, of %d cards that differ by %v, is counted twice, or the refusal is %v", node, gpus, spread, err)
				}
			}
		}
	}
}

func TestHeldReadingsWithNoNoiseAreNotTakenForFreshOnes(t *testing.T) {
	var text strings.Builder
	text.WriteString("time_s,gpu,power_w\n")
	for at := range 600 {
		fmt.Fprintf(&text, "%d,0,%.0f\n", at, pulses(3.1, 0.7, 0, 650, 150)(float64(at-at%30)))
	}
	log, err := smilog.Read(strings.NewReader(text.String()), smilog.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if log.Held != 30*time.Second {
		t.Errorf("a hold of 30 s is taken for %v", log.Held)
	}
}

func TestACycleThatIsTooQuickForTheLogIsSaidToBe(t *testing.T) {
	_, text := analyzed(t, record("n", 1, pulses(0.51, 0.7, 0, 650, 150)))
	if !strings.Contains(text, "too far apart for a cycle of under 0.72 s") {
		t.Error(text)
	}
}
