package remote

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
)

var rotationSeeds = flag.Uint64("rotation-seeds", 20, "how many seeds TestRotationSearch tries")

// keyHolder is a controller's part in a rotation.
type keyHolder struct {
	dir    string
	memory auth.Memory
	// file is its copy of the key file, and keys what it runs with, or nil while it is down.
	file, keys *auth.Cluster
	// astray says that it was given an old file or was left behind by --force, and has not taken up the latest since.
	astray bool
	// signed has every key that it has signed with, and every generation under dropped is one that it has dropped.
	signed  map[auth.Fingerprint]*auth.Cluster
	dropped auth.Generation
}

// rotation is a site whose operator keeps rotating its key.
type rotation struct {
	*testing.T
	random  *rand.Rand
	files   []*auth.Cluster // every file that the operator has made, in order
	holders []*keyHolder
	nodes   []*auth.Cluster // the file under which each got its credential
	refused int
}

// TestRotationSearch takes steps, copies new and old files, renews nodes and restarts controllers in a random order.
// The invariant is that a controller accepts every key that is in use, and none that it has dropped. In use are
// the keys that it has itself signed with and, unless it is astray, those of the other controllers and of the nodes.
func TestRotationSearch(t *testing.T) {
	steps, refused := 0, 0
	for seed := range *rotationSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := newRotation(t, seed)
			for range 400 {
				r.act()
				r.checkHolders()
			}
			r.heal()
			steps, refused = steps+len(r.files)-1, refused+r.refused
		})
	}
	t.Logf("%d steps were taken, and %d readings of old files refused", steps, refused)
	if steps < 3 || refused == 0 {
		t.Error("the search tried too little")
	}
}

func newRotation(t *testing.T, seed uint64) *rotation {
	r := &rotation{T: t, random: rand.New(rand.NewPCG(seed, 0))}
	first, err := auth.New()
	r.require(err)
	r.files, r.nodes = []*auth.Cluster{first}, []*auth.Cluster{first, first}
	for range 3 {
		r.holders = append(r.holders, &keyHolder{dir: t.TempDir(), file: first, signed: map[auth.Fingerprint]*auth.Cluster{}})
	}
	return r
}

func (r *rotation) require(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rotation) latest() *auth.Cluster { return r.files[len(r.files)-1] }

func (r *rotation) act() {
	h := r.holders[r.random.IntN(len(r.holders))]
	switch draw := r.random.IntN(100); {
	case draw < 1:
		r.step(true)
	case draw < 15:
		r.step(false)
	case draw < 35:
		h.file = r.latest()
	case draw < 43:
		h.file, h.astray = r.files[max(0, len(r.files)-2-r.random.IntN(3))], true
	case draw < 50:
		h.keys = nil
	case draw < 60:
		node := r.random.IntN(len(r.nodes))
		if h.keys != nil && accepts(h.keys, r.nodes[node]) && h.keys.Generation() > r.nodes[node].Generation() {
			r.nodes[node] = h.keys
		}
	default:
		r.read(h)
	}
}

// read has a controller read its file, and first starts it if it is down.
func (r *rotation) read(h *keyHolder) {
	if h.keys == nil {
		var err error
		h.memory, err = auth.ReadMemory(h.dir)
		r.require(err)
	}
	if err := h.memory.Admit(h.file); err != nil {
		r.refused++
		return
	}
	r.require(h.memory.Store())
	h.keys, h.astray = h.file, h.astray && h.file != r.latest()
	h.signed[h.keys.Fingerprint()] = h.keys
	oldest := h.keys.Generation()
	for _, key := range h.keys.Keys() {
		oldest = min(oldest, key.Generation())
	}
	h.dropped = max(h.dropped, oldest)
}

// step is the next of `splay key add`, `use` and `drop`, and reports whether it was taken.
func (r *rotation) step(force bool) bool {
	file, keys := r.latest(), &pb.GetKeysResponse{}
	for _, h := range r.holders {
		var held auth.Held
		if h.keys != nil {
			held = h.keys.Held()
		}
		keys.Holders = append(keys.Holders, &pb.KeyHolder{Heard: h.keys != nil, SignsWith: held.Signs.String(), AlsoAccepts: held.Other.String()})
	}
	for _, node := range r.nodes {
		if node.Generation() < file.Newest().Generation() {
			keys.OldNodeCount++
		}
	}
	if !force && len(awaited(keys, file.Stage(), file.Held().Signs.String(), file.Held().Other.String())) > 0 {
		return false
	}
	next, err := keySteps[file.Stage()].take(file)
	r.require(err)
	r.files = append(r.files, next)
	if force {
		for _, h := range r.holders {
			h.astray = h.astray || h.keys != file
		}
		for node := range r.nodes { // by `splay agent renew`
			r.nodes[node] = next
		}
	}
	return true
}

// accepts reports whether a holder of one file takes what a holder of another signs.
func accepts(holder, signer *auth.Cluster) bool {
	_, _, err := holder.Recognise(signer.Sign(auth.Founder))
	return err == nil
}

func (r *rotation) checkHolders() {
	for i, h := range r.holders {
		if h.keys == nil {
			continue
		}
		for _, key := range h.signed {
			if want := key.Generation() >= h.dropped; accepts(h.keys, key) != want {
				r.Fatalf("controller %d has signed with key %d and has dropped those under %d, and accepts it: %t", i, key.Generation(), h.dropped, !want)
			}
		}
		if h.astray {
			continue
		}
		for j, other := range r.holders {
			if other.keys != nil && !other.astray && !accepts(h.keys, other.keys) {
				r.Fatalf("controller %d does not understand controller %d", i, j)
			}
		}
		for j, node := range r.nodes {
			if !accepts(h.keys, node) {
				r.Fatalf("controller %d does not understand node %d", i, j)
			}
		}
	}
}

// heal requires that the latest file mends every controller, and that the rotation then goes on.
func (r *rotation) heal() {
	for _, h := range r.holders {
		h.file = r.latest()
		r.read(h)
	}
	for node := range r.nodes {
		r.nodes[node] = r.latest()
	}
	if !r.step(false) {
		r.Fatal("every controller was given the latest file, and the next step is refused")
	}
}
