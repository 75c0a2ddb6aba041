package testbed

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/rpc"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/daemon/child"
	"splay/internal/daemon/clock"
)

// Listen serves one benchmark after another on this machine, each in a plant's
// process of its own, until ctx ends. A caller needs the same credentials.
func Listen(ctx context.Context, address, credentials string) error {
	identity, err := identify(credentials)
	if err != nil {
		return err
	}
	secure := identity.APIServer()
	secure.ClientAuth = tls.RequireAndVerifyClientCert
	listener, err := tls.Listen("tcp", address, secure)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	slog.Info("plant is waiting for a benchmark", "listen", listener.Addr())
	var served sync.WaitGroup
	defer served.Wait()
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		served.Go(func() {
			slog.Info("benchmark ended", "from", conn.RemoteAddr(), "error", relay(ctx, conn.(*tls.Conn), credentials))
		})
	}
}

func relay(ctx context.Context, conn *tls.Conn, credentials string) error {
	defer func() { _ = conn.Close() }()
	greeting, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	if err := conn.HandshakeContext(greeting); err != nil {
		return err
	}
	process, err := startPlant(credentials)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = process.Conn.Close() })()
	go func() {
		_, _ = io.Copy(process.Conn, conn)
		_ = process.Conn.Close()
	}()
	_, _ = io.Copy(conn, process.Conn)
	return process.Err()
}

func identify(credentials string) (*auth.Identity, error) {
	cluster, err := auth.Load(credentials)
	if err != nil {
		return nil, fmt.Errorf("credentials: %w", err)
	}
	return cluster.Controller(0)
}

func startPlant(credentials string) (*child.Process, error) {
	return child.Start(child.Options{Args: []string{"plant", "machine", credentials}, Output: os.Stderr, Group: true})
}

// remote is a Site's hold on one Machine.
type remote struct {
	client       atomic.Pointer[rpc.Client]
	address      string         // empty on this machine
	process      *child.Process // nil on another machine
	host         string         // at which the others reach it
	first, count int            // its nodes
	zero         mono.Time      // time 0 on its clock
	plan         Plan
	seconds      []Second // under the Site's mu
	// expendable says that the run can go on without it: it has no nodes, and time 0 has passed.
	expendable atomic.Bool
}

// connect reaches the plant at address or, if that is empty, starts one here.
func connect(ctx context.Context, address, credentials string) (*remote, error) {
	if address == "" {
		process, err := startPlant(credentials)
		if err != nil {
			return nil, err
		}
		r := &remote{process: process, host: "127.0.0.1"}
		r.client.Store(rpc.NewClient(process.Conn))
		return r, nil
	}
	host, _, _ := net.SplitHostPort(address)
	r := &remote{address: address, host: host}
	return r, r.dial(ctx, credentials)
}

func (r *remote) dial(ctx context.Context, credentials string) error {
	identity, err := identify(credentials)
	if err != nil {
		return err
	}
	dialer := tls.Dialer{Config: identity.PeerClient(), NetDialer: &net.Dialer{Timeout: 10 * time.Second}}
	conn, err := dialer.DialContext(ctx, "tcp", r.address)
	if err != nil {
		return fmt.Errorf("machine %s: %w", r.address, err)
	}
	r.client.Store(rpc.NewClient(conn))
	return nil
}

func (r *remote) call(procedure string, argument, result any) error {
	if result == nil {
		result = new(None)
	}
	client := r.client.Load()
	if r.expendable.Load() { // A machine without power closes no connection.
		defer time.AfterFunc(2*stopWithin, func() { _ = client.Close() }).Stop()
	}
	err := client.Call("Machine."+procedure, argument, result)
	if err == nil {
		return nil
	}
	if _, answered := errors.AsType[rpc.ServerError](err); !answered && r.expendable.Load() {
		err = errLost
	}
	return fmt.Errorf("plant on %s: %w", r.host, err)
}

// offset measures how far the machine's clock is ahead of this one, and the most by which that may be wrong.
func (r *remote) offset() (ahead, doubt time.Duration, err error) {
	if r.process != nil {
		return 0, 0, nil
	}
	doubt = time.Hour
	for range 8 {
		var theirs mono.Time
		sent := clock.Now()
		if err := r.call("Clock", None(true), &theirs); err != nil {
			return 0, 0, err
		}
		if half := clock.Now().Sub(sent) / 2; half < doubt {
			ahead, doubt = theirs.Sub(sent.Add(half)), half
		}
	}
	return ahead, doubt, nil
}

// So much of each log is brought from another machine.
const agentLogBytes, serverLogBytes = 64 << 10, 4 << 20

// Logs returns the end of each log that the machine's processes have written.
func (m *Machine) Logs(_ None, logs *map[Name][]byte) error {
	*logs = map[Name][]byte{}
	for _, name := range slices.Concat(m.names(Controller), m.names(Allocator), m.names(Agent)) {
		if text, _ := os.ReadFile(m.dir(name) + ".log"); len(text) > 0 {
			kept := agentLogBytes
			if name.seated() {
				kept = serverLogBytes
			}
			(*logs)[name] = text[max(0, len(text)-kept):]
		}
	}
	return nil
}

// copyLogs brings another machine's logs to this one.
func (s *Site) copyLogs(r *remote) error {
	if r.process != nil {
		return nil
	}
	var logs map[Name][]byte
	err := r.call("Logs", None(true), &logs)
	for name, text := range logs {
		err = errors.Join(err, os.WriteFile(filepath.Join(s.config.Dir, name.String()+".log"), text, 0o600))
	}
	return err
}

func (r *remote) close() error {
	_ = r.client.Load().Close() // it may have failed already
	if r.process != nil {
		return r.process.Err()
	}
	return nil
}
