package api

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	connectv1 "connectrpc.com/connect" // which grpchealth is built on
	"connectrpc.com/connect/v2"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/wait"
	"splay/internal/cluster/controller"
)

// Health needs no token, so what a caller can take is bounded.
const (
	maxHealthBytes   = 1 << 10
	maxHealthWatches = 1024
	healthWatchEvery = 250 * time.Millisecond
)

// addGRPCServices adds gRPC's standard services: reflection, behind the same checks as every call, and health.
func (s *service) addGRPCServices(rpc *connect.Server, mux *http.ServeMux) {
	grpcreflect.Register(rpc, grpcreflect.WithNamer(grpcreflect.NamerFunc(func() []string {
		return []string{pb.SplayName, grpchealth.HealthV1ServiceName, grpcreflect.ReflectV1ServiceName}
	})))
	mux.Handle(grpchealth.NewHandler(&grpcHealth{service: s}, connectv1.WithReadMaxBytes(maxHealthBytes)))
}

func isReflection(spec connect.Spec) bool {
	return strings.HasPrefix(spec.Procedure, "/grpc.reflection.")
}

// grpcHealth gives the answer of /readyz by gRPC's protocol.
type grpcHealth struct {
	service *service
	watches atomic.Int32
}

// Check implements [grpchealth.Checker].
func (h *grpcHealth) Check(ctx context.Context, q *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	switch {
	case q.Service != "" && q.Service != pb.SplayName:
		return nil, connectv1.NewError(connectv1.CodeNotFound, errors.New("the only service is "+pb.SplayName))
	case h.service.trouble(ctx, (*controller.Status).Problem) != "":
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}

// Watch implements [grpchealth.Watcher]. A balancer takes a server that lacks it for healthy.
func (h *grpcHealth) Watch(ctx context.Context, _ *grpchealth.CheckRequest, mayHaveChanged func()) (func(), error) {
	if h.watches.Add(1) > maxHealthWatches {
		h.watches.Add(-1)
		return nil, connectv1.NewError(connectv1.CodeResourceExhausted, errors.New("too many are watching this controller's health"))
	}
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer h.watches.Add(-1)
		for wait.For(ctx, healthWatchEvery) {
			mayHaveChanged()
		}
	}()
	return stop, nil
}
