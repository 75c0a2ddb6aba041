package remote

import pb "splay/api/splayv1"

// proviso returns what a cap takes on trust, or "" if every node that it covers is heard. A node with no lease
// should be within its allocation, but nothing confirms that: its guard may be dead too, or an operator may have taken it back.
// feeder is nil for the site's cap.
func proviso(site *pb.GetSiteResponse, feeder *uint32) string {
	silent := site.SilentFloors(feeder)
	return when(silent > 0, ", provided that the silent nodes keep to their allocations (%s), which is not confirmed", watts(silent))
}
