package dashboard_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
)

func TestTheKeyOpensOnlyThePagesCalls(t *testing.T) {
	t.Parallel()
	site := apitest.Start(t)
	operator := site.Client(auth.Founder)
	job := submit(t, operator, "ada", &pb.JobSpec{
		Name: "public", Gpus: 32, Command: []string{"private"}, Dir: "/private",
		Env: map[string]string{"A": "private"}, Labels: map[string]string{"a": "private"},
	})
	address, key, _ := strings.Cut(openGateway(t, operator).Link, "#key=")
	_, otherKey, _ := strings.Cut(openGateway(t, operator).Link, "#key=")

	for _, c := range []struct{ key, call, body, want string }{
		{key, "GetSite", `{}`, `"cap_w"`},
		{key, "GetJob", fmt.Sprintf(`{"id": %d}`, job), `"public"`},
		{key, "GetJob", `{"id": 999}`, `"not_found"`},
		{key, "GetJob", `{"di": 1}`, `"invalid_argument"`},
		{key, "GetJob", strings.Repeat(" ", 5000) + `{}`, `too large`},
		{"", "GetSite", `{}`, `"unauthenticated"`},
		{otherKey, "Lock", `{}`, `"unauthenticated"`},
		{key, "SetCap", `{"cap_w": 60000}`, `404`},
		{key, "ReadLogs", `{"id": 1}`, `404`},
		{key, "CreateToken", `{"role": "operator", "name": "eve"}`, `404`},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, address+"splay.v1.Splay/"+c.call, strings.NewReader(c.body))
		if err != nil {
			t.Fatal(err)
		}
		request.Header.Set("Authorization", "Bearer "+c.key)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if got := string(body); !strings.Contains(got, c.want) || strings.Contains(got, "private") {
			t.Errorf("%s %.30s with key %q: got %.300s, want %s", c.call, c.body, c.key, got, c.want)
		}
	}

	page, err := http.Get(address)
	if err != nil {
		t.Fatal(err)
	}
	defer page.Body.Close()
	if policy := page.Header.Get("Content-Security-Policy"); !strings.Contains(policy, "default-src 'none'") || strings.Contains(policy, "unsafe") {
		t.Errorf("the page's policy is %q", policy)
	}
}
