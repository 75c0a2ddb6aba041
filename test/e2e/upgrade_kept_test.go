package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"splay/internal/lab/apitest"
)

// signInOld signs a person in with the last release, for commands with --config ada.yaml.
func (s *mixedSite) signInOld(provider *apitest.Provider) {
	s.write("idp.pem", provider.Described(0).GetCa())
	s.write("provider.yaml", fmt.Sprintf("issuer: %s\nclient_id: splay\nca_file: idp.pem\nttl: 10s\ngroups:\n  ml: {projects: [llm]}\n", provider.URL))
	s.runOld("provider set provider.yaml")
	s.write("ada.yaml", fmt.Sprintf("controllers: [%s, %s, %s]\nca_file: splay/ca.pem\n", s.address(1), s.address(2), s.address(3)))
	login := s.launch(s.command(here, s.old, "login --config ada.yaml"))
	asks := regexp.MustCompile(`approve the code (\w+): `)
	s.eventually("it asks for approval", func() bool { return asks.MatchString(login.output()) })
	provider.Approve(asks.FindStringSubmatch(login.output())[1], "ada")
	if err := login.cmd.Wait(); err != nil {
		s.Fatalf("%v\n%s", err, login.output())
	}
}

// The last release stores a secret, a guarantee and a sign-in. One of its jobs has witnesses, and another keeps failing.
func TestUpgradeKeepsSecretsGuaranteesSignInsWitnessesAndRetries(t *testing.T) {
	s := newMixedSite(t, 3, 0)
	s.runOld("projects set llm --gpus 2")
	s.signInOld(apitest.StartProviderAt(t, hostAddress(here), map[string][]string{"ada": {"ml"}}))
	set := s.command(here, s.old, "secrets set TOKEN --config ada.yaml")
	set.Stdin = strings.NewReader("hunter2hunter2")
	if output, err := set.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	s.write("vouched", `echo "$SPLAY_ATTEMPT" >>began; until [ -e upgraded ]; do sleep 0.2; done`)
	s.write("failing", `[ -e upgraded ] && [ "$TOKEN" = hunter2hunter2 ]`)
	s.write("began", "")
	for _, name := range []string{"vouched", "failing", "began"} { // for jobs that run under another id
		must(0, os.Chmod(filepath.Join(s.dir, name), 0o666))
	}
	submit := func(flags string) string {
		return strings.TrimSpace(s.runOld("submit --config ada.yaml --parsable --gpus 1 " + flags))
	}
	vouched, failing := submit("--requeue-after 30s -- sh vouched"), submit("--retries 50 --secret TOKEN -- sh failing")
	s.shows("describe "+vouched, "vouch for")
	s.shows("describe "+failing, "attempt 2")

	s.step("upgrade the agents", func() { s.startAgents(s.next, 1, 2, 3, 4, 5, 6) })
	for id := 1; id <= 3; id++ {
		s.requireFormat(5)
		s.step(fmt.Sprint("upgrade ", id), func() { s.startController(s.next, id) })
		s.shows("whoami --config ada.yaml", "valid")
	}
	s.requireFormat(6)
	s.matches("projects", `(?m)^llm .*\b2\b`)
	s.shows("describe "+vouched, "vouch for")
	if described := s.run("describe " + failing); !strings.Contains(described, "attempt 3") {
		t.Errorf("no attempt began during the upgrade:\n%s", described)
	}

	s.write("upgraded", "")
	s.run("wait --config ada.yaml " + vouched)
	s.run("wait --config ada.yaml " + failing)
	if began := s.read("began"); began != "1\n" {
		t.Errorf("the job with witnesses began as attempts %q", began)
	}
	s.step("enrol a node", func() { s.startAgents(s.next, mixedNodes+1) })
	s.judge(failing)
}
