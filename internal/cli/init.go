package cli

import (
	"fmt"
	"net"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"splay/client"
	"splay/internal/base/auth"
)

// initFiles are what init writes. It replaces none, since each may be the only copy.
var initFiles = []struct{ name, use string }{
	{auth.KeyFile, "secret: copy it to each controller and nowhere else, and keep a copy safe"},
	{auth.CAFile, "public: copy it to each node and user"},
	{auth.TokenFile, "secret: the token of the first operator, " + auth.Founder.Name + "; `splay controller found` makes the one that replaces it"},
	{client.ProfileFile, "that operator's settings: give it as --config or $SPLAY_CONFIG"},
}

func initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "init DIR",
		Short:   "Make a new cluster's credentials",
		Example: "  splay init site --controllers c1:7600,c2:7600,c3:7600",
		Args:    cobra.ExactArgs(1),
	}
	controllers := cmd.Flags().StringSlice("controllers", nil, "the controllers' `host:port`, comma-separated, for "+client.ProfileFile+" and "+auth.CAFile)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dir := args[0]
		var hosts []string
		for _, address := range *controllers {
			host, _, err := net.SplitHostPort(address)
			if err != nil {
				return badInput(fmt.Errorf("--controllers: %q is not host:port", address))
			}
			hosts = append(hosts, host)
		}
		for _, file := range initFiles {
			if _, err := os.Lstat(filepath.Join(dir, file.name)); err == nil {
				return badInput(fmt.Errorf("%s already holds a cluster's %s; nothing was changed", dir, file.name))
			}
		}
		if _, err := auth.Create(dir, hosts...); err != nil {
			return badInput(err)
		}
		profile := client.Profile{Controllers: *controllers, CAFile: auth.CAFile, TokenFile: auth.TokenFile}
		if err := profile.Write(filepath.Join(dir, client.ProfileFile)); err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), "Wrote in", dir+":")
		for _, file := range initFiles {
			fmt.Fprintf(cmd.OutOrStdout(), "  %-15s %s\n", file.name, file.use)
		}
		return nil
	}
	return cmd
}
