// Package nodemeter proves, from a meter of a node's whole draw, how much less the node has drawn than
// it was charged. It decides nothing about power: the agent puts that energy back in its bucket.
//
// The agent charges the bucket for the stated base and the cards' readings, which is never less than
// the true draw. The meter is too slow and late to replace that charge, so it only earns refunds, in arrears.
// A meter that says nothing therefore leaves the node as careful as one that has no meter.
//
// # The invariant
//
// The bucket never holds more than it would if the node had been charged its true draw. That assumes only
// that the meter keeps to its [device.MeterSpec]. The true base may change in any way under the stated one.
//
// # The proof
//
// Let W be the time that a reading r is the mean of, and e the meter's error. The node drew at most
// r W / (1 − e) in that window, so it was overcharged by at least
//
//	(the charge in the window) − r W / (1 − e)
//
// A reading counts once, and only if it differs from the one before, so a frozen meter proves nothing.
//
// Nobody knows just when a window was. Its end lies in a range that is as wide as the meter's lag, the
// time between two polls and the age of the cards' readings together: call that σ. A job's edge moves the
// charge by up to R, the cards' whole range, so one window's figure may be wrong by σ R. That is 5 kJ on
// eight 700 W cards, and the overcharge is about 0.4 kJ. But consecutive windows share their ends, so their errors
// cancel, and any unbroken run of them is still wrong by σ R at most. So that much is withheld, once.
// A break in the run pays for the error at its own ends.
//
// Lastly, a full bucket loses what is put in it. Had the true draw been charged, the bucket might have been
// full at any instant since the window began, and have paid every debt since. No refund lifts it past that.
//
// # A meter that breaks its word
//
// A reading that the cards' own sensors contradict forfeits all that is proved, and the meter earns nothing for
// a minute. One that is wrong but possible is harder to catch. So refunds are paid hardly faster than they have
// been earned of late, and a failing meter gains little before it gives itself away. Nothing here can catch a meter
// that is always lower than its stated error allows, and never impossibly so.
package nodemeter
