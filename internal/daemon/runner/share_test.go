package runner

import (
	"os"
	"testing"

	"github.com/prometheus/procfs"

	"splay/test/openbug"
)

// Each account has a share of its own, and nothing bounds their sum.
func TestTwoAccountsCannotTakeEveryProcessID(t *testing.T) {
	r := newRig(t, shell(`echo $$; exec sleep 600`))
	task, err := procfs.NewProc(r.pids(1)[0])
	must(t, err)
	limits, err := task.Limits()
	must(t, err)
	ids, err := os.ReadFile("/proc/sys/kernel/pid_max")
	must(t, err)
	all := uint64(numbers(ids)[0])
	openbug.Expect(t, "two accounts can take every process id", limits.Processes >= all/2, "each may have %d of %d", limits.Processes, all)
}
