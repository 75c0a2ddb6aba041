package image_test

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/klauspost/compress/zstd"
	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sys/unix"

	"splay/internal/daemon/image"
	"splay/internal/daemon/image/imagetest"
)

// TestMain runs the tests as a puller runs, so that no overlay outlasts them.
func TestMain(m *testing.M) {
	const inside = "IMAGE_TEST_HAS_OWN_MOUNTS"
	if os.Geteuid() != 0 || os.Getenv(inside) != "" {
		unix.Umask(0)
		os.Exit(m.Run())
	}
	again := exec.Command("/proc/self/exe", os.Args[1:]...)
	again.Env, again.Stdout, again.Stderr = append(os.Environ(), inside+"=1"), os.Stdout, os.Stderr
	again.SysProcAttr = &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
	if err := again.Run(); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

type node struct {
	*testing.T
	*imagetest.Registry
	cache image.Cache
}

// newNode keeps its cache in memory, since a pull flushes the whole of its disk.
func newNode(t *testing.T) node {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	n := node{t, imagetest.NewRegistry(t), image.Cache{Dir: t.TempDir(), Bytes: 1 << 20}}
	n.must(unix.Mount("tmpfs", n.cache.Dir, "tmpfs", 0, "size=64m"))
	t.Cleanup(func() { n.must(unix.Unmount(n.cache.Dir, unix.MNT_DETACH)) })
	return n
}

func (n node) must(err error) {
	n.Helper()
	if err != nil {
		n.Fatal(err)
	}
}

func (n node) source(name string) image.Source {
	source, err := image.SourceOf(n.Host+"/"+name, n.Allowed())
	n.must(err)
	return source
}

func (n node) push(name string, layers ...ocispec.Descriptor) ocispec.Descriptor {
	return n.Push(name, imagetest.Image{Layers: layers})
}

func (n node) pull(name string) (image.Image, error) {
	source := n.source(name)
	digest, err := source.Resolve(n.Context())
	if err == nil {
		err = n.cache.Pull(n.Context(), source, digest)
	}
	pulled, whole := n.cache.Find(source.Name, digest)
	if whole != (err == nil) {
		n.Fatalf("whole is %v after a pull of %s with the error %v", whole, name, err)
	}
	return pulled, err
}

// files returns what a job would see: the content of each file, and the mode of all else but directories.
func (n node) files(pulled image.Image) map[string]string {
	staging, err := os.MkdirTemp(n.cache.Dir, "")
	n.must(err)
	defer os.RemoveAll(staging)
	root, err := n.cache.Mount(pulled.Layers, staging)
	n.must(err)
	defer func() { n.must(unix.Unmount(root, 0)) }()
	found := map[string]string{}
	n.must(filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		switch name := strings.TrimPrefix(path, root+"/"); {
		case err != nil || info.IsDir():
		case info.Mode() == 0o755:
			content, _ := os.ReadFile(path)
			found[name] = string(content)
		default:
			found[name] = info.Mode().String()
		}
		return err
	}))
	return found
}

func (n node) expectFiles(name string, want map[string]string) {
	n.Helper()
	pulled, err := n.pull(name)
	n.must(err)
	if got := n.files(pulled); !maps.Equal(got, want) {
		n.Errorf("%s has %q; want %q", name, got, want)
	}
}

func (n node) expectFault(name string, want image.Fault) {
	n.Helper()
	if _, err := n.pull(name); !errors.Is(err, want) || image.FaultOf(err) != want {
		n.Errorf("%s: %v; want %q", name, err, want)
	}
}

var file, symlink, hardLink = imagetest.File, imagetest.Symlink, imagetest.HardLink

