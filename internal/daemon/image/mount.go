package image

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// upperDir takes all that is written to an overlay.
const upperDir = "upper"

// Mount makes a writable overlay of some layers inside an empty directory, which takes what is written, and returns its path.
// No device in it can be opened, and no program in it gains rights.
func (c Cache) Mount(layers []string, dir string) (root string, err error) {
	staging, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer staging.Close()
	// The options must fit in a page, and give commas and colons a meaning. So they have only short names of our own.
	short := func(name string) string { return fmt.Sprintf("/proc/self/fd/%d/%s", staging.Fd(), name) }
	for _, name := range []string{"empty", upperDir, "work", "root"} {
		err = errors.Join(err, os.Mkdir(short(name), 0o700), os.Chmod(short(name), 0o755))
	}
	lower := []string{short("empty")} // an overlay needs at least one
	for i, key := range layers {
		link := short(strconv.Itoa(i))
		err = errors.Join(err, os.Symlink(c.path(layersDir, key, filesDir), link))
		lower = append(lower, link)
	}
	if err != nil {
		return "", err
	}
	slices.Reverse(lower)
	root = filepath.Join(dir, "root")
	// Some kernels turn on features by default with which an upper directory cannot later be a lower one.
	options := fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s,index=off,metacopy=off", strings.Join(lower, ":"), short(upperDir), short("work"))
	if err := unix.Mount("overlay", root, "overlay", unix.MS_NODEV|unix.MS_NOSUID, options); err != nil {
		return "", fmt.Errorf("mount an overlay in %s: %w", dir, err)
	}
	return root, nil
}
