//go:build linux

package cli

import (
	"bytes"
	"fmt"
	"io"
	"os"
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
	if earlier := firstTokenIn(beside, key); earlier != nil {
		err := replaceToken(out, beside, earlier, token)
		if err == nil {
			fmt.Fprintf(out, "The first operator's token is in %s.\n", beside)
			return nil
		}
		fmt.Fprintf(out, "%s could not be replaced: %v\n", beside, err)
	}
	fmt.Fprintf(out, "The first operator's token is in %s. Copy it over the %s that `splay init` made.\n", own, auth.TokenFile)
	return nil
}

// replaceToken puts token in the file that holds earlier. It keeps a copy of that, since the founding may be a mistake,
// and a running cluster of 064e19d has no other. It writes in place, so that a founding under sudo leaves the file its owner's.
func replaceToken(out io.Writer, path string, earlier, token []byte) error {
	if bytes.Equal(earlier, token) {
		return nil
	}
	kept := fmt.Sprintf("%s.before-%d", path, time.Now().UnixMilli())
	if err := auth.WriteSecret(kept, earlier); err != nil {
		return err
	}
	if err := os.WriteFile(path, token, 0o600); err != nil {
		return err
	}
	fmt.Fprintf(out, "The token from before, which this cluster refuses, is kept in %s.\n", kept)
	return nil
}

// firstTokenIn returns the text of a file that has a first token of this key, or else nil.
func firstTokenIn(path string, key *auth.Cluster) []byte {
	text, err := bounded.ReadFile(path, bounded.Small)
	if err != nil {
		return nil
	}
	claims, err := key.Verify(strings.TrimSpace(string(text)))
	if err != nil || claims.ID != auth.Founder.ID {
		return nil
	}
	return text
}
