package agentd

import (
	"errors"
	"log/slog"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"splay/internal/base/bounded"
	"splay/internal/base/durable"
)

// bootFile holds a copy of the record's Boot that can be written on a full disk.
const bootFile = "boot"

// nextBoot gives the record a Boot that no earlier agent of this node has used,
// and stores it. The wall clock keeps the number rising even if the disk goes back, or takes nothing.
func (r *record) nextBoot(now time.Time) error {
	clock := uint64(now.UnixMicro())
	r.Boot = max(r.Boot+1, clock)
	if r.path == "" {
		return nil
	}
	path := filepath.Join(filepath.Dir(r.path), bootFile)
	text, _ := bounded.ReadFile(path, bounded.Small) // there is none before the first start
	if last, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 63); err == nil {
		r.Boot = max(r.Boot, last+1)
	}
	copied := durable.Overwrite(path, strconv.AppendUint(nil, r.Boot, 10))
	if err := r.save(); err != nil {
		if copied != nil && r.Boot != clock { // a clock that is behind would give the next agent the same number
			return errors.Join(err, copied)
		}
		slog.Warn("cannot write to the data directory, so no new task may be able to start", "error", err)
	}
	return nil
}
