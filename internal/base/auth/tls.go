package auth

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"splay/internal/base/site"
)

// ControllerName is in every controller's certificate and in no other, so that
// splay's own clients can check a controller at whatever address they reach it.
const ControllerName = "controller." + ownDomain

const controllerPrefix = "controller-"

// keyName is the name by which a client that trusts only one key's authority asks for a certificate
// of that key. Every other client is shown the bridge, or else one of the oldest key that the controller has.
func keyName(generation Generation) string {
	if generation == 0 {
		return ControllerName
	}
	return fmt.Sprintf("key-%d.%s", generation, ControllerName)
}

// Identity is a running controller's certificates. They are made afresh at every
// start and every change of the keys, and never stored.
type Identity struct {
	Cluster *Cluster
	// certificates has one for each of [Cluster.Keys].
	certificates []tls.Certificate
	// bridge, if there is one, is for clients that ask by a host, whichever authority they trust.
	bridge []tls.Certificate
	// dropped says that a [Cluster.DropNotice] has come.
	dropped atomic.Bool
	trust   trust
}

// Controller issues a controller's certificates. Clients such as curl may reach
// it on loopback, or at those of hosts, which are names or IP addresses, that the authority can vouch for.
func (c *Cluster) Controller(id site.ControllerID, hosts ...string) (*Identity, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	roots, err := parseRoots(c.CA())
	if err != nil {
		return nil, err
	}
	identity := &Identity{Cluster: c, trust: roots}
	for _, issuer := range c.Keys() {
		own := slices.Compact([]string{ControllerName, keyName(issuer.Generation()), "localhost", "127.0.0.1", "::1"})
		vouched := slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return !issuer.vouchesFor(host, roots) })
		der, err := issuer.issue(fmt.Sprint(controllerPrefix, id), key.Public(), slices.Concat(own, vouched), x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth)
		if err != nil {
			return nil, err
		}
		identity.certificates = append(identity.certificates, tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key})
	}
	identity.bridge, err = c.bridge(key, hosts, roots)
	return identity, err
}

// APIServer configures a controller's listener. Callers of the API prove
// themselves with a token, and other controllers with a certificate: see [Peer].
func (i *Identity) APIServer() *tls.Config {
	// TLS takes the first that has the name which the client asks for, or else the first.
	oldestFirst := slices.Clone(i.certificates)
	if i.Cluster.Stage() == InUse {
		slices.Reverse(oldestFirst)
	}
	config := i.trust.config(slices.Concat(i.bridge, oldestFirst)...)
	if i.Cluster.NeedsDropNotice() {
		config.Certificates, config.GetCertificate = nil, i.unbridged
	}
	config.NextProtos, config.ClientAuth = []string{"h2", "http/1.1"}, tls.VerifyClientCertIfGiven
	return config
}

// PeerClient configures a controller's connections to another controller. It shows only the
// key that signs, so one that has missed a step of a rotation is left out whole.
func (i *Identity) PeerClient() *tls.Config {
	config := i.trust.config(i.certificates[0])
	config.ServerName = i.trust.controller
	return config
}

// NodeClient configures a controller's connections to one node's server, whose certificate must
// name this era: see [CertifiedEra]. With 0, it must name none.
func (i *Identity) NodeClient(node site.NodeID, era uint64) *tls.Config {
	config := i.client(nodeName(node, era))
	if era == 0 { // every era's certificate has that name too
		config.VerifyConnection = func(state tls.ConnectionState) error {
			if names := state.PeerCertificates[0].DNSNames; len(names) > 1 {
				return fmt.Errorf("the certificate is that of another cluster's node: it names %q", names)
			}
			return nil
		}
	}
	return config
}

func (i *Identity) client(server string) *tls.Config {
	config := i.trust.config(i.certificates...)
	config.ServerName = server
	return config
}

