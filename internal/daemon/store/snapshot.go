package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"splay/internal/base/bounded"
	"splay/internal/base/durable"
	"splay/internal/cluster/consensus"
)

const (
	snapshotName = "snapshot-%020d-"
	// syncEvery bounds the dirty pages of a snapshot, which on many file systems the
	// log's next sync would have to wait for.
	syncEvery = 2 << 20
)

// snapshotRecord names the file that holds a snapshot's data. A file counts only
// once a record names it, so a half-written one is never read.
type snapshotRecord struct {
	Index    uint64               `json:"Index"`
	Term     uint64               `json:"Term"`
	Members  consensus.Membership `json:"Members"`
	Leaps    []consensus.Leap     `json:"Leaps,omitempty"`
	File     string               `json:"File"`
	Checksum uint32               `json:"Checksum"`
}

// stage writes a snapshot's file, unless it has done so before.
func (d *Disk) stage(s *consensus.Snapshot) (snapshotRecord, error) {
	d.files.Lock()
	record, done := d.staged[s]
	d.files.Unlock()
	if done {
		return record, nil
	}
	file, err := os.CreateTemp(d.dir, fmt.Sprintf(snapshotName, s.Index))
	if err != nil {
		return record, err
	}
	for chunk := range slices.Chunk(s.Data, syncEvery) {
		if _, err = file.Write(chunk); err == nil {
			err = file.Sync()
		}
		if err != nil {
			break
		}
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = durable.SyncDir(d.dir)
	}
	if err != nil {
		_ = os.Remove(file.Name())
		return record, err
	}
	record = snapshotRecord{
		Index: s.Index, Term: s.Term, Members: s.Members, Leaps: s.Leaps,
		File: filepath.Base(file.Name()), Checksum: crc32.Checksum(s.Data, castagnoli),
	}
	d.files.Lock()
	defer d.files.Unlock()
	d.staged[s] = record
	return record, nil
}

func (d *Disk) readSnapshot(record snapshotRecord) (*consensus.Snapshot, error) {
	// Whatever a controller has written it must be able to read, so the file's own length is the limit.
	var data []byte
	path := filepath.Join(d.dir, filepath.Base(record.File))
	info, err := os.Stat(path)
	if err == nil {
		data, err = bounded.ReadFile(path, info.Size())
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && crc32.Checksum(data, castagnoli) != record.Checksum {
		err = fmt.Errorf("%s is missing or %w", record.File, ErrDamaged)
	}
	return &consensus.Snapshot{Index: record.Index, Term: record.Term, Members: record.Members, Leaps: record.Leaps, Data: data}, err
}

// sweep removes the snapshots older than the one in force. Any that it cannot
// remove cost only space, until the next sweep.
func (d *Disk) sweep(inForce uint64) {
	d.files.Lock()
	maps.DeleteFunc(d.staged, func(s *consensus.Snapshot, _ snapshotRecord) bool { return s.Index < inForce })
	d.files.Unlock()
	files, _ := os.ReadDir(d.dir)
	for _, file := range files {
		if index, named := snapshotIndex(file.Name()); named && index < inForce {
			_ = os.Remove(filepath.Join(d.dir, file.Name()))
		}
	}
}

func snapshotIndex(file string) (index uint64, named bool) {
	_, err := fmt.Sscanf(file, "snapshot-%d-", &index)
	return index, err == nil
}

// checkUnused is for a directory whose database is missing or blank. The database is made and synced
// before any snapshot is written, so a snapshot shows that this one has been lost, and is not new.
func (d *Disk) checkUnused() error {
	files, err := os.ReadDir(d.dir)
	for _, file := range files {
		if _, named := snapshotIndex(file.Name()); named {
			return fmt.Errorf("%s is missing or empty beside %s, so the directory is %w", databaseName, file.Name(), ErrDamaged)
		}
	}
	return err
}
