package vouch

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/mono"
)

const (
	// Refresh is about how often a task reads its panel while the witnesses answer. A job of 32,768 nodes then makes 270 reads a second.
	Refresh = 2 * time.Minute
	// RefreshUnconfirmed is how soon it reads again after a read that brought a panel to store or confirm.
	RefreshUnconfirmed = 10 * time.Second
	// roundsPerTerm is how often a task asks its witnesses while they answer.
	roundsPerTerm = 4
	// ReadsPerTerm is how often it asks the controllers while it has no witnesses, or they do not answer.
	ReadsPerTerm = 8
	// A question to the witnesses is repeated after 1/retriesPerTerm of a term, or after longestRetry if that is sooner.
	retriesPerTerm = 20
	longestRetry   = 5 * time.Second
	// retriesBeforeRead spares the controllers a read for each datagram that is lost.
	retriesBeforeRead = 2
)

// Holder keeps putting off one task's deadline. A driver calls Tick at Next, and reads Next again after every call.
type Holder struct {
	term time.Duration
	// vouched has, for each witness, when the latest question that it answered was sent.
	vouched []mono.Time
	// renewed is when the latest question was sent that a quorum or a controller answered, or 0.
	renewed mono.Time
	// quorum is the same for the witnesses alone.
	quorum mono.Time
	// asked and read are when the witnesses and the controllers were last asked.
	asked, read mono.Time
}

// NewHolder returns the Holder of a task with so many witnesses, which may be none.
// renewed is when the task last asked and got a yes, or 0 if that is not known.
func NewHolder(term time.Duration, witnesses int, renewed mono.Time) *Holder {
	return &Holder{term: term, vouched: make([]mono.Time, witnesses), renewed: renewed, asked: renewed, read: renewed}
}

// Deadline returns when the task must be over, by the answers so far. It is 0 if there has been none.
func (h *Holder) Deadline() mono.Time {
	if h.renewed == 0 {
		return 0
	}
	return h.renewed.Add(h.term)
}

// Next returns when Tick is due. It may be in the past.
func (h *Holder) Next() mono.Time { return min(h.askDue(), h.readDue()) }

// Tick returns the witnesses to send an [Ask] to, by their places in the panel, and whether to ask the controllers.
func (h *Holder) Tick(now mono.Time) (witnesses []int, read bool) {
	if now >= h.askDue() {
		witnesses = h.byLatestAnswer()
		// While all is well, the quorum that answered last is enough.
		if answered := h.quorum != 0 && h.asked <= h.quorum; answered {
			witnesses = witnesses[:Quorum(len(witnesses))]
		}
		h.asked = now
	}
	if now >= h.readDue() {
		h.read = now
		read = true
	}
	return witnesses, read
}

// Vouched takes a witness's answer to the Ask that was sent at an instant.
func (h *Holder) Vouched(witness int, sent mono.Time) {
	if sent > h.asked { // no question of this Holder's
		return
	}
	h.vouched[witness] = max(h.vouched[witness], sent)
	lastOfQuorum := h.byLatestAnswer()[Quorum(len(h.vouched))-1]
	h.quorum = max(h.quorum, h.vouched[lastOfQuorum])
	h.renewed = max(h.renewed, h.quorum)
}

// Wanted takes a controller's word that the task is not given up, from a linearizable read that was asked for at an instant.
func (h *Holder) Wanted(asked mono.Time) { h.renewed = max(h.renewed, asked) }

// askDue lets no read put the next question off for more than a round. The leader takes a task that has not called its
// witnesses for two rounds to be out of their reach, and under a long term the reads come more often than the rounds.
func (h *Holder) askDue() mono.Time {
	if len(h.vouched) == 0 {
		return mono.Never
	}
	round := h.term / roundsPerTerm
	due := max(h.afterRenewal(round), h.asked.Add(h.retry()))
	return min(due, h.asked.Add(round))
}

func (h *Holder) readDue() mono.Time {
	again := h.term / ReadsPerTerm
	if h.read == 0 {
		return 0
	}
	if len(h.vouched) == 0 {
		return h.read.Add(again)
	}
	return max(h.afterRenewal(h.term/roundsPerTerm+retriesBeforeRead*h.retry()), h.read.Add(again))
}

// afterRenewal returns the time that long after the last renewal, which is past if none is known.
func (h *Holder) afterRenewal(span time.Duration) mono.Time {
	if h.renewed == 0 {
		return 0
	}
	return h.renewed.Add(span)
}

func (h *Holder) retry() time.Duration { return min(h.term/retriesPerTerm, longestRetry) }

// byLatestAnswer returns the witnesses' places, with the one that vouched last in front.
func (h *Holder) byLatestAnswer() []int {
	places := make([]int, len(h.vouched))
	for i := range places {
		places[i] = i
	}
	slices.SortStableFunc(places, func(a, b int) int { return cmp.Compare(h.vouched[b], h.vouched[a]) })
	return places
}
