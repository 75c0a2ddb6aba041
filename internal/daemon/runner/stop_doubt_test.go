package runner

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"splay/test/openbug"
)

func TestATrainerThatCannotBeTracedGetsOneSignalFromEveryWrapper(t *testing.T) {
	t.Parallel()
	program := reachableCopy(t)
	for name, c := range map[string]struct {
		script string
		grace  time.Duration
	}{
		"a launcher that ignores it":          {`exec env --ignore-signal=TERM xargs env --default-signal $0 train`, time.Hour},
		"a launcher that passes on and exits": {`exec -a launcher bash -c 'trap "kill \$!; sleep 0.5" TERM; $0 train & wait' $0`, time.Hour},
		"a trap that passes on late":          {`trap 'sleep 1; kill $!; wait' TERM; $0 train & wait`, time.Hour},
		"a trap that passes on much later":    {`trap 'sleep 2.5; kill $!; wait' TERM; $0 train & wait`, time.Hour},
		"job control":                         {`set -m; trap 'kill $!; sleep 0.5' TERM; $0 train & wait`, time.Hour},
		"job control that keeps it":           {`set -m; trap 'stopped=yes' TERM; $0 train & while :; do read -rt 1 <> <(:); done`, 16 * time.Second},
	} {
		for node, adjust := range map[string]func(*Config){"": func(*Config) {}, ", with deliveries hidden": hideDeliveries(t)} {
			t.Run(name+node, func(t *testing.T) {
				r := newRig(t, Spec{Command: []string{"bash", "-c", c.script, program}, Grace: c.grace}, adjust)
				r.attachDebugger(program)
				r.stopAndExpectOneSignal("saved\n")
			})
		}
	}
}

// No test can hold a command in its exit with its children, so this one lives on.
func TestAnExitingWrappersProgramThatMayHaveHadTheSignalGetsNoOtherAtOnce(t *testing.T) {
	wrapper := exec.CommandContext(t.Context(), "sh", "-c", "sleep 600 & sleep 600 & wait")
	must(t, wrapper.Start())
	var programs []int
	for len(programs) < 2 {
		time.Sleep(pollEvery)
		programs = childrenOf(wrapper.Process.Pid)
	}
	doubtful, other := programs[0], programs[1]
	s := newStopper(programs)
	s.halfway = time.Now().Add(time.Hour)
	s.doubtful[doubtful] = &doubt{until: s.halfway}
	s.tellProgramsOf(wrapper.Process.Pid)
	if s.wasTold(doubtful) || !s.wasTold(other) {
		t.Errorf("of the doubtful %d and the plain %d, these were signalled: %v", doubtful, other, s.told)
	}
	for _, pid := range programs {
		_ = unix.Kill(pid, unix.SIGKILL) // it may have ended
	}
	_ = wrapper.Wait() // its code is of no interest
}

// Of the two forks, one has a loader's handlers and the other is a trainer that needs it.
func TestAForkedTrainerIsSignalledLateAndItsLoaderNever(t *testing.T) {
	perl, err := exec.LookPath("perl")
	if err != nil {
		t.Skip(err)
	}
	const script = `$| = 1; $SIG{TERM} = "IGNORE"; pipe $ready, $set;
		if (!($loader = fork)) { $SIG{$_} = sub { print "the loader quit\n"; exit } for qw(TERM BUS SEGV); close $set; sleep 600 }
		close $set; <$ready>;
		if (!fork) { $SIG{TERM} = sub { sleep 1; print "saved\n"; exit }; print "$$\n"; sleep 600 }
		sleep 600`
	r := newRig(t, Spec{Command: []string{perl, "-e", script}, Grace: 16 * time.Second})
	r.pids(1)
	r.stopAndExpectOneSignal("saved\n")
}

// Python's faulthandler catches SIGILL too, and a loader's workers inherit that. The other fork shows when the late signal has gone out.
func TestANamedLoaderIsSparedWhateverFaultsItCatches(t *testing.T) {
	perl, err := exec.LookPath("perl")
	if err != nil {
		t.Skip(err)
	}
	const script = `$| = 1; $SIG{TERM} = "IGNORE"; pipe $ready, $set;
		if (!fork) { $0 = "pt_data_worker"; $SIG{$_} = sub { print "the loader quit\n"; exit } for qw(TERM BUS SEGV ILL); close $set; sleep 600 }
		close $set; <$ready>;
		if (!fork) { $SIG{TERM} = sub { sleep 1; print "saved\n"; exit }; print "$$\n"; sleep 600 }
		sleep 600`
	r := newRig(t, Spec{Command: []string{perl, "-e", script}, Grace: 16 * time.Second})
	r.pids(1)
	r.stopAndExpectOneSignal("saved\n")
}

