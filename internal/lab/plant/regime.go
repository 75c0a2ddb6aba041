package plant

import "math"

// regime is what a gang asks of each of its cards. It is in the watts of a
// nominal card: a real one's are divided by its appetite to compare them.
type regime struct {
	natural float64 // the phase's natural draw
	slowest float64 // a card whose ceiling is no higher sets the pace
	need    float64 // what the others draw, if they may
	kernels bool    // the job has work for the card; it is set only where ballast is a filler
	idle    bool    // the job is setting up, and the card draws as if it had none
}

// unhindered is the regime in which no card waits for another.
func unhindered(natural float64) regime {
	return regime{natural: natural, slowest: math.Inf(1), need: natural}
}

// draw returns what a card draws if it may draw up to ceiling, and whether it is
// that ceiling which holds it back.
func (r *regime) draw(ceiling float64) (watts float64, limited bool) {
	want := r.need
	if ceiling <= r.slowest {
		want = r.natural
	}
	if ceiling < want {
		return ceiling, true
	}
	return want, false
}
