package runner

// A driver is a way to run a task's command. It decides what the command sees of the node, and nothing else.
//
// The invariant: whatever the driver, the command is a child of the task's supervisor, inside the task's enclosure, and the
// supervisor is outside all that the driver makes. So stops, limits, logs and the hook are written once, and every task
// outlives its agent.
//
//	agent -> warden -> supervisor -> child: joins the enclosure, then [driver.enter] -> command
//
// A driver is made from a launch alone, so any process that is given the launch can make it.
type driver interface {
	// namespaces returns the flags of the namespaces that the supervisor's child is started in.
	namespaces() uintptr
	// enter is called in the supervisor's child, on a locked thread that is in the task's enclosure and still has the
	// agent's account. It returns only if the child cannot become the command.
	enter() error
}

func (l *launch) driver() driver {
	if l.Container != nil {
		return imageDriver{l}
	}
	return hostDriver{l}
}
