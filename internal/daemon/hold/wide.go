package hold

import (
	"slices"
	"time"
)

// The licences that are allowed must be powered wherever Slurm uses them, so they leave out the free accelerators of nodes
// in the shadow, whose peaks the caps have paid for already. A job that lacks licences, and could use those nodes, is
// therefore given a wide opening. Other nodes are closed until every free accelerator on the rest has its watts,
// and the job is offered a licence for each that suits it.

// paidFor returns how many free accelerators need no watts, on the hosts that suit. It counts none
// while a cap is under what its nodes may draw with no job governed, since those watts are then not there.
func (s *survey) paidFor(suits func(host) bool) int {
	if slices.ContainsFunc(s.caps, func(c *supply) bool { return c.spare+c.taken < 0 }) {
		return 0
	}
	return idleOn(s.paid, suits)
}

func idleOn(nodes []*berth, suits func(host) bool) (idle int) {
	for _, b := range nodes {
		if slices.ContainsFunc(b.hosts, suits) {
			idle += b.idle
		}
	}
	return idle
}

// widely returns the hosts that a wide opening closes, and the licences that it offers, which are none if it
// would not help. While watts are kept for the next job, it closes every host that would use them.
func (s *survey) widely(rank func(host) int, suits func(host) bool, keeps bool) (closed map[string]bool, offer int) {
	paid := s.paidFor(suits)
	if paid == 0 {
		return nil, 0
	}
	if keeps {
		return s.allClosed(), paid
	}
	closed = s.closeBeyond(s.caps, rank)
	return closed, paid + idleOn(s.nodes, func(h host) bool { return suits(h) && !closed[h.name] })
}

// allClosed returns all the hosts whose jobs need watts.
func (s *survey) allClosed() map[string]bool {
	closed := map[string]bool{}
	for _, b := range s.nodes {
		for _, h := range b.hosts {
			closed[h.name] = true
		}
	}
	return closed
}

// misleads reports whether Slurm's reasons may still be those of a wide opening, in which a job that lacks watts is said to lack nodes.
func (o *openings) misleads(now time.Time) bool { return o.wide && now.Sub(o.began) < 2*openFor }
