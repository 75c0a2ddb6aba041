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
	return c.take(credential)
}

// take puts a credential's certificate in use.
func (c *certificate) take(credential auth.NodeCredential) error {
	server, err := credential.Server()
	if err == nil {
		c.server.Store(server)
		c.namesEra.Store(credential.NamesEra())
	}
	return err
}
