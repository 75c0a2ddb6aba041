package admit

import "splay/internal/cluster/state"

// The leader judges the queue on the goroutine that also takes submissions. The time to judge a job grows with its lists of
// nodes, to some milliseconds. So whatever goes through many jobs counts its effort, and leaves the rest for its next turn.

const (
	// maxEffort is the effort after which a turn ends. It allows two lists of the greatest length, or a thousand jobs with none.
	maxEffort = 2 * state.MaxListed
	// leastEffort is that of a job with no list.
	leastEffort = 8
)

// effort returns about how long a demand takes to judge, in units of one listed node.
func effort(d state.Demand) int { return leastEffort + d.Listed() }
