package site

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// ImageName is the name of an OCI image: REGISTRY/REPOSITORY, with a tag, a digest, both or neither.
type ImageName struct {
	Registry, Repository, Tag, Digest string
}

// The forms of a repository and a tag are those of the OCI's distribution specification.
var (
	registryForm   = wholly(`([a-zA-Z0-9]([a-zA-Z0-9.-]*[a-zA-Z0-9])?|\[[0-9a-fA-F:]+\])(:[0-9]{1,5})?`)
	repositoryForm = wholly(`[a-z0-9]+((\.|_|__|-+)[a-z0-9]+)*(/[a-z0-9]+((\.|_|__|-+)[a-z0-9]+)*)*`)
	tagForm        = wholly(`[a-zA-Z0-9_][a-zA-Z0-9._-]{0,127}`)
	digestForm     = wholly(`sha256:[0-9a-f]{64}`)
)

func wholly(pattern string) *regexp.Regexp { return regexp.MustCompile("^(" + pattern + ")$") }

// ParseImage reads an image's name. There is no default registry.
func ParseImage(text string) (ImageName, error) {
	var name ImageName
	rest, digest, hasDigest := strings.Cut(text, "@")
	registry, rest, hasRegistry := strings.Cut(rest, "/")
	repository, tag, hasTag := strings.Cut(rest, ":")
	// As for Docker, a first part that could be a repository's is not taken for a host.
	isHost := strings.ContainsAny(registry, ".:") || registry == "localhost"
	switch {
	case strings.Contains(text, "://"):
		return name, errors.New("give the name without a scheme, as in HOST/REPOSITORY:TAG")
	case !hasRegistry || !isHost:
		return name, fmt.Errorf("%.200q names no registry; give HOST/REPOSITORY:TAG, with a dot or a port in HOST", text)
	case !repositoryForm.MatchString(repository):
		return name, fmt.Errorf("%.200q is no repository's name, which has small letters, digits and single separators", repository)
	case hasTag && !tagForm.MatchString(tag):
		return name, fmt.Errorf("%.200q is no tag", tag)
	case hasDigest && CheckDigest(digest) != nil:
		return name, CheckDigest(digest)
	}
	return ImageName{Registry: registry, Repository: repository, Tag: tag, Digest: digest}, CheckRegistry(registry)
}

// CheckRegistry refuses what is not HOST or HOST:PORT.
func CheckRegistry(text string) error {
	if !registryForm.MatchString(text) {
		return fmt.Errorf("%.200q is not HOST or HOST:PORT", text)
	}
	return nil
}

// CheckDigest refuses what is not an image's digest.
func CheckDigest(text string) error {
	if !digestForm.MatchString(text) {
		return fmt.Errorf("%.200q is not sha256: and 64 hexadecimal digits", text)
	}
	return nil
}

// Place returns REGISTRY/REPOSITORY.
func (n ImageName) Place() string { return n.Registry + "/" + n.Repository }

// Version returns what the registry is asked for: the digest, or else the tag, or else "latest".
func (n ImageName) Version() string { return cmp.Or(n.Digest, n.Tag, "latest") }

// LoginPrefix and a registry's host name the secret with which a user pulls from it. Its value is USER:PASSWORD.
const LoginPrefix = "registry:"
