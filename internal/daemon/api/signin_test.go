package api_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/cluster/signin"
	"splay/internal/lab/apitest"
	"splay/internal/lab/sim"
)

// company is a site whose people sign in.
type company struct {
	*testing.T
	site     *apitest.Site
	provider *apitest.Provider
	operator *client.Client
}

// quickTTL has a token renewed every 3 s.
const quickTTL = 12 * time.Second

func startCompany(t *testing.T, ttl time.Duration) company {
	provider := apitest.StartProvider(t, map[string][]string{"ada": {"llm", "sre", "chess"}, "bob": {"vision"}, "eve": {"chess"}})
	c := company{T: t, site: start(t), provider: provider}
	c.operator = c.site.Client(auth.Founder)
	c.site.RenewSignIns()
	must(c.operator.SetProvider(t.Context(), &pb.SetProviderRequest{Provider: provider.Described(ttl)}))
	return c
}

func (c company) bearer(secret string) *client.Client {
	bearer := must(client.New(client.Config{CA: c.site.Cluster.CA(), Token: secret, Controllers: c.site.Addresses}))
	c.Cleanup(bearer.Close)
	return bearer
}

func (c company) try(account string) (*pb.FinishSignInResponse, error) {
	stranger := c.bearer("")
	begun := must(stranger.BeginSignIn(c.Context(), &pb.BeginSignInRequest{}))
	finish := &pb.FinishSignInRequest{DeviceCode: begun.GetDeviceCode()}
	if early := must(stranger.FinishSignIn(c.Context(), finish)); early.GetSecret() != "" {
		c.Fatal("a sign-in that nobody approved got a token")
	}
	c.provider.Approve(begun.GetUserCode(), account)
	return stranger.FinishSignIn(c.Context(), finish)
}

func (c company) signIn(account string) *client.Client {
	return c.bearer(must(c.try(account)).GetSecret())
}

// await waits until the bearer's role and projects, or its refusal, have some text in them.
func (c company) await(bearer *client.Client, text string) {
	c.Helper()
	eventually(c.T, "the bearer is told "+text, func() bool {
		me, err := bearer.WhoAmI(c.Context(), &pb.WhoAmIRequest{})
		if err != nil {
			return strings.Contains(err.Error(), text)
		}
		return text == me.GetToken().GetRole()+" in "+strings.Join(me.GetToken().GetProjects(), ",")
	})
}

func TestASignInHasTheRightsOfItsGroupsAtEachRenewal(t *testing.T) {
	c := startCompany(t, quickTTL)
	ada, bob := c.signIn("ada"), c.signIn("bob")
	c.await(ada, "operator in llm")
	c.await(bob, "user in vision")
	must(ada.SetProject(t.Context(), &pb.SetProjectRequest{Name: "llm"}))
	charged := &pb.SubmitRequest{Spec: &pb.JobSpec{Gpus: 1, Project: "llm"}}
	refused(t, errOf(bob.Submit(t.Context(), charged)), connect.CodePermissionDenied, "")

	c.provider.RotateKey()
	c.provider.Change(func(b *apitest.Behaviour) { b.Groups = map[string][]string{"ada": {"vision"}, "bob": {"llm"}} })
	c.await(ada, "user in vision")
	c.await(bob, "user in llm")
	refused(t, errOf(ada.SetCap(t.Context(), &pb.SetCapRequest{CapW: 70_000})), connect.CodePermissionDenied, "")
	refused(t, errOf(ada.Submit(t.Context(), charged)), connect.CodePermissionDenied, "")
	id := must(bob.Submit(t.Context(), charged)).GetId()
	if job := must(bob.GetJob(t.Context(), &pb.GetJobRequest{Id: id})).GetJob(); job.GetUser() != "bob@example.com" {
		t.Errorf("his job is %v", job)
	}

	// One has left every group, and the other's account is gone.
	c.provider.Change(func(b *apitest.Behaviour) { b.Groups = map[string][]string{"ada": {"chess"}} })
	c.await(ada, "sign-in has ended")
	c.await(bob, "sign-in has ended")
	told := strings.Join(eventTexts(t, c.operator, &pb.ListEventsRequest{Kinds: []string{"token"}}), "\n")
	for text, times := range map[string]int{"changed the rights": 2, "role from operator to user": 1, "in no group": 1, "invalid_grant": 1} {
		if strings.Count(told, text) != times {
			t.Errorf("the events do not say %q %d times:\n%s", text, times, told)
		}
	}
}

