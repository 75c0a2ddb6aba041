package auth

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"splay/internal/base/bounded"
	"splay/internal/base/durable"
)

// A key is rotated in three steps, each of which changes the KeyFile:
//
//	             signs with   also accepts
//	before       old
//	Add          old          new
//	Use          new          old
//	Drop         new
//
// Two processes understand each other if they are at most one step apart. See journal/key-rotation.md.

// Generation counts the rotations that led to a key. Its authority's certificate states it.
type Generation uint32

// Stage is how far a rotation has come.
type Stage uint8

// The stages.
const (
	Single Stage = iota // there is one key
	Added               // the new key is accepted
	InUse               // the new key signs, and the old one is accepted
)

// Generation returns that of the key which signs.
func (c *Cluster) Generation() Generation { return generationOf(c.ca.Subject.SerialNumber) }

func generationOf(serial string) Generation {
	number, _ := strconv.ParseUint(serial, 10, 32) // a cluster's first authority has none
	return Generation(number)
}

// Fingerprint tells one key from another. It is no secret, and 0 stands for no key.
type Fingerprint uint32

func (f Fingerprint) String() string {
	if f == 0 {
		return ""
	}
	return fmt.Sprintf("%08x", uint32(f))
}

// Fingerprint returns that of the key which signs.
func (c *Cluster) Fingerprint() Fingerprint {
	return Fingerprint(max(1, binary.BigEndian.Uint32(c.derive("id", nil))))
}

// Held is the fingerprints of the key that signs, and of any other.
type Held struct{ Signs, Other Fingerprint }

// Held says which keys the cluster has.
func (c *Cluster) Held() Held {
	if c.other == nil {
		return Held{Signs: c.Fingerprint()}
	}
	return Held{c.Fingerprint(), c.other.Fingerprint()}
}

// Keys returns the key that signs, and then any other that is accepted, each as a cluster of its own.
func (c *Cluster) Keys() []*Cluster {
	if c.other == nil {
		return []*Cluster{c}
	}
	return []*Cluster{c.alone(), c.other}
}

// alone returns the cluster with only the key that signs.
func (c *Cluster) alone() *Cluster { return c.alsoAccepting(nil) }

// alsoAccepting returns a copy of the cluster that signs as it does, and accepts other too.
func (c *Cluster) alsoAccepting(other *Cluster) *Cluster {
	both := *c
	both.other = other
	return &both
}

// Stage returns how far a rotation has come.
func (c *Cluster) Stage() Stage {
	switch {
	case c.other == nil:
		return Single
	case c.other.Generation() > c.Generation():
		return Added
	}
	return InUse
}

// Newest returns the later of the keys, as a cluster of its own.
func (c *Cluster) Newest() *Cluster {
	if c.Stage() == Added {
		return c.other
	}
	return c.alone()
}

// Add returns the cluster with a new key, which is accepted and does not sign. Its authority can vouch for
// hosts, and for those that the present one is limited to.
func (c *Cluster) Add(hosts ...string) (*Cluster, error) {
	if c.Stage() != Single {
		return nil, errors.New("a rotation is already under way")
	}
	next, err := newKey(c, slices.Concat(permittedHosts(c.ca), hosts))
	return c.alsoAccepting(next), err
}

// Use returns the cluster signing with the new key, and still accepting the old.
func (c *Cluster) Use() (*Cluster, error) {
	if c.Stage() != Added {
		return nil, errors.New("it has no new key that waits to be used")
	}
	return c.other.alsoAccepting(c.alone()), nil
}

// Drop returns the cluster without the old key.
func (c *Cluster) Drop() (*Cluster, error) {
	if c.Stage() != InUse {
		return nil, errors.New("it has no old key that is out of use")
	}
	return c.alone(), nil
}

func (c *Cluster) oldest() Generation {
	if c.Stage() == InUse {
		return c.other.Generation()
	}
	return c.Generation()
}

// Save writes CAFile and KeyFile in dir. If TokenFile has the first operator's token, the key that signs renews it.
func (c *Cluster) Save(dir string) error {
	var file []byte
	// The key that signs goes last, so that a file which is cut short is no key at all.
	for i, key := range slices.Backward(c.Keys()) {
		blocks, err := key.encode([]string{"", otherPrefix}[i])
		if err != nil {
			return err
		}
		file = append(file, blocks...)
	}
	if err := durable.WriteFile(filepath.Join(dir, CAFile), c.CA(), 0o644); err != nil {
		return err
	}
	if err := c.renewFirstToken(filepath.Join(dir, TokenFile)); err != nil {
		return err
	}
	// The key goes last: a directory that has it has everything.
	return WriteSecret(filepath.Join(dir, KeyFile), withChecksum(file))
}

// renewFirstToken leaves any other token as it is, since only the controllers can put a new one on record.
func (c *Cluster) renewFirstToken(path string) error {
	text, _ := bounded.ReadFile(path, bounded.Small) // the operator may keep it elsewhere
	claims, signer, _ := c.Recognise(strings.TrimSpace(string(text)))
	if claims.ID != Founder.ID || signer == c.Generation() {
		return nil
	}
	return WriteSecret(path, []byte(c.Sign(claims)+"\n"))
}

// Recognise is Verify with either key. It also returns the generation that signed the token.
func (c *Cluster) Recognise(token string) (Claims, Generation, error) {
	claims, err := c.Verify(token)
	switch {
	case !errors.Is(err, ErrForeign):
		return claims, c.Generation(), err
	case c.other != nil:
		claims, err = c.other.Verify(token)
		return claims, c.other.Generation(), err
	case c.Generation() > 0:
		err = fmt.Errorf("%w, or is older than the cluster's key", err)
	}
	return Claims{}, 0, err
}

// Sealed reports whether either key gave a seal: see [Cluster.Seal].
func (c *Cluster) Sealed(founding, version, seal uint64) bool {
	return c.Seal(founding, version) == seal || c.other != nil && c.other.Seal(founding, version) == seal
}
