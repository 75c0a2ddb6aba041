package datagram

import (
	"cmp"
	"maps"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// RequestBody is the body of a [Request].
type RequestBody struct {
	Request *wire.Request `wire:"1"`
	Roster  Edition       `wire:"2"` // of the roster that the node has
	// Version is the agent's release. It is sent only until a session's first answer.
	Version string `wire:"3"`
}

// ReplyBody is the body of a [Reply].
type ReplyBody struct {
	Reply *wire.Reply `wire:"1"`
	// Roster is set if it supersedes the node's. So nodes follow changes of
	// membership with no connection to the API.
	Roster *Roster `wire:"2"`
	// Refusal says why there is no Reply, if the node is to blame.
	Refusal string `wire:"3"`
	// Rival is the later boot of another agent that has asked as this node, and so shuts
	// this one out. RivalGone says that the sender has not heard that one for some time.
	Rival     uint64 `wire:"4"`
	RivalGone bool   `wire:"5"`
	// Unhurried comes with a Roster of another founding. It lets a sealed node come down to its floor in steps before it joins that.
	Unhurried bool `wire:"541"`
	// Stops go with that, and are the node's tasks that the restored cluster has told to stop.
	Stops []wire.Task `wire:"542"`
	// Reissued takes the place of a Roster that differs from the node's only in its Edition, as one does every few seconds.
	Reissued *Edition `wire:"1100"`
}

// CallBody is the body of a [Call], which says only that the node is to ask. Its header has the stamp
// of the node's latest request, so a copy is of no use once the node has asked a few times more.
type CallBody struct{}

// Roster says where the controllers and the allocators are.
type Roster struct {
	Edition   Edition                      `json:"edition" wire:"1"`
	Addresses map[site.ControllerID]string `json:"addresses" wire:"2"`
	// Allocators serve leases, but not the API.
	Allocators map[site.ControllerID]string `json:"allocators,omitempty" wire:"3"`
}

// Servers returns the addresses of all who may serve a lease.
func (r *Roster) Servers() map[site.ControllerID]string {
	all := map[site.ControllerID]string{}
	maps.Copy(all, r.Allocators)
	maps.Copy(all, r.Addresses)
	return all
}

// Edition names one membership of one founding of the cluster.
type Edition struct {
	Founding uint64 `json:"founding" wire:"1"` // 0 if not known
	Version  uint64 `json:"version" wire:"2"`
	// Seal shows that a controller gave out this edition. A node's word of a later edition
	// can stop a cluster, so it must not be able to make one up.
	Seal uint64 `json:"seal,omitempty" wire:"3"`
	// Allocators rises whenever those change.
	Allocators uint64 `json:"allocators,omitzero" wire:"4"`
	// Key is the generation of the cluster's key that gave the Seal. A node whose credential is of an earlier one renews it.
	Key uint32 `json:"key,omitzero" wire:"5"`
	// Count is how many of the versions so far were reissues, which a leader makes only while it hears nodes.
	// CountSeal is to it what Seal is to the version. A node of 0.5.0 keeps neither.
	Count     uint64 `json:"count,omitzero" wire:"6"`
	CountSeal uint64 `json:"count_seal,omitzero" wire:"7"`
}

// Refutes reports whether e and other cannot be of one history, and e's has been reissued more often. Within
// one history the count never falls as the version rises, and here other has come as far with a lower count.
func (e Edition) Refutes(other Edition) bool {
	return e.Founding == other.Founding && e.Version <= other.Version && e.Count > other.Count
}

// Reissues reports whether e differs from old only in having a later version of the membership.
func (e Edition) Reissues(old Edition) bool {
	return e.Founding == old.Founding && e.Version > old.Version && e.Allocators == old.Allocators && e.Key == old.Key && !old.Refutes(e)
}

// Supersedes reports whether e is later than old, or of a cluster restored since.
func (e Edition) Supersedes(old Edition) bool {
	return e.Founding != 0 && !old.Refutes(e) && (e.Founding != old.Founding ||
		cmp.Or(cmp.Compare(e.Version, old.Version), cmp.Compare(e.Allocators, old.Allocators), cmp.Compare(e.Key, old.Key)) > 0)
}
