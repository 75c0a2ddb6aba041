package child

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"os"

	"splay/internal/daemon/codec"
)

// Link exchanges messages with another process, which may freeze at any moment.
type Link struct {
	conn   net.Conn
	reader *bufio.Reader
	queue  chan []byte
	closed chan struct{}
}

// NewLink returns a link on which up to backlog messages may wait to be sent.
func NewLink(conn net.Conn, backlog int) *Link {
	l := &Link{conn: conn, reader: bufio.NewReader(conn), queue: make(chan []byte, backlog), closed: make(chan struct{})}
	go l.write()
	return l
}

func (l *Link) write() {
	for {
		select {
		case data := <-l.queue:
			if _, err := l.conn.Write(data); err != nil {
				return // the reader sees it too
			}
		case <-l.closed:
			return
		}
	}
}

// Send encodes and queues a message. It never blocks, and reports whether there was room.
func (l *Link) Send(message any) bool {
	select {
	case l.queue <- codec.Encode(message):
		return true
	default:
		return false
	}
}

// Supersede is Send for a message that makes the earlier ones needless. If there is
// no room, it drops the oldest that waits.
func (l *Link) Supersede(message any) {
	for data := codec.Encode(message); ; {
		select {
		case l.queue <- data:
			return
		default:
		}
		select {
		case <-l.queue:
		default:
		}
	}
}

// Receive waits for the next message.
func (l *Link) Receive(message any) error {
	length, err := binary.ReadUvarint(l.reader) // with which a struct's encoding begins
	if err != nil {
		return err
	}
	data := binary.AppendUvarint(nil, length)
	head := len(data)
	data = append(data, make([]byte, length)...)
	if _, err := io.ReadFull(l.reader, data[head:]); err != nil {
		return err
	}
	return codec.Decode(data, message)
}

// Each hands every further message to take, until the other process has gone.
// Then it closes the link.
func Each[T any](l *Link, take func(*T)) {
	defer close(l.closed)
	defer func() { _ = l.conn.Close() }()
	for {
		message := new(T)
		if l.Receive(message) != nil {
			return
		}
		take(message)
	}
}

// ExitWithStdin ends this process once standard input does. A parent that keeps
// the other end of that pipe leaves no process behind, however it ends.
func ExitWithStdin() {
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(1)
	}()
}
