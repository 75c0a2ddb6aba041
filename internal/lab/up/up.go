// Package up runs a small cluster of real processes on one machine, with
// simulated accelerators and a demonstration fleet, for a newcomer to try.
package up

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/base/bounded"
	"splay/internal/base/site"
	"splay/internal/daemon/dashboard"
	"splay/internal/lab/harness"
	"splay/internal/lab/scenario"
	"splay/internal/lab/testbed"
)

//go:embed fleet.json
var fleet []byte

//go:embed stored.json
var storedFleet []byte

// DefaultPort is the first controller's, if it is free.
const DefaultPort = 7600

// restartAfter is how long a process that died stays dead, so that its absence can be seen.
const restartAfter = 10 * time.Second

// Options says where the cluster lives.
type Options struct {
	Dir string
	// These count only for a new cluster. If they are zero there are defaults.
	Port, Allocators int
	Scenario         *scenario.Scenario
	// Store has the demonstration be of a site with a store, in place of the usual fleet.
	Store bool
}

// ErrOptions marks options that cannot work.
var ErrOptions = errors.New("cannot start")

// plan is what a cluster was first started with.
type plan struct {
	Version    int             `json:"version"`
	Port       int             `json:"port"`
	Allocators int             `json:"allocators,omitzero"`
	Scenario   json.RawMessage `json:"scenario"`
}

const (
	planFile    = "up.json"
	planVersion = 1
)

// Run runs the cluster in options.Dir, founding it if there is none, until ctx ends.
func Run(ctx context.Context, options Options, out io.Writer) (err error) {
	dir, err := filepath.Abs(options.Dir)
	if err != nil {
		return err
	}
	lock, err := claim(dir)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrOptions, err)
	}
	defer lock.Close()
	config, err := configure(dir, options)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrOptions, err)
	}
	bed, err := testbed.Start(ctx, config)
	if err != nil {
		return err
	}
	defer func() {
		if err = errors.Join(err, bed.Close(), endCommands(context.WithoutCancel(ctx), &config)); err == nil {
			fmt.Fprintf(out, "\nStopped. The state is in %s; start again to carry on, or delete it.\n", dir)
		}
	}()
	profile := client.Profile{CAFile: auth.CAFile, TokenFile: auth.TokenFile}
	addresses := bed.Addresses()
	for _, id := range slices.Sorted(maps.Keys(addresses)) {
		profile.Controllers = append(profile.Controllers, addresses[id])
	}
	if len(addresses) == 0 {
		return errors.New("every controller that splay up started has been removed; delete " + dir + " to start afresh")
	}
	profilePath := filepath.Join(dir, client.ProfileFile)
	if err := profile.Write(profilePath); err != nil {
		return err
	}
	if notice, err := client.Announce(profilePath); err == nil {
		defer notice.Close()
	} else {
		fmt.Fprintf(out, "Other commands will need --config %s: %v\n", profilePath, err)
	}
	gateway, err := openDashboard(profilePath)
	if err != nil {
		return err
	}
	defer gateway.Close()
	if err := welcome(out, &config, profile.Controllers[0], gateway.Link); err != nil {
		return err
	}
	return supervise(ctx, bed, config.Scenario, out)
}

// endCommands ends the users' commands that no agent has, because it was down or was stopped before their grace ran out.
func endCommands(ctx context.Context, config *testbed.Config) error {
	var nodes errgroup.Group
	for node := range config.Scenario.Site.Nodes {
		nodes.Go(func() error {
			return harness.EndCommands(ctx, filepath.Join(config.Dir, testbed.Name{Role: testbed.Agent, N: node}.String()))
		})
	}
	return nodes.Wait()
}

func openDashboard(profilePath string) (*dashboard.Gateway, error) {
	profile, err := client.ReadProfile(profilePath)
	if err != nil {
		return nil, err
	}
	config, err := profile.Config()
	if err != nil {
		return nil, err
	}
	cluster, err := client.New(config)
	if err != nil {
		return nil, err
	}
	return dashboard.Open(cluster, 0)
}

