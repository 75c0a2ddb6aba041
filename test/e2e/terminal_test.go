package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// The terminal is not the client's controlling one, so no SIGHUP hides what the client makes of its input's end.
func TestAShellsJobOutlastsTheHangUpOfItsUsersTerminal(t *testing.T) {
	s := newSessionSite(t)
	for job, flags := range []string{"", " --tty=false"} {
		k := s.onTerminal("shell --env SHELL=/bin/sh" + flags + as("ada"))
		k.ask("echo $((6*7))", "42")
		k.hangUp()
		if _ = k.cmd.Wait(); k.cmd.ProcessState.ExitCode() != 3 {
			t.Errorf("splay shell%s ended with %v", flags, k.cmd.ProcessState)
		}
		s.run(fmt.Sprint("exec ", job+1, as("ada"), "-- true"))
	}
}

// hangUp does to the terminal what the loss of a login does.
func (k *keyboard) hangUp() {
	terminal := must(os.OpenFile(fmt.Sprint("/dev/pts/", must(unix.IoctlGetUint32(int(k.master.Fd()), unix.TIOCGPTN))), os.O_RDWR|unix.O_NOCTTY, 0))
	defer terminal.Close()
	if err := unix.IoctlSetInt(int(terminal.Fd()), unix.TIOCVHANGUP, 0); err != nil {
		k.sh.Skip("it needs root: ", err)
	}
}

func TestASecretThatIsPastedAtItsPromptReachesAJobWhole(t *testing.T) {
	s := newSessionSite(t)
	value := "{\n" + strings.Repeat("a", 6000) + "\n}"
	k := s.onTerminal("secrets set KEY" + as("ada"))
	k.await("KEY: ")
	k.press(pasted(value) + "\r")
	k.await("secret KEY is set")
	s.run("submit --wait --gpus 1 --secret KEY"+as("ada")+"-- sh -c", fmt.Sprintf("test ${#KEY} = %d", len(value)))
}

// pasted returns the keys that a terminal sends for a paste.
func pasted(text string) string {
	return "\x1b[200~" + strings.ReplaceAll(text, "\n", "\r") + "\x1b[201~"
}

func TestAnExecThatIsCutSaysThatItMayHaveChangedSomething(t *testing.T) {
	s := newSessionSite(t)
	s.run("submit --gpus 1 --nodelist a" + as("ada") + "-- sleep 600")
	s.shows("exec 1"+as("ada")+"-- echo in", "in\n")
	cut := s.launch(s.command(t.Context(), "exec 1"+as("ada")+"-- sh -c", "echo begun; exec sleep 600"))
	s.eventually("the command runs", func() bool { return strings.Contains(cut.output(), "begun") })
	s.agents["a"].stop()
	if _ = cut.cmd.Wait(); cut.cmd.ProcessState.ExitCode() != 3 {
		t.Errorf("splay exec ended with %v: %s", cut.cmd.ProcessState, cut.output())
	}
	s.startAgent("a")

	// nohup gives its command an input that cannot be read, which is no failure.
	unreadable := must(os.OpenFile(os.DevNull, os.O_WRONLY, 0))
	defer unreadable.Close()
	cmd := s.command(t.Context(), "exec 1 --timeout 1m"+as("ada")+"-- cat")
	cmd.Stdin = unreadable
	s.check(cmd.Run())
	s.run("cancel 1")
	s.refuses("wait 1", "cancelled")
}

// The server takes one connection, on every address of a node that has IPv6 turned off.
func TestTheOnlyConnectionOfAForwardIsItsUsersEvenWithoutIPv6(t *testing.T) {
	const noIPv6 = "/proc/sys/net/ipv6/conf/lo/disable_ipv6"
	if os.Getenv("E2E_HAS_OWN_NETWORK") == "" {
		if os.Geteuid() != 0 {
			t.Skip("it needs root")
		}
		again := exec.Command("unshare", "--net", "sh", "-ec", `ip link set lo up; exec "$@"`, "sh", must(os.Executable()), "-test.run", "^"+t.Name()+"$")
		again.Env = append(os.Environ(), "E2E_HAS_OWN_NETWORK=1")
		if output, err := again.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, output)
		}
		return
	}
	s := newSessionSite(t, "perl")
	s.check(os.WriteFile(noIPv6, []byte("1"), 0))
	const server = `use Socket qw(:all); $| = 1; socket(PORT, AF_INET6, SOCK_STREAM, 0); bind(PORT, pack_sockaddr_in6(7001, IN6ADDR_ANY)) or die $!;
		listen(PORT, 5); print "listening\n"; accept(PEER, PORT); print "got ", <PEER>, ".\n"`
	s.run("submit --gpus 1"+as("ada")+"-- perl -e", server)
	s.shows("logs 1", "listening")
	forward := s.start("forward 1 0:7001" + as("ada"))
	s.eventually("it listens", func() bool { return strings.Contains(forward.output(), "leads to") })
	link := must(net.Dial("tcp", strings.Fields(forward.output())[0]))
	must(fmt.Fprint(link, "hello"))
	s.check(link.Close())
	s.shows("logs 1", "got hello.")
}
