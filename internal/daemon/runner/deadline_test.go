package runner

import (
	"encoding/binary"
	"io"
	"testing"
	"time"

	"splay/internal/daemon/clock"
)

// Witnesses that have refused for a term may vouch again, and a supervisor that was held up may read their word first.
func TestNoRenewalMovesADeadlineThatHasPassed(t *testing.T) {
	line, agent := io.Pipe()
	defer agent.Close()
	o := takeOrders(line, clock.Now())
	renewal := binary.BigEndian.AppendUint64([]byte{renewMessage}, uint64(clock.Now().Add(time.Hour)))
	if _, err := agent.Write(append(renewal, stopMessage)); err != nil {
		t.Fatal(err)
	}
	<-o.stopped
	if !o.overdue() {
		t.Error("the task may run on")
	}
}
