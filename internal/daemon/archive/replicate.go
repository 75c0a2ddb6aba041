package archive

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/daemon/cpushare"
)

const (
	pushEvery = 100 * time.Millisecond
	// retryAfter is the pause after a peer has failed.
	retryAfter = time.Second
	// outboxBytes bounds what waits for a peer. One that has missed more fetches it.
	outboxBytes = 4 << 20
	// repairEvery is how often digests are compared with the next peer.
	repairEvery = 10 * time.Second
	// fetchPause follows each full batch that is fetched. So catching up takes under 20 MB/s of a disk that Raft may share.
	fetchPause = 50 * time.Millisecond
	// cellsAtOnce bounds the cells that one request opens.
	cellsAtOnce = 64
	// roundsToCatchUp is how often all the peers are tried before a Store that none answers serves what it has.
	roundsToCatchUp = 3
)

// Request is what one Store asks of another.
type Request struct {
	// Push has records to keep.
	Push []Record `cbor:"1,keyasint,omitempty"`
	// Open asks for the digests of the cells within each cell, or for the entries of a leaf.
	Open []Cell `cbor:"2,keyasint,omitempty"`
	// Fetch asks for records.
	Fetch []Key `cbor:"3,keyasint,omitempty"`
}

// Response answers a Request.
type Response struct {
	Digests []Digest `cbor:"1,keyasint,omitempty"`
	Entries []Entry  `cbor:"2,keyasint,omitempty"`
	// Records are those that were found of the first Fetched keys.
	Records []Record `cbor:"3,keyasint,omitempty"`
	Fetched int      `cbor:"4,keyasint,omitempty"`
	// Failing says that the Store has a [Store.Problem].
	Failing bool `cbor:"5,keyasint,omitempty"`
}

// Call has the Store at an address [Store.Answer] a request. It gives up by itself on one that does not.
type Call func(ctx context.Context, address string, request *Request) (*Response, error)

type peer struct {
	outbox  queue
	pushing bool
}

// Tell gives the time, and the addresses of the other stores. A Store neither catches up nor pushes until it has been told.
func (s *Store) Tell(now site.Time, addresses []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.now = now
	if s.peers == nil {
		s.peers = map[string]*peer{}
	}
	maps.DeleteFunc(s.peers, func(address string, _ *peer) bool { return !slices.Contains(addresses, address) })
	for _, address := range addresses {
		if s.peers[address] == nil {
			s.peers[address] = &peer{outbox: newQueue(outboxBytes)}
		}
	}
}

// CaughtUp reports whether the Store has asked its peers for what it lacks, since its file was opened. Until then it may show gaps that are none.
func (s *Store) CaughtUp() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.caughtUp && !s.damaged
}

// Answer serves a peer. The task is as for Scan.
func (s *Store) Answer(request *Request, task *cpushare.Task) (*Response, error) {
	s.mu.Lock()
	response := &Response{Failing: s.problem != nil}
	s.pending.add(request.Push)
	f := s.file
	for _, cell := range request.Open {
		if 0 <= cell.Level && cell.Level < leafLevel {
			response.Digests = append(response.Digests, s.index.beneath(cell)...)
		}
	}
	s.mu.Unlock()
	if f == nil && len(request.Push) == 0 {
		return nil, errNotOpen
	}

	for _, cell := range request.Open {
		if cell.Level != leafLevel {
			continue
		}
		for r, err := range f.scan(cell.span(), task) {
			if err != nil {
				return nil, s.suspect(f, err)
			}
			response.Entries = append(response.Entries, r.entry())
		}
	}
	for size := int64(0); response.Fetched < len(request.Fetch) && size < batchBytes; response.Fetched++ {
		r, err := f.get(request.Fetch[response.Fetched], task)
		if err != nil {
			return nil, s.suspect(f, err)
		}
		if r != nil {
			response.Records, size = append(response.Records, *r), size+r.size()
		}
	}
	return response, nil
}

func (s *Store) keepPushing(ctx context.Context, call Call) {
	var pushes sync.WaitGroup
	for wait.For(ctx, pushEvery) {
		s.mu.Lock()
		for address, p := range s.peers {
			if p.pushing || p.outbox.bytes == 0 {
				continue
			}
			p.pushing = true
			pushes.Go(func() {
				if s.push(ctx, call, address, p) != nil {
					wait.For(ctx, retryAfter)
				}
				s.mu.Lock()
				defer s.mu.Unlock()
				p.pushing = false
			})
		}
		s.mu.Unlock()
	}

	// A controller that is stopped may never come back.
	parting, cancel := context.WithTimeout(context.WithoutCancel(ctx), pushEvery)
	defer cancel()
	s.mu.Lock()
	for address, p := range s.peers {
		if p.outbox.bytes > 0 {
			pushes.Go(func() { _ = s.push(parting, call, address, p) }) // the records are still on this disk
		}
	}
	s.mu.Unlock()
	pushes.Wait()
}

