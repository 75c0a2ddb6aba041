// These use one goroutine, and SQLite is twenty times slower under the race detector.

//go:build !race

package archive

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"
)

var seeds = flag.Int("seeds", 8, "how many schedules the search tries")

// search is one schedule.
type search struct {
	*cluster
	*rand.Rand
	put    map[Key][]Record
	keys   []Key
	images map[string][]byte // an old one of each file
}

func (s *search) newRecord() Record {
	key := Key{s.streams[s.IntN(2)].Name, epoch.Add(-time.Duration(s.Int64N(int64(time.Second) << s.IntN(20)))), ID{byte(s.IntN(2))}}
	if len(s.keys) > 0 && s.IntN(2) == 0 {
		key = s.keys[s.IntN(len(s.keys))]
	}
	r := Record{key, s.Uint64N(4), bytes.Repeat([]byte{byte(s.Uint32())}, s.IntN(3000))}
	s.put[key], s.keys = append(s.put[key], r), append(s.keys, key)
	return r
}

// versions checks that a store serves only what was put, and returns the versions.
func (s *search) versions(name string) (versions map[Key]uint64, whole bool) {
	records, whole := s.served(name)
	versions = map[Key]uint64{}
	for _, r := range records {
		if !slices.ContainsFunc(s.put[r.Key], func(put Record) bool { return put.Version == r.Version && bytes.Equal(put.Value, r.Value) }) {
			s.t.Fatalf("store %s serves a record that was never put: %v, version %d", name, r.Key, r.Version)
		}
		versions[r.Key] = r.Version
	}
	return versions, whole
}

func (s *search) mustHave(name string, owed map[Key]uint64, why string) {
	has, whole := s.versions(name)
	for key, version := range owed {
		if got, found := has[key]; !whole || !found || got < version {
			s.t.Fatalf("store %s has lost version %d of %v, %s", name, version, key, why)
		}
	}
}

// work takes one step that loses nothing.
func (s *search) work() {
	name := names[s.IntN(3)]
	store, other := s.stores[name], others(name)[s.IntN(2)]
	before, _ := s.versions(name)
	switch s.IntN(8) {
	case 0, 1, 2:
		for range 1 + s.IntN(6) {
			r := s.newRecord()
			store.Put(r)
			before[r.Key] = max(before[r.Key], r.Version)
		}
	case 3, 4:
		_ = store.Commit()
	case 5:
		// A record grows while its earlier version is on its way.
		during := func(ctx context.Context, address string, request *Request) (*Response, error) {
			store.Put(s.newRecord())
			return s.call(ctx, address, request)
		}
		owed := map[Key]uint64{}
		_ = store.push(context.Background(), func(ctx context.Context, address string, request *Request) (*Response, error) {
			defer func() {
				for key, r := range store.peers[other].outbox.records {
					owed[key] = r.Version
				}
			}()
			return during(ctx, address, request)
		}, other, store.peers[other])
		if store.push(context.Background(), s.call, other, store.peers[other]) == nil {
			s.mustHave(other, owed, "which was pushed to it")
		}
	case 6:
		_ = store.repair(context.Background(), s.call, other)
	case 7:
		store.config.KeepFree = math.MaxUint64 * s.Uint64N(2) // the disk is full, or no longer
	}
	s.mustHave(name, before, "with no fault")
}

// fault harms one store, and returns the versions that must outlive that.
func (s *search) fault() map[Key]uint64 {
	name, owed := names[s.IntN(3)], map[Key]uint64{}
	for _, other := range others(name) {
		has, _ := s.versions(other)
		for key, version := range has {
			owed[key] = max(owed[key], version)
		}
	}
	used := len(s.image(name))
	scribble := func(file []byte) []byte {
		at := s.IntN(used)
		for i := range min(1<<s.IntN(14), len(file)-at) {
			file[at+i] ^= byte(1 + s.IntN(255))
		}
		return file
	}
	switch s.IntN(6) {
	case 0:
		s.restart(name, func(file []byte) []byte { return file })
	case 1:
		s.restart(name, func([]byte) []byte { return nil })
	case 2:
		s.restart(name, func([]byte) []byte { return s.images[name] })
	case 3:
		s.restart(name, func(file []byte) []byte { return file[:s.IntN(used)] })
	case 4:
		s.restart(name, scribble)
	case 5: // while it runs
		_, err := s.stores[name].file.db.Exec(`PRAGMA shrink_memory`)
		s.check(errors.Join(err, os.WriteFile(s.path(name), scribble(s.image(name)), 0o600)))
	}
	// It may write before it knows of the damage.
	s.stores[name].Put(s.newRecord(), s.newRecord())
	_ = s.stores[name].Commit()
	s.versions(name)
	s.stores[name].checked = time.Time{} // a day passes
	return owed
}

func TestSearch(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &search{
				cluster: newCluster(t, Stream{"x", 100, 1 << 30}, Stream{"x/y", 100, 1 << 30}), Rand: rand.New(rand.NewPCG(uint64(seed), 0)),
				put: map[Key][]Record{}, images: map[string][]byte{},
			}
			for range 4 {
				s.lose = func() bool { return s.IntN(8) == 0 }
				for range 25 {
					s.work()
				}
				owed := s.fault()
				s.lose = func() bool { return false }
				s.heal()
				first, _ := s.served(names[0])
				for _, name := range names {
					s.mustHave(name, owed, "which another store had")
					if records, _ := s.served(name); !slices.EqualFunc(records, first, func(a, b Record) bool { return a.entry() == b.entry() }) {
						t.Fatalf("store %s differs from the first after repairs", name)
					}
					if !maps.Equal(s.stores[name].index["x"].digests[0], s.stores[names[0]].index["x"].digests[0]) {
						t.Fatalf("store %s has the records of the first, and other digests", name)
					}
					if s.IntN(2) == 0 {
						s.images[name] = s.image(name)
					}
				}
			}
		})
	}
}
