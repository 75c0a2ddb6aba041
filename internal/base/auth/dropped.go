package auth

import (
	"crypto/tls"
	"fmt"
	"strings"
)

// Where there is no bridge, a controller has one certificate for each authority, and curl cannot say which it trusts.
// It is shown the old one until the controller hears that the old key has been dropped, and so has left the CAFile.
// The news is a handshake that asks for a name which only a holder of the new key can know.

func (c *Cluster) droppedName() string {
	return fmt.Sprintf("dropped-%x.%s", c.derive("dropped", nil)[:16], ControllerName)
}

// DropNotice configures a handshake that tells a controller that only this key is left.
// The handshake then fails, since no certificate has the name.
func (c *Cluster) DropNotice() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, ServerName: c.droppedName()}
}

// NeedsDropNotice reports whether the next step drops a key of 18f9e967 or earlier, whose authority may sign no other.
func (c *Cluster) NeedsDropNotice() bool { return c.Stage() == InUse && c.other.ca.MaxPathLenZero }

func (i *Identity) unbridged(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	if hello.ServerName == i.Cluster.droppedName() {
		i.dropped.Store(true)
	}
	first, second := &i.certificates[1], &i.certificates[0]
	if i.dropped.Load() && !strings.HasSuffix(hello.ServerName, ControllerName) {
		first, second = second, first
	}
	if hello.SupportsCertificate(first) != nil && hello.SupportsCertificate(second) == nil {
		first = second
	}
	return first, nil
}
