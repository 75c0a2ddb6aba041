package runner

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"

	"splay/internal/base/session"
)

// forward connects a session to a port of the task, until both sides have no more to send.
func (s *sessions) forward(conn *session.Conn, port uint16) error {
	link, err := dialOwnListener(s.exited, port)
	if err != nil {
		return err
	}
	defer link.Close()
	uploading, endUpload := context.WithCancel(s.exited)
	defer endUpload()
	linked := s.attend(conn, func(kind session.Kind, payload []byte) {
		// A server that has closed its input may still answer.
		switch kind {
		case session.Input:
			if _, err := link.Write(payload); err != nil {
				endUpload()
			}
		case session.InputEnd:
			_ = link.(*net.TCPConn).CloseWrite()
			endUpload()
		default:
		}
	})
	context.AfterFunc(linked, func() { link.Close() })
	if _, err := io.Copy(noted{conn.Writer(session.Output), &s.traffic}, link); err != nil {
		return err
	}
	// A server that has closed its output may still read.
	if err := conn.Send(session.OutputEnd, nil); err != nil {
		return err
	}
	select {
	case <-uploading.Done():
	case <-linked.Done():
	}
	return nil
}

// dialOwnListener connects to a port on which one of the task's processes listens.
func dialOwnListener(ctx context.Context, port uint16) (link net.Conn, err error) {
	err = fmt.Errorf("no process of the task listens on port %d", port)
	dialer := net.Dialer{Timeout: 10 * time.Second}
	for _, host := range ownListener(port) {
		link, err = dialer.DialContext(ctx, "tcp", net.JoinHostPort(host.String(), strconv.Itoa(int(port))))
		if err == nil {
			break
		}
	}
	return link, err
}

// ownListener returns the addresses at which one of the task's processes may be listening on a port. The node's network
// is shared, and the supervisor connects as root, so it must not reach another job's port or the node's own services.
func ownListener(port uint16) (hosts []net.IP) {
	const listening = 0x0A
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	// A node may lack either family.
	four, _ := proc.NetTCP() //nolint:staticcheck // netlink would be quicker, and takes another library
	six, _ := proc.NetTCP6() //nolint:staticcheck // likewise
	own := socketsOf(descendants(os.Getpid()))
	othersListen := false
	var addresses []net.IP
	for _, socket := range slices.Concat(four, six) {
		switch {
		case socket.St != listening || socket.LocalPort != uint64(port):
		case own[fmt.Sprintf("socket:[%d]", socket.Inode)]:
			addresses = append(addresses, socket.LocalAddr)
		default:
			othersListen = true
		}
	}
	loopback := net.IPv4(127, 0, 0, 1)
	for _, address := range addresses {
		switch {
		case address.Equal(net.IPv4zero):
			hosts = append(hosts, loopback)
		case !address.IsUnspecified():
			hosts = append(hosts, address)
		case othersListen:
			hosts = append(hosts, net.IPv6loopback)
		default: // A socket on :: usually takes IPv4 too, and a node that has IPv6 turned off lacks ::1.
			hosts = append(hosts, net.IPv6loopback, loopback)
		}
	}
	return hosts
}

// socketsOf returns the names of all that some processes have open.
func socketsOf(pids []int) map[string]bool {
	names := map[string]bool{}
	for _, pid := range pids {
		for _, descriptor := range numbered(fmt.Sprintf("/proc/%d/fd", pid)) {
			names[openFile(pid, descriptor)] = true
		}
	}
	return names
}
