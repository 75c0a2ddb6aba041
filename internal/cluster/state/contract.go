package state

import (
	"fmt"
	"slices"
	"time"

	"splay/internal/power/corridor"
)

// Sealing is the operator's word on when the corridor, and not feedback, keeps the site's limits.
type Sealing uint8

// The ways of sealing. Their numbers are stored.
const (
	// SealAuto seals a site that has a grid's limit, or a swing budget and giant jobs.
	SealAuto Sealing = iota
	// SealAlways seals any site that has a limit or a budget. It gains the guarantee on a site of many small jobs. It
	// is not the default because such a site then burns about 16% of its draw, where feedback burns none, and loses
	// 3% of its goodput. Turn it on where a breach costs more than that. See journal/corridor.md.
	SealAlways
	SealNever
)

// Sealings names the ways of sealing, as the command line does.
var Sealings = [...]string{SealAuto: "auto", SealAlways: "on", SealNever: "off"}

// Contract is what the site owes its grid beside [Swing.Budget], and how it keeps both.
type Contract struct {
	Limits  []corridor.Limit `cbor:"115,keyasint,omitempty"`
	Sealing Sealing          `cbor:"116,keyasint,omitempty"`
	// Sealed is the leader's decision.
	Sealed bool `cbor:"117,keyasint,omitempty"`
	// Lending is the leader's too: see [State.Lending].
	Lending corridor.Lending `cbor:"1900,keyasint,omitzero" since:"5"`
}

// Contract returns the contract. The caller must not change its limits.
func (s *State) Contract() Contract { return s.head.Contract }

// Limits returns the swing budget, if the operator has set one, and then the contract's limits.
func (s *State) Limits() []corridor.Limit {
	if budget := s.head.Swing.Budget; budget > 0 {
		return append([]corridor.Limit{{Window: time.Minute, Watts: budget}}, s.head.Contract.Limits...)
	}
	return s.head.Contract.Limits
}

// checkContract checks the parts of the command that change the contract.
func (c *SetSwing) checkContract() *Refusal {
	if c.Sealing != nil && int(*c.Sealing) >= len(Sealings) {
		return refuse(Invalid, "seal: %d is not a way of sealing", *c.Sealing)
	}
	if len(c.Limits) > corridor.MaxLimits {
		return refuse(Invalid, "limits: %d are more than %d", len(c.Limits), corridor.MaxLimits)
	}
	for _, limit := range c.Limits {
		if err := limit.Check(); err != nil {
			return refuse(Invalid, "limit: %v", err)
		}
	}
	return nil
}

// setContract applies those parts, and reports whether they changed anything.
func (s *State) setContract(c *SetSwing) (changed bool, refusal *Refusal) {
	old := s.head.Contract
	next := old
	for _, limit := range c.Limits {
		next.Limits = slices.Clone(next.Limits)
		switch at := slices.IndexFunc(next.Limits, limit.SameMeasure); {
		case at >= 0 && limit.Watts == 0:
			next.Limits = slices.Delete(next.Limits, at, at+1)
		case at >= 0:
			next.Limits[at] = limit
		case limit.Watts > 0:
			next.Limits = append(next.Limits, limit)
		}
	}
	if len(next.Limits) > corridor.MaxLimits {
		return false, refuse(Conflict, "a site may have %d limits beside its swing budget: remove one first", corridor.MaxLimits)
	}
	if len(next.Limits) == 0 {
		next.Limits = nil
	}
	if c.Sealing != nil {
		next.Sealing = *c.Sealing
	}
	if c.Sealed != nil {
		next.Sealed = *c.Sealed
	}
	s.head.Contract = next
	return next.Sealing != old.Sealing || next.Sealed != old.Sealed || !slices.Equal(next.Limits, old.Limits), nil
}

// limitSubjects names the limits that the command sets, for its [Ticket].
func (c *SetSwing) limitSubjects() (subjects []string) {
	for _, limit := range c.Limits {
		subjects = append(subjects, fmt.Sprint("swing/limit ", int64(limit.Window), limit.FromHz, limit.ToHz))
	}
	return subjects
}
