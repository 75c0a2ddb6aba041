package agentd

import (
	"cmp"
	"fmt"
	"os/exec"
	"path/filepath"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/daemon/runner"
)

// defaultScriptS and longestScriptS are of the time that a prolog or an epilog may take.
const defaultScriptS, longestScriptS = 300, int(state.LongestScript / time.Second)

// scriptsOf returns how long a runner's scripts may take, or nil if it has none.
func scriptsOf(config *runner.Config) *pb.Scripts {
	if len(config.Prolog)+len(config.Epilog) == 0 {
		return nil
	}
	longest := func(script []string) uint32 {
		if len(script) == 0 {
			return 0
		}
		return uint32(config.ScriptTimeout.Seconds())
	}
	return &pb.Scripts{PrologS: longest(config.Prolog), EpilogS: longest(config.Epilog)}
}

// completeScripts checks the prolog and the epilog. One that could never start would have every task set the node aside.
func (c *Config) completeScripts() error {
	c.ScriptTimeoutS = cmp.Or(c.ScriptTimeoutS, new(defaultScriptS))
	if *c.ScriptTimeoutS < 1 || *c.ScriptTimeoutS > longestScriptS {
		return fmt.Errorf("script_timeout_s: must be from 1 to %d, not %d", longestScriptS, *c.ScriptTimeoutS)
	}
	for name, command := range map[string][]string{"prolog": c.Prolog, "epilog": c.Epilog} {
		if len(command) == 0 || c.mode != site.Schedule {
			continue
		}
		program, err := exec.LookPath(command[0])
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if !filepath.IsAbs(program) {
			return fmt.Errorf("%s: give the whole path of %q", name, program)
		}
	}
	return nil
}

func (c *Config) tasksDir() string { return filepath.Join(c.DataDir, "tasks") }

// runner returns how the node's tasks are run.
func (c *Config) runner() runner.Config {
	return runner.Config{
		Dir: c.tasksDir(), User: c.JobUser, SameUser: c.SameUser, Hook: c.Hook, Homes: c.Homes, Node: c.Name,
		NeedsCgroup: c.needs("cgroup"), NeedsCPU: c.needs("cpu"), Images: c.Images.runner(),
		Prolog: c.Prolog, Epilog: c.Epilog, ScriptTimeout: time.Duration(*c.ScriptTimeoutS) * time.Second,
	}
}
