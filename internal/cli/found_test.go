//go:build linux

package cli

import (
	"fmt"
	"os"
	"testing"

	"splay/internal/cluster/genesis"
	"splay/internal/cluster/state"
)

func TestARestoreGivesNoControllerTheIDOfAnAllocator(t *testing.T) {
	sh := newShell(t)
	t.Chdir(t.TempDir())
	sh.expect("init site", 0)
	saved, err := genesis.Build(genesis.Site{Cap: 1000, Allocators: []state.Allocator{{ID: 3, Address: "127.0.0.1:3"}}})
	if err == nil {
		err = os.WriteFile("saved", saved.Encode(), 0o600)
	}
	configure := func(peer int) {
		if err == nil {
			err = os.WriteFile("c.yaml", fmt.Appendf(nil, "{id: 1, data_dir: c, credentials: site, peers: {1: '127.0.0.1:1', %d: '127.0.0.1:2'}}", peer), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	configure(3)
	sh.expect("controller restore saved --config c.yaml", exitBadInput, "peers: 3 is the id of an allocator")
	configure(2)
	sh.expect("controller restore saved --config c.yaml", 0, "Founded")
}
