package history

import (
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"splay/internal/base/site"
	"splay/internal/daemon/archive"
)

// ExpectMeters records which named limits have a meter, so that one which sends nothing is missed.
func (r *Recorder) ExpectMeters(now site.Time, limits []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.binder == nil || r.meters != nil && slices.Equal(*r.meters, limits) {
		return
	}
	r.meters = &limits
	record := archive.Record{Key: archive.Key{Stream: meterStream, At: now}}
	record.Value, _ = cbor.Marshal(limits) // any text can be stored
	r.store.Put(record)
}

// expectedMeters returns the named limits that had a meter at some time in a period.
func (r *Reader) expectedMeters(from, to millis) (map[string]bool, error) {
	expected := map[string]bool{}
	for record, err := range r.store.Scan(archive.Range{Stream: meterStream, To: to.time()}, r.task) {
		if err != nil {
			return nil, err
		}
		var limits []string
		if err := cbor.Unmarshal(record.Value, &limits); err != nil {
			return nil, fmt.Errorf("%w: %w", errUnreadable, err)
		}
		if record.At <= from.time() {
			clear(expected)
		}
		for _, limit := range limits {
			expected[limit] = true
		}
		if err := r.yield(); err != nil {
			return nil, err
		}
	}
	return expected, nil
}
