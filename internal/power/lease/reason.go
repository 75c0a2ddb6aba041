package lease

// Reason is why the Steward opens a recount.
type Reason string

// The reasons.
const (
	NewFeeder     Reason = "the feeder is new"
	Restored      Reason = "the cluster has been restored"
	PrimaryDown   Reason = "its primary is down"
	NodesAstray   Reason = "some nodes cannot reach its primary"
	PrimaryUnfit  Reason = "its primary lags, or is no longer to serve"
	PrimaryBusy   Reason = "its primary has more feeders than another"
	PrimarySlow   Reason = "its primary is overloaded, and others are not"
	JoinsGroup    Reason = "it is to pool its watts with the feeders of another primary"
	CapCut        Reason = "a cap was cut during its last recount"
	Stuck         Reason = "its last recount is stuck"
	ShareFalls    Reason = "its share falls"
	ShareRises    Reason = "its share rises"
	RatingChanges Reason = "its surge rating changes"
	NodesChange   Reason = "its nodes have changed"
	PartChanges   Reason = "its allocations change"
	ReachChanges  Reason = "the watts that it may import change"
	WattsFrozen   Reason = "some of its watts are unaccounted for"
)
