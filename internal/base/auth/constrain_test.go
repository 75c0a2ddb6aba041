package auth

import (
	"crypto/rand"
	"crypto/x509"
	"testing"

	"splay/test/openbug"
)

func TestAnEarlierReleasesKeyCannotPoseAsAWebsite(t *testing.T) {
	c := must(New())
	old := &x509.Certificate{ // as c5e4e74 made it
		Subject: c.ca.Subject, NotBefore: c.ca.NotBefore, NotAfter: c.ca.NotAfter,
		IsCA: true, MaxPathLenZero: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	c.ca = must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, old, old, c.caKey.Public(), c.caKey))))
	roots := must(parseRoots(c.CA()))
	openbug.Expect(t, "an earlier release's ca.pem vouches for any website", c.vouchesFor("bank.example", roots), "it vouches for bank.example")
}

func TestTheKeyCannotPoseAsAWebsite(t *testing.T) {
	c := must(New("c1.site.example", "dev", "C_2", "192.0.2.1", "2001:db8::1", "invalid", "localhost", "no name", "", "c3."))
	roots := must(parseRoots(c.CA()))
	for host, want := range map[string]bool{
		ControllerName: true, "localhost": true, "::1": true, "10.1.2.3": true,
		"c1.site.example": true, "dev": true, "c_2": true, "192.0.2.1": true, "2001:db8::1": true,
		"bank.example": false, "site.example": false, "mail.site.example": false, "bank.dev": false, "192.0.2.2": false, "2001:db8::2": false,
	} {
		leaf := must(x509.ParseCertificate(must(c.issue(host, c.caKey.Public(), []string{host}, x509.ExtKeyUsageServerAuth))))
		if _, err := leaf.Verify(x509.VerifyOptions{DNSName: host, Roots: roots.roots}); (err == nil) != want {
			t.Errorf("%s: %v", host, err)
		}
	}
}

// Both nodes have the id 5 and no era, and differ only in the secrets that they enrolled with.
func TestNodesOfTwoClustersWithNoEraAreToldApart(t *testing.T) {
	c := must(New())
	client := must(c.Controller(1)).NodeClient(5, CertifiedEra(0, "ours"))
	for certified, want := range map[uint64]bool{CertifiedEra(0, "ours"): true, CertifiedEra(0, "theirs"): false, 0: false} {
		if _, err := handshake(t, must(must(c.CertifiedNode(5, 0, certified)).Server()), client); (err == nil) != want {
			t.Errorf("a certificate that names era %d: %v", certified, err)
		}
	}
}
