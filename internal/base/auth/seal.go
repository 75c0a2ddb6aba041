package auth

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"errors"
)

// sealedPrefix begins a backup that is encrypted, as no plain one does.
const sealedPrefix = "splay sealed backup 1\n"

// SealBackup encrypts a backup, so that only a holder of the cluster's key can read it.
func (c *Cluster) SealBackup(backup []byte) []byte {
	return c.backupCipher().Seal([]byte(sealedPrefix), nil, backup, nil)
}

// OpenBackup undoes SealBackup, and returns any other data as it is.
func (c *Cluster) OpenBackup(data []byte) ([]byte, error) {
	sealed, is := bytes.CutPrefix(data, []byte(sealedPrefix))
	if !is {
		return data, nil
	}
	backup, err := c.backupCipher().Open(nil, nil, sealed, nil)
	if err != nil {
		return nil, errors.New("it is encrypted, and is either damaged or of a cluster with another key")
	}
	return backup, nil
}

func (c *Cluster) backupCipher() cipher.AEAD {
	block, _ := aes.NewCipher(c.derive("backup", nil)) // neither can fail with a key of 32 bytes
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}
