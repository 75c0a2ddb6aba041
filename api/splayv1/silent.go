package splayv1

// SilentFloors returns the most that the nodes which are not heard should draw: those of one feeder, or with nil of all.
func (x *GetSiteResponse) SilentFloors(feeder *uint32) (watts float64) {
	for _, f := range x.GetFeeders() {
		if feeder == nil || f.GetId() == *feeder {
			watts += f.GetSilentFloorsW()
		}
	}
	return watts
}
