package state

// The efforts of a command's parts are in about microseconds, and include what a controller then does to follow them.
const (
	commandEffort = 10
	jobEffort     = 5
	nodeEffort    = 3
	rackEffort    = 30
	// curtailmentEffort is for each of the curtailments, whose ramps are all worked out again when one is ordered.
	curtailmentEffort = 3
)

// Effort returns about how long the command has taken. It only tells a controller when to end a turn, and no stored state depends on it.
func (c *Changes) Effort() int {
	return commandEffort + c.effort + jobEffort*len(c.Jobs) + nodeEffort*len(c.Nodes) + rackEffort*len(c.Racks)
}
