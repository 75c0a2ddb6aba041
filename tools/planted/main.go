// Command planted proves that the tests can fail. It plants each known bug in
// turn, through the go command's -overlay flag so that no file is touched, and
// requires the test that the bug names to catch it.
//
//	go run ./tools/planted [-run REGEXP] [-tests REGEXP] [-p N] [-- GO-TEST-ARGUMENTS]
//
// Run it from the repository's root. Arguments after -- replace every bug's own
// test, which shows what a randomized search finds by itself.
//
// A bug is a file testdata/planted/NAME.bug in any package:
//
//	# What the bug does.
//	test ./internal/power/lease -run TestThatCatchesIt
//	file internal/power/lease/ledger.go
//	- text that occurs once in that file
//	+ what replaces it
//
// Runs of - and + lines may span several lines, and a bug may have many of them.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

func main() {
	names, tests := regexp.MustCompile(""), regexp.MustCompile("")
	flag.TextVar(names, "run", names, "plant only the bugs whose names match this regular expression")
	flag.TextVar(tests, "tests", tests, "plant only the bugs whose test matches this one")
	atOnce := flag.Uint("p", 1, "how many to plant at once; tests that run in real time need a quiet machine")
	flag.Parse()
	if err := run(names, tests, max(1, int(*atOnce)), flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "planted:", err)
		os.Exit(1)
	}
}

func run(names, tests *regexp.Regexp, atOnce int, test []string) error {
	bugs, err := load(".")
	if err != nil {
		return err
	}
	var planted int
	var missed atomic.Int64
	var group errgroup.Group
	group.SetLimit(atOnce)
	for _, b := range bugs {
		if !names.MatchString(b.name) || !tests.MatchString(strings.Join(b.test, " ")) {
			continue
		}
		if len(test) > 0 {
			b.test = test
		}
		planted++
		group.Go(func() error {
			complaint, err := b.plant()
			switch {
			case err != nil:
				return fmt.Errorf("%s: %w", b.name, err)
			case complaint == "":
				missed.Add(1)
				fmt.Printf("MISSED  %s\n", b.name)
			default:
				fmt.Printf("caught  %-32s %s\n", b.name, complaint)
			}
			return nil
		})
	}
	err = group.Wait()
	switch {
	case err != nil:
		return err
	case planted == 0:
		return errors.New("no bug matches; run this from the repository's root")
	case missed.Load() > 0:
		return fmt.Errorf("%d of %d bugs were missed", missed.Load(), planted)
	}
	fmt.Printf("all %d bugs were caught\n", planted)
	return nil
}

var failure = regexp.MustCompile(`(?m)^(?:\s*--- FAIL: .*\n)+\s*(.*)`)

// plant runs the bug's test with the bug in place, and returns the test's first
// complaint, or "" if it passed.
func (b *bug) plant() (string, error) {
	dir, err := os.MkdirTemp("", "planted")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)

	replace := map[string]string{}
	for path, text := range b.files {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		if err := os.WriteFile(replace[path], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	if err := os.WriteFile(path, overlay, 0o600); err != nil {
		return "", err
	}

	output, err := exec.Command("go", append([]string{"test", "-overlay", path, "-vet=off", "-failfast", "-timeout=1h"}, b.test...)...).CombinedOutput()
	if err == nil {
		return "", nil
	}
	if found := failure.FindSubmatch(output); found != nil {
		return strings.TrimSpace(string(found[1])), nil
	}
	return "", fmt.Errorf("the test did not run: %w\n%s", err, output)
}
