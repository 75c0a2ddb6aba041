package auth

import (
	"crypto/sha256"
	"encoding/binary"
)

// Private ids lie above the range that systemd gives to containers, and below 2³¹.
const FirstPrivateID, PrivateIDs = 0x7000_0000, 0x0ff0_0000

// PrivateID is the numeric id that a user's jobs run under by default. It follows from the name alone,
// so that the user's files on a shared file system are theirs from every node. It must never change.
func PrivateID(user string) int {
	sum := sha256.Sum256([]byte(user))
	return FirstPrivateID + int(binary.BigEndian.Uint64(sum[:])%PrivateIDs)
}
