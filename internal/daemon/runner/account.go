package runner

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"splay/internal/base/auth"
)

// These values of Config.User name no one account.
const (
	// Private runs each user's jobs under an id of that user's own, which needs no
	// entry in the user database, and is the same on every node.
	Private = "@private"
	// Submitter runs each job as the account that is named like the user who submitted it.
	Submitter = "@submitter"
)

const (
	// firstUser is the lowest id of an account that belongs to a person.
	firstUser = 1000
	// noHome is by convention a directory that does not exist.
	noHome = "/nonexistent"
)

// ErrAccount marks an account that jobs cannot run as.
var ErrAccount = errors.New("job_user")

var errNoPrivateIDs = fmt.Errorf("%w: this container has too few user ids to give each user one; name an account instead", ErrAccount)

// hasPrivateIDs is false in a user namespace that maps few ids, as rootless containers do.
var hasPrivateIDs = sync.OnceValue(func() bool {
	lines, err := os.ReadFile("/proc/self/uid_map")
	for line := range strings.Lines(string(lines)) {
		var first, outside, count int64
		if _, err := fmt.Sscan(line, &first, &outside, &count); err == nil && first <= auth.FirstPrivateID && first+count >= auth.FirstPrivateID+auth.PrivateIDs {
			return true
		}
	}
	return err != nil // a kernel without user namespaces has every id
})

// check refuses settings under which an agent that is root could run no job.
func (c *Config) check() (err error) {
	switch {
	case os.Geteuid() != 0 || c.User == Submitter:
	case c.User != Private:
		_, err = lookUp(c.User, 1)
	case !hasPrivateIDs() && c.Owner == "":
		err = errNoPrivateIDs
	}
	return err
}

// account is who a task runs as.
type account struct {
	name, home string
	ids        *ids // nil to stay the agent's own account
}

type ids struct {
	UID, GID int
	Groups   []int
}

// awaitAccount finds the account that runs a user's jobs. It does not wait for ever,
// since the user database may be on a server that has stopped answering.
//
// That is the node's fault, unless jobs run as their submitters, and the database answers about others and still not about this one.
// Such a job would otherwise go round the site for ever, and have each node set aside.
func (c *Config) awaitAccount(ctx context.Context, submitter string) (account, error) {
	find := func() (account, error) { return c.findAccount(c, submitter) }
	found, err := lookUpWithin(ctx, c.patience, find)
	if !errors.Is(err, errNoAnswer) {
		return found, err
	}
	others := func() error {
		_, err := lookUpWithin(ctx, c.patience/probeDivisor, func() (account, error) { c.probeAccounts(); return account{}, nil })
		return err
	}
	if c.probeAccounts != nil && others() == nil {
		if found, err = lookUpWithin(ctx, c.patience, find); !errors.Is(err, errNoAnswer) {
			return found, err
		}
		if others() == nil {
			return account{}, fmt.Errorf("%w: the user database answers, but has twice said nothing of the account for %s in %v", ErrAccount, submitter, c.patience)
		}
	}
	return account{}, unfitError{fmt.Errorf("%w in %v", errNoAnswer, c.patience)}
}

// A sound user database answers in 1/probeDivisor of the runner's patience.
const probeDivisor = 10

var errNoAnswer = errors.New("the user database has not answered")

// probeAccounts asks about a name that no file or cache has, and so waits for every server of the user database.
// It asks both of the questions that [lookUp] does, since groups may have other servers than accounts.
func probeAccounts() {
	nobody := user.User{Username: "splay-" + strings.ToLower(rand.Text()[:12]), Gid: "65534"}
	_, _ = user.Lookup(nobody.Username)
	_, _ = nobody.GroupIds()
}

func lookUpWithin(ctx context.Context, patience time.Duration, find func() (account, error)) (account, error) {
	var found account
	done := make(chan error, 1)
	go func() {
		var err error
		found, err = find()
		done <- err
	}()
	select {
	case err := <-done:
		return found, err
	case <-time.After(patience):
		return account{}, errNoAnswer
	case <-ctx.Done():
		return account{}, ctx.Err()
	}
}

// account returns the account that runs a user's jobs.
func (c *Config) account(submitter string) (account, error) {
	switch {
	case os.Geteuid() != 0:
		return c.ownAccount(submitter)
	case c.User == Private && !hasPrivateIDs():
		if c.Owner == "" || submitter != c.Owner {
			return account{}, errNoPrivateIDs
		}
		return lookUp("nobody", 1)
	case c.User == Private:
		return c.privateAccount(submitter)
	case c.User == Submitter:
		return lookUp(submitter, firstUser)
	}
	return lookUp(c.User, 1)
}

// ownAccount is this process's, for a user who may be trusted with it.
func (c *Config) ownAccount(submitter string) (account, error) {
	switch {
	case c.SameUser || c.Owner != "" && submitter == c.Owner:
	case c.Owner != "":
		return account{}, fmt.Errorf("the agent is not root, so a job could read the cluster's credentials and all the files of whoever started it; "+
			"it runs only the commands of %s, not those of %s", c.Owner, submitter)
	default:
		return account{}, errors.New("the agent is not root, so it cannot run a job as a user who is unable to read the node's credentials")
	}
	if own, err := user.Current(); err == nil {
		return account{name: own.Username, home: own.HomeDir}, nil
	}
	// In a container, the id often has no entry in the user database.
	return account{name: strconv.Itoa(os.Geteuid()), home: cmp.Or(os.Getenv("HOME"), "/")}, nil
}

// privateAccount refuses an id that is somebody else's. Among 1,000 users, two
// share an id with a chance of 0.2%.
func (c *Config) privateAccount(submitter string) (account, error) {
	id := auth.PrivateID(submitter)
	if taken, err := user.LookupId(strconv.Itoa(id)); err == nil && taken.Username != submitter {
		return account{}, fmt.Errorf("%w: the id %d of user %s is that of the account %s", ErrAccount, id, submitter, taken.Username)
	}
	// The first user to come claims the id with a link that holds their name.
	claim := filepath.Join(c.Dir, fmt.Sprint("uid-", id))
	if err := os.Symlink("user:"+submitter, claim); err != nil && !errors.Is(err, fs.ErrExist) {
		return account{}, unfitError{err}
	}
	if holder, err := os.Readlink(claim); err != nil {
		return account{}, unfitError{err}
	} else if holder != "user:"+submitter {
		return account{}, fmt.Errorf("%w: the id %d of user %s is also that of %s; give one of them a token with another name", ErrAccount, id, submitter, holder)
	}
	return account{name: submitter, home: noHome, ids: &ids{UID: id, GID: id}}, nil
}

// lookUp finds an account in the user database, and refuses one whose id is under lowest.
func lookUp(name string, lowest int) (account, error) {
	found, err := user.Lookup(name)
	if err != nil {
		return account{}, fmt.Errorf("%w: %w", ErrAccount, err)
	}
	groups, err := found.GroupIds()
	if err != nil {
		return account{}, fmt.Errorf("%w: groups of %q: %w", ErrAccount, name, err)
	}
	var all []int
	for _, text := range append([]string{found.Uid, found.Gid}, groups...) {
		id, err := strconv.Atoi(text)
		if err != nil {
			return account{}, fmt.Errorf("%w: ids of %q: %w", ErrAccount, name, err)
		}
		all = append(all, id)
	}
	if all[0] < lowest {
		return account{}, fmt.Errorf("%w: %q is a privileged account", ErrAccount, name)
	}
	return account{name: found.Username, home: found.HomeDir, ids: &ids{UID: all[0], GID: all[1], Groups: all[2:]}}, nil
}
