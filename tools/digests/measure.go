package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"splay/test/digests"
)

// entry is one process of the corpus.
type entry struct {
	name string
	// run returns the entry's digests by subject. It gets an empty folder for its files, and one for coverage counters.
	run func(scratch, counters string) (table, error)
}

// tree is a copy of the repository whose programs are built into a folder.
type tree struct {
	root, programs string
	covered        bool
}

// measure runs the corpus on the source at root. Unless counters is empty, that folder gets the coverage counters of
// each entry that gave a digest. A test that takes no notes pins nothing, so it adds nothing to the coverage.
func measure(root string, only *regexp.Regexp, counters string) (table, error) {
	work, err := os.MkdirTemp("", "digests")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(work)
	entries, err := tree{root: root, programs: work, covered: counters != ""}.entries()
	if err != nil {
		return nil, err
	}

	all := table{}
	var adding sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, e := range entries {
		if !only.MatchString(e.name) {
			continue
		}
		group.Go(func() error {
			found, err := e.measure(work, counters)
			adding.Lock()
			defer adding.Unlock()
			maps.Copy(all, found)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if len(all) == 0 {
		return nil, errors.New("no entry that matches gave a digest")
	}
	return all, nil
}

func (e entry) measure(work, counters string) (table, error) {
	scratch, err := os.MkdirTemp(work, "entry")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	own := filepath.Join(scratch, "counters")
	if err := os.Mkdir(own, 0o700); err != nil {
		return nil, err
	}
	bySubject, err := e.run(scratch, own)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", e.name, err)
	}
	named := table{}
	for subject, hash := range bySubject {
		named[e.name+": "+subject] = hash
	}
	if counters == "" || len(named) == 0 {
		return named, nil
	}
	return named, moveFiles(own, counters)
}

func moveFiles(from, to string) error {
	files, err := os.ReadDir(from)
	for _, file := range files {
		err = errors.Join(err, os.Rename(filepath.Join(from, file.Name()), filepath.Join(to, file.Name())))
	}
	return err
}

// entries builds the programs, and lists the corpus.
func (t tree) entries() ([]entry, error) {
	if err := t.build(); err != nil {
		return nil, err
	}
	var entries []entry
	for _, scenario := range scenarios {
		entries = append(entries, t.scenarioEntry(scenario))
	}
	for _, s := range suites {
		listed, err := output(t.testCommand(s, "-test.list", s.run))
		if err != nil {
			return nil, err
		}
		for _, test := range testName.FindAllString(listed, -1) {
			if s.skip == "" || !regexp.MustCompile(s.skip).MatchString(test) {
				entries = append(entries, t.testEntry(s, test))
			}
		}
	}
	return entries, nil
}

var testName = regexp.MustCompile(`(?m)^Test\w*$`)

func (t tree) build() error {
	// With -trimpath, a commit that is unpacked in a new folder finds its packages in Go's cache.
	flags := []string{"-trimpath", "-buildvcs=false", "-ldflags=-w", "-o", t.programs + "/"}
	if t.covered {
		flags = append(flags, "-coverpkg", corePackages+",splay/cmd/splay") // a program writes counters only if its main package has them
	}
	tests := slices.Concat([]string{"test", "-c", "-vet=off"}, flags)
	for _, s := range suites {
		tests = append(tests, "./"+s.folder)
	}
	for _, arguments := range [][]string{tests, slices.Concat([]string{"build"}, flags, []string{"./cmd/splay"})} {
		command := exec.Command("go", arguments...)
		command.Dir = t.root
		if _, err := output(command); err != nil {
			return err
		}
	}
	return nil
}

func (t tree) scenarioEntry(scenario string) entry {
	return entry{name: scenario, run: func(scratch, counters string) (table, error) {
		records := filepath.Join(scratch, "records")
		command := exec.Command(filepath.Join(t.programs, "splay"), "sim", scenario, "--workers", "1", "--out", records)
		command.Dir = t.root
		command.Env = append(os.Environ(), "GOCOVERDIR="+counters)
		// A run that breaks a promise exits with 1 and still writes its records, which pin the breach too.
		_, failure := output(command)
		found := table{}
		for _, name := range []string{"power.csv", "jobs.csv", "summary.json"} {
			text, err := os.ReadFile(filepath.Join(records, name))
			if err != nil {
				return nil, errors.Join(failure, err)
			}
			found[name] = hash(string(text))
		}
		return found, nil
	}}
}

func (t tree) testCommand(s suite, arguments ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(t.programs, path.Base(s.folder)+".test"), arguments...)
	command.Dir = filepath.Join(t.root, s.folder)
	return command
}

func (t tree) testEntry(s suite, test string) entry {
	return entry{name: path.Base(s.folder) + " " + test, run: func(scratch, counters string) (table, error) {
		arguments := append([]string{"-test.run", "^" + test + "$", "-test.timeout", "1h"}, s.flags...)
		if t.covered {
			arguments = append(arguments, "-test.gocoverdir", counters)
		}
		path := filepath.Join(scratch, "notes")
		command := t.testCommand(s, arguments...)
		command.Env = append(os.Environ(), digests.Variable+"="+path)
		_, failure := output(command)

		notes, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		found := combine(string(notes))
		// A test that fails has shown a change of behaviour, which a comparison should name beside the others.
		if failure != nil {
			fmt.Fprintf(os.Stderr, "digests: %s failed in %s\n", test, s.folder)
			found["failed"] = hash("")
		}
		return found, nil
	}}
}

// combine returns one digest for each subject in a file of notes, whatever the order of its lines.
func combine(notes string) table {
	bySubject := map[string][]string{}
	for line := range strings.Lines(notes) {
		note, subject, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		bySubject[subject] = append(bySubject[subject], note)
	}
	found := table{}
	for subject, hashes := range bySubject {
		slices.Sort(hashes)
		found[subject] = hash(strings.Join(hashes, ""))
	}
	return found
}

func hash(text string) string {
	sum := sha256.Sum256([]byte(text))
	return fmt.Sprintf("%x", sum[:8])
}
