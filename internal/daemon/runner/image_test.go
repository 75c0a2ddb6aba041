package runner

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sys/unix"

	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/daemon/image"
	"splay/internal/daemon/image/imagetest"
	"splay/internal/power/wire"
)

// imageRig is a node that runs images from a registry, with a stand-in for the controllers' pins and turns.
type imageRig struct {
	*rig
	registry *imagetest.Registry
	base     ocispec.Descriptor // a layer with a shell
	data     string             // the one directory that may be mounted, in which anybody may write
	noTurns  atomic.Bool
	done     atomic.Uint64 // the last job whose image the node has said that it has

	mu     sync.Mutex
	pins   map[site.JobID]string
	faults map[site.JobID]image.Fault
}

// newImageRig pushes the image "base:1". Its first task is an empty one.
func newImageRig(t *testing.T, adjust ...func(*Config)) *imageRig {
	t.Helper()
	runc := imagetest.NeedsRunc(t)
	r := &imageRig{registry: imagetest.NewRegistry(t), pins: map[site.JobID]string{}, faults: map[site.JobID]image.Fault{}}
	r.base = r.registry.Programs("sh", "cat", "id", "sleep", "ls", "grep")
	r.push("base:1")
	r.data = t.TempDir()
	must(t, os.Chmod(r.data, 0o777))
	withImages := func(c *Config) {
		c.Images = Images{
			Cache: image.Cache{Dir: filepath.Join(t.TempDir(), "with,comma:and colon"), Bytes: 64 << 20}, Registries: r.registry.Allowed(),
			Mountable: []string{r.data}, Runc: runc, Ask: r.ask, patience: 200 * time.Millisecond,
		}
	}
	r.rig = newRig(t, shell("true"), append([]func(*Config){withImages}, adjust...)...)
	r.expectEnd(wire.TaskDone, 0)
	return r
}

func (r *imageRig) ask(_ context.Context, job site.JobID, _ uint32, step PullStep) (Spec, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.pins[job] == "" {
		r.pins[job] = step.Digest
	}
	if step.Done {
		r.done.Store(uint64(job))
	}
	if step.Fault != "" {
		r.faults[job] = step.Fault
	}
	return Spec{ImageDigest: r.pins[job], PullTurn: step.WantsTurn && !r.noTurns.Load()}, nil
}

// push serves the base layer with one more for some entries.
func (r *imageRig) push(name string, entries ...imagetest.Entry) ocispec.Descriptor {
	config := ocispec.ImageConfig{Env: []string{"PATH=/bin", "FROM_IMAGE=yes", "HOME=/root", "RANK=9"}, WorkingDir: "/work", User: "root"}
	return r.registry.Push(name, imagetest.Image{Layers: []ocispec.Descriptor{r.base, r.registry.Layer(entries...)}, Config: config})
}

// in returns a job of ada's that runs a script in an image.
func (r *imageRig) in(name, script string, mounts ...string) Spec {
	spec := shell(script)
	spec.User, spec.Image, spec.Mounts = "ada", r.registry.Host+"/"+name, mounts
	return spec
}

// start assigns the next job, which keeps its image's directory unless it has its own.
func (r *imageRig) start(spec Spec, others ...wire.Task) {
	r.spec.Store(&spec)
	r.task.Job++
	r.Run(append([]wire.Task{r.task}, others...))
}

func (r *imageRig) succeeds(spec Spec, output string) {
	r.t.Helper()
	r.start(spec)
	r.expectEnd(wire.TaskDone, 0)
	r.expectOutput(output)
}

func (r *imageRig) cannotStart(spec Spec, cause string) {
	r.t.Helper()
	r.start(spec)
	r.expectEnd(wire.TaskFailed, cannotStart)
	r.expectOutput(cause)
}

func (r *imageRig) awaitOutput(part string) {
	r.t.Helper()
	r.await(part, func() bool { return strings.Contains(r.output(), part) })
}

