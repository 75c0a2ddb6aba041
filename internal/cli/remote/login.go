package remote

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/base/bounded"
	"splay/internal/base/wait"
)

// withoutToken is the annotation of a command that calls before it has a token.
const withoutToken = "without token"

// slowDown is how much RFC 8628 lengthens the interval by, each time that the provider asks.
const slowDown = 5 * time.Second

func loginCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "login",
		Short: "Sign in with your company's account",
		Long: `Print a link to the site's sign-in provider, wait until you have approved the sign-in there, and keep
the token for later commands. The controllers renew it for as long as the provider vouches for you.`,
		Annotations: map[string]string{withoutToken: "yes"},
	}
	return action(cmd, func(ctx context.Context, s *session) error {
		profile, paths, err := s.signInFiles()
		if err != nil {
			return err
		}
		if err := os.MkdirAll(filepath.Dir(paths[0]), 0o700); err != nil {
			return InputError{err}
		}
		begun, err := s.BeginSignIn(ctx, &pb.BeginSignInRequest{})
		if err != nil {
			return err
		}
		s.note("Open this page, and approve the code %s: %s", begun.GetUserCode(), begun.GetLink())
		finished, err := s.awaitApproval(ctx, begun)
		if err != nil {
			return err
		}
		if err := s.replaceSignIn(ctx, profile, paths, finished.GetSecret()); err != nil {
			return err
		}
		token := finished.GetToken()
		if !token.GetRenewed() {
			s.note("The provider gave no refresh token, so this sign-in ends at %s.", instant(token.GetExpires()))
		}
		projects := strings.Join(token.GetProjects(), ", ")
		return s.report(token, "signed in as %s, with the role %s%s", token.GetName(), token.GetRole(), when(projects != "", ", in %s", projects))
	})
}

// awaitApproval polls until the person has answered, or the provider lets the code expire.
func (s *session) awaitApproval(ctx context.Context, begun *pb.BeginSignInResponse) (*pb.FinishSignInResponse, error) {
	interval := pb.Duration(begun.GetIntervalS())
	for wait.For(ctx, interval) {
		finished, err := s.FinishSignIn(ctx, &pb.FinishSignInRequest{DeviceCode: begun.GetDeviceCode()})
		switch {
		case err != nil && client.Temporary(err) && ctx.Err() == nil:
			s.note("splay: %v; trying again", err)
		case err != nil || finished.GetToken() != nil:
			return finished, err
		case finished.GetSlowDown():
			interval += slowDown
		}
	}
	return nil, ctx.Err()
}

// signInFiles returns the files from which later commands will read their token.
// It refuses one that holds a token which an operator issued, since that may be the only copy.
func (s *session) signInFiles() (client.Profile, []string, error) {
	profile, err := s.options.profile()
	if err != nil {
		return profile, nil, InputError{err}
	}
	if profile.Token != "" {
		return profile, nil, wrong("a token is set in SPLAY_TOKEN or in the configuration, and would be used in place of a sign-in; remove it, or give --token-file")
	}
	paths := []string{profile.TokenFile}
	if profile.TokenFile == "" {
		paths, err = profile.SignInFiles()
		if err != nil {
			return profile, nil, err
		}
	}
	_, err = signInsIn(paths)
	return profile, paths, err
}

// signInsIn returns the tokens that the files hold, each once.
func signInsIn(paths []string) (tokens []string, _ error) {
	for _, path := range paths {
		text, err := bounded.ReadText(path)
		token := strings.TrimSpace(string(text))
		switch {
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return nil, InputError{err}
		case token == "" || slices.Contains(tokens, token):
		case !auth.Unverified(token).SignedIn:
			return nil, wrong("%s holds a token that did not come from a sign-in, and is left as it is; give another --token-file", path)
		default:
			tokens = append(tokens, token)
		}
	}
	return tokens, nil
}

// replaceSignIn keeps a new token, and ends the sign-ins that it overwrites, which `splay logout` could no longer name.
func (s *session) replaceSignIn(ctx context.Context, profile client.Profile, paths []string, secret string) error {
	earlier, err := signInsIn(paths)
	if err != nil {
		return err
	}
	for _, path := range paths {
		if err := auth.WriteSecret(path, []byte(secret+"\n")); err != nil {
			return err
		}
	}
	for _, token := range earlier {
		profile.Token = token
		// A token that is refused has ended already, or is another cluster's.
		if err := s.signOut(ctx, profile); err != nil && client.Code(err) != connect.CodeUnauthenticated {
			return fmt.Errorf("you are signed in, but your earlier sign-in may not have ended; ask an operator to run `splay tokens revoke %s`: %w", auth.Unverified(token).ID, err)
		}
	}
	return nil
}

func (s *session) signOut(ctx context.Context, profile client.Profile) error {
	config, err := profile.Config()
	if err != nil {
		return err
	}
	config.Timeout = s.options.timeout
	bearer, err := client.New(config)
	if err != nil {
		return err
	}
	defer bearer.Close()
	_, err = bearer.SignOut(ctx, &pb.SignOutRequest{})
	return err
}

func logoutCommand() *cobra.Command {
	return action(&cobra.Command{Use: "logout", Short: "End your sign-in"}, func(ctx context.Context, s *session) error {
		response, err := s.SignOut(ctx, &pb.SignOutRequest{})
		if err != nil {
			return err
		}
		return s.report(response, "signed out")
	})
}
