package backupfile

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/fxamacker/cbor/v2"

	"splay/internal/base/auth"
	"splay/internal/base/bounded"
	"splay/internal/daemon/archive"
)

var errDamaged = errors.New("it is cut short or damaged")

// Backup is one whose state has been read.
type Backup struct {
	State []byte
	// Sealed says that the key opened it, and so is no older than that of the controller which made it.
	Sealed bool

	file *bufio.Reader
	key  *auth.Cluster
	// latest is the part that was read last, or nil.
	latest *part
}

// Read reads the state from a backup of any release. Its errors name the file.
func Read(file *os.File, key *auth.Cluster) (*Backup, error) {
	b := &Backup{file: bufio.NewReader(file), key: key}
	start, _ := b.file.Peek(len(prefix)) // the next read meets any error again
	var err error
	if string(start) == prefix {
		b.Sealed, err = true, b.readState()
	} else {
		b.latest = &part{Last: true}
		b.State, err = bounded.ReadThrough(file, b.file, bounded.Snapshot)
		if err != nil {
			return nil, err
		}
		b.State, err = key.OpenBackup(b.State)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file.Name(), err)
	}
	return b, nil
}

func (b *Backup) readState() error {
	_, _ = b.file.Discard(len(prefix)) // it is in the buffer
	for b.latest == nil || b.latest.Left > 0 {
		if err := b.next(); err != nil {
			return err
		}
		b.State = append(b.State, b.latest.State...)
	}
	return nil
}

// History reads the rest of the backup, and has keep take its records in batches.
func (b *Backup) History(keep func([]archive.Record) error) error {
	for !b.latest.Last {
		if err := b.next(); err != nil {
			return err
		}
		if len(b.latest.Records) == 0 {
			continue
		}
		if err := keep(b.latest.Records); err != nil {
			return err
		}
	}
	return nil
}

func (b *Backup) next() error {
	length, err := b.take(4)
	if err != nil {
		return err
	}
	sealed, err := b.take(binary.BigEndian.Uint32(length))
	if err != nil {
		return err
	}
	plain, err := b.key.OpenSealedBackup(sealed)
	if err != nil {
		return err
	}
	p := new(part)
	if err := cbor.Unmarshal(plain, p); err != nil {
		return err
	}
	expected := part{Backup: p.Backup}
	if b.latest != nil {
		expected = part{Backup: b.latest.Backup, Number: b.latest.Number + 1}
	}
	if p.Backup != expected.Backup || p.Number != expected.Number {
		return errDamaged
	}
	b.latest = p
	return nil
}

func (b *Backup) take(bytes uint32) ([]byte, error) {
	if bytes > mostPartBytes {
		return nil, errDamaged
	}
	data := make([]byte, bytes)
	_, err := io.ReadFull(b.file, data)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, errDamaged
	}
	return data, err
}
