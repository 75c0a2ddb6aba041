// Package nodelog carries what a controller asks of a node: a task's output, its accelerators' readings, and a
// spare's pull of an image. Both ends are here; TLS, which admits only controllers, is the caller's to set up.
package nodelog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"

	"splay/internal/base/site"
)

// MaxPiece is the most output that one answer holds.
const MaxPiece = 256 << 10

const (
	path    = "/v1/logs"
	pattern = "job=%d&attempt=%d&offset=%d"
)

// Piece is a stretch of a task's output.
type Piece struct {
	Data []byte `json:"data"`
	// Next is where the following piece begins. It is further on than the length
	// of Data accounts for if the node has dropped old output.
	Next int64 `json:"next"`
	// Written is how far the output had come. It is 0 from an agent of c5e4e74.
	Written int64 `json:"written"`
}

// Source reads at most limit bytes of a task's output, from offset. It returns
// an empty piece if there is no more yet, and [fs.ErrNotExist] for an unknown task.
type Source func(job site.JobID, attempt uint32, offset int64, limit int) (Piece, error)

// Handler serves a node's logs, at a bounded rate.
func Handler(source Source) http.Handler {
	mux, readers := http.NewServeMux(), newQueue()
	mux.HandleFunc("GET "+path, func(w http.ResponseWriter, r *http.Request) {
		var (
			job     site.JobID
			attempt uint32
			offset  int64
		)
		if _, err := fmt.Sscanf(r.URL.RawQuery, pattern, &job, &attempt, &offset); err != nil || offset < 0 {
			http.Error(w, "want job, attempt and offset", http.StatusBadRequest)
			return
		}
		var piece Piece
		var err error
		read := func() int {
			piece, err = source(job, attempt, offset, MaxPiece)
			return len(piece.Data)
		}
		if !readers.serve(r.Context(), read, func() { answer(w, piece, err) }) {
			http.Error(w, "too many are reading this node's logs", http.StatusTooManyRequests)
		}
	})
	return mux
}

func answer(w http.ResponseWriter, piece Piece, err error) {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		http.Error(w, "no such task", http.StatusGone)
	case err != nil:
		http.Error(w, err.Error(), http.StatusInternalServerError)
	default:
		_ = json.NewEncoder(w).Encode(piece) // the controller notices a short answer
	}
}

// Read fetches a piece from the node at address. The error is [fs.ErrNotExist]
// if the node does not know the task.
func Read(ctx context.Context, client *http.Client, address string, job site.JobID, attempt uint32, offset int64) (Piece, error) {
	url := "https://" + address + path + "?" + fmt.Sprintf(pattern, job, attempt, offset)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return Piece{}, err
	}
	response, err := client.Do(request)
	if err != nil {
		return Piece{}, err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		// All is read before any is decoded, so that a controller can count the decoding as a reader's.
		body, err := io.ReadAll(io.LimitReader(response.Body, 2*MaxPiece))
		if err != nil {
			return Piece{}, err
		}
		var piece Piece
		err = json.Unmarshal(body, &piece)
		return piece, err
	case http.StatusGone:
		return Piece{}, fs.ErrNotExist
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, 200))
	return Piece{}, fmt.Errorf("%s: %q", response.Status, strings.TrimSpace(string(text)))
}
