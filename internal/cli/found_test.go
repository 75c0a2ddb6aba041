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

func TestFoundingRequiresAChoiceOfTheSwingBudget(t *testing.T) {
	sh := newShell(t)
	t.Chdir(t.TempDir())
	sh.expect("init site", 0)
	if err := os.WriteFile("c.yaml", []byte("{id: 1, data_dir: c, credentials: site, peers: {1: '127.0.0.1:1'}}"), 0o600); err != nil {
		t.Fatal(err)
	}
	const found = "controller found --config c.yaml --cap 6MW"
	sh.expect(found, exitBadInput, "--swing: required", "--swing WATTS", "--swing auto", "try --swing 1.1MW")
	sh.expect(found+" --swing 0", exitBadInput, "--swing: must be above 0")
	sh.expect(found+" --swing 3U", exitBadInput, "is not power", "write auto")
	sh.expect(found+" --swing 99999999GW", exitBadInput, "more than the limit")
	if _, err := os.Stat("c"); !os.IsNotExist(err) {
		t.Fatalf("a refused founding touched the data directory: %v", err)
	}
	sh.expect(found+" --swing 1.1MW", 0, "The swing budget is 1.1 MW a minute.")
	if err := os.RemoveAll("c"); err != nil {
		t.Fatal(err)
	}
	sh.expect(found+" --swing auto", 0, "The swing budget is 3 U a minute.")
}
