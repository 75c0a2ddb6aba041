// Package backupfile writes and reads a backup: the replicated state, and then the history.
//
// After its prefix, a backup is a row of parts. Each has its length in four bytes, and is encrypted with the cluster's key.
// A part names its backup and its place there, and the last says that it is, so none can be lost or exchanged unnoticed.
//
// The backups of formats 1 to 3 are only a snapshot, which is encrypted whole if it was stale.
package backupfile

import (
	"encoding/binary"
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"splay/internal/base/auth"
	"splay/internal/daemon/archive"
)

const (
	prefix = "splay backup 2\n"
	// partBytes is about what a part holds, and mostPartBytes leaves room for the record that passes it.
	partBytes     = 1 << 20
	mostPartBytes = 16 << 20
	// mostPartRecords bounds a part whose records are small.
	mostPartRecords = 4096
)

type part struct {
	Backup uint64 `cbor:"1,keyasint"`
	Number int    `cbor:"2,keyasint"`
	// State is the next piece of the snapshot, and Left is how many bytes of it follow.
	State   []byte           `cbor:"3,keyasint,omitempty"`
	Left    int              `cbor:"4,keyasint,omitempty"`
	Records []archive.Record `cbor:"5,keyasint,omitempty"`
	Last    bool             `cbor:"6,keyasint,omitempty"`
}

type writer struct {
	key    *auth.Cluster
	send   func([]byte) error
	backup uint64
	parts  int
}

// Write sends a backup piece by piece. It stops at the first error, whether of the history or of send.
func Write(send func([]byte) error, key *auth.Cluster, snapshot []byte, history iter.Seq2[archive.Record, error]) error {
	w := writer{key: key, send: send, backup: rand.Uint64()}
	left := len(snapshot)
	for piece := range slices.Chunk(snapshot, partBytes) {
		left -= len(piece)
		if err := w.write(part{State: piece, Left: left}); err != nil {
			return err
		}
	}
	var records []archive.Record
	size := 0
	for record, err := range history {
		if err != nil {
			return err
		}
		records = append(records, record)
		size += len(record.Value)
		if size < partBytes && len(records) < mostPartRecords {
			continue
		}
		if err := w.write(part{Records: records}); err != nil {
			return err
		}
		records, size = nil, 0
	}
	return w.write(part{Records: records, Last: true})
}

func (w *writer) write(p part) error {
	var piece []byte
	if w.parts == 0 {
		piece = []byte(prefix)
	}
	p.Backup, p.Number = w.backup, w.parts
	w.parts++
	plain, err := cbor.Marshal(p)
	if err != nil {
		return err
	}
	sealed := w.key.SealBackup(plain)
	piece = binary.BigEndian.AppendUint32(piece, uint32(len(sealed)))
	return w.send(append(piece, sealed...))
}
