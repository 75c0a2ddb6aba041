// Command bugindex writes journal/bugs/README.md, which lists the accounts of bugs by package.
//
//	go run ./tools/bugindex
//
// Run it from the repository's root, before a release. An account is listed under each package that has a test which it names.
package main

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
)

const (
	indexPath = "journal/bugs/README.md"
	// unplaced heads the accounts that name no test of today's. It sorts after every package.
	unplaced = "with no test named"

	preface = "# Bugs by package\n\n`go run ./tools/bugindex` writes this page. " +
		"Each account is listed under every package that has a test which it names.\n"
)

var (
	testFunction = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	testName     = regexp.MustCompile(`\bTest[A-Z]\w+`)
	title        = regexp.MustCompile(`(?m)^# (.+)$`)
)

func main() {
	page, err := index(os.DirFS("."))
	if err == nil {
		err = os.WriteFile(indexPath, []byte(page), 0o666)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "bugindex:", err)
		os.Exit(1)
	}
}

func index(repository fs.FS) (string, error) {
	packagesOf, err := findTests(repository)
	if err != nil {
		return "", err
	}
	accounts, err := fs.Glob(repository, "journal/bugs/*.md")
	if err != nil {
		return "", err
	}
	links := map[string][]string{}
	for _, account := range accounts {
		if account == indexPath {
			continue
		}
		text, err := fs.ReadFile(repository, account)
		if err != nil {
			return "", err
		}
		heading := title.FindSubmatch(text)
		if heading == nil {
			return "", fmt.Errorf("%s has no title", account)
		}
		var packages []string
		for _, test := range testName.FindAll(text, -1) {
			packages = append(packages, packagesOf[string(test)]...)
		}
		if len(packages) == 0 {
			packages = []string{unplaced}
		}
		slices.Sort(packages)
		for _, name := range slices.Compact(packages) {
			links[name] = append(links[name], fmt.Sprintf("- [%s](%s)\n", heading[1], path.Base(account)))
		}
	}

	var page strings.Builder
	page.WriteString(preface)
	for _, name := range slices.Sorted(maps.Keys(links)) {
		fmt.Fprintf(&page, "\n## %s\n\n%s", name, strings.Join(links[name], ""))
	}
	return page.String(), nil
}

// findTests returns the folders that have a test of each name.
func findTests(repository fs.FS) (map[string][]string, error) {
	packagesOf := map[string][]string{}
	err := fs.WalkDir(repository, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(repository, name)
		for _, match := range testFunction.FindAllSubmatch(source, -1) {
			test := string(match[1])
			packagesOf[test] = append(packagesOf[test], path.Dir(name))
		}
		return err
	})
	return packagesOf, err
}
