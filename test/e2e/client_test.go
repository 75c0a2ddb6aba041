package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// The go command refuses another module any import of internal, so the example can use only what is public.
func TestAProgramInAnotherModuleSubmitsAJob(t *testing.T) {
	sh := newShell(t)
	root, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"examples/submit/main.go", "go.mod", "go.sum"} {
		text, err := os.ReadFile(filepath.Join(root, name))
		if err != nil {
			t.Fatal(err)
		}
		// With splay's own requirements, the module needs nothing from the network.
		head := fmt.Sprintf("module example.com/submit\nrequire splay v0.0.0\nreplace splay => %q\n", root)
		sh.write("module/"+filepath.Base(name), strings.Replace(string(text), "module splay\n", head, 1))
	}
	program := filepath.Join(sh.dir, "submit")
	if output, err := exec.Command("go", "build", "-C", filepath.Join(sh.dir, "module"), "-o", program).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}

	sh.write("s.json", `{"duration_s": 1, "site": {"cap_w": 10000, "nodes": 1, "accelerators_per_node": 4}, "jobs": []}`)
	up := sh.start(fmt.Sprint("up --scenario s.json --port ", freePort(t)))
	sh.eventually("it is up", func() bool { return strings.Contains(up.output(), "Ctrl-C") })
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	submit := exec.CommandContext(ctx, program, "echo", "from outside")
	submit.Dir, submit.Env = sh.dir, sh.command(ctx, "").Env
	if output, err := submit.CombinedOutput(); err != nil || string(output) != "1 JOB_STATE_DONE\n" {
		t.Fatalf("%v\n%s", err, output)
	}
	sh.shows("logs 1", "from outside")
}
