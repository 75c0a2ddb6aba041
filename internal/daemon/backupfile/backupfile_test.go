package backupfile

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/daemon/archive"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func pieces(key *auth.Cluster, snapshot []byte, records []archive.Record) (all [][]byte) {
	must(0, Write(func(piece []byte) error {
		all = append(all, piece)
		return nil
	}, key, snapshot, func(yield func(archive.Record, error) bool) {
		for _, record := range records {
			yield(record, nil)
		}
	}))
	return all
}

func read(t *testing.T, key *auth.Cluster, data []byte) (snapshot []byte, records []archive.Record, err error) {
	path := filepath.Join(t.TempDir(), "backup")
	must(0, os.WriteFile(path, data, 0o600))
	file := must(os.Open(path))
	defer file.Close()
	backup, err := Read(file, key)
	if err != nil {
		return nil, nil, err
	}
	err = backup.History(func(batch []archive.Record) error {
		records = append(records, batch...)
		return nil
	})
	return backup.State, records, err
}

func TestABackupIsReadWholeOrRefused(t *testing.T) {
	key, snapshot := must(auth.New()), bytes.Repeat([]byte("canary"), 400_000)
	var records []archive.Record
	for at := range site.Time(300) {
		records = append(records, archive.Record{Key: archive.Key{Stream: "x", At: at}, Version: 3, Value: bytes.Repeat([]byte{byte(at)}, 10_000)})
	}
	whole, another := pieces(key, snapshot, records), pieces(key, snapshot, records)
	data := slices.Concat(whole...)
	if state, history, err := read(t, key, data); err != nil || !bytes.Equal(state, snapshot) || !reflect.DeepEqual(history, records) {
		t.Fatalf("it gives %d bytes and %d records: %v", len(state), len(history), err)
	}
	if _, _, err := read(t, must(auth.New()), data); err == nil || bytes.Contains(data, []byte("canary")) {
		t.Error("it can be read without the cluster's key")
	}
	for i := range whole {
		flipped := slices.Clone(whole[i])
		flipped[len(flipped)/2] ^= 1
		for harm, harmed := range map[string][][]byte{
			"is cut short":        append(slices.Clone(whole[:i]), whole[i][:len(whole[i])/2]),
			"is damaged":          slices.Replace(slices.Clone(whole), i, i+1, flipped),
			"is another backup's": slices.Replace(slices.Clone(whole), i, i+1, another[i]),
			"is missing":          slices.Delete(slices.Clone(whole), max(i, 1), max(i, 1)+1),
		} {
			if _, _, err := read(t, key, slices.Concat(harmed...)); err == nil {
				t.Errorf("part %d %s, and that goes unnoticed", i, harm)
			}
		}
	}
}

func TestAnEarlierReleasesBackupIsItsState(t *testing.T) {
	key, snapshot := must(auth.New()), []byte("\x03jobs")
	for _, data := range [][]byte{snapshot, key.SealBackup(snapshot)} {
		if state, history, err := read(t, key, data); err != nil || !bytes.Equal(state, snapshot) || history != nil {
			t.Errorf("it gives %q and %v: %v", state, history, err)
		}
	}
}
