package sim

import (
	"time"

	"splay/internal/lab/agenda"
)

// delivery is a packet on its way, or something to be done.
type delivery struct {
	at     time.Duration
	order  uint64 // breaks ties; no two in an inbox share one
	packet *packet
	do     func()
}

func (d *delivery) before(other *delivery) bool {
	return d.at < other.at || d.at == other.at && d.order < other.order
}

// inbox is a binary heap of deliveries. container/heap would box each one.
type inbox []delivery

func (h inbox) first() time.Duration {
	if len(h) == 0 {
		return agenda.Never
	}
	return h[0].at
}

func (h *inbox) push(d delivery) {
	*h = append(*h, d)
	heap, i := *h, len(*h)-1
	for ; i > 0 && d.before(&heap[(i-1)/2]); i = (i - 1) / 2 {
		heap[i] = heap[(i-1)/2]
	}
	heap[i] = d
}

func (h *inbox) pop() delivery {
	heap, size := *h, len(*h)-1
	first, last, i := heap[0], heap[size], 0
	for child := 1; child < size; child = 2*i + 1 {
		if child+1 < size && heap[child+1].before(&heap[child]) {
			child++
		}
		if !heap[child].before(&last) {
			break
		}
		heap[i], i = heap[child], child
	}
	heap[i], heap[size] = last, delivery{}
	*h = heap[:size]
	return first
}
