package agentd

import (
	"crypto/tls"
	"sync/atomic"

	"splay/internal/base/auth"
)

// certificate is that of the node's log server. An earlier release issued ones that name no era, and so fit the node
// with this id in any cluster with the key. Every enrolment brings a new one, which then takes such a one's place.
// It is not stored, since the node enrols again at each start.
type certificate struct {
	server   atomic.Pointer[tls.Config]
	namesEra atomic.Bool
}

// offer takes a credential's certificate, unless the present one names the era.
func (c *certificate) offer(credential auth.NodeCredential) error {
	if c.namesEra.Load() {
		return nil
	}
	server, err := credential.Server()
	if err == nil {
		c.server.Store(server)
		c.namesEra.Store(credential.NamesEra())
	}
	return err
}

// listener configures a listener that always shows the present certificate.
func (c *certificate) listener() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return c.server.Load(), nil }}
}
