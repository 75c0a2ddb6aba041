package auth

import (
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"slices"
)

// A user's secret must outlast any number of rotations, in the state and in old backups, and must not be written anew by
// each. The keys of backups already last so, and the key of secrets is derived from that of the same generation.

// SealSecret encrypts a value. It opens only as that user's secret of that name.
// It uses the key that signs, which every controller has by then.
func (c *Cluster) SealSecret(user, name, value string) []byte {
	return secretCipher(c.derive("backup", nil)).Seal(nil, nil, []byte(value), secretLabel(user, name))
}

// OpenSecret undoes the SealSecret of this key or of any before it.
func (c *Cluster) OpenSecret(user, name string, sealed []byte) (string, error) {
	for key := range slices.Chunk(c.Newest().backupKeys(), len(Key{})) {
		if value, err := secretCipher(key).Open(nil, nil, sealed, secretLabel(user, name)); err == nil {
			return string(value), nil
		}
	}
	return "", errors.New("the secret was encrypted under another cluster's key")
}

func secretLabel(user, name string) []byte { return []byte(user + "\x00" + name) }

func secretCipher(backupKey []byte) cipher.AEAD {
	mac := hmac.New(sha256.New, backupKey)
	mac.Write([]byte("secrets of users"))
	return backupCipher(mac.Sum(nil))
}
