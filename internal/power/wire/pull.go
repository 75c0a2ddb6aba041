package wire

// Pull is how far a node has got with a task's image, while some node of the task's gang lacks it.
type Pull uint8

// The marks.
const (
	NoPull     Pull = iota // the task has no image, or may start
	Pulling                // this node is to pull the image
	PulledHere             // this node has it, and waits for the others
)