func TestAProvidersAnswerIsChecked(t *testing.T) {
	c := startCompany(t, time.Hour)
	sets := func(claim string, value any) func(*apitest.Behaviour) {
		return func(b *apitest.Behaviour) { b.Edit = func(claims map[string]any) { claims[claim] = value } }
	}
	for cause, change := range map[string]func(*apitest.Behaviour){
		"different provider": sets("iss", "https://other.example"),
		"expected audience":  sets("aud", "another program"),
		"token is expired":   sets("exp", 1),
		"signature":          func(b *apitest.Behaviour) { b.Forges = true },
		"of no account":      sets("sub", ""),
		"has not verified":   sets("email_verified", false),
		"no claim":           sets("email", ""),
		"control characters": sets("email", "ada\x1b[2J"),
	} {
		c.provider.Change(change)
		if _, err := c.try("ada"); err == nil || client.Temporary(err) || !strings.Contains(err.Error(), cause) {
			t.Errorf("want a refusal that says %q, got %v", cause, err)
		}
		c.provider.Change(func(b *apitest.Behaviour) { b.Edit, b.Forges = nil, false })
	}
	refused(t, errOf(c.try("eve")), connect.CodePermissionDenied, "in no group")
	if tokens := must(c.operator.ListTokens(t.Context(), &pb.ListTokensRequest{})).GetTokens(); len(tokens) != 1 {
		t.Errorf("beside the founder's, there are %v", tokens)
	}
	c.await(c.signIn("ada"), "operator in llm")
}

func TestASignInRunsOutWhileTheProviderIsDownAndComesBackWithIt(t *testing.T) {
	c := startCompany(t, quickTTL)
	c.provider.Change(func(b *apitest.Behaviour) { b.Terse = true })
	ada := c.signIn("ada")
	c.provider.Change(func(b *apitest.Behaviour) { b.Hangs = true })
	c.await(ada, "provider has not renewed it")
	// An operator's own token needs no provider, even to change what the groups may do.
	described := c.provider.Described(quickTTL)
	described.Groups = described.GetGroups()[1:]
	must(c.operator.SetProvider(t.Context(), &pb.SetProviderRequest{Provider: described}))
	c.provider.Change(func(b *apitest.Behaviour) { b.Hangs = false })
	c.await(ada, "user in llm")
}

func TestAnInvalidRenewalExtendsNothingAndLosesNoRefreshToken(t *testing.T) {
	c := startCompany(t, quickTTL)
	ada := c.signIn("ada")
	c.provider.Change(func(b *apitest.Behaviour) { b.Edit = func(claims map[string]any) { claims["sub"] = "bob" } })
	c.await(ada, "provider has not renewed it")
	c.provider.Change(func(b *apitest.Behaviour) { b.Edit = nil })
	c.await(ada, "operator in llm")
}

