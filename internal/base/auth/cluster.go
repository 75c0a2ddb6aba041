// Package auth holds a cluster's root of trust and everything derived from it:
// certificates for controllers, bearer tokens for people and nodes, and the key
// of each node's datagrams.
//
// All are derived or signed, so a controller that has the cluster's key can
// check any signature with no state. Whether a credential still stands is for
// the replicated state to say, and is not this package's business.
package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"splay/internal/base/bounded"
	"splay/internal/base/durable"
	"splay/internal/base/site"
)

// The files in a cluster's directory.
const (
	CAFile    = "ca.pem"         // public: every client needs it
	KeyFile   = "cluster.key"    // secret: every controller needs it, and nobody else
	TokenFile = "operator.token" // secret: the founding operator's token
)

// Founder is the claims of the first operator's token as it comes with the key. Only a simulated
// site takes that, and a cluster that was founded before format 3.
var Founder = Claims{ID: "founder", Role: Operator, Name: "admin"}

// FounderOf returns the claims of the first operator's token of the cluster that was founded in an era.
func FounderOf(era uint64) Claims {
	claims := Founder
	claims.Era = era
	return claims
}

const (
	certificateBlock = "CERTIFICATE"
	keyBlock         = "EC PRIVATE KEY"
	secretBlock      = "SPLAY CLUSTER SECRET V1"
	backupsBlock     = "SPLAY FORMER BACKUP KEYS V1"
	// otherPrefix begins the types of the blocks of a key that does not sign.
	otherPrefix = "ACCEPTED "

	// clusterPrefix begins the name of a cluster and of its authority.
	clusterPrefix = "splay cluster "

	caLifetime = 30 * 365 * 24 * time.Hour
	// clockSlack backdates certificates, for clients such as curl whose wall clock is wrong.
	clockSlack = 365 * 24 * time.Hour
)

// Key authenticates one node's datagrams. It prints as a placeholder.
type Key [32]byte

// String hides the key.
func (Key) String() string { return "(secret)" }

// ForAsker returns the key with which another node asks the node whose key is k to vouch for its tasks.
func (k Key) ForAsker(asker site.NodeID) Key {
	return Key(derive(k[:], "asker", binary.BigEndian.AppendUint32(nil, uint32(asker))))
}

// Cluster is a cluster's certificate authority and secret. It never changes.
type Cluster struct {
	id     uint64
	ca     *x509.Certificate
	caKey  *ecdsa.PrivateKey
	secret Key
	// formerBackupKeys are the keys, end to end, under which earlier generations encrypted backups. They open nothing else.
	formerBackupKeys []byte
	// other is a second key, which is accepted during a rotation and signs nothing.
	other *Cluster
}

// New makes a cluster's credentials in memory. Its authority can vouch for hosts, and for no other public name or address.
func New(hosts ...string) (*Cluster, error) { return newKey(nil, hosts) }

// newKey makes the key that follows another, or with none a new cluster's first.
func newKey(after *Cluster, hosts []string) (*Cluster, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	c := &Cluster{caKey: key}
	_, _ = rand.Read(c.secret[:]) // never fails
	var generation string
	c.id = binary.BigEndian.Uint64(c.derive("id", nil))
	if after != nil {
		c.id, generation = after.id, fmt.Sprint(after.Generation()+1)
		c.formerBackupKeys = after.backupKeys()
	}
	now := time.Now()
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: c.String(), SerialNumber: generation},
		NotBefore:             now.Add(-clockSlack),
		NotAfter:              now.Add(caLifetime),
		IsCA:                  true,
		MaxPathLen:            1, // for [Cluster.bridge]
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageCertSign,
	}
	constrain(template, hosts)
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	c.ca, err = x509.ParseCertificate(der)
	return c, err
}

// Create is [New], and writes CAFile, KeyFile and TokenFile
// in dir. It fails with [fs.ErrExist] rather than replace a cluster's key.
func Create(dir string, hosts ...string) (*Cluster, error) {
	keyPath := filepath.Join(dir, KeyFile)
	if _, err := os.Stat(keyPath); err == nil {
		return nil, &fs.PathError{Op: "create", Path: keyPath, Err: fs.ErrExist}
	}
	c, err := New(hosts...)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if err := WriteSecret(filepath.Join(dir, TokenFile), []byte(c.Sign(Founder)+"\n")); err != nil {
		return nil, err
	}
	return c, c.Save(dir)
}

