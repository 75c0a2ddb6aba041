package bounds

// Question says what room is wanted for. One whose answer lasts, such as a refusal, goes by [Row.Ordered], since a
// curtailment passes. One about the grants or the next start goes by [Row.Present].
type Question uint8

// The questions.
const (
	// AtFloors is what the order leaves with every node at its floor. A bound with no such room can never be in force.
	AtFloors Question = iota
	// ToRise is how far a node's floor may rise. No grant can take those watts back.
	ToRise
	// BesideFaults is the room of the floors that wait to be covered. Unlike ToRise it counts what may soon pass, so it only delays them.
	BesideFaults
	// DrawnBesideFaults is BesideFaults for a bound on the draw, which idle accelerators help to keep.
	DrawnBesideFaults

	// ForJobs is what the present figure leaves above the floors.
	ForJobs
	// ForOrdinaryJobs is ForJobs with every protected job at its peak.
	ForOrdinaryJobs
	// AtPeaks is ForJobs with every accelerator at its peak. A bound that has such room binds nothing.
	AtPeaks
	// WhenEmpty is what jobs could be admitted on if none ran.
	WhenEmpty
	// Headroom is what is left with every job at the least level, if no accelerator were suspect. The applier checks a start by it.
	Headroom
	// ToAdmit is Headroom beside the suspect accelerators. Whoever chooses what to start goes by it.
	ToAdmit

	// ToLease is how far the leases may rise.
	ToLease
	// ToCover is what the leases and the imports leave. A new floor is reserved once this is not negative.
	ToCover
	// DuringCut is what the shares may keep while a lower figure comes into force. It counts waiting machines at their idle draw.
	DuringCut
	// ToEndCut is what is left of that at the worst draw. The grants are known to fit the present figure once this is not negative.
	ToEndCut
)

// sum is some terms that take room, and some that give it. A credit is never negative, and the dearest to work out comes last.
type sum struct{ counts, credits []Term }

// figure is one of a Row's.
type figure uint8

const (
	ordered figure = iota
	present
)

// questions has all the arithmetic.
var questions = [...]struct {
	figure figure
	sum
}{
	AtFloors:     {ordered, sum{counts: []Term{Floors}}},
	ToRise:       {ordered, sum{counts: []Term{Always, Unrecorded}}},
	BesideFaults: {ordered, sum{counts: []Term{Floors, Faults}}},

	DrawnBesideFaults: {ordered, sum{counts: []Term{Floors, Faults}, credits: []Term{Undrawn}}},

	ForJobs:         {present, sum{counts: []Term{Floors}}},
	ForOrdinaryJobs: {present, sum{counts: []Term{Floors, Shielded}}},
	AtPeaks:         {present, sum{counts: []Term{Floors, Span}}},
	WhenEmpty:       {present, sum{counts: []Term{Floors, Suspect}}},
	Headroom:        {present, sum{counts: []Term{Floors, Needs}, credits: []Term{Lent}}},
	ToAdmit:         {present, sum{counts: []Term{Floors, Needs, Suspect}, credits: []Term{SuspectNeeds, Lent}}},

	ToLease:   {present, sum{counts: []Term{Floors, Leased}}},
	ToCover:   {present, sum{counts: []Term{Floors, Leased, Imported}}},
	DuringCut: {present, sum{counts: []Term{Floors}, credits: []Term{Deferred}}},
	ToEndCut:  {present, sum{counts: []Term{Floors, Drawable}, credits: []Term{Deferred}}},
}
