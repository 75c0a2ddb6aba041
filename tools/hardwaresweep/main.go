// Command hardwaresweep makes a scenario's cards worse in one way after another, and
// simulates each under splay and under a static cap, with no rating and with one.
//
//	go run ./tools/hardwaresweep [-run REGEXP] [-workers N] [-seed N] SCENARIO...
//
// It prints a Markdown table for each scenario. While the stated bounds are true,
// splay must keep its promises and do about as much work as the static cap. Where
// they are not, it must keep its promises or report the cards. A cell that misses
// is marked ✗, and the exit code is then 1.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/lab/policy"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
	"splay/internal/power/allocator"
)

const (
	// tolerance is the most goodput that splay may lose to the static cap.
	tolerance = 0.003
	// askEvery is how often the controllers are asked for cards that they report.
	askEvery = 10 * time.Second
)

var (
	ratings   = [...]*scenario.Surge{nil, {Ratio: 1.25, Seconds: 10}}
	errMissed = errors.New("splay missed where a cell is marked")
)

func main() {
	run := flag.String("run", "", "try only the changes whose names match this regular expression")
	workers := flag.Int("workers", runtime.GOMAXPROCS(0), "runs at a time")
	seed := flag.Int64("seed", 1, "the seed of every run")
	flag.Parse()
	pattern, err := regexp.Compile(*run)
	if err != nil || flag.NArg() == 0 || *workers < 1 {
		fmt.Fprintln(os.Stderr, errors.Join(err, errors.New("usage: hardwaresweep [-run REGEXP] [-workers N] [-seed N] SCENARIO")))
		os.Exit(2)
	}
	changes := slices.DeleteFunc(allChanges(), func(c change) bool { return !pattern.MatchString(c.String()) })
	code := 0
	for _, path := range flag.Args() {
		s, err := scenario.Load(path)
		if err == nil {
			s.Seed = *seed
			err = sweep(os.Stdout, s, changes, *workers)
		}
		if err != nil {
			fmt.Fprintf(os.Stderr, "%s: %v\n", path, err)
			if code = max(code, 1); !errors.Is(err, errMissed) {
				code = 2
			}
		}
	}
	os.Exit(code)
}

// outcome is what became of one change under one rating.
type outcome struct {
	stated        bool
	splay, static float64 // goodput
	swingUnits    float64
	broken        []string // promises
	reported      int      // the most nodes with a card reported at one time
}

func (o *outcome) missed() bool {
	if o.stated {
		return len(o.broken) > 0 || o.splay < o.static-tolerance
	}
	return len(o.broken) > 0 && o.reported == 0
}

func (o *outcome) String() string {
	text := fmt.Sprintf("%.3f, %.1f U", o.splay, o.swingUnits)
	if len(o.broken) > 0 {
		text += ", broke " + strings.Join(o.broken, " and ")
	}
	if o.reported > 0 {
		text += fmt.Sprintf(", %d reported", o.reported)
	}
	if o.missed() {
		text += " ✗"
	}
	return text
}

func sweep(w io.Writer, s *scenario.Scenario, changes []change, workers int) error {
	outcomes := make([][len(ratings)]outcome, len(changes))
	var group errgroup.Group
	group.SetLimit(workers)
	for i, c := range changes {
		for j, rating := range ratings {
			outcomes[i][j].stated = c.stated
			group.Go(func() error {
				if err := outcomes[i][j].measure(c.apply(s, rating)); err != nil {
					return fmt.Errorf("%v: %w", c, err)
				}
				return nil
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var err error
	fmt.Fprintf(w, "| `%s`: change | static | no rating | rated |\n|---|---|---|---|\n", s.Name)
	for i, row := range outcomes {
		fmt.Fprintf(w, "| %v | %.3f | %v | %v |\n", changes[i], row[0].static, &row[0], &row[1])
		if row[0].missed() || row[1].missed() {
			err = errMissed
		}
	}
	fmt.Fprintln(w)
	return err
}

func (o *outcome) measure(s *scenario.Scenario) error {
	if err := s.Check(); err != nil {
		return err
	}
	static, err := policy.Run(context.Background(), "static", s, sim.Options{})
	if err != nil {
		return err
	}
	world, err := sim.New(s, sim.Options{})
	if err != nil {
		return err
	}
	for at := askEvery; at < s.Duration(); at += askEvery {
		world.At(at, func() { o.askForReports(world, s) })
	}
	run, err := world.Finish()
	if err != nil {
		return err
	}
	summary := run.Judge()
	o.static, o.splay, o.swingUnits, o.broken = static.Judge().Goodput, summary.Goodput, summary.SwingUnits, summary.Broken()
	return nil
}

// askForReports reads what `splay grants` would show an operator.
func (o *outcome) askForReports(world *sim.World, s *scenario.Scenario) {
	nodes := make([]site.NodeID, s.Site.Nodes)
	for i := range nodes {
		nodes[i] = scenario.NodeID(i)
	}
	sim.Call(world, world.Leader(), time.Second, func(c *controller.Controller, now mono.Time, reply func(allocator.Answer)) {
		c.Grants(now, nodes, true, reply)
	}, func(answer allocator.Answer, _ bool) {
		reported := 0
		for _, grant := range answer.Grants {
			if grant.BadSensors|grant.BadLimits != 0 {
				reported++
			}
		}
		o.reported = max(o.reported, reported)
	})
}
