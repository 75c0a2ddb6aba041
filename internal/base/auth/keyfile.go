package auth

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Any 32 bytes are a secret, so a KeyFile with one wrong character would pass for another key. It would then open no earlier
// backup or secret, and the next rotation would carry the damage into every later file. So the file has a checksum.
//
// The checksum is of the blocks' contents, so a copy whose line ends have changed is still sound. It is a block itself, which
// the releases before 0.7.0 pass over and do not write. Their files are checked as far as their parts depend on each other.

const checksumBlock = "SPLAY CHECKSUM V1"

var errDamagedKey = errors.New("it is damaged; copy it again from a controller, or from a safe copy")

// withChecksum puts the checksum before a KeyFile's other blocks, so that a file which is cut short still has it.
func withChecksum(file []byte) []byte {
	block := pem.Block{Type: checksumBlock, Bytes: checksumOf(decodeBlocks(file))}
	return append(pem.EncodeToMemory(&block), file...)
}

// readBlocks returns the contents of a KeyFile's blocks by their types, unless the file is damaged.
func readBlocks(file []byte) (map[string][]byte, error) {
	blocks := decodeBlocks(file)
	// Package pem passes over a block that it cannot read. One wrong character spoils at most one of that block's two ends.
	written := max(bytes.Count(file, []byte("-----BEGIN ")), bytes.Count(file, []byte("-----END ")))
	if written != len(blocks) {
		return nil, fmt.Errorf("one of its blocks cannot be read: %w", errDamagedKey)
	}
	stated, hasChecksum := blocks[checksumBlock]
	delete(blocks, checksumBlock)
	if hasChecksum && !bytes.Equal(stated, checksumOf(blocks)) {
		return nil, fmt.Errorf("its checksum is wrong: %w", errDamagedKey)
	}
	return blocks, nil
}

func decodeBlocks(file []byte) map[string][]byte {
	blocks := map[string][]byte{}
	for block, rest := pem.Decode(file); block != nil; block, rest = pem.Decode(rest) {
		blocks[block.Type] = block.Bytes
	}
	return blocks
}

func checksumOf(blocks map[string][]byte) []byte {
	hash := sha256.New()
	for _, name := range slices.Sorted(maps.Keys(blocks)) {
		fmt.Fprintf(hash, "%s\n%x\n", name, blocks[name])
	}
	return hash.Sum(nil)
}

// checkParts requires that a key's parts belong together. A cluster's id is derived from its first secret.
func (c *Cluster) checkParts() error {
	switch {
	case !c.caKey.PublicKey.Equal(c.ca.PublicKey):
		return fmt.Errorf("its private key is not that of its certificate: %w", errDamagedKey)
	case c.Generation() == 0 && c.id != binary.BigEndian.Uint64(c.derive("id", nil)):
		return fmt.Errorf("its secret is not that of its certificate: %w", errDamagedKey)
	}
	return nil
}
