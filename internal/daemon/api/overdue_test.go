package api_test

import (
	"bufio"
	"crypto/tls"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
)

// The caller connects as curl does, and the network holds its request up while the cap is raised.
func TestAPlainCallThatTheNetworkHoldsUpUndoesNothing(t *testing.T) {
	s := start(t)
	address, c := serveHindered(t, s, time.Minute, func(now mono.Time, c *controller.Controller, do step) error {
		do(now, c)
		return nil
	})
	dial := func() net.Conn {
		conn := must(tls.Dial("tcp", address, s.TLS()))
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	call := func(conn net.Conn, procedure, body, ticket string) (made bool, header string) {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+address+procedure, strings.NewReader(body)))
		request.Header = http.Header{"Authorization": {"Bearer " + s.Cluster.Sign(auth.Founder)}, "Content-Type": {"application/json"}, pb.TicketHeader: {ticket}}
		response, err := http.ReadResponse(bufio.NewReader(must(conn, request.Write(conn))), request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK, response.Header.Get(pb.TicketHeader)
	}
	const cut = `{"cap_w": 50000}`
	heldUp, unrelated := dial(), dial()
	time.Sleep(time.Second)
	must(c.SetCap(t.Context(), &pb.SetCapRequest{CapW: 90_000}))

	made, ticket := call(heldUp, pb.SplaySetCapProcedure, cut, "")
	if watts := must(c.GetSite(t.Context(), &pb.GetSiteRequest{Consistency: strict})).GetCapW(); made || watts != 90_000 {
		t.Errorf("after a raise to 90 kW the cap is %v W, and the late cut was said to be made: %t", watts, made)
	}
	if _, header := call(unrelated, pb.SplayCreateTokenProcedure, `{"name": "ada", "role": "user"}`, ""); header != "" {
		t.Error("a late call that undoes nothing was refused")
	}
	eventually(t, "the cut is made when it is repeated with the ticket of its refusal", func() bool {
		made, _ := call(dial(), pb.SplaySetCapProcedure, cut, ticket)
		return made
	})
}

// The client connects as grpc.Dial does, long before it has anything to ask.
func TestAGRPCClientMayConnectLongBeforeItsFirstCall(t *testing.T) {
	s := start(t)
	address, c := serveHindered(t, s, time.Minute, func(now mono.Time, c *controller.Controller, do step) error {
		do(now, c)
		return nil
	})
	eventually(t, "a connection's first call cuts a cap that was raised after it was opened", func() bool {
		conn := must(client.Transport(s.TLS()).NewClientConn(t.Context(), "https", address))
		defer conn.Close()
		time.Sleep(400 * time.Millisecond)
		must(c.SetCap(t.Context(), &pb.SetCapRequest{CapW: 90_000}))

		grpc := connecthttp.NewTransport(&http.Client{Transport: conn}, "https://"+address, connecthttp.WithGRPC())
		_, err := copies(t, s, pb.NewSplayClient(connect.NewClient(grpc)).SetCap, &pb.SetCapRequest{CapW: 50_000})()
		return err == nil
	})
}
