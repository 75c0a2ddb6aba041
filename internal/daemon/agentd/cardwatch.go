package agentd

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/daemon/nvml"
	"splay/internal/daemon/runner"
)

// examineEvery is how often the driver is asked for a card's recovery action and its enforced limit.
const examineEvery = 2 * time.Second

// cardWatch takes the cards' health from the driver. A card is out of service
//
//   - for as long as the driver asks for a recovery action, which it remembers itself;
//   - from a fatal Xid until an agent starts and finds that the card has been reset, which [nvml.Faults] remembers.
//
// So no restart of the agent puts a card back that nobody has mended.
type cardWatch struct {
	node   nvml.Node
	cards  []nvml.Card
	health *health
	faults *nvml.Faults
	// xids passes each card's Xids to its own goroutine, since any call to the card may hang.
	xids []chan nvml.Xid
	// unseen counts, for each card, the looks in a row that have not shown its out-of-band limit.
	unseen [site.MaxAccelerators]int
}

// watchCards takes out of service the cards that cannot run a job, now and as the driver reports them.
func (m *machine) watchCards(ctx context.Context, dir string, node nvml.Node, found *nvml.Survey) {
	faults, err := nvml.OpenFaults(dir, runner.BootID())
	if err != nil {
		slog.Warn("the record of failed accelerators cannot be read, so only the driver's word on them counts", "error", err)
	}
	w := &cardWatch{node: node, cards: found.Cards, health: &m.health, faults: faults}
	for i, condition := range found.Conditions(node) {
		w.xids = append(w.xids, make(chan nvml.Xid, xidBacklog))
		if found.Errors[i] != nil {
			m.health.condemn(i, found.Errors[i])
			continue
		}
		if found.Cards[i].Partitioned {
			m.health.condemn(i, "MIG is on, and splay gives out whole accelerators")
		}
		xid, err := faults.Standing(found.Cards[i].UUID, condition)
		if xid != 0 {
			m.health.condemn(i, fmt.Sprintf("Xid %d, and nothing shows a reset since; if it has had one, delete %s", xid, filepath.Join(dir, nvml.FaultsFile)))
		}
		warnUnrecorded(err)
		if condition.Limit != 0 && condition.Limit == found.Cards[i].Standard {
			m.health.atDefault |= 1 << i
		}
		w.take(i, condition)
		go w.follow(ctx, i, w.xids[i])
	}
	go func() {
		if err := node.Watch(ctx, w.report); err != nil {
			slog.Warn("the driver reports no Xid, so a bad accelerator will be noticed only by its recovery action or when its calls fail", "error", err)
		}
	}()
}

// xidBacklog is how many Xids may wait for a card's goroutine. One that is further behind hangs, and the guard finds that out.
const xidBacklog = 16

// report takes an Xid, and makes no call to its card.
func (w *cardWatch) report(xid nvml.Xid) {
	slog.Warn("the driver reports an error", "accelerator", xid.Accelerator, "xid", xid.Code)
	if xid.Fatal() {
		w.condemn(xid)
	}
	select {
	case w.xids[xid.Accelerator] <- xid:
	default:
	}
}

func (w *cardWatch) condemn(xid nvml.Xid) {
	w.health.condemn(xid.Accelerator, fmt.Sprint("Xid ", xid.Code))
	warnUnrecorded(w.faults.Add(w.cards[xid.Accelerator].UUID, xid.Code))
}

// follow examines one card after each of its Xids, and at intervals, until ctx ends.
func (w *cardWatch) follow(ctx context.Context, accelerator int, xids <-chan nvml.Xid) {
	for tick := time.Tick(examineEvery); ; {
		var xid nvml.Xid
		select {
		case <-ctx.Done():
			return
		case <-tick:
		case xid = <-xids:
		}
		condition := nvml.Examine(w.node, accelerator)
		if xid.MayBeFatal() && !condition.Told {
			w.condemn(xid)
		}
		w.take(accelerator, condition)
		w.findImposed(ctx, accelerator)
	}
}

func (w *cardWatch) take(accelerator int, condition nvml.Condition) {
	if condition.Told {
		w.health.needs(accelerator, condition.Recovery)
	}
	if condition.Millijoules > 0 {
		w.health.counted[accelerator].Store(condition.Millijoules)
	}
	warnUnrecorded(w.faults.Note(w.cards[accelerator].UUID, condition))
}

func warnUnrecorded(err error) {
	if err != nil {
		slog.Warn("cannot write the record of failed accelerators, so the next agent may have only the driver's word on them", "error", err)
	}
}

// enforceWithin is how long a card is given to enforce a limit that has been raised.
const enforceWithin = 500 * time.Millisecond

// mostUnseen is how many looks, of examineEvery each, an out-of-band limit is named for once nothing shows it.
const mostUnseen = 15

// findImposed looks for a limit that was set out of band, as by the BMC. The card enforces the lower of that and
// splay's, so it shows only while splay's is higher. It stands until the card is seen to enforce more, or has long
// not shown it: on an idle card its end cannot be seen, and it holds nothing back.
// A raise that has yet to act looks the same, so the card must go on enforcing the one figure for enforceWithin.
func (w *cardWatch) findImposed(ctx context.Context, accelerator int) {
	first, under := w.enforced(accelerator)
	known := w.health.imposedOn(accelerator)
	w.unseen[accelerator]++
	if under {
		w.unseen[accelerator] = 0
	}
	if known != 0 && (first > known || w.unseen[accelerator] > mostUnseen) {
		w.health.impose(accelerator, 0)
	}
	if !under || first == known {
		return
	}
	const looks = 5
	for range looks {
		wait.For(ctx, enforceWithin/looks)
		if again, under := w.enforced(accelerator); again != first || !under {
			return
		}
	}
	w.health.impose(accelerator, first)
}

// enforced returns the limit that a card enforces, or 0 if that is not known, and whether it is under the one that was set.
func (w *cardWatch) enforced(accelerator int) (watts site.Watts, under bool) {
	watts, err := w.node.Enforced(accelerator)
	if err != nil {
		return 0, false
	}
	set, err := w.node.Limit(accelerator)
	return watts, err == nil && watts < set
}
