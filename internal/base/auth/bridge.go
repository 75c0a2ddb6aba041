package auth

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"slices"
)

// bridge returns a certificate that either key's authority vouches for, while the new key signs and the old one is accepted.
// The new authority issues it, and the old one signs the new. The other way round, a leaked key would outlive its rotation.
// There is none if the old authority is of 18f9e967 or earlier, which may sign no other.
func (c *Cluster) bridge(key crypto.Signer, hosts []string, roots trust) ([]tls.Certificate, error) {
	old := c.other
	if c.Stage() != InUse || c.NeedsDropNotice() {
		return nil, nil
	}
	common := slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return !c.vouchesFor(host, roots) || !old.vouchesFor(host, roots) })
	leaf, err := c.issue("controller", key.Public(), slices.Concat([]string{"localhost", "127.0.0.1", "::1"}, common), x509.ExtKeyUsageServerAuth)
	if err != nil {
		return nil, err
	}
	link := *c.ca
	link.SerialNumber = nil
	signed, err := x509.CreateCertificate(rand.Reader, &link, old.ca, c.caKey.Public(), old.caKey)
	return []tls.Certificate{{Certificate: [][]byte{leaf, signed}, PrivateKey: key}}, err
}
