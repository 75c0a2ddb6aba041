package remote

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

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
		path, err := s.signInFile()
		if err != nil {
			return err
		}
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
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
		if err := auth.WriteSecret(path, []byte(finished.GetSecret()+"\n")); err != nil {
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

// signInFile returns the file from which later commands will read their token.
// It refuses one that holds a token which an operator issued, since that may be the only copy.
func (s *session) signInFile() (string, error) {
	profile, err := s.options.profile()
	if err != nil {
		return "", InputError{err}
	}
	if profile.Token != "" {
		return "", wrong("a token is set in SPLAY_TOKEN or in the configuration, and would be used in place of a sign-in; remove it, or give --token-file")
	}
	if profile.TokenFile == "" {
		return profile.SignInFile()
	}
	old, err := bounded.ReadText(profile.TokenFile)
	token := strings.TrimSpace(string(old))
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return "", InputError{err}
	case token != "" && !auth.Unverified(token).SignedIn:
		return "", wrong("%s holds a token that did not come from a sign-in, and is left as it is; give another --token-file", profile.TokenFile)
	}
	return profile.TokenFile, nil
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
