package api_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
	"splay/internal/daemon/api"
	"splay/internal/lab/apitest"
	"splay/internal/lab/sim"
)

type step = func(mono.Time, *controller.Controller)

// hindered is a backend whose steps go through hinder.
type hindered struct {
	api.Backend
	hinder func(mono.Time, *controller.Controller, step) error
}

func (h hindered) Do(ctx context.Context, do step) (err error) {
	failure := h.Backend.Do(ctx, func(now mono.Time, c *controller.Controller) { err = h.hinder(now, c, do) })
	return errors.Join(failure, err)
}

// serveHindered gives controller 1 a second server, with such a backend. It returns its address and the founder's client.
func serveHindered(t *testing.T, s *apitest.Site, timeout time.Duration, hinder func(mono.Time, *controller.Controller, step) error) (string, *client.Client) {
	config := s.Servers[0].Config()
	config.Backend = hindered{config.Backend, hinder}
	server := httptest.NewUnstartedServer(api.New(config))
	server.EnableHTTP2, server.TLS, server.Config.ConnContext = true, config.Identity.APIServer(), api.WithConnection
	server.StartTLS()
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	address := server.Listener.Addr().String()
	c := must(client.New(client.Config{CA: s.Cluster.CA(), Token: s.Cluster.Sign(auth.Founder), Controllers: []string{address}, Timeout: timeout}))
	t.Cleanup(c.Close)
	return address, c
}

func TestAStarvedControllerTakesSomeCallForANewOne(t *testing.T) {
	s := start(t)
	address, c := serveHindered(t, s, time.Minute, func(now mono.Time, c *controller.Controller, do step) error {
		do(now.Add(time.Second), c) // so it has always just been held up
		return nil
	})
	transport := client.Transport(s.TLS())
	defer transport.CloseIdleConnections()
	plain := func(procedure, body string) string {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+address+procedure, strings.NewReader(body)))
		request.Header = http.Header{"Authorization": {"Bearer " + s.Cluster.Sign(auth.Founder)}, "Content-Type": {"application/json"}}
		response, err := transport.RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		return string(must(io.ReadAll(response.Body)))
	}
	plain(pb.SplayWhoAmIProcedure, "{}")
	must(c.WhoAmI(t.Context(), &pb.WhoAmIRequest{}))
	time.Sleep(300 * time.Millisecond) // after which a call on either connection may be an old one

	if answer := plain(pb.SplayTrustDiskProcedure, `{"id": 1}`); !strings.Contains(answer, "no ticket") {
		t.Errorf("a call that may be old was answered %s", answer)
	}
	refused(t, errOf(c.TrustDisk(t.Context(), &pb.TrustDiskRequest{Id: 1})), connect.CodeFailedPrecondition, "not waiting for anyone")
}

func TestARevocationWhoseRepeatFailsIsNotAnsweredAsMade(t *testing.T) {
	s := start(t)
	id := must(s.Client(auth.Founder).CreateToken(t.Context(), &pb.CreateTokenRequest{Name: "olga", Role: "operator"})).GetToken().GetId()
	_, c := serveHindered(t, s, time.Second, func(now mono.Time, c *controller.Controller, do step) error {
		if c.State().Revoked(id) {
			return controller.ErrBusy
		}
		do(now, c)
		return nil
	})
	var err error
	eventually(t, "the call is taken up", func() bool {
		_, err = c.RevokeToken(t.Context(), &pb.RevokeTokenRequest{Id: id})
		return err == nil || client.Unknown(err)
	})
	if err == nil {
		t.Error("it was answered as made, though no disk need record that it is committed")
	}
}

func TestFullDisksAreNotTakenForAMissingMajority(t *testing.T) {
	s := start(t)
	s.With(func(w *sim.World) { w.Hit(sim.FillDisk, 1, 2, 3) })
	operator := s.Client(auth.Founder, 1, 2, 3)
	eventually(t, "the refusal names the disk", func() bool {
		_, err := operator.SetCap(t.Context(), &pb.SetCapRequest{CapW: 50_000})
		return err != nil && strings.Contains(err.Error(), "cannot write to its disk")
	})
}
