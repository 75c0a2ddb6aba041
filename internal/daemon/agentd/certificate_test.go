package agentd

import (
	"crypto/tls"
	"net"
	"testing"

	"splay/internal/base/auth"
)

func TestALogServerTradesAnEarlierReleasesCertificateForOneWithItsEra(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cluster, err := auth.New()
	check(err)
	controller, err := cluster.Controller(1)
	check(err)
	issued, err := cluster.Node(5, 7)
	check(err)
	eraless, err := cluster.Node(5, 0)
	check(err)
	old := issued
	old.Certificate = eraless.Certificate

	var c certificate
	listener, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return c.server.Load(), nil }})
	check(err)
	defer listener.Close()
	for i, credential := range []auth.NodeCredential{old, issued, old} {
		check(c.offer(credential))
		go func() {
			if conn, err := listener.Accept(); err == nil {
				_ = conn.(*tls.Conn).HandshakeContext(t.Context())
				_ = conn.Close()
			}
		}()
		var conn net.Conn
		if conn, err = (&tls.Dialer{Config: controller.NodeClient(5, 7)}).DialContext(t.Context(), "tcp", listener.Addr().String()); err == nil {
			_ = conn.Close()
		}
		if want := i > 0; (err == nil) != want || c.namesEra.Load() != want {
			t.Errorf("after offer %d, it claims its era: %v, and a controller that asks for it gets %v", i, c.namesEra.Load(), err)
		}
	}
}
