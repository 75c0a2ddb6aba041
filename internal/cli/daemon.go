//go:build linux

package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"splay/internal/base/bounded"
	"splay/internal/base/site"
	"splay/internal/base/yamlfile"
	"splay/internal/cluster/state"
	"splay/internal/daemon/agentd"
	"splay/internal/daemon/controllerd"
	"splay/internal/daemon/guardd"
	"splay/internal/daemon/runner"
	"splay/internal/lab/harness"
)

// configFile is a daemon's --config, and the flags that override its fields.
type configFile struct {
	path  string
	flags *pflag.FlagSet
}

func newConfigFile(flags *pflag.FlagSet, path string) *configFile {
	f := &configFile{flags: flags}
	flags.StringVar(&f.path, "config", path, "configuration `file`")
	return f
}

// load fills config from the file. The default file need not exist. Each of paths
// that the file sets is taken relative to the file; override then applies the flags.
func (f *configFile) load(config interface{ Complete() error }, override func(), paths ...*string) error {
	data, err := bounded.ReadFile(f.path, bounded.Small)
	source := f.path
	switch {
	case errors.Is(err, os.ErrNotExist) && !f.flags.Changed("config"):
		source = f.path + " does not exist, and no --config is given"
	case err != nil:
		return badInput(fmt.Errorf("--config: %w", err))
	default:
		if err := (yamlfile.Options{RefuseBlank: true}).Decode(data, config); err != nil {
			return badInput(fmt.Errorf("%s: %w", f.path, err))
		}
	}
	f.anchor(paths...)
	override()
	if err := config.Complete(); err != nil {
		return badInput(fmt.Errorf("%s: %w", source, err))
	}
	return nil
}

// anchor makes paths that the file has set relative to it.
func (f *configFile) anchor(paths ...*string) {
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) && (*path)[0] != '@' { // an abstract socket is in no directory
			*path = filepath.Join(filepath.Dir(f.path), *path)
		}
	}
}

// overrideWith sets field to a flag's value if the flag was given.
func overrideWith[T any](f *configFile, flag string, field *T, value T) {
	if f.flags.Changed(flag) {
		*field = value
	}
}

func controllerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "controller",
		Short: "Run a controller",
		Long: `Run a controller: one of those, usually five and at most nine, that hold the queue and hand out the watts.

A controller with an empty data directory waits for the others. A new cluster needs
"splay controller found" on one of them first. On SIGTERM a leader hands on the lead.`,
		Args: cobra.NoArgs,
	}
	flags := cmd.PersistentFlags()
	file := newConfigFile(flags, "/etc/splay/controller.yaml")
	id := flags.Uint32("id", 0, "this controller's `number`, in place of the file's")
	dataDir := flags.String("data-dir", "", "data `directory`, in place of the file's")
	listen := flags.String("listen", "", "`address` to listen on, in place of the file's")
	load := func() (*controllerd.Config, error) {
		c := controllerd.Config{Dir: filepath.Dir(file.path)}
		return &c, file.load(&c, func() {
			overrideWith(file, "id", &c.ID, site.ControllerID(*id))
			overrideWith(file, "data-dir", &c.DataDir, *dataDir)
			overrideWith(file, "listen", &c.Listen, *listen)
		}, &c.DataDir, &c.HistoryDir, &c.Credentials)
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, err := load()
		if err != nil {
			return err
		}
		return daemonError(controllerd.Run(cmd.Context(), config))
	}
	cmd.AddCommand(foundCommand(load), restoreCommand(load))
	return cmd
}

func allocatorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "allocator",
		Short: "Run an allocator, which serves leases in the controllers' place on a large site",
		Long: `Run an allocator, which serves the leases of some feeders so that the controllers need not.
It has no vote and no disk. It gets feeders once "splay allocators add" has named it,
and stopping it costs no lease. A site of a few thousand nodes needs none.`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	file := newConfigFile(flags, "/etc/splay/allocator.yaml")
	id := flags.Uint32("id", 0, "this allocator's `number`, in place of the file's")
	listen := flags.String("listen", "", "`address` to listen on, in place of the file's")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var c controllerd.AllocatorConfig
		if err := file.load(&c, func() {
			overrideWith(file, "id", &c.ID, site.ControllerID(*id))
			overrideWith(file, "listen", &c.Listen, *listen)
		}, &c.Credentials); err != nil {
			return err
		}
		return daemonError(controllerd.RunAllocator(cmd.Context(), &c))
	}
	return cmd
}

func agentCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "agent",
		Short: "Run a node's agent and its guard",
		Long: `Run a node's agent, which enrols the node, holds its power lease and runs its jobs,
and the guard, a second process that holds the node to its allocation if the agent dies or freezes.

On SIGTERM its jobs run on for the next agent, on the node's allocation.`,
		Args: cobra.NoArgs,
	}
	flags := cmd.PersistentFlags()
	file := newConfigFile(flags, "/etc/splay/agent.yaml")
	name := flags.String("name", "", "the node's `name`, in place of the file's")
	feeder := flags.Uint16("feeder", 0, "the node's feeder `number`, in place of the file's")
	dataDir := flags.String("data-dir", "", "data `directory`, in place of the file's")
	listen := flags.String("listen", "", "`address` of the log server, in place of the file's")
	load := func() (*agentd.Config, error) {
		var c agentd.Config
		return &c, file.load(&c, func() {
			overrideWith(file, "name", &c.Name, *name)
			overrideWith(file, "feeder", &c.Feeder, site.FeederID(*feeder))
			overrideWith(file, "data-dir", &c.DataDir, *dataDir)
			overrideWith(file, "listen", &c.Listen, *listen)
		}, &c.DataDir, &c.CAFile, &c.TokenFile, &c.GrantLog, &c.AllocationLog, &c.DrawLog, &c.Hook, &c.Homes, &c.Notes,
			&c.NodeMeter.PasswordFile, &c.NodeMeter.CAFile)
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, err := load()
		if err != nil {
			return err
		}
		return daemonError(agentd.Run(cmd.Context(), config, harness.Simulate))
	}
	cmd.AddCommand(&cobra.Command{
		Use:   "renew",
		Short: "Get a new credential for a node whose own is damaged, or missed a rotation of the cluster's key",
		Long: `Get a new credential for a node that missed a rotation of the cluster's key. Stop its agent first,
and put the new CA and a new enrol token in ca_file and token_file. The node keeps its id and its jobs.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config, err := load()
			if err == nil {
				err = daemonError(agentd.Renew(cmd.Context(), config))
			}
			if err == nil {
				fmt.Fprintln(cmd.OutOrStdout(), "The node has a new credential. Start its agent.")
			}
			return err
		},
	})
	return cmd
}

// daemonError marks as bad input what a daemon finds wrong with its configuration or its release.
func daemonError(err error) error {
	_, tooNew := errors.AsType[*state.TooNewError](err)
	if tooNew || errors.Is(err, agentd.ErrConfig) || errors.Is(err, runner.ErrAccount) ||
		errors.Is(err, controllerd.ErrFounded) || errors.Is(err, controllerd.ErrCredentials) {
		return badInput(err)
	}
	return err
}

func guardCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "guard",
		Short:  "Write a node's limits on behalf of its agent",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(cmd *cobra.Command, _ []string) error { return guardd.Main(cmd.Context(), harness.OpenLimits) },
	}
}
