package runner

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"
	"tags.cncf.io/container-device-interface/pkg/cdi"

	"splay/internal/base/bounded"
)

// bundle is what runc makes a container from. It is in memory, and so is all that the job
// writes outside its mounts, which therefore cannot fill the node's disk.
type bundle struct{ dir, root string }

func (b *bundle) path(name string) string { return filepath.Join(b.dir, name) }

func (d imageDriver) makeBundle() (*bundle, error) {
	dir, err := filepath.Abs(here.path(bundleDir))
	if err != nil {
		return nil, err
	}
	b := &bundle{dir: dir}
	if err := os.Mkdir(b.dir, 0o700); err != nil {
		return nil, err
	}
	if err := unix.Mount("tmpfs", b.dir, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "mode=700"); err != nil {
		return nil, fmt.Errorf("mount %s: %w", b.dir, err)
	}
	b.root, err = d.Container.Cache.Mount(d.Container.Layers, b.dir)
	if err != nil {
		return nil, err
	}
	if err := d.furnish(b.root); err != nil {
		return nil, err
	}
	spec, err := d.runtimeSpec(b)
	if err != nil {
		return nil, err
	}
	data, err := json.Marshal(spec)
	if err != nil {
		return nil, err
	}
	return b, os.WriteFile(b.path("config.json"), data, 0o600)
}

// addScript returns a script as a mount for the container.
func (b *bundle) addScript(s script) (tree, error) {
	file := b.path("script")
	if err := os.WriteFile(file, []byte(s.Text), 0o755); err != nil { //nolint:gosec // the job runs it
		return tree{}, err
	}
	return copyRootsTree(file, s.Target)
}

// furnish gives the account a name, a home and a /tmp in the image. Many programs need those, but a command
// may not, so an image whose links lead elsewhere only goes without.
func (d imageDriver) furnish(overlay string) error {
	root, err := os.OpenRoot(overlay)
	if err != nil {
		return err
	}
	defer root.Close()
	if err := makeSafeForRunc(root); err != nil {
		return err
	}
	id, name := d.Account, strings.ReplaceAll(d.AccountName, ":", "_")
	prepend(root, "etc/passwd", fmt.Sprintf("%s:x:%d:%d::%s:/bin/sh\n", name, id.UID, id.GID, d.Home))
	prepend(root, "etc/group", fmt.Sprintf("%s:x:%d:\n", name, id.GID))
	for _, home := range []string{d.Home, d.Container.SpareHome} {
		if home = strings.Trim(home, "/"); home != "" && root.MkdirAll(home, 0o755) == nil {
			_ = root.Lchown(home, id.UID, id.GID)
		}
	}
	if root.MkdirAll("tmp", 0o755) == nil {
		_ = root.Chmod("tmp", 0o777|os.ModeSticky)
	}
	return nil
}

// makeSafeForRunc sees that none of the directories which runc works in is a link. Root would follow that, perhaps to the node's files.
func makeSafeForRunc(root *os.Root) error {
	for _, name := range []string{"dev", "proc", "sys", "etc"} {
		info, err := root.Lstat(name)
		switch {
		case err == nil && info.IsDir():
			continue
		case err == nil && name == "etc": // the others are covered anyway
			return errors.New("the image's /etc is not a directory")
		case err == nil:
			_ = root.Remove(name) // a failure shows below
		}
		if err := root.Mkdir(name, 0o755); err != nil {
			return err
		}
	}
	return nil
}

// prepend puts a line first in a file, where it beats any other for the same id.
func prepend(root *os.Root, name, line string) {
	var rest []byte
	if file, err := root.Open(name); err == nil {
		rest, _ = io.ReadAll(io.LimitReader(file, bounded.Small))
		file.Close()
	}
	_ = root.Remove(name) // or else the overlay would copy all of it
	_ = root.WriteFile(name, append([]byte(line), rest...), 0o644)
}

// runtimeSpec returns the container's configuration, as the OCI's runtime specification has it. Its process is never
// started. But runc looks for the program, so that is runc's own, which is the only one that every container has.
func (d imageDriver) runtimeSpec(b *bundle) (*specs.Spec, error) {
	spec := &specs.Spec{
		Version: "1.0.2",
		Root:    &specs.Root{Path: b.root},
		Process: &specs.Process{
			User: specs.User{UID: uint32(d.Account.UID), GID: uint32(d.Account.GID)}, Args: []string{"/proc/self/exe"}, Cwd: "/",
			Capabilities: &specs.LinuxCapabilities{}, NoNewPrivileges: true,
		},
		Linux: &specs.Linux{Namespaces: []specs.LinuxNamespace{{Type: specs.MountNamespace}}},
		Mounts: []specs.Mount{
			{Destination: "/proc", Type: "proc", Source: "proc", Options: []string{"nosuid", "nodev", "noexec"}},
			{Destination: "/sys", Type: "sysfs", Source: "sysfs", Options: []string{"nosuid", "nodev", "noexec", "ro"}},
			{Destination: "/dev", Type: "tmpfs", Source: "tmpfs", Options: []string{"nosuid", "mode=755"}},
			{Destination: "/dev/pts", Type: "devpts", Source: "devpts", Options: []string{"nosuid", "noexec", "newinstance", "ptmxmode=0666", "mode=0620"}},
			{Destination: shmDir, Type: "tmpfs", Source: "tmpfs", Options: []string{"ro"}}, // the task's own comes to cover it
		},
	}
	for _, name := range []string{"/etc/hosts", "/etc/resolv.conf"} { // it is on the node's network
		if reachable(name) {
			spec.Mounts = append(spec.Mounts, specs.Mount{Destination: name, Type: "bind", Source: name, Options: []string{"bind", "ro"}})
		}
	}
	if err := d.addDevices(spec); err != nil {
		return nil, err
	}
	if spec.Hooks != nil && len(spec.Hooks.StartContainer) > 0 {
		return nil, errors.New("the node's CDI files have a startContainer hook, which splay cannot run")
	}
	return spec, nil
}

// addDevices adds the task's cards, with the libraries, variables and hooks that their vendor's CDI file asks for.
func (d imageDriver) addDevices(spec *specs.Spec) error {
	wanted := d.Container.Devices
	if len(wanted) == 0 {
		return nil
	}
	known, err := cdi.NewCache(cdi.WithSpecDirs(d.Container.CDIDirs...), cdi.WithAutoRefresh(false))
	if err == nil {
		_, err = known.InjectDevices(spec, wanted...)
	}
	if err != nil {
		return fmt.Errorf("the node's CDI files in %s: %w", strings.Join(d.Container.CDIDirs, " and "), errors.Join(err, known.Refresh()))
	}
	spec.Linux.Resources = nil // the task's own cgroup says which cards it may open
	return nil
}

// adaptLaunch is called in a child that is to become a command in the image. It gives the launch the image's
// spare home, and the variables and the groups that the CDI files add to a container's process.
func (d imageDriver) adaptLaunch() error {
	d.SpareHome = d.Container.SpareHome
	process := &specs.Process{Env: d.environ(), User: specs.User{UID: uint32(d.Account.UID), GID: uint32(d.Account.GID)}}
	if err := d.addDevices(&specs.Spec{Process: process, Linux: &specs.Linux{}}); err != nil {
		return err
	}
	for _, pair := range process.Env {
		name, value, _ := strings.Cut(pair, "=")
		d.Env[name] = value
	}
	for _, group := range process.User.AdditionalGids {
		d.Account.Groups = append(d.Account.Groups, int(group))
	}
	return nil
}
