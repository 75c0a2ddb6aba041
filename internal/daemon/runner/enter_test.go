package runner

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"

	"splay/internal/power/wire"
)

// unheardVariable has a supervisor's child wait for a SIGTERM, and go on before that has reached its context.
// A real child does so when the goroutine that cancels the context runs late.
const unheardVariable = "SPLAY_TEST_UNHEARD"

func missASignalIfAsked(ctx context.Context) context.Context {
	if os.Getenv(unheardVariable) == "" || !isSupervisorsChild() {
		return ctx
	}
	taken := make(chan os.Signal, 1)
	signal.Notify(taken, syscall.SIGTERM)
	fmt.Println(os.Getpid())
	<-taken
	return context.WithoutCancel(ctx)
}

func TestAStopThatComesAsACommandBeginsSendsItSIGTERM(t *testing.T) {
	self, err := os.Executable()
	must(t, err)
	r := newRig(t, Spec{Command: []string{"sleep", "600"}, Grace: 2 * time.Second}, func(c *Config) {
		c.Warden = []string{"/bin/sh", "-c", unheardVariable + `=1 exec "$0" ward`, self}
	})
	r.pids(1)
	r.task.Stop = true
	r.assign()
	r.expectEnd(wire.TaskStopped, 128+int32(syscall.SIGTERM))
}

// The command keeps forking, and a child that got no SIGTERM would outlast the test's patience.
func TestAStopReachesAProcessThatIsForkedMeanwhile(t *testing.T) {
	spec := shell(`sleep 600 & echo $$; while :; do last=$!; sleep 600 & kill -9 $last; wait $last; done 2>/dev/null`)
	spec.Grace = 70 * time.Second
	r := newRig(t, spec)
	r.pids(1)
	r.task.Stop = true
	r.assign()
	r.expectEnd(wire.TaskStopped, 128+int32(syscall.SIGTERM))
}

func TestACommandThatHasBegunGetsOneSIGTERM(t *testing.T) {
	spec := shell(`trap 'echo term' TERM; echo $$; while :; do sleep 600 & wait; done`)
	spec.Grace = time.Second
	r := newRig(t, spec)
	r.pids(1)
	r.task.Stop = true
	r.assign()
	r.expectEnd(wire.TaskStopped, 128+int32(syscall.SIGKILL))
	if strings.Count(r.output(), "term") > 1 {
		t.Errorf("the log is %q", r.output())
	}
}