func TestLayersApplyAsTheSpecificationSays(t *testing.T) {
	n := newNode(t)
	setID, device := file("su", "x"), imagetest.Entry{Header: tar.Header{Typeflag: tar.TypeBlock, Name: "disk", Mode: 0o666, Devmajor: 8}}
	setID.Mode = 0o4755
	opaque := imagetest.Entry{Header: tar.Header{Typeflag: tar.TypeDir, Name: "usr", Mode: 0o755, PAXRecords: map[string]string{"SCHILY.xattr.trusted.overlay.opaque": "y"}}}
	lowest := n.Layer(file("gone", "1"), file("dir/old", "1"), file("usr/lib/a", "1"), symlink("lib", "/usr/lib"), file("swap/in", "1"), setID, device)
	middle := n.Store(ocispec.MediaTypeImageLayerZstd, func(w io.Writer) error {
		packer, _ := zstd.NewWriter(w)
		return errors.Join(imagetest.Archive(packer, file(".wh.gone", ""), file("dir/new", "2"), file("dir/.wh..wh..opq", ""), opaque), packer.Close())
	})
	top := n.Store("application/vnd.docker.image.rootfs.diff.tar", func(w io.Writer) error {
		return imagetest.Archive(w, file("lib/b", "3"), hardLink("again", "usr/lib/a"), file("swap", "3"))
	})
	n.push("a:1", lowest, middle, top)
	n.expectFiles("a:1", map[string]string{"dir/new": "2", "usr/lib/a": "1", "usr/lib/b": "3", "lib": "Lrwxrwxrwx", "again": "1", "swap": "3", "su": "x"})
}

func TestAnImageMayHaveAsManyLayersAsDockerBuilds(t *testing.T) {
	n := newNode(t)
	var layers []ocispec.Descriptor
	for i := range 128 {
		layers = append(layers, n.Layer(file("top", fmt.Sprint(i))))
	}
	n.push("deep:1", layers[:127]...)
	n.expectFiles("deep:1", map[string]string{"top": "126"})
	n.push("deep:2", layers...)
	n.expectFault("deep:2", image.ErrDamaged)
}

// A random archive of names and links that point outside may be refused, but may change nothing there.
func TestNoEntryOfALayerReachesOutsideItsRoot(t *testing.T) {
	n := newNode(t)
	outside := filepath.Join(n.cache.Dir, "outside") // on the same file system, as a hard link needs
	n.must(os.Mkdir(outside, 0o700))
	n.must(os.WriteFile(filepath.Join(outside, "kept"), []byte("the node's"), 0o600))
	look := func() string {
		names, _ := filepath.Glob(outside + "/*")
		var dir, kept unix.Stat_t
		err := errors.Join(unix.Stat(outside, &dir), unix.Stat(outside+"/kept", &kept))
		return fmt.Sprint(names, err, dir.Mode, dir.Ctim, kept.Mode, kept.Ctim, kept.Nlink, kept.Size)
	}
	before, taken := look(), 0
	up := strings.Repeat("../", 12) + outside
	targets := []string{outside, outside + "/kept", up, up + "/kept", "../../../outside", "../../../outside/kept", "a", "a/kept", "b", "..", "/"}
	names := []string{"a", "a", "b", "a/b", "a/kept", "b/new", "a/.wh.kept", "a/.wh..wh..opq", "a/.wh...", ".wh...", up + "/new", outside + "/new"}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var layers []ocispec.Descriptor
		for range 1 + random.IntN(2) {
			var entries []imagetest.Entry
			for range 1 + random.IntN(3) {
				name, target := names[random.IntN(len(names))], targets[random.IntN(len(targets))]
				dir := imagetest.Entry{Header: tar.Header{Typeflag: tar.TypeDir, Name: name, Mode: 0o777}}
				kinds := []imagetest.Entry{file(name, "mine"), file(name, ""), symlink(name, target), symlink("a", target), hardLink(name, target), dir}
				entries = append(entries, kinds[random.IntN(len(kinds))])
			}
			layers = append(layers, n.Layer(entries...))
		}
		n.push("odd:1", layers...)
		pulled, err := n.pull("odd:1")
		if err == nil && !slices.Contains(slices.Collect(maps.Values(n.files(pulled))), "-rw-------") {
			taken++
		} else if image.FaultOf(err) != image.ErrDamaged {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if after := look(); after != before {
			t.Fatalf("seed %d: %s has become %s", seed, before, after)
		}
	}
	if taken < 50 {
		t.Errorf("only %d archives were unpacked", taken)
	}
}

