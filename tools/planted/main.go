// Command planted proves that the tests can fail. It plants each known bug in
// turn, through the go command's -overlay flag so that no file is touched, and
// requires the test that the bug names to catch it.
//
//	go run ./tools/planted [-run REGEXP] [-- GO-TEST-ARGUMENTS]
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
)

func main() {
	only := flag.String("run", "", "plant only the bugs whose names match this regular expression")
	flag.Parse()
	if err := run(*only, flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "planted:", err)
		os.Exit(1)
	}
}

func run(only string, test []string) error {
	chosen, err := regexp.Compile(only)
	if err != nil {
		return err
	}
	bugs, err := load(".")
	if err != nil {
		return err
	}
	var planted, missed int
	for _, b := range bugs {
		if !chosen.MatchString(b.name) {
			continue
		}
		if len(test) > 0 {
			b.test = test
		}
		complaint, err := b.plant()
		if err != nil {
			return fmt.Errorf("%s: %w", b.name, err)
		}
		if planted++; complaint == "" {
			missed++
			fmt.Printf("MISSED  %s\n", b.name)
		} else {
			fmt.Printf("caught  %-32s %s\n", b.name, complaint)
		}
	}
	switch {
	case planted == 0:
		return errors.New("no bug matches; run this from the repository's root")
	case missed > 0:
		return fmt.Errorf("%d of %d bugs were missed", missed, planted)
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

	output, err := exec.Command("go", append([]string{"test", "-overlay", path, "-vet=off", "-failfast"}, b.test...)...).CombinedOutput()
	if err == nil {
		return "", nil
	}
	if found := failure.FindSubmatch(output); found != nil {
		return strings.TrimSpace(string(found[1])), nil
	}
	return "", fmt.Errorf("the test did not run: %w\n%s", err, output)
}
