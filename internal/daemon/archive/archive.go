// Package archive keeps records in order of time on every controller's disk, outside Raft's log and in bounded space.
//
// The stores need no leader and no majority. Each holds a set of records, and two sets merge by keeping the newer
// record of each key, in any order and any number of times. A store sends its peers what is put in it. Now and then it
// compares digests with one, and fetches what it lacks, which is all that an empty, old or damaged disk needs. The invariant is:
//
//	Whatever a store serves was put in some store. A record that two stores have on
//	disk outlives the loss of either, for as long as its stream has room for it.
//
// Nothing waits for the disk but [Store.Commit] and readers. Until it is written, a record is served from memory.
//
// The package is not for what must never be lost: a record is acknowledged to nobody. That belongs in Raft's log.
package archive

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/daemon/cpushare"
)

const (
	// commitEvery is long, since Raft's log may be on the same disk, and waits for whatever else is being synced.
	commitEvery = 2 * time.Second
	// batchBytes bounds one transaction and one message.
	batchBytes = 1 << 20
	// pendingBytes bounds what waits for a slow or full disk.
	pendingBytes = 32 << 20

	// End is after every record.
	End = site.Time(math.MaxInt64)
)

// Stream is a kind of record. Once it has more bytes than Bytes, or has records on more dates than Days, it loses
// those that are furthest from the present. Age alone loses none, so a wrong clock costs only as much as is written by it.
type Stream struct {
	Name  string
	Days  int
	Bytes int64
}

// Config is what a Store needs.
type Config struct {
	Path    string
	Streams []Stream
	// KeepFree is the room that is left on the disk for others. With less, the Store writes nothing.
	KeepFree uint64
}

// Store is one controller's records. It is safe for concurrent use.
type Store struct {
	opened time.Time // when the present file was; guarded by mu

	config  Config
	running atomic.Bool
	// writing is held while the file is loaded or written. It comes before mu.
	writing sync.Mutex
	checked time.Time // when the whole file was last read

	// mu is never held while the disk or the network is waited for.
	mu       sync.Mutex
	file     *file // nil until it has been loaded
	index    index // of the file
	pending  queue
	amending queue
	now      site.Time
	problem  error
	damaged  bool // a reader has found it so
	peers    map[string]*peer
	caughtUp bool
	returns  int // how often a peer has come back while the Store was out of touch
}

// New returns a Store. It opens its file at the first Commit.
func New(config Config) *Store {
	return &Store{config: config, pending: newQueue(pendingBytes), amending: newQueue(outboxBytes)}
}

// Put keeps records, whose values must not change afterwards. It never waits.
func (s *Store) Put(records ...Record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pending.add(records)
	for _, p := range s.peers {
		p.outbox.add(records)
	}
}

// SetKeepFree changes [Config.KeepFree] for the writes that follow.
func (s *Store) SetKeepFree(bytes uint64) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.config.KeepFree = bytes
}

// Problem returns why the latest Commit failed, if it did.
func (s *Store) Problem() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.problem
}

// Range picks the records of a stream from one instant up to another, which is left out.
type Range struct {
	Stream   string
	From, To site.Time
	// Groups, if there are any, picks among them before they are read.
	Groups []Group
}

func (r Range) holds(k Key) bool {
	return k.Stream == r.Stream && r.From <= k.At && k.At < r.To && (len(r.Groups) == 0 || slices.Contains(r.Groups, Group(k.ID[:])))
}

// Scan yields records in order of time and id. An error is the last thing that it yields. The caller may take its time.
// Its task, which may be nil, is paused while the disk is waited for.
func (s *Store) Scan(r Range, task *cpushare.Task) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		// A record leaves the memory only once it is in the file. So none is missed if the memory is read first.
		s.mu.Lock()
		waiting, f := s.pending.within(r), s.file
		s.mu.Unlock()
		for stored, err := range f.scan(r, task) {
			if err != nil {
				yield(Record{}, s.suspect(f, err))
				return
			}
			for ; len(waiting) > 0 && waiting[0].compare(stored.Key) <= 0; waiting = waiting[1:] {
				if waiting[0].Key != stored.Key {
					if !yield(waiting[0], nil) {
						return
					}
				} else if waiting[0].entry().newer(stored.entry()) {
					stored = waiting[0]
				}
			}
			if !yield(stored, nil) {
				return
			}
		}
		for _, record := range waiting {
			if !yield(record, nil) {
				return
			}
		}
	}
}

