package rhythm

const bins = 64

// histogram is how long the task has lately spent at each draw that was its own
// choice, and not a limit's.
type histogram struct {
	width           float64 // of a bin, in watts
	seconds, joules [bins]float32
	// lasting is seconds again, with the first moments at each level discounted.
	lasting [bins]float32
	total   float64 // seconds at any draw
}

func (h *histogram) bin(watts float64) int { return min(max(int(watts/h.width), 0), bins-1) }

// add takes some seconds at a level that has lasted so long.
func (h *histogram) add(watts, seconds, lasted float64) {
	i := h.bin(watts)
	h.lasting[i] += float32(seconds * min(0.1+lasted/longestDip, 1))
	h.seconds[i] += float32(seconds)
	h.joules[i] += float32(watts * seconds)
}

func (h *histogram) fade(by float64) {
	const negligible = 1e-4 // seconds
	h.total *= by
	for i := range h.seconds {
		keep := float32(by)
		if h.seconds[i] < negligible {
			keep = 0
		}
		h.seconds[i], h.joules[i], h.lasting[i] = h.seconds[i]*keep, h.joules[i]*keep, h.lasting[i]*keep
	}
}

// under returns the sum of the bins up to a draw's.
func (h *histogram) under(of *[bins]float32, watts float64) (sum float64) {
	for _, s := range of[:h.bin(watts)+1] {
		sum += float64(s)
	}
	return sum
}

// worth returns the joules between high and a draw, over the lasting time at or under it.
func (h *histogram) worth(high, watts float64) float64 {
	return (high - float64(h.bin(watts))*h.width) * h.under(&h.lasting, watts)
}

// drop forgets the time at or under a draw.
func (h *histogram) drop(watts float64) {
	h.total -= h.under(&h.seconds, watts)
	n := h.bin(watts) + 1
	clear(h.seconds[:n])
	clear(h.joules[:n])
	clear(h.lasting[:n])
}

// best returns the level under most whose worth is greatest, and that worth.
func (h *histogram) best(high, most, band float64) (level, worth float64) {
	top, lasting := 0, 0.0
	for i, s := range h.seconds[:h.bin(most)+1] {
		lasting += float64(h.lasting[i])
		if w := (high - float64(i)*h.width) * lasting; w > worth && float64(h.joules[i]) < most*float64(s) {
			top, worth = i, w
		}
	}
	if worth == 0 {
		return 0, 0
	}
	// The best bin may hold only the plateau's fringe.
	fullest := top
	for i := max(top-2, 0); i < top; i++ {
		if h.lasting[i] > 2*h.lasting[fullest] {
			fullest = i
		}
	}
	level = float64(h.joules[fullest] / h.seconds[fullest])
	return h.centre(h.centre(level, band), band), worth
}

// centre returns the mean of the draws within a relative band of one.
func (h *histogram) centre(watts, band float64) float64 {
	var seconds, joules float32
	for i, last := h.bin(watts*max(1-band, 0)), h.bin(watts*(1+band)); i <= last; i++ {
		seconds, joules = seconds+h.seconds[i], joules+h.joules[i]
	}
	if seconds == 0 {
		return watts
	}
	return float64(joules / seconds)
}

// shortfall returns the mean of max(top − draw, 0) over the time above a draw.
func (h *histogram) shortfall(above, top float64) float64 {
	seconds := h.total - h.under(&h.seconds, above)
	if seconds <= 1e-3 {
		return 0
	}
	var joules float64
	for i, last := h.bin(above)+1, h.bin(top); i <= last; i++ {
		if short := top*float64(h.seconds[i]) - float64(h.joules[i]); short > 0 {
			joules += short
		}
	}
	return joules / seconds
}
