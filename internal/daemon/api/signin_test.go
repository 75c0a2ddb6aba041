package api_test

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/cluster/signin"
	"splay/internal/lab/apitest"
	"splay/internal/lab/sim"
	"splay/test/openbug"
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
		"an operator issued": sets("email", auth.Founder.Name),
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
	earlier := c.signIn("bob")
	refused(t, errOf(c.operator.SignOut(t.Context(), &pb.SignOutRequest{})), connect.CodeFailedPrecondition, "did not come from a sign-in")

	brief := c.provider.Described(quickTTL)
	brief.MaxAgeS = 1.5 * quickTTL.Seconds()
	must(c.operator.SetProvider(t.Context(), &pb.SetProviderRequest{Provider: brief}))
	aged := c.signIn("ada")
	must(c.operator.SetProvider(t.Context(), &pb.SetProviderRequest{Provider: c.provider.Described(quickTTL)}))
	left, revoked, kept := c.signIn("ada"), c.signIn("ada"), c.signIn("bob") // which the brief age cannot end
	must(left.SignOut(t.Context(), &pb.SignOutRequest{}))
	must(c.operator.RevokeToken(t.Context(), &pb.RevokeTokenRequest{Id: must(revoked.WhoAmI(t.Context(), &pb.WhoAmIRequest{})).GetToken().GetId()}))
	c.provider.Change(func(b *apitest.Behaviour) { b.NoRefresh = true })
	unrenewed := c.signIn("ada")
	c.provider.Change(func(b *apitest.Behaviour) { b.NoRefresh = false })
	for _, bearer := range []*client.Client{earlier, aged, unrenewed, left, revoked} {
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

func TestAnAddressIsRefusedWhereverTheProviderDoubtsIt(t *testing.T) {
	c := startCompany(t, time.Hour)
	type claims = map[string]any
	with := func(more claims) func(claims) { return func(all claims) { maps.Copy(all, more) } }
	for _, says := range []struct {
		id, info claims
		refused  bool
	}{
		{nil, claims{"email_verified": false}, true},
		{nil, claims{"email_verified": "false"}, true},
		{nil, claims{"email_verified": true, "email": "other@example.com"}, true},
		{claims{"email": nil, "email_verified": true}, claims{"email_verified": false}, true},
		{nil, claims{"email_verified": true, "email": "Ada@example.com"}, false},
	} {
		c.provider.Change(func(b *apitest.Behaviour) { b.Edit, b.EditInfo = with(says.id), with(says.info) })
		if _, err := c.try("ada"); (err != nil) != says.refused || says.refused && !strings.Contains(err.Error(), "has not verified") {
			t.Errorf("with %v in the ID token and %v in UserInfo: %v", says.id, says.info, err)
		}
	}

	elsewhere := with(claims{"groups": nil, "_claim_names": claims{"groups": "src1"}, "_claim_sources": claims{"src1": claims{"endpoint": c.provider.URL}}})
	c.provider.Change(func(b *apitest.Behaviour) { b.Edit, b.EditInfo = elsewhere, with(claims{"groups": nil}) })
	refused(t, errOf(c.try("ada")), connect.CodePermissionDenied, "too many groups")
}

func TestAProviderThatKeepsUserInfoFromSplayStillSignsPeopleIn(t *testing.T) {
	c := startCompany(t, time.Hour)
	c.provider.Change(func(b *apitest.Behaviour) {
		b.Edit = func(claims map[string]any) { delete(claims, "email_verified") }
		b.InfoStatus = http.StatusInternalServerError
	})
	if _, err := c.try("ada"); err == nil {
		t.Error("a fault of UserInfo passes for its word on the address")
	}
	c.provider.Change(func(b *apitest.Behaviour) { b.InfoStatus = http.StatusUnauthorized })
	c.await(c.signIn("ada"), "operator in llm")
}

func TestASecondAccountGetsANameOnlyOnceAnOperatorFreesIt(t *testing.T) {
	c := startCompany(t, time.Hour)
	ada := c.signIn("ada")
	c.provider.Change(func(b *apitest.Behaviour) {
		b.Edit = func(claims map[string]any) { claims["email"] = "ada@example.com" }
	})
	refused(t, errOf(c.try("bob")), connect.CodePermissionDenied, "belongs to another account")
	c.await(ada, "operator in llm")
	must(c.operator.FreeNames(t.Context(), &pb.FreeNamesRequest{Name: "ada@example.com"}))
	c.await(ada, "sign-in has ended")
	c.await(c.signIn("bob"), "user in vision")
	refused(t, errOf(c.try("ada")), connect.CodePermissionDenied, "belongs to another account")
}

// impatient returns a client of one controller, whose calls are not tried for long.
func (c company) impatient(secret, address string) *client.Client {
	bearer := must(client.New(client.Config{CA: c.site.Cluster.CA(), Token: secret, Controllers: []string{address}, Timeout: time.Second}))
	c.Cleanup(bearer.Close)
	return bearer
}

func TestAWithdrawnRightEndsAtEveryControllerThoughTheProviderIsDown(t *testing.T) {
	c := startCompany(t, time.Hour)
	ada, bob := must(c.try("ada")).GetSecret(), must(c.try("bob")).GetSecret()
	c.provider.Change(func(b *apitest.Behaviour) { b.Hangs = true })
	described := c.provider.Described(time.Hour)
	described.Groups = described.GetGroups()[1:2]
	must(c.operator.SetProvider(t.Context(), &pb.SetProviderRequest{Provider: described}))
	for _, address := range c.site.Addresses {
		if _, err := c.impatient(ada, address).SetPrivacy(t.Context(), &pb.SetPrivacyRequest{Private: true}); err == nil {
			t.Errorf("she is still an operator at %s", address)
		}
		if _, err := c.impatient(bob, address).Submit(t.Context(), &pb.SubmitRequest{Spec: &pb.JobSpec{Gpus: 1}}); err == nil {
			t.Errorf("he is still a user at %s", address)
		}
	}
	c.await(c.bearer(ada), "user in llm")
	must(c.bearer(bob).SignOut(t.Context(), &pb.SignOutRequest{}))
	c.await(c.bearer(bob), "sign-in has ended")
}

func TestACallOutlastsTheExpiryOfASignInThatIsThenRenewed(t *testing.T) {
	c := startCompany(t, signin.MinTTL)
	ada := must(c.try("ada")).GetSecret()
	c.provider.Change(func(b *apitest.Behaviour) { b.Hangs = true })
	eventually(t, "the token expires", func() bool {
		_, err := c.impatient(ada, c.site.Addresses[0]).WhoAmI(t.Context(), &pb.WhoAmIRequest{})
		if err != nil && !client.Temporary(err) {
			t.Fatal(err)
		}
		return err != nil && strings.Contains(err.Error(), "has not renewed it")
	})
	c.provider.Change(func(b *apitest.Behaviour) { b.Hangs = false })
	c.await(c.bearer(ada), "operator in llm")
}

// The answer about ada comes only after another person has been renewed for longer than a call waits for the provider.
func TestASlowRefreshEndsNoSignInAndDelaysNoOther(t *testing.T) {
	c := startCompany(t, quickTTL)
	ada := c.signIn("ada")
	var slow atomic.Bool
	answer := make(chan struct{})
	release := sync.OnceFunc(func() { close(answer) })
	defer release()
	c.provider.Change(func(b *apitest.Behaviour) {
		b.Refreshed = func() {
			if !slow.Swap(true) {
				<-answer
			}
		}
	})
	eventually(t, "the provider is asked about her", slow.Load)
	bob := c.signIn("bob")
	before := c.provider.Renewals()
	eventually(t, "he is renewed four times", func() bool { return c.provider.Renewals() >= before+4 })
	release()
	c.await(ada, "operator in llm")
	c.await(bob, "user in vision")
}

func TestAPollEndsAtARefusalAndSlowsDownAtAFailure(t *testing.T) {
	c := startCompany(t, time.Hour)
	for _, answer := range []struct {
		status int
		code   string
		final  bool
	}{{400, "authorization_declined", true}, {401, "invalid_client", true}, {400, "temporarily_unavailable", false}, {429, "", false}, {503, "", false}} {
		var polls atomic.Int32
		c.provider.Change(func(b *apitest.Behaviour) {
			b.Poll = func(w http.ResponseWriter, _ *http.Request) {
				polls.Add(1)
				w.Header().Set("Content-Type", "application/json")
				w.WriteHeader(answer.status)
				fmt.Fprintf(w, `{"error": %q}`, answer.code)
			}
		})
		finished, err := c.bearer("").FinishSignIn(t.Context(), &pb.FinishSignInRequest{DeviceCode: "any"})
		final := client.Code(err) == connect.CodeUnauthenticated
		if polls.Load() != 1 || final != answer.final || finished.GetSlowDown() == answer.final {
			t.Errorf("after %v there were %d polls, and the answer is %v, %v", answer, polls.Load(), finished, err)
		}
	}
}

// None of these calls is repeated after a refusal, so any that the loops crowd out fails.
func TestCallersThatLoopCrowdNobodyOutOfSigningIn(t *testing.T) {
	c := startCompany(t, time.Hour)
	ask := func() int {
		status, _ := fetch(t, c.site, 1, "", pb.SplayGetIssuerProcedure, "{}")
		return status
	}
	var calls, refusals atomic.Int32
	var loops sync.WaitGroup
	for range 16 {
		loops.Go(func() {
			for calls.Add(1) <= 400 {
				if ask() != http.StatusOK {
					refusals.Add(1)
				}
			}
		})
	}
	began := time.Now()
	loops.Wait()
	if took := time.Since(began); refusals.Load() > 0 || took < 2*time.Second {
		t.Errorf("of 400 calls, %d were refused, and they took %v", refusals.Load(), took)
	}
}

func TestASignInOutlastsTheLossOfTheLeaderThatIsRenewingIt(t *testing.T) {
	c := startCompany(t, quickTTL)
	ada := must(c.try("ada")).GetSecret()
	var asked atomic.Bool
	c.provider.Change(func(b *apitest.Behaviour) {
		b.Refreshed = func() {
			if !asked.Swap(true) {
				<-t.Context().Done() // The answer reaches nobody.
			}
		}
	})
	eventually(t, "the provider has replaced her refresh token", asked.Load)
	leader, follower := c.site.Leader(), c.site.Follower()
	c.site.Cut(sim.ControllerProcess(leader))
	ended := false
	eventually(t, "the next leader ends her sign-in, or renews it twice", func() bool {
		_, err := c.impatient(ada, c.site.Addresses[follower-1]).WhoAmI(t.Context(), &pb.WhoAmIRequest{})
		ended = client.Code(err) == connect.CodeUnauthenticated
		return ended || err == nil && c.provider.Renewals() > 3
	})
	openbug.Expect(t, "a refresh token is lost with its leader", ended, "her sign-in has ended: %v", ended)
}
