package state

// Vocabulary rises with each release that adds to what a Command can say. A
// controller halts at a command that it cannot read, so one must not be proposed
// while a voter knows a lower Vocabulary than [Command.Needs].
const Vocabulary = 1

// Needs returns the lowest Vocabulary that can read the command.
func (c *Command) Needs() uint32 {
	switch {
	case c.SetSwing != nil, c.SetAllocator != nil, c.ConfirmCap != nil, c.ReleaseQueue != nil, c.Skip != 0,
		c.SetQuota != nil, len(c.Cancels)+len(c.Preemptions)+len(c.Abandons)+len(c.Asides)+len(c.Returns) > 0,
		c.Submit != nil && (len(c.Submit.Array) > 0 || c.Submit.Spec.extended()), c.Enrol != nil && c.Enrol.Model != "",
		c.SetCap != nil && c.SetCap.Surge.Rated(), c.Adopt != nil, c.Enrol != nil && c.Enrol.Mode != 0,
		c.Enrol != nil && (c.Enrol.OutOfService != 0 || c.Enrol.Hardware.SensorError != 0 || c.Enrol.Hardware.Ballast):
		return 1
	}
	return 0
}

func (s *Spec) extended() bool {
	return s.Shape != Unstated || s.Nodes != 0 || s.Model != "" || s.MilliCPUs != 0 || s.MemoryBytes != 0 ||
		s.PowerPriority != nil || s.Preemptible || s.Grace != 0 || s.RequeueAfter != 0
}

// Plain returns the command without what is filled in by default and needs Vocabulary 1.
// So jobs are still taken, and nodes still enrol, while the controllers are being upgraded.
func (c *Command) Plain() *Command {
	plain := *c
	if c.Submit != nil {
		plain.Submit = new(*c.Submit)
		if plain.Submit.Spec.Shape = Unstated; c.Submit.Spec.PriorityForWatts() == 0 {
			plain.Submit.Spec.PowerPriority = nil
		}
	}
	if c.Enrol != nil {
		plain.Enrol = new(*c.Enrol)
		plain.Enrol.Model = ""
	}
	return &plain
}
