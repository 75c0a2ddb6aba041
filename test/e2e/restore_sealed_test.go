package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/test/openbug"
)

func TestARestoreKeepsAGridsLimit(t *testing.T) {
	t.Parallel()
	s := newSingle(t)
	s.token("enrol", "enrol")
	s.run("swing set 1MW")
	s.agent("n", "draw_log: draws")
	s.shows("nodes", "ready")
	type draw struct{ began, until, watts float64 }
	draws := func() (all []draw) {
		log, err := os.ReadFile(filepath.Join(s.dir, "draws"))
		if err != nil {
			t.Fatal(err)
		}
		for line := range strings.Lines(string(log)) {
			var d draw
			if _, err := fmt.Sscan(line, &d.began, &d.until, &d.watts); err == nil && strings.HasSuffix(line, "\n") {
				all = append(all, d)
			}
		}
		return all
	}
	const highW, lowW = 10_000, 5500
	high := func(d draw) bool { return d.watts > highW }
	s.run("submit --gpus 8 --work 1h --period 300s --duty 0.99")
	s.eventually("the job computes", func() bool { return slices.ContainsFunc(draws(), high) })
	s.run("swing limit 5s 4kW")
	s.shows("swing", "a corridor")
	s.run("backup saved")
	s.found("restore saved")
	var took time.Duration
	s.eventually("the node is at its floor", func() bool {
		var lastHigh float64
		took = -1
		for _, d := range draws() {
			if high(d) {
				lastHigh, took = d.until, -1
			} else if d.watts < lowW && took < 0 {
				took = time.Duration(max(d.began-lastHigh, 0))
			}
		}
		return took >= 0
	})
	openbug.ExpectAtTimes(t, "a restore takes a sealed site to its floors at once", took < 5*time.Second, "the draw fell by %d W in %v", highW-lowW, took)
}
