package api

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/daemon/cpushare"
	"splay/test/openbug"
)

func TestAnOperatorsHandshakePassesAStormFromItsOwnAddress(t *testing.T) {
	const storm = 40
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cluster, err := auth.New()
	check(err)
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	defer plain.Close()
	s, listener := &Server{service: &service{shares: shares{anonymous: cpushare.New(1)}}}, Limit(plain, 2*storm)
	busy, err := s.service.beginAnonymous(t.Context(), "files", "")
	check(err)

	var hellos, turns atomic.Int32
	waits, operators := make(chan struct{}, storm+1), make(chan int32, 1)
	config := &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		place := hellos.Add(1)
		if place <= storm+1 {
			waits <- struct{}{}
		}
		_, err := s.Handshake(hello)
		if turn := turns.Add(1); place == storm+1 {
			operators <- turn
		}
		return nil, err
	}}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() { _, _ = tls.Server(conn, config).HandshakeContext(context.Background()), conn.Close() }()
		}
	}()
	call := func(claims auth.Claims) {
		c, err := client.New(client.Config{CA: cluster.CA(), Token: cluster.Sign(claims), Controllers: []string{plain.Addr().String()}})
		check(err)
		t.Cleanup(c.Close)
		go func() { _, _ = c.WhoAmI(t.Context(), &pb.WhoAmIRequest{}) }()
		<-waits
	}
	for range storm {
		call(auth.NewClaims(auth.User, "bob"))
	}
	call(auth.Founder)
	busy.End()
	turn := <-operators
	openbug.ExpectAtTimes(t, "an operator's handshake waits behind all others from its address", turn > storm/2, "it had turn %d of %d", turn, storm+1)
}
