package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// pure are the packages that the daemons and the simulator both drive. They may
// import only each other, so none can reach the plant or a comparison policy.
var pure = []string{
	"admit", "agent", "allocator", "consensus", "controller", "device", "genesis", "guard", "lease", "level",
	"mono", "ramp", "rhythm", "scatter", "sense", "site", "state", "telemetry", "wire",
}

// impureImports are forbidden with everything below them.
var impureImports = []string{"net", "os", "sync", "syscall", "context", "crypto/rand", "golang.org/x/sys", "golang.org/x/sync"}

var clockReaders = []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"}

var randTypes = []string{"Rand", "Source", "PCG", "ChaCha8", "Zipf"}

// impurities describes whatever in a source file would keep a seed from replaying.
func impurities(t *testing.T, name string, source any) []string {
	t.Helper()
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, name, source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	var found []string
	report := func(at ast.Node, what string) { found = append(found, files.Position(at.Pos()).String()+": "+what) }

	imported := map[string]string{}
	for _, spec := range file.Imports {
		target, _ := strconv.Unquote(spec.Path.Value)
		own, isOwn := strings.CutPrefix(target, "splay/internal/")
		under := func(root string) bool { return strings.HasPrefix(target+"/", root+"/") }
		if isOwn && !slices.Contains(pure, own) || slices.ContainsFunc(impureImports, under) {
			report(spec, "imports "+target)
		}
		target = strings.TrimSuffix(target, "/v2")
		if spec.Name != nil {
			imported[spec.Name.Name] = target
		} else {
			imported[path.Base(target)] = target
		}
	}
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.GoStmt:
			report(node, "starts a goroutine")
		case *ast.SelectorExpr:
			from, ok := node.X.(*ast.Ident)
			if !ok {
				continue
			}
			switch target, member := imported[from.Name], node.Sel.Name; {
			case target == "time" && slices.Contains(clockReaders, member):
				report(node, "reads the clock")
			case target == "math/rand" && !strings.HasPrefix(member, "New") && !slices.Contains(randTypes, member):
				report(node, "uses global randomness")
			}
		}
	}
	return found
}

func TestDecisionsArePure(t *testing.T) {
	for _, name := range pure {
		sources, _ := filepath.Glob(filepath.Join("..", name, "*.go"))
		for _, source := range sources {
			if strings.HasSuffix(source, "_test.go") {
				continue
			}
			for _, impurity := range impurities(t, source, nil) {
				t.Error(impurity)
			}
		}
	}
}

func TestEachImpurityIsCaught(t *testing.T) {
	for _, source := range []string{
		`import "net/http"`,
		`import "splay/internal/plant"`,
		`import clock "time"; var _ = clock.Now`,
		`import "math/rand/v2"; var _ = rand.IntN(2)`,
		`func f() { go f() }`,
	} {
		if found := impurities(t, "planted.go", "package p; "+source); len(found) != 1 {
			t.Errorf("%s: found %q", source, found)
		}
	}
}
