package auth

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestALoadedClusterIsTheOneCreated(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "site")
	created, loaded := must(Create(dir)), must(Load(dir))
	if created.ID() != loaded.ID() || created.NodeKey(7, 0) != loaded.NodeKey(7, 0) || !bytes.Equal(created.CA(), loaded.CA()) {
		t.Error("the loaded cluster differs")
	}
	token := strings.TrimSpace(string(must(os.ReadFile(filepath.Join(dir, TokenFile)))))
	if claims, err := loaded.Verify(token); err != nil || !reflect.DeepEqual(claims, Founder) {
		t.Errorf("the founder's token gives %+v, %v", claims, err)
	}
	for _, name := range []string{KeyFile, TokenFile} {
		if mode := must(os.Stat(filepath.Join(dir, name))).Mode().Perm(); mode != 0o600 {
			t.Errorf("%s has mode %o", name, mode)
		}
	}
	if _, err := Create(dir); !errors.Is(err, fs.ErrExist) || must(Load(dir)).ID() != created.ID() {
		t.Errorf("creating again: %v", err)
	}
}

func TestADamagedKeyIsNotReplaced(t *testing.T) {
	dir := t.TempDir()
	must(Create(dir))
	path := filepath.Join(dir, KeyFile)
	whole := must(os.ReadFile(path))
	if err := os.WriteFile(path, whole[:len(whole)/2], 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadOrCreate(dir); err == nil || !strings.Contains(err.Error(), path) {
		t.Errorf("got %v, want an error that names the file", err)
	}
}

func TestKeysDiffer(t *testing.T) {
	a, b := must(New()), must(New())
	keys := map[Key]bool{a.NodeKey(1, 0): true, a.NodeKey(2, 0): true, a.PeerKey(): true, b.NodeKey(1, 0): true, a.secret: true}
	if len(keys) != 5 {
		t.Error("two keys are the same")
	}
}

func TestSecretsDoNotPrint(t *testing.T) {
	c := must(New())
	credential := must(c.Node(3, 0))
	printed := fmt.Sprintf("%v %+v %v %+v %+v", c, c, c.NodeKey(3, 0), credential, &credential)
	for _, secret := range []string{credential.Token, fmt.Sprintf("%d", credential.Key), fmt.Sprintf("%d", c.secret[:])} {
		if strings.Contains(printed, secret) {
			t.Errorf("a secret shows in %s", printed)
		}
	}
}

func TestVerify(t *testing.T) {
	c, now := must(New()), time.Unix(1_800_000_000, 0)
	claims := NewClaims(User, "ada")
	claims.Expires = now.Unix() + 1
	token := c.Sign(claims)
	if got, err := c.Verify(token); err != nil || !reflect.DeepEqual(got, claims) {
		t.Fatalf("got %+v, %v", got, err)
	}
	if _, err := must(New()).Verify(token); !errors.Is(err, ErrForeign) {
		t.Errorf("on another cluster: %v", err)
	}
	for i := range token {
		changed := []byte(token)
		changed[i] ^= 1
		for _, damaged := range []string{string(changed), token[:i]} {
			if _, err := c.Verify(damaged); err == nil {
				t.Errorf("%q passes", damaged)
			}
		}
	}
}

// handshake returns the server's side of a connection, and either side's error.
func handshake(t *testing.T, server, client *tls.Config) (tls.ConnectionState, error) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	dialled := must(net.Dial("tcp", listener.Addr().String()))
	defer dialled.Close()
	accepted := tls.Server(must(listener.Accept()), server)
	defer accepted.Close()
	clientErr := make(chan error, 1)
	go func() { clientErr <- tls.Client(dialled, client).HandshakeContext(t.Context()) }()
	err := errors.Join(accepted.HandshakeContext(t.Context()), <-clientErr)
	return accepted.ConnectionState(), err
}

func TestWhoMayTalkToWhom(t *testing.T) {
	c := must(New("c1.example", "192.0.2.1"))
	one, two, stranger := must(c.Controller(1, "c1.example", "192.0.2.1")), must(c.Controller(2)), must(must(New()).Controller(2))
	node := must(must(c.Node(5, 0)).Server())
	user := must(Client(c.CA()))
	named := func(config *tls.Config, server string, certificates ...tls.Certificate) *tls.Config {
		config = config.Clone()
		config.ServerName, config.Certificates = server, certificates
		return config
	}
	for _, test := range []struct {
		name           string
		server, client *tls.Config
		works, peer    bool
	}{
		{"a controller to another", one.APIServer(), two.PeerClient(), true, true},
		{"a user to a controller", one.APIServer(), user, true, false},
		{"a user, by host name", one.APIServer(), named(user, "c1.example"), true, false},
		{"a user, by address", one.APIServer(), named(user, "192.0.2.1"), true, false},
		{"a controller to a node", node, one.NodeClient(5, 0), true, true},
		{"a controller to a node of its era", must(must(c.Node(5, 7)).Server()), one.NodeClient(5, 7), true, true},
		{"a controller of 064e19d to such a node", must(must(c.Node(5, 7)).Server()), one.client(nodeName(5, 0)), true, true},
		{"a controller to a node that poses as one of no era", must(must(c.Node(5, 7)).Server()), one.NodeClient(5, 0), false, false},
		{"a controller to a node of another era", must(must(c.Node(5, 6)).Server()), one.NodeClient(5, 7), false, false},
		{"a controller to a node that names no era", node, one.NodeClient(5, 7), false, false},
		{"a user to a controller at a host that came later", must(c.Controller(3, "c3.example")).APIServer(), user, true, false},
		{"a controller to the wrong node", node, one.NodeClient(6, 0), false, false},
		{"a user to a node", node, named(user, nodeName(5, 0)), false, false},
		{"a node's certificate as a controller's server", node, user, false, false},
		{"a node's certificate as a controller's client", one.APIServer(), named(user, ControllerName, node.Certificates...), false, false},
		{"a user to another cluster", stranger.APIServer(), user, false, false},
	} {
		state, err := handshake(t, test.server, test.client)
		if _, peer := Peer(state); (err == nil) != test.works || err == nil && peer != test.peer {
			t.Errorf("%s: error %v, peer %v", test.name, err, peer)
		}
	}
}
