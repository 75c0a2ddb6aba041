package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// pure are the folders whose packages the daemons and the simulator both drive. They may
// import only each other, so none can reach the plant or a comparison policy.
var pure = []string{
	"internal/power", "internal/cluster",
	"internal/base/device", "internal/base/mono", "internal/base/prefetch", "internal/base/serial", "internal/base/site",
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
		own, isOwn := strings.CutPrefix(target, "splay/")
		if isOwn && !within(own, pure...) || within(target, impureImports...) {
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
	seen := 0
	eachSource(t, func(name string, source []byte) {
		if within(name, pure...) {
			seen++
			for _, impurity := range impurities(t, name, source) {
				t.Error(impurity)
			}
		}
	})
	if seen == 0 {
		t.Error("no file is in any of", pure)
	}
}

func TestEachImpurityIsCaught(t *testing.T) {
	for _, source := range []string{
		`import "net/http"`,
		`import "splay/internal/lab/plant"`,
		`import clock "time"; var _ = clock.Now`,
		`import "math/rand/v2"; var _ = rand.IntN(2)`,
		`func f() { go f() }`,
	} {
		if found := impurities(t, "planted.go", "package p; "+source); len(found) != 1 {
			t.Errorf("%s: found %q", source, found)
		}
	}
}
