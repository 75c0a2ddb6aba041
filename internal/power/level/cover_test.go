package level

import (
	"math/rand/v2"
	"testing"
	"time"

	"splay/internal/base/site"
)

func TestAGrantCoversTheLimitsThatItWasWorkedOutFor(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100_000 {
		cover := Cover{Ratio: random.Float32() * float32(random.IntN(3)), Credit: site.Watts(random.IntN(9000))}
		floor, limits := site.Watts(1+random.IntN(20_000)), site.Watts(random.IntN(30_000))
		grant := cover.Grant(limits, floor, random.Float32()*float32(random.IntN(2)))
		most := cover.Limits(grant, floor)
		if grant < 0 || grant > limits || most < limits ||
			float64(floor+most) > float64(1+cover.Ratio)*float64(floor+grant)+0.01 || most-grant > cover.Credit {
			t.Fatalf("%+v over a floor of %v: limits of %v need %v, which covers %v", cover, floor, limits, grant, most)
		}
	}
}

// These jobs draw only four fifths of what their limits are above the floor.
func TestUnderARatingTheDrawAndNotTheLimitsFillsTheShare(t *testing.T) {
	slack := computing()
	slack.Slack = 0.2
	for name, c := range map[string]struct {
		cover       Cover
		sensorError float64
		limit       site.Watts
	}{
		"no rating":                         {Cover{}, 0, 1400},
		"a rating":                          {Cover{0.25, 10_000}, 0, 1600},
		"a slight rating":                   {Cover{0.05, 10_000}, 0, 1470},
		"an empty bucket":                   {Cover{0.25, 0}, 0, 1400},
		"sensors that may read low":         {Cover{0.25, 10_000}, 0.05, 1517},
		"sensors that may read far too low": {Cover{0.25, 10_000}, 0.5, 1400},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 1400, slack)
			b.cover, b.hw.SensorError = c.cover, c.sensorError
			b.run(time.Minute)
			b.expect(c.limit)
		})
	}
}

func TestTheSensorsCorrectTheForecast(t *testing.T) {
	b := newBench(t, 1400, computing())
	b.cover, b.sensed = Cover{0.25, 10_000}, 0.9
	b.run(90 * time.Second)
	b.expect(1555)
}
