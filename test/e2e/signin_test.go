package e2e

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"splay/internal/lab/apitest"
)

func TestASignInIsRenewedThroughTheLeadersDeath(t *testing.T) {
	provider := apitest.StartProvider(t, map[string][]string{"ada": {"ml"}})
	f := newFive(t, 3)
	f.awaitVoters(3)
	f.write("sign-in/idp.pem", provider.Described(0).GetCa())
	f.write("sign-in/provider.yaml", fmt.Sprintf("issuer: %s\nclient_id: splay\nca_file: idp.pem\nttl: 8s\ngroups:\n  ml: {projects: [llm]}\n", provider.URL))
	f.run("provider set sign-in/provider.yaml")
	f.shows("provider", "ml     user  llm")
	f.refuses("login", "did not come from a sign-in")

	f.write("ada.yaml", fmt.Sprintf("controllers: [%s]\nca_file: splay/ca.pem\n", strings.Join(f.addresses[:3], ", ")))
	f.refuses("whoami --config ada.yaml", "splay login")
	login := f.start("login --config ada.yaml")
	asks := regexp.MustCompile(`approve the code (\w+): `)
	f.eventually("it asks for approval", func() bool { return asks.MatchString(login.output()) })
	provider.Approve(asks.FindStringSubmatch(login.output())[1], "ada")
	if err := login.cmd.Wait(); err != nil || !strings.Contains(login.output(), "signed in as ada@example.com, with the role user, in llm") {
		t.Fatalf("%v\n%s", err, login.output())
	}

	// The token runs out under one leader, so only a renewal by the next can bring it back.
	leader := must(strconv.Atoi(regexp.MustCompile(`(?m)^(\d) .*leader`).FindStringSubmatch(f.run("controllers"))[1]))
	provider.Change(func(b *apitest.Behaviour) { b.Hangs = true })
	f.shows("whoami --config ada.yaml", "the provider has not renewed it")
	f.kill(leader)
	provider.Change(func(b *apitest.Behaviour) { b.Hangs = false })
	f.shows("whoami --config ada.yaml", "valid")
	f.shows("logout --config ada.yaml", "signed out")
	f.shows("whoami --config ada.yaml", "run `splay login`")
}

func TestASessionOutlastsAChangeOfGroupsUntilItsUserMayOnlyLook(t *testing.T) {
	provider := apitest.StartProvider(t, map[string][]string{"eve": {"ml"}})
	s := newSessionSite(t)
	s.write("idp.pem", provider.Described(0).GetCa())
	const groups = "{ml: {projects: [llm]}, sre: {role: operator}, finance: {role: viewer}}"
	s.write("provider.yaml", fmt.Sprintf("issuer: %s\nclient_id: splay\nca_file: idp.pem\nttl: 20s\ngroups: %s\n", provider.URL, groups))
	s.run("provider set provider.yaml")
	s.run("projects set llm")
	login := s.start("login" + as("eve"))
	asks := regexp.MustCompile(`approve the code (\w+): `)
	s.eventually("it asks for approval", func() bool { return asks.MatchString(login.output()) })
	provider.Approve(asks.FindStringSubmatch(login.output())[1], "eve")
	s.check(login.cmd.Wait())

	s.run("submit --gpus 1" + as("eve") + "-- sleep 600")
	s.shows("exec 1"+as("eve")+"-- echo in", "in\n")
	entered := s.launch(s.command(t.Context(), "exec 1"+as("eve")+"-- sh -c", "echo entered; exec sleep 600"))
	s.eventually("the command runs", func() bool { return strings.Contains(entered.output(), "entered") })
	for _, move := range []struct{ group, role string }{{"sre", "operator"}, {"finance", "viewer"}} {
		provider.Change(func(b *apitest.Behaviour) { b.Groups = map[string][]string{"eve": {move.group}} })
		s.shows("whoami"+as("eve"), move.role)
	}
	s.eventually("the session ends", func() bool { return strings.Contains(entered.output(), "the session has ended") })
	if !strings.Contains(entered.output(), "the role viewer may not enter a job") {
		t.Error(entered.output())
	}
}

func TestASecondLoginEndsTheSignInThatItOverwrites(t *testing.T) {
	provider := apitest.StartProvider(t, map[string][]string{"ada": {"ml"}})
	s := newSessionSite(t)
	s.write("idp.pem", provider.Described(0).GetCa())
	s.write("provider.yaml", fmt.Sprintf("issuer: %s\nclient_id: splay\nca_file: idp.pem\ngroups: {ml: {}}\n", provider.URL))
	s.run("provider set provider.yaml")
	asks := regexp.MustCompile(`approve the code (\w+): `)
	for range 2 {
		login := s.start("login --token-file signed-in.token")
		s.eventually("it asks for approval", func() bool { return asks.MatchString(login.output()) })
		provider.Approve(asks.FindStringSubmatch(login.output())[1], "ada")
		s.check(login.cmd.Wait())
	}
	s.shows("logout --token-file signed-in.token", "signed out")
	if listed := s.run("tokens"); len(regexp.MustCompile(`ada@example.com.*revoked`).FindAllString(listed, -1)) != 2 {
		t.Error(listed)
	}
}
