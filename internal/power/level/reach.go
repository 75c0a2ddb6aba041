package level

// Every peak of the draw lifts the band's bottom for a minute. Where the dips reach that bottom, or a stall could, ballast
// pays for the peak all that time, and cutting the peak off costs the jobs almost nothing. So the more a feeder has lately
// burnt, the less far its top may reach over the anchor. One that burns nothing keeps all of its peaks.
// journal/less-ballast-and-a-slack-cap.md has what that saves.

const (
	// The reach falls to thriftyReach as the ballast's mean over burntMemoryS rises to thriftyFrom of the draw.
	thriftyReach, thriftyFrom, burntMemoryS = 0.15, 0.002, 30
	// Ballast counts as mostBurnt of the draw at most, so that one lock is forgotten within a minute or two.
	mostBurnt = 0.01
)

// reach returns how far above the anchor the top may be, as a part of the feeder's budget.
func (b *band) reach(r *round, fill float64) float64 {
	reach := mix(anchorReach, burningReach, min(fill/burningFill, 1))
	// Under an operator's budget a peak may be a job's whole compute phase: see coarse.go.
	// Jobs whose whole swing fits the budget have no peaks to cut.
	if r.Limit == 0 && r.swings > r.width {
		reach = mix(reach, thriftyReach, min(b.burnt/thriftyFrom, 1))
	}
	return reach - narrowedReach*r.narrowed
}

// noteBurnt adds the round's ballast to the mean. It leaves out a climb's, which no lower top would save,
// and a stall's, since a top that fell then would deepen the dip.
func (b *band) noteBurnt(r *round, alarm float64) {
	if b.climbing || alarm >= troubled {
		return
	}
	b.burnt = mix(b.burnt, min(r.ballast/max(r.measured, 1), mostBurnt), weight(r.elapsed, burntMemoryS))
}
