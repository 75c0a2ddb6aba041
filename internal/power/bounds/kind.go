package bounds

// Kind is a sort of bound. Where several bounds have no room, a refusal names the one of the earliest Kind.
type Kind uint8

// The kinds.
const (
	NamedLimit Kind = iota
	OutageCap
	Curtailment
	SiteCap
	FeederCap
)

// Enforcer is the mechanism that keeps the draw within a bound.
type Enforcer uint8

// The enforcers.
const (
	// Recounts keep the leases within the lowest such bound of the site or of a feeder: see package lease.
	Recounts Enforcer = iota
	// Slices give each node a ceiling: see package wiring.
	Slices
	// Allocations are what the nodes may draw with no lease: see lease/allocation.go.
	Allocations
	// Ramps lower another bound for a time, and shed jobs: see package curtail.
	Ramps
)

// kinds has all that tells one Kind from another.
var kinds = [...]struct {
	name     string
	enforcer Enforcer
	// proof is the term that must be within the bound for it to be in force.
	proof Term
	// beside is added to every question that counts [Always].
	beside sum
}{
	NamedLimit: {name: "limit", enforcer: Slices, proof: Confirmed},
	OutageCap:  {name: "outage cap", enforcer: Allocations, proof: Unleased},
	// A utility meters the draw and knows nothing of floors. So idle accelerators help to meet its order, and so do jobs that can be shed.
	Curtailment: {name: "curtailment", enforcer: Ramps, proof: Drawn, beside: sum{counts: []Term{Shielded}, credits: []Term{Undrawn, Sheddable}}},
	SiteCap:     {name: "cap", enforcer: Recounts, proof: Confirmed},
	FeederCap:   {name: "cap", enforcer: Recounts, proof: Confirmed},
}

// String returns what a refusal calls a bound of this kind.
func (k Kind) String() string { return kinds[k].name }
