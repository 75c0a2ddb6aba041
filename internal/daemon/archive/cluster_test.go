package archive

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
)

const epoch = site.Time(1_800_000_000 * time.Second)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	settings += `; PRAGMA synchronous = OFF` // no test cuts the power
	m.Run()
}

// cluster is three stores on real files, with no goroutine and a network that the test drives.
type cluster struct {
	t       testing.TB
	streams []Stream
	dir     string
	now     site.Time
	stores  map[string]*Store
	// lose reports whether the network loses the next request or answer.
	lose  func() bool
	calls int
}

var names = []string{"a", "b", "c"}

func newCluster(t testing.TB, streams ...Stream) *cluster {
	c := &cluster{t: t, streams: streams, dir: t.TempDir(), now: epoch, stores: map[string]*Store{}, lose: func() bool { return false }}
	for _, name := range names {
		c.start(name)
	}
	t.Cleanup(func() {
		for _, s := range c.stores {
			s.Close()
		}
	})
	return c
}

func (c *cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) path(name string) string { return filepath.Join(c.dir, name) }

func others(name string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(other string) bool { return other == name })
}

func (c *cluster) start(name string) {
	c.t.Helper()
	c.stores[name] = New(Config{Path: c.path(name), Streams: c.streams})
	c.stores[name].Tell(c.now, others(name))
	c.check(c.stores[name].Commit())
}

// restart loses a store's memory, and lets change do what it likes to the file's contents meanwhile.
func (c *cluster) restart(name string, change func(file []byte) []byte) {
	c.t.Helper()
	c.stores[name].Close()
	file := c.image(name)
	c.check(os.Remove(c.path(name)))
	c.check(os.WriteFile(c.path(name), change(file), 0o600))
	c.start(name)
}

func (c *cluster) image(name string) []byte {
	if f := c.stores[name].file; f != nil {
		_, err := f.db.Exec(`PRAGMA wal_checkpoint(TRUNCATE)`)
		c.check(err)
	}
	file, err := os.ReadFile(c.path(name))
	c.check(err)
	return file
}

func (c *cluster) call(_ context.Context, address string, request *Request) (*Response, error) {
	c.calls++
	if c.lose() {
		return nil, errors.New("the request was lost")
	}
	response, err := c.stores[address].Answer(request, nil)
	if c.lose() {
		return nil, errors.New("the answer was lost")
	}
	return response, err
}

// heal has every store write what it has, and repair from the others.
func (c *cluster) heal() {
	c.t.Helper()
	for range 2 {
		for _, name := range names {
			c.stores[name].config.KeepFree = 0
			c.stores[name].Tell(c.now, others(name))
			c.check(c.stores[name].Commit())
		}
		for _, name := range names {
			for _, other := range others(name) {
				c.check(c.stores[name].repair(context.Background(), c.call, other))
			}
		}
	}
}

// served returns what a store serves, and whether that is all.
func (c *cluster) served(name string) (records []Record, whole bool) {
	for _, stream := range c.streams {
		for r, err := range c.stores[name].Scan(Range{Stream: stream.Name, To: End}, nil) {
			if err != nil {
				return records, false
			}
			if n := len(records); n > 0 && records[n-1].Stream == r.Stream && records[n-1].compare(r.Key) >= 0 {
				c.t.Fatalf("store %s serves %v after %v", name, r.Key, records[n-1].Key)
			}
			records = append(records, r)
		}
	}
	return records, true
}

// write puts a record in a store every step for some time, and moves the clock on.
func (c *cluster) write(name string, length, step time.Duration, size int) {
	for i, end := 0, c.now.Add(length); c.now < end; c.now = c.now.Add(step) {
		c.stores[name].Tell(c.now, others(name))
		c.stores[name].Put(Record{Key: Key{Stream: "x", At: c.now}, Value: bytes.Repeat([]byte{'r'}, size)})
		i++
		if i%50 == 0 {
			c.check(c.stores[name].Commit())
		}
	}
	c.check(c.stores[name].Commit())
}

func (c *cluster) count(name string, from, to site.Time) (n int) {
	for _, err := range c.stores[name].Scan(Range{Stream: "x", From: from, To: to}, nil) {
		c.check(err)
		n++
	}
	return n
}
