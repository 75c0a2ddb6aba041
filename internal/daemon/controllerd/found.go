package controllerd

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"splay/internal/cluster/consensus"
	"splay/internal/daemon/store"
)

// ErrFounded reports a data directory that already belongs to a cluster.
var ErrFounded = errors.New("already belongs to a cluster")

// Founding is the first state of a cluster: that of a new site, or a backup's.
type Founding struct {
	ID      consensus.ClusterID
	State   []byte
	History History // nil if there is none
}

// NewFounding gives a first state an id of its own.
func NewFounding(state []byte) Founding {
	return Founding{ID: consensus.ClusterID(rand.Uint64() | 1), State: state}
}

// Found makes the controller's empty data directory that of a founder, whose
// fellow members are its peers. They may start with empty directories.
func Found(config *Config, founding Founding) error {
	disk, stored, err := store.Open(config.DataDir)
	if err != nil {
		return err
	}
	if stored.Snapshot != nil {
		err = fmt.Errorf("%s %w", config.DataDir, ErrFounded)
	} else if founding.History != nil { // first, so that no cluster starts with a part of it
		err = restoreHistory(config, founding.History)
	}
	if err == nil {
		err = disk.Write(consensus.Found(founding.ID, config.members(), 0, founding.State))
	}
	return errors.Join(err, disk.Close())
}