// All is [Store.Scan] for the whole of every stream.
func (s *Store) All(task *cpushare.Task) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for _, stream := range s.config.Streams {
			for record, err := range s.Scan(Range{Stream: stream.Name, To: End}, task) {
				if !yield(record, err) || err != nil {
					return
				}
			}
		}
	}
}

// suspect has the next Commit rebuild a file, if a reader's error shows it to be damaged. It returns the error.
func (s *Store) suspect(f *file, err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f == s.file && errors.Is(err, errDamaged) {
		s.damaged = true
	}
	return err
}

// Commit writes what has been put, and drops what there is no more room for.
func (s *Store) Commit() error { return s.commit(context.Background()) }

func (s *Store) commit(ctx context.Context) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	err := s.load(ctx)
	if err == nil {
		err = errors.Join(s.amend(), s.writePending())
	}
	s.mu.Lock()
	was := s.problem
	s.problem, s.damaged = err, s.damaged || errors.Is(err, errDamaged)
	if was != nil && err == nil { // it may have had to drop records meanwhile
		s.caughtUp = false
	}
	s.mu.Unlock()
	if err != nil && was == nil && ctx.Err() == nil {
		slog.Error("the history cannot be written to this controller's disk", "file", s.config.Path, "error", err)
	}
	return err
}

func (s *Store) writePending() error {
	s.mu.Lock()
	records := s.pending.sorted()
	s.mu.Unlock()
	for len(records) > 0 {
		batch := firstBytes(records, batchBytes)
		if err := s.write(batch); err != nil {
			return err
		}
		s.mu.Lock()
		s.pending.remove(batch)
		s.mu.Unlock()
		records = records[len(batch):]
	}
	return nil
}

// write makes one transaction. The caller holds writing.
func (s *Store) write(records []Record) error {
	if err := s.file.checkRoom(s.config.KeepFree); err != nil {
		return err
	}
	var done []change
	note := func(c change) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.index.apply(c)
		done = append(done, c)
	}
	err := s.file.update(note, func(tx transaction) error {
		for _, r := range records {
			if s.index[r.Stream] == nil { // a later release's, which this one could not bound
				continue
			}
			if err := tx.put(r); err != nil {
				return err
			}
		}
		return s.trim(tx)
	})
	if err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, c := range slices.Backward(done) {
			s.index.apply(c.undone())
		}
	}
	return err
}

// trim drops the instants that are furthest from the present, from each stream that is over a bound.
// It stops after twice as much as a transaction can add.
func (s *Store) trim(tx transaction) error {
	s.mu.Lock()
	now := s.now
	s.mu.Unlock()
	var dropped int64
	for _, stream := range s.config.Streams {
		for kept := s.index[stream.Name]; kept.over(stream) && dropped < 2*batchBytes; {
			furthest, err := tx.leastWanted(stream.Name, now)
			if err != nil {
				return err
			}
			before := kept.bytes
			if err := tx.drop(stream.Name, furthest.At); err != nil {
				return err
			}
			dropped += before - kept.bytes
			s.mu.Lock()
			kept.reach = furthest.At.Sub(now).Abs()
			s.mu.Unlock()
		}
	}
	return nil
}

// Run writes to the disk and keeps up with the peers until ctx ends. Then it closes the Store.
func (s *Store) Run(ctx context.Context, call Call) {
	s.running.Store(true)
	call = s.keepingTouch(call)
	var loops sync.WaitGroup
	loops.Go(func() { s.keepPushing(ctx, call) })
	loops.Go(func() { s.keepRepairing(ctx, call) })
	for more := true; more; more = wait.For(ctx, commitEvery) {
		_ = s.commit(ctx) // Problem has the error, and the records wait for the next try
	}
	loops.Wait()
	_ = s.commit(ctx) // likewise
	s.Close()
}

// Close closes the file, and writes nothing more to it.
func (s *Store) Close() {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.detach()
}

func (s *Store) detach() {
	s.mu.Lock()
	f := s.file
	s.file, s.index, s.caughtUp = nil, nil, false
	s.mu.Unlock()
	f.close()
}
