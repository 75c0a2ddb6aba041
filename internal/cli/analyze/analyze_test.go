package analyze

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"splay/internal/cli/smilog"
)

// load is a job's draw against time, in seconds.
type load func(t float64) float64

func pulses(period, duty, phase, high, low float64) load {
	return func(t float64) float64 {
		if math.Mod(t/period+phase, 1) < duty {
			return high
		}
		return low
	}
}

// record logs loads for two minutes as nvidia-smi would: about ten times a
// second, from rough sensors that are refreshed at times of their own.
func record(name string, seed uint64, loads ...load) Source {
	random, log := rand.New(rand.NewPCG(seed, 3)), &smilog.Log{Column: "power.draw.instant"}
	for i, load := range loads {
		gpu, refresh := smilog.GPU{Name: fmt.Sprint(i)}, random.Float64()
		for t := 1.0; t < 121; t += 0.103 {
			watts := load((math.Floor(t*10+refresh)-refresh)/10) * (1 + 0.04*random.NormFloat64())
			gpu.Samples = append(gpu.Samples, smilog.Sample{At: 1.7e18 + time.Duration(t*1e9), Watts: watts})
		}
		log.GPUs = append(log.GPUs, gpu)
	}
	return Source{Name: name, Log: log}
}

func analyzed(t *testing.T, sources ...Source) (*Result, string) {
	t.Helper()
	r, err := Analyze(sources)
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	if err := r.Print(&text, strings.TrimSpace); err != nil {
		t.Fatal(err)
	}
	return r, text.String()
}

func TestEachJobOfANodeIsFound(t *testing.T) {
	gang, step := pulses(3, 0.7, 0, 650, 150), pulses(2, 0.75, 0, 600, 200)
	pausing := func(t float64) float64 {
		if t = math.Mod(t, 11.5); t > 10 {
			return 200
		}
		return step(t)
	}
	gentle := pulses(4, 0.6, 0, 650, 480)
	late := func(t float64) float64 {
		if t < 30 {
			return 70
		}
		return gentle(t)
	}
	r, text := analyzed(t, record("node", 1, gang, gang, pausing, late, pulses(1, 1, 0, 70, 70), gang))
	want := []Job{
		{GPUs: []string{"0", "1", "5"}, Period: 3, Duty: 0.7, High: 1950, Low: 450},
		{GPUs: []string{"2"}, Period: 2, Duty: 0.75, Every: 5, Pause: 1.5, High: 600, Low: 200},
		{GPUs: []string{"3"}, Period: 4, Duty: 0.6, High: 650, Low: 480},
		{GPUs: []string{"4"}, High: 70, Low: 70},
	}
	if len(r.Jobs) != len(want) {
		t.Fatal(text)
	}
	for i, w := range want {
		j := r.Jobs[i]
		if fmt.Sprint(j.GPUs) != fmt.Sprint(w.GPUs) || j.Every != w.Every || math.Abs(j.Period-w.Period) > 0.03 ||
			math.Abs(j.Duty-w.Duty) > 0.03 || math.Abs(j.Pause-w.Pause) > 0.1 || math.Abs(j.Swing()-w.Swing()) > 5+0.02*w.High {
			t.Errorf("want %+v in\n%s", w, text)
		}
	}
}

func TestALockIsToldFromChance(t *testing.T) {
	for name, c := range map[string]struct {
		phase    func(node int) float64
		harmonic int
	}{
		"in step":      {func(int) float64 { return 0 }, 1},
		"two clusters": {func(node int) float64 { return float64(node%2) / 2 }, 2},
		"scattered":    {func(node int) float64 { return float64(node*node) * math.Phi }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var sources []Source
			for node := range 40 {
				sources = append(sources, record(fmt.Sprint("node", node), uint64(node), pulses(3, 0.7, c.phase(node), 650, 150)))
			}
			r, text := analyzed(t, sources...)
			locked := c.harmonic > 0
			if strings.Contains(text, "IN STEP") != locked || (r.Site.Swing > 3*r.Site.Unit) != locked ||
				locked && r.Site.Cohorts[0].Order[c.harmonic-1] < 0.9 {
				t.Error(text)
			}
		})
	}
}

func TestLogsOfDifferentTimesAreNotAddedUp(t *testing.T) {
	a, b := record("a", 1, pulses(3, 0.7, 0, 650, 150)), record("b", 2, pulses(3, 0.7, 0, 650, 150))
	for i := range b.GPUs[0].Samples {
		b.GPUs[0].Samples[i].At += time.Hour
	}
	if r, text := analyzed(t, a, b); r.Site != nil || !strings.Contains(text, "time zones") || r.Jobs[1].Steady < 0.8 {
		t.Error(text)
	}
}

