package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"splay/internal/cli"
)

func main() {
	beSplay()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	lie := pflag.Bool("falsify", false, "after the verdicts, show that each check fails on a falsified copy of the record")
	r, err := obtain(ctx)
	stop()
	passed := err == nil && report(os.Stdout, r)
	if err == nil && *lie {
		fmt.Println("With the record falsified:")
		var caught bool
		caught, err = falsify(os.Stdout, r)
		passed = passed && caught
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "promisecheck:", err)
		os.Exit(2)
	}
	if !passed {
		os.Exit(1)
	}
}

func beSplay() {
	if len(os.Args) == 3 && os.Args[1] == fenceWord {
		if err := powerOff(filepath.Join(os.Args[2], os.Getenv("SPLAY_NODE"))); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		os.Exit(0)
	}
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Main(os.Args[1:]))
	}
}

// obtain makes or loads the record that the flags ask for.
func obtain(ctx context.Context) (*record, error) {
	var o options
	pflag.StringSliceVar(&o.cluster.Controllers, "controllers", nil, "`host:port,…` of a newly founded cluster; without it, three are started here, and killed, frozen and wiped")
	credentials := pflag.String("credentials", "", "with --controllers: the `directory` that has ca.pem and operator.token")
	pflag.StringVar(&o.dir, "out", "", "a new `directory` for the record and the logs (default: a temporary one, which is kept)")
	pflag.IntVar(&o.nodes, "nodes", 8, "agents to run on this machine")
	pflag.IntVar(&o.rate, "rate", 500, "calls a second, roughly")
	pflag.DurationVar(&o.duration, "duration", time.Minute, "how long the load lasts")
	pflag.StringVar(&o.sceneName, "scene", scenes[0].name, "the site, its load and its faults: power, gangs, standing, corridor or teams")
	pflag.IntVar(&o.allocatorCount, "allocators", 0, "allocators to run, in any scene but power")
	pflag.StringVar(&o.only, "only", "", "deal only the faults whose names have these `words`, in any scene but power")
	pflag.Uint64Var(&o.seed, "seed", 1, "gives the order and the lengths of the faults, in every scene but power")
	saved := pflag.String("judge", "", "run nothing, and judge this record `file` again")
	outages := pflag.Float64Slice("outages", nil, "with --judge: `from,until,…` in Unix seconds, the spans in which no majority could reach each other")
	pflag.Parse()

	switch {
	case *saved != "":
		return rejudge(*saved, *outages)
	case len(*outages) > 0:
		return nil, errors.New("--outages: only with --judge")
	case sceneNamed(o.sceneName) == nil:
		return nil, fmt.Errorf("--scene: there is no %q", o.sceneName)
	case sceneNamed(o.sceneName).storm != nil && (len(o.cluster.Controllers) > 0 || o.nodes < 8 || o.rate < 25):
		return nil, fmt.Errorf("--scene: %s starts its own controllers, and needs at least 8 nodes and a rate of 25", o.sceneName)
	case o.allocatorCount < 0 || o.allocatorCount > 8 || o.allocatorCount > 0 && sceneNamed(o.sceneName).storm == nil:
		return nil, errors.New("--allocators: at most 8, and none in the scene power")
	case o.only != "" && (sceneNamed(o.sceneName).storm == nil || len(o.blows()) == 0):
		return nil, fmt.Errorf("--only: the scene has no fault with %q in its name", o.only)
	case o.nodes < 4 || o.nodes > 100:
		return nil, fmt.Errorf("--nodes: %d is not from 4 to 100", o.nodes)
	case o.rate < 10 || float64(o.rate)*o.duration.Seconds() > 2e6:
		return nil, errors.New("--rate: must be at least 10, and make at most 2,000,000 calls in --duration, or old jobs would be forgotten by design")
	case (*credentials == "") != (len(o.cluster.Controllers) == 0):
		return nil, errors.New("--controllers and --credentials: give both or neither")
	}
	keys, err := filepath.Abs(*credentials)
	if err != nil {
		return nil, err
	}
	o.cluster.CAFile, o.cluster.TokenFile = filepath.Join(keys, "ca.pem"), filepath.Join(keys, "operator.token")
	if o.dir, err = newDirectory(o.dir); err != nil {
		return nil, fmt.Errorf("--out: %w", err)
	}
	r, err := execute(ctx, o)
	if err = errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	path := filepath.Join(o.dir, "record.json.gz")
	fmt.Println("The record is", path)
	return r, r.save(path)
}

func newDirectory(path string) (string, error) {
	if path == "" {
		return os.MkdirTemp("", "promisecheck-")
	}
	if err := os.Mkdir(path, 0o700); err != nil {
		return "", err
	}
	return filepath.Abs(path)
}

func rejudge(path string, outages []float64) (*record, error) {
	if len(outages)%2 != 0 {
		return nil, errors.New("--outages: the last has no end")
	}
	r, err := loadRecord(path)
	if err != nil {
		return nil, fmt.Errorf("--judge: %w", err)
	}
	at := func(unix float64) instant { return time.UnixMicro(int64(unix * 1e6)).Sub(r.Began) }
	for i := 0; i < len(outages); i += 2 {
		outage := span{at(outages[i]), at(outages[i+1])}
		if outage.From >= outage.Until || !outage.within(r.Load) {
			return nil, fmt.Errorf("--outages: %.3f to %.3f is not a span within the load", outages[i], outages[i+1])
		}
		r.Faults, r.OutagesKnown = append(r.Faults, fault{outage, "an outage", noNode, true}), true
	}
	return r, nil
}
