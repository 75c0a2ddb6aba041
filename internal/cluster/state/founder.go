package state

// The first operator's token has no record, since it must work at a controller whose disk is empty. So that
// a second founding with the same key does not revive it, it names the era in which its cluster was founded.

// FounderEra returns the era that this cluster's first token names. A restore keeps it.
// It is 0 if the cluster was founded before format 3, when the token came with the key and named none.
func (s *State) FounderEra() uint64 { return s.head.FounderEra }

// IsFounder reports whether a first token that names an era is this cluster's. A state with no era cannot
// tell: it is an empty disk's, which needs another's word for the token anyway, or a simulated site's.
func (s *State) IsFounder(era uint64) bool { return s.head.Era == 0 || era == s.head.FounderEra }

// BindFounder is for a cluster's first state, once its era has begun.
func (s *State) BindFounder() { s.head.FounderEra = s.head.Era }
