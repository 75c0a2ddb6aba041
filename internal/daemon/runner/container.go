package runner

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"splay/internal/base/site"
	"splay/internal/daemon/image"
	"splay/internal/power/wire"
)

const (
	// imagePath is the PATH of an image that states none.
	imagePath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
	// imageHome is the home of an account that has none on the node.
	imageHome = "/home/splay"
	// imageHookDir shows the directory of the hook's socket. The socket alone would be the last agent's after a restart.
	imageHookDir = "/run/splay"
	// imageNoticeDir likewise shows that of the notice, which is replaced whole.
	imageNoticeDir = "/run/splay-notice"
)

// container is the part of a launch that only [imageDriver] reads.
type container struct {
	Cache  image.Cache
	Layers []string
	// Mounts have each target after any that it lies in.
	Mounts []site.Mount
	// These are as in [Images]. Devices has the task's cards too.
	Mountable, Devices, CDIDirs []string
	Runc                        string
	// Own are the mounts that splay adds, for the hook and the notice of a stop.
	Own []site.Mount
	// SpareHome, if set, stands in for a home that a mount hides.
	SpareHome string
	// Launcher is the script that starts `splay rsh`, if the job needs one.
	Launcher script
	// overlay is the id of the mount of the image's files. The supervisor's child sets it.
	overlay uint64
}

// uncovered returns a place for something of splay's own that none of the job's mounts covers. That is the usual one if it can be.
func (c *container) uncovered(usual string) string {
	place := usual
	for tries := 1; c.covers(place); tries++ {
		place = fmt.Sprintf("/splay-%d%s", tries, usual)
	}
	return place
}

// covers reports whether one of the job's mounts hides what the image has at a path.
func (c *container) covers(name string) bool {
	return slices.ContainsFunc(c.Mounts, func(m site.Mount) bool { return site.Beneath(name, m.Target) })
}

// showBeside mounts the directory of one of the node's files, and returns the file's path in the image.
func (c *container) showBeside(file, usualDir string) string {
	dir := c.uncovered(usualDir)
	c.Own = append(c.Own, site.Mount{Source: filepath.Dir(file), Target: dir, ReadOnly: true})
	return filepath.Join(dir, filepath.Base(file))
}

// useImage makes a launch run from an image. The image's variables give way to all of splay's and the job's but PATH.
// Its user, entry point and command are not used.
func (c *Config) useImage(l *launch, task wire.Task, spec Spec, from image.Image) error {
	if l.Account == nil {
		return errors.New("only an agent that is root can run an image")
	}
	images := &c.Images
	inside := &container{
		Cache: images.Cache, Layers: from.Layers, Mountable: images.Mountable, Runc: images.Runc,
		Devices: slices.Concat(images.Devices, c.cdiCards(task.Slots)), CDIDirs: images.CDIDirs,
	}
	for _, text := range spec.Mounts {
		mount, err := site.ParseMount(text)
		if err != nil {
			return fmt.Errorf("mount: %w", err)
		}
		inside.Mounts = append(inside.Mounts, mount)
	}
	slices.SortStableFunc(inside.Mounts, func(a, b site.Mount) int { return cmp.Compare(len(a.Target), len(b.Target)) })

	env := map[string]string{"PATH": imagePath}
	for _, pair := range from.Env {
		if name, value, _ := strings.Cut(pair, "="); name != "" {
			env[name] = value
		}
	}
	if first := spec.Env[site.PathVariable]; first != "" {
		env["PATH"] = first + ":" + env["PATH"]
	}
	if _, given := spec.Env["PATH"]; !given {
		delete(l.Env, "PATH")
	}
	maps.Copy(env, l.Env)
	l.Env = env
	if images.CardKind != "" { // the container has no other card's device
		env["CUDA_VISIBLE_DEVICES"] = c.visibleDevices(task.Slots, !c.MinorsAreGuesses)
	}
	if filepath.IsAbs(c.Hook) {
		env["SPLAY_HOOK"] = inside.showBeside(c.Hook, imageHookDir)
	}
	if l.NoticeFile != "" {
		env[noticeVariable] = inside.showBeside(l.NoticeFile, imageNoticeDir)
	}
	if l.Home == noHome {
		l.replaceVariable("HOME", noHome, imageHome)
		l.Home = imageHome
	}
	if l.AtHome {
		dir := filepath.Join("/", from.Dir)
		l.replaceVariable("PWD", l.Dir, dir)
		l.Dir = dir
		l.AtHome = false
	}
	l.SpareHome = ""
	if inside.covers(l.Home) { // and the mount may lack it
		inside.SpareHome = inside.uncovered(imageHome)
	}
	l.Container = inside
	return nil
}

// cdiCards names some accelerators as the CDI does. NVIDIA's tool lists each card by its UUID and by its number.
func (c *Config) cdiCards(slots site.Slots) (names []string) {
	if c.Images.CardKind == "" {
		return nil
	}
	for slot := range slots.All {
		name := strconv.Itoa(slot)
		if c.UUID != nil {
			name = cmp.Or(c.UUID(slot), name)
		}
		names = append(names, c.Images.CardKind+"="+name)
	}
	return names
}
