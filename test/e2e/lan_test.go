package e2e

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
)

// lan gives each of some hosts a network namespace, so that the link between two can be cut.
// The test itself is host [here]. It needs root, and a network of its own: see tools/isolated.
type lan struct {
	sh      shell
	holders map[int]int // of each host, a process in its namespace
}

const here = 99

func hostAddress(host int) string { return fmt.Sprint("10.9.0.", host) }

func newLAN(sh shell, hosts int) *lan {
	if links, err := net.Interfaces(); err != nil || len(links) != 1 {
		sh.Fatalf("this test makes links and cuts them, so it runs only under tools/isolated; it found %v, %v", links, err)
	}
	l := &lan{sh, map[int]int{here: os.Getpid()}}
	l.ip(here, "link add name lan up type bridge")
	l.ip(here, "address add %s/24 dev lan", hostAddress(here))
	for host := 1; host <= hosts; host++ {
		holder := sh.launch(exec.CommandContext(context.Background(), "unshare", "--net", "sh", "-c", "echo made; exec sleep infinity"))
		sh.eventually("the namespace is made", func() bool { return holder.output() != "" })
		l.holders[host] = holder.cmd.Process.Pid
		l.ip(here, "link add name port%d master lan up type veth peer name lan netns %d", host, l.holders[host])
		l.ip(host, "address add %s/24 dev lan", hostAddress(host))
		l.ip(host, "link set lan up")
		l.ip(host, "link set lo up")
	}
	return l
}

// command returns a command that runs on a host, in the shell's directory.
func (l *lan) command(host int, program, line string) *exec.Cmd {
	cmd := exec.CommandContext(context.Background(), "nsenter", append(strings.Fields(fmt.Sprint("--net --target ", l.holders[host])), program)...)
	cmd.Args, cmd.Dir = append(cmd.Args, strings.Fields(line)...), l.sh.dir
	return cmd
}

func (l *lan) ip(host int, format string, args ...any) {
	l.sh.Helper()
	cmd := l.command(host, "ip", fmt.Sprintf(format, args...))
	if output, err := cmd.CombinedOutput(); err != nil {
		l.sh.Fatalf("%v: %v\n%s", cmd, err, output)
	}
}

// cut silently loses all that two hosts send each other, until it is mended.
func (l *lan) cut(a, b int) (mend func()) {
	const nobody = "02:00:00:00:00:ff"
	l.ip(a, "neighbour replace %s lladdr %s dev lan nud permanent", hostAddress(b), nobody)
	l.ip(b, "neighbour replace %s lladdr %s dev lan nud permanent", hostAddress(a), nobody)
	return func() {
		l.ip(a, "neighbour delete %s dev lan", hostAddress(b))
		l.ip(b, "neighbour delete %s dev lan", hostAddress(a))
	}
}
