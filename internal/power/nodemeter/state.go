package nodemeter

import "splay/internal/base/site"

// State says whether a node's meter is believed. In any but Sound, the node is charged its whole stated base.
type State uint8

// The states of a meter.
const (
	None     State = iota // the node has no meter
	Starting              // it has yet to give a reading that can be dated
	Sound
	Late    // it does not answer, or too slowly for its readings to be dated
	Frozen  // it answers, and its reading does not change
	TooLow  // it has lately shown less than the cards alone draw, or no number
	TooHigh // it has lately shown more than the cards and the stated base together
)

// Report is what a node says of its meter.
type Report struct {
	State State `wire:"1"`
	// Unused is how much of its stated base the node has lately not drawn, by the meter's word.
	// Doubt is the part of that which the meter's error could explain.
	Unused site.Watts `wire:"2"`
	Doubt  site.Watts `wire:"3"`
	// Base is what the node has drawn beside its cards in the last few seconds, if Follows is set.
	// It has all of the meter's error in it, so it serves only to show changes.
	Base    site.Watts `wire:"4"`
	Follows bool       `wire:"5"`
}
