package agentd

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"splay/internal/base/auth"
	"splay/internal/base/bounded"
	"splay/internal/base/durable"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/daemon/datagram"
)

const (
	recordFile    = "node.json"
	recordVersion = 1
)

// Identity is what enrolment gives a node, and what the node was enrolled as.
type Identity struct {
	Name     string        `json:"name"`
	Feeder   site.FeederID `json:"feeder"`
	Hardware site.Hardware `json:"hardware"`
	Mode     site.Mode     `json:"mode,omitzero"`
	// Model is what the accelerators are called. It is found anew at each start.
	Model string `json:"-"`
	// So are its processors and memory.
	Resources state.Resources `json:"-"`
	// Secret is stored before enrolling, so that an enrolment whose answer was lost can be repeated.
	Secret     string              `json:"secret"`
	Credential auth.NodeCredential `json:"credential"`
	Roster     datagram.Roster     `json:"controllers"`
	// FirstKey is the key of the node's first credential, once that has been renewed.
	FirstKey []byte `json:"first_key,omitempty"`
	// LastStop is the boot number of the latest agent that may have told the controllers that it left no allocation.
	LastStop uint64 `json:"last_stop,omitzero"`
}

// record is what an agent keeps on its disk.
type record struct {
	Version int    `json:"version"`
	Boot    uint64 `json:"boot"`
	Identity

	// mu is held to change the record once the agent runs.
	mu   sync.Mutex
	path string   // empty if it is kept in memory only
	lock *os.File // held for the life of the process
	// credentialMu is enough to read the Credential. The record is saved every few seconds, and a disk that hangs must not stop the node's reports.
	credentialMu sync.Mutex
	// given says that each start is handed its identity, and does not read it.
	given bool
}

var errInUse = errors.New("another agent is using")

// openRecord claims dir for this process, and reads its record if it has one.
func openRecord(dir string) (*record, error) {
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(filepath.Join(dir, "agent.lock"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("%w %s", errInUse, dir), lock.Close())
	}
	r, err := readRecord(dir)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	r.lock = lock
	return r, nil
}

// readRecord returns an empty record if dir has none.
func readRecord(dir string) (*record, error) {
	r := &record{Version: recordVersion, path: filepath.Join(dir, recordFile)}
	data, err := bounded.ReadFile(r.path, bounded.Small)
	if errors.Is(err, fs.ErrNotExist) {
		return r, nil
	}
	if err == nil {
		err = json.Unmarshal(data, r)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", r.path, err)
	case r.Version != recordVersion:
		return nil, fmt.Errorf("%s: format version %d, but this release reads %d", r.path, r.Version, recordVersion)
	case r.enrolled() && len(r.Credential.Key) != len(auth.Key{}):
		return nil, fmt.Errorf("%s: the node's key is damaged", r.path)
	}
	return r, nil
}

func (r *record) enrolled() bool { return r.Credential.Node != 0 }

func (r *record) save() error {
	if r.path == "" {
		return nil
	}
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return auth.WriteSecret(r.path, data)
}

// Forget deletes what the agent whose directory is dir has stored of itself.
func Forget(dir string) error { return os.RemoveAll(filepath.Join(dir, recordFile)) }
