package runner

import (
	"fmt"
	"os"
	"syscall"

	"splay/internal/daemon/threads"
)

// wardenName is what a warden is called in lists of processes. It has no "splay" in it,
// so that an operator who kills splay's processes by name leaves the warden to clear up.
const wardenName = "task-warden"

// wardenThreads is one to wait for the supervisor, and the rest for the runtime.
const wardenThreads = 4

// Ward is the whole of a warden process, which a Runner starts in the task's directory. It starts the task's
// supervisor, prints that process's id, and kills whatever the supervisor leaves behind if it dies. So a
// task cannot outlive its deadline with no agent, nor hide from an agent that has no cgroups.
func Ward() error {
	_ = os.WriteFile("/proc/self/comm", []byte(wardenName), 0) // top would show "exe"
	threads.Reserve(wardenThreads)
	if err := adoptOrphans(); err != nil {
		return err
	}
	// While the line is open here, the agent takes the task to have processes left.
	line := os.NewFile(lineDescriptor, lineFile)
	defer line.Close()
	supervisor, err := os.StartProcess("/proc/self/exe", []string{"splay", "supervise"}, &os.ProcAttr{
		Files: []*os.File{os.Stdin, os.Stderr, os.Stderr, lineDescriptor: line},
		Sys:   &syscall.SysProcAttr{Setsid: true},
	})
	if err != nil {
		return fmt.Errorf("start a supervisor: %w", err)
	}
	fmt.Println(supervisor.Pid)
	_, err = supervisor.Wait()
	killDescendants()
	return err
}
