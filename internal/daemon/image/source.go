package image

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"time"

	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
	"oras.land/oras-go/v2/content"
	"oras.land/oras-go/v2/registry/remote"
	"oras.land/oras-go/v2/registry/remote/auth"

	"splay/internal/base/site"
)

const (
	// plainPrefix marks a registry that is reached without TLS.
	plainPrefix = "http://"
	// silence is how long a registry may send nothing.
	silence = 30 * time.Second
	// mostDocumentBytes bounds an index, a manifest or a configuration. It is what the OCI asks every registry to take.
	mostDocumentBytes = 4 << 20
	// mostLayers is as many as Docker can build, and keeps an overlay's options within a page.
	mostLayers = 127

	dockerIndex = "application/vnd.docker.distribution.manifest.list.v2+json"
)

// Source is where an image comes from.
type Source struct {
	Name site.ImageName
	// Plain says that the registry is reached without TLS.
	Plain bool
	// Login is USER:PASSWORD, or empty to pull as anybody can.
	Login string
}

// SourceOf returns the source of an image, if its registry is among those that the operator lists.
func SourceOf(reference string, registries []string) (Source, error) {
	name, err := site.ParseImage(reference)
	if err != nil {
		return Source{}, err
	}
	plain := slices.Contains(registries, plainPrefix+name.Registry)
	if !plain && !slices.Contains(registries, name.Registry) {
		return Source{}, fmt.Errorf("%w: its agent.yaml does not have %s in images.registries", ErrNotAllowed, name.Registry)
	}
	return Source{Name: name, Plain: plain}, nil
}

// CheckRegistry refuses an item for the list that [SourceOf] takes.
func CheckRegistry(item string) error {
	return site.CheckRegistry(strings.TrimPrefix(item, plainPrefix))
}

// Resolve returns the digest that the image's name now stands for. It asks the registry even if the name has a digest,
// so its success shows that the login may pull the image.
func (s Source) Resolve(ctx context.Context) (digest string, err error) {
	found, err := s.repository().Resolve(ctx, s.Name.Version())
	if err != nil {
		return "", fmt.Errorf("%w: %w", registryFault(err), err)
	}
	if err := site.CheckDigest(found.Digest.String()); err != nil {
		return "", fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return found.Digest.String(), nil
}

func (s Source) repository() *remote.Repository {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DialContext: dialImpatiently}
	client := &auth.Client{Client: &http.Client{Transport: transport}, Cache: auth.NewCache()}
	client.SetUserAgent("splay")
	if user, password, given := strings.Cut(s.Login, ":"); given {
		client.Credential = auth.StaticCredential(s.Name.Registry, auth.Credential{Username: user, Password: password})
	}
	repository := &remote.Repository{Client: registryClient{client}, PlainHTTP: s.Plain, MaxMetadataBytes: mostDocumentBytes}
	repository.Reference.Registry = s.Name.Registry
	repository.Reference.Repository = s.Name.Repository
	return repository
}

// impatient is a connection whose reads fail after a silence.
type impatient struct{ net.Conn }

func dialImpatiently(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: silence}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return impatient{conn}, nil
}

func (c impatient) Read(into []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(silence)) // it fails only where the read will
	return c.Conn.Read(into)
}

// document is an index or a manifest.
type document struct {
	Manifests []ocispec.Descriptor `json:"manifests"`
	Config    ocispec.Descriptor   `json:"config"`
	Layers    []ocispec.Descriptor `json:"layers"`
}

// describe returns the layers and the configuration that a digest stands for on this machine.
func describe(ctx context.Context, from *remote.Repository, digest string) ([]ocispec.Descriptor, ocispec.ImageConfig, error) {
	var config ocispec.Image
	manifest, err := manifestOf(ctx, from, digest)
	if err != nil {
		return nil, config.Config, err
	}
	if err := fetchDocument(ctx, from, manifest.Config, &config); err != nil {
		return nil, config.Config, err
	}
	switch {
	case !runsHere(&config.Platform):
		err = fmt.Errorf("%w: it is for %.32q, and the node is linux/%s", ErrForeign, config.OS+"/"+config.Architecture, runtime.GOARCH)
	case len(manifest.Layers) == 0 || len(manifest.Layers) > mostLayers:
		err = fmt.Errorf("%w: it has %d layers, and may have from 1 to %d", ErrDamaged, len(manifest.Layers), mostLayers)
	}
	return manifest.Layers, config.Config, err
}

// manifestOf follows an index to its first manifest for this machine, as the OCI's image specification asks.
func manifestOf(ctx context.Context, from *remote.Repository, digest string) (document, error) {
	const mostNesting = 4
	found, err := from.Resolve(ctx, digest)
	if err != nil {
		return document{}, fmt.Errorf("%w: %w", registryFault(err), err)
	}
	for range mostNesting {
		var got document
		if err := fetchDocument(ctx, from, found, &got); err != nil {
			return document{}, err
		}
		if found.MediaType != ocispec.MediaTypeImageIndex && found.MediaType != dockerIndex {
			return got, nil
		}
		i := slices.IndexFunc(got.Manifests, func(m ocispec.Descriptor) bool { return m.Platform == nil || runsHere(m.Platform) })
		if i < 0 {
			return document{}, fmt.Errorf("%w: its index has nothing for linux/%s", ErrForeign, runtime.GOARCH)
		}
		found = got.Manifests[i]
	}
	return document{}, fmt.Errorf("%w: its indexes are nested over %d deep", ErrDamaged, mostNesting)
}

func runsHere(platform *ocispec.Platform) bool {
	return platform.OS == "linux" && platform.Architecture == runtime.GOARCH
}

// fetchDocument reads some JSON, and checks it against its digest.
func fetchDocument(ctx context.Context, from *remote.Repository, what ocispec.Descriptor, into any) error {
	if what.Digest.Validate() != nil || what.Size > mostDocumentBytes {
		return fmt.Errorf("%w: it names a document of %d bytes with the digest %.80q", ErrDamaged, what.Size, what.Digest)
	}
	data, err := content.FetchAll(ctx, from, what)
	if err != nil {
		return fmt.Errorf("%w: %w", registryFault(err), err)
	}
	if err := json.Unmarshal(data, into); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrDamaged, what.Digest, err)
	}
	return nil
}
