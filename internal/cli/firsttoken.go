//go:build linux

package cli

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"splay/internal/base/auth"
	"splay/internal/base/bounded"
	"splay/internal/daemon/controllerd"
)

// handOverToken writes the first operator's token of a cluster that has just been founded or restored. It goes in
// the data directory, which is the one place that a controller can surely write. If the key lies where `splay init`
// made it, the token also replaces the first token there, which this cluster would refuse.
func handOverToken(out io.Writer, config *controllerd.Config, key *auth.Cluster, era uint64) error {
	token := []byte(key.Sign(auth.FounderOf(era)) + "\n")
	own, beside := filepath.Join(config.DataDir, auth.TokenFile), filepath.Join(config.Credentials, auth.TokenFile)
	if err := auth.WriteSecret(own, token); err != nil {
		return fmt.Errorf("the cluster is founded, but its first token could not be written; get one with `splay recover-token`: %w", err)
	}
	if holdsFirstToken(beside, key) {
		err := auth.WriteSecret(beside, token)
		if err == nil {
			fmt.Fprintf(out, "The first operator's token is in %s.\n", beside)
			return nil
		}
		fmt.Fprintf(out, "%s could not be replaced: %v\n", beside, err)
	}
	fmt.Fprintf(out, "The first operator's token is in %s. Copy it over the %s that `splay init` made.\n", own, auth.TokenFile)
	return nil
}

// holdsFirstToken reports whether a file has a first token of this key, and so nothing that the key could not sign again.
func holdsFirstToken(path string, key *auth.Cluster) bool {
	text, err := bounded.ReadFile(path, bounded.Small)
	if err != nil {
		return false
	}
	claims, err := key.Verify(strings.TrimSpace(string(text)), time.Now())
	return err == nil && claims.ID == auth.Founder.ID
}
