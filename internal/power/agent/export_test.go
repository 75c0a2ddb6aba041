package agent

// TakesItselfForFloored reports whether the jobs' models are being told that the floor is in force.
func (a *Agent) TakesItselfForFloored() bool { return a.floored }
