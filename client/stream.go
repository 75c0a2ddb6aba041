package client

import (
	"context"
	"errors"
	"io"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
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
	address string
	info    *connect.CallInfo
	open    connect.ClientStream // of a streamed response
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
		return s.streamError(s.open.Receive(response))
	case begun:
		return io.EOF
	case s.spec.StreamType == connect.StreamTypeUnary:
		// A try that has lost to another may still read the request after the call, when its caller may change it.
		return s.pool.call(s.ctx, s.spec, proto.Clone(s.request.(proto.Message)), response.(proto.Message))
	}
	// A streamed response, which only reads, stays with the first controller to begin it.
	endpoints := *s.pool.endpoints.Load()
	failures := newHistory(s.spec, len(endpoints))
	for index, to := range endpoints {
		var ctx context.Context
		ctx, s.info = s.pool.authorize(s.ctx)
		s.address = to.address
		var err error
		if s.open, err = to.CallServerStream(ctx, s.spec, s.request); err == nil {
			err = s.open.Receive(response)
		}
		err = s.streamError(err)
		failure, failed := errors.AsType[*Error](err)
		if !failed || !Temporary(err) {
			return err
		}
		failures.add(&attempt{index: index, failure: failure})
		_ = s.Close()
	}
	return failures.verdict()
}

func (s *stream) streamError(err error) error {
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	return classify(err, s.address, s.info, false)
}

func (s *stream) Close() error {
	if s.open == nil {
		return nil
	}
	return s.open.Close()
}
