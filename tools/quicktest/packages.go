package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
)

// testedPackage is a package that has tests.
type testedPackage struct {
	path  string // its import path
	tests []string
}

var testFunction = regexp.MustCompile(`(?m)^func (Test\w*)\(\w+ \*testing\.T\)`)

// findPackages lists the module's packages that have tests under some build tags. It compiles nothing.
func findPackages(tags string) ([]testedPackage, error) {
	command := exec.Command("go", "list", "-tags="+tags, "-json=ImportPath,Dir,TestGoFiles,XTestGoFiles", "splay/...")
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("listing the packages: %w", err)
	}
	var packages []testedPackage
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var listed struct {
			ImportPath, Dir           string
			TestGoFiles, XTestGoFiles []string
		}
		if err := decoder.Decode(&listed); err != nil {
			return nil, err
		}
		files := slices.Concat(listed.TestGoFiles, listed.XTestGoFiles)
		if len(files) == 0 {
			continue
		}
		found := testedPackage{path: listed.ImportPath}
		for _, file := range files {
			source, err := os.ReadFile(filepath.Join(listed.Dir, file))
			if err != nil {
				return nil, err
			}
			for _, match := range testFunction.FindAllSubmatch(source, -1) {
				found.tests = append(found.tests, string(match[1]))
			}
		}
		packages = append(packages, found)
	}
	if len(packages) == 0 {
		return nil, errors.New("found no tests; run this from the repository's root")
	}
	return packages, nil
}

// divide returns the paths of the packages that work in real time, with the longest first, and then those of the others.
func divide(packages []testedPackage) (realTime, virtualTime []string) {
	var shorter []string
	for _, p := range packages {
		switch {
		case slices.Contains(longestInRealTime, p.path):
			realTime = append(realTime, p.path)
		case inRealTime.MatchString(p.path):
			shorter = append(shorter, p.path)
		default:
			virtualTime = append(virtualTime, p.path)
		}
	}
	return append(realTime, shorter...), virtualTime
}

// leftOut returns the names of the tests that are too slow to run.
func leftOut(packages []testedPackage) []string {
	var names []string
	for _, p := range packages {
		sample, sampled := samples[p.path]
		for _, test := range p.tests {
			outsideSample := sampled && !slices.Contains(sample, test)
			if outsideSample || slices.Contains(slow, test) {
				names = append(names, test)
			}
		}
	}
	return names
}
