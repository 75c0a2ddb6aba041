package state

// extent is how large a site and its queue may grow.
type extent struct{ nodes, queued, userQueued, activeBytes int }

// extentOf returns the stated limits, or else those of formats 1 and 2, by which their logs replay.
func extentOf(roomy bool) extent {
	if roomy {
		return extent{nodes: MaxNodes, queued: MaxQueued, userQueued: MaxUserQueued, activeBytes: MaxActiveBytes}
	}
	return extent{nodes: 200_000, queued: 500_000, userQueued: 400_000, activeBytes: 256 << 20}
}
