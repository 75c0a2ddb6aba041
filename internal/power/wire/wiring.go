package wire

import "splay/internal/base/site"

// RackLoad sums up those of a rack's nodes that their feeder's primary is serving.
type RackLoad struct {
	// Node is one of them. It tells the rack however the wiring has been reordered.
	Node    site.NodeID `wire:"1"`
	Nodes   int         `wire:"2"`
	Draw    site.Watts  `wire:"3"`
	Granted site.Watts  `wire:"4"`
	// Unproven is the part of Draw that is stated or guessed, and that the nodes may well not be drawing.
	Unproven site.Watts `wire:"510"`
	// Samples has one for each of [Telemetry.Surveyed]. The figures above are of the last.
	Samples []RackSample `wire:"420"`
}

// RackSample is a rack at one instant. Unused is as in level.Summary.
type RackSample struct {
	Nodes  int        `wire:"1"`
	Draw   site.Watts `wire:"2"`
	Unused site.Watts `wire:"3"`
	Unread Unread     `wire:"4"`
}