func TestLogsWithNoDatesAreNotAddedUp(t *testing.T) {
	a, b := record("a", 1, pulses(3, 0.7, 0, 650, 150)), record("b", 2, pulses(3, 0.7, 0, 650, 150))
	b.Undated = true
	if r, text := analyzed(t, a, b); r.Site != nil || !strings.Contains(text, "no dates") {
		t.Error(text)
	}
}

// amid is a job that runs from 15 to 95 s, and that loads and unloads in steps on an idle GPU.
func amid(job load) load {
	return func(t float64) float64 {
		switch {
		case t < 10 || t > 105:
			return 20
		case t < 15 || t > 95:
			return 110
		}
		return job(t - 15)
	}
}

func TestWhatSurroundsARhythmIsNotTakenForIt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	rippled := func(t float64) float64 {
		if watts := pulses(18, 0.6, 0, 400, 180)(t); watts < 400 || random.IntN(4) > 0 {
			return watts
		}
		return 170 + 200*random.Float64()
	}
	restless := func(t float64) float64 { // the idle GPU has a small rhythm of its own
		if t < 50 {
			return pulses(4, 0.3, 0, 120, 70)(t)
		}
		return 550
	}
	checkpoints := func(t float64) float64 {
		if t > 20 && t < 28 || t > 61 && t < 70 {
			return 150
		}
		return 550
	}
	for name, c := range map[string]struct {
		loads         []load
		period, swing float64
	}{
		"ripple in compute":  {[]load{rippled}, 18, 220},
		"idle at both ends":  {[]load{amid(pulses(13, 0.77, 0, 180, 100))}, 13, 80},
		"flat after idling":  {[]load{amid(pulses(1, 1, 0, 300, 300))}, 0, 0},
		"a restless idle":    {[]load{restless}, 0, 0},
		"two checkpoints":    {[]load{amid(checkpoints), amid(checkpoints)}, 0, 800},
		"one rank is early":  {[]load{pulses(17, 0.06, 0.03, 430, 150), pulses(17, 0.06, 0, 430, 150)}, 17, 560},
		"the shortest cycle": {[]load{pulses(0.8, 0.6, 0, 600, 200)}, 0.8, 400},
	} {
		r, text := analyzed(t, record(name, 1, c.loads...))
		if j := r.Jobs[0]; len(r.Jobs) > 1 || math.Abs(j.Period-c.period) > 0.02*c.period || math.Abs(j.Swing()-c.swing) > 0.06*j.High {
			t.Errorf("want one job of %v s and %v W in\n%s", c.period, c.swing, text)
		}
	}
}

func TestTheSpectrumIsOfTheTimeWithARhythm(t *testing.T) {
	r, text := analyzed(t, record("node", 1, amid(pulses(10.5, 0.52, 0, 680, 540))))
	if len(r.Site.Lines) == 0 || math.Abs(r.Site.Lines[0].Period-10.5) > 0.25 {
		t.Error(text)
	}
}

func TestAChangeOfPeriodIsNoted(t *testing.T) {
	r, text := analyzed(t, record("node", 1, func(t float64) float64 {
		if t < 60 {
			return pulses(4, 0.5, 0, 600, 200)(t)
		}
		return pulses(10, 0.2, 0, 600, 200)(t)
	}))
	if j := r.Jobs[0]; math.Abs(j.Period-4) > 0.05 || math.Abs(j.beat.other.Seconds()-10) > 0.1 || !strings.Contains(text, "part of the time") {
		t.Error(text)
	}
}

// Bursts of random length, as from a server of requests, fall into four alike now and then.
func TestRandomBurstsHaveNoRhythm(t *testing.T) {
	const logs = 400
	found := 0
	for seed := range uint64(logs) {
		random := rand.New(rand.NewPCG(seed, 5))
		mean, until, busy, smooth := 0.2*math.Pow(50, random.Float64()), 0.0, false, 200.0
		r, _ := analyzed(t, record("server", seed, func(t float64) float64 {
			for until < t {
				until, busy = until+mean*random.ExpFloat64(), !busy
			}
			watts := map[bool]float64{true: 600, false: 200}[busy]
			smooth += (watts - smooth) / float64(1+seed%2*5) // every other sensor is slow
			return smooth
		}))
		if r.Jobs[0].Period > 0 {
			found++
		}
	}
	if t.Logf("%d of %d", found, logs); found > logs/100 {
		t.Errorf("found a rhythm in %d of %d", found, logs)
	}
}
