package nodelog

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"

	"splay/internal/base/bounded"
)

const (
	aheadPath = "/v1/pull-ahead"
	// AheadPattern is where an [AheadHandler] is mounted.
	AheadPattern = "POST " + aheadPath
)

// PullAhead tells a spare that its job runs an image. The leader repeats it for as long as that holds.
type PullAhead struct {
	Job    uint64 `json:"job"`
	Image  string `json:"image"`
	Digest string `json:"digest"`
	// Turn lets the node call the registry, with the user's Login if there is one.
	Turn  bool   `json:"turn,omitempty"`
	Login string `json:"login,omitempty"`
}

// AheadAnswer is how a spare stands. The zero answer says that it has the image, has given up for now, or is still looking in its cache.
type AheadAnswer struct {
	// Lacks says that it waits for a turn, and Pulls that it is using one.
	Lacks bool `json:"lacks,omitempty"`
	Pulls bool `json:"pulls,omitempty"`
	// AtOnce is how many turns the node's settings allow one user at one registry.
	AtOnce uint32 `json:"at_once,omitempty"`
}

// AheadHandler takes those orders. take must not block.
func AheadHandler(take func(PullAhead) AheadAnswer) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var order PullAhead
		if err := json.NewDecoder(io.LimitReader(r.Body, bounded.Small)).Decode(&order); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		_ = json.NewEncoder(w).Encode(take(order)) // the controller notices a short answer
	})
}

// TellAhead gives the node at address an order.
func TellAhead(ctx context.Context, client *http.Client, address string, order PullAhead) (answer AheadAnswer, err error) {
	body, err := json.Marshal(order)
	if err != nil {
		return answer, err
	}
	err = exchange(ctx, client, http.MethodPost, "https://"+address+aheadPath, bytes.NewReader(body), &answer)
	return answer, err
}
