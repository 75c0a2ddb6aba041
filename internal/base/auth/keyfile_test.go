package auth

import (
	"bytes"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
)

// savedKey returns a cluster's KeyFile after so many steps of rotations.
func savedKey(t *testing.T, steps int) []byte {
	c, err := New()
	for step := 0; step < steps && err == nil; step++ {
		c, err = []func() (*Cluster, error){func() (*Cluster, error) { return c.Add() }, c.Use, c.Drop}[step%3]()
	}
	dir := t.TempDir()
	if err != nil || c.Save(dir) != nil {
		t.Fatal("the key is not saved: ", err)
	}
	file, err := os.ReadFile(filepath.Join(dir, KeyFile))
	if err != nil {
		t.Fatal(err)
	}
	return file
}

// secretsOf loads a KeyFile, and returns all of it that nothing else could replace.
func secretsOf(t *testing.T, dir string, file []byte) (secrets []byte, err error) {
	if err := os.WriteFile(filepath.Join(dir, KeyFile), file, 0o600); err != nil {
		t.Fatal(err)
	}
	c, err := Load(dir)
	if err != nil {
		return nil, err
	}
	for _, key := range c.Keys() {
		private, _ := key.caKey.Bytes()
		secrets = append(append(append(secrets, key.secret[:]...), key.formerBackupKeys...), private...)
	}
	return secrets, nil
}

func TestAKeyFileWithOneWrongCharacterIsRefusedOrHarmless(t *testing.T) {
	_, ofEarlierRelease := pem.Decode(savedKey(t, 0))
	dir := t.TempDir()
	for name, file := range map[string][]byte{"a first key with no checksum": ofEarlierRelease, "a second key": savedKey(t, 3), "two keys": savedKey(t, 4)} {
		want, err := secretsOf(t, dir, bytes.ReplaceAll(file, []byte("\n"), []byte("\r\n")))
		if err != nil {
			t.Fatalf("%s, as Windows saves it: %v", name, err)
		}
		for at := range file {
			damaged := bytes.Clone(file)
			damaged[at] ^= 1
			if got, err := secretsOf(t, dir, damaged); err == nil && !bytes.Equal(got, want) {
				t.Fatalf("%s is taken for another with character %d changed", name, at)
			}
		}
	}
}
