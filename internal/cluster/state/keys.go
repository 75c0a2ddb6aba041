package state

import (
	"cmp"
	"fmt"
	"maps"
	"strings"

	"github.com/tidwall/btree"

	"splay/internal/base/site"
)

// spentKey is the idempotency key of a job that is forgotten.
type spentKey struct {
	User string `cbor:"1,keyasint,omitempty" since:"2"`
	// Key is a digest of the user and the key, and Digest is the job's.
	Key    uint64     `cbor:"2,keyasint,omitempty" since:"2"`
	Job    site.JobID `cbor:"3,keyasint,omitempty" since:"2"`
	Digest uint64     `cbor:"4,keyasint,omitempty" since:"2"`
}

// spentKeys outlasts the jobs, which any user can push out of the record. Room is made at
// the cost of whoever has most, so no flood frees the keys of a user who has few.
type spentKeys struct {
	byKey   *btree.Map[uint64, *spentKey]
	byUser  *btree.BTreeG[*spentKey]
	counts  *btree.Map[string, int]
	holders *btree.BTreeG[keyHolder]
}

type keyHolder struct {
	keys int
	user string
}

func newSpentKeys() spentKeys {
	options := btree.Options{NoLocks: true}
	return spentKeys{
		byKey: new(btree.Map[uint64, *spentKey]),
		byUser: btree.NewBTreeGOptions(func(a, b *spentKey) bool {
			return cmp.Or(strings.Compare(a.User, b.User), cmp.Compare(a.Job, b.Job)) < 0
		}, options),
		counts: new(btree.Map[string, int]),
		holders: btree.NewBTreeGOptions(func(a, b keyHolder) bool {
			return cmp.Or(cmp.Compare(a.keys, b.keys), strings.Compare(a.user, b.user)) < 0
		}, options),
	}
}

func (k spentKeys) clone() spentKeys {
	return spentKeys{k.byKey.Copy(), k.byUser.Copy(), k.counts.Copy(), k.holders.Copy()}
}

func (k spentKeys) put(key *spentKey) {
	k.byKey.Set(key.Key, key)
	k.byUser.Set(key)
	if k.count(key.User, +1); k.byUser.Len() <= KeepJobKeys {
		return
	}
	most, _ := k.holders.Max()
	var oldest *spentKey
	k.byUser.Ascend(&spentKey{User: most.user}, func(first *spentKey) bool { oldest = first; return false })
	k.byKey.Delete(oldest.Key)
	k.byUser.Delete(oldest)
	k.count(most.user, -1)
}

func (k spentKeys) count(user string, more int) {
	keys, _ := k.counts.Get(user)
	k.holders.Delete(keyHolder{keys, user})
	k.holders.Set(keyHolder{keys + more, user})
	k.counts.Set(user, keys+more)
}

// forgetKey is for a job that has left the record.
func (s *State) forgetKey(job *Job) {
	s.keys.Delete(userKey(job.User, job.Key))
	if job.Key != "" && s.version >= V2 {
		s.spent.put(&spentKey{User: job.User, Key: digest(userKey(job.User, job.Key)), Job: job.ID, Digest: job.Digest})
	}
}

// submittedAs returns the job that a user's key names, or nil. Of a forgotten job, only enough is set to tell a repeat.
func (s *State) submittedAs(user, key string) *Job {
	if job := s.JobByKey(user, key); job != nil || s.spent.byKey.Len() == 0 {
		return job
	}
	if spent, known := s.spent.byKey.Get(digest(userKey(user, key))); known {
		return &Job{ID: spent.Job, Digest: spent.Digest}
	}
	return nil
}

// SubmittedButForPath returns the job that a submission repeats in all but [site.PathVariable] and [site.UmaskVariable], or 0.
// Once a job's environment is no longer kept, its path must be the same or not have been set, and its umask is guessed.
func (s *State) SubmittedButForPath(c *Submit) site.JobID {
	known := s.submittedAs(c.Spec.User, c.Key)
	if known == nil {
		return 0
	}
	paths := []map[string]string{known.Env, c.Spec.Env}
	umasks := paths
	if len(known.Env) == 0 {
		umasks = append(passedUmasks(), paths...)
	}
	for _, path := range paths {
		for _, umask := range umasks {
			if c.with(site.PathVariable, path).with(site.UmaskVariable, umask).repeats(known) {
				return known.ID
			}
		}
	}
	return 0
}

// passedUmasks returns an environment for each umask that clients pass unasked, and that leaves the owner's rights alone.
func passedUmasks() (envs []map[string]string) {
	for mask := range 0o100 {
		if mask&site.LeastUmask != 0 && mask != site.UsualUmask {
			envs = append(envs, map[string]string{site.UmaskVariable: fmt.Sprintf("%03o", mask)})
		}
	}
	return envs
}

// with returns a copy in which one variable is as in another environment.
func (c *Submit) with(name string, env map[string]string) *Submit {
	other := *c
	other.Spec.Env = map[string]string{}
	maps.Copy(other.Spec.Env, c.Spec.Env)
	delete(other.Spec.Env, name)
	if value, set := env[name]; set {
		other.Spec.Env[name] = value
	}
	return &other
}
