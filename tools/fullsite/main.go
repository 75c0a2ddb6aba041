// Fullsite runs real controllers and allocators on the state of a site that is far too large for one machine's agents.
// The site is many copies of a scenario's. The first copy is live, as under `splay bench`, and one stand-in speaks for the nodes of all the others.
//
// Beside the scenario's own jobs and events, a gang is placed on a quarter of the stand-ins,
// one more of them enrols, a rack of them is declared off, and a named limit above some is cut.
//
//	go run ./tools/gigawatt -nodes 864 -live -faults=false -apart 95 > site.json
//	go run ./tools/fullsite site.json
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"sync"
	"time"

	"splay/internal/base/auth"
	"splay/internal/cli"
	"splay/internal/lab/bench"
	"splay/internal/lab/scenario"
	"splay/internal/lab/testbed"
)

var (
	copies      = flag.Int("copies", 145, "copies of the scenario's site, at least 2")
	allocators  = flag.Int("allocators", 8, "allocators")
	plain       = flag.Bool("plain", false, "leave out the wiring, the swing budget and the grid's limits, so that the site is not sealed")
	submissions = flag.Bool("submissions", false, "time submissions from 64 clients, for 8 s")
	killAt      = flag.Float64("kill", 100, "the second at which the leader is killed, for 3 s")
	port        = flag.Int("port", 7400, "the first controller's port; the stand-in has the two below it")
	out         = flag.String("out", "run", "a new directory for the run's records, logs and disks")
)

func main() {
	if len(os.Args) > 1 && os.Args[1] == "plant" { // The test bed starts its processes from this program.
		os.Exit(cli.Main(os.Args[1:]))
	}
	if flag.Parse(); flag.NArg() != 1 || *copies < 2 {
		log.Fatal("usage: fullsite [flags] SCENARIO")
	}
	if err := run(flag.Arg(0)); err != nil {
		log.Fatal(err)
	}
}

func run(path string) error {
	live, err := scenario.Load(path)
	if err != nil {
		return err
	}
	whole := newWhole(live, *copies, *plain)
	live.Events = append(live.Events, scenario.Event{AtS: *killAt, ForS: 3, Do: scenario.Kill, Target: scenario.Target{Kind: scenario.Leader}})
	if err := os.Mkdir(*out, 0o750); err != nil {
		return err
	}
	cluster, err := auth.LoadOrCreate(*out)
	if err != nil {
		return err
	}
	standIn, err := newStandIn(cluster, whole)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go standIn.run(ctx)

	operated := make(chan error, 1)
	begin := sync.OnceFunc(func() { go func() { operated <- operate(ctx, cluster, whole, standIn) }() })
	result, err := bench.Run(ctx, bench.Options{
		Config: testbed.Config{
			Scenario: live, Enlarge: whole.enlarge, Dir: *out, Credentials: *out, Allocators: *allocators, AgentsPerProcess: 500, Port: *port,
		},
		Progress: func(time.Duration) { begin() },
	})
	if cancel(); err != nil {
		return err
	}
	err = <-operated
	lapses := 0
	for _, second := range result.Machines[0].Seconds {
		lapses += second.Lapses
	}
	fmt.Printf("%d nodes, of which %d are live; %d lapses; %d elections\n%s", whole.Site.Nodes, live.Site.Nodes, lapses, standIn.elections(), result.Findings())
	summary := result.Judge()
	return errors.Join(err, result.Write(*out, summary), summary.Print(os.Stdout))
}
