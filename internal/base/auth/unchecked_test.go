package auth

import (
	"bytes"
	"encoding/pem"
	"testing"

	"splay/test/openbug"
)

func TestDamageToARotatedKeyFileOfAnEarlierReleaseIsRefused(t *testing.T) {
	_, withoutChecksum := pem.Decode(savedKey(t, 3))
	dir := t.TempDir()
	want, err := secretsOf(t, dir, withoutChecksum)
	if err != nil {
		t.Fatal(err)
	}
	taken := 0
	for at := range withoutChecksum {
		damaged := bytes.Clone(withoutChecksum)
		damaged[at] ^= 1
		if got, err := secretsOf(t, dir, damaged); err == nil && !bytes.Equal(got, want) {
			taken++
		}
	}
	openbug.Expect(t, "any 32 bytes are a secret", taken > 0, "%d files with one wrong character were taken for other keys", taken)
}
