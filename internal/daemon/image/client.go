package image

import (
	"io"
	"net/http"
	"strings"

	"github.com/opencontainers/go-digest"
	"oras.land/oras-go/v2/registry/remote"
)

const digestHeader = "Docker-Content-Digest"

// registryClient keeps what is no fault of an image from being taken for damage.
type registryClient struct{ remote.Client }

// unansweredError is that of a request which the registry has not answered, as when its token service sends a gateway's page.
type unansweredError struct{ error }

func (e unansweredError) Unwrap() error { return e.error }

// Do gives the answer to a HEAD of a manifest its digest and its length. The library needs both, and a registry or a proxy may omit either.
func (c registryClient) Do(request *http.Request) (*http.Response, error) {
	answer, err := c.Client.Do(request)
	if err != nil {
		return nil, unansweredError{err}
	}
	describes := request.Method == http.MethodHead && answer.StatusCode == http.StatusOK && strings.Contains(request.URL.Path, "/manifests/")
	if !describes || answer.ContentLength >= 0 && answer.Header.Get(digestHeader) != "" {
		return answer, nil
	}
	answer.Body.Close()
	get := request.Clone(request.Context())
	get.Method = http.MethodGet
	answer, err = c.Do(get)
	if err != nil || answer.StatusCode != http.StatusOK {
		return answer, err
	}
	defer answer.Body.Close()
	manifest, err := io.ReadAll(io.LimitReader(answer.Body, mostDocumentBytes+1))
	if err != nil {
		return nil, unansweredError{err}
	}
	described := *answer
	described.Body = http.NoBody
	described.ContentLength = int64(len(manifest))
	if described.Header.Get(digestHeader) == "" {
		described.Header.Set(digestHeader, digest.FromBytes(manifest).String())
	}
	return &described, nil
}
