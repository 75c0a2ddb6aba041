package site

// Mode is what splay does on a node.
type Mode uint8

// The modes. Their numbers are stored, and are those of the API.
const (
	// Schedule runs the jobs of splay's own queue.
	Schedule Mode = iota
	// Adopt governs the power of work that something else starts.
	Adopt
	// Shadow watches such work and sets no limit. The node's floor is its peak.
	Shadow
)

// Modes names the modes, as a configuration file does.
var Modes = [...]string{Schedule: "schedule", Adopt: "adopt", Shadow: "shadow"}

func (m Mode) String() string { return Modes[m] }
