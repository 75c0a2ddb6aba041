package history

import (
	"cmp"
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

// takeOrders stores the curtailments that have begun to hold, and again if they are ended early.
// One that is withdrawn before its time is never stored, since there may be any number of those.
func (r *Recorder) takeOrders(now, founded site.Time, orders []state.Curtailment) {
	r.orders, r.holding = orders, r.holding[:0]
	known := r.stored // like orders, by id
	r.stored = make([]state.Curtailment, 0, len(known))
	var amendments []archive.Record
	for _, order := range orders {
		if order.Course.By <= now.Add(lateness) && order.Course.Until > now.Add(-lateness) {
			r.holding = append(r.holding, order)
		}
		for len(known) > 0 && known[0].ID < order.ID {
			known = known[1:]
		}
		stored := len(known) > 0 && known[0].ID == order.ID
		withdrawn := order.Course.Until <= order.Course.By
		if !stored && !withdrawn && order.Course.By > now {
			continue
		}
		r.stored = append(r.stored, order)
		switch {
		case stored && known[0] == order:
		case withdrawn && !stored: // 18f9e967 stored every order at once
			amendments = append(amendments, recordOf(order, founded))
		default:
			r.store.Put(recordOf(order, founded))
		}
	}
	r.store.Amend(amendments...)
}

// noteFounding stores when the cluster was founded or restored, which ends every order of an earlier one that it does not
// have too. The record is an order with no id and no length, so a release that does not know of it passes over it.
func (r *Recorder) noteFounding(founded site.Time) {
	if founded != 0 {
		r.store.Put(recordOf(state.Curtailment{Ordered: founded}, founded))
	}
}

// recordOf returns an order as a cluster that was founded at some time has it. Within one cluster its end only ever comes
// closer. A restored one may give its id out again, or have it hold again, so its key has the time of the order, and that of any later founding.
func recordOf(order state.Curtailment, founded site.Time) archive.Record {
	record := archive.Record{Key: archive.Key{Stream: curtailmentStream, At: order.Ordered}, Version: uint64(archive.End - order.Course.Until)}
	binary.BigEndian.PutUint64(record.ID[:], order.ID)
	if order.Ordered < founded {
		binary.BigEndian.PutUint64(record.ID[8:], uint64(founded))
	}
	record.Value, _ = cbor.Marshal(order) // the state has stored the same
	return record
}

// recordedOrder is an order as one cluster had it.
type recordedOrder struct {
	state.Curtailment
	// founded is when that cluster was founded, if that came after the order, and is otherwise 0.
	founded site.Time
	// cluster is how many foundings that cluster's own is from the start of the record, or 0 if it is from before.
	cluster int
}

// compareOrders returns 0 for two records of one order. Its id may have been given out again after a restore.
func compareOrders(a, b state.Curtailment) int {
	return cmp.Or(cmp.Compare(cmp.Or(a.FirstOrdered, a.Ordered), cmp.Or(b.FirstOrdered, b.Ordered)), cmp.Compare(a.ID, b.ID))
}

// lastMoved keeps one record of each order for each cluster, and puts those of an order together, the earliest cluster's first.
// Each step of the site's clock gives an order a new record, and only the last has the dates that it was kept by.
func lastMoved(recorded []recordedOrder) []recordedOrder {
	compare := func(a, b recordedOrder) int {
		return cmp.Or(compareOrders(a.Curtailment, b.Curtailment), cmp.Compare(a.cluster, b.cluster))
	}
	slices.SortStableFunc(recorded, func(a, b recordedOrder) int { return cmp.Or(compare(a, b), cmp.Compare(b.Step, a.Step)) })
	return slices.CompactFunc(recorded, func(a, b recordedOrder) bool { return compare(a, b) == 0 })
}

// curtailments returns those that held at some time in a period, in order of their beginnings.
func (r *Reader) curtailments(from, to millis) ([]state.Curtailment, error) {
	recorded, foundings, err := r.recordedOrders()
	if err != nil {
		return nil, err
	}
	for i := range recorded {
		order := &recorded[i]
		order.cluster, _ = slices.BinarySearch(foundings, max(order.Ordered, order.founded)+1)
	}
	var orders []state.Curtailment
	for _, order := range lastMoved(recorded) {
		// An order ends with the cluster that had it. If the next has it too, that has a record of its own.
		if order.cluster < len(foundings) {
			order.Course.Until = min(order.Course.Until, foundings[order.cluster])
		}
		orders = withOrder(orders, order.Curtailment, order.founded)
	}
	orders = slices.DeleteFunc(orders, func(order state.Curtailment) bool {
		return max(order.Course.By, from.time()) >= min(order.Course.Until, to.time())
	})
	slices.SortStableFunc(orders, func(a, b state.Curtailment) int { return int(a.Course.By - b.Course.By) })
	return orders, nil
}

// recordedOrders returns all the orders on record, and the times of the foundings. Both are in the order of their times.
func (r *Reader) recordedOrders() (orders []recordedOrder, foundings []site.Time, err error) {
	for record, err := range r.store.Scan(archive.Range{Stream: curtailmentStream, To: archive.End}, r.task) {
		if err != nil {
			return nil, nil, err
		}
		order := recordedOrder{founded: site.Time(binary.BigEndian.Uint64(record.ID[8:]))}
		if err := cbor.Unmarshal(record.Value, &order.Curtailment); err != nil {
			return nil, nil, fmt.Errorf("%w: %w", errUnreadable, err)
		}
		if order.ID == 0 {
			foundings = append(foundings, order.Ordered)
		} else {
			orders = append(orders, order)
		}
		if err := r.yield(); err != nil {
			return nil, nil, err
		}
	}
	return orders, foundings, nil
}

// withOrder adds an order of the cluster that was founded at some time. If the last in the list is the
// same order, that is how the cluster before had it. It then either held throughout, or holds again from the restore.
func withOrder(orders []state.Curtailment, order state.Curtailment, founded site.Time) []state.Curtailment {
	last := len(orders) - 1
	if last < 0 || compareOrders(orders[last], order) != 0 {
		return append(orders, order)
	}
	if orders[last].Course.Until >= founded {
		return append(orders[:last], order)
	}
	order.Course.By = max(order.Course.By, founded)
	return append(orders, order)
}