func TestAnImagesCommandRunsAsTheJobsAccountInItsEnclosure(t *testing.T) {
	r := newImageRig(t)
	spec := r.in("base:1", `echo $(id -u) $(id -un) $FROM_IMAGE $RANK $OWN $PWD $(umask)
		echo >~/file; echo >/tmp/file; echo >/dev/shm/file; echo >/bin/file; ls /usr/share; grep -E 'CapEff|CapBnd|NoNewPrivs' /proc/self/status
		cat /proc/self/cgroup; exit 3`)
	spec.Env = map[string]string{"OWN": "mine", site.UmaskVariable: "027"}
	r.start(spec)
	r.expectEnd(wire.TaskFailed, 3)
	r.expectOutput(fmt.Sprint(auth.PrivateID("ada"), " ada yes 1 mine /work 0027\n"))
	r.expectOutput("/bin/file: Permission denied")
	r.expectOutput("'/usr/share': No such file")
	r.expectOutput("CapEff:\t0000000000000000\nCapBnd:\t0000000000000000\nNoNewPrivs:\t1\n")
	if count := strings.Count(r.output(), "cannot create"); count != 1 {
		t.Errorf("it could not write %d files: %s", count, r.output())
	}
	own := r.enclosureOf(key{r.task.Job, r.task.Attempt})
	if own.Cgroup != "" {
		r.expectOutput("/splay/" + filepath.Base(string(own.Cgroup)) + "\n")
	}
	if strings.Contains(r.output(), "splay-"+own.Mark) {
		t.Errorf("runc has made cgroups, which nothing would remove: %s", r.output())
	}
	if mounts := string(procFile(os.Getpid(), "mounts")); strings.Contains(mounts, r.config.Dir) {
		t.Errorf("a mount is left on the node: %s", mounts)
	}
	r.succeeds(r.in("base:1", "ls ~ /tmp | grep -c file; true"), "0\n") // nothing is kept for the next task

	spec.Command = []string{"absent"}
	r.start(spec)
	r.expectEnd(wire.TaskFailed, notFound)
	r.expectOutput(`there is no program "absent" in the image`)
}

func TestATaskInAnImageOutlivesItsAgentAndSavesBesideItsHelper(t *testing.T) {
	socket := filepath.Join(t.TempDir(), "hook.sock")
	must(t, os.Chmod(filepath.Dir(socket), 0o755))
	r := newImageRig(t, func(c *Config) { c.Hook = socket })
	spec := r.in("base:1", `sleep 600 & trap 'kill -0 $! && test -S $SPLAY_HOOK && echo saved; exit 0' TERM; echo $$; echo $!; wait; wait`)
	spec.Grace = time.Minute
	r.start(spec)
	pids := r.pids(2)
	r.Close()
	listener, err := net.Listen("unix", socket) // as the next agent does
	must(t, err)
	defer listener.Close()
	r.open()
	r.assign()
	r.await("the hook knows its job", func() bool { job, _ := r.JobOf(pids[1]); return job == r.task.Job })
	r.task.Stop = true
	r.assign()
	r.expectEnd(wire.TaskStopped, 0)
	r.expectOutput("saved")
	r.expectGone(pids)
}

func TestATaskInAnImageKeepsItsLimitsAndEndsWithItsSupervisor(t *testing.T) {
	r := newImageRig(t)
	spec := r.in("base:1", "sleep 600")
	spec.StopAfter = 2 * time.Second
	r.start(spec)
	r.expectEnd(wire.TaskOverran, 128+int32(unix.SIGTERM))

	spec = r.in("base:1", "x=0123456789; for i in 1 2 3 4 5 6 7; do x=$x$x$x$x$x$x$x$x$x$x; done; sleep 600")
	spec.Limits.MemoryBytes = 64 << 20
	r.start(spec)
	r.expectEnd(wire.TaskFailed, 128+int32(unix.SIGKILL))
	r.expectOutput("ran out of memory")

	r.start(r.in("base:1", "sleep 600 & echo $$; echo $!; wait"))
	pids := r.pids(2)
	var started start
	must(t, r.dir(key{r.task.Job, r.task.Attempt}).load(startFile, &started))
	must(t, unix.Kill(started.Supervisor, unix.SIGKILL))
	r.expectEnd(wire.TaskLost, 0)
	r.expectGone(pids)
}

