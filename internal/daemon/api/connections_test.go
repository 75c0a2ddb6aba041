package api

import (
	"errors"
	"net"
	"testing"
	"time"

	"splay/internal/base/auth"
)

func TestAFloodOfConnectionsPushesOutOnlyItsOwn(t *testing.T) {
	const room = 8
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener := Limit(plain, room)
	defer listener.Close()
	var all []net.Conn
	connect := func(who auth.Claims) net.Conn {
		theirs, dialErr := net.Dial("tcp", plain.Addr().String())
		conn, err := listener.Accept()
		if err = errors.Join(dialErr, err); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { theirs.Close(); conn.Close() })
		if all = append(all, conn); who.ID != "" {
			countConnection(WithConnection(t.Context(), conn), caller{Claims: who})
		}
		return conn
	}
	open := func(conn net.Conn) bool { return conn.SetDeadline(time.Time{}) == nil }

	early := connect(auth.Founder)
	for range 5 * room {
		connect(auth.Claims{})
		connect(auth.NewClaims(auth.Viewer, "eve"))
	}
	late, count := connect(auth.NewClaims(auth.User, "ada")), 0
	for _, conn := range all {
		if open(conn) {
			count++
		}
	}
	if count != room || !open(early) || !open(late) {
		t.Errorf("%d connections are open; the operator's: %v, and a later user's: %v", count, open(early), open(late))
	}
}
