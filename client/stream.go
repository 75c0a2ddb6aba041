package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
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
	cancel  context.CancelFunc
}

func (o *opened) failure(err error) error {
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	return classify(err, o.address, o.info, false)
}

// Close also frees the stream's context.
func (o *opened) Close() error {
	defer o.cancel()
	return o.ClientStream.Close()
}

// open has one controller begin a streamed response, whose messages are of the same type as like.
// It gives up if trying ends first. After that only ctx ends the stream.
func (p *pool) open(ctx, trying context.Context, to endpoint, spec connect.Spec, request any, like proto.Message) (*opened, *Error) {
	ctx, cancel := context.WithCancel(ctx)
	inTime := context.AfterFunc(trying, cancel)
	ctx, info := p.authorize(ctx)
	strict := needsUpgrade(request)
	if strict {
		to.Client = to.strict
	}
	stream, err := to.CallServerStream(ctx, spec, request)
	if err == nil {
		o := &opened{stream, to.address, info, like.ProtoReflect().New().Interface(), cancel}
		if err = stream.Receive(o.first); err == nil && inTime() {
			return o, nil
		}
		_ = stream.Close()
	}
	cancel()
	failure := classify(cmp.Or(err, context.Canceled), to.address, info, false)
	if strict {
		failure.awaitUpgrade(to.address)
	}
	return nil, failure
}

// opener is [pool.open] for one request and the controller with this index.
type opener func(trying context.Context, index int) (*opened, *Error)

// begin goes round the controllers until one begins a streamed response or refuses for good, or the time is up.
func (p *pool) begin(ctx context.Context, spec connect.Spec, request any, like proto.Message) (*opened, error) {
	endpoints := *p.endpoints.Load()
	history := newHistory(spec, len(endpoints))
	trying, stopTrying := context.WithTimeout(ctx, p.config.Timeout)
	defer stopTrying()
	open := func(trying context.Context, index int) (*opened, *Error) {
		return p.open(ctx, trying, endpoints[index], spec, request, like)
	}
	round := p.firstToBegin
	if backup, _ := request.(*pb.BackupRequest); backup.GetStale() {
		round = p.fullestBackup
	}
	for {
		if o := round(trying, endpoints, open, history); o != nil {
			return o, nil
		}
		if !Temporary(history.best) || history.astray() || !wait.For(trying, lastPause) {
			return nil, history.verdictFor(ctx)
		}
	}
}

// streamPatience is the longest that a controller has to itself to begin a stream, which may be much work.
const streamPatience = 3 * time.Second

// firstToBegin asks the controllers in turn, and the next as well if one is slow, so that the time reaches for all.
func (p *pool) firstToBegin(trying context.Context, endpoints []endpoint, open opener, history *history) (first *opened) {
	trying, stopTrying := context.WithCancel(trying)
	defer stopTrying()
	var (
		all      sync.WaitGroup
		mu       sync.Mutex
		patience = min(streamPatience, p.config.Timeout/time.Duration(len(endpoints)))
	)
	for index := range endpoints {
		slow, ended := context.WithTimeout(trying, patience)
		all.Go(func() {
			defer ended()
			o, failure := open(trying, index)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case failure != nil:
				history.add(&attempt{index: index, failure: failure})
			case first == nil:
				first = o
			default:
				_ = o.Close()
			}
			if failure == nil || !Temporary(failure) {
				stopTrying()
			}
		})
		if <-slow.Done(); trying.Err() != nil {
			break
		}
	}
	all.Wait()
	return first
}
