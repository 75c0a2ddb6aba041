package site

import (
	"crypto/sha256"
	"encoding/binary"
)

// OwnEra returns the era that a node takes if its cluster had none to give, from the proof of its secret.
// It is lower than that of any founding or restore, which is a date in microseconds.
func OwnEra(proof string) uint64 {
	sum := sha256.Sum256([]byte(proof))
	return binary.BigEndian.Uint64(sum[:])>>16 | 1
}
