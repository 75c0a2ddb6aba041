package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"regexp"
	"slices"
	"testing"
)

// The test goes by names, and follows them through a function's variables. It cannot follow a figure into another function.
var (
	namesABound = regexp.MustCompile(`(\.(Cap|Ordered|OutageCap|Hard|InForce|Present|Usable)|\.Course\.Watts)(\(\))?$`)
	namesFloors = regexp.MustCompile(`([Ff]loors|\.Always)(\(\))?$|\(bounds\.(Floors|Always)\)$`)
	// mayHaveSums matches the table itself, and the frozen rules by which old formats replay.
	mayHaveSums = regexp.MustCompile(`^internal/power/bounds/|^internal/cluster/state/format\d`)
)

// made says what an expression of watts is made of.
type made uint8

const (
	ofABound made = 1 << iota
	ofFloors
)

// origins has what each variable of one function has been given so far.
type origins map[string]made

func (o origins) of(expression ast.Expr) (m made) {
	switch e := ast.Unparen(expression).(type) {
	case *ast.Ident:
		m = o[e.Name]
	case *ast.BinaryExpr:
		if e.Op == token.ADD || e.Op == token.SUB {
			return o.of(e.X) | o.of(e.Y)
		}
		return 0
	case *ast.CallExpr:
		if slices.Contains([]string{"min", "max", "cmp.Or", "float64", "site.Watts"}, types.ExprString(e.Fun)) {
			for _, argument := range e.Args {
				m |= o.of(argument)
			}
			return m
		}
	}
	switch text := types.ExprString(expression); {
	case namesABound.MatchString(text):
		m |= ofABound
	case namesFloors.MatchString(text):
		m |= ofFloors
	}
	return m
}

// opposes reports whether one of two expressions has a bound, and the other has floors.
func (o origins) opposes(x, y ast.Expr) bool {
	a, b := o.of(x), o.of(y)
	return a&ofABound != 0 && b&ofFloors != 0 || a&ofFloors != 0 && b&ofABound != 0
}

func (o origins) assign(statement *ast.AssignStmt) {
	if len(statement.Lhs) != len(statement.Rhs) {
		return
	}
	for i, target := range statement.Lhs {
		if variable, ok := target.(*ast.Ident); ok {
			o[variable.Name] |= o.of(statement.Rhs[i])
		}
	}
}

// sumsByHand describes each place in a source file that takes floors from a bound, or compares the two.
func sumsByHand(t *testing.T, name string, source any) (found []string) {
	t.Helper()
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, name, source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	variables := origins{}
	report := func(at ast.Node, x, y ast.Expr) {
		if variables.opposes(x, y) {
			found = append(found, files.Position(at.Pos()).String()+": `"+types.ExprString(x)+"` against `"+types.ExprString(y)+"`")
		}
	}
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.FuncDecl:
			clear(variables)
		case *ast.AssignStmt:
			if node.Tok == token.SUB_ASSIGN {
				report(node, node.Lhs[0], node.Rhs[0])
			}
			variables.assign(node)
		case *ast.BinaryExpr:
			if slices.Contains([]token.Token{token.SUB, token.LSS, token.GTR, token.LEQ, token.GEQ}, node.Op) {
				report(node, node.X, node.Y)
			}
		}
	}
	return found
}

// Sums that were written by hand came to differ, and no name said which differences were meant.
func TestOnlyTheTableSetsABoundAgainstFloors(t *testing.T) {
	eachSource(t, func(name string, source []byte) {
		if !within(name, "internal/power", "internal/cluster", "internal/daemon") || mayHaveSums.MatchString(name) {
			return
		}
		for _, sum := range sumsByHand(t, name, source) {
			t.Errorf("%s sets a bound against floors by hand. Ask the bound's row one of the questions of internal/power/bounds, or add one there.", sum)
		}
	})
}

func TestEachSumByHandIsCaught(t *testing.T) {
	for body, want := range map[string]int{
		"return book.Cap - book.Floors()":                                  1,
		"return page.Floors+failed > cmp.Or(page.Ordered(), NoCap)":        1,
		"bound, load := b.OutageCap, s.total.Always(); _ = load <= bound":  1,
		"room := limit.Hard; room -= tally.Floors":                         1,
		"return c.Course.Watts - b.Floors":                                 1,
		"return row.Present - row.Sum(bounds.Floors)":                      1,
		"return book.Cap < book.InForce":                                   0,
		"return f.Floors - f.Reserved":                                     0,
		"return book.Bound().Room(bounds.ForJobs) - f.loans.Silent":        0,
		"x := b.Cap }\nfunc g() { x := b.Floors(); return x - f.Reserved ": 0,
	} {
		if found := sumsByHand(t, "planted.go", "package p\nfunc f() {"+body+"}"); len(found) != want {
			t.Errorf("found %q in %q", found, body)
		}
	}
}