func TestAMountGivesOnlyWhatTheAccountAndTheOperatorAllow(t *testing.T) {
	r := newImageRig(t)
	closed, elsewhere := filepath.Join(r.data, "closed"), r.scratch
	must(t, os.MkdirAll(filepath.Join(closed, "open"), 0o777))
	must(t, os.Chmod(closed, 0o700))
	must(t, os.Symlink(elsewhere, filepath.Join(r.data, "link")))
	must(t, os.WriteFile(filepath.Join(r.data, "set"), []byte("samples\n"), 0o644))

	spec := r.in("base:1", "cat /in/set /one; echo >/in/new; echo kept >new", r.data+":/in:ro", r.data+":/out", r.data+"/set:/one:ro")
	spec.Dir, spec.LogFile = "/out", "log"
	r.succeeds(spec, "the output goes to log")
	for name, want := range map[string]string{"log": "samples\nsamples\nsh: 1: cannot create /in/new: Read-only file system\n", "new": "kept\n"} {
		if got, _ := os.ReadFile(filepath.Join(r.data, name)); string(got) != want {
			t.Errorf("%s holds %q; want %q", name, got, want)
		}
	}
	spec.Dir = "/tmp"
	r.cannotStart(spec, "log is in no --mount")

	r.cannotStart(r.in("base:1", "true", elsewhere+":/in"), "is outside images.mounts")
	r.cannotStart(r.in("base:1", "true", r.data+"/link:/in"), "is outside images.mounts")
	r.cannotStart(r.in("base:1", "true", closed+"/open:/in"), "user ada cannot reach it: permission denied")
	r.cannotStart(r.in("base:1", "true", r.data+"/absent:/in"), "no such file")

	// runc would enter the first as root, and make the others as root.
	spec = r.in("base:1", "true", r.data+":/in")
	spec.Dir = "/in/closed/open"
	r.cannotStart(spec, "user ada cannot enter the directory")
	spec.Dir = "/in/made"
	r.cannotStart(spec, "/in/made does not exist")
	r.cannotStart(r.in("base:1", "true", r.data+":/in", r.data+":/in/made"), "/in/made does not exist")
	if reachable(filepath.Join(r.data, "made")) {
		t.Error("root has made a directory in the mount")
	}
}

func TestATaskInAnImageGetsOnlyItsOwnCardsByCDI(t *testing.T) {
	dir := t.TempDir()
	library, cards := filepath.Join(dir, "libcard.so"), ""
	for card := range 4 { // each is /dev/zero
		cards += fmt.Sprintf(`{name: "%d", containerEdits: {deviceNodes: [{path: /dev/card%[1]d, hostPath: /dev/zero}]}},`, card)
	}
	must(t, os.WriteFile(library, []byte("driver\n"), 0o644))
	must(t, os.WriteFile(filepath.Join(dir, "cards.yaml"), fmt.Appendf(nil, `{cdiVersion: 0.6.0, kind: example.com/card, devices: [%s],
		containerEdits: {env: [VENDOR=set], mounts: [{hostPath: %q, containerPath: /lib/libcard.so, options: [ro, bind]}],
		hooks: [{hookName: createContainer, path: /bin/sh, args: [sh, -c, "echo ran >%s/hook"]}]}}`, cards, library, dir), 0o644))
	r := newImageRig(t, func(c *Config) { c.Images.CardKind, c.Images.CDIDirs = "example.com/card", []string{dir} })
	r.succeeds(r.in("base:1", "echo /dev/card* $CUDA_VISIBLE_DEVICES $VENDOR </dev/card2; cat /lib/libcard.so"), "/dev/card2 /dev/card3 0,1 set\ndriver\n")
	if !reachable(filepath.Join(dir, "hook")) {
		t.Error("the vendor's hook has not run")
	}
	r.task.Slots = 0b10000
	r.cannotStart(r.in("base:1", "true"), "example.com/card=4")
}

