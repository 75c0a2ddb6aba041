package layers

import (
	"flag"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"slices"
	"strings"
	"testing"
)

// oldHeaders lists the statements that hid an effect before the rule was made, one on each line. It names no files,
// so code may move. A line is never added to it.
const oldHeaders = "testdata/old-headers.txt"

var prune = flag.Bool("prune", false, "delete the lines of "+oldHeaders+" whose statements are gone")

// hiddenEffect is a statement with an effect in the header of an if or a switch.
type hiddenEffect struct {
	at   token.Position
	text string // with each run of white space as one space
}

func hiddenEffects(t *testing.T, name string, source []byte) (found []hiddenEffect) {
	t.Helper()
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, name, source, parser.ParseComments|parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	if ast.IsGenerated(file) {
		return nil
	}
	for node := range ast.Preorder(file) {
		var header ast.Stmt
		switch statement := node.(type) {
		case *ast.IfStmt:
			header = statement.Init
		case *ast.SwitchStmt:
			header = statement.Init
		case *ast.TypeSwitchStmt:
			header = statement.Init
		}
		if hasEffect(header) {
			at, end := files.Position(header.Pos()), files.Position(header.End())
			words := strings.Fields(string(source[at.Offset:end.Offset]))
			found = append(found, hiddenEffect{at, strings.Join(words, " ")})
		}
	}
	return found
}

// hasEffect reports whether a statement is there only for its effect, or stores into a field, an element or through a pointer.
// Giving a value to a variable, as in `if err = f(); err != nil`, is the usual Go and does not count.
func hasEffect(statement ast.Stmt) bool {
	switch statement := statement.(type) {
	case *ast.ExprStmt, *ast.IncDecStmt, *ast.SendStmt:
		return true
	case *ast.AssignStmt:
		return slices.ContainsFunc(statement.Lhs, func(target ast.Expr) bool {
			_, isVariable := target.(*ast.Ident)
			return !isVariable
		})
	}
	return false
}

// With -v, this also lists where the old ones are.
func TestNoNewHeaderHidesAnEffect(t *testing.T) {
	listed, err := os.ReadFile(oldHeaders)
	if err != nil {
		t.Fatal(err)
	}
	allowed := map[string]int{}
	for line := range strings.Lines(string(listed)) {
		allowed[strings.TrimSpace(line)]++
	}
	var remaining []string
	eachSource(t, func(name string, source []byte) {
		for _, effect := range hiddenEffects(t, name, source) {
			if allowed[effect.text] == 0 {
				t.Errorf("%s: `%s` hides an effect in a header. Move it to a line of its own, before the if or the switch.", effect.at, effect.text)
				continue
			}
			allowed[effect.text]--
			remaining = append(remaining, effect.text+"\n")
			if testing.Verbose() { // or they would bury the failures
				t.Logf("old: %s", effect.at)
			}
		}
	})
	if *prune {
		slices.Sort(remaining)
		if err := os.WriteFile(oldHeaders, []byte(strings.Join(remaining, "")), 0o666); err != nil {
			t.Fatal(err)
		}
	}
}

func TestEachKindOfHiddenEffectIsCaught(t *testing.T) {
	for statement, want := range map[string]int{
		"if s.n++; s.n > 1 {}":               1,
		"if s.settle(); s.done {}":           1,
		"if s.x, err = f(); err != nil {}":   1,
		"if a {} else if m[k] = 1; b {}":     1,
		"switch *p = 1; {}":                  1,
		"if err := f(); err != nil {}":       0,
		"if _, err = f(); err != nil {}":     0,
		"switch x := f(); x.(type) {}":       0,
		"s.n++\nif s.n > 1 { s.settle() }\n": 0,
	} {
		if found := hiddenEffects(t, "planted.go", []byte("package p\nfunc _() {"+statement+"}")); len(found) != want {
			t.Errorf("found %v in %q", found, statement)
		}
	}
}
