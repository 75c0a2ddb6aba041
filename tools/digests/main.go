// Command digests pins the product's behaviour, so that a change which is meant to keep it can be shown to.
//
//	go run ./tools/digests              prints the digests of the working tree
//	go run ./tools/digests OLD          names those that differ between a commit and the working tree
//	go run ./tools/digests OLD NEW      names those that differ between two commits
//	go run ./tools/digests -cover       says how much of the core packages the corpus reaches
//
// Run it from the repository's root. A comparison exits with 1 if anything differs.
//
// The corpus, which corpus.go lists, has two kinds of entry. A scenario's digests are those of the files that `splay sim`
// writes. A test's digests are those of what its harness reports through splay/test/digests: the commands that were applied,
// their results, and the state at the end. No Go name goes into a digest, but the stored form and the wording of refusals do.
// The digests depend on the processor's architecture, and not on the number of processors.
package main

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
)

// table holds a hash for each name, such as "faults TestSearch: seed 3: state".
type table map[string]string

func main() {
	only := regexp.MustCompile("")
	flag.TextVar(only, "run", only, "run only the entries whose names match this regular expression, such as '^admit '")
	cover := flag.Bool("cover", false, "print the corpus's coverage instead of its digests")
	flag.Parse()
	if err := run(flag.Args(), only, *cover); err != nil {
		fmt.Fprintln(os.Stderr, "digests:", err)
		os.Exit(1)
	}
}

func run(commits []string, only *regexp.Regexp, cover bool) error {
	switch {
	case len(commits) > 2:
		return errors.New("give two commits at most")
	case cover && len(commits) > 0:
		return errors.New("-cover measures the working tree, and takes no commit")
	case cover:
		return printCoverage(only)
	case len(commits) == 0:
		return printDigests(only)
	default:
		return compare(commits, only)
	}
}

func printDigests(only *regexp.Regexp) error {
	found, err := measure(".", only, "")
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(found)) {
		fmt.Println(found[name], name)
	}
	return nil
}

func printCoverage(only *regexp.Regexp) error {
	counters, err := os.MkdirTemp("", "coverage")
	if err != nil {
		return err
	}
	defer os.RemoveAll(counters)
	if _, err := measure(".", only, counters); err != nil {
		return err
	}
	report, err := output(exec.Command("go", "tool", "covdata", "percent", "-i", counters, "-pkg", corePackages))
	fmt.Print(report)
	return err
}

// output runs a command, and returns what it printed. An error has that text too.
func output(command *exec.Cmd) (string, error) {
	text, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", command, err, text)
	}
	return string(text), nil
}
