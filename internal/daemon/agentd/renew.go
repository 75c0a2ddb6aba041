package agentd

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/daemon/datagram"
	"splay/internal/daemon/translate"
)

const (
	// Nodes renew in the order of their ids, renewStep apart, so that 500 a second ask the controllers.
	renewStep  = 2 * time.Millisecond
	renewTurns = 150_000
	// overlap is how long replies under the former key are still opened. It outlasts a lease.
	overlap = time.Second
)

// credentials are the parts of the node's credential that are in use, and that change when the cluster's key does.
type credentials struct {
	datagrams atomic.Pointer[datagram.Keys]
	logs      atomic.Pointer[tls.Config]
	// signing is the generation that the controllers sign with, by their latest roster.
	signing atomic.Uint32
}

// use puts a credential in use.
func (c *credentials) use(credential auth.NodeCredential) error {
	logs, err := credential.Server()
	if err != nil {
		return err
	}
	c.logs.Store(logs)
	only := &datagram.Keys{datagram.NewKey([32]byte(credential.Key))}
	former := c.datagrams.Load()
	if former == nil {
		c.datagrams.Store(only)
		return nil
	}
	both := &datagram.Keys{(*only)[0], (*former)[0]}
	c.datagrams.Store(both)
	time.AfterFunc(overlap, func() { c.datagrams.CompareAndSwap(both, only) })
	return nil
}

// renewer enrols a node again, and takes up the credential that comes back if it is of a later key.
type renewer struct {
	*client.Client
	machine *machine
	own     auth.Generation
	turn    time.Time // zero until the controllers sign with a later key
}

// due reports whether the node should ask for a new credential now.
func (r *renewer) due() bool {
	if auth.Generation(r.machine.credentials.signing.Load()) <= r.own {
		r.turn = time.Time{}
		return false
	}
	if r.turn.IsZero() {
		r.turn = time.Now().Add(time.Duration(r.machine.record.credential().Node%renewTurns) * renewStep)
	}
	return time.Now().After(r.turn)
}

// Enrol calls a second time with a new credential. That tells the controllers that it is safely stored.
func (r *renewer) Enrol(ctx context.Context, enrolment *pb.EnrolRequest) (*pb.EnrolResponse, error) {
	enrolled, err := r.Client.Enrol(ctx, enrolment)
	next := translate.Credential(enrolled)
	if err != nil || next.Generation() <= r.own {
		return enrolled, err
	}
	if err = r.machine.record.renew(next); err == nil {
		err = errors.Join(r.machine.credentials.use(next), r.SetCredentials([]byte(next.CA), next.Token))
	}
	if err != nil {
		r.turn = time.Now().Add(repeatEvery)
		return nil, fmt.Errorf("cannot take up a new credential: %w", err)
	}
	r.own = next.Generation()
	slog.Info("took up a credential of the cluster's new key", "key", r.own)
	return r.Client.Enrol(ctx, enrolment)
}

func (r *record) credential() auth.NodeCredential {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.Credential
}

// renew stores a new credential for the same node.
func (r *record) renew(next auth.NodeCredential) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	former := r.Credential
	if next.Node != former.Node || len(next.Key) != len(former.Key) {
		return fmt.Errorf("the controllers take this for node %d, and it was enrolled as node %d; delete %s to enrol it anew", next.Node, former.Node, r.path)
	}
	r.FirstKey, r.Credential = r.taskSecret(), next
	err := r.save()
	if err != nil {
		r.Credential = former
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
	enrolled, err := api.Enrol(ctx, r.enrolment(config.Advertise))
	if err != nil {
		return err
	}
	return r.renew(translate.Credential(enrolled))
}
