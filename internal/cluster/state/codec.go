package state

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/fxamacker/cbor/v2"

	"splay/internal/base/site"
	"splay/internal/cluster/usage"
)

// Format returns the first byte of a command or a snapshot of this version, which is also the number that
// an operator sees. So a release refuses the data of a later one before it meets a field that it does not know.
func (v Version) Format() byte { return byte(max(v, V1)) }

// firstText is the lowest first byte that is taken for some other kind of file.
const firstText = 0x1f

// TooNewError reports data that a later release wrote.
type TooNewError struct{ Stored, Known Version }

func (e *TooNewError) Error() string {
	return fmt.Sprintf("a later release of splay wrote it, in format %d, and this release reads up to format %d; install the later release", e.Stored, e.Known)
}

// Equal values encode to equal bytes. A field that this release does not know
// is an error, since ignoring it would let the controllers' states drift apart.
var (
	encoding = must(cbor.EncOptions{Sort: cbor.SortCoreDeterministic}.EncMode())
	decoding = must(cbor.DecOptions{
		MaxArrayElements:  1 << 24,
		UTF8:              cbor.UTF8DecodeInvalid, // for Check to refuse
		ExtraReturnErrors: cbor.ExtraDecErrorUnknownField,
	}.DecMode())
)

// Encode returns the command as the log stores it.
func (c *Command) Encode() []byte {
	return append([]byte{c.Needs().Format()}, must(encoding.Marshal(c))...)
}

// DecodeCommand undoes [Command.Encode].
func DecodeCommand(data []byte) (*Command, error) {
	c := new(Command)
	err := checkFormat(data)
	if err == nil {
		err = decoding.Unmarshal(data[1:], c)
	}
	if err != nil {
		return nil, fmt.Errorf("reading a command: %w", err)
	}
	return c, nil
}

// contents opens a snapshot. The records follow one by one, in this order, and
// then a CRC-32 of all before it.
type contents struct {
	_                          struct{} `cbor:",toarray"`
	Head                       head
	Users, Tokens, Nodes, Jobs int
}

// Encode returns a snapshot, which is also a backup. It is slow on a large site:
// call it on a clone.
func (s *State) Encode() []byte {
	out := &pieces{open: []byte{s.version.Format()}}
	encoder := encoding.NewEncoder(out)
	put := func(record any) bool { return must(true, encoder.Encode(record)) }
	head, shelves := s.head, s.events.Shelves()
	head.Marks, head.SpentKeys = s.marks.Len(), s.spent.byUser.Len()
	head.Reservations = s.reservations.Len()
	head.Projects, head.UsageRows, head.Shelves = s.projects.Len(), s.usage.Len(), len(shelves)
	if count := len(s.feeders); s.version >= V5 && count > 0 && s.feeders[count-1].Nodes == 0 {
		head.Tallied = site.FeederID(count)
	}
	put(contents{Head: head, Users: s.users.Len(), Tokens: s.tokens.Len(), Nodes: s.nodes.Len(), Jobs: s.jobs.Len()})
	s.users.Scan(func(_ string, user User) bool { return put(user) })
	s.tokens.Scan(func(_ string, token Token) bool { return put(token) })
	s.Nodes(0)(func(node *Node) bool { return put(node) })
	s.jobs.Scan(func(_ site.JobID, job *Job) bool { return put(job) })
	s.marks.Scan(func(_ string, m mark) bool { return put(m) })
	s.spent.byUser.Scan(func(key *spentKey) bool { return put(key) })
	s.reservations.Scan(func(_ string, r *Reservation) bool { return put(r) })
	s.projects.Scan(func(_ string, project *Project) bool { return put(project) })
	s.usage.Scan(func(row usage.Row) bool { return put(row) })
	for _, shelf := range shelves {
		put(shelf)
	}
	return out.joinWithChecksum()
}