// encode returns the key that signs as PEM blocks, whose types begin with prefix.
func (c *Cluster) encode(prefix string) ([]byte, error) {
	key, err := x509.MarshalECPrivateKey(c.caKey)
	var backups []byte
	if len(c.formerBackupKeys) > 0 {
		backups = pem.EncodeToMemory(&pem.Block{Type: prefix + backupsBlock, Bytes: c.formerBackupKeys})
	}
	return slices.Concat(
		backups,
		pem.EncodeToMemory(&pem.Block{Type: prefix + certificateBlock, Bytes: c.ca.Raw}),
		pem.EncodeToMemory(&pem.Block{Type: prefix + keyBlock, Bytes: key}),
		pem.EncodeToMemory(&pem.Block{Type: prefix + secretBlock, Bytes: c.secret[:]}),
	), err
}

// Load reads the KeyFile in dir, which alone holds the whole of a Cluster.
func Load(dir string) (*Cluster, error) {
	path := filepath.Join(dir, KeyFile)
	text, err := bounded.ReadText(path)
	if err != nil {
		return nil, err
	}
	blocks, err := readBlocks(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	c, err := decode(blocks, "")
	if err == nil && blocks[otherPrefix+secretBlock] != nil {
		c.other, err = decode(blocks, otherPrefix)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

func decode(blocks map[string][]byte, prefix string) (c *Cluster, err error) {
	c = &Cluster{formerBackupKeys: blocks[prefix+backupsBlock]}
	if len(blocks[prefix+secretBlock]) != len(c.secret) {
		return nil, fmt.Errorf("not a cluster key: it has no %s", prefix+secretBlock)
	}
	if len(c.formerBackupKeys)%len(Key{}) != 0 {
		return nil, fmt.Errorf("its %s is damaged", prefix+backupsBlock)
	}
	c.secret = Key(blocks[prefix+secretBlock])
	if c.ca, err = x509.ParseCertificate(blocks[prefix+certificateBlock]); err != nil {
		return nil, err
	}
	if c.caKey, err = x509.ParseECPrivateKey(blocks[prefix+keyBlock]); err != nil {
		return nil, err
	}
	c.id, err = strconv.ParseUint(strings.TrimPrefix(c.ca.Subject.CommonName, clusterPrefix), 16, 64)
	if err != nil {
		return nil, err
	}
	return c, c.checkParts()
}

// LoadOrCreate loads the cluster in dir, or makes one there if it has none.
func LoadOrCreate(dir string) (*Cluster, error) {
	c, err := Load(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return Create(dir)
	}
	return c, err
}

// ID tells this cluster from every other, and outlasts a rotation of its key. It is no secret.
func (c *Cluster) ID() uint64 { return c.id }

// String hides the secrets.
func (c *Cluster) String() string { return fmt.Sprintf("%s%016x", clusterPrefix, c.ID()) }

// CA returns the certificate of each accepted key's authority, as PEM.
func (c *Cluster) CA() (bundle []byte) {
	for _, key := range c.Keys() {
		bundle = append(bundle, pem.EncodeToMemory(&pem.Block{Type: certificateBlock, Bytes: key.ca.Raw})...)
	}
	return bundle
}

// NodeKey returns the key of a node's datagrams. Every controller derives it,
// so none has to learn it during a failover. Callers on a hot path keep it.
// era names the founding or restore after which the node was enrolled.
func (c *Cluster) NodeKey(node site.NodeID, era uint64) Key {
	subject := binary.BigEndian.AppendUint32(nil, uint32(node))
	if era != 0 {
		subject = binary.BigEndian.AppendUint64(subject, era)
	}
	return Key(c.derive("node", subject))
}

// Seal returns the controllers' signature on one membership of one founding.
func (c *Cluster) Seal(founding, version uint64) uint64 {
	subject := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, founding), version)
	return binary.BigEndian.Uint64(c.derive("membership", subject))
}

// PeerKey returns the key of the datagrams between controllers.
func (c *Cluster) PeerKey() Key { return Key(c.derive("peer", nil)) }

func (c *Cluster) derive(purpose string, subject []byte) []byte {
	return derive(c.secret[:], purpose, subject)
}

func derive(secret []byte, purpose string, subject []byte) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte(purpose + "\x00"))
	mac.Write(subject)
	return mac.Sum(nil)
}

// WriteSecret replaces the file at path, durably and at once, with one that
// only its owner can read.
func WriteSecret(path string, data []byte) error { return durable.WriteFile(path, data, 0o600) }
