//go:build nvml

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// The stand-in's cards 0, 1 and 2 have the minor numbers 2, 3 and 0. Their files are only tested for access, so no driver is reached.
func TestAJobIsKeptToItsOwnStandInCards(t *testing.T) {
	s := newCardSite(t)
	s.startAgent()
	s.shows("nodes -o json", `"containment"`)
	if !strings.Contains(s.run("nodes -o json"), `"devices": true`) {
		t.Skip("this account or kernel can filter no devices")
	}
	for minor := range uint32(8) {
		path := filepath.Join(s.dir, fmt.Sprint("nvidia", minor))
		check(unix.Mknod(path, unix.S_IFCHR, int(unix.Mkdev(195, minor))))
		check(os.Chmod(path, 0o666))
	}
	s.run("submit --gpus 1 -- sleep 600")
	s.run("submit --wait --gpus 2 -- sh -c", `echo $CUDA_VISIBLE_DEVICES of $SPLAY_NODE_GPUS: $(for f in nvidia*; do [ -w $f ] && echo $f; done)`)
	if got := s.run("logs 2"); got != "0,1 of 1,2: nvidia0 nvidia3\n" {
		t.Errorf("the second job has %q", got)
	}
	s.run("cancel 1")
	s.try("wait 1")
}
