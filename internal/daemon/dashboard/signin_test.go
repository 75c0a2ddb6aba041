package dashboard_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
)

// startRealProvider runs testdata/provider.mjs, and returns its issuer and its standard input.
func startRealProvider(t *testing.T) (issuer string, groups io.Writer) {
	if _, err := os.Stat("node_modules/oidc-provider"); err != nil {
		t.Skip("run `npm ci` in this folder to test with a real provider")
	}
	cmd := exec.CommandContext(t.Context(), "node", "testdata/provider.mjs")
	groups, _ = cmd.StdinPipe() // neither can fail before the start
	output, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() })
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "http://") {
			return lines.Text(), groups
		}
	}
	t.Fatal("the provider did not start")
	return "", nil
}

func TestAReaderSignsInAtARealProviderAndKeepsOnlyTheirGroupsRights(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	issuer, groups := startRealProvider(t)
	site := apitest.Start(t)
	site.RenewSignIns()
	operator := site.Client(auth.Founder)
	_, err := operator.SetProvider(t.Context(), &pb.SetProviderRequest{Provider: &pb.Provider{
		Issuer: issuer, ClientId: "splay", TtlS: 16,
		Groups: []*pb.ProviderGroup{{Name: "sre", Role: "operator"}, {Name: "llm", Role: "user"}},
	}})
	if err != nil {
		t.Fatal(err)
	}

	// The provider's pages are in a browser of their own, as on a phone.
	phone := newTab(t)
	p.open("https://" + site.Addresses[site.Follower()-1])
	p.press("#provider-begin", enter)
	p.see("#provider-code", "-")
	phone.open(value[string](p, `document.querySelector("#provider-link").href`))
	phone.press("#approve", enter)
	phone.press("#name", "ada"+enter)
	phone.see("h1", "Approved")
	p.see("#power", "cap 64 kW")

	fmt.Fprintln(groups, `["llm"]`)
	p.await(`fetch("splay.v1.Splay/WhoAmI", {
		method: "POST", body: "{}", headers: {"Content-Type": "application/json", Authorization: "Bearer " + sessionStorage.token},
	}).then((response) => response.json()).then(({token}) => { window.me = token.name + " " + token.role }) && window.me === "ada@example.com user"`)
	fmt.Fprintln(groups, `[]`)
	p.see("#notice", "sign-in has ended")
	p.see("#provider-begin", "")
}
