package runner

import (
	"bufio"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

// The test takes the supervisor's looks itself, so it runs beside no other.
func TestAChildThatIsForkedWhileItsTaskIsRestrainedDoesNotStayNice(t *testing.T) {
	const niceField = 16
	nice := func(pid int) int { return statNumber(status(pid), niceField) }
	was := nice(os.Getpid())
	if os.Geteuid() != 0 || was > 0 {
		t.Skip("only root may lower a niceness, and a nice task is not restrained")
	}
	task := exec.CommandContext(t.Context(), "sh", "-c", `taskset -pc $(cut -d' ' -f39 /proc/$$/stat) $$ >/dev/null
		for i in $(seq 9); do while :; do :; done & all="$all $!"; done; echo $$
		until [ -e fork ]; do :; done
		sleep 600 & kill $all; wait $all; echo $!; wait`)
	task.Dir, task.SysProcAttr = t.TempDir(), &syscall.SysProcAttr{Setsid: true}
	output, err := task.StdoutPipe()
	must(t, err)
	must(t, task.Start())
	defer func() {
		killWithGroup(task.Process.Pid)
		_ = task.Wait() // it was killed
	}()
	lines := bufio.NewScanner(output)
	nextPid := func() int { lines.Scan(); return numbers(lines.Bytes())[0] }

	var r restraint
	for shell, patience := nextPid(), time.Now().Add(time.Minute); nice(shell) == was && time.Now().Before(patience); {
		r = r.renewed()
	}
	must(t, os.WriteFile(task.Dir+"/fork", nil, 0o644))
	child := nextPid()
	if nice(child) == was {
		t.Fatal("the child was born with no niceness")
	}
	if r.renewed(); nice(child) != was {
		t.Errorf("its niceness is still %d", nice(child))
	}
}
