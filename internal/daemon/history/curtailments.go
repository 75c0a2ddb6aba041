package history

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/daemon/archive"
)

// lateness is more than a sample can be late by.
const lateness = 10 * time.Second

// takeOrders stores the curtailments that are new or have been ended early.
func (r *Recorder) takeOrders(now site.Time, orders []state.Curtailment) {
	r.holding = r.holding[:0]
	known := r.orders // like orders, by id
	for _, order := range orders {
		if order.Course.By <= now.Add(lateness) && order.Course.Until > now.Add(-lateness) {
			r.holding = append(r.holding, order)
		}
		for len(known) > 0 && known[0].ID < order.ID {
			known = known[1:]
		}
		if len(known) > 0 && known[0] == order {
			continue
		}
		// A restored cluster gives out ids again, so the time of the order is a part of its key. Its end only ever comes closer.
		record := archive.Record{Key: archive.Key{Stream: curtailmentStream, At: order.Ordered}, Version: uint64(archive.End - order.Course.Until)}
		binary.BigEndian.PutUint64(record.ID[:], order.ID)
		record.Value, _ = cbor.Marshal(order) // the state has stored the same
		r.store.Put(record)
	}
	r.orders = orders
}

// curtailments returns those that held at some time in a period, in order of their beginnings.
func (r *Reader) curtailments(from, to millis) (orders []state.Curtailment, err error) {
	for record, err := range r.store.Scan(archive.Range{Stream: curtailmentStream, To: archive.End}, r.task) {
		if err != nil {
			return nil, err
		}
		var order state.Curtailment
		if err := cbor.Unmarshal(record.Value, &order); err != nil {
			return nil, fmt.Errorf("%w: %w", errUnreadable, err)
		}
		if max(order.Course.By, from.time()) < min(order.Course.Until, to.time()) {
			orders = append(orders, order)
		}
		if err := r.yield(); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(orders, func(a, b state.Curtailment) int { return int(a.Course.By - b.Course.By) })
	return orders, nil
}
