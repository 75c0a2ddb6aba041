package auth

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"slices"
)

// sealedPrefix begins a backup that is encrypted, as no plain one does.
const sealedPrefix = "splay sealed backup 1\n"

// SealBackup encrypts a backup, so that only a holder of the cluster's key can read it.
func (c *Cluster) SealBackup(backup []byte) []byte {
	return backupCipher(c.derive("backup", nil)).Seal([]byte(sealedPrefix), nil, backup, nil)
}

// OpenBackup undoes the SealBackup of this key or of any before it, and returns any other data as it is.
func (c *Cluster) OpenBackup(data []byte) ([]byte, error) {
	if !bytes.HasPrefix(data, []byte(sealedPrefix)) {
		return data, nil
	}
	return c.OpenSealedBackup(data)
}

// OpenSealedBackup is [Cluster.OpenBackup] for data that must be encrypted.
func (c *Cluster) OpenSealedBackup(data []byte) ([]byte, error) {
	sealed := bytes.TrimPrefix(data, []byte(sealedPrefix))
	for key := range slices.Chunk(c.Newest().backupKeys(), len(Key{})) {
		if backup, err := backupCipher(key).Open(nil, nil, sealed, nil); err == nil {
			return backup, nil
		}
	}
	return nil, errors.New("it is encrypted, and is either damaged or of a cluster with another key; if the key has been rotated, use the latest")
}

// backupKeys returns those of every generation up to this one, end to end.
func (c *Cluster) backupKeys() []byte {
	return slices.Concat(c.formerBackupKeys, c.derive("backup", nil))
}

func backupCipher(key []byte) cipher.AEAD {
	block, _ := aes.NewCipher(key) // neither can fail with a key of 32 bytes
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}
