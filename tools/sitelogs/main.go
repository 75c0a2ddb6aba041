// Sitelogs writes the logs that nvidia-smi would record on a simulated site, a file for
// each node. `splay plan` is judged by setting its plan from those beside its plan from the scenario.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/plant"
	"splay/internal/lab/policy"
	"splay/internal/lab/scenario"
)

func main() {
	nodes := flag.Int("nodes", 200, "how many nodes to log, drawn at random")
	every := flag.Duration("every", 100*time.Millisecond, "the time between readings, a multiple of 100ms")
	from := flag.Duration("from", 10*time.Second, "when logging begins")
	span := flag.Duration("for", 2*time.Minute, "how long it lasts")
	limit := flag.Int("limit", 0, "a fixed limit in watts for every accelerator (default: none)")
	flag.Parse()
	if flag.NArg() != 2 || *nodes < 1 || *every <= 0 {
		log.Fatal("usage: sitelogs [flags] SCENARIO DIR")
	}
	if err := record(flag.Arg(0), flag.Arg(1), *nodes, site.Watts(*limit), *every, *from, *span); err != nil {
		log.Fatal(err)
	}
}

func record(path, dir string, count int, limit site.Watts, every, from, span time.Duration) error {
	s, err := scenario.Load(path)
	if err != nil {
		return err
	}
	s.Events, s.SettleS, s.DurationS = nil, 0, (from + span).Seconds()
	nodes := s.Rand("logged", 0).Perm(s.Site.Nodes)[:min(count, s.Site.Nodes)]
	logs, began := make([][]byte, len(nodes)), time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	err = policy.Observe(context.Background(), s, cmp.Or(limit, s.Hardware().Peak), func(now time.Duration, p *plant.Plant) {
		if now < from || (now-from)%every != 0 {
			return
		}
		stamp := began.Add(now).Format("2006/01/02 15:04:05.000")
		for i, node := range nodes {
			for gpu := range s.Site.AcceleratorsPerNode {
				logs[i] = fmt.Appendf(logs[i], "%s, %d, %.2f W\n", stamp, gpu, p.Node(node).Read(gpu).Watts)
			}
		}
	})
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	for i, node := range nodes {
		text := append([]byte("timestamp, index, power.draw.instant [W]\n"), logs[i]...)
		if err := os.WriteFile(filepath.Join(dir, fmt.Sprintf("node-%d.csv", node)), text, 0o666); err != nil {
			return err
		}
	}
	return nil
}
