package smilog

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// likelyGPUs is the most that one node is likely to have.
const likelyGPUs = 16

// cards counts how often the card behind a GPU's name changes to one that was there before, as its uuid or serial tells.
type cards struct {
	latest  map[string]string
	known   map[string]bool
	changes int
}

func newCards() cards { return cards{latest: map[string]string{}, known: map[string]bool{}} }

func (c *cards) see(name, card string) {
	if c.latest[name] == card {
		return
	}
	card = strings.Clone(card)
	if c.known[card] {
		c.changes++
	} else if len(c.known) < MaxGPUs {
		c.known[card] = true
	}
	c.latest[strings.Clone(name)] = card
}

// checkDistinct refuses readings that often differ at one instant: they are of
// several GPUs, or their timestamps have been rounded.
func checkDistinct(gpu *GPU) error {
	clashes := 0
	for i := 1; i < len(gpu.Samples); i++ {
		if gpu.Samples[i].At == gpu.Samples[i-1].At {
			clashes++
		}
	}
	if clashes > 1+len(gpu.Samples)/10 {
		return fmt.Errorf("%d readings share their timestamp with another of the same GPU; "+
			"keep the milliseconds, and log the index column", clashes)
	}
	return nil
}

// unweave splits the rows of a log that does not name its GPUs. nvidia-smi
// writes a row for each in a burst, and then sleeps. Rows that are named, as by their host,
// are from a script that may log one figure for each name, so their bursts must be plainer.
func unweave(rows []Sample, named bool) []GPU {
	whole := []GPU{{Name: "0", Samples: rows}}
	if len(rows) < 8 {
		return whole
	}
	pause := (rows[len(rows)-1].At - rows[0].At) / time.Duration(len(rows)-1)
	var bursts [][]Sample
	sizes := map[int]int{}
	for from, i := 0, 1; i <= len(rows); i++ {
		if i == len(rows) || rows[i].At-rows[i-1].At > pause*5/4 {
			bursts, sizes[i-from] = append(bursts, rows[from:i]), sizes[i-from]+1
			from = i
		}
	}
	size := len(bursts[len(bursts)/2])
	// Timestamps cut to the second make bursts too, but all at one instant.
	rounded := !slices.ContainsFunc(rows, func(s Sample) bool { return s.At%time.Second != 0 })
	if size < 2 || size > 64 || len(bursts) < 4 || 10*sizes[size]*size < 8*len(rows) || rounded || named && !restsBetween(bursts) {
		return whole
	}
	gpus := make([]GPU, size)
	for _, burst := range bursts {
		for i := 0; len(burst) == size && i < size; i++ {
			gpus[i].Name, gpus[i].Samples = fmt.Sprint(i), append(gpus[i].Samples, burst[i])
		}
	}
	if size == 2 && slices.Equal(gpus[0].Samples, gpus[1].Samples) { // each row was delivered twice
		return whole
	}
	return gpus
}

// restsBetween reports whether the pauses between bursts are longer than the bursts, and over 2.5 times the steps within them.
// One GPU's readings that skip a tick now and then, or whose times are rounded, come to twice at most.
func restsBetween(bursts [][]Sample) bool {
	var within, between, steps time.Duration
	for i, burst := range bursts[:len(bursts)-1] {
		last := burst[len(burst)-1].At
		within, steps, between = within+last-burst[0].At, steps+time.Duration(len(burst)-1), between+bursts[i+1][0].At-last
	}
	return between > within && between/time.Duration(len(bursts)-1) > within/max(steps, 1)*5/2
}
