package agentd

import (
	"log/slog"
	"sync/atomic"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/daemon/adopt"
	"splay/internal/daemon/nvml"
	"splay/internal/power/guard"
	"splay/internal/power/wire"
)

const (
	// sameFault is how soon a fault must return to count as the same one, and so
	// not be logged again.
	sameFault = 10 * time.Second
	// A card goes out of service when a fault has lasted for outAfter, with no gap
	// as long, and comes back when it has had none for outFor.
	outAfter = time.Second
	outFor   = 10 * time.Second
	// One that has drawn over its limit for deafAfter stays out for deafFor. Nothing
	// else would keep it out, since a card that ignores its limit seldom passes it while idle.
	deafAfter = 5 * time.Second
	deafFor   = time.Hour
)

// The faults of a card, as they are logged.
const (
	hangs     = "an accelerator hangs; it is charged at the highest limit that it may have"
	fails     = "an accelerator fails; it is charged at the highest limit that it may have"
	changed   = "somebody else has changed an accelerator's limit, or the driver has reloaded; setting it again"
	overdraws = "an accelerator draws more than its limit allows; it is charged what it draws"
	misreads  = "an accelerator's readings cannot be believed"
)

// health follows which of a node's cards are bad, logs each fault, and decides
// which cards are out of service. ordered, guarded and complete belong to the agent's loop.
type health struct {
	// condemned are out of service until the agent restarts, suspended until they
	// have behaved for a time, and silent do not answer the guard just now.
	condemned, suspended, silent atomic.Uint64
	// ailing are out of service for as long as the driver asks for a recovery action.
	ailing atomic.Uint64
	// imposed is the limit that was set out of band on each card, in watts, or 0.
	imposed [site.MaxAccelerators]atomic.Int64
	// counted is each card's latest count of energy, in millijoules, or 0.
	counted [site.MaxAccelerators]atomic.Int64
	// low are known to be at the floor, and deaf have overdrawn since they were last in service.
	low, deaf atomic.Uint64
	// faulty have shown a fault within outAfter, and judged is set once the guard has looked at the cards.
	faulty atomic.Uint64
	judged atomic.Bool
	// doubted is signalled when another card becomes faulty, and when the cards are first judged. It may be nil.
	doubted chan struct{}
	// foreign finds nothing unless the node is in mode schedule.
	foreign adopt.Foreign

	lowOrdered site.Slots // by the order with orderSeq
	orderSeq   uint64
	// atDefault had the limit that they boot with when this agent started, and lowered are under their peaks by its latest order.
	atDefault, lowered site.Slots

	guard  guard.Status
	slow   bool
	faults map[fault]stretch
	until  map[int]mono.Time // of each suspension
	// lastDeaf are the deaf cards that the next agent goes on from, in this process or another.
	lastDeaf []deafCard
}

type fault struct {
	accelerator int
	message     string
}

type stretch struct{ first, last mono.Time }

// condemn takes a card out of service until the agent restarts.
func (h *health) condemn(accelerator int, why any) {
	if h.condemned.Or(1<<accelerator)&(1<<accelerator) == 0 {
		slog.Error("an accelerator is out of service until it is mended and the agent restarts", "accelerator", accelerator, "cause", why)
	}
}

// needs takes what the driver says that a card needs now.
func (h *health) needs(accelerator int, recovery nvml.Recovery) {
	bit := uint64(1) << accelerator
	switch was := h.ailing.Load()&bit != 0; {
	case recovery != nvml.Healthy && !was:
		h.ailing.Or(bit)
		slog.Error("an accelerator is out of service until it has had what the driver asks for", "accelerator", accelerator, "needs", recovery)
	case recovery == nvml.Healthy && was:
		h.ailing.And(^bit)
		slog.Info("the driver asks for nothing more for an accelerator", "accelerator", accelerator)
	}
}

// impose takes a card's new out-of-band limit, or with 0 its end.
func (h *health) impose(accelerator int, limit site.Watts) {
	h.imposed[accelerator].Store(int64(limit))
	if limit == 0 {
		slog.Info("an accelerator's out-of-band limit no longer holds it back, or has been raised or lifted", "accelerator", accelerator)
		return
	}
	slog.Warn("a limit that was set out of band, as by the BMC, holds an accelerator under the one that it was given", "accelerator", accelerator, "enforced", limit)
}

func (h *health) imposedOn(accelerator int) site.Watts {
	return site.Watts(h.imposed[accelerator].Load())
}

// lowestImposed returns the lowest out-of-band limit and the cards that have it, or 0 and none.
func (h *health) lowestImposed() (watts uint32, cards []uint32) {
	for i := range h.imposed {
		switch limit := uint32(h.imposedOn(i)); {
		case limit == 0:
		case watts == 0 || limit < watts:
			watts, cards = limit, []uint32{uint32(i)}
		case limit == watts:
			cards = append(cards, uint32(i))
		}
	}
	return watts, cards
}

