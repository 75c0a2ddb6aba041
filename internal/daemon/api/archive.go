package api

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/fxamacker/cbor/v2"

	"splay/internal/base/auth"
	"splay/internal/daemon/archive"
)

// This file carries the calls between the controllers' archives. They share no connection with Raft.

const (
	archivePath = "/peer/archive/1"
	// archivePatience is for one call, which has about a megabyte at most.
	archivePatience = 3 * time.Second
	archiveBytes    = 16 << 20
)

// serveArchive answers another controller, in the readers' turns.
func (s *service) serveArchive(w http.ResponseWriter, r *http.Request) {
	from, known := auth.Peer(*r.TLS)
	if !known || !auth.Trusts(s.keys.Load().identity.APIServer(), r.TLS) { // its key may have been dropped since it connected
		http.Error(w, "only a controller may call this", http.StatusForbidden)
		return
	}
	countConnection(r.Context(), caller{Claims: auth.Claims{Name: fmt.Sprint("controller ", from)}})
	task, err := s.shares.reads.Begin(r.Context(), "controllers", fmt.Sprint(from), turnPatience)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	defer task.End()
	transferOf(r.Context()).task = task
	var request archive.Request
	if err := cbor.NewDecoder(io.LimitReader(r.Body, archiveBytes)).Decode(&request); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	response, err := s.Archive.Answer(&request, task)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_ = cbor.NewEncoder(w).Encode(response) // the caller has gone, and will ask again
}

// callArchive is an [archive.Call].
func (s *service) callArchive(ctx context.Context, address string, request *archive.Request) (*archive.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, archivePatience)
	defer cancel()
	body, err := cbor.Marshal(request)
	if err != nil {
		return nil, err
	}
	call, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+archivePath, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	answer, err := s.keys.Load().peers.Do(call)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", archive.ErrSilent, err)
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s", address, answer.Status)
	}
	var response archive.Response
	return &response, cbor.NewDecoder(io.LimitReader(answer.Body, archiveBytes)).Decode(&response)
}
