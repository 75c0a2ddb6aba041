package state

import (
	"fmt"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/corridor"
	"splay/internal/power/lease"
	"splay/internal/power/rhythm"
	"splay/internal/power/wire"
)

// Command is one change to the State. It sets one of the pointers, or else any of the slices.
type Command struct {
	// By names who asked, for the record.
	By string `cbor:"1,keyasint,omitempty"`
	// At and Origin are set by the proposing controller.
	At     site.Time `cbor:"2,keyasint,omitempty"`
	Origin Origin    `cbor:"3,keyasint,omitzero"`
	// Bearer is the id of the token that asked. The command is refused if that has been revoked.
	Bearer string `cbor:"5,keyasint,omitempty" since:"2,optional"`
	// Ticket is the same in every copy of a change. DrawTicket asks for one, and does nothing else.
	Ticket     Ticket `cbor:"6,keyasint,omitzero" since:"2"`
	DrawTicket bool   `cbor:"7,keyasint,omitempty" since:"2"`
	// SentAfter goes with a Ticket that a controller drew for a caller who sent none. The call is known only to be
	// later than this many tickets: see [State.MayUndo].
	SentAfter *uint64 `cbor:"610,keyasint,omitempty" since:"4,optional"`
	// Member only uses the Ticket, for a change to this controller's membership that Raft is then to make.
	Member site.ControllerID `cbor:"8,keyasint,omitempty" since:"2"`
	// Roomy gives Submit and Enrol the limits of format 3. The proposing controller sets it.
	Roomy bool `cbor:"450,keyasint,omitempty" since:"3,optional"`

	Submit *Submit `cbor:"10,keyasint,omitempty"`
	Cancel *Cancel `cbor:"11,keyasint,omitempty"`
	// Cancels ends many jobs, and passes over any that has finished.
	Cancels  []Cancel  `cbor:"12,keyasint,omitempty" since:"1"`
	SetQuota *SetQuota `cbor:"13,keyasint,omitempty" since:"1"`
	// CancelsNext goes with Cancels, and names the queued jobs that further pages are to end.
	CancelsNext *Selection `cbor:"640,keyasint,omitempty" since:"4,optional"`

	SignalJob  *SignalJob  `cbor:"1750,keyasint,omitempty" since:"5"`
	RequeueJob *RequeueJob `cbor:"1751,keyasint,omitempty" since:"5"`
	UpdateJob  *UpdateJob  `cbor:"2111,keyasint,omitempty" since:"5"`
	// OpenSession is only for the record.
	OpenSession *OpenSession `cbor:"2080,keyasint,omitempty" since:"5"`
	// Explain goes with Submit, and makes its jobs [Job.Explained]. The proposing controller sets it.
	Explain bool `cbor:"1752,keyasint,omitempty" since:"5,optional"`

	// Enrol adds a node. With a known name and the same proof it returns the same
	// id and updates what the node's floor does not depend on.
	Enrol *NodeSpec `cbor:"20,keyasint,omitempty"`
	// Rebase goes with Enrol, from a node that states another base than it has.
	Rebase bool `cbor:"220,keyasint,omitempty" since:"3"`
	// TakesEra goes with Enrol, from a node that has shown a credential of its [Node.NextEra].
	TakesEra bool `cbor:"753,keyasint,omitempty" since:"4,optional"`
	// Regardless goes with Enrol, from a node that is going to draw its new floor whatever the answer is.
	Regardless bool `cbor:"510,keyasint,omitempty" since:"4,optional"`
	// Called goes with Enrol, from a machine that was heard with such a floor while a restore had forgotten it.
	Called bool `cbor:"870,keyasint,omitempty" since:"4,optional"`
	// Settles goes with Enrol, from a node that runs nothing but what this cluster has assigned to it.
	Settles    bool        `cbor:"61,keyasint,omitempty" since:"2,optional"`
	Drain      *Drain      `cbor:"21,keyasint,omitempty"`
	RevokeNode *RevokeNode `cbor:"22,keyasint,omitempty"`
	RemoveNode *RemoveNode `cbor:"23,keyasint,omitempty"`
	Adopt      *Adopt      `cbor:"60,keyasint,omitempty" since:"1"`

	// Former goes with Enrol, from a node that a restore has forgotten. It lists the node. With Settles it only settles
	// the node, which may also be a revoked one.
	Former Former `cbor:"63,keyasint,omitzero" since:"2"`

	// Claim, Progress and Pulled are a node's own, as Adopt is.
	Claim    *Claim    `cbor:"24,keyasint,omitempty" since:"2"`
	Progress *Progress `cbor:"25,keyasint,omitempty" since:"2"`
	Pulled   *Pulled   `cbor:"2100,keyasint,omitempty" since:"5"`

	SetSecret *SetSecret `cbor:"2101,keyasint,omitempty" since:"5"`

	SetProvider *SetProvider `cbor:"2160,keyasint,omitempty" since:"5"`
	RenewSignIn *RenewSignIn `cbor:"2161,keyasint,omitempty" since:"5"`
	FreeNames   *FreeNames   `cbor:"2162,keyasint,omitempty" since:"6"`
	// Described goes with a sign-in's IssueToken or RenewSignIn. It is the [State.ProviderDigest] by which the rights were worked out.
	Described uint64 `cbor:"2163,keyasint,omitempty" since:"6,optional"`

	SetOutageCap *SetOutageCap `cbor:"100,keyasint,omitempty" since:"3"`
	Unlock       *Unlock       `cbor:"213,keyasint,omitempty" since:"3"`
	SetLeast     *SetLeast     `cbor:"210,keyasint,omitempty" since:"3"`
	Down         *Down         `cbor:"101,keyasint,omitempty" since:"3"`
	Stop         *Stop         `cbor:"200,keyasint,omitempty" since:"3"`
	// Resumes goes with Enrol, and takes back every Stop up to this boot number.
	Resumes uint64 `cbor:"201,keyasint,omitempty" since:"3,optional"`

	SetCap       *SetCap      `cbor:"30,keyasint,omitempty"`
	IssueToken   *Token       `cbor:"31,keyasint,omitempty"`
	RevokeToken  *RevokeToken `cbor:"32,keyasint,omitempty"`
	SetSwing     *SetSwing    `cbor:"33,keyasint,omitempty" since:"1"`
	SetAllocator *Allocator   `cbor:"34,keyasint,omitempty" since:"1"`

	// SetWiring replaces the list of the site's nodes.
	SetWiring *Wiring `cbor:"160,keyasint,omitempty" since:"3"`
	// LowerLimits stands alone in a command, as a pointer does.
	LowerLimits []LimitCap `cbor:"240,keyasint,omitempty" since:"3"`
	Sources     *Sources   `cbor:"241,keyasint,omitempty" since:"3"`
	Fit         *Fit       `cbor:"242,keyasint,omitempty" since:"3"`
	Metered     []Metered  `cbor:"243,keyasint,omitempty" since:"3"`
	SetRaises   *SetRaises `cbor:"475,keyasint,omitempty" since:"3"`

	SetShareWeights *SetShareWeights `cbor:"476,keyasint,omitempty" since:"3"`
	// LendRoom is the leader's, and replaces [State.Lending].
	LendRoom *corridor.Lending `cbor:"1900,keyasint,omitempty" since:"5"`

	// Curb is the leader's, and may go with the slices.
	Curtail        *Curtail        `cbor:"260,keyasint,omitempty" since:"3"`
	EndCurtailment *EndCurtailment `cbor:"261,keyasint,omitempty" since:"3"`
	Curb           *Curb           `cbor:"262,keyasint,omitempty" since:"3"`

	SetProject        *SetProject        `cbor:"350,keyasint,omitempty" since:"3"`
	SetDefaultProject *SetDefaultProject `cbor:"351,keyasint,omitempty" since:"3"`

	SetPrivacy *SetPrivacy `cbor:"2112,keyasint,omitempty" since:"5"`

	// These are only for the record of events.
	Election *Election `cbor:"352,keyasint,omitempty" since:"3"`
	Contact  *Contact  `cbor:"353,keyasint,omitempty" since:"3"`
	Note     *Note     `cbor:"354,keyasint,omitempty" since:"3"`
	Reform   *Reform   `cbor:"355,keyasint,omitempty" since:"3,optional"`

	// These end the two holds that a restore begins with.
	ConfirmCap   *ConfirmCap   `cbor:"38,keyasint,omitempty" since:"1"`
	ReleaseQueue *ReleaseQueue `cbor:"39,keyasint,omitempty" since:"1"`

	// The rest are proposed by the controllers themselves.

	// Upgrade raises the cluster's version: see [State.Version].
	Upgrade Version `cbor:"4,keyasint,omitempty" since:"2"`

	Starts   []Start        `cbor:"40,keyasint,omitempty"`
	Ends     []End          `cbor:"41,keyasint,omitempty"`
	Overruns []Overrun      `cbor:"42,keyasint,omitempty"`
	Offsets  []SetOffset    `cbor:"43,keyasint,omitempty"`
	Energy   []Energy       `cbor:"44,keyasint,omitempty"`
	Recounts []lease.Change `cbor:"45,keyasint,omitempty"`
	// InOrder skips all the Starts after one that is skipped, so that none takes the turn of a job ahead of it.
	InOrder bool `cbor:"50,keyasint,omitempty" since:"2,optional"`
	// Phased has the Starts wait for their claims: see [Phase].
	Phased bool `cbor:"140,keyasint,omitempty" since:"3,optional"`
	// Panels goes with Starts, and has the witnesses of those that have any.
	Panels map[site.JobID][]Panel `cbor:"1640,keyasint,omitempty" since:"5,optional"`
	// Silent goes with Starts and Draws. It is what the leader keeps under each cap for silent nodes, which the state cannot know.
	Silent Load `cbor:"562,keyasint,omitempty" since:"4,optional"`
	// ClosedMeters follow the Energy that they counted.
	ClosedMeters []ClosedMeter `cbor:"49,keyasint,omitempty" since:"2,optional"`
	// Measured is the time that the Energy covers.
	Measured  []Measured `cbor:"175,keyasint,omitempty" since:"3,optional"`
	Slowdowns []Slowdown `cbor:"181,keyasint,omitempty" since:"3,optional"`
	Hold      *Hold      `cbor:"182,keyasint,omitempty" since:"3"`
	// Estimated is the part of Energy that was used beside ballast.
	Estimated []Energy `cbor:"2181,keyasint,omitempty" since:"5,optional"`
	// Awakens says that the proposing controller has seen no change since long before it started. That controller sets it.
	Awakens bool `cbor:"612,keyasint,omitempty" since:"4,optional"`
	// ClockDoubt replaces [State.ClockDoubt]. It rides on any command, so that none is dated by a new site clock ahead of it.
	ClockDoubt *ClockDoubt `cbor:"2180,keyasint,omitempty" since:"5,optional"`
	// Witnessed ends [State.Unwitnessed].
	Witnessed bool `cbor:"611,keyasint,omitempty" since:"4"`
	// Ripen asks for nothing but what follows every command: see [State.Ripe].
	Ripen bool `cbor:"183,keyasint,omitempty" since:"3"`
	// BeginMetering has the attempts that this command begins keep their [Metering].
	BeginMetering bool `cbor:"176,keyasint,omitempty" since:"3,optional"`
	// Misfits are queued jobs to judge again, because the site or a quota has changed under them: see [Job.MisfitDue].
	Misfits []site.JobID `cbor:"46,keyasint,omitempty"`
	// JudgeUnstartable is for queued jobs that fit the site, and yet could not start if every other ended.
	JudgeUnstartable *JudgeUnstartable `cbor:"1150,keyasint,omitempty" since:"5"`
	// JudgeHangs is for running jobs that have stopped computing, or have begun again.
	JudgeHangs *JudgeHangs `cbor:"1753,keyasint,omitempty" since:"5"`
	// Each of these two stands alone in a command: see [Handover].
	ReplacePanels *ReplacePanels `cbor:"2120,keyasint,omitempty" since:"5"`
	ConfirmPanel  *ConfirmPanel  `cbor:"2121,keyasint,omitempty" since:"5"`
	// Stops are lingering jobs whose turn to stop has come.
	Stops []site.JobID `cbor:"47,keyasint,omitempty"`
	// Each of these two stands alone in a command.
	SpareDarkLimits *SpareDarkLimits `cbor:"1051,keyasint,omitempty" since:"5"`
	ClockStep       *ClockStep       `cbor:"1050,keyasint,omitempty" since:"5"`
	// Skip is a step of the site clock that the running jobs' time limits do not count.
	Skip time.Duration `cbor:"48,keyasint,omitempty" since:"1"`

	Draws    []Draw    `cbor:"211,keyasint,omitempty" since:"3"`
	GiveWays []GiveWay `cbor:"212,keyasint,omitempty" since:"3"`
	// Borrowers keep the jobs' marks in step with their projects' use.
	Borrowers []MarkBorrower `cbor:"2110,keyasint,omitempty" since:"5"`
	// Recall does what [State.RecallDue] finds to be due.
	Recall bool `cbor:"214,keyasint,omitempty" since:"4"`

	Admission *Admission `cbor:"125,keyasint,omitempty" since:"3"`

	Preemptions []Preemption `cbor:"70,keyasint,omitempty" since:"1"`
	Nominations []Nominate   `cbor:"177,keyasint,omitempty" since:"3,optional"`
	Abandons    []Abandon    `cbor:"71,keyasint,omitempty" since:"1"`
	Unread      []Unread     `cbor:"2790,keyasint,omitempty" since:"6"`
	Asides      []SetAside   `cbor:"72,keyasint,omitempty" since:"1"`
	Fences      []SetFence   `cbor:"74,keyasint,omitempty" since:"2"`
	Recovery    *Recovery    `cbor:"1600,keyasint,omitempty" since:"5"`
	// Returns are nodes whose time aside is over.
	Returns []site.NodeID `cbor:"73,keyasint,omitempty" since:"1"`
}

