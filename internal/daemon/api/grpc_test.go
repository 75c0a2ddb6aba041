package api_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	connectv1 "connectrpc.com/connect"
	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect/v2"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/lab/sim"
)

func TestGRPCHealthFollowsWhetherTheControllerCanServe(t *testing.T) {
	s := start(t)
	id := s.Follower()
	health := grpchealth.NewClient(&http.Client{Transport: client.Transport(s.TLS())}, "https://"+s.Addresses[id-1], connectv1.WithGRPC())
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	watch := health.Watch(ctx, &grpchealth.CheckRequest{})
	becomes := func(want grpchealth.Status) {
		t.Helper()
		for seen := false; !seen; {
			event := <-watch
			if event.Response == nil {
				t.Fatalf("the watch ended before it gave %v: %v", want, event.Err)
			}
			seen = event.Response.Status == want
		}
		eventually(t, "the check agrees", func() bool {
			return must(health.Check(t.Context(), &grpchealth.CheckRequest{Service: pb.SplayName})).Status == want
		})
	}
	becomes(grpchealth.StatusServing)
	s.Cut(sim.ControllerProcess(id))
	becomes(grpchealth.StatusNotServing)
	s.Cut(sim.Client)
	becomes(grpchealth.StatusServing)

	if _, err := health.Check(t.Context(), &grpchealth.CheckRequest{Service: "other"}); connectv1.CodeOf(err) != connectv1.CodeNotFound {
		t.Errorf("another service: %v", err)
	}
}

func TestReflectionDescribesEveryServiceToAnyToken(t *testing.T) {
	s := start(t)
	transport := connecthttp.NewTransport(&http.Client{Transport: client.Transport(s.TLS())}, "https://"+s.Addresses[0], connecthttp.WithGRPC())
	open := func(token string) *grpcreflect.ClientStream {
		ctx, info := connect.NewClientContext(t.Context())
		info.RequestHeader().Set("Authorization", "Bearer "+token)
		stream := grpcreflect.NewClient(connect.NewClient(transport)).NewStream(ctx)
		t.Cleanup(func() { _ = stream.Close() })
		return stream
	}
	stream := open(s.Cluster.Sign(auth.NewClaims(auth.Viewer, "v")))
	services := must(stream.ListServices())
	if !slices.Contains(services, pb.SplayName) || !slices.Contains(services, grpchealth.HealthV1ServiceName) {
		t.Errorf("got %v", services)
	}
	for _, name := range services {
		if file := must(stream.FileContainingSymbol(name))[0]; fmt.Sprint(file.GetPackage(), ".", file.GetService()[0].GetName()) != string(name) {
			t.Errorf("%s is described by %s", name, file.GetName())
		}
	}
	if _, err := open("").ListServices(); connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Errorf("with no token: %v", err)
	}
}
