package telemetry

import "splay/internal/base/site"

// Feed is what a store's meter says of the site's draw. With a store at work, the grid sees that and not the sum of the nodes.
// The zero Feed says nothing, and the nodes' sum stands.
type Feed struct {
	// Watts is the latest reading, or 0 if there is none.
	Watts site.Watts
	// Hidden says that the store may be at work and is not heard, so that the site's draw is not known.
	Hidden bool
}
