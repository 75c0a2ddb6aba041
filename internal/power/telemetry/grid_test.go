package telemetry

import (
	"math"
	"math/cmplx"
	"testing"
	"time"

	"gonum.org/v1/gonum/dsp/fourier"
	"gonum.org/v1/gonum/dsp/window"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// watch returns the picture of 100 s of a draw under a cap of 10 kW.
func watch(draw func(s float64) float64) Picture {
	s := New()
	for i := range 1001 {
		at := epoch.Add(time.Duration(i) * Interval)
		s.Record(at, &wire.Telemetry{At: at, Nodes: 1, Draw: site.Watts(math.Round(draw(float64(i) / 10)))})
		s.Sample(both[:1], 1, Limits{Cap: 10_000, CapInForce: 10_000})
	}
	return s.Picture()
}

// pulse is 9 kW, and watts more from one time until another.
func pulse(from, until, watts float64) func(float64) float64 {
	return func(s float64) float64 {
		if s >= from && s < until {
			return 9000 + watts
		}
		return 9000
	}
}

func TestTheSteepestSecond(t *testing.T) {
	for name, c := range map[string]struct {
		draw func(s float64) float64
		want site.Watts
	}{
		"a ramp":                   {func(s float64) float64 { return 1000 + 50*s }, 50},
		"a fall":                   {pulse(80, 200, -700), 700},
		"a dip within a second":    {pulse(80, 80.2, -700), 700},
		"a step over a minute ago": {pulse(30, 200, 700), 0},
		"a cycle of one second":    {func(s float64) float64 { return 9000 + 100*math.Cos(2*math.Pi*s) }, 200},
	} {
		if p := watch(c.draw); p.SteepestSecond() != c.want {
			t.Errorf("%s: got %v, want %v", name, p.SteepestSecond(), c.want)
		}
	}
	if got := new(Picture).SteepestSecond(); got != 0 {
		t.Errorf("with no history: %v", got)
	}
}

func TestTheSurgeUsed(t *testing.T) {
	rating := site.Surge{Ratio: 1.2, Duration: 10 * time.Second}
	for name, c := range map[string]struct {
		draw func(s float64) float64
		want float64
	}{
		"under the cap":          {pulse(70, 90, 900), 0},
		"high and brief":         {pulse(70, 71, 2000), 0.5},
		"low and long":           {pulse(60, 90, 1500), 0.75},
		"from before the minute": {pulse(10, 50, 1500), 1},
		"long ago":               {pulse(5, 6, 2000), 0},
	} {
		if p := watch(c.draw); math.Abs(p.SurgeUsed(rating)-c.want) > 0.01 || p.SurgeUsed(site.Surge{}) != 0 {
			t.Errorf("%s: got %v, want %v", name, p.SurgeUsed(rating), c.want)
		}
	}
}

func TestNewLeadersKeepTheMinutesSteepestSecondPeakAndSurge(t *testing.T) {
	rating := site.Surge{Ratio: 1.2, Duration: 10 * time.Second}
	for name, draw := range map[string]func(float64) float64{"high and brief": pulse(10, 11, 2000), "low and long": pulse(5, 25, 1500)} {
		alone, led := New(), New()
		for i := range 1001 {
			if i == 450 || i == 500 {
				led = elect(led)
			}
			at := epoch.Add(time.Duration(i) * Interval)
			var figures [2][3]float64
			for j, s := range []*Site{alone, led} {
				s.Record(at, &wire.Telemetry{At: at, Nodes: 1, Draw: site.Watts(draw(float64(i) / 10))})
				s.Sample(both[:1], 1, Limits{Cap: 10_000, CapInForce: 10_000})
				p := s.Picture()
				figures[j] = [3]float64{float64(p.SteepestSecond()), float64(p.PeakDraw()), p.SurgeUsed(rating)}
			}
			if (i == 450 || i == 600 || i == 1000) && figures[0] != figures[1] {
				t.Errorf("%s, at sample %d: one leader gives %v, and a new one %v", name, i, figures[0], figures[1])
			}
		}
	}
}

func TestAToneHasItsAmplitudeInsideTheBandAndNoneOutside(t *testing.T) {
	const n, stepHz = 600, 1.0 / 60
	for hz := 0.1; hz < 4.9; hz += 0.0137 {
		signal, spectrum := make([]float64, n), []float64{}
		for i := range signal {
			signal[i] = 1000 * math.Sin(2*math.Pi*hz*float64(i)/10)
		}
		for _, term := range fourier.NewFFT(n).Coefficients(nil, window.Hann(signal))[1:] {
			spectrum = append(spectrum, cmplx.Abs(term)*4/n)
		}
		got := BandAmplitude(spectrum, stepHz, 0.5, 2)
		if inside, outside := hz >= 0.5 && hz <= 2, hz < 0.44 || hz > 2.06; inside && math.Abs(got-1000) > 20 || outside && got > 30 {
			t.Errorf("1000 W at %.3f Hz reads as %.0f W from 0.5 to 2 Hz", hz, got)
		}
	}
}

func TestBallastsEnergyIsCountedOnceAndNotAcrossASilence(t *testing.T) {
	s := New()
	for _, ms := range []int{0, 100, 100, 300, 200, 60_300} {
		word := wire.Telemetry{At: epoch.Add(time.Duration(ms) * time.Millisecond), Nodes: 1, Draw: 5000}
		word.Level.Ballast = 1000
		s.Record(word.At, &word)
	}
	if got := s.Picture().BallastJoules; math.Abs(got-1300) > 1e-6 {
		t.Errorf("1 kW for 0.3 s, and one second of a silence, make %v J", got)
	}
}