// push sends a peer the first batch of its outbox.
func (s *Store) push(ctx context.Context, call Call, address string, p *peer) error {
	s.mu.Lock()
	batch := firstBatch(p.outbox.sorted())
	s.mu.Unlock()
	if _, err := call(ctx, address, &Request{Push: batch}); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	p.outbox.remove(batch)
	return nil
}

func (s *Store) keepRepairing(ctx context.Context, call Call) {
	for turn, last := 0, time.Now(); wait.For(ctx, pushEvery); {
		s.mu.Lock()
		addresses, caughtUp := slices.Sorted(maps.Keys(s.peers)), s.caughtUp
		told, open, failing := s.peers != nil, s.file != nil, s.problem != nil
		s.mu.Unlock()
		switch {
		case told && failing:
			s.standBack(ctx, call, addresses)
			wait.For(ctx, retryAfter)
		case !told || !open:
		case !caughtUp:
			s.catchUp(ctx, call, addresses)
		case len(addresses) > 0 && time.Since(last) >= repairEvery:
			turn++
			if err := s.repair(ctx, call, addresses[turn%len(addresses)]); err != nil {
				slog.Debug("cannot compare the history with another controller's", "error", err)
			}
			last = time.Now()
		}
	}
}

// standBack is for a Store that cannot write, and so cannot catch up. It serves only if no peer is better off.
func (s *Store) standBack(ctx context.Context, call Call, addresses []string) {
	another := slices.ContainsFunc(addresses, func(address string) bool {
		response, err := call(ctx, address, &Request{})
		return err == nil && !response.Failing
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.caughtUp = !another && s.problem != nil
}

// catchUp repairs from every peer. One of the release before keeps no history, so in the end it does without any.
func (s *Store) catchUp(ctx context.Context, call Call, addresses []string) {
	s.writing.Lock() // a salvage may be under way
	f := s.file
	s.writing.Unlock()
	answered := len(addresses) == 0
	for round := 0; round < roundsToCatchUp && !answered; round++ {
		wait.For(ctx, time.Duration(round)*retryAfter/2)
		for _, address := range addresses {
			if s.repair(ctx, call, address) == nil {
				answered = true
			}
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.caughtUp = s.file == f
}

// repair fetches whatever a peer has on its disk that is newer than what is here.
// It walks down the cells whose digests differ, the latest first, since those are kept if there is no room for all.
func (s *Store) repair(ctx context.Context, call Call, address string) error {
	var cells []Cell
	for _, stream := range s.config.Streams {
		cells = append(cells, Cell{Stream: stream.Name})
	}
	for len(cells) > 0 {
		rest := max(len(cells)-cellsAtOnce, 0)
		response, err := call(ctx, address, &Request{Open: cells[rest:]})
		if err != nil {
			return err
		}
		cells = cells[:rest]
		s.mu.Lock()
		for _, digest := range response.Digests {
			if s.index.differs(digest, s.now) {
				cells = append(cells, digest.Cell)
			}
		}
		s.mu.Unlock()
		wanted, err := s.lacking(response.Entries)
		if err != nil {
			return err
		}
		if err := s.fetch(ctx, call, address, wanted); err != nil {
			return err
		}
	}
	return nil
}

// lacking returns the keys of those of a peer's entries that are worth fetching.
func (s *Store) lacking(entries []Entry) (keys []Key, err error) {
	for _, entry := range entries {
		s.mu.Lock()
		f, reached := s.file, s.index.reaches(Range{Stream: entry.Stream, From: entry.At, To: entry.At + 1}, s.now)
		waiting, pending := s.pending.records[entry.Key]
		s.mu.Unlock()
		if !reached || pending && !entry.newer(waiting.entry()) {
			continue
		}
		stored, err := f.get(entry.Key, nil)
		if err != nil {
			return nil, s.suspect(f, err)
		}
		if stored == nil || entry.newer(stored.entry()) {
			keys = append(keys, entry.Key)
		}
	}
	return keys, nil
}

func (s *Store) fetch(ctx context.Context, call Call, address string, keys []Key) error {
	for len(keys) > 0 {
		response, err := call(ctx, address, &Request{Fetch: keys})
		if err != nil {
			return err
		}
		keys = keys[min(max(response.Fetched, 1), len(keys)):]
		s.mu.Lock()
		s.pending.add(response.Records)
		size := min(s.pending.bytes, batchBytes)
		s.mu.Unlock()
		if err := s.commit(ctx); err != nil {
			return err
		}
		if !pace(ctx, size) {
			return ctx.Err()
		}
	}
	return nil
}

// pace waits after some bytes of old records have been written. It reports false if ctx ended first.
func pace(ctx context.Context, bytes int64) bool {
	return wait.For(ctx, fetchPause*time.Duration(bytes)/batchBytes)
}