func TestABadImageFailsItsJobWithTheCause(t *testing.T) {
	r := newImageRig(t)
	r.registry.Push("foreign:1", imagetest.Image{Layers: []ocispec.Descriptor{r.base}, Architecture: "s390x"})
	r.push("large:1", imagetest.File("zeros", strings.Repeat("\x00", 65<<20)))
	r.push("escaping:1", imagetest.File("../outside", "x"))
	r.push("private:1")
	r.push("down:1")
	r.registry.Intercept(func(w http.ResponseWriter, request *http.Request) bool {
		down := strings.HasPrefix(request.URL.Path, "/v2/down/")
		if down {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return down
	})
	unlisted := r.in("base:1", "true")
	unlisted.Image = "127.0.0.1:1/base:1"
	for fault, spec := range map[image.Fault]Spec{
		image.ErrMissing: r.in("base:2", "true"), image.ErrForeign: r.in("foreign:1", "true"), image.ErrTooLarge: r.in("large:1", "true"),
		image.ErrDamaged: r.in("escaping:1", "true"), image.ErrRefused: r.in("private:1", "true"), image.ErrUnreachable: r.in("down:1", "true"),
		image.ErrNotAllowed: unlisted,
	} {
		r.cannotStart(spec, string(fault))
		if told := r.faults[r.task.Job]; told != fault {
			t.Errorf("the controllers were told %q of %s", told, spec.Image)
		}
	}
	r.succeeds(r.in("base:1", "echo sound"), "sound")
}

func TestACachedImageServesOnlyAUserWhoCouldPullIt(t *testing.T) {
	r := newImageRig(t)
	digest := r.push("private:1", imagetest.File("weights", "ours")).Digest.String()
	hers := r.in("private:1", "cat /weights")
	hers.Login = imagetest.Login
	r.succeeds(hers, "ours")
	for _, name := range []string{"private:1", "private@" + digest} {
		for _, login := range []string{"", "bob:guess"} {
			his := r.in(name, "cat /weights")
			his.User, his.Login = "bob", login
			r.cannotStart(his, string(image.ErrRefused))
		}
	}
}

func TestAPinnedJobKeepsItsImageAndNeedsNoRegistry(t *testing.T) {
	r := newImageRig(t)
	spec := r.in("moving:latest", "cat /version")
	first := r.push("moving:latest", imagetest.File("version", "one")).Digest.String()
	r.push("moving:latest", imagetest.File("version", "two"))
	r.pins[r.task.Job+1] = first // by another rank
	r.succeeds(spec, "one")
	r.succeeds(spec, "two")

	asked := r.registry.Requests("")
	r.noTurns.Store(true)
	spec.ImageDigest = first
	r.succeeds(spec, "one")
	if r.registry.Requests("") != asked || r.registry.Requests(r.base.Digest.String()) != 1 {
		t.Errorf("the registry had %d more requests, and sent the shared layer %d times", r.registry.Requests("")-asked, r.registry.Requests(r.base.Digest.String()))
	}
}

func TestAPullWaitsForItsTurnAndEndsWithItsTask(t *testing.T) {
	r := newImageRig(t)
	var pulling, hungUp atomic.Bool
	r.registry.Intercept(func(_ http.ResponseWriter, request *http.Request) bool {
		if r.noTurns.Load() {
			t.Errorf("%s was asked for out of turn", request.URL)
		}
		isLayer := strings.HasSuffix(request.URL.Path, r.base.Digest.String())
		if isLayer {
			pulling.Store(true)
			<-request.Context().Done()
			hungUp.Store(true)
		}
		return isLayer
	})
	r.noTurns.Store(true)
	r.start(r.in("base:1", "true"))
	r.await("it asks for a turn", func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		_, asked := r.pins[r.task.Job]
		return asked
	})
	time.Sleep(100 * time.Millisecond) // in which a node that took no notice would call
	r.noTurns.Store(false)
	r.await("the pull", pulling.Load)
	if !r.Waiting(r.task.Job, r.task.Attempt) {
		t.Error("a task that pulls would be billed")
	}
	r.task.Stop = true
	r.assign()
	r.expectEnd(wire.TaskUnstarted, 0)
	r.await("the puller's end", hungUp.Load)

	r.registry.Intercept(nil)
	r.task.Stop = false
	r.succeeds(r.in("base:1", "echo whole"), "whole")
}

