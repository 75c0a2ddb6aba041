package agentd

import (
	"path/filepath"
	"testing"

	"splay/internal/base/auth"
	"splay/internal/base/site"
)

// `splay floor` and `splay unlimit` would otherwise take its peak to be reserved.
func TestANodeThatHasBegunToLeaveTheShadowCountsAsGoverned(t *testing.T) {
	dir := t.TempDir()
	r := &record{Version: recordVersion, path: filepath.Join(dir, recordFile)}
	r.Mode, r.Credential = site.Shadow, auth.NodeCredential{Node: 1, Key: make([]byte, 32)}
	if err := r.save(); err != nil || governed(dir) {
		t.Fatalf("a node in the shadow is governed, or not stored: %v", err)
	}
	if err := OwnLimits(dir).Take(200); err != nil {
		t.Fatal(err)
	}
	if mode, enrolled := EnrolledMode(dir); mode == site.Shadow || !enrolled {
		t.Errorf("its mode is %v", mode)
	}
}