// stopLongSave stops a trainer that cannot be traced, and whose save takes 8 s of a grace of 10 s. Its launcher runs a trap, and exits.
// stopLongSave returns the log once the trainer has saved or quit.
func stopLongSave(t *testing.T, trap string, adjust ...func(*Config)) string {
	perl, err := exec.LookPath("perl")
	if err != nil {
		t.Skip(err)
	}
	launcher := `exec -a launcher bash -c 'trap "` + trap + `" TERM; "$@" & wait' launcher "$@"`
	const trainer = `$| = 1; $SIG{TERM} = sub { if ($signals++) { print "quit\n"; exit } }; print "$$\n";
		sleep 1 until $signals; sleep 8; print "saved\n"`
	r := newRig(t, Spec{Command: []string{"bash", "-c", launcher, "bash", perl, "-e", trainer}, Grace: 10 * time.Second}, adjust...)
	r.attachDebugger(reachableCopy(t))
	r.task.Stop = true
	r.assign()
	// On a busy machine, SIGKILL may come before either line.
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end) && strings.Count(r.output(), "\n") < 2; {
		time.Sleep(pollEvery)
	}
	return r.output()
}

func TestALongSaveThatCannotBeTracedGetsNoSecondSignal(t *testing.T) {
	if log := stopLongSave(t, `kill \$!; sleep 0.5`, hideDeliveries(t)); strings.Contains(log, "quit\n") {
		t.Errorf("the log is %q", log)
	}
}

// The late signal would come after half an hour.
func TestATrainerThatCannotBeTracedIsSignalledAsItsLauncherExits(t *testing.T) {
	const launcher = `exec -a launcher bash -c 'trap "exit" TERM; $0 train & wait' $0`
	program := reachableCopy(t)
	r := newRig(t, Spec{Command: []string{"bash", "-c", launcher, program}, Grace: time.Hour}, hideDeliveries(t))
	r.attachDebugger(program)
	r.stopAndExpectOneSignal("saved\n")
}

// The launcher stops itself when its program stops, as su does.
func TestALauncherThatStopsWithItsProgramStillPassesTheSignalOn(t *testing.T) {
	perl, err := exec.LookPath("perl")
	if err != nil {
		t.Skip(err)
	}
	const launcher = `use POSIX; $child = fork or exec $ARGV[0], "train"; $SIG{TERM} = sub { kill TERM => $child };
		while (waitpid($child, WUNTRACED) > 0) { kill STOP => $$ if WIFSTOPPED(${^CHILD_ERROR_NATIVE}) }`
	program := reachableCopy(t)
	r := newRig(t, Spec{Command: []string{perl, "-e", launcher, program}, Grace: time.Hour}, hideDeliveries(t))
	r.attachDebugger(program)
	r.stopAndExpectOneSignal("saved\n")
}

// The kernel hangs up on a stopped process group whose last parent in its session exits.
func TestATrainerInAGroupOfItsOwnIsNotHungUpOn(t *testing.T) {
	perl, err := exec.LookPath("perl")
	if err != nil {
		t.Skip(err)
	}
	const launcher = `$child = fork or setpgrp, exec $ARGV[0], "train"; $SIG{TERM} = sub { kill TERM => $child; exit }; sleep 600`
	program := reachableCopy(t)
	r := newRig(t, Spec{Command: []string{perl, "-e", launcher, program}, Grace: 16 * time.Second}, hideDeliveries(t))
	r.attachDebugger(program)
	r.stopAndExpectOneSignal("saved\n")
}

// hiddenVariable has a supervisor be refused the kernel's word on deliveries, as one is that is not root.
const hiddenVariable = "SPLAY_TEST_HIDE_DELIVERIES"

func hideDeliveriesIfAsked() {
	if os.Getenv(hiddenVariable) != "" {
		watchDelivery = func(int) (*delivery, error) { return nil, os.ErrPermission }
	}
}

func hideDeliveries(t *testing.T) func(*Config) {
	self, err := os.Executable()
	must(t, err)
	return func(c *Config) { c.Warden = []string{"/bin/sh", "-c", hiddenVariable + `=1 exec "$0" ward`, self} }
}

func needDeliveries(t *testing.T) {
	if _, err := watchDelivery(os.Getpid()); errors.Is(err, os.ErrPermission) || errors.Is(err, os.ErrNotExist) {
		t.Skip("this needs root, and a kernel with tracepoints:", err)
	}
}

func TestALongSaveUnderASlowLauncherThatCannotBeTracedGetsNoSecondSignal(t *testing.T) {
	needDeliveries(t)
	if log := stopLongSave(t, `sleep 3; kill \$!`); strings.Contains(log, "quit\n") {
		t.Errorf("the log is %q", log)
	}
}

// The late signal would come after half an hour.
func TestATrainerThatCannotBeTracedIsSignalledAsItsSlowLauncherExits(t *testing.T) {
	needDeliveries(t)
	const launcher = `exec -a launcher bash -c 'trap "sleep 3; exit" TERM; $0 train & wait' $0`
	program := reachableCopy(t)
	r := newRig(t, Spec{Command: []string{"bash", "-c", launcher, program}, Grace: time.Hour})
	r.attachDebugger(program)
	r.stopAndExpectOneSignal("saved\n")
}

func TestALongSaveUnderASlowLauncherGetsNoSecondSignalWithoutRootOrTracing(t *testing.T) {
	log := stopLongSave(t, `sleep 3; kill \$!`, hideDeliveries(t))
	openbug.ExpectAtTimes(t, "a slow launcher hides that it passed the signal on", strings.Contains(log, "quit\n"), "the log is %q", log)
}
