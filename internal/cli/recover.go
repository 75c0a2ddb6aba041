package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"splay/internal/base/auth"
)

func recoverCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "recover-token DIR",
		Short: "Print an operator's token, good for an hour, signed with the cluster's key in DIR",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			cluster, err := auth.Load(args[0])
			if err != nil {
				return badInput(err)
			}
			claims := auth.NewClaims(auth.Operator, "recovery")
			claims.Expires = time.Now().Add(time.Hour).Unix()
			_, err = fmt.Fprintln(cmd.OutOrStdout(), cluster.Sign(claims))
			return err
		},
	}
}