func TestDamageIsFoundAndLeavesNothingThatIsUsed(t *testing.T) {
	n := newNode(t)
	plain := func(content string) ocispec.Descriptor {
		return n.Store(ocispec.MediaTypeImageLayer, func(w io.Writer) error { return imagetest.Archive(w, file("f", content)) })
	}
	layer := plain("right")
	manifest := n.push("a:1", layer)
	for what, swap := range map[*ocispec.Descriptor][2]string{&layer: {"right", "wrong"}, &manifest: {"schemaVersion\":2", "schemaVersion\":3"}} {
		sound, err := os.ReadFile(n.File(*what))
		n.must(err)
		n.must(os.WriteFile(n.File(*what), []byte(strings.Replace(string(sound), swap[0], swap[1], 1)), 0o600))
		n.expectFault("a:1", image.ErrDamaged)
		n.must(os.WriteFile(n.File(*what), sound, 0o600))
	}
	n.expectFiles("a:1", map[string]string{"f": "right"})

	text := func(w io.Writer) error { _, err := io.WriteString(w, strings.Repeat("no archive", 100)); return err }
	for _, mediaType := range []string{ocispec.MediaTypeImageLayer, ocispec.MediaTypeImageLayerGzip, ocispec.MediaTypeImageLayerZstd, "application/x-weights"} {
		n.push("b:1", n.Store(mediaType, text))
		n.expectFault("b:1", image.ErrDamaged)
	}
	n.push("c:1")
	n.expectFault("c:1", image.ErrDamaged)
}

func TestAnIndexGivesThisMachinesImage(t *testing.T) {
	n := newNode(t)
	other := n.Push("a:other", imagetest.Image{Layers: []ocispec.Descriptor{n.Layer(file("f", "other"))}, Architecture: "s390x"})
	n.PushIndex("a:1", other, n.push("a:own", n.Layer(file("f", "own"))))
	n.expectFiles("a:1", map[string]string{"f": "own"})
	n.PushIndex("a:2", other)
	n.expectFault("a:2", image.ErrForeign)
	n.expectFault("a:other", image.ErrForeign)
}

func TestAManifestCannotBorrowACachedLayerOfAnotherRepository(t *testing.T) {
	n := newNode(t)
	layer := n.Layer(file("weights", "ours"))
	n.push("ours:1", layer)
	n.expectFiles("ours:1", map[string]string{"weights": "ours"})
	n.push("theirs:1", layer)
	n.Intercept(func(w http.ResponseWriter, request *http.Request) bool { // they know only its digest
		lacks := request.URL.Path == "/v2/theirs/blobs/"+layer.Digest.String()
		if lacks {
			w.WriteHeader(http.StatusNotFound)
		}
		return lacks
	})
	n.expectFault("theirs:1", image.ErrMissing)
}

func TestALoginIsExchangedForAToken(t *testing.T) {
	n := newNode(t)
	issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if user, password, _ := request.BasicAuth(); user != "ada" || password != "with:colon" {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		fmt.Fprintf(w, `{"token": %q}`, request.FormValue("scope"))
	}))
	defer issuer.Close()
	n.Intercept(func(w http.ResponseWriter, request *http.Request) bool {
		stranger := request.Header.Get("Authorization") != "Bearer repository:a:pull"
		if stranger {
			w.Header().Set("WWW-Authenticate", fmt.Sprintf(`Bearer realm=%q,service="test"`, issuer.URL))
			w.WriteHeader(http.StatusUnauthorized)
		}
		return stranger
	})
	want := n.push("a:1", n.Layer(file("f", "1"))).Digest.String()
	n.expectFault("a:1", image.ErrRefused)
	source := n.source("a:1")
	source.Login = "ada:with:colon"
	n.must(n.cache.Pull(t.Context(), source, want))
}

func TestARegistryIsReachedWithoutTLSOnlyIfTheOperatorSaysSo(t *testing.T) {
	n := newNode(t)
	n.push("a:1", n.Layer(file("f", "1")))
	source, err := image.SourceOf(n.Host+"/a:1", []string{n.Host})
	n.must(err)
	if _, err := source.Resolve(t.Context()); err == nil || n.Requests("") > 0 {
		t.Errorf("the registry had %d plain requests, and the error is %v", n.Requests(""), err)
	}
}

