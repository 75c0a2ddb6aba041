package remote

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/bounded"
	"splay/internal/base/yamlfile"
)

// providerFile is an operator's description of the site's OpenID Connect provider.
type providerFile struct {
	Issuer      string                   `yaml:"issuer"`
	ClientID    string                   `yaml:"client_id"`
	CAFile      string                   `yaml:"ca_file"`
	Scopes      []string                 `yaml:"scopes"`
	NameClaim   string                   `yaml:"name_claim"`
	GroupsClaim string                   `yaml:"groups_claim"`
	Groups      map[string]providerGroup `yaml:"groups"`
	TTL         string                   `yaml:"ttl"`
	MaxAge      string                   `yaml:"max_age"`
}

type providerGroup struct {
	Role     string   `yaml:"role"`
	Projects []string `yaml:"projects"`
}

func providerCommand() *cobra.Command {
	cmd := view(&cobra.Command{Use: "provider", Short: "Show or set the OpenID Connect provider that people sign in with"},
		func(ctx context.Context, r reading) (*pb.GetProviderResponse, error) {
			return r.GetProvider(ctx, &pb.GetProviderRequest{Consistency: r.consistency})
		}, func(out io.Writer, response *pb.GetProviderResponse) { showProvider(out, response) })

	set := &cobra.Command{Use: "set FILE", Short: "Describe the provider, and what its groups may do", Args: cobra.ExactArgs(1)}
	cmd.AddCommand(action(set, func(ctx context.Context, s *session) error {
		provider, err := readProvider(s.args[0], s.cmd.InOrStdin())
		if err != nil {
			return InputError{err}
		}
		response, err := s.SetProvider(ctx, &pb.SetProviderRequest{Provider: provider})
		if err != nil {
			return err
		}
		return s.report(response, "people can sign in at %s with `splay login`", provider.GetIssuer())
	}))
	cmd.AddCommand(action(&cobra.Command{Use: "off", Short: "End sign-in, and every token that came from it"}, func(ctx context.Context, s *session) error {
		response, err := s.SetProvider(ctx, &pb.SetProviderRequest{Off: true})
		if err != nil {
			return err
		}
		return s.report(response, "sign-in is off")
	}))
	cmd.AddCommand(freeCommand())
	return cmd
}

func freeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "free [NAME]",
		Short: "Let another account take a user's name",
		Long: `A name belongs to the first account or issued token that took it. This ends the name's sign-ins, and lets
the next account that signs in under it take it, with its jobs and secrets. Its issued tokens stay valid.`,
		Example: "  splay provider free ada@example.com\n  splay provider free --issuer https://old.example.com",
		Args:    cobra.MaximumNArgs(1),
	}
	issuer := cmd.Flags().String("issuer", "", "free every name that an account of the provider at this `URL` holds")
	return action(cmd, func(ctx context.Context, s *session) error {
		request := &pb.FreeNamesRequest{Name: strings.Join(s.args, ""), Issuer: *issuer}
		if (request.GetName() == "") == (*issuer == "") {
			return wrong("give either a name or --issuer")
		}
		response, err := s.FreeNames(ctx, request)
		if err != nil {
			return err
		}
		return s.report(response, "the next account to sign in as %s gets that name's jobs and secrets", cmp.Or(request.GetName(), "a user of "+*issuer))
	})
}

func showProvider(out io.Writer, response *pb.GetProviderResponse) {
	p := response.GetProvider()
	if p == nil {
		fmt.Fprintln(out, "This site has no sign-in provider.")
		return
	}
	if response.GetSuspended() {
		fmt.Fprintln(out, "This description came from a backup. Nobody can sign in until you run `splay provider set` again.")
	}
	fmt.Fprintln(out, Plain(fmt.Sprintf("People sign in at %s, where splay is the client %s. The claim %s names them.", p.GetIssuer(), p.GetClientId(), p.GetNameClaim())))
	fmt.Fprintf(out, "A token lasts %v after each renewal, and %v in all.\n\n", pb.Duration(p.GetTtlS()), pb.Duration(p.GetMaxAgeS()))
	t := newTable(out, "GROUP", "ROLE", "PROJECTS")
	for _, group := range p.GetGroups() {
		t.row(group.GetName(), group.GetRole(), strings.Join(group.GetProjects(), ","))
	}
	t.Flush()
}

func readProvider(path string, stdin io.Reader) (*pb.Provider, error) {
	data, name, err := readInput(path, stdin, bounded.Small)
	if err != nil {
		return nil, err
	}
	var file providerFile
	if err := yamlfile.Decode(data, &file); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	provider, err := file.request(filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return provider, nil
}

// request reads the CA from dir, if its path is relative.
func (f providerFile) request(dir string) (*pb.Provider, error) {
	p := &pb.Provider{Issuer: f.Issuer, ClientId: f.ClientID, Scopes: f.Scopes, NameClaim: f.NameClaim, GroupsClaim: f.GroupsClaim}
	for _, name := range slices.Sorted(maps.Keys(f.Groups)) {
		group := f.Groups[name]
		p.Groups = append(p.Groups, &pb.ProviderGroup{Name: name, Role: cmp.Or(group.Role, string(auth.User)), Projects: group.Projects})
	}
	for _, span := range []struct {
		field, text string
		seconds     *float64
	}{{"ttl", f.TTL, &p.TtlS}, {"max_age", f.MaxAge, &p.MaxAgeS}} {
		if span.text == "" {
			continue
		}
		parsed, err := parseNonZero(span.text)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", span.field, err)
		}
		*span.seconds = parsed.Seconds()
	}
	if f.CAFile != "" {
		if !filepath.IsAbs(f.CAFile) {
			f.CAFile = filepath.Join(dir, f.CAFile)
		}
		ca, err := bounded.ReadText(f.CAFile)
		if err != nil {
			return nil, fmt.Errorf("ca_file: %w", err)
		}
		p.Ca = string(ca)
	}
	return p, nil
}
