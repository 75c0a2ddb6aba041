package archive

import (
	"context"
	"slices"
	"time"
)

// A Store that is cut off misses records, and cannot tell that from a gap. Raft may be whole again seconds before the
// stores' own connections are, so it cannot tell either. So a Store greets its peers, and notes when each last answered.

const (
	greetEvery = 500 * time.Millisecond
	// touchLasts is shorter than the time that a reader allows for a record to reach every Store.
	touchLasts = 2500 * time.Millisecond
)

func (p *peer) inTouch() bool { return p != nil && time.Since(p.answered) < touchLasts }

// InTouch reports whether the Store and the peers that have lately answered it are a majority. If not, it may lack the latest records.
func (s *Store) InTouch() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.inTouch()
}

// Uncompared returns the addresses of the peers that the Store has not copied from since its file was opened, in order.
// The file may be new or salvaged, so any of those may have the only copy of some records, even if the Store has caught up.
func (s *Store) Uncompared() (addresses []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for address, p := range s.peers {
		if p.copied.IsZero() || p.copied.Before(s.opened) {
			addresses = append(addresses, address)
		}
	}
	slices.Sort(addresses)
	return addresses
}

func (s *Store) inTouch() bool {
	together := 1
	for _, p := range s.peers {
		if p.inTouch() {
			together++
		}
	}
	return 2*together > len(s.peers)+1
}

// keepingTouch returns a Call that notes each answer. A peer that was away may have anything, so
// it is to be compared soon. If it was this Store that was away, that must come before any more reads.
func (s *Store) keepingTouch(call Call) Call {
	return func(ctx context.Context, address string, request *Request) (*Response, error) {
		response, err := call(ctx, address, request)
		s.mu.Lock()
		defer s.mu.Unlock()
		p := s.peers[address]
		if err != nil || p == nil {
			return response, err
		}
		if !p.inTouch() {
			p.compared = false
			if !s.inTouch() {
				s.caughtUp = false
				s.returns++
			}
		}
		p.answered, p.failing, p.whole = time.Now(), response.Failing, response.CaughtUp && !response.Failing
		return response, nil
	}
}
