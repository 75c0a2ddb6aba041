package state

import (
	"splay/internal/base/site"
	"splay/internal/cluster/signin"
)

// Token describes a signed credential. It holds no secret.
type Token struct {
	ID      string    `cbor:"1,keyasint"`
	Role    string    `cbor:"2,keyasint,omitempty"`
	Name    string    `cbor:"3,keyasint,omitempty"`
	Expires site.Time `cbor:"4,keyasint,omitempty" clock:"own"` // 0 is never
	// Key is the generation of the cluster's key that signed it.
	Key uint32 `cbor:"380,keyasint,omitempty" since:"3,optional"`
	// Signer is that key's fingerprint, since a rotation that is given up leaves its generation to another key.
	Signer string `cbor:"381,keyasint,omitempty" since:"4,optional"`
	// Projects are those that it makes its bearer a member of.
	Projects []string `cbor:"2100,keyasint,omitempty" since:"5"`
	// Session is set while the token is that of a sign-in, and has not been revoked.
	Session *signin.Session `cbor:"2160,keyasint,omitempty" since:"5"`

	// The applier sets these.
	By      string    `cbor:"5,keyasint,omitempty"`
	Issued  site.Time `cbor:"6,keyasint,omitempty" clock:"moves"`
	Revoked bool      `cbor:"7,keyasint,omitempty"`
	// Restored marks a token that came from a backup: see [State.Unvetted].
	Restored bool `cbor:"60,keyasint,omitempty" since:"2"`
}

// CapChange records who changed a cap.
type CapChange struct {
	At site.Time `cbor:"1,keyasint" clock:"stays"`
	By string    `cbor:"2,keyasint"`
	// Feeder is nil for the site's cap.
	Feeder *site.FeederID `cbor:"3,keyasint,omitempty"`
	Old    site.Watts     `cbor:"4,keyasint"`
	New    site.Watts     `cbor:"5,keyasint"`
	Reason string         `cbor:"6,keyasint,omitempty"`
	Key    string         `cbor:"7,keyasint,omitempty"`
	// Surge is the rating that came with New.
	Surge site.Surge `cbor:"8,keyasint,omitzero"`
}

// Swing is the operator's policy on how far the site's draw may move in a minute.
type Swing struct {
	// Budget is that distance. 0 stands for three times the swing that the jobs
	// would have if their phases were independent.
	Budget site.Watts `cbor:"1,keyasint,omitempty"`
	// NoBallast forbids burning power to hold the draw up.
	NoBallast bool `cbor:"2,keyasint,omitempty"`
	// Second is the change of the draw within one second at which to alert; 0 for none.
	Second site.Watts `cbor:"3,keyasint,omitempty"`
	Band   Band       `cbor:"4,keyasint,omitzero"`
	// Ready lets the site burn as much ballast as it takes to be ready for a stall of every job.
	// It gains the swing budget in the first moments of such a stall, on a site whose jobs stop
	// faster than its accelerators can answer. It is off because that ballast burns all the time,
	// stall or none; without it the site burns up to about 0.7% of its draw for readiness, and nothing
	// if that would not be enough. Turn it on where `splay status` says that a stall would pass the
	// budget, and the budget matters more than the energy. See journal/anchor-and-envelope.md.
	Ready bool `cbor:"5,keyasint,omitempty" since:"2"`
}

// Band is a range of frequencies, and the amplitude in it at which to alert. The zero Band is none.
type Band struct {
	LowHz  float64    `cbor:"1,keyasint,omitempty"`
	HighHz float64    `cbor:"2,keyasint,omitempty"`
	Limit  site.Watts `cbor:"3,keyasint,omitempty"`
}

// User totals one user's jobs.
type User struct {
	Name   string `cbor:"1,keyasint"`
	Joules int64  `cbor:"2,keyasint,omitempty"`
	Quota  Quota  `cbor:"3,keyasint,omitzero"`
	// EstimatedJoules is the part of Joules that was used beside ballast, and so rests on an estimate of that.
	EstimatedJoules int64 `cbor:"2180,keyasint,omitempty" since:"5"`
	// Use counts the attempts that have ended.
	Use Use `cbor:"4,keyasint,omitzero" since:"2"`
	// UnmeasuredMS is the sum of [Metering.GapMS] over the user's jobs.
	UnmeasuredMS int64 `cbor:"175,keyasint,omitempty" since:"3"`
	// Project is the default for the user's jobs.
	Project string `cbor:"350,keyasint,omitempty" since:"3"`
	// KeepsAside are the nodes that were last set aside because their scripts failed for the user's jobs.
	KeepsAside []site.NodeID `cbor:"620,keyasint,omitempty" since:"4"`
	// ScriptFailed is when one last did.
	ScriptFailed site.Time `cbor:"621,keyasint,omitempty" since:"4" clock:"moves"`
	// Secrets are in the order of their names. The slice is replaced, never changed.
	Secrets []Secret `cbor:"2100,keyasint,omitempty" since:"5"`
	// Owner is who may sign in under the name, or nil if no sign-in has used it. It is replaced, never changed.
	Owner *NameOwner `cbor:"2160,keyasint,omitempty" since:"6"`
	// Queued and Running count jobs, and Accelerators what the running ones hold.
	Queued       int `cbor:"-"`
	Running      int `cbor:"-"`
	Accelerators int `cbor:"-"`
	// ActiveBytes is the user's part of [MaxActiveBytes].
	ActiveBytes int `cbor:"-"`
}
