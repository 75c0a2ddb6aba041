package nodelog

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"splay/internal/base/bounded"
	"splay/internal/base/device"
)

const (
	cardsPath = "/v1/cards"
	// CardsPattern is where a [CardsHandler] is mounted.
	CardsPattern = "GET " + cardsPath
)

// Card is one accelerator's readings. A nil field is not known.
type Card struct {
	Watts *float64 `json:"watts,omitempty"`
	Limit *float64 `json:"limit,omitempty"`
	device.Usage
}

// CardsHandler serves the readings of all of a node's accelerators, at a bounded rate.
func CardsHandler(read func() []Card) http.Handler {
	readers := newQueue()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		send := func() { _ = json.NewEncoder(w).Encode(read()) } // the controller notices a short answer
		if !readers.serve(r.Context(), func() int { return 0 }, send) {
			http.Error(w, "too many are reading this node's accelerators", http.StatusTooManyRequests)
		}
	})
}

// ReadCards fetches them from the node at address.
func ReadCards(ctx context.Context, client *http.Client, address string) (cards []Card, err error) {
	err = exchange(ctx, client, http.MethodGet, "https://"+address+cardsPath, nil, &cards)
	return cards, err
}

// exchange makes a request whose answer is a little JSON.
func exchange(ctx context.Context, client *http.Client, method, url string, body io.Reader, answer any) error {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("its agent answered %s", response.Status)
	}
	return json.NewDecoder(io.LimitReader(response.Body, bounded.Small)).Decode(answer)
}
