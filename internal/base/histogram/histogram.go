// Package histogram counts durations in buckets about 2% wide. The counts are
// plain numbers, so they can lie in shared memory and be added across machines.
package histogram

import (
	"math"
	"time"
)

const (
	// Buckets cover a microsecond to a minute.
	Buckets   = 26 * perOctave
	perOctave = 32
)

// Counts is by bucket.
type Counts [Buckets]int64

// Bucket returns the first bucket whose upper edge is not under d, or the last.
func Bucket(d time.Duration) int {
	return min(int(math.Ceil(perOctave*math.Log2(float64(max(d, time.Microsecond))/1e3))), Buckets-1)
}

// Merge adds other's counts, or with a sign of −1 takes them away.
func (c *Counts) Merge(other *Counts, sign int64) {
	for i, count := range other {
		c[i] += sign * count
	}
}

// Total returns how many durations were counted.
func (c *Counts) Total() (total int64) {
	for _, count := range c {
		total += count
	}
	return total
}

// Quantile returns a duration that this part of those counted did not exceed.
func (c *Counts) Quantile(part float64) time.Duration {
	left := int64(math.Ceil(part * float64(c.Total())))
	for i, count := range c {
		if left -= count; left <= 0 {
			return time.Duration(1e3 * math.Exp2(float64(i)/perOctave))
		}
	}
	return 0
}
