package agentd

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"tags.cncf.io/container-device-interface/pkg/cdi"
	"tags.cncf.io/container-device-interface/pkg/parser"

	"splay/internal/base/site"
	"splay/internal/daemon/image"
	"splay/internal/daemon/runner"
)

const (
	defaultCacheGiB    = 200
	defaultPullsAtOnce = 64
	nvidiaKind         = "nvidia.com/gpu"
)

// Images is the operator's word on the images that the node runs. With no Registries it runs none.
type Images struct {
	Registries  []string `yaml:"registries"`
	Mounts      []string `yaml:"mounts"`
	CacheDir    string   `yaml:"cache_dir"`
	CacheGiB    *float64 `yaml:"cache_gib"`
	PullsAtOnce *uint32  `yaml:"pulls_at_once"`
	Runc        string   `yaml:"runc"`
	CDIKind     string   `yaml:"cdi_kind"`
	CDIDevices  []string `yaml:"cdi_devices"`
	CDIDirs     []string `yaml:"cdi_dirs"`
}

// completeImages fills in the defaults. It refuses what would have the node fail every job that has an image.
func (c *Config) completeImages() error {
	images := &c.Images
	images.CacheDir = cmp.Or(images.CacheDir, filepath.Join(c.DataDir, "images"))
	images.CacheGiB = cmp.Or(images.CacheGiB, new(float64(defaultCacheGiB)))
	images.PullsAtOnce = cmp.Or(images.PullsAtOnce, new(uint32(defaultPullsAtOnce)))
	if images.CDIDirs == nil {
		images.CDIDirs = cdi.DefaultSpecDirs
	}
	if !c.Simulate {
		images.CDIKind = cmp.Or(images.CDIKind, nvidiaKind)
	}
	if err := images.check(); err != nil {
		return fmt.Errorf("images.%w", err)
	}
	if len(images.Registries) == 0 || c.mode != site.Schedule {
		return nil
	}
	runc, err := exec.LookPath(cmp.Or(images.Runc, "runc"))
	if err == nil {
		images.Runc, err = filepath.Abs(runc)
	}
	switch {
	case err != nil:
		return fmt.Errorf("images.runc: %w", err)
	case os.Geteuid() != 0:
		return errors.New("images.registries: only an agent that is root can run images")
	}
	return nil
}

func (i *Images) check() error {
	for _, registry := range i.Registries {
		if err := image.CheckRegistry(registry); err != nil {
			return fmt.Errorf("registries: %w", err)
		}
	}
	for _, device := range i.CDIDevices {
		if !parser.IsQualifiedName(device) {
			return fmt.Errorf("cdi_devices: %.100q is not VENDOR/CLASS=NAME", device)
		}
	}
	relative := func(dir string) bool { return !filepath.IsAbs(dir) }
	switch {
	case slices.ContainsFunc(i.Mounts, relative):
		return errors.New("mounts: give each directory from the root")
	case slices.ContainsFunc(i.CDIDirs, relative):
		return errors.New("cdi_dirs: give each directory from the root")
	case relative(i.CacheDir):
		return errors.New("cache_dir: give the directory from the root")
	case !(*i.CacheGiB > 0 && *i.CacheGiB <= 1e6):
		return fmt.Errorf("cache_gib: must be over 0 and at most a million, not %v", *i.CacheGiB)
	case *i.PullsAtOnce == 0:
		return errors.New("pulls_at_once: must be at least 1")
	case i.CDIKind != "" && !parser.IsQualifiedName(i.CDIKind+"=0"):
		return fmt.Errorf("cdi_kind: %.100q is not VENDOR/CLASS", i.CDIKind)
	}
	return nil
}

func (i *Images) runner() runner.Images {
	if len(i.Registries) == 0 {
		return runner.Images{}
	}
	return runner.Images{
		Cache:      image.Cache{Dir: i.CacheDir, Bytes: int64(*i.CacheGiB * (1 << 30))},
		Registries: i.Registries, Mountable: i.Mounts, Runc: i.Runc, PullsAtOnce: *i.PullsAtOnce,
		CardKind: i.CDIKind, Devices: i.CDIDevices, CDIDirs: i.CDIDirs,
	}
}