// sound reports whether every card is there for CUDA to count.
func (h *health) sound() bool { return h.condemned.Load()|h.ailing.Load()|h.silent.Load() == 0 }

// out returns the cards that are to get no new job.
func (h *health) out() site.Slots {
	return site.Slots(h.condemned.Load() | h.ailing.Load() | h.suspended.Load())
}

// outOfService is out as a list.
func (h *health) outOfService() []uint32 { return listed(h.out()) }

func listed(slots site.Slots) (cards []uint32) {
	for i := range slots.All {
		cards = append(cards, uint32(i))
	}
	return cards
}

// floored returns the cards that are out of service and can draw no more than their floors.
func (h *health) floored() []uint32 { return listed(h.out() & site.Slots(h.low.Load()&^h.deaf.Load())) }

// ordered takes each order on its way to the guard.
func (h *health) ordered(hardware *site.Hardware, order *guard.Order) {
	h.lowOrdered, h.lowered, h.orderSeq = 0, 0, order.Seq
	for i, limit := range order.Limits {
		if limit < hardware.Peak {
			h.lowered |= 1 << i
		}
		if limit <= hardware.Floor {
			h.lowOrdered |= 1 << i
		}
	}
	h.low.And(uint64(h.lowOrdered))
}

// guarded takes the guard's status.
func (h *health) guarded(now mono.Time, hardware *site.Hardware, status guard.Status) {
	h.guard = status
	if status.Seq == h.orderSeq {
		h.low.Store(uint64(h.lowOrdered))
	}
	if status.Stuck > 0 {
		h.low.And(^uint64(status.Bad &^ status.Floored))
	}
	h.silent.Store(uint64(status.Hung | status.Bad&^status.Changed))
	h.note(now, status.Changed, changed)
	h.doubt(status.Hung | status.Bad&^status.Changed)
	h.noteJudged()
	if writes := time.Duration(hardware.Accelerators) * status.WriteTime; writes > hardware.Actuation && !h.slow {
		h.slow = true
		slog.Error("writing every limit takes longer than hardware.actuation_ms, so the node may pass its grant; run splay calibrate",
			"writes", writes, "actuation", hardware.Actuation)
	}
}

// complete takes each request of the agent's, and the cards that overdraw. It returns
// the request, or a copy that also names as bad the cards that are out of service.
func (h *health) complete(now mono.Time, request *wire.Request, overdrawing site.Slots) *wire.Request {
	h.note(now, h.guard.Hung, hangs)
	h.note(now, h.guard.Bad&^h.guard.Hung&^h.guard.Changed, fails)
	h.note(now, overdrawing&^h.guard.Bad, overdraws)
	h.note(now, request.BadSensors, misreads)
	h.reviewDoubts(now)
	h.deaf.Store(uint64(h.deafOut() | overdrawing))
	for i, until := range h.until {
		if now >= until {
			delete(h.until, i)
			h.suspended.And(^uint64(1 << i))
			slog.Info("an accelerator is back in service", "accelerator", i)
		}
	}
	if out := h.out(); out&^request.BadLimits != 0 {
		request = new(*request)
		request.BadLimits |= out
	}
	return request
}

// withDeaf returns a completed request, or a copy that also says what the cards may cost that are out of service for overdrawing.
func (h *health) withDeaf(request *wire.Request, unbound func(site.Slots) site.Watts) *wire.Request {
	if watts := unbound(h.deafOut() &^ h.guard.Bad); watts > 0 {
		request = new(*request)
		request.Failed = watts + max(request.Failed, h.guard.Stuck)
	}
	return request
}

// note records that some cards have a fault now, and logs it for those to which it is new.
func (h *health) note(now mono.Time, cards site.Slots, message string) {
	for i := range cards.All {
		if h.faults == nil {
			h.faults = map[fault]stretch{}
		}
		seen, known := h.faults[fault{i, message}]
		if !known || now.Sub(seen.last) > sameFault {
			slog.Error(message, "accelerator", i)
		}
		if !known || now.Sub(seen.last) >= outAfter {
			seen.first = now
		}
		seen.last = now
		h.faults[fault{i, message}] = seen

		switch lasted := now.Sub(seen.first); {
		case message == overdraws && lasted >= deafAfter:
			h.suspend(i, now.Add(deafFor))
		case message != changed && message != misreads && lasted >= outAfter:
			h.suspend(i, now.Add(outFor))
		}
	}
}

func (h *health) suspend(accelerator int, until mono.Time) {
	if h.until == nil {
		h.until = map[int]mono.Time{}
	}
	h.until[accelerator] = max(h.until[accelerator], until)
	if h.suspended.Or(1<<accelerator)&(1<<accelerator) == 0 {
		slog.Error("an accelerator is out of service", "accelerator", accelerator)
	}
}
