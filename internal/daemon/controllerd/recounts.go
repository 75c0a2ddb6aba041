package controllerd

import (
	"log/slog"

	"splay/internal/power/lease"
)

// logRecounts logs the recounts that the leader proposes to open. One that Raft is slow to commit is proposed, and logged, again.
func logRecounts(changes []lease.Change) {
	for _, c := range changes {
		if c.Step == lease.Open {
			slog.Info("recount", "feeder", c.Feeder, "epoch", c.Epoch, "primary", c.Primary.ID, "share", c.Share, "reason", c.Reason)
		}
	}
}
