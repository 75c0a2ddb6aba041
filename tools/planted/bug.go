package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// bug is a parsed .bug file.
type bug struct {
	name  string
	test  []string          // arguments of go test
	files map[string]string // the text of each file that it changes, by path
}

// load reads every bug in the repository at root.
func load(root string) ([]*bug, error) {
	var bugs []*bug
	var errs []error
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".bug" || !strings.HasSuffix(filepath.Dir(path), "testdata/planted") {
			return err
		}
		b, err := parse(root, path)
		if err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", path, err))
		}
		bugs = append(bugs, b)
		return nil
	})
	return bugs, errors.Join(append(errs, err)...)
}

func parse(root, path string) (*bug, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	b := &bug{name: strings.TrimSuffix(filepath.Base(path), ".bug"), files: map[string]string{}}
	var file string
	var old, replacement []string
	for line := range strings.SplitSeq(string(text)+"\n", "\n") {
		word, rest, _ := strings.Cut(line, " ")
		if old != nil && word != "+" && (word != "-" || replacement != nil) {
			if err := b.edit(file, strings.Join(old, "\n"), strings.Join(replacement, "\n")); err != nil {
				return nil, err
			}
			old, replacement = nil, nil
		}
		switch word {
		case "", "#":
		case "test":
			b.test = strings.Fields(rest)
		case "file":
			file = filepath.Join(root, rest)
		case "-":
			old = append(old, rest)
		case "+":
			replacement = append(replacement, rest)
		default:
			return nil, fmt.Errorf("cannot read the line %q", line)
		}
	}
	if b.test == nil || len(b.files) == 0 {
		return nil, errors.New("a bug needs a test and a change")
	}
	return b, nil
}

func (b *bug) edit(file, old, replacement string) error {
	if _, read := b.files[file]; !read {
		text, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		b.files[file] = string(text)
	}
	if n := strings.Count(b.files[file], old); n != 1 {
		return fmt.Errorf("%s has %d places, not one, that read %q", file, n, old)
	}
	b.files[file] = strings.Replace(b.files[file], old, replacement, 1)
	return nil
}
