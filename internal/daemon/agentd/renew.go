package agentd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/daemon/datagram"
	"splay/internal/daemon/translate"
)

const (
	// Nodes renew in the order of their ids, renewStep apart, so that 500 a second ask the controllers.
	renewStep = 2 * time.Millisecond
	// renewTurns divides the number of ids that a restore of any release passes over. On a larger site, up to five nodes share a turn.
	renewTurns = 50_000
	// renewAgain is how long a node waits after a try that brought no new credential.
	renewAgain = 2 * time.Second
	// overlap is how long replies under the former key are still opened. It outlasts a lease.
	overlap = time.Second
)

// nodeKeys are the keys of the node's datagrams, which change when the cluster's key does.
type nodeKeys struct {
	datagrams atomic.Pointer[datagram.Keys]
	era       atomic.Uint64 // that those are derived from
	// own is the node's latest, from which it derives those of the tasks that it vouches for.
	own atomic.Pointer[auth.Key]
	// signing is the generation that the controllers sign with, by their latest roster.
	signing atomic.Uint32
}

// start puts a credential's key in use, unless one is in use already.
func (k *nodeKeys) start(credential auth.NodeCredential) {
	k.era.CompareAndSwap(0, credential.Era())
	k.own.CompareAndSwap(nil, new(auth.Key(credential.Key)))
	k.datagrams.CompareAndSwap(nil, &datagram.Keys{datagram.NewKey([32]byte(credential.Key))})
}

// replace seals with the next credential's key at once, and still opens the replies that are on their way.
func (k *nodeKeys) replace(former, next auth.NodeCredential) {
	both := datagram.Keys{datagram.NewKey([32]byte(next.Key)), datagram.NewKey([32]byte(former.Key))}
	k.datagrams.Store(&both)
	k.era.Store(next.Era())
	k.own.Store(new(auth.Key(next.Key)))
	time.AfterFunc(overlap, func() { k.datagrams.CompareAndSwap(&both, new(both[:1])) })
}

// renewalDue reports whether the node should ask for a new credential now.
func (r *reporter) renewalDue() bool {
	if auth.Generation(r.machine.keys.signing.Load()) <= r.generation {
		r.renewAt = time.Time{}
		return false
	}
	if r.renewAt.IsZero() {
		r.renewAt = time.Now().Add(time.Duration(r.machine.record.credential().Node%renewTurns) * renewStep)
	}
	return time.Now().After(r.renewAt)
}

// lacksEra reports whether the node has a credential with no era, and could store another.
func (r *reporter) lacksEra() bool {
	record := r.machine.record
	return record != nil && record.path != "" && !record.given && record.credential().Era() == 0
}

// keyDamaged reports whether the node's key differs from that of a credential which was derived in just the same way.
func (r *reporter) keyDamaged(issued auth.NodeCredential) bool {
	if r.machine.record == nil {
		return false
	}
	own := r.machine.record.credential()
	alike := issued.Node == own.Node && issued.Era() == own.Era() && issued.Generation() == r.generation
	return alike && len(issued.Key) == len(own.Key) && !bytes.Equal(issued.Key, own.Key)
}

// enrol sends the enrolment, and takes up the credential that comes back if it is of a later key, or mends a damaged one. It then
// calls again with that one, which tells the controllers that it is safely stored.
func (r *reporter) enrol(ctx context.Context) (*pb.EnrolResponse, error) {
	if !r.renewAt.IsZero() { // The answer may come from a controller that still signs with the old key.
		r.renewAt = time.Now().Add(renewAgain)
	}
	enrolled, err := r.api.Enrol(ctx, r.enrolment)
	next := translate.Credential(enrolled)
	rotated := next.Generation() > r.generation
	r.tookEra = next.Generation() == r.generation && next.Era() != 0 && r.lacksEra()
	mends := err == nil && r.keyDamaged(next)
	if err != nil || !rotated && !r.tookEra && !mends {
		return enrolled, err
	}
	m := r.machine
	if mends {
		slog.Error("the node's key in " + recordFile + " is damaged, so no controller could open its requests; it takes the one that its token has fetched")
	}
	former := m.record.credential()
	if err := m.record.renew(next); err != nil {
		return nil, fmt.Errorf("cannot store a new credential: %w", err)
	}
	m.keys.replace(former, next)
	r.generation = next.Generation()
	if err := errors.Join(m.certificate.take(next), r.api.SetCredentials([]byte(next.CA), next.Token)); err != nil {
		return nil, fmt.Errorf("cannot take up a new credential: %w", err)
	}
	if !rotated { // the next enrolment ends the former token, which some calls may still be using
		return enrolled, nil
	}
	slog.Info("took up a credential of the cluster's new key", "key", r.generation)
	return r.api.Enrol(ctx, r.enrolment)
}

func (r *record) credential() auth.NodeCredential {
	r.credentialMu.Lock()
	defer r.credentialMu.Unlock()
	return r.Credential
}

// setCredential is for a holder of mu.
func (r *record) setCredential(next auth.NodeCredential) {
	r.credentialMu.Lock()
	defer r.credentialMu.Unlock()
	r.Credential = next
}

// renew stores a new credential for the same node.
func (r *record) renew(next auth.NodeCredential) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	former := r.Credential
	if next.Node != former.Node || len(next.Key) != len(former.Key) {
		return fmt.Errorf("the controllers take this for node %d, and it was enrolled as node %d; stop the agent and delete %s to enrol it anew", next.Node, former.Node, r.path)
	}
	r.FirstKey = r.taskSecret()
	r.setCredential(next)
	err := r.save()
	if err != nil {
		r.setCredential(former)
	}
	return err
}

// taskSecret returns what the node's running tasks are marked by, which must not change under them.
func (i *Identity) taskSecret() []byte {
	if i.FirstKey != nil {
		return i.FirstKey
	}
	return i.Credential.Key
}

// Renew gets a new credential for a node that missed a rotation of the cluster's key, with the CA
// and the token that its configuration names. The node keeps its id and its jobs.
func Renew(ctx context.Context, config *Config) error {
	r, err := openRecord(config.DataDir)
	if err != nil {
		return err
	}
	defer func() { _ = r.lock.Close() }()
	if !r.enrolled() {
		return fmt.Errorf("%w: no node is enrolled in %s", ErrConfig, config.DataDir)
	}
	api, err := config.enroller()
	if err != nil {
		return err
	}
	defer api.Close()
	request := r.enrolment(config.Advertise)
	request.ByCommand = true
	enrolled, err := api.Enrol(ctx, request)
	if err != nil {
		return err
	}
	return r.renew(translate.Credential(enrolled))
}
