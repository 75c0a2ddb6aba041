package agentd

import (
	"testing"
	"time"

	"splay/internal/base/site"
)

func TestANodeInTheShadowPutsOffNoCheckpoint(t *testing.T) {
	m := &machine{record: &record{}}
	m.record.Mode = site.Shadow
	m.current.Store(&node{}) // whose agent must not be asked
	if until := m.turn(1, time.Hour); until != 0 {
		t.Errorf("the checkpoint was put off by %v", until)
	}
}
