package remote

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
)

const secretsUserHelp = "someone else's secrets (operators only)"

func secretsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "secrets", Aliases: []string{"secret"}, Short: "List, set or delete the secrets that your jobs can be given"}
	user := cmd.Flags().String("user", "", secretsUserHelp)
	view(cmd, func(ctx context.Context, r reading) (*pb.ListSecretsResponse, error) {
		return r.ListSecrets(ctx, &pb.ListSecretsRequest{Consistency: r.consistency, User: *user})
	}, func(out io.Writer, list *pb.ListSecretsResponse) {
		t := newTable(out, "SECRET", "SET")
		for _, secret := range list.GetSecrets() {
			set := instant(secret.GetSet())
			if secret.GetLost() {
				set = "lost with its key; set it again"
			}
			t.row(secret.GetName(), set)
		}
		t.Flush()
	})
	cmd.AddCommand(setSecretCommand(), deleteSecretCommand())
	return cmd
}

func setSecretCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set NAME",
		Short: "Read a secret's value from standard input, and store it encrypted",
		Long: `Read a secret's value from standard input, and store it encrypted. One line break at its end is dropped.
A job with --secret NAME gets it as a variable. The secret registry:HOST is your USER:PASSWORD for the images there.`,
		Example: `  splay secrets set HF_TOKEN < token.txt
  splay secrets set registry:registry.example.com`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) != 1 || strings.Contains(args[0], "=") {
				return errors.New("give one name, and the value on standard input, where no shell's history keeps it")
			}
			return nil
		},
	}
	user := cmd.Flags().String("user", "", secretsUserHelp)
	return action(cmd, func(ctx context.Context, s *session) error {
		value, err := readSecret(cmd, s.args[0])
		if err != nil {
			return InputError{err}
		}
		response, err := s.SetSecret(ctx, &pb.SetSecretRequest{Name: s.args[0], Value: value, User: *user})
		if err != nil {
			return err
		}
		return s.report(response, "secret %s is set", s.args[0])
	})
}

// mostSecretBytes is how much of a value is read, which is more than the controllers take.
const mostSecretBytes = 64 << 10

// readSecret does not let a terminal show what is typed.
func readSecret(cmd *cobra.Command, name string) (string, error) {
	if input, isFile := cmd.InOrStdin().(*os.File); isFile && isTerminal(input) {
		return promptForSecret(cmd.Context(), input, cmd.ErrOrStderr(), name)
	}
	data, err := io.ReadAll(io.LimitReader(cmd.InOrStdin(), mostSecretBytes))
	value, broken := strings.CutSuffix(string(data), "\n")
	if broken {
		value = strings.TrimSuffix(value, "\r")
	}
	return value, err
}

func deleteSecretCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete NAME", Short: "Delete a secret; a job that needs it fails when it next starts", Args: cobra.ExactArgs(1)}
	user := cmd.Flags().String("user", "", secretsUserHelp)
	return action(cmd, func(ctx context.Context, s *session) error {
		response, err := s.SetSecret(ctx, &pb.SetSecretRequest{Name: s.args[0], Delete: true, User: *user})
		if err != nil {
			return err
		}
		return s.report(response, "secret %s is deleted", s.args[0])
	})
}

// hideValues leaves only the names of a job's variables, since people pass tokens in them, and paste what they are shown.
func hideValues(env map[string]string) {
	for name := range env {
		env[name] = "(hidden)"
	}
}
