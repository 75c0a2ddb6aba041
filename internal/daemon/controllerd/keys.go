package controllerd

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"sync"
	"time"

	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/daemon/datagram"
	"splay/internal/daemon/peer"
)

const (
	// rereadEvery is how often the key file is read again.
	rereadEvery = time.Second
	// heldFor is how long another process's word on its keys counts.
	heldFor = 2 * time.Second
)

// keys is all that comes of one reading of the key file. It never changes.
type keys struct {
	*auth.Cluster
	identity *auth.Identity
	listener *tls.Config
	peer     datagram.Keys
	// held is what datagrams to other Hosts say of these keys.
	held uint64
	// current ends when later keys replace these, and every stream that rests on these ends with it.
	current context.Context
	retire  context.CancelFunc
}

// takeKeys makes a cluster's keys the process's, unless they are out of date. Clients such as curl may reach it at hosts.
func (p *process) takeKeys(cluster *auth.Cluster, hosts ...string) error {
	if err := p.rotations.Admit(cluster); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrCredentials, filepath.Join(p.config.Credentials, auth.KeyFile), err)
	}
	identity, err := cluster.Controller(p.config.ID, hosts...)
	if err != nil {
		return err
	}
	if err := p.rotations.Store(); err != nil { // a full disk must not keep a leaked key in use
		slog.Error("cannot note the keys in the data directory, and keeps trying", "error", err)
	}
	held := cluster.Held()
	next := &keys{Cluster: cluster, identity: identity, held: uint64(held.Signs)<<32 | uint64(held.Other)}
	next.listener = identity.APIServer()
	next.listener.NextProtos = append(next.listener.NextProtos, peer.Protocol)
	next.peer = datagramKeys(cluster, (*auth.Cluster).PeerKey)
	next.current, next.retire = context.WithCancel(context.Background())
	if old := p.keys.Swap(next); old != nil {
		old.retire()
	}
	return nil
}

// ofNode returns the keys that a node may seal its datagrams with.
func (k *keys) ofNode(node site.NodeID, era uint64) datagram.Keys {
	return datagramKeys(k.Cluster, func(key *auth.Cluster) auth.Key { return key.NodeKey(node, era) })
}

func datagramKeys(cluster *auth.Cluster, derive func(*auth.Cluster) auth.Key) (all datagram.Keys) {
	for _, key := range cluster.Keys() {
		all = append(all, datagram.NewKey(derive(key)))
	}
	return all
}

// followKeys takes up each change of the key file until ctx ends. A rotation therefore needs no restart,
// which a cluster with a controller down could not afford.
func (p *process) followKeys(ctx context.Context, changed func(*auth.Identity), hosts ...string) {
	var complaint string
	for wait.For(ctx, rereadEvery) {
		_ = p.rotations.Store() // takeKeys has logged the failure that this makes up for
		cluster, err := p.config.Key()
		switch old := p.keys.Load(); {
		case err != nil:
		case cluster.ID() != old.ID():
			err = fmt.Errorf("it is the key of %v, and this is %v", cluster, old.Cluster)
		case cluster.Held() != old.Held():
			if err = p.takeKeys(cluster, hosts...); err == nil {
				identity := p.keys.Load().identity
				p.peers.Secure(identity.PeerClient())
				changed(identity)
				slog.Info("took up a new key file", "signs_with", cluster.Generation(), "keys", len(cluster.Keys()))
			}
		}
		if err != nil && err.Error() != complaint {
			slog.Error("cannot use the key file, and goes on with the keys at hand", "error", err)
		}
		complaint = fmt.Sprint(err)
	}
}

// keyring is what the other controllers and the allocators have lately said of their keys.
type keyring struct {
	mu    sync.Mutex
	heard map[site.ControllerID]heardKeys
}

type heardKeys struct {
	held uint64 // as in keys, or 0 from a release that cannot rotate
	at   time.Time
}

func (k *keyring) hear(from site.ControllerID, held uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.heard == nil {
		k.heard = map[site.ControllerID]heardKeys{}
	}
	k.heard[from] = heardKeys{held, time.Now()}
}

func (k *keyring) held() map[site.ControllerID]auth.Held {
	k.mu.Lock()
	defer k.mu.Unlock()
	maps.DeleteFunc(k.heard, func(_ site.ControllerID, word heardKeys) bool { return time.Since(word.at) > heldFor })
	all := map[site.ControllerID]auth.Held{}
	for id, word := range k.heard {
		all[id] = auth.Held{Signs: auth.Fingerprint(word.held >> 32), Other: auth.Fingerprint(word.held)}
	}
	return all
}
