package client

import (
	"bytes"
	"os"
	"sync"
	"time"

	"splay/internal/base/auth"
)

// rereadEvery is how often a client that is in use reads its CA and its token again.
const rereadEvery = time.Second

// source is a profile, and what its files held when they were read.
type source struct {
	profile Profile
	ca      []byte
	token   string
}

func (s *source) gave(config Config) bool {
	return s.token == config.Token && bytes.Equal(s.ca, config.CA)
}

// rereadable is false for a pipe, as from a shell's <(...), which has nothing more to give and may block.
func (s *source) rereadable() bool {
	regular := func(path string) bool {
		info, err := os.Stat(path)
		return err == nil && info.Mode().IsRegular()
	}
	return regular(s.profile.CAFile) && (s.profile.Token != "" || s.profile.TokenFile == "" || regular(s.profile.TokenFile))
}

// follower takes up changes of a client's files. So a service outlasts the replacement of its token, and a rotation of the cluster's key.
type follower struct {
	mu     sync.Mutex
	source *source // nil if there is nothing to follow
	read   time.Time
}

// start follows the files of a configuration, unless its maker has put other credentials in it.
func (f *follower) start(config Config) {
	if config.source != nil && config.source.gave(config) && config.source.rereadable() {
		f.source, f.read = config.source, time.Now()
	}
}

// replaced reports whether the files now hold another token than one that was refused, as after a second `splay login`.
func (f *follower) replaced(p *pool, refused string) bool {
	f.mu.Lock()
	f.read = time.Time{}
	f.mu.Unlock()
	f.follow(p)
	return bearer+p.trust.Load().token != refused
}

// follow comes before each attempt. While a file is missing or unusable, as when it is being written, the credentials at hand serve.
func (f *follower) follow(p *pool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.source == nil || time.Since(f.read) < rereadEvery {
		return
	}
	f.read = time.Now()
	config, err := f.source.profile.Config()
	if err != nil || f.source.gave(config) || auth.Whole(f.source.token) && !auth.Whole(config.Token) {
		return
	}
	err = p.setCredentials(config.CA, config.Token)
	if err == nil {
		f.source = config.source
	}
}