// supervise restarts processes that die, and plays the scenario's locks and
// stalls, until ctx ends.
func supervise(ctx context.Context, bed *testbed.Site, s *scenario.Scenario, out io.Writer) error {
	events := make(chan *scenario.Event, len(s.Events))
	for i := range s.Events {
		if e := &s.Events[i]; e.Do == scenario.Lock || e.Do == scenario.Stall {
			time.AfterFunc(scenario.Seconds(e.AtS)-bed.Now(), func() { events <- e })
		}
	}
	due := make(chan testbed.Name, cap(bed.Exits))
	for {
		select {
		case <-ctx.Done():
			return nil
		case err := <-bed.Failed:
			return err
		case exit := <-bed.Exits:
			fmt.Fprintf(out, "%s has ended (%s); it starts again in %v\n", exit.Name, exit.How, restartAfter)
			time.AfterFunc(restartAfter, func() { due <- exit.Name })
		case e := <-events:
			if err := bed.Act(testbed.OnJobs(e)); err != nil {
				return err
			}
			fmt.Fprintf(out, "at %g s: %s of %s\n", e.AtS, e.Do, cmp.Or(e.Group, "every job"))
		case name := <-due:
			if err := bed.Start(name); err != nil {
				return err
			}
		}
	}
}

// claim makes dir, and keeps other runs out of it until the file is closed.
func claim(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("splay up is already running in %s", dir), lock.Close())
	}
	return lock, nil
}

// maxPlanBytes leaves room for the largest scenario, which a plan contains.
const maxPlanBytes = 4 * scenario.MaxFileBytes

// configure reads the plan of the cluster in dir, or makes one.
func configure(dir string, options Options) (testbed.Config, error) {
	config := testbed.Config{Dir: dir, Credentials: dir, Demo: true}
	path := filepath.Join(dir, planFile)
	var p plan
	data, err := bounded.ReadFile(path, maxPlanBytes)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		p, err = newPlan(dir, options)
	case err != nil:
	case json.Unmarshal(data, &p) != nil || p.Version != planVersion:
		err = fmt.Errorf("%s is damaged, or from another release", path)
	case options.Scenario != nil || options.Port != 0 && options.Port != p.Port || options.Allocators != 0 && options.Allocators != p.Allocators:
		err = fmt.Errorf("%s already holds a cluster, whose scenario, port and allocators cannot change; delete it or choose another --dir", dir)
	}
	if err != nil {
		return config, err
	}
	if config.Scenario, err = scenario.Parse(p.Scenario); err != nil {
		return config, fmt.Errorf("%s: %w", path, err)
	}
	if options.Store && config.Scenario.Site.Store == nil {
		return config, fmt.Errorf("%s already holds a cluster with no store; delete it or choose another --dir", dir)
	}
	config.Port, config.Allocators = p.Port, p.Allocators
	for id := range site.ControllerID(config.Scenario.Site.Controllers) {
		_, err := os.Stat(filepath.Join(dir, testbed.ControllerName(id+1).String()))
		config.Resume = config.Resume || err == nil
	}
	if err := cmp.Or(testbed.FreePorts(p.Port, 2*config.Scenario.Site.Controllers), testbed.FreePorts(p.Port+testbed.AllocatorPorts, 2*p.Allocators)); err != nil {
		return config, fmt.Errorf("this cluster's ports are taken: %w", err)
	}
	return config, nil
}

func newPlan(dir string, options Options) (p plan, err error) {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return p, fmt.Errorf("%s is not empty, and holds no cluster of splay up's; choose another --dir", dir)
	}
	p = plan{Version: planVersion, Port: cmp.Or(options.Port, DefaultPort), Allocators: options.Allocators, Scenario: fleet}
	if options.Store {
		p.Scenario = storedFleet
	}
	if options.Scenario != nil {
		if p.Scenario, err = options.Scenario.JSON(); err != nil {
			return p, err
		}
	}
	ports := testbed.StorePort(0, p.Allocators) + 1
	for testbed.FreePorts(p.Port, ports) != nil && options.Port == 0 && p.Port < DefaultPort+1000 {
		p.Port += 20
	}
	if err := testbed.FreePorts(p.Port, ports); err != nil {
		return p, fmt.Errorf("--port: %w", err)
	}
	data, err := json.MarshalIndent(p, "", "  ")
	if err != nil {
		return p, err
	}
	return p, auth.WriteSecret(filepath.Join(dir, planFile), data)
}