func TestARegistryThatFailsTLSIsNotSaidToBeSilent(t *testing.T) {
	for name, start := range map[string]func(http.Handler) *httptest.Server{"unknown authority": httptest.NewTLSServer, "no TLS": httptest.NewServer} {
		server := start(http.NotFoundHandler())
		t.Cleanup(server.Close)
		host := server.Listener.Addr().String()
		source, err := image.SourceOf(host+"/a:1", []string{host})
		if err == nil {
			_, err = source.Resolve(t.Context())
		}
		if image.FaultOf(err) != image.ErrUntrusted {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAHardLinkToAFIFOIsDroppedWithIt(t *testing.T) {
	n := newNode(t)
	fifo := imagetest.Entry{Header: tar.Header{Typeflag: tar.TypeFifo, Name: "./pipe", Mode: 0o666}}
	n.push("a:1", n.Layer(fifo, hardLink("again", "pipe"), file("pipe", "1"), hardLink("kept", "pipe")))
	n.expectFiles("a:1", map[string]string{"pipe": "1", "kept": "1"})
}

func TestAnImageThatUnpacksToTooMuchIsRefused(t *testing.T) {
	n := newNode(t)
	var empties, deep []imagetest.Entry
	for i := range 300 {
		empties = append(empties, file(fmt.Sprint(i), ""))
		deep = append(deep, file(fmt.Sprint(i, "/a/b/c/d/e/f/g/h/i"), ""))
	}
	for _, entries := range [][]imagetest.Entry{{file("zeros", strings.Repeat("\x00", 2<<20))}, empties, deep[:50]} {
		n.push("a:1", n.Layer(entries...))
		n.expectFault("a:1", image.ErrTooLarge)
	}
	n.push("a:1", n.Layer(file("zeros", strings.Repeat("\x00", 600<<10))), n.Layer(hardLink("copy", "zeros")))
	n.expectFault("a:1", image.ErrTooLarge)
	n.cache.Bytes = 1 << 30 // and so the disk is the limit
	n.push("a:1", n.Layer(file("zeros", strings.Repeat("\x00", 62<<20))))
	n.expectFault("a:1", image.ErrTooLarge)
}

// Through any run of pulls, holds and releases, the cache stays within its size, and every image that is held stays whole.
func TestTheCacheStaysWithinItsSizeAndKeepsWhatIsHeld(t *testing.T) {
	n := newNode(t)
	const kinds, fileBytes = 8, 150 << 10
	var digests [kinds]string
	for i := range kinds { // half of them share a large lower layer
		base, own := file("base", strings.Repeat("b", fileBytes*(i%2))), file("own", strings.Repeat(fmt.Sprint(i), fileBytes))
		digests[i] = n.push(fmt.Sprint("a:", i), n.Layer(base), n.Layer(own)).Digest.String()
	}
	random, held, name := rand.New(rand.NewPCG(1, 0)), map[int]*os.File{}, n.source("a").Name
	for step := range 300 {
		i := random.IntN(kinds)
		if hold := held[i]; hold != nil {
			hold.Close()
			delete(held, i)
			continue
		}
		hold, err := n.cache.Hold(name, digests[i])
		n.must(err)
		switch _, err := n.pull(fmt.Sprint("a:", i)); {
		case err == nil:
			held[i] = hold
		case errors.Is(err, image.ErrTooLarge) && len(held) >= 5: // which is how many fit
			hold.Close()
		default:
			t.Fatalf("step %d: with %d images held: %v", step, len(held), err)
		}
		for i := range held {
			if pulled, whole := n.cache.Find(name, digests[i]); !whole || len(n.files(pulled)["own"]) != fileBytes {
				t.Fatalf("step %d: image %d is held, and has gone", step, i)
			}
		}
		var disk unix.Statfs_t
		n.must(unix.Statfs(n.cache.Dir, &disk))
		if used := int64(disk.Blocks-disk.Bfree) * disk.Bsize; used > n.cache.Bytes+(64<<10) { // and its records
			t.Fatalf("step %d: the cache takes %d bytes", step, used)
		}
	}
	for _, hold := range held {
		hold.Close()
	}
}

func TestTheImageThatWasUsedLongestAgoGoesFirst(t *testing.T) {
	n := newNode(t)
	layers := map[string]ocispec.Descriptor{}
	for _, name := range []string{"a", "b", "a", "c", "a"} { // two fit
		layers[name] = n.Layer(file("f", strings.Repeat(name, 400<<10)))
		n.push(name+":1", layers[name])
		_, err := n.pull(name + ":1")
		n.must(err)
	}
	if sent := n.Requests(layers["a"].Digest.String()); sent != 1 {
		t.Errorf("the image in daily use was sent %d times", sent)
	}
}

func TestOldImagesMakeWayWhenTheDiskIsFullBeforeTheCache(t *testing.T) {
	n := newNode(t)
	n.cache.Bytes = 1 << 30
	n.must(unix.Mount("", n.cache.Dir, "", unix.MS_REMOUNT, "nr_inodes=1000"))
	small := func(name string, files int) ocispec.Descriptor {
		var entries []imagetest.Entry
		for i := range files {
			entries = append(entries, imagetest.File(fmt.Sprint(name, i), "x"))
		}
		return n.Layer(entries...)
	}
	for _, name := range []string{"one", "two", "three", "four"} {
		n.push(name+":1", small(name, 400))
		_, err := n.pull(name + ":1")
		n.must(err)
		if fetched := n.Requests("/" + name + "/blobs/"); fetched != 2 { // its configuration and its layer
			t.Errorf("%s took %d fetches", name, fetched)
		}
	}

	// The disk fills after the pull has measured it.
	layer := small("five", 100)
	n.push("five:1", layer)
	var filling sync.Once
	n.Intercept(func(_ http.ResponseWriter, request *http.Request) bool {
		if strings.HasSuffix(request.URL.Path, layer.Digest.String()) {
			filling.Do(func() {
				for i := 0; os.WriteFile(filepath.Join(n.cache.Dir, fmt.Sprint("other", i)), nil, 0o600) == nil; i++ {
					continue
				}
			})
		}
		return false
	})
	_, err := n.pull("five:1")
	n.must(err)

	n.push("six:1", small("six", 1000))
	if _, err := n.pull("six:1"); image.FaultOf(err) != image.ErrTooLarge {
		t.Errorf("an image with more files than the disk takes gave %v", err)
	}
}

func TestAFaultOfAGatewayIsNotTakenForTheImages(t *testing.T) {
	n := newNode(t)
	layer := n.Layer(imagetest.File("name", strings.Repeat("sound", 1000)))
	tokens := func(status int, body string) http.HandlerFunc {
		return func(w http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/token" {
				w.Header().Set("WWW-Authenticate", fmt.Sprintf(`Bearer realm="http://%s/token"`, n.Host))
				w.WriteHeader(http.StatusUnauthorized)
				return
			}
			w.WriteHeader(status)
			fmt.Fprint(w, body)
		}
	}
	// bare serves some part of a blob, with neither a length nor a digest.
	bare := func(w http.ResponseWriter, blob ocispec.Descriptor, bytes int64) {
		data, _ := os.ReadFile(n.File(blob))
		w.Header().Set("Content-Type", blob.MediaType)
		_ = http.NewResponseController(w).Flush()
		_, _ = w.Write(data[:bytes])
	}
	var manifest ocispec.Descriptor
	for name, c := range map[string]struct {
		at    string
		serve http.HandlerFunc
		want  error
	}{
		"page":    {"/", tokens(http.StatusOK, "<html>"), image.ErrUnreachable},
		"astray":  {"/", tokens(http.StatusNotFound, "no backend"), image.ErrUnreachable},
		"denied":  {"/", tokens(http.StatusBadRequest, `{"errors": [{"code": "DENIED"}]}`), image.ErrRefused},
		"cut":     {layer.Digest.String(), func(w http.ResponseWriter, _ *http.Request) { bare(w, layer, layer.Size/2) }, image.ErrUnreachable},
		"unsized": {"/manifests/", func(w http.ResponseWriter, _ *http.Request) { bare(w, manifest, manifest.Size) }, nil},
	} {
		manifest = n.push(name+":1", layer)
		n.Intercept(func(w http.ResponseWriter, request *http.Request) bool {
			meant := strings.Contains(request.URL.Path, c.at)
			if meant {
				c.serve(w, request)
			}
			return meant
		})
		if _, err := n.pull(name + ":1"); (err == nil) != (c.want == nil) || err != nil && !errors.Is(image.FaultOf(err), c.want) {
			t.Errorf("%s gave %v; want %v", name, err, c.want)
		}
	}
}
