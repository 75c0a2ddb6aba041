package site

import (
	"fmt"
	"path"
	"strings"
)

// Mount shows a path of the node inside an image.
type Mount struct {
	Source, Target string
	ReadOnly       bool
}

// ParseMount reads SOURCE:TARGET, which ":ro" or ":rw" may follow.
func ParseMount(text string) (Mount, error) {
	parts := strings.Split(text, ":")
	if len(parts) == 2 {
		parts = append(parts, "rw")
	}
	if len(parts) != 3 || parts[2] != "ro" && parts[2] != "rw" {
		return Mount{}, fmt.Errorf("%.200q is not SOURCE:TARGET or SOURCE:TARGET:ro", text)
	}
	m := Mount{Source: parts[0], Target: path.Clean(parts[1]), ReadOnly: parts[2] == "ro"}
	switch {
	case !path.IsAbs(m.Source) || !path.IsAbs(m.Target):
		return Mount{}, fmt.Errorf("%.200q must give both paths from the root", text)
	case m.Target == "/" || Beneath(m.Target, "/proc") || Beneath(m.Target, "/sys") || Beneath(m.Target, "/dev"):
		return Mount{}, fmt.Errorf("%.200q: the target may not be /, nor in /proc, /sys or /dev", text)
	}
	return m, nil
}

// Beneath reports whether a clean path is a directory, or is inside it.
func Beneath(name, dir string) bool {
	return strings.HasPrefix(name+"/", strings.TrimSuffix(dir, "/")+"/")
}
