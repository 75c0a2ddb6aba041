package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"strings"
	"syscall"
)

// A host is a machine on the network, by the last part of its address.
type host int

const (
	clientHost host = 250 // this process
	// noMachine is a hardware address that nobody has.
	noMachine = "02:00:00:00:00:ff"
)

func controllerHost(index int) host { return host(1 + index) }

func nodeHost(node int) host { return host(100 + node) }

func (h host) String() string { return fmt.Sprint("10.9.0.", int(h)) }

// network gives each controller and each node a network namespace, so that the link between any two can be cut.
type network struct {
	holders map[host]*exec.Cmd // each keeps a namespace alive until its input is closed
	inputs  []io.Closer
}

// newNetwork joins some hosts to this process by a bridge. It must be closed even after an error.
func newNetwork(hosts []host) (*network, error) {
	n := &network{holders: map[host]*exec.Cmd{}}
	if links, err := net.Interfaces(); err != nil || len(links) != 1 {
		return n, errors.Join(err, errors.New("this scene makes links and cuts them, so run it as root under `unshare --net`"))
	}
	if err := n.ip(clientHost, "link set lo up", "link add name lan up type bridge", fmt.Sprintf("address add %v/24 dev lan", clientHost)); err != nil {
		return n, err
	}
	for _, h := range hosts {
		holder := exec.Command("cat")
		holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		input, err := holder.StdinPipe()
		if err != nil {
			return n, err
		}
		if err := holder.Start(); err != nil {
			return n, err
		}
		n.holders[h] = holder
		n.inputs = append(n.inputs, input)
		if err := errors.Join(
			n.ip(clientHost, fmt.Sprintf("link add name port%d master lan up type veth peer name lan netns %d", h, holder.Process.Pid)),
			n.ip(h, fmt.Sprintf("address add %v/24 dev lan", h), "link set lan up", "link set lo up"),
		); err != nil {
			return n, err
		}
	}
	return n, nil
}

func (n *network) close() {
	for _, input := range n.inputs {
		input.Close()
	}
	for _, holder := range n.holders {
		_ = holder.Wait() // it has nothing to say
	}
}

// command returns a command that runs on a host. With no network, every host is this one.
func (n *network) command(h host, program string, args ...string) *exec.Cmd {
	if n == nil || n.holders[h] == nil {
		return exec.Command(program, args...)
	}
	return exec.Command("nsenter", append([]string{fmt.Sprintf("--net=/proc/%d/ns/net", n.holders[h].Process.Pid), program}, args...)...)
}

// ip runs some commands of ip(8) on a host.
func (n *network) ip(h host, lines ...string) error {
	cmd := n.command(h, "ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(strings.Join(lines, "\n") + "\n")
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("ip %q: %w: %s", lines, err, output)
	}
	return nil
}

// drop silently loses all that some hosts send to some others, until heal.
func (n *network) drop(senders, receivers []host) (err error) {
	for _, from := range senders {
		var lines []string
		for _, to := range receivers {
			if to != from {
				lines = append(lines, fmt.Sprintf("neighbour replace %v lladdr %s dev lan nud permanent", to, noMachine))
			}
		}
		err = errors.Join(err, n.ip(from, lines...))
	}
	return err
}

// heal ends the losses of what some hosts send.
func (n *network) heal(senders []host) (err error) {
	for _, from := range senders {
		err = errors.Join(err, n.ip(from, "neighbour flush dev lan nud permanent"))
	}
	return err
}
