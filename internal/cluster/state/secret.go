package state

import (
	"maps"
	"slices"
	"strings"

	"splay/internal/base/site"
	"splay/internal/cluster/events"
)

// Limits on one user's secrets.
const (
	MaxSecrets     = 64
	MaxSecretBytes = 128 << 10 // all together, as they are stored
)

// Secret is a value of a user's. The controller that takes it encrypts it, so the log and the snapshots never hold it as it is.
type Secret struct {
	Name   string    `cbor:"1,keyasint"`
	Sealed []byte    `cbor:"2,keyasint"`
	Set    site.Time `cbor:"3,keyasint" clock:"stays"`
	// Revision counts the values that the secret has been given since format 6, and since it was last deleted.
	Revision uint64 `cbor:"2600,keyasint,omitempty" since:"6"`
}

// SetSecret gives a user's secret a value, or deletes the secret if Sealed is empty.
type SetSecret struct {
	User   string `cbor:"1,keyasint"`
	Name   string `cbor:"2,keyasint"`
	Sealed []byte `cbor:"3,keyasint,omitempty"`
}

// Secret returns one of the user's secrets.
func (u User) Secret(name string) (Secret, bool) {
	i, found := u.findSecret(name)
	if !found {
		return Secret{}, false
	}
	return u.Secrets[i], true
}

func (u User) findSecret(name string) (int, bool) {
	return slices.BinarySearchFunc(u.Secrets, name, func(s Secret, name string) int { return strings.Compare(s.Name, name) })
}

func (c *SetSecret) check() *Refusal {
	if refusal := first(checkName("user", c.User), checkName("name", c.Name)); refusal != nil {
		return refusal
	}
	registry, isLogin := strings.CutPrefix(c.Name, site.LoginPrefix)
	if !isLogin {
		return checkVariable("name", c.Name)
	}
	if err := site.CheckRegistry(registry); err != nil {
		return refuse(Invalid, "name: %v", err)
	}
	return nil
}

// checkVariable accepts a name that a shell could read a secret by. It does not repeat a wrong one, which may be a value.
func checkVariable(field, name string) *Refusal {
	foreign := func(r rune) bool {
		return r != '_' && (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') && (r < '0' || r > '9')
	}
	if name == "" || name[0] <= '9' || strings.ContainsFunc(name, foreign) {
		return refuse(Invalid, "%s: a secret's name is that of a variable, such as HF_TOKEN, and has no value beside it", field)
	}
	return nil
}

func (s *Spec) checkSecrets() *Refusal {
	if len(s.Secrets) > MaxSecrets {
		return refuse(Invalid, "secrets: has %d; the limit is %d", len(s.Secrets), MaxSecrets)
	}
	for _, name := range s.Secrets {
		if strings.HasPrefix(name, site.LoginPrefix) {
			return refuse(Invalid, "secrets: a registry's login is used without being named")
		}
		if refusal := checkVariable("secrets", name); refusal != nil {
			return refusal
		}
		if _, both := s.Env[name]; both {
			return refuse(Invalid, "secrets: %s is in env too", name)
		}
	}
	return nil
}

// lacksSecret refuses a job that names a secret which its user does not have.
func (s *State) lacksSecret(spec *Spec) *Refusal {
	for _, name := range spec.Secrets {
		if _, found := s.User(spec.User).Secret(name); !found {
			return refuse(NotFound, "secrets: user %q has no secret %.128s; set it with `splay secrets set`", spec.User, name)
		}
	}
	return nil
}

func (s *State) setSecret(at site.Time, c *SetSecret) Result {
	user, known := s.users.Get(c.User)
	i, found := user.findSecret(c.Name)
	old, _ := user.Secret(c.Name)
	next := Secret{Name: c.Name, Sealed: c.Sealed, Set: at}
	if s.version >= V6 {
		next.Revision = old.Revision + 1
	}
	user.Name, user.Secrets = c.User, slices.Clone(user.Secrets)
	if found {
		user.Secrets = slices.Delete(user.Secrets, i, i+1)
	}
	if len(c.Sealed) > 0 {
		user.Secrets = slices.Insert(user.Secrets, i, next)
	}
	bytes := 0
	for _, secret := range user.Secrets {
		bytes += len(secret.Sealed)
	}
	switch {
	case len(c.Sealed) == 0 && !found:
		return refused(NotFound, "user %q has no secret %s", c.User, c.Name)
	case len(user.Secrets) > MaxSecrets || bytes > MaxSecretBytes:
		return refused(Conflict, "a user may have %d secrets, of %d KiB together; delete some", MaxSecrets, MaxSecretBytes>>10)
	case !known && s.users.Len() >= MaxUsers:
		return refused(Full, "the site already has %d users", MaxUsers)
	case len(c.Sealed) == 0:
		s.marks.Delete(c.subject())
	}
	if len(user.Secrets) == 0 {
		user.Secrets = nil // as a snapshot would have it
	}
	s.users.Set(user.Name, user)
	if s.version >= V6 && found {
		s.pinSecret(c, old)
	}
	return Result{}
}

// pinSecret gives all the ranks of an attempt one value of a secret that changes, though each node fetches it at a time of its own.
// A gang keeps the value that the secret had when the gang was placed.
func (s *State) pinSecret(c *SetSecret, old Secret) {
	for _, job := range slices.Collect(s.scan(listKey{c.User, Running, 0}, false)) {
		if len(job.Placement) < 2 || !slices.Contains(job.Secrets, c.Name) {
			continue
		}
		if _, pinned := job.PinnedSecrets[c.Name]; pinned {
			continue
		}
		next := *job
		next.PinnedSecrets = map[string][]byte{}
		maps.Copy(next.PinnedSecrets, job.PinnedSecrets)
		next.PinnedSecrets[c.Name] = old.Sealed
		s.putJob(job, &next)
	}
}

// SealedSecret returns the value of a secret that a job's attempt is to have, as it is stored. It is empty while the user has no such secret.
func (s *State) SealedSecret(job *Job, name string) []byte {
	secret, found := s.User(job.User).Secret(name)
	if sealed, pinned := job.PinnedSecrets[name]; pinned && found {
		return sealed
	}
	return secret.Sealed
}

func (c *SetSecret) subject() string { return "secret " + userKey(c.User, c.Name) }

// reach has a secret's mark go with the secret, so that the marks are bounded. One mark for all of a user's deletions stands in for it.
func (c *SetSecret) reach() reach {
	secret, deletions := []string{c.subject()}, []string{"deleted secrets of " + c.User}
	if len(c.Sealed) == 0 {
		return reach{own: deletions, heeded: secret}
	}
	return reach{own: secret, heeded: deletions}
}

// secretSettings shows only when a secret was set, and its revision. The date has whole seconds, so two changes can share it.
func (s *State) secretSettings(c *SetSecret) (events.Event, func() events.Settings) {
	return events.Event{Kind: events.SecretSet, Subject: c.Name, User: c.User}, func() events.Settings {
		secret, _ := s.User(c.User).Secret(c.Name)
		all := setting("set", secret.Set)
		all.Add("", "revision", secret.Revision)
		return all
	}
}