func TestAPullOutlastsABrokenTransfer(t *testing.T) {
	r := newImageRig(t)
	var broken atomic.Bool
	r.registry.Intercept(func(w http.ResponseWriter, request *http.Request) bool {
		if !strings.HasSuffix(request.URL.Path, r.base.Digest.String()) || broken.Swap(true) {
			return false
		}
		whole, _ := os.ReadFile(r.registry.File(r.base))
		w.Header().Set("Content-Length", fmt.Sprint(len(whole)))
		_, _ = w.Write(whole[:len(whole)/2])
		return true
	})
	r.succeeds(r.in("base:1", "echo whole"), "whole")
}

func TestTheCacheKeepsTheImageOfATaskThatAnEarlierAgentStarted(t *testing.T) {
	r := newImageRig(t)
	for _, name := range []string{"one", "two"} { // only one of which fits
		r.push(name+":1", imagetest.File("name", name), imagetest.File("zeros", strings.Repeat("\x00", 40<<20)))
	}
	r.start(r.in("one:1", "echo begun; sleep 600"))
	r.awaitOutput("begun")
	running := r.task
	r.Close()
	r.open()
	r.start(r.in("two:1", "cat /name"), running)
	r.expectEnd(wire.TaskFailed, cannotStart)
	r.expectOutput(string(image.ErrTooLarge))
	must(t, r.Stop(t.Context()))
	r.succeeds(r.in("two:1", "cat /name"), "two")
}

func TestAMarkedTaskIsWithheldUntilItsPullFails(t *testing.T) {
	r := newImageRig(t)
	for name, state := range map[string]wire.TaskState{"base:1": wire.TaskDone, "absent:1": wire.TaskFailed} {
		spec, marked := r.in(name, "true"), r.task
		marked.Job, marked.Pull = r.task.Job+1, wire.Pulling
		r.spec.Store(&spec)
		r.Prefetch([]wire.Task{marked})
		r.await("the pull's end", func() bool { return r.done.Load() == uint64(marked.Job) || !r.Withholds(marked.Job, 1) })
		if withheld := r.Withholds(marked.Job, 1); withheld != (state == wire.TaskDone) {
			t.Fatalf("withheld is %v for %s", withheld, name)
		}
		asked := r.registry.Requests("")
		r.start(spec)
		r.await("the end", func() bool { return len(r.Ended(nil)) > 0 })
		if ended := r.Ended(nil)[0]; ended.State != state || r.registry.Requests("") != asked {
			t.Errorf("%s ended as %+v, after %d more requests", name, ended, r.registry.Requests("")-asked)
		}
	}
}

func TestATaskInAnImageReadsTheNoticeOfItsStop(t *testing.T) {
	homes := filepath.Join(t.TempDir(), "homes")
	must(t, os.Chmod(filepath.Dir(homes), 0o755))
	r := newImageRig(t, func(c *Config) { c.Homes = homes })
	spec := r.in("base:1", `trap 'test -s $SPLAY_NOTICE && echo told; exit 0' TERM; echo begun; sleep 600 & wait`)
	spec.Grace = time.Minute
	r.start(spec)
	r.awaitOutput("begun")
	r.task.Stop = true
	r.assign()
	r.expectEnd(wire.TaskStopped, 0)
	r.expectOutput("told")
}
