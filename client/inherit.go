package client

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
)

// inherit gives a job what it takes from the process that submits it: the directories in which its program and
// Python are found, and the umask. A job with an image takes no directories.
// Whatever the job states itself is kept, and a relative directory is made absolute.
// A job with no directory is given none, and so runs in its account's home: the nodes seldom have the directory of
// a portal or of a laptop. A simulated job, which has no command, is left as it is.
//
// The command line submits through this client, and python/splay/_inherit.py follows the same rules.
func inherit(spec *pb.JobSpec) error {
	if len(spec.GetCommand()) == 0 {
		return nil
	}
	if spec.GetDir() != "" {
		dir, err := AbsoluteDir(spec.GetDir())
		if err != nil {
			return err
		}
		spec.Dir = dir
	}
	if _, wholePath := spec.GetEnv()["PATH"]; !wholePath && spec.GetImage() == "" {
		setDefault(spec, site.PathVariable, programDirs(spec.GetCommand()[0]))
	}
	setDefault(spec, site.UmaskVariable, passedUmask(ownUmask))
	return nil
}

// setDefault sets a variable of a job, unless the job has it already or the value is empty.
func setDefault(spec *pb.JobSpec, name, value string) {
	if _, given := spec.GetEnv()[name]; given || value == "" {
		return
	}
	if spec.Env == nil {
		spec.Env = map[string]string{}
	}
	spec.Env[name] = value
}

// systemDirs are in every node's PATH.
var systemDirs = []string{"/bin", "/usr/bin", "/usr/local/bin"}

// programDirs returns the directories in which this process finds a program and Python, as in a virtual environment.
// The whole PATH would be no use from a laptop, and each job of an array would store it.
// A process that does not find the program, such as a portal's, is not in the job's environment, and passes nothing.
func programDirs(command string) string {
	if _, err := exec.LookPath(command); errors.Is(err, exec.ErrNotFound) {
		return ""
	}
	var dirs []string
	for _, program := range []string{command, "python3"} {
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
	return strings.Join(slices.Compact(dirs), ":")
}

// passedUmask has a job's files shared as those that this process makes are, but never lets everybody write them.
func passedUmask(mask int) string {
	mask |= site.LeastUmask
	if mask == site.UsualUmask {
		return ""
	}
	return fmt.Sprintf("%03o", mask)
}

// AbsoluteDir is filepath.Abs, except that it expands a leading ~ and names the directory which the kernel
// would find. That differs where ".." follows a symbolic link.
func AbsoluteDir(dir string) (string, error) {
	if strings.HasPrefix(dir+"/", "~/") {
		home, err := os.UserHomeDir()
		if err != nil {
			return "", fmt.Errorf("dir: %w", err)
		}
		dir = home + dir[len("~"):]
	}
	if !filepath.IsAbs(dir) {
		here, err := os.Getwd()
		if err != nil {
			return "", err
		}
		dir = here + "/" + dir
	}
	last := strings.LastIndex(dir+"/", "/../")
	if last < 0 {
		return filepath.Clean(dir), nil
	}
	head, tail := dir[:last+len("/..")], dir[last+len("/.."):]
	found, err := filepath.EvalSymlinks(head)
	if err != nil {
		return dir, nil //nolint:nilerr // it may exist only on the nodes, which will follow it themselves
	}
	// The name as written is kept where it is right, since the nodes may know only that one.
	if written, _ := filepath.EvalSymlinks(filepath.Clean(head)); written == found {
		found = head
	}
	return filepath.Join(found, tail), nil
}
