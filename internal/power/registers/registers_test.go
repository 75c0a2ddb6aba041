package registers

import (
	"encoding/hex"
	"math"
	"testing"
)

func TestFiguresHaveTheirBytesOnTheWire(t *testing.T) {
	for _, c := range []struct {
		Register
		figure float64
		bytes  string
	}{
		{Register{Type: Uint16, Scale: 0.5}, 32767.5, "ffff"},
		{Register{Type: Int16, Scale: 1000}, -2000, "fffe"},
		{Register{Type: Int16, Scale: -1000}, -2000, "0002"},
		{Register{Type: Uint32, Scale: 1}, 0xfffe0001, "fffe0001"},
		{Register{Type: Int32, Scale: 1, LowWordFirst: true}, -2, "fffeffff"},
		{Register{Type: Float32, Scale: 1000}, 1500, "3fc00000"},
		{Register{Type: Float32, Scale: 1, LowWordFirst: true}, -1.5, "0000bfc0"},
	} {
		data, err := c.Encode(c.figure)
		if err != nil || hex.EncodeToString(data) != c.bytes || c.Decode(data) != c.figure {
			t.Errorf("%v: %g is written as %x (%v), want %s", c.Register, c.figure, data, err, c.bytes)
		}
	}
}

// A band that wrapped round would order the plant to hold the feed near nothing.
func TestAFigureThatDoesNotFitIsNeverWritten(t *testing.T) {
	for _, figure := range []float64{65_535_600, -600, math.NaN(), math.Inf(1)} {
		if data, err := (Register{Type: Uint16, Scale: 1000}).Encode(figure); err == nil {
			t.Errorf("%g is written as %x", figure, data)
		}
	}
}