// Trusts reports whether a connection that was opened at any time is from a client that a listener would still admit.
func Trusts(listener *tls.Config, state *tls.ConnectionState) bool {
	if len(state.PeerCertificates) == 0 {
		return false
	}
	_, err := state.PeerCertificates[0].Verify(x509.VerifyOptions{
		Roots: listener.ClientCAs, CurrentTime: listener.Time(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
	return err == nil
}

// Peer returns the controller at the other end of a connection made with
// APIServer or PeerClient, after its handshake.
func Peer(state tls.ConnectionState) (site.ControllerID, bool) {
	if len(state.VerifiedChains) == 0 {
		return 0, false
	}
	number, ok := strings.CutPrefix(state.VerifiedChains[0][0].Subject.CommonName, controllerPrefix)
	id, err := strconv.ParseUint(number, 10, 32)
	return site.ControllerID(id), ok && err == nil
}

// Client configures connections to the controllers of the cluster whose CAFile holds ca.
func Client(ca []byte) (*tls.Config, error) {
	roots, err := parseRoots(ca)
	if err != nil {
		return nil, err
	}
	config := roots.config()
	config.ServerName = roots.controller
	return config, nil
}

// NodeCredential is all that a node holds. It speaks for that node alone. Store
// it as JSON, with [WriteSecret].
type NodeCredential struct {
	Node  site.NodeID `json:"node"`
	Token string      `json:"token"` // for the API
	Key   []byte      `json:"key"`   // for datagrams: [Cluster.NodeKey]
	// Certificate is the PEM certificate and private key of the node's server.
	Certificate string `json:"certificate"`
	CA          string `json:"ca"`
}

// String hides the secrets.
func (n NodeCredential) String() string { return fmt.Sprintf("credential of node %d", n.Node) }

// Generation returns that of the key which issued the credential.
func (n NodeCredential) Generation() Generation {
	roots, _ := parseRoots([]byte(n.CA)) // an empty credential is of the first
	return roots.generation
}

// CertifiedEra returns the era that a node's certificate names. A node that 36032d4 or an earlier release enrolled
// has none. It is given one that follows from the proof of its secret, which no node of another cluster shares.
func CertifiedEra(era uint64, proof string) uint64 {
	if era != 0 && era != site.OwnEra(proof) {
		return era
	}
	sum := sha256.Sum256([]byte(proof))
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// Node issues an enrolled node's credential.
func (c *Cluster) Node(node site.NodeID, era uint64) (NodeCredential, error) {
	return c.CertifiedNode(node, era, era)
}

// CertifiedNode is [Cluster.Node] with the certificate naming the node's [CertifiedEra].
func (c *Cluster) CertifiedNode(node site.NodeID, era, certified uint64) (NodeCredential, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return NodeCredential{}, err
	}
	keyDER, err := x509.MarshalECPrivateKey(key)
	if err != nil {
		return NodeCredential{}, err
	}
	// It is no client certificate, so it opens neither a peer's port nor another node's.
	der, err := c.issue(nodeName(node, 0), key.Public(), slices.Compact([]string{nodeName(node, 0), nodeName(node, certified)}), x509.ExtKeyUsageServerAuth)
	if err != nil {
		return NodeCredential{}, err
	}
	datagrams, claims := c.NodeKey(node, era), NodeClaims(node)
	claims.Era = era
	return NodeCredential{
		Node:  node,
		Token: c.Sign(claims),
		Key:   datagrams[:],
		Certificate: string(pem.EncodeToMemory(&pem.Block{Type: certificateBlock, Bytes: der})) +
			string(pem.EncodeToMemory(&pem.Block{Type: keyBlock, Bytes: keyDER})),
		CA: string(c.alone().CA()),
	}, nil
}

// Server configures the node's listener, which only controllers can use.
func (n NodeCredential) Server() (*tls.Config, error) {
	certificate, err := tls.X509KeyPair([]byte(n.Certificate), []byte(n.Certificate))
	if err != nil {
		return nil, err
	}
	roots, err := parseRoots([]byte(n.CA))
	if err != nil {
		return nil, err
	}
	return controllersOnly(certificate, roots), nil
}

// NamesEra reports whether the node's certificate tells it from the nodes of other eras that have its id.
func (n NodeCredential) NamesEra() bool {
	certificate, err := tls.X509KeyPair([]byte(n.Certificate), []byte(n.Certificate))
	return err == nil && len(certificate.Leaf.DNSNames) > 1
}

// nodeName has the era in it, since other clusters with this key give out the same ids.
func nodeName(node site.NodeID, era uint64) string {
	if era == 0 {
		return fmt.Sprintf("node-%d.%s", node, ownDomain)
	}
	return fmt.Sprintf("node-%d.era-%d.%s", node, era, ownDomain)
}

// controllersOnly relies on controllers alone holding client certificates.
func controllersOnly(certificate tls.Certificate, roots trust) *tls.Config {
	config := roots.config(certificate)
	config.ClientAuth = tls.RequireAndVerifyClientCert
	return config
}

// trust is what the other end of a connection is checked against.
//
// A certificate lasts exactly as long as its authority, so its dates protect
// nothing, and reading them by this machine's clock would only shut out a machine
// whose clock is wrong. They are read as of the authority's last moment instead.
type trust struct {
	roots *x509.CertPool
	asOf  time.Time
	// generation is that of the authority, if there is just one, and controller the name to ask a controller for.
	generation Generation
	controller string
}

func (t trust) config(own ...tls.Certificate) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: own, RootCAs: t.roots, ClientCAs: t.roots,
		Time: func() time.Time { return t.asOf },
		// By a clock that stands still, a ticket would never expire.
		SessionTicketsDisabled: true,
	}
}

func parseRoots(ca []byte) (trust, error) {
	t := trust{roots: x509.NewCertPool()}
	if !t.roots.AppendCertsFromPEM(ca) {
		return trust{}, errors.New("the CA file holds no PEM certificate")
	}
	// The file may be a bundle, with several clusters' authorities and others.
	var ours []*x509.Certificate
	for block, rest := pem.Decode(ca); block != nil; block, rest = pem.Decode(rest) {
		if root, err := x509.ParseCertificate(block.Bytes); err == nil && strings.HasPrefix(root.Subject.CommonName, clusterPrefix) {
			ours = append(ours, root)
			if t.asOf.IsZero() || root.NotAfter.Before(t.asOf) {
				t.asOf = root.NotAfter
			}
		}
	}
	if len(ours) == 1 {
		t.generation = generationOf(ours[0].Subject.SerialNumber)
	}
	t.controller = keyName(t.generation)
	return t, nil
}

func (c *Cluster) issue(name string, key crypto.PublicKey, hosts []string, usage ...x509.ExtKeyUsage) ([]byte, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		NotBefore:   c.ca.NotBefore,
		NotAfter:    c.ca.NotAfter,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: usage,
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if host != "" {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return x509.CreateCertificate(rand.Reader, template, c.ca, key, c.caKey)
}
