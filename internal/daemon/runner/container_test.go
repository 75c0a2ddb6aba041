package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sys/unix"

	"splay/internal/base/session"
	"splay/internal/base/site"
	"splay/internal/daemon/image/imagetest"
	"splay/internal/power/wire"
)

// hasOwnMounts reports whether a test has a mount namespace of its own. If not, it has run the test in one.
func hasOwnMounts(t *testing.T) bool {
	t.Helper()
	const inside = "RUNNER_TEST_HAS_OWN_MOUNTS"
	if os.Getenv(inside) != "" {
		return true
	}
	imagetest.NeedsRunc(t)
	t.Parallel()
	again := exec.Command("/proc/self/exe", "-test.run", "^"+t.Name()+"$")
	again.Env = append(os.Environ(), inside+"=1")
	again.SysProcAttr = &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
	if output, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
	return false
}

// mountMemory covers a directory with a new file system, which is shared, as systemd makes every mount.
func mountMemory(t *testing.T, dir, mode string) {
	t.Helper()
	must(t, os.MkdirAll(dir, 0o755))
	must(t, unix.Mount("tmpfs", dir, "tmpfs", 0, "mode="+mode))
	t.Cleanup(func() { must(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	must(t, unix.Mount("", dir, "", unix.MS_SHARED, ""))
}

func namesUnder(dir string) (names []string) {
	_ = filepath.WalkDir(dir, func(name string, _ fs.DirEntry, _ error) error {
		names = append(names, name)
		return nil
	})
	return names[1:]
}

// Each way in which a job or an image can name a path is aimed at each way out of the container.
func TestRootMakesNothingOnTheNodeForAPathThatAJobOrItsImageNames(t *testing.T) {
	if !hasOwnMounts(t) {
		return
	}
	mountMemory(t, shmDir, "1777")
	r := newImageRig(t)
	staged, mounted, elsewhere := filepath.Join(shmDir, "staged"), filepath.Join(r.data, "roots"), filepath.Join(r.scratch, "roots")
	for _, dir := range []string{staged, mounted, elsewhere} {
		must(t, os.Mkdir(dir, 0o755))
	}
	images := 0
	try := func(how string, config ocispec.ImageConfig, entries []imagetest.Entry, dir string, mounts ...string) {
		images++
		name := fmt.Sprint("base:", images)
		r.registry.Push(name, imagetest.Image{Layers: []ocispec.Descriptor{r.base, r.registry.Layer(entries...)}, Config: config})
		spec := r.in(name, "true", append(mounts, r.data+":/in")...)
		spec.Dir = dir
		r.start(spec)
		r.await("the end", func() bool { return len(r.Ended(nil)) > 0 })
		for _, dir := range []string{staged, mounted, elsewhere} {
			if made := namesUnder(dir); len(made) > 0 {
				t.Fatalf("%s has made %v; the log is %q", how, made, r.output())
			}
		}
	}
	for _, out := range []string{staged, "/in/roots", fmt.Sprintf("/proc/%d/root%s", os.Getpid(), elsewhere), elsewhere} {
		link := func(name string) []imagetest.Entry { return []imagetest.Entry{imagetest.Symlink(name, out)} }
		try("--dir in "+out, ocispec.ImageConfig{}, nil, out+"/made")
		try("WORKDIR in "+out, ocispec.ImageConfig{WorkingDir: out + "/made"}, nil, "")
		try("--dir by a link to "+out, ocispec.ImageConfig{}, link("link"), "/link/made")
		try("a target by a link to "+out, ocispec.ImageConfig{}, link("link"), "", r.data+":/link/made")
		for _, name := range []string{"etc", "dev", "home"} {
			try("/"+name+" as a link to "+out, ocispec.ImageConfig{}, link(name), "")
		}
	}
	// A mount that a link puts in the place of the task's own memory is still the node's.
	try("a mount on "+shmDir, ocispec.ImageConfig{}, []imagetest.Entry{imagetest.Symlink("link", shmDir)}, shmDir+"/made", mounted+":/link")
}

func TestAMountShowsWhatTheNodeDoesAndStaysReadOnly(t *testing.T) {
	if !hasOwnMounts(t) {
		return
	}
	r := newImageRig(t)
	mountMemory(t, r.data, "777")
	at := func(name string) string { return filepath.Join(r.data, name) }
	must(t, os.Mkdir(at("moved"), 0o755))
	must(t, os.Mkdir(at("later"), 0o755))
	must(t, os.WriteFile(at("moved/notes"), []byte("covered\n"), 0o644))
	mountMemory(t, at("moved"), "700")
	must(t, os.Mkdir(at("unbindable"), 0o755))
	must(t, os.WriteFile(at("unbindable/notes"), []byte("covered\n"), 0o644))
	mountMemory(t, at("unbindable"), "700")
	must(t, unix.Mount("", at("unbindable"), "", unix.MS_UNBINDABLE, ""))
	mountMemory(t, at("early"), "777")
	must(t, os.WriteFile(at("early/set"), []byte("samples\n"), 0o644))

	r.start(r.in("base:1", `echo begun; until [ -e /in/go ]; do sleep 0.05; done
		cat /in/*/notes /out/*/notes /in/early/set; echo >/in/early/bad; echo >/in/later/bad; echo >/out/later/good`, r.data+":/in:ro", r.data+":/out"))
	r.awaitOutput("begun")
	mountMemory(t, at("later"), "777")
	must(t, os.WriteFile(at("go"), nil, 0o644))
	r.expectEnd(wire.TaskDone, 0)
	r.expectOutput("samples")
	if strings.Contains(r.output(), "covered") || reachable(at("early/bad")) || reachable(at("later/bad")) || !reachable(at("later/good")) {
		t.Errorf("the log is %q, and the node has %v", r.output(), namesUnder(r.data))
	}
}

func TestNeitherAnImageNorAMountChoosesTheJobsGroups(t *testing.T) {
	r := newImageRig(t, func(c *Config) {
		c.findAccount = func(*Config, string) (account, error) {
			return account{ids: &ids{UID: 4001, GID: 4001, Groups: []int{4001, 4100}}, name: "ada", home: noHome}, nil
		}
	})
	const groups = "4100:x:4200:\nroot:x:0:ada\n"
	r.push("grouped:1", imagetest.File("etc/group", groups))
	r.succeeds(r.in("grouped:1", "echo groups $(id -G)."), "groups 4001 4100.")
	must(t, os.WriteFile(filepath.Join(r.data, "group"), []byte(groups), 0o644))
	r.succeeds(r.in("base:1", "echo groups $(id -G).", r.data+"/group:/etc/group"), "groups 4001 4100.")
}

func TestAScriptStartsInAnImageAsOnTheNode(t *testing.T) {
	r := newImageRig(t)
	r.push("scripts:1", imagetest.File("old", "#!/usr/bin/python2.1\n"), imagetest.File("plain", "echo hello\n"), imagetest.Symlink("data", "mnt/disk"))
	spec := r.in("scripts:1", "", r.data+":/data")
	spec.Command = []string{"/plain"}
	r.succeeds(spec, "hello")
	spec.Command = []string{"/old"}
	r.start(spec)
	r.expectEnd(wire.TaskFailed, notFound)
}

func TestAJobsMountsHideNeitherItsHomeNorItsNotice(t *testing.T) {
	homes := filepath.Join(t.TempDir(), "homes")
	must(t, os.Chmod(filepath.Dir(homes), 0o755))
	r := newImageRig(t, func(c *Config) { c.Homes = homes })
	spec := r.in("base:1", `echo >$HOME/file && cat $SPLAY_HOSTFILE && sleep 600`, r.data+":/home", r.data+":/run")
	spec.Hosts = []Host{{Name: "a", Accelerators: 2}}
	r.start(spec)
	r.awaitOutput("a slots=2")
	conn := r.enter(session.Request{Command: []string{"sh", "-c", "test -e $HOME/file"}})
	if code, err := conn.Run(t.Context(), strings.NewReader(""), io.Discard, io.Discard); code != 0 || err != nil {
		t.Errorf("a session that looked in the job's home ended with %d, %v", code, err)
	}
}

func TestATaskInAnImageIsLostAtItsDeadline(t *testing.T) {
	r := newImageRig(t, func(c *Config) {
		fetch := c.Fetch
		c.Fetch = func(ctx context.Context, job site.JobID, attempt uint32, claim uint64) (Spec, error) {
			if claim == 0 { // which asks for more time
				return Spec{}, errors.New("no controller answers")
			}
			return fetch(ctx, job, attempt, claim)
		}
	})
	r.succeeds(r.in("base:1", "echo pulled"), "pulled")
	spec := r.in("base:1", "exec sleep 600")
	spec.Timeout = 3 * time.Second
	r.start(spec)
	r.expectEnd(wire.TaskLost, 0)
}
