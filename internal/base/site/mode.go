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

// SameNode reports whether hardware in a mode is what a node was enrolled with. The floor and the
// peak may differ if either mode is the shadow, in which both are the most that the accelerators can draw.
func SameNode(was Mode, enrolled Hardware, mode Mode, hardware Hardware) bool {
	if was == Shadow || mode == Shadow {
		hardware.Floor, hardware.Peak = enrolled.Floor, enrolled.Peak
	}
	return enrolled.SameFloor(&hardware)
}
