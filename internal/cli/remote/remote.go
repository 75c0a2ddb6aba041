// Package remote is the commands that talk to a running cluster.
package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"splay/client"
)

// InputError is the fault of a flag, an argument or a file. Nothing was changed.
type InputError struct{ error }

func (e InputError) Unwrap() error { return e.error }

// ChangedError is the failure of a command that has changed something, or may have.
type ChangedError struct{ error }

func (e ChangedError) Unwrap() error { return e.error }

func wrong(format string, args ...any) error { return InputError{fmt.Errorf(format, args...)} }

// ErrJobFailed reports that a job which was waited for failed or was cancelled.
var ErrJobFailed = errors.New("did not succeed")

// JobCommands returns the commands for those who run jobs.
func JobCommands() []*cobra.Command {
	return []*cobra.Command{loginCommand(), logoutCommand(), submitCommand(), jobsCommand(), describeCommand(), logsCommand(), waitCommand(), cancelCommand(), holdCommand(),
		topCommand(), shellCommand(), execCommand(), forwardCommand(), rshCommand(),
		signalCommand(), requeueCommand(), updateCommand(), secretsCommand(), quotaCommand(), projectsCommand(), usageCommand()}
}

// SiteCommands returns the commands that show and steer the site's power.
func SiteCommands() []*cobra.Command {
	return []*cobra.Command{
		statusCommand(), dashboardCommand(), capCommand(), curtailCommand(), flexCommand(), swingCommand(), grantsCommand(), coherenceCommand(), offsetsCommand(), energyCommand(),
		eventsCommand(), historyCommand(), reportCommand(), lockCommand(), stallCommand(), slurmHoldCommand(),
	}
}

// ClusterCommands returns the commands that manage machines and credentials.
func ClusterCommands() []*cobra.Command {
	return []*cobra.Command{nodesCommand(), wiringCommand(), drainCommand(), controllersCommand(), allocatorsCommand(), backupCommand(), releaseCommand(), tokensCommand(), providerCommand(), keyCommand(), whoamiCommand()}
}

// session is one run of a command.
type session struct {
	*client.Client
	cmd    *cobra.Command
	args   []string
	json   bool
	output string
	// options are those that it was connected with.
	options *options
}

// options are the flags that every command here has.
type options struct {
	flags   client.Profile
	config  string
	timeout time.Duration
	output  string
	// withoutToken says that the command makes only calls that need no token.
	withoutToken bool
}

// moreOutput is the annotation that names a command's formats besides text and JSON.
const moreOutput = "output"

// action gives cmd the common flags, and makes it run act with a client.
func action(cmd *cobra.Command, act func(context.Context, *session) error) *cobra.Command {
	var o options
	f := cmd.Flags()
	formats := append([]string{"text", "json"}, strings.Fields(cmd.Annotations[moreOutput])...)
	f.StringVarP(&o.output, "output", "o", "text", "`format`: "+strings.Join(formats, " or "))
	f.StringVar(&o.config, "config", "", "client configuration `file` [$SPLAY_CONFIG]")
	f.StringSliceVar(&o.flags.Controllers, "controllers", nil, "controllers' `host:port`, comma-separated [$SPLAY_CONTROLLERS]")
	f.StringVar(&o.flags.CAFile, "ca-file", "", "the cluster's CA `file` [$SPLAY_CA_FILE]")
	f.StringVar(&o.flags.TokenFile, "token-file", "", "`file` that holds your token [$SPLAY_TOKEN_FILE, or the token in $SPLAY_TOKEN]")
	f.DurationVar(&o.timeout, "timeout", client.DefaultTimeout, "how long each call keeps trying")
	f.SortFlags = false
	complete(cmd, "output", formats...)
	if cmd.Args == nil {
		cmd.Args = cobra.NoArgs
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !slices.Contains(formats, o.output) {
			return wrong("--output: %q is neither %s", o.output, strings.Join(formats, " nor "))
		}
		o.withoutToken = cmd.Annotations[withoutToken] != ""
		c, err := o.connect()
		if err != nil {
			return InputError{err}
		}
		defer c.Close()
		if err = act(cmd.Context(), &session{c, cmd, args, o.output == "json", o.output, &o}); err != nil && c.Changed() {
			return ChangedError{err}
		}
		return err
	}
	return cmd
}

// profile takes each setting from a flag, or else the environment, or else the file.
func (o *options) profile() (client.Profile, error) {
	profile := o.flags.Over(client.Profile{
		Controllers: strings.FieldsFunc(os.Getenv("SPLAY_CONTROLLERS"), func(r rune) bool { return r == ',' || r == ' ' }),
		CAFile:      os.Getenv("SPLAY_CA_FILE"),
		TokenFile:   os.Getenv("SPLAY_TOKEN_FILE"),
		Token:       os.Getenv("SPLAY_TOKEN"),
	})
	if path := cmp.Or(o.config, os.Getenv("SPLAY_CONFIG"), client.DefaultProfile()); path != "" {
		file, err := client.ReadProfile(path)
		return profile.Over(file), err
	}
	return profile, nil
}

func (o *options) connect() (*client.Client, error) {
	if o.timeout <= 0 {
		return nil, fmt.Errorf("--timeout: %v is not positive", o.timeout)
	}
	profile, err := o.profile()
	switch {
	case err != nil:
		return nil, err
	case len(profile.Controllers) == 0:
		return nil, errors.New("no cluster is configured: start one with `splay up`, or give --config or --controllers")
	case profile.CAFile == "":
		return nil, errors.New("no CA file is configured: give --ca-file, or set ca_file in the configuration")
	case o.withoutToken:
		profile.Token = "none"
	}
	config, err := profile.Config()
	if err != nil {
		return nil, err
	}
	config.Timeout = o.timeout
	return client.New(config)
}

// complete offers the shell a flag's values.
func complete(cmd *cobra.Command, flag string, values ...string) {
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc(flag, cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp)))
}
