package archive

import (
	"context"
	"errors"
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
	// pieceBytes is how much of that is synced at once, and so about the most that a sync of Raft's can be queued behind.
	pieceBytes = 128 << 10
	// restPerWrite is for how many times as long as a piece took the disk is then left alone.
	restPerWrite = 3
	// cellsAtOnce bounds the cells that one request opens.
	cellsAtOnce = 64
	// roundsToCatchUp is how often all the peers are tried again before a Store that none answers serves what it has.
	roundsToCatchUp = 3
	// roundsToAwait is the same for a peer that answers but cannot be compared. It is about a minute, or four times what the largest file takes to read.
	roundsToAwait = 60
)

// Request is what one Store asks of another.
type Request struct {
	// Push has records to keep.
	Push []Record `cbor:"1,keyasint,omitempty"`
	// Open asks for the digests of the cells within each cell, or for the entries of a leaf.
	Open []Cell `cbor:"2,keyasint,omitempty"`
	// Fetch asks for records.
	Fetch []Key `cbor:"3,keyasint,omitempty"`
	// Source asks the Store to fetch soon what it lacks from the peer at this address.
	Source string `cbor:"4,keyasint,omitempty"`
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
	// Closed says that its file is not open, so that it has only taken the Push.
	Closed bool `cbor:"6,keyasint,omitempty"`
	// Copied says that the Store has all that the Source had on its disk so long ago.
	Copied *time.Duration `cbor:"7,keyasint,omitempty"`
	// CaughtUp is [Store.CaughtUp].
	CaughtUp bool `cbor:"8,keyasint,omitempty"`
}

// ErrSilent reports a Store that gave no answer at all, as opposed to one that is busy.
var ErrSilent = errors.New("it does not answer")

// Call has the Store at an address [Store.Answer] a request. It gives up by itself on one that does not, with [ErrSilent].
type Call func(ctx context.Context, address string, request *Request) (*Response, error)

type peer struct {
	outbox  queue
	pushing bool
	// answered is when it last did, and failing and whole are what it then said.
	answered       time.Time
	failing, whole bool
	compared       bool // since it was last away
	leaving        bool // it is to be compared at once, even if it cannot write
	// copied is when the latest repair from it began, of those that have ended well.
	copied time.Time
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
			s.peers[address].outbox.add(s.pending.sorted()) // it can fetch only what is on the disk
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
	response := &Response{Failing: s.problem != nil, Closed: s.file == nil, Copied: s.copiedFrom(request.Source), CaughtUp: s.caughtUp && !s.damaged}
	s.pending.add(request.Push)
	f := s.file
	for _, cell := range request.Open {
		if 0 <= cell.Level && cell.Level < leafLevel {
			response.Digests = append(response.Digests, s.index.beneath(cell)...)
		}
		if cell.Level == 0 && s.problem != nil { // these may never reach the file
			for _, r := range s.pending.within(Range{Stream: cell.Stream, To: End}) {
				response.Entries = append(response.Entries, r.entry())
			}
		}
	}
	s.mu.Unlock()
	if f == nil {
		return response, nil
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
		r, err := s.newest(f, request.Fetch[response.Fetched], task)
		if err != nil {
			return nil, s.suspect(f, err)
		}
		if r != nil {
			response.Records, size = append(response.Records, *r), size+r.size()
		}
	}
	return response, nil
}

// newest returns the record of a key from the memory or the file, or nil.
func (s *Store) newest(f *file, key Key, task *cpushare.Task) (*Record, error) {
	s.mu.Lock()
	waiting, pending := s.pending.records[key]
	s.mu.Unlock()
	stored, err := f.get(key, task)
	if pending && (stored == nil || waiting.entry().newer(stored.entry())) {
		return &waiting, err
	}
	return stored, err
}

