// Package vouchd runs package vouch on real clocks and sockets.
//
// A task's questions are datagrams from node to node, to the port that has the number of the witness's log server.
// Each pair has a key that the witness derives from its own, so a witness needs no list of those who may ask.
// The leader's orders go to the log server itself. So where datagrams between nodes are filtered out, a dead node's
// job still starts again, and only an outage of the controllers stops the tasks.
package vouchd

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"

	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/cluster/vouch"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/datagram"
)

const (
	orderPath = "/v1/witness"
	// OrderPattern is where a node's log server is to mount its [Witness].
	OrderPattern = "POST " + orderPath
	// maxBody is far more than an order or its answer takes.
	maxBody = 16 << 10
)

// Witness is a node as a member of panels. It is safe for concurrent use.
type Witness struct {
	mu      sync.Mutex
	machine *vouch.Witness
}

// NewWitness returns a Witness that vouches for every task.
func NewWitness() *Witness { return &Witness{machine: vouch.NewWitness(clock.Now(), rand.Uint64())} }

// Serve answers tasks' questions until ctx ends, and then closes conn. ownKey gives the node's key of the moment.
func (w *Witness) Serve(ctx context.Context, conn *net.UDPConn, ownKey func() auth.Key) {
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	buffer := make([]byte, datagram.MaxSent)
	var opener datagram.Opener
	var answer bytes.Buffer
	for {
		size, from, err := conn.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		header, err := datagram.Peek(buffer[:size])
		if err != nil || header.Kind != datagram.Question {
			continue
		}
		asker := site.NodeID(header.From)
		key := datagram.NewKey(ownKey().ForAsker(asker))
		var ask vouch.Ask
		_, err = opener.Open(datagram.Keys{key}, buffer[:size], &ask)
		if err != nil || !w.vouches(asker, ask) {
			continue
		}
		datagram.Plain(&answer, datagram.Header{Kind: datagram.Vouch, From: header.To, To: header.From}, &ask)
		key.Seal(answer.Bytes(), func(packet []byte) { _, _ = conn.WriteToUDPAddrPort(packet, from) }) // the task asks again
	}
}

func (w *Witness) vouches(asker site.NodeID, ask vouch.Ask) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.machine.Vouches(clock.Now(), asker, ask)
}

// ServeHTTP takes the leader's order. The server must admit only controllers.
func (w *Witness) ServeHTTP(out http.ResponseWriter, r *http.Request) {
	var order vouch.Order
	err := json.NewDecoder(io.LimitReader(r.Body, maxBody)).Decode(&order)
	if err != nil {
		http.Error(out, "want an order: "+err.Error(), http.StatusBadRequest)
		return
	}
	w.mu.Lock()
	answer := w.machine.Obey(clock.Now(), order)
	w.mu.Unlock()
	_ = json.NewEncoder(out).Encode(answer) // the leader notices a short answer
}

// Summon takes an order to the witness whose log server is at address.
func Summon(ctx context.Context, client *http.Client, address string, order vouch.Order) (answer vouch.Answer, _ error) {
	body, err := json.Marshal(order)
	if err != nil {
		return answer, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+orderPath, bytes.NewReader(body))
	if err != nil {
		return answer, err
	}
	response, err := client.Do(request)
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxBody))
	if err != nil {
		return answer, err
	}
	if response.StatusCode != http.StatusOK {
		return answer, fmt.Errorf("%s: %q", response.Status, bytes.TrimSpace(text))
	}
	err = json.Unmarshal(text, &answer)
	return answer, err
}
