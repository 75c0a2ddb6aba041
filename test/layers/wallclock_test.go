package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"slices"
	"testing"
)

// One machine's wall clock may be wrong, so what the site decides goes by the site clock: see clock.go in package controller.
// A reading of Go's clock that is only compared with another reading is monotonic, and harmless. It becomes a date when it is
// converted, or set beside a date from elsewhere. So this test looks for the conversions, and for the sources of such dates.

// wallClockReaders are the files that may read a date from the machine, and why.
var wallClockReaders = map[string]string{
	"internal/daemon/clock/wall.go":              "is the reading that the controllers compare",
	"internal/daemon/controllerd/controllerd.go": "gives the reading to the controller, as one opinion",
	"internal/daemon/controllerd/leases.go":      "gives the reading to the Host, which passes it to the other controllers",
	"internal/daemon/controllerd/allocator.go":   "gives an allocator a guess, by which no order goes",
	"internal/daemon/controllerd/history.go":     "chooses what to drop if a backup's history is too large, before any controller runs",
	"internal/daemon/observe/observe.go":         "dates the rows of a log of this machine's power",
	"internal/daemon/datagram/reader.go":         "measures a datagram's wait from the kernel's stamp, which is on the same clock",
	"internal/daemon/filler/filler.go":           "only lines up its own ticks",
	"internal/daemon/runner/notice_herald.go":    "dates a notice, which the job compares with this same clock",
	"internal/cli/found.go":                      "dates the founding, before any controller runs",
	"internal/cli/recover.go":                    "has no controller to ask, and the controllers judge its token by most of their clocks",
	"internal/cli/firsttoken.go":                 "names a file",
	"internal/cli/remote/wiring.go":              "measures the age of a report",
}

// dateMethods turn a time.Time into a date.
var dateMethods = []string{"Unix", "UnixMilli", "UnixMicro", "UnixNano", "UTC", "Local", "In", "Format", "AppendFormat", "Date", "Year", "Round", "Truncate"}

// isCall reports whether an expression is a call of a package's function.
func isCall(e ast.Expr, pkg string, names ...string) bool {
	call, ok := e.(*ast.CallExpr)
	if !ok {
		return false
	}
	selector, ok := call.Fun.(*ast.SelectorExpr)
	if !ok {
		return false
	}
	from, ok := selector.X.(*ast.Ident)
	return ok && from.Name == pkg && slices.Contains(names, selector.Sel.Name)
}

// isReading reports whether an expression is time.Now(), a variable that was given that, or either with something added.
func isReading(e ast.Expr, variables map[string]bool) bool {
	switch e := e.(type) {
	case *ast.Ident:
		return variables[e.Name]
	case *ast.CallExpr:
		method, ok := e.Fun.(*ast.SelectorExpr)
		return isCall(e, "time", "Now") || ok && method.Sel.Name == "Add" && isReading(method.X, variables)
	}
	return false
}

// holdsDate reports whether an expression has a date from a message or from a number.
func holdsDate(e ast.Node) bool {
	for node := range ast.Preorder(e) {
		if selector, ok := node.(*ast.SelectorExpr); ok && selector.Sel.Name == "AsTime" {
			return true
		}
		if call, ok := node.(ast.Expr); ok && isCall(call, "time", "Unix", "UnixMilli", "UnixMicro", "Date") {
			return true
		}
	}
	return false
}

// readsDate reports whether a call makes a date of the machine's clock, or compares the clock with one.
func readsDate(call *ast.CallExpr, variables map[string]bool) bool {
	takesReading := slices.ContainsFunc(call.Args, func(arg ast.Expr) bool { return isReading(arg, variables) })
	method, ok := call.Fun.(*ast.SelectorExpr)
	switch {
	case isCall(call, "clock", "Wall"), isCall(call, "timestamppb", "Now"), takesReading && isCall(call, "timestamppb", "New"):
		return true
	case isCall(call, "time", "Since", "Until"):
		return holdsDate(call)
	case !ok:
		return false
	case isReading(method.X, variables):
		return slices.Contains(dateMethods, method.Sel.Name) || holdsDate(call)
	}
	return takesReading && holdsDate(method.X)
}

// wallClockReads returns where a source file reads a date from the machine. The command line has
// little use for spans and much for dates, so there every reading of the clock counts.
func wallClockReads(t *testing.T, name string, source any) (found []string) {
	t.Helper()
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, name, source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	for _, declaration := range file.Decls {
		variables := map[string]bool{}
		for node := range ast.Preorder(declaration) {
			switch node := node.(type) {
			case *ast.AssignStmt:
				for i, value := range node.Rhs {
					if variable, ok := node.Lhs[i].(*ast.Ident); ok && isReading(value, variables) {
						variables[variable.Name] = true
					}
				}
			case *ast.CallExpr:
				if readsDate(node, variables) || within(name, "internal/cli/remote") && isCall(node, "time", "Now") {
					found = append(found, files.Position(node.Pos()).String())
				}
			}
		}
	}
	return found
}

func TestNoDecisionReadsTheWallClock(t *testing.T) {
	reading := map[string]bool{}
	eachSource(t, func(name string, source []byte) {
		if !within(name, "internal", "client", "cmd", "kubernetes") || within(name, "internal/lab") {
			return
		}
		for _, place := range wallClockReads(t, name, source) {
			reading[name] = true
			if wallClockReaders[name] == "" {
				t.Errorf("%s reads a date from this machine's clock; use the site's, or list the file with its reason", place)
			}
		}
	})
	for name := range wallClockReaders {
		if !reading[name] {
			t.Errorf("%s no longer reads the wall clock, so take it off the list", name)
		}
	}
}

func TestEachReadOfTheWallClockIsCaught(t *testing.T) {
	for statements, want := range map[string]int{
		`_ = time.Now().Add(ttl).Unix()`:                      1,
		`now := time.Now(); _ = now.UnixNano()`:               1,
		`_ = token.Expires.AsTime().Before(time.Now())`:       1,
		`_ = time.Now().After(time.Unix(expires, 0))`:         1,
		`_ = time.Until(m.AsTime())`:                          1,
		`_ = timestamppb.New(time.Now())`:                     1,
		`_ = clock.Wall()`:                                    1,
		`began := time.Now(); _ = time.Since(began)`:          0,
		`due := time.Now().Add(d); _ = time.Now().After(due)`: 0,
	} {
		if found := wallClockReads(t, "planted.go", "package p; func f() { "+statements+" }"); len(found) != want {
			t.Errorf("%s: found %q", statements, found)
		}
	}
}
