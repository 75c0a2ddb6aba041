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
	"splay/internal/base/site"
)

// bundle is what runc makes a container from. It is in memory, since it has the job's secrets. So is all
// that the job writes outside its mounts, which therefore cannot fill the node's disk.
type bundle struct {
	dir, root string
	mounts    []boundMount
	umask     int
}

func (b *bundle) path(name string) string { return filepath.Join(b.dir, name) }

func (d imageDriver) makeBundle() (*bundle, error) {
	if err := d.setUmask(); err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(here.path(bundleDir))
	if err != nil {
		return nil, err
	}
	b := &bundle{dir: dir}
	b.umask = unix.Umask(site.UsualUmask) // the job's is not for what is made here
	if err := os.Mkdir(b.dir, 0o700); err != nil {
		return nil, err
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return nil, fmt.Errorf("keep the task's mounts to itself: %w", err)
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
	if err := d.bindMounts(b); err != nil {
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

// furnish gives the account a name, a home and a /tmp in the image. Many programs need those, but a command
// may not, so an image whose links lead elsewhere only goes without.
func (d imageDriver) furnish(overlay string) error {
	root, err := os.OpenRoot(overlay)
	if err != nil {
		return err
	}
	defer root.Close()
	id, name := d.Account, strings.ReplaceAll(d.AccountName, ":", "_")
	_ = root.MkdirAll("etc", 0o755)
	prepend(root, "etc/passwd", fmt.Sprintf("%s:x:%d:%d::%s:/bin/sh\n", name, id.UID, id.GID, d.Home))
	prepend(root, "etc/group", fmt.Sprintf("%s:x:%d:\n", name, id.GID))
	if home := strings.Trim(d.Home, "/"); home != "" && root.MkdirAll(home, 0o755) == nil {
		_ = root.Lchown(home, id.UID, id.GID)
	}
	if root.MkdirAll("tmp", 0o755) == nil {
		_ = root.Chmod("tmp", 0o777|os.ModeSticky)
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

// runtimeSpec returns the container's configuration, as the OCI's runtime specification has it.
func (d imageDriver) runtimeSpec(b *bundle) (*specs.Spec, error) {
	user := specs.User{UID: uint32(d.Account.UID), GID: uint32(d.Account.GID), Umask: new(uint32(b.umask))}
	for _, group := range d.Account.Groups {
		user.AdditionalGids = append(user.AdditionalGids, uint32(group))
	}
	spec := &specs.Spec{
		Version: "1.0.2",
		Root:    &specs.Root{Path: b.root},
		Process: &specs.Process{
			User: user, Args: d.Command, Env: d.environ(), Cwd: d.Dir,
			Capabilities: &specs.LinuxCapabilities{}, NoNewPrivileges: true,
		},
		Linux: &specs.Linux{Namespaces: []specs.LinuxNamespace{{Type: specs.MountNamespace}}},
		Mounts: []specs.Mount{
			{Destination: "/proc", Type: "proc", Source: "proc", Options: []string{"nosuid", "nodev", "noexec"}},
			{Destination: "/sys", Type: "sysfs", Source: "sysfs", Options: []string{"nosuid", "nodev", "noexec", "ro"}},
			{Destination: "/dev", Type: "tmpfs", Source: "tmpfs", Options: []string{"nosuid", "mode=755"}},
			{Destination: "/dev/pts", Type: "devpts", Source: "devpts", Options: []string{"nosuid", "noexec", "newinstance", "ptmxmode=0666", "mode=0620"}},
			{Destination: shmDir, Type: "bind", Source: shmDir, Options: []string{"rbind"}},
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
	for _, m := range b.mounts {
		spec.Mounts = append(spec.Mounts, specs.Mount{Destination: m.Target, Type: "bind", Source: m.staged, Options: []string{"bind"}})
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
