package up

import (
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"text/template"

	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/lab/testbed"
)

var welcomeText = template.Must(template.New("").Parse(`splay is up{{if .Resumed}} again{{end}}: {{.Site.Controllers}} controllers{{with .Allocators}}, {{.}} allocators{{end}} and {{.Site.Nodes}} nodes, each a real process, with {{.GPUs}} simulated
accelerators{{if not .Resumed}} under a cap of {{.Cap}}{{end}}. State and logs are in {{.Dir}}.

Open the dashboard, and press "Throw the fleet into step" or "Stall every job":

  {{.Link}}

Or, in another terminal:

  {{.Splay}} status
  {{.Splay}} submit --gpus 8 --dir /tmp --wait -- sh -c 'echo hello from rank $NODE_RANK'
  {{.Splay}} lock && {{.Splay}} coherence --watch    # throw the fleet into step, and see it scatter
  {{.Splay}} stall && {{.Splay}} status --watch      # stop every job for 20 s, and see ballast hold the draw up
{{- if .Site.Store}}
  {{.Splay}} history store/charge --since 1m      # see the store take the jobs' swing{{end}}

  curl --cacert {{.CA}} -H "Authorization: Bearer $(cat {{.Token}})" \
    -H 'Content-Type: application/json' -d '{"spec": {"gpus": 8, "simulated": {"work_s": 10}}}' \
    https://{{.Address}}/splay.v1.Splay/Submit

Ctrl-C stops it.
`))

// welcome says how to talk to the cluster.
func welcome(out io.Writer, config *testbed.Config, address, link string) error {
	s := config.Scenario
	return welcomeText.Execute(out, map[string]any{
		"Resumed": config.Resume, "Site": s.Site, "Allocators": config.Allocators, "GPUs": s.Accelerators(), "Cap": site.Watts(s.Site.CapW), "Dir": config.Dir,
		"Splay": quote(os.Args[0]), "Address": address, "Link": link,
		"CA": quote(filepath.Join(config.Dir, auth.CAFile)), "Token": quote(filepath.Join(config.Dir, auth.TokenFile)),
	})
}

var plainWord = regexp.MustCompile(`^[\w./-]+$`)

// quote makes text one word of a shell.
func quote(text string) string {
	if plainWord.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
