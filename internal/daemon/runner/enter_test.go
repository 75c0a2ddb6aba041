package runner

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"splay/internal/power/wire"
	"splay/test/openbug"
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
	r.await("the end", func() bool { return len(r.Ended(nil)) > 0 })
	want := 128 + int32(syscall.SIGTERM)
	killed := r.Ended(nil)[0].ExitCode == 128+int32(syscall.SIGKILL)
	if killed {
		want = 128 + int32(syscall.SIGKILL)
	}
	r.expectEnd(wire.TaskStopped, want)
	openbug.Expect(t, "a stop that comes as a task starts can lose its SIGTERM", killed, "the command ran unwarned until it was killed")
}