// Origin numbers the commands of one run of one controller, so that a command
// that is proposed twice is applied once.
type Origin struct {
	_   struct{} `cbor:",toarray"`
	Run uint64
	Seq uint64
}

// Submit queues a job. Repeating a user's Key with the same Spec returns the
// same job; with another Spec it is a Conflict.
type Submit struct {
	Spec Spec   `cbor:"1,keyasint"`
	Key  string `cbor:"2,keyasint,omitempty"`
	// Array, if set, queues one job for each of these rising indexes, all or none. Their ids
	// follow one another, and the first is the result and holds the Key.
	Array []uint32 `cbor:"3,keyasint,omitempty" since:"1"`
	// From, if set, has the applier check [State.OverShare].
	From Submitter `cbor:"4,keyasint,omitempty" since:"2,optional"`
	// MemberOf, if set, is a project that the user's token makes them a member of. The job may
	// be charged to it, and is if it names none and the user has no default.
	MemberOf string `cbor:"2100,keyasint,omitempty" since:"5,optional"`
	// TokenProjects are all that the token makes the user a member of, which may include the user's default.
	TokenProjects []string `cbor:"2162,keyasint,omitempty" since:"6,optional"`
}

// count returns how many jobs the submission makes.
func (c *Submit) count() int { return max(1, len(c.Array)) }

