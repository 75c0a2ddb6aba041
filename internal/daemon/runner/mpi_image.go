package runner

import (
	"bytes"
	"debug/elf"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"

	"github.com/prometheus/procfs"

	"splay/internal/base/site"
)

// An MPI job's image is given the node's own splay, for `splay rsh`. That program is linked against the node's C library,
// and an image may have an older one, another or none. So it comes with its loader and its libraries, and a script starts it.

// imageProgramDir is where an image has all of those.
const imageProgramDir = "/run/splay-program"

// script is a small program that splay adds to an image.
type script struct{ Target, Text string }

// addProgram gives the image a program of the node's that is linked as this one is, and returns its path there.
func (c *container) addProgram(program string) (string, error) {
	linked, err := ownLinking()
	if err != nil {
		return "", fmt.Errorf("find the libraries of %s: %w", program, err)
	}
	dir := c.uncovered(imageProgramDir)
	show := func(source, name string) string {
		target := filepath.Join(dir, name)
		c.Own = append(c.Own, site.Mount{Source: source, Target: target, ReadOnly: true})
		return target
	}
	if linked.loader == "" {
		return show(program, "splay"), nil
	}
	for _, library := range linked.libraries {
		show(library, filepath.Base(library))
	}
	loader := show(linked.loader, "loader")
	shown := show(program, "program")
	// What the job preloads is built for the image's C library.
	text := fmt.Sprintf("#!/bin/sh\nunset LD_PRELOAD\nexec %s --library-path %s %s \"$@\"\n", loader, dir, shown)
	c.Launcher = script{Target: filepath.Join(dir, "splay"), Text: text}
	return c.Launcher.Target, nil
}

// linking has the paths of what a program needs in order to start. A static program needs nothing.
type linking struct {
	loader    string
	libraries []string
}

var ownLinking = sync.OnceValues(func() (linking, error) {
	program, err := elf.Open("/proc/self/exe")
	if err != nil {
		return linking{}, err
	}
	defer program.Close()
	interpreter := slices.IndexFunc(program.Progs, func(segment *elf.Prog) bool { return segment.Type == elf.PT_INTERP })
	if interpreter < 0 {
		return linking{}, nil
	}
	loader, err := io.ReadAll(program.Progs[interpreter].Open())
	if err != nil {
		return linking{}, err
	}
	names, err := program.ImportedLibraries()
	if err != nil {
		return linking{}, err
	}
	libraries, err := findLibraries(names)
	return linking{loader: string(bytes.TrimRight(loader, "\x00")), libraries: libraries}, err
})

// findLibraries looks for some of this process's libraries in the directories that it has loaded files from. It goes by
// their names and not by those files, which an upgrade of the node may since have replaced.
func findLibraries(names []string) (paths []string, err error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	loaded, err := self.ProcMaps()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		for _, mapping := range loaded {
			beside := filepath.Join(filepath.Dir(mapping.Pathname), name)
			if filepath.IsAbs(beside) && reachable(beside) {
				paths = append(paths, beside)
				break
			}
		}
	}
	return paths, nil
}
