package agentd

import (
	"errors"
	"testing"

	"splay/internal/daemon/guardd"
)

// Opening the driver can take seconds, so the mark may come between that and the first write.
func TestAFloorThatIsUnderWayLeavesAnUnlimitedNodeAlone(t *testing.T) {
	dir := t.TempDir()
	if err := guardd.MarkUnlimited(dir, true); err != nil {
		t.Fatal(err)
	}
	if _, err := Floor(dir, nil); !errors.Is(err, guardd.ErrUnlimited) {
		t.Errorf("got %v", err)
	}
}
