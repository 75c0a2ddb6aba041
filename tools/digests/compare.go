package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
)

// compare prints what differs between two commits, or between one and the working tree.
func compare(commits []string, only *regexp.Regexp) error {
	before, err := measureCommit(commits[0], only)
	if err != nil {
		return err
	}
	var after table
	if len(commits) == 2 {
		after, err = measureCommit(commits[1], only)
	} else {
		after, err = measure(".", only, "")
	}
	if err != nil {
		return err
	}
	lines := differences(before, after)
	for _, line := range lines {
		fmt.Println(line)
	}
	if len(lines) > 0 {
		return fmt.Errorf("%d digests are not the same; the old commit has %d", len(lines), len(before))
	}
	fmt.Printf("all %d digests are the same\n", len(before))
	return nil
}

func measureCommit(commit string, only *regexp.Regexp) (table, error) {
	root, err := os.MkdirTemp("", "commit")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(root)
	archive := filepath.Join(root, "source.tar")
	if _, err := output(exec.Command("git", "archive", "--output", archive, "--end-of-options", commit)); err != nil {
		return nil, err
	}
	if _, err := output(exec.Command("tar", "-xf", archive, "-C", root)); err != nil {
		return nil, err
	}
	found, err := measure(root, only, "")
	if err != nil {
		return nil, fmt.Errorf("at %s: %w", commit, err)
	}
	return found, nil
}

// differences returns a line for each digest that has changed, gone or appeared.
func differences(before, after table) []string {
	var lines []string
	for name, old := range before {
		now, kept := after[name]
		switch {
		case !kept:
			lines = append(lines, "gone     "+name)
		case now != old:
			lines = append(lines, "differs  "+name)
		}
	}
	for name := range after {
		if _, known := before[name]; !known {
			lines = append(lines, "new      "+name)
		}
	}
	slices.Sort(lines)
	return lines
}
