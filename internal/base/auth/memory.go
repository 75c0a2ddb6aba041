package auth

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"splay/internal/base/bounded"
	"splay/internal/base/durable"
)

// MemoryFile, in a controller's data directory, holds its [Memory]. There is none until a second key has signed.
const MemoryFile = "rotation.json"

// Memory is how far a holder of the KeyFile has seen rotations come. It keeps the holder from going back:
//
//   - a key that the holder has dropped is never accepted again;
//   - the newest key that it has signed with is accepted until a later rotation drops that one.
//
// So a file may be any number of steps ahead, and may undo a step if that loses nothing which was signed.
// The keys in use would not be enough to judge by. If the files of Use, of Add and of before the rotation
// arrive in that order, each has the key that signed just before it, yet the last lacks the key that renewed the nodes.
//
// The zero value has seen nothing, and is stored nowhere.
type Memory struct {
	path         string
	seen, stored progress
}

// progress holds no secret. It is zero while only a cluster's first key has signed.
type progress struct {
	Cluster uint64 `json:"cluster,string"`
	// Oldest is the first generation that has not been dropped.
	Oldest Generation `json:"oldest"`
	// Signer is the newest generation that has signed, and Fingerprint is that key's.
	Signer      Generation  `json:"signer"`
	Fingerprint Fingerprint `json:"fingerprint"`
}

// ReadMemory returns the memory that is kept in a data directory.
func ReadMemory(dir string) (Memory, error) {
	m := Memory{path: filepath.Join(dir, MemoryFile)}
	text, err := bounded.ReadFile(m.path, bounded.Small)
	if errors.Is(err, fs.ErrNotExist) {
		return m, nil
	}
	if err != nil {
		return m, err
	}
	m.stored, err = parseProgress(text)
	if err != nil {
		return m, fmt.Errorf("%s is damaged (%w); check that %s is the latest, and then delete the damaged file", m.path, err, KeyFile)
	}
	m.seen = m.stored
	return m, nil
}

// parseProgress requires every field, since one that was taken to be zero would admit older keys.
func parseProgress(text []byte) (progress, error) {
	var fields map[string]any
	err := json.Unmarshal(text, &fields)
	if err != nil {
		return progress{}, err
	}
	for _, name := range []string{"cluster", "oldest", "signer", "fingerprint"} {
		if fields[name] == nil {
			return progress{}, fmt.Errorf("it has no value for %q", name)
		}
	}
	var parsed progress
	err = json.Unmarshal(text, &parsed)
	return parsed, err
}

// Admit notes that the holder takes up a file's keys, or returns why it must not.
func (m *Memory) Admit(file *Cluster) error {
	seen := m.seen
	if seen.Cluster != file.ID() { // whether a holder may change clusters is for its log to say
		seen = progress{}
	}
	keepsSigner := slices.ContainsFunc(file.Keys(), func(key *Cluster) bool { return key.Fingerprint() == seen.Fingerprint })
	switch {
	case file.oldest() < seen.Oldest:
		return m.refusal("it is out of date: it has a key that has been dropped")
	case seen.Signer > 0 && !keepsSigner && file.oldest() <= seen.Signer:
		return m.refusal("it is out of date, or of another rotation: it lacks the newest key that has signed")
	}
	if file.Generation() > seen.Signer {
		seen = progress{Cluster: file.ID(), Signer: file.Generation(), Fingerprint: file.Fingerprint()}
	}
	seen.Oldest = file.oldest()
	m.seen = seen
	return nil
}

// refusal adds what to do about a file that is not admitted.
func (m *Memory) refusal(why string) error {
	if m.path == "" {
		return fmt.Errorf("%s; copy the latest there", why)
	}
	return fmt.Errorf("%s; copy the latest there or, to give up a rotation on purpose, stop the controller and delete %s", why, m.path)
}

// Store writes the memory to its directory, if it has one and has changed.
func (m *Memory) Store() error {
	if m.path == "" || m.seen == m.stored {
		return nil
	}
	text, _ := json.Marshal(m.seen) // numbers always encode
	if err := durable.WriteFile(m.path, append(text, '\n'), 0o644); err != nil {
		return err
	}
	m.stored = m.seen
	return nil
}