// Decode undoes [State.Encode].
func Decode(data []byte) (*State, error) {
	s, err := decode(data)
	if err != nil {
		return nil, fmt.Errorf("reading a snapshot: %w", err)
	}
	return s, nil
}

// KeyIDOf returns [State.KeyID] of a snapshot without decoding its records, or 0 if it cannot be read.
func KeyIDOf(snapshot []byte) uint64 {
	var c contents
	if checkFormat(snapshot) == nil {
		_, _ = decoding.UnmarshalFirst(snapshot[1:], &c) // Decode reports any damage
	}
	return c.Head.KeyID
}

func decode(data []byte) (*State, error) {
	if err := checkFormat(data); err != nil {
		return nil, err
	}
	end := len(data) - crc32.Size
	if end < 1 || binary.BigEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) {
		return nil, errors.New("it is cut short or damaged: its checksum does not match")
	}
	var c contents
	rest, err := decoding.UnmarshalFirst(data[1:end], &c)
	s := New(c.Head.Least)
	s.head = c.Head
	s.head.Marks, s.head.SpentKeys, s.head.Reservations = 0, 0, 0
	s.head.Projects, s.head.UsageRows, s.head.Shelves = 0, 0, 0
	s.head.Tallied = 0
	s.feeders = append(s.feeders, make([]Tally, c.Head.Tallied)...)
	if s.version = Version(data[0]); s.version == V1 {
		s.version = V0 // until something shows otherwise
	}
	s.shows(&s.head)
	s.rating = s.leastRating()
	rest, err = each(s, rest, err, c.Users, func(user *User) { s.users.Set(user.Name, *user) })
	rest, err = each(s, rest, err, c.Tokens, func(token *Token) { s.tokens.Set(token.ID, *token) })
	rest, err = each(s, rest, err, c.Nodes, func(node *Node) { s.putNode(nil, node) })
	rest, err = each(s, rest, err, c.Jobs, func(job *Job) { s.putJob(nil, job) })
	rest, err = each(s, rest, err, c.Head.Marks, s.putMark)
	rest, err = each(s, rest, err, c.Head.SpentKeys, s.spent.put)
	rest, err = each(s, rest, err, c.Head.Reservations, func(r *Reservation) { s.putReservation(nil, r) })
	rest, err = each(s, rest, err, c.Head.Projects, s.putProject)
	rest, err = each(s, rest, err, c.Head.UsageRows, func(row *usage.Row) { s.usage.Load(*row) })
	_, err = each(s, rest, err, c.Head.Shelves, s.events.Load)
	if err != nil {
		return nil, err
	}
	wired, wrong := s.head.Wiring.index(s.head.Division.Down)
	if wrong != nil {
		return nil, wrong
	}
	s.wired, s.changes = wired, Changes{}
	s.seatAll()
	s.findOutlets()
	s.tallyPools()
	return s, s.head.Book.Check()
}

// each decodes count records, unless an earlier step failed.
func each[T any](s *State, data []byte, err error, count int, take func(*T)) ([]byte, error) {
	for ; count > 0 && err == nil; count-- {
		record := new(T)
		if data, err = decoding.UnmarshalFirst(data, record); err == nil {
			s.shows(record)
			take(record)
		}
	}
	return data, err
}

// shows raises the version to what a stored record needs.
func (s *State) shows(record any) {
	if s.version < Newest {
		s.version = max(s.version, needs(record))
	}
}

func checkFormat(data []byte) error {
	switch {
	case len(data) == 0:
		return errors.New("it is empty")
	case data[0] == 0 || data[0] >= firstText:
		return fmt.Errorf("its format is %d, which is none of splay's", data[0])
	case Version(data[0]) > Newest:
		return &TooNewError{Stored: Version(data[0]), Known: Newest}
	}
	return nil
}

func digest(value any) uint64 {
	sum := sha256.Sum256(must(encoding.Marshal(value)))
	return binary.BigEndian.Uint64(sum[:])
}

// must is for encoding this package's own types, which only a bug can make fail.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
