package manual

import (
	"go/ast"
	"go/parser"
	"go/token"
	"slices"
	"strings"
	"testing"
)

// expectedToFail lists the tests of a file that call openbug.Expect, themselves or through a function that
// stands before them.
func expectedToFail(t *testing.T, name, source string) []string {
	t.Helper()
	file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	callers := []string{"openbug"}
	for _, declaration := range file.Decls {
		function, ok := declaration.(*ast.FuncDecl)
		if !ok {
			continue
		}
		for node := range ast.Preorder(function) {
			if used, ok := node.(*ast.Ident); ok && slices.Contains(callers, used.Name) {
				callers = append(callers, function.Name.Name)
				break
			}
		}
	}
	return slices.DeleteFunc(callers, func(caller string) bool { return !strings.HasPrefix(caller, "Test") })
}

func TestEveryOpenBugIsAKnownIssue(t *testing.T) {
	var open []string
	for name, source := range texts(t, repository) {
		if strings.HasSuffix(name, "_test.go") && strings.Contains(source, `"splay/test/openbug"`) {
			open = append(open, expectedToFail(t, name, source)...)
		}
	}
	known := names(t, "docs/reference/known-issues.md", "`(Test\\w+)`")
	for _, test := range open {
		if !slices.Contains(known, test) {
			t.Errorf("%s is expected to fail, but the known issues do not name it", test)
		}
	}
	for _, test := range known {
		if !slices.Contains(open, test) {
			t.Errorf("the known issues name %s, which is not a test that is expected to fail", test)
		}
	}
}
