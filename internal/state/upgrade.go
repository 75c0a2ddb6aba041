package state

// Vocabulary rises with each release that adds to what a Command can say. A
// controller halts at a command that it cannot read, so one must not be proposed
// while a voter knows a lower Vocabulary than [Command.Needs].
const Vocabulary = 1

// Needs returns the lowest Vocabulary that can read the command.
func (c *Command) Needs() uint32 {
	switch {
	case c.SetSwing != nil, c.SetAllocator != nil, c.ConfirmCap != nil, c.ReleaseQueue != nil, c.Skip != 0,
		c.SetCap != nil && c.SetCap.Surge.Rated(),
		c.Enrol != nil && (c.Enrol.OutOfService != 0 || c.Enrol.Hardware.SensorError != 0 || c.Enrol.Hardware.Ballast):
		return 1
	}
	return 0
}
