package state

// Era names the cluster's founding or its latest restore. A later one has a greater era.
func (s *State) Era() uint64 { return s.head.Era }