func (s *Store) keepPushing(ctx context.Context, call Call) {
	var pushes sync.WaitGroup
	for wait.For(ctx, pushEvery) {
		s.mu.Lock()
		for address, p := range s.peers {
			if p.pushing || p.outbox.bytes == 0 && time.Since(p.answered) < greetEvery {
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
	batch := firstBytes(p.outbox.sorted(), batchBytes)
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
		returned := slices.IndexFunc(addresses, func(address string) bool {
			p := s.peers[address]
			return p.inTouch() && (p.leaving || !p.compared && !p.failing)
		})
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
		case returned >= 0:
			if s.repair(ctx, call, addresses[returned]) != nil {
				wait.For(ctx, retryAfter)
			}
		}
	}
}

// standBack is for a Store that cannot write. It serves only if no peer is better off, and once it has in memory what they have.
func (s *Store) standBack(ctx context.Context, call Call, addresses []string) {
	s.mu.Lock()
	open, served := s.file != nil, s.caughtUp
	s.mu.Unlock()
	another := slices.ContainsFunc(addresses, func(address string) bool {
		response, err := ask(ctx, call, address, &Request{})
		return err == nil && (!response.Failing || !open || !served && s.repair(ctx, call, address) != nil)
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.caughtUp = !another && s.problem != nil && (!served || s.caughtUp)
}

// catchUp repairs from every peer that answers, since any one of them may have the only copy. It waits for those that
// are busy, or are still reading their files. In the end it does without those that stay silent.
func (s *Store) catchUp(ctx context.Context, call Call, addresses []string) {
	s.writing.Lock() // a salvage may be under way
	s.mu.Lock()
	f, returns := s.file, s.returns
	s.mu.Unlock()
	s.writing.Unlock()
	all := len(addresses)
	for round, done := 0, false; !done && wait.For(ctx, min(time.Duration(round)*pushEvery*2, retryAfter)); round++ {
		addresses = slices.DeleteFunc(addresses, func(address string) bool { return s.repair(ctx, call, address) == nil })
		s.mu.Lock()
		awaited := slices.ContainsFunc(addresses, func(address string) bool { return s.peers[address].inTouch() && !s.peers[address].failing })
		if awaited {
			done = round >= roundsToAwait || s.problem != nil
		} else {
			done = len(addresses) < all || all == 0 || round >= roundsToCatchUp
		}
		s.caughtUp = done && s.file == f && s.returns == returns && s.problem == nil
		s.mu.Unlock()
	}
}

// ask is call for a request that needs the peer's file.
func ask(ctx context.Context, call Call, address string, request *Request) (*Response, error) {
	response, err := call(ctx, address, request)
	if err == nil && response.Closed {
		return nil, errNotOpen
	}
	return response, err
}

// repair fetches whatever a peer has on its disk, or cannot write there, that is newer than what is here.
// It walks down the cells whose digests differ, the latest first, since those are kept if there is no room for all.
func (s *Store) repair(ctx context.Context, call Call, address string) error {
	began := time.Now()
	var cells []Cell
	for _, stream := range s.config.Streams {
		cells = append(cells, Cell{Stream: stream.Name})
	}
	for len(cells) > 0 {
		rest := max(len(cells)-cellsAtOnce, 0)
		response, err := ask(ctx, call, address, &Request{Open: cells[rest:]})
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
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := s.peers[address]; p != nil {
		p.compared, p.leaving, p.copied = true, false, began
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
		s.mu.Lock()
		s.caughtUp = false // it is known to lack these
		s.mu.Unlock()
		response, err := ask(ctx, call, address, &Request{Fetch: keys})
		if err != nil {
			return err
		}
		keys = keys[min(max(response.Fetched, 1), len(keys)):]
		for records := response.Records; len(records) > 0; {
			piece := firstBytes(records, pieceBytes)
			records = records[len(piece):]
			s.mu.Lock()
			s.pending.add(piece)
			size := min(s.pending.bytes, batchBytes)
			s.mu.Unlock()
			began := time.Now()
			if err := s.commit(ctx); err != nil {
				return err
			}
			if !pace(ctx, size, time.Since(began)) {
				return ctx.Err()
			}
		}
	}
	return nil
}

// pace waits after some bytes of old records took some time to write. The slower the
// disk, the longer it is left to Raft. It reports false if ctx ended first.
func pace(ctx context.Context, bytes int64, took time.Duration) bool {
	return wait.For(ctx, max(fetchPause*time.Duration(bytes)/batchBytes, min(restPerWrite*took, retryAfter)))
}
