package layers

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var repository = os.DirFS("../..")

// layers lists the folders of each layer. A package may import its own layer and those before it.
// Tests may import any, since they drive the product with the lab.
var layers = [][]string{
	{"internal/base"},
	{"api", "client"},
	{"internal/power"},
	{"internal/cluster"},
	{"internal/daemon"},
	{"internal/lab"},
	{"internal/cli"},
	{"cmd", "examples", "kubernetes", "proto", "test", "tools"},
}

// within reports whether a path is one of some folders, or under one.
func within(name string, folders ...string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool { return strings.HasPrefix(name+"/", folder+"/") })
}

func layerOf(name string) int {
	return slices.IndexFunc(layers, func(folders []string) bool { return within(name, folders...) })
}

// eachSource calls visit with every Go file of the repository that is not a test.
func eachSource(t *testing.T, visit func(name string, source []byte)) {
	t.Helper()
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "node_modules", "testdata"}, entry.Name()):
			return fs.SkipDir
		case path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go"):
			return nil
		}
		source, err := fs.ReadFile(repository, name)
		if err == nil {
			visit(name, source)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

// disorders describes what in a source file is against the order of the layers.
func disorders(t *testing.T, name string, source any) (found []string) {
	t.Helper()
	layer := layerOf(name)
	if layer < 0 {
		return []string{name + " is in no layer"}
	}
	file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.ImportsOnly)
	if err != nil {
		t.Fatal(err)
	}
	for _, spec := range file.Imports {
		target, _ := strconv.Unquote(spec.Path.Value)
		if own, isOwn := strings.CutPrefix(target, "splay/"); isOwn && layerOf(own) > layer {
			found = append(found, name+" imports "+target+", which is in a later layer")
		}
	}
	return found
}

func TestImportsRunDownTheLayers(t *testing.T) {
	eachSource(t, func(name string, source []byte) {
		for _, disorder := range disorders(t, name, source) {
			t.Error(disorder)
		}
	})
}

func TestEachDisorderIsCaught(t *testing.T) {
	for name, target := range map[string]string{
		"internal/daemon/guardd/planted.go": "splay/internal/lab/plant",
		"internal/power/agent/planted.go":   "splay/internal/cluster/state",
		"client/planted.go":                 "splay/internal/daemon/api",
		"internal/stray/planted.go":         "fmt",
	} {
		if found := disorders(t, name, "package p; import "+strconv.Quote(target)); len(found) != 1 {
			t.Errorf("%s importing %s: found %q", name, target, found)
		}
	}
}
