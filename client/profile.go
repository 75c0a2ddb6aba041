package client

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"splay/internal/base/auth"
	"splay/internal/base/bounded"
	"splay/internal/base/yamlfile"
)

// Profile is a client's configuration file.
type Profile struct {
	Controllers []string `yaml:"controllers"`
	// CAFile and TokenFile are relative to the profile's own directory.
	CAFile    string `yaml:"ca_file"`
	TokenFile string `yaml:"token_file,omitempty"`
	Token     string `yaml:"token,omitempty"`
}

// ProfileFile is the usual name of a Profile.
const ProfileFile = "client.yaml"

// ReadProfile reads a Profile.
func ReadProfile(path string) (Profile, error) {
	var p Profile
	data, err := bounded.ReadFile(path, bounded.Small)
	if err != nil {
		return p, err
	}
	if err := yamlfile.Decode(data, &p); err != nil {
		return p, fmt.Errorf("%s: %w", path, err)
	}
	for _, file := range []*string{&p.CAFile, &p.TokenFile} {
		if *file != "" && !filepath.IsAbs(*file) {
			*file = filepath.Join(filepath.Dir(path), *file)
		}
	}
	return p, nil
}

// Write writes the profile so that only its owner can read it.
func (p Profile) Write(path string) error {
	data, err := yaml.Dump(p)
	if err != nil {
		return err
	}
	return auth.WriteSecret(path, data)
}

// Over returns p with each setting that it lacks taken from base.
func (p Profile) Over(base Profile) Profile {
	if len(p.Controllers) == 0 {
		p.Controllers = base.Controllers
	}
	p.CAFile = cmp.Or(p.CAFile, base.CAFile)
	if p.Token == "" && p.TokenFile == "" {
		p.Token, p.TokenFile = base.Token, base.TokenFile
	}
	return p
}

// SignInFiles returns where `splay login` keeps the user's token for the profile's cluster, unless the profile names a file.
//
// It keeps a copy in each. The first is named for the whole CA file, and so outlasts a change of the controllers. Each other
// is named for one certificate and the controllers, and so outlasts a step of a key's rotation. No cluster is shown another's
// token, even if its CA file also holds the other's certificate, which is public.
func (p Profile) SignInFiles() ([]string, error) {
	ca, err := bounded.ReadFile(p.CAFile, bounded.Small)
	if err != nil {
		return nil, fmt.Errorf("ca_file: %w", err)
	}
	dir, err := os.UserConfigDir()
	if err != nil {
		return nil, err
	}
	namedFor := func(subject []byte) string {
		return filepath.Join(dir, "splay", fmt.Sprintf("%.8x.token", sha256.Sum256(subject)))
	}
	paths := []string{namedFor(ca)}
	controllers := strings.Join(slices.Sorted(slices.Values(p.Controllers)), ",")
	rest := bytes.TrimPrefix(ca, []byte("\ufeff"))
	for block, rest := pem.Decode(rest); block != nil; block, rest = pem.Decode(rest) {
		paths = append(paths, namedFor(slices.Concat(block.Bytes, []byte(controllers))))
	}
	return paths, nil
}

// SignInFile returns that one of [Profile.SignInFiles] which was written last, or the first if there is none yet.
func (p Profile) SignInFile() (string, error) {
	paths, err := p.SignInFiles()
	if err != nil {
		return "", err
	}
	written := func(path string) time.Time {
		info, err := os.Stat(path)
		if err != nil {
			return time.Time{}
		}
		return info.ModTime()
	}
	return slices.MaxFunc(paths, func(a, b string) int { return written(a).Compare(written(b)) }), nil
}

// ErrNoToken says that a profile names no token, and that the user has not signed in to its cluster.
var ErrNoToken = errors.New("no token is configured: run `splay login`, set SPLAY_TOKEN, or give --token-file")

// Config reads the files that the profile names. A client that is made from it takes up later changes of those files.
func (p Profile) Config() (Config, error) {
	config := Config{Controllers: p.Controllers, Token: p.Token}
	var err error
	if config.CA, err = bounded.ReadText(p.CAFile); err != nil {
		return config, fmt.Errorf("ca_file: %w", err)
	}
	tokenFile := p.TokenFile
	if p.Token == "" && tokenFile == "" {
		tokenFile, err = p.SignInFile()
		if _, missing := os.Stat(tokenFile); err != nil || missing != nil {
			return config, ErrNoToken
		}
	}
	if p.Token == "" {
		token, err := bounded.ReadText(tokenFile)
		if err != nil {
			return config, fmt.Errorf("token_file: %w", err)
		}
		config.Token = string(token)
	}
	config.Token = strings.TrimSpace(strings.TrimPrefix(config.Token, "\ufeff"))
	if config.Token == "" || strings.ContainsFunc(config.Token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return config, errors.New("token: must be one word of ASCII, as `splay tokens create` printed it")
	}
	config.source = &source{profile: p, ca: config.CA, token: config.Token}
	return config, nil
}

// DefaultProfile returns the path of the profile to use when none is named: an
// announced one, the user's, or the machine's. It is empty if there is none.
func DefaultProfile() string {
	if path := announced(); path != "" {
		return path
	}
	paths := []string{filepath.Join("/etc/splay", ProfileFile)}
	if dir, err := os.UserConfigDir(); err == nil {
		paths = []string{filepath.Join(dir, "splay", ProfileFile), paths[0]}
	}
	for _, path := range paths {
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return path
		}
	}
	return ""
}
