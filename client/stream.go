package client

import (
	"context"
	"errors"
	"io"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	pb "splay/api/splayv1"
	"splay/internal/base/wait"
)

// NewClientStream makes the pool a [connect.Transport].
func (p *pool) NewClientStream(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
	return &stream{ctx: ctx, pool: p, spec: spec}, nil
}

// stream keeps its one request until the first Receive, so that it can be sent
// to as many controllers as it takes.
type stream struct {
	ctx     context.Context
	pool    *pool
	spec    connect.Spec
	request any
	begun   bool
	open    *opened
}

func (s *stream) SendHeaders() error { return nil }
func (s *stream) CloseSend() error   { return nil }

func (s *stream) Send(request any) error {
	s.request = request
	return checkText(request.(proto.Message))
}

func (s *stream) Receive(response any) error {
	begun := s.begun
	s.begun = true
	switch {
	case s.open != nil:
		return s.open.failure(s.open.Receive(response))
	case begun:
		return io.EOF
	case s.spec.StreamType == connect.StreamTypeUnary:
		// A try that has lost to another may still read the request after the call, when its caller may change it.
		return s.pool.unary(s.ctx, s.spec, proto.Clone(s.request.(proto.Message)), response.(proto.Message))
	}
	var err error
	if s.open, err = s.pool.begin(s.ctx, s.spec, s.request, response.(proto.Message)); err != nil {
		return err
	}
	proto.Merge(response.(proto.Message), s.open.first)
	return nil
}

func (s *stream) Close() error {
	if s.open == nil {
		return nil
	}
	return s.open.Close()
}

// opened is a streamed response, which only reads, and stays with the controller that began it.
type opened struct {
	connect.ClientStream
	address string
	info    *connect.CallInfo
	first   proto.Message
}

func (o *opened) failure(err error) error {
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	return classify(err, o.address, o.info, false)
}

// open has one controller begin a streamed response, whose messages are of the same type as like.
func (p *pool) open(ctx context.Context, to endpoint, spec connect.Spec, request any, like proto.Message) (*opened, *Error) {
	ctx, info := p.authorize(ctx)
	stream, err := to.CallServerStream(ctx, spec, request)
	if err == nil {
		o := &opened{stream, to.address, info, like.ProtoReflect().New().Interface()}
		if err = stream.Receive(o.first); err == nil {
			return o, nil
		}
		_ = stream.Close()
	}
	return nil, classify(err, to.address, info, false)
}

// begin goes round the controllers until one begins a streamed response or refuses for good, or the time is up.
func (p *pool) begin(ctx context.Context, spec connect.Spec, request any, like proto.Message) (*opened, error) {
	endpoints := *p.endpoints.Load()
	history, deadline := newHistory(spec, len(endpoints)), time.Now().Add(p.config.Timeout)
	open := func(index int) (*opened, *Error) { return p.open(ctx, endpoints[index], spec, request, like) }
	round := firstToBegin
	if backup, _ := request.(*pb.BackupRequest); backup.GetStale() {
		round = fullestBackup
	}
	for {
		if o := round(endpoints, open, history); o != nil {
			return o, nil
		}
		if !Temporary(history.best) || history.astray() || time.Now().After(deadline) || !wait.For(ctx, lastPause) {
			return nil, history.verdict()
		}
	}
}

func firstToBegin(endpoints []endpoint, open func(int) (*opened, *Error), history *history) *opened {
	for index := range endpoints {
		o, failure := open(index)
		if failure == nil {
			return o
		}
		if history.add(&attempt{index: index, failure: failure}); !Temporary(failure) {
			break
		}
	}
	return nil
}
