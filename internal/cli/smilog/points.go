package smilog

import (
	"errors"
	"regexp"
	"strings"
)

// leastIdleWatts is less than any accelerator draws.
const leastIdleWatts = 4

var mayGroupThousands = regexp.MustCompile(`^[1-9]\d{0,2}\.\d{3} ?[kmW]*$`)

// points counts how a log's powers are written, to tell a point that groups thousands, as in 1.170, from a decimal one.
type points struct {
	whole, decimal, either int
	// highest is the most that one which may be either means, if its point is decimal.
	highest float64
}

func (p *points) see(cell string, watts float64) {
	switch {
	case watts == 0:
	case !strings.Contains(cell, "."):
		p.whole++
	case 1000*watts <= mostWatts && mayGroupThousands.MatchString(cell):
		p.either++
		p.highest = max(p.highest, watts)
	default:
		p.decimal++
	}
}

func (p *points) check() error {
	if p.either > 0 && p.decimal == 0 && (p.whole > 0 || p.highest < leastIdleWatts) {
		return errors.New("the point in powers such as 1.170 seems to be a thousands separator; save them without one")
	}
	return nil
}
