// Package imagetest makes OCI images, and serves them from a registry on loopback. It is for tests.
package imagetest

import (
	"bufio"
	"cmp"
	_ "crypto/sha256" // for package digest
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/opencontainers/go-digest"
	"github.com/opencontainers/image-spec/specs-go"
	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
)

// Login opens the repositories whose names begin with "private".
const Login = "ada:open-sesame"

// Registry has the calls of the OCI's distribution specification that a pull needs.
type Registry struct {
	// Host is its HOST:PORT.
	Host string
	t    testing.TB
	dir  string

	mu        sync.Mutex
	named     map[string]ocispec.Descriptor // by the path of a request
	requests  []string
	intercept func(http.ResponseWriter, *http.Request) bool
}

// NewRegistry starts a registry that ends with the test.
func NewRegistry(t testing.TB) *Registry {
	t.Helper()
	r := &Registry{t: t, dir: t.TempDir(), named: map[string]ocispec.Descriptor{}}
	server := httptest.NewServer(r)
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	r.Host = server.Listener.Addr().String()
	return r
}

// Allowed returns the list that lets a node pull from it.
func (r *Registry) Allowed() []string { return []string{"http://" + r.Host} }

// Intercept has a function see each request first. It reports whether it has answered.
func (r *Registry) Intercept(intercept func(http.ResponseWriter, *http.Request) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.intercept = intercept
}

// Requests counts those so far whose path holds some text.
func (r *Registry) Requests(text string) (count int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, path := range r.requests {
		if strings.Contains(path, text) {
			count++
		}
	}
	return count
}

func (r *Registry) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	r.mu.Lock()
	r.requests = append(r.requests, request.URL.Path)
	found, known := r.named[request.URL.Path]
	intercept := r.intercept
	r.mu.Unlock()
	user, password, _ := request.BasicAuth()
	switch {
	case intercept != nil && intercept(w, request):
	case strings.HasPrefix(request.URL.Path, "/v2/private") && user+":"+password != Login:
		w.Header().Set("WWW-Authenticate", `Basic realm="test"`)
		w.WriteHeader(http.StatusUnauthorized)
	case !known:
		w.WriteHeader(http.StatusNotFound)
	default:
		file, err := os.Open(r.File(found))
		if err != nil {
			w.WriteHeader(http.StatusNotFound)
			return
		}
		defer file.Close()
		w.Header().Set("Content-Type", found.MediaType)
		w.Header().Set("Docker-Content-Digest", found.Digest.String())
		http.ServeContent(w, request, "", time.Time{}, file)
	}
}

// File returns where the registry keeps something, so that a test can damage it.
func (r *Registry) File(what ocispec.Descriptor) string {
	return filepath.Join(r.dir, what.Digest.Encoded())
}

// Image is what a test says of one. Its architecture is this machine's if empty.
type Image struct {
	Layers       []ocispec.Descriptor
	Config       ocispec.ImageConfig
	Architecture string
}

// Push serves an image as REPOSITORY:TAG, and returns its manifest.
func (r *Registry) Push(name string, image Image) ocispec.Descriptor {
	repository, _, _ := strings.Cut(name, ":")
	platform := ocispec.Platform{OS: "linux", Architecture: cmp.Or(image.Architecture, runtime.GOARCH)}
	config := r.document(ocispec.MediaTypeImageConfig, ocispec.Image{Platform: platform, Config: image.Config})
	for _, blob := range append([]ocispec.Descriptor{config}, image.Layers...) {
		r.serve(fmt.Sprintf("/v2/%s/blobs/%s", repository, blob.Digest), blob)
	}
	manifest := r.document(ocispec.MediaTypeImageManifest, ocispec.Manifest{
		Versioned: specs.Versioned{SchemaVersion: 2}, MediaType: ocispec.MediaTypeImageManifest, Config: config, Layers: image.Layers,
	})
	manifest.Platform = &platform
	return r.tag(name, manifest)
}

// PushIndex serves an index of some manifests of the same repository.
func (r *Registry) PushIndex(name string, manifests ...ocispec.Descriptor) ocispec.Descriptor {
	return r.tag(name, r.document(ocispec.MediaTypeImageIndex, ocispec.Index{
		Versioned: specs.Versioned{SchemaVersion: 2}, MediaType: ocispec.MediaTypeImageIndex, Manifests: manifests,
	}))
}

func (r *Registry) tag(name string, manifest ocispec.Descriptor) ocispec.Descriptor {
	repository, tag, _ := strings.Cut(name, ":")
	for _, version := range []string{tag, manifest.Digest.String()} {
		r.serve(fmt.Sprintf("/v2/%s/manifests/%s", repository, version), manifest)
	}
	return manifest
}

func (r *Registry) serve(path string, what ocispec.Descriptor) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.named[path] = what
}

func (r *Registry) document(mediaType string, value any) ocispec.Descriptor {
	return r.Store(mediaType, func(w io.Writer) error { return json.NewEncoder(w).Encode(value) })
}

// Store keeps what a function writes. It is served once an image that has it is pushed.
func (r *Registry) Store(mediaType string, write func(io.Writer) error) ocispec.Descriptor {
	file, err := os.CreateTemp(r.dir, "")
	r.must(err)
	defer file.Close()
	digester := digest.Canonical.Digester()
	buffered := bufio.NewWriterSize(io.MultiWriter(file, digester.Hash()), 1<<20)
	r.must(errors.Join(write(buffered), buffered.Flush()))
	size, err := file.Seek(0, io.SeekCurrent)
	r.must(err)
	stored := ocispec.Descriptor{MediaType: mediaType, Digest: digester.Digest(), Size: size}
	r.must(os.Rename(file.Name(), r.File(stored)))
	return stored
}

func (r *Registry) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}
