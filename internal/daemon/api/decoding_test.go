package api

import (
	"context"
	"time"
)

// HoldDecoding takes every turn at decoding, as a flood of long requests would, until release is called.
func (s *Server) HoldDecoding() (release func()) {
	task, err := s.service.shares.decoding.Begin(context.Background(), "user", "flood", 300*time.Millisecond)
	if err != nil {
		return func() {}
	}
	others := s.HoldDecoding()
	return func() {
		task.End()
		others()
	}
}
