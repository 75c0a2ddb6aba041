package rhythm

import (
	"math"
	"testing"
)

func TestAFalseExchangeIsGivenUp(t *testing.T) {
	r := rests{jitter: newJitter()}
	for _, quiet := range []float64{0.05, 0.05, 0.6, 1.6, 0.6, 1.6, 0.6, 1.6, 0.6, 1.6, 0.6} {
		r.learn(quiet, 1e-5)
	}
	if exchange, next := r.exchange.mean, r.expected(0).mean; math.Abs(exchange-0.6) > 0.01 || math.Abs(next-1.6) > 0.01 {
		t.Errorf("the exchange lasts %g s and the next quiet %g s, want 0.6 and 1.6", exchange, next)
	}
}
