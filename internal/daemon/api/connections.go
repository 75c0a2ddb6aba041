package api

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/tidwall/btree"

	"splay/internal/daemon/cpushare"
)

// mostConnections lets every node of the largest site call at once, and bounds the memory that connections take.
const mostConnections = 250_000

// RoomForConnections returns how many a controller may keep open. The other half of its
// descriptors is for its disk, and for its own calls to other controllers and to nodes.
func RoomForConnections() int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it cannot fail
	return int(min(limit.Cur/2, mostConnections))
}

// Limit returns a listener that keeps at most so many connections open. To refuse new ones would let a flood
// shut everybody out, so it closes the oldest of whoever holds most. A connection is held by its source's
// address until it shows a token, and then by that caller. The server's ConnContext must be [WithConnection].
func Limit(listener net.Listener, most int) net.Listener {
	return &connections{Listener: listener, most: most, holders: map[string]*holder{}, ranks: btree.NewBTreeG((*holder).less)}
}

type connections struct {
	net.Listener
	most int

	mu      sync.Mutex
	open    int
	holders map[string]*holder
	ranks   *btree.BTreeG[*holder]
}

type holder struct {
	name string
	held list.List // of *connection, the oldest first
}

func (h *holder) less(other *holder) bool {
	return cmp.Or(cmp.Compare(h.held.Len(), other.held.Len()), strings.Compare(h.name, other.name)) < 0
}

type connection struct {
	net.Conn
	of     *connections
	holder *holder // nil once it is closed
	place  *list.Element
	// handshake is the task of [Server.Handshake], until the handshake next waits for the network.
	handshake atomic.Pointer[cpushare.Task]
}

func (c *connection) Read(into []byte) (int, error) {
	c.handshake.Swap(nil).End()
	return c.Conn.Read(into)
}

func (c *connection) Write(data []byte) (int, error) {
	c.handshake.Swap(nil).End()
	return c.Conn.Write(data)
}

func (l *connections) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	source, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	c := &connection{Conn: conn, of: l}
	var evicted *connection
	l.mu.Lock()
	if most, _ := l.ranks.Max(); l.open >= l.most {
		evicted = most.held.Front().Value.(*connection)
	}
	l.hold(c, "source "+source)
	l.mu.Unlock()
	if evicted != nil {
		_ = evicted.Close()
	}
	return c, nil
}

// hold gives a connection to a holder, or with no name to none.
func (l *connections) hold(c *connection, name string) {
	if old := c.holder; old != nil {
		l.ranks.Delete(old)
		if old.held.Remove(c.place); old.held.Len() > 0 {
			l.ranks.Set(old)
		} else {
			delete(l.holders, old.name)
		}
		c.holder, l.open = nil, l.open-1
	}
	if name == "" {
		return
	}
	if l.holders[name] == nil {
		l.holders[name] = &holder{name: name}
	}
	c.holder, l.open = l.holders[name], l.open+1
	l.ranks.Delete(c.holder)
	c.place = c.holder.held.PushBack(c)
	l.ranks.Set(c.holder)
}

func (c *connection) passTo(name string) {
	c.of.mu.Lock()
	defer c.of.mu.Unlock()
	if c.holder != nil && c.holder.name != name {
		c.of.hold(c, name)
	}
}

func (c *connection) Close() error {
	c.handshake.Swap(nil).End()
	c.passTo("")
	return c.Conn.Close()
}

type connectionKey struct{}

// WithConnection is the ConnContext of a server whose listener has a [Limit].
func WithConnection(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, conn)
}

// Exempt takes another controller's stream out of the [Limit]'s count.
func Exempt(conn *tls.Conn) {
	if c, limited := conn.NetConn().(*connection); limited {
		c.passTo("")
	}
}

// countConnection counts a call's connection as its caller's.
func countConnection(ctx context.Context, who caller) {
	if c, limited := ctx.Value(connectionKey{}).(*connection); limited {
		c.passTo("caller " + string(who.Role) + " " + cmp.Or(who.Name, who.ID))
	}
}