func TestEachWayToEndASignInIsForGood(t *testing.T) {
	c := startCompany(t, quickTTL)
	left, revoked, kept := c.signIn("ada"), c.signIn("ada"), c.signIn("bob")
	must(left.SignOut(t.Context(), &pb.SignOutRequest{}))
	must(c.operator.RevokeToken(t.Context(), &pb.RevokeTokenRequest{Id: must(revoked.WhoAmI(t.Context(), &pb.WhoAmIRequest{})).GetToken().GetId()}))
	refused(t, errOf(c.operator.SignOut(t.Context(), &pb.SignOutRequest{})), connect.CodeFailedPrecondition, "did not come from a sign-in")

	brief := c.provider.Described(quickTTL)
	brief.MaxAgeS = 1.5 * quickTTL.Seconds()
	must(c.operator.SetProvider(t.Context(), &pb.SetProviderRequest{Provider: brief}))
	aged := c.signIn("ada")
	c.provider.Change(func(b *apitest.Behaviour) { b.NoRefresh = true })
	unrenewed := c.signIn("ada")
	c.provider.Change(func(b *apitest.Behaviour) { b.NoRefresh = false })
	for _, bearer := range []*client.Client{aged, unrenewed, left, revoked} {
		c.await(bearer, "sign-in has ended")
	}
	c.await(kept, "user in vision")
	must(c.operator.SetProvider(t.Context(), &pb.SetProviderRequest{Off: true}))
	c.await(kept, "sign-in has ended")
	refused(t, errOf(kept.BeginSignIn(t.Context(), &pb.BeginSignInRequest{})), connect.CodeFailedPrecondition, "no sign-in provider")
}

func TestAPersonsSignInsAreBoundedAndTheirRefreshTokensAreEncrypted(t *testing.T) {
	c := startCompany(t, time.Hour)
	first, second, other := c.signIn("ada"), c.signIn("ada"), c.signIn("bob")
	for range 31 {
		c.signIn("ada")
	}
	c.await(first, "sign-in has ended")
	c.await(second, "operator in llm")
	c.await(other, "user in vision")
	c.site.With(func(w *sim.World) {
		for token := range w.Controller(w.Leader()).State().Tokens("") {
			if session := token.Session; !token.Revoked && (len(session.Refresh) == 0 || bytes.Contains(session.Refresh, []byte("refresh-"))) {
				t.Errorf("the state holds %q", session.Refresh)
			}
		}
	})
}

func TestAWrongProviderIsRefusedWithItsCause(t *testing.T) {
	c := startCompany(t, time.Hour)
	for cause, edit := range map[string]func(*pb.Provider){
		"https://":        func(p *pb.Provider) { p.Issuer = "http://login.example" },
		"did not match":   func(p *pb.Provider) { p.Issuer += "/" },
		"invalid_client":  func(p *pb.Provider) { p.ClientId = "typo" },
		"certificate":     func(p *pb.Provider) { p.Ca = "" },
		"nobody could":    func(p *pb.Provider) { p.Groups = nil },
		"and not viewer":  func(p *pb.Provider) { p.Groups[0].Role = "node" },
		"shorter than":    func(p *pb.Provider) { p.MaxAgeS = 60 },
		"ttl: must be":    func(p *pb.Provider) { p.TtlS = 1 },
		"project: is emp": func(p *pb.Provider) { p.Groups[0].Projects = []string{""} },
	} {
		described := c.provider.Described(time.Hour)
		edit(described)
		if _, err := c.operator.SetProvider(t.Context(), &pb.SetProviderRequest{Provider: described}); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("want a refusal that says %q, got %v", cause, err)
		}
	}
	kept := must(c.operator.GetProvider(t.Context(), &pb.GetProviderRequest{})).GetProvider()
	if kept.GetIssuer() != c.provider.URL || !slices.Contains(kept.GetScopes(), "offline_access") {
		t.Errorf("the site has %v", kept)
	}
}

func TestASignInCanBeEndedWhileTheProviderIsDown(t *testing.T) {
	c := startCompany(t, signin.MinTTL)
	ada := c.signIn("ada")
	c.provider.Change(func(b *apitest.Behaviour) { b.Hangs = true })
	c.await(ada, "provider has not renewed it")
	must(ada.SignOut(t.Context(), &pb.SignOutRequest{}))
	c.provider.Change(func(b *apitest.Behaviour) { b.Hangs = false })
	c.await(ada, "sign-in has ended")
}
