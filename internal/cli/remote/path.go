package remote

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"splay/internal/base/site"
)

// systemDirs are in every node's PATH.
var systemDirs = []string{"/bin", "/usr/bin", "/usr/local/bin"}

// passPath has the job find its program and Python where this shell does, as in a virtual environment.
// The whole PATH would be no use from a laptop, and each job of an array would store it.
func (j *jobFile) passPath() {
	_, whole := j.Env["PATH"]
	_, given := j.Env[site.PathVariable]
	if len(j.Command) == 0 || whole || given {
		return
	}
	var dirs []string
	for _, program := range []string{j.Command[0], "python3"} {
		found, err := exec.LookPath(program)
		dir := filepath.Dir(found)
		if err == nil && found != program && !slices.Contains(systemDirs, dir) {
			dirs = append(dirs, dir)
		}
	}
	// The program's directory may hold another Python, so they keep the order that they have here.
	own := filepath.SplitList(os.Getenv("PATH"))
	place := func(dir string) int {
		return slices.IndexFunc(own, func(entry string) bool { return filepath.Clean(entry) == dir })
	}
	slices.SortFunc(dirs, func(a, b string) int { return place(a) - place(b) })
	if len(dirs) > 0 {
		put((*map[string]string)(&j.Env), site.PathVariable, strings.Join(slices.Compact(dirs), ":"))
	}
}
