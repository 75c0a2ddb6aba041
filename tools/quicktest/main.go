// Command quicktest runs the tests that need only Go and take little time, real processes included.
//
//	go run ./tools/quicktest
//
// Run it from the repository's root. It first runs the packages that work in virtual time, on every processor.
// Those that work in real time follow, a few at once, so that no compiler or simulation starves them.
// It leaves out the slowest tests, which selection.go names. CI runs those too.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"
)

func main() {
	list := flag.String("list", "", "run nothing, and list the packages whose tests work in this `kind` of time: real-time or virtual-time")
	tags := flag.String("tags", "", "the build tags for -list")
	flag.Parse()
	if err := run(*list, *tags); err != nil {
		fmt.Fprintln(os.Stderr, "quicktest:", err)
		os.Exit(1)
	}
}

func run(list, tags string) error {
	packages, err := findPackages(tags)
	if err != nil {
		return err
	}
	realTime, virtualTime := divide(packages)
	switch list {
	case "":
		return test(realTime, virtualTime, leftOut(packages))
	case "real-time":
		fmt.Println(strings.Join(realTime, "\n"))
	case "virtual-time":
		fmt.Println(strings.Join(virtualTime, "\n"))
	default:
		return fmt.Errorf("-list takes real-time or virtual-time, not %q", list)
	}
	return nil
}

func test(realTime, virtualTime, leftOut []string) error {
	began := time.Now()
	skip := "-skip=^(" + strings.Join(leftOut, "|") + ")$"
	atOnce := strconv.Itoa(max(1, runtime.GOMAXPROCS(0)/2))

	var failures []error
	for _, stage := range []struct {
		name      string
		arguments []string
	}{
		{"the tests in virtual time", slices.Concat([]string{skip}, virtualTime)},
		{"a short search for faults", []string{"./test/faults", "-run", shortSearches, "-seeds", shortSearchSeeds}},
		{"compiling the tests in real time", slices.Concat([]string{"-exec", "true"}, realTime)},
		{"the tests in real time", slices.Concat([]string{skip, "-p", atOnce}, realTime)},
	} {
		fmt.Printf("== %s, from %.0f s\n", stage.name, time.Since(began).Seconds())
		command := exec.Command("go", slices.Concat([]string{"test", "-vet=off"}, stage.arguments)...)
		command.Stderr = os.Stderr
		if !slices.Contains(stage.arguments, "-exec") { // which would print "ok" for tests that did not run
			command.Stdout = os.Stdout
		}
		if err := command.Run(); err != nil {
			failures = append(failures, fmt.Errorf("%s failed: %w", stage.name, err))
		}
	}
	if len(failures) > 0 {
		return errors.Join(failures...)
	}
	fmt.Printf("All passed in %.0f s. %d slow tests were left out, which `go test -p 1 -timeout 0 ./...` runs too.\n", time.Since(began).Seconds(), len(leftOut))
	return nil
}