// Cancel ends a job. Cancelling it again is a Duplicate; cancelling one that
// finished otherwise is a Conflict.
type Cancel struct {
	Job site.JobID `cbor:"1,keyasint"`
	// Linger, which the proposing controller sets, leaves a running job's tasks
	// running until [Command.Stops] names it.
	Linger bool `cbor:"2,keyasint,omitempty"`
	// Kill gives the tasks no grace period, or ends the one that they have.
	Kill bool `cbor:"3,keyasint,omitempty" since:"2"`
	// Only, if set, is the states in which the job is to be cancelled.
	Only []JobState `cbor:"4,keyasint,omitempty" since:"2,optional"`
}

// Drain keeps new jobs off a node, or with Undo lets them on again.
type Drain struct {
	Node   site.NodeID `cbor:"1,keyasint"`
	Reason string      `cbor:"2,keyasint,omitempty"`
	Undo   bool        `cbor:"3,keyasint,omitempty"`
}

// RevokeNode withdraws a node's credential for good.
type RevokeNode struct {
	Node site.NodeID `cbor:"1,keyasint"`
}

// RemoveNode is an operator's word that a node is powered off. Its floor is
// released and its tasks count as lost. To return it must enrol again.
type RemoveNode struct {
	Node site.NodeID `cbor:"1,keyasint"`
}

