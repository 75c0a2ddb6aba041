package durable

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"splay/internal/base/bounded"
)

// A disk that has no room for a file's contents usually has room for a name. So what cannot be written into an object's file is
// kept in notes beside it: empty files, each of whose names holds one changed member. A member that is null has been deleted.
// Notes count only while the file exists, so that deleting it still deletes the whole object.

const noteInfix = ".note."

type members map[string]json.RawMessage

// Empty makes the file at path an empty one, which takes no room.
func Empty(path string) error { return create(path, os.O_TRUNC) }

func create(path string, flags int) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flags, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), SyncDir(filepath.Dir(path)))
}

// WriteObject stores a JSON object for [ReadObject]. It works on a full disk too, if no member that has changed takes
// over about 170 bytes. A crash may then leave some members old and others new. It is not for secrets.
func WriteObject(path string, object any) error {
	data, err := json.Marshal(object)
	if err != nil {
		return err
	}
	err = WriteFile(path, data, 0o600)
	if err == nil {
		return keepNotes(path, nil)
	}
	if writeNotes(path, data) != nil {
		return err
	}
	return nil
}

// ReadObject reads the JSON object at path. It leaves into as it is if there is none.
func ReadObject(path string, into any) error {
	notes, listErr := listNotes(path) // first, since a writer removes them only after it has replaced the file
	data, err := bounded.ReadFile(path, bounded.Small)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := errors.Join(err, listErr); err != nil {
		return err
	}
	if len(notes) > 0 {
		data, err = amend(data, notes)
	}
	if err == nil {
		err = json.Unmarshal(data, into)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// amend returns a file's contents as its notes change them.
func amend(data []byte, notes []string) ([]byte, error) {
	all, err := membersOf(data)
	if err != nil {
		return nil, err
	}
	for _, note := range notes {
		text, err := base64.RawURLEncoding.DecodeString(note)
		if err := errors.Join(err, json.Unmarshal(text, &all)); err != nil {
			return nil, err
		}
	}
	maps.DeleteFunc(all, func(_ string, value json.RawMessage) bool { return string(value) == "null" })
	return json.Marshal(all)
}

func membersOf(data []byte) (all members, err error) {
	if len(data) > 0 {
		err = json.Unmarshal(data, &all)
	}
	return all, err
}

// writeNotes notes how data differs from the file at path.
func writeNotes(path string, data []byte) error {
	text, err := bounded.ReadFile(path, bounded.Small)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	stored, storedErr := membersOf(text)
	wanted, wantedErr := membersOf(data)
	if err := errors.Join(storedErr, wantedErr); err != nil {
		return err
	}
	notes := []string{base64.RawURLEncoding.EncodeToString([]byte("{}"))} // An empty file with no note is a damaged one.
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(stored)), maps.Keys(wanted)) {
		if bytes.Equal(stored[key], wanted[key]) {
			continue
		}
		member, err := json.Marshal(members{key: wanted[key]})
		if err != nil {
			return err
		}
		notes = append(notes, base64.RawURLEncoding.EncodeToString(member))
	}
	if err := keepNotes(path, notes); err != nil {
		return err
	}
	return create(path, 0)
}

// keepNotes leaves the file at path with these notes and no others.
func keepNotes(path string, notes []string) error {
	for _, note := range notes {
		if err := Empty(path + noteInfix + note); err != nil {
			return err
		}
	}
	found, err := listNotes(path)
	for _, note := range found {
		if !slices.Contains(notes, note) {
			err = errors.Join(err, Remove(path+noteInfix+note))
		}
	}
	return err
}

func listNotes(path string) (notes []string, _ error) {
	entries, err := os.ReadDir(filepath.Dir(path))
	for _, entry := range entries {
		if note, ok := strings.CutPrefix(entry.Name(), filepath.Base(path)+noteInfix); ok {
			notes = append(notes, note)
		}
	}
	return notes, err
}
