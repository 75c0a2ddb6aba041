package datagram

import "errors"

// An agent of release 0.5.0 that has just started greets the servers in an envelope and an encoding
// that are otherwise gone. It changes to the present ones at its first answer, even an empty one.
// So a server checks a greeting's seal, reads nothing of its body, and answers it with an empty [Reply].
//
// This file goes in release 0.7.0, whose upgrades begin from 0.6.0.
const (
	greetingVersion    = 2
	greetingHeaderSize = randomStart + 8
)

// ErrGreeting reports a genuine greeting. [Opener.Open] returns its key too.
var ErrGreeting = errors.New("datagram: it is a greeting of release 0.5.0")

// headerSizeOf returns the size of the header of a datagram that begins with version.
func headerSizeOf(version byte) int {
	if version == greetingVersion {
		return greetingHeaderSize
	}
	return headerSize
}