// SetCap orders a cap for the site or, if Feeder is set, for that feeder.
// A feeder's cap of 0 is none.
type SetCap struct {
	Watts  site.Watts     `cbor:"1,keyasint"`
	Feeder *site.FeederID `cbor:"2,keyasint,omitempty"`
	Reason string         `cbor:"3,keyasint,omitempty"`
	// Key, if set, makes a repeat of this order by the same person a Duplicate,
	// so that a retry cannot undo a later order.
	Key string `cbor:"4,keyasint,omitempty"`
	// Surge is this cap's rating. An order that states none leaves none.
	Surge site.Surge `cbor:"5,keyasint,omitzero" since:"1"`
	// LowerOnly marks an order whose caller drew no ticket, so that nothing shows how old it is.
	// It is refused if it would raise the cap or its rating, since that could undo a later cut.
	LowerOnly bool `cbor:"160,keyasint,omitempty" since:"3,optional"`
	// Sheds takes a cap that is under the floors too: see [State.CapsUnderFloors].
	Sheds bool `cbor:"260,keyasint,omitempty" since:"3,optional"`
}

// SetSwing changes those parts of the [Swing] that it sets.
type SetSwing struct {
	Budget  *site.Watts `cbor:"1,keyasint,omitempty"`
	Ballast *bool       `cbor:"2,keyasint,omitempty"`
	Second  *site.Watts `cbor:"3,keyasint,omitempty"`
	Band    *Band       `cbor:"4,keyasint,omitempty"`
	Ready   *bool       `cbor:"5,keyasint,omitempty" since:"2"`

	// The rest change the [Contract]. Each of Limits replaces the one of its window and band, or with no watts removes it.
	Limits  []corridor.Limit `cbor:"115,keyasint,omitempty" since:"3"`
	Sealing *Sealing         `cbor:"116,keyasint,omitempty" since:"3"`
	Sealed  *bool            `cbor:"117,keyasint,omitempty" since:"3"`
}

