package rhythm

// lows remembers the lengths of the latest stretches of quiet samples, exchanges and dips alike.
// They are kept as they were seen. Were they taken from the phases, which depend on what is
// called a dip, one wrong length could keep confirming itself.
type lows struct {
	from, until float64 // the first and the latest sample of the stretch under way
	lengths     [16]float32
	count       int
	gap         float64 // the usual time between samples
}

func (l *lows) end() {
	l.lengths[l.count%len(l.lengths)] = float32(l.until - l.from)
	l.count++
}

// usual returns a length that every exchange is likely to be seen to last, and
// false if none has lasted for two samples.
func (l *lows) usual() (seconds float64, resolved bool) {
	var longest, second float32
	for _, length := range l.lengths {
		longest, second = max(longest, length), max(second, min(longest, length))
	}
	// The longest may be a pause, unless it is too soon to have seen two exchanges.
	if l.count <= rarePause {
		return min(float64(longest)-l.gap, 3*float64(second)+longestDip), longest > 0
	}
	return float64(second) - l.gap, second > 0
}
