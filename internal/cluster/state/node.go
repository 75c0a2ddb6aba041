package state

import (
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// NodeSpec is a node as it presents itself.
type NodeSpec struct {
	Name string `cbor:"1,keyasint"`
	// Address is the host and port of the node's log server.
	Address  string        `cbor:"2,keyasint,omitempty"`
	Feeder   site.FeederID `cbor:"3,keyasint,omitempty"`
	Hardware site.Hardware `cbor:"4,keyasint"`
	// Proof is a hash of a secret of the node's, which tells a repeated
	// enrolment from another machine's under the same name.
	Proof string `cbor:"5,keyasint,omitempty"`
	// OutOfService are the accelerators that the node has found bad. They get no new job.
	OutOfService site.Slots `cbor:"6,keyasint,omitempty" since:"1"`
	// Floored are those of them whose limits it knows to be at the floor.
	Floored site.Slots `cbor:"8,keyasint,omitempty" since:"2,optional"`
	// Doubtful are others that have just shown a fault, which may yet pass. Those who choose what to start treat them as out of service.
	Doubtful site.Slots `cbor:"210,keyasint,omitempty" since:"3,optional"`
	// Unjudged says that they are doubtful only because the agent has just started, and has yet to look at them.
	Unjudged bool `cbor:"512,keyasint,omitempty" since:"4,optional"`
	// Mode says whether the node takes jobs from the queue, or adopts those that it finds.
	Mode site.Mode `cbor:"20,keyasint,omitempty" since:"1"`
	// Foreign counts the accelerators that run work which splay did not start, if the node does not adopt it.
	Foreign uint32 `cbor:"21,keyasint,omitempty" since:"2,optional"`
	// Model is what its accelerators are called, if it knows.
	Model string `cbor:"7,keyasint,omitempty" since:"1,optional"`
	// LentFrom is set while a node that takes jobs from the queue is in the shadow only to be calibrated. It is its usual Hardware.
	LentFrom site.Hardware `cbor:"22,keyasint,omitzero" since:"2,optional"`
	// Certified says that the certificate of its log server names its era. Until it is stored, the agent asks for one that does.
	Certified bool `cbor:"23,keyasint,omitempty" since:"2,optional"`
	// Ungoverned is the highest limit that an accelerator gets when splay gives it back, if that is above the Hardware's peak.
	Ungoverned site.Watts `cbor:"24,keyasint,omitempty" since:"2,optional"`
	// Imposed is the lowest limit that was set out of band, as by the BMC, and ImposedOn are the accelerators that have
	// it. It only explains why they are slow. No watts are freed for it, since it may be lifted at any time.
	Imposed   site.Watts `cbor:"155,keyasint,omitempty" since:"3,optional"`
	ImposedOn site.Slots `cbor:"156,keyasint,omitempty" since:"3,optional"`
	// Containment is what it has to hold its tasks with. It is 0 for a node that runs none, or has not said.
	Containment Containment `cbor:"143,keyasint,omitempty" since:"3,optional"`
	// Resources are what its tasks may request together, or zero if it has not said.
	Resources Resources `cbor:"280,keyasint,omitzero" since:"3,optional"`
	// Scripts is how long it may hold a task's accelerators before and after the command.
	Scripts Scripts `cbor:"620,keyasint,omitzero" since:"4,optional"`
	// Witness says that its agent can vouch for other nodes' tasks: see [Panel].
	Witness bool `cbor:"1640,keyasint,omitempty" since:"5,optional"`
	// Headcount is no longer set or read. Logs of format 4 have it, and must replay to the same state.
	Headcount site.NodeID `cbor:"800,keyasint,omitempty" since:"4,optional"`
	// Key is the generation of the cluster's key that issued the node's credential.
	Key uint32 `cbor:"380,keyasint,omitempty" since:"3,optional"`
}

// Containment is a set of the means by which a node holds its tasks.
type Containment uint8

// The means. ContainmentTold is in every set that a node has given.
const (
	ContainmentTold Containment = 1 << iota
	ByCgroup
	ByPidsController
	ByCPUController
	BySystemd
	// The applier only stores the set, so a controller that does not know these two keeps them all the same.
	ByDeviceFilter
	ByOwnShm
)

// Node is a node's record. It is never changed once the State shows it.
type Node struct {
	ID       site.NodeID `cbor:"1,keyasint"`
	NodeSpec `cbor:"2,keyasint"`
	Enrolled site.Time `cbor:"3,keyasint,omitempty" clock:"stays"`
	// Ticket is the node's enrolment in the lease book: see [State.Covered].
	Ticket uint64 `cbor:"8,keyasint,omitempty"`
	// Awaits is the same for the named limits: see rise.go.
	Awaits Awaits `cbor:"510,keyasint,omitempty" since:"4"`
	// Era is the cluster's at the enrolment. The node's credential is bound to it,
	// since two restores of one backup give out the same ids.
	Era uint64 `cbor:"9,keyasint,omitempty"`

	// Drained keeps new jobs off the node, for Reason.
	Drained bool   `cbor:"4,keyasint,omitempty"`
	Reason  string `cbor:"5,keyasint,omitempty"`
	// Aside is set if splay itself drained it.
	Aside Aside `cbor:"10,keyasint,omitzero"`
	// Fencing is set while a command may be powering the node off.
	Fencing Fencing `cbor:"12,keyasint,omitzero" since:"2"`
	// Revoked ends the node's leases and placements. Its floor stays reserved.
	Revoked bool `cbor:"6,keyasint,omitempty"`
	// Off marks a node that has been fenced or declared to be down, and has not been heard since.
	Off bool `cbor:"62,keyasint,omitempty" since:"2"`
	// LockedOut marks one that stays off until its floor is reserved again.
	LockedOut bool `cbor:"211,keyasint,omitempty" since:"3"`
	// Unsettled marks a node that has yet to check in after a restore, and Unreserved one whose floor then did not fit.
	Unsettled  bool `cbor:"60,keyasint,omitempty" since:"2"`
	Unreserved bool `cbor:"61,keyasint,omitempty" since:"2"`
	// Unreported marks a node that has not said what it is like since a restore. Margin is what is reserved for it above its floor meanwhile.
	Unreported bool       `cbor:"64,keyasint,omitempty" since:"2"`
	Margin     site.Watts `cbor:"65,keyasint,omitempty" since:"2"`
	// Unlimited is the peak of a node that has left splay's limits and could not be put in the shadow. Its Margin is as much of that as fitted.
	Unlimited site.Watts `cbor:"511,keyasint,omitempty" since:"4"`
	// Distrusted are the accelerators that were suspect before the node became Unjudged.
	Distrusted site.Slots `cbor:"513,keyasint,omitempty" since:"4"`
	// Former is set on a node that a restore had forgotten, until it enrols again.
	Former Former `cbor:"63,keyasint,omitzero" since:"2"`
	// Absent marks a record that stands in for a machine which the wiring lists and a restored backup does not.
	// Of its Hardware only the peak is known.
	Absent bool `cbor:"160,keyasint,omitempty" since:"3"`
	// Weighed is the last epoch of its feeder that does not count its present [Node.Weight].
	Weighed lease.Epoch `cbor:"100,keyasint,omitempty" since:"3"`
	// Stopped says that the node's last agent left it no allocation, and that none has enrolled since.
	// LastStop is the boot number of the latest agent that is known to have said so.
	Stopped  bool   `cbor:"200,keyasint,omitempty" since:"3"`
	LastStop uint64 `cbor:"201,keyasint,omitempty" since:"3"`
	// Removed is set only in a Change: the node was declared off and is gone.
	Removed bool `cbor:"-"`

	Assignment wire.Assignment `cbor:"7,keyasint" clock:"own"`
	// Claims are on the assigned tasks that the node has started.
	Claims []Claim `cbor:"11,keyasint,omitempty" since:"2"`
	// Draws are those of the assigned tasks that have been measured.
	Draws []Draw `cbor:"210,keyasint,omitempty" since:"3"`
	// OldAgent says that the node has asked for a task as agents did before V2, and has not enrolled again since.
	OldAgent bool `cbor:"13,keyasint,omitempty" since:"2"`
	// Work is what a node that adopts jobs last said it had found.
	Work      []Work      `cbor:"20,keyasint,omitempty"`
	Unadopted []Unadopted `cbor:"175,keyasint,omitempty" since:"3"`
}

// Open reports whether jobs may be placed on the node, if it is heard from.
func (n *Node) Open() bool {
	return !n.Drained && !n.LockedOut && !n.Revoked && !n.Removed && !n.BeingFenced() && !n.Unsettled && !n.Forgotten() && n.Unlimited == 0 && n.Mode == site.Schedule
}

// Free returns the accelerators that no task holds.
func (n *Node) Free() site.Slots {
	free := ^site.Slots(0) >> (site.MaxAccelerators - n.Hardware.Accelerators)
	for i := range n.Assignment.Tasks {
		free &^= n.Assignment.Tasks[i].Slots
	}
	return free
}

// Usable returns the accelerators that a job may be placed on.
func (n *Node) Usable() site.Slots { return n.Free() &^ n.OutOfService }

// Offered counts the usable accelerators, unless the node is out of use.
func (n *Node) Offered() int {
	if n.Drained || n.Revoked || n.Removed || n.BeingFenced() || n.Unsettled {
		return 0
	}
	return n.Usable().Count()
}

// ProtectedWatts returns what the accelerators of protected jobs need above their floors to be at their peaks.
func (n *Node) ProtectedWatts() site.Watts { return n.Assignment.ProtectedWatts(&n.Hardware) }

// Tally sums up the nodes of a feeder or of the site.
type Tally struct {
	Exposure
	Nodes, Accelerators int
	// Unsettled counts the nodes that have yet to check in after a restore.
	Unsettled int
	// Passing counts those with more than their usual floors reserved for a while: they are being calibrated, or have a margin.
	Passing int
	// awaiting counts those whose floors wait for the named limits, and revoked those whose credentials are void.
	awaiting, revoked int
	// overshoot sums [overshootAtFloor].
	overshoot site.Watts
	// Used counts the accelerators that tasks hold, UsedPeaks sums their peaks, and UsedSpans what they may cost above their floors.
	Used                 int
	UsedPeaks, UsedSpans site.Watts
	// Offered is the sum of [Node.Offered].
	Offered int
	// Imposed counts the nodes on which some limit was set out of band.
	Imposed int
	// OutOfService counts the accelerators that their nodes have found bad, and Doubtful those that may be.
	OutOfService, Doubtful int
	// Foreign counts those with work that splay neither started nor adopts.
	Foreign int
	// WithoutBallast counts those that take no least draw.
	WithoutBallast int
	// WithFiller counts those whose least draw fills no exchange.
	WithFiller int
	// Adopting counts those of the nodes that take no job from the queue.
	Adopting int
	// Least is what the admitted and the reserved accelerators need above the floors to compute at the least
	// level all at once. SuspectLeast is the part of it that [Exposure.Suspect] covers too.
	Least, SuspectLeast site.Watts
	// Reserved is the part of Least that is for the reserved ones, and Waiting what the waiting tasks would add to it.
	Reserved, Waiting site.Watts
	// Saved is what Least would have on top if no job had been measured.
	Saved site.Watts
	// Peaks is what the admitted accelerators need above their floors to be at their peaks.
	Peaks site.Watts
	// LeastFull is what Least would be with every accelerator used.
	LeastFull site.Watts
	// Protected is the part of Least that protected jobs need beyond the least level.
	Protected site.Watts
	// Gaps and IdleGaps are the sums of [Node.Gap] and [Node.IdleGap].
	Gaps, IdleGaps site.Watts
	// Weights is the sum of [Node.Weight].
	Weights site.Watts
}