// RevokeToken withdraws a token, even one that the State never saw issued.
type RevokeToken struct {
	ID string `cbor:"1,keyasint"`
}

// Start begins an attempt at a queued job. One that no longer fits is skipped.
type Start struct {
	_         struct{} `cbor:",toarray"`
	Job       site.JobID
	Attempt   uint32
	Placement []Piece
}

// End is a node's word that a task has ended.
type End struct {
	_      struct{} `cbor:",toarray"`
	Node   site.NodeID
	Status wire.TaskStatus
}

// Overrun stops an attempt that has passed its time limit.
type Overrun struct {
	_       struct{} `cbor:",toarray"`
	Job     site.JobID
	Attempt uint32
}

// SetOffset orders a running job to fall back. It is skipped unless its Seq is new.
type SetOffset struct {
	_     struct{} `cbor:",toarray"`
	Job   site.JobID
	Seq   uint32
	Delay time.Duration
	From  site.Time
}

func (o *SetOffset) offset() rhythm.Offset {
	return rhythm.Offset{Seq: o.Seq, Delay: o.Delay, From: o.From}
}

// Energy adds to what a job and its user have used.
type Energy struct {
	_      struct{} `cbor:",toarray"`
	Job    site.JobID
	Joules int64
}

// ClosedMeter adds to [Job.ClosedJoules] what a meter had counted when its task ended or its agent restarted.
type ClosedMeter struct {
	_       struct{} `cbor:",toarray"`
	Job     site.JobID
	Attempt uint32
	Joules  int64
}

// Result is what came of a Command.
type Result struct {
	// Refusal is nil if the command was carried out. If not, nothing changed.
	Refusal *Refusal
	Job     site.JobID  // of a Submit
	Node    site.NodeID // of an Enrol
	Era     uint64      // of that node
	// SurgeRemoved is the rating that a SetCap with none has taken from a cap.
	SurgeRemoved site.Surge
	// Order is the Digest of the curtailments that a Curtail has made.
	Order uint64
	// Released says that the attempt of a Claim may begin.
	Released bool
	// Ticket is the one that was drawn.
	Ticket Ticket
	// made is the mark that a list of cancellations has left, or that its first copy did.
	made *mark
	// Duplicate reports that an earlier command had already done the same.
	Duplicate bool
}

// Code sorts refusals by what the caller can do about them.
type Code uint8

// The kinds of refusal.
const (
	Invalid   Code = iota + 1 // a field is wrong
	NeverFits                 // the job is too large for the site, or the floors for the cap
	NotFound
	Conflict  // the state of the job or node rules it out
	Full      // a stated limit is reached; it may pass later
	Forbidden // the user's quota or role rules it out
	Overtaken // a change that began later has been made: see [Ticket]
)

// Refusal says why a command changed nothing.
type Refusal struct { //nolint:errname // it is an answer first, and an error only for convenience
	Code   Code
	Reason string
}

func (r *Refusal) Error() string { return r.Reason }

func refuse(code Code, format string, args ...any) *Refusal {
	return &Refusal{code, fmt.Sprintf(format, args...)}
}
