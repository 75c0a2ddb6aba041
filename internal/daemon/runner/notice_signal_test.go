package runner

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"splay/test/openbug"

	"golang.org/x/sys/unix"
)

// signalled runs a script whose trainer has traps on SIGINT and SIGUSR1, gives a notice, and reports whether the trainer got it.
func signalled(t *testing.T, signal unix.Signal, script string, shell ...string) bool {
	const trainer = `trap 'touch told' INT USR1; touch ready; until [ -e end ]; do sleep 0.01; done`
	dir := t.TempDir()
	exists := func(name string) bool {
		_, err := os.Stat(filepath.Join(dir, name))
		return err == nil
	}
	must(t, os.WriteFile(filepath.Join(dir, "trainer"), []byte(trainer), 0o600))
	if len(shell) == 1 {
		must(t, os.WriteFile(filepath.Join(dir, "script"), []byte(script), 0o600))
		script = "script"
	}
	program := exec.CommandContext(t.Context(), shell[0], append(shell[1:], script)...)
	program.Dir = dir
	must(t, program.Start())
	for !exists("ready") {
		time.Sleep(pollEvery)
	}
	if !signalHandlers(program.Process.Pid, signal) {
		t.Error("nobody was signalled")
	}
	must(t, os.WriteFile(filepath.Join(dir, "end"), nil, 0o600))
	_ = program.Wait() // its code depends on who was signalled
	return exists("told")
}

func TestATrapKeepsASignalFromTheProgramsThatItMayTellItself(t *testing.T) {
	const traps = `trap : EXIT USR1; `
	for name, c := range map[string]struct {
		signal unix.Signal
		script string
		shell  []string
		told   bool
	}{
		"in the background":                          {unix.SIGUSR1, traps + `bash trainer & until wait; do :; done`, []string{"bash"}, false},
		"in the background, with SIGINT not ignored": {unix.SIGUSR1, traps + `env --default-signal bash trainer & until wait; do :; done`, []string{"bash"}, false},
		"in the background, beside a polling loop":   {unix.SIGUSR1, traps + `env --default-signal bash trainer & while kill -0 $!; do sleep 0.01; done`, []string{"bash"}, false},
		"in a pipe, after a helper":                  {unix.SIGUSR1, traps + `until [ -e end ]; do sleep 0.01; done & bash trainer | cat; wait`, []string{"bash"}, true},
		"in the foreground, ignoring SIGINT":         {unix.SIGUSR1, traps + `trap '' INT; bash trainer; :`, []string{"bash"}, true},
		"SIGINT, bash with a trap on EXIT too":       {unix.SIGINT, `trap : EXIT INT; bash trainer; :`, []string{"bash"}, true},
		"in the foreground":                          {unix.SIGUSR1, traps + `bash trainer; :`, []string{"bash"}, true},
		"SIGINT, bash with a trap":                   {unix.SIGINT, `trap : INT; bash trainer; :`, []string{"bash"}, false},
		"SIGINT, bash with none":                     {unix.SIGINT, `bash trainer; :`, []string{"bash"}, true},
		"SIGINT, sh with a trap":                     {unix.SIGINT, `trap : INT; bash trainer; :`, []string{"sh"}, false},
		"SIGINT, sh -c with a trap":                  {unix.SIGINT, `trap : INT; bash trainer; :`, []string{"sh", "-c"}, false},
		"SIGINT, sh -c with no trap":                 {unix.SIGINT, `bash trainer; :`, []string{"sh", "-c"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			if told := signalled(t, c.signal, c.script, c.shell...); told != c.told {
				t.Errorf("the trainer was signalled: %v", told)
			}
		})
	}
}

func TestAnInterruptGetsPastAFileThatDashRuns(t *testing.T) {
	if _, err := exec.LookPath("dash"); err != nil {
		t.Skip("there is no dash")
	}
	for script, want := range map[string]bool{
		`bash trainer; :`: true,
		`trap : EXIT; cd . && bash trainer 2>&1; :`:                  true,
		`(bash trainer; :); :`:                                       true,
		`trap : INT; bash trainer; :`:                                false,
		`trap : 1 2 15; bash trainer; :`:                             false,
		`printf '%s : %s' tra\p I\NT >lib; . ./lib; bash trainer; :`: false,
	} {
		if told := signalled(t, unix.SIGINT, script, "dash"); told != want {
			t.Errorf("under %q, the trainer was signalled: %v", script, told)
		}
	}
}

func TestOnlyAShellsOwnOptionsSayWhereItsScriptIs(t *testing.T) {
	for launch, want := range map[string]bool{
		`echo 'trap : INT; bash trainer; :' >run; exec sh run -c settings`:    false,
		`echo 'trap : INT; bash trainer; :' >run; exec sh -s run <run`:        false,
		`echo 'trap : INT; bash trainer; :' >run; exec sh run 10</etc/passwd`: false,
		`echo 'bash trainer; :' >run; exec sh -o errexit run -c trap`:         true,
		`echo 'bash trainer; :' >run; ln -s run link; exec sh link`:           true,
		`exec sh -ec 'bash trainer; :'`:                                       true,
	} {
		if told := signalled(t, unix.SIGINT, launch, "bash", "-c"); told != want {
			t.Errorf("under %q, the trainer was signalled: %v", launch, told)
		}
	}
}

func TestOnlyAScriptsCommandsCanSetATrap(t *testing.T) {
	for script, want := range map[string]bool{
		`echo bootstrap; train --mode eval --out .`:            false,
		`trap "rm -f $tmp" EXIT; train --epochs 2`:             false,
		"trap - INT; ls &>/dev/null # caf\xe9":                 false,
		`trap 'exit 2' 0 TERM`:                                 false,
		"# source the data, and don't trap INT\n$PYTHON train": false,
		"cat <<END\nit's\nEND\ntrap : INT # it's":              true,
		"trap '\nsave\n' TERM \\\n sigint":                     true,
		`setup() { command trap -- : "2"; }`:                   true,
		`for s in INT; do trap : $s; done`:                     true,
		`\trap : I"NT"`:                                        true,
		`A=1 . ./lib`:                                          true,
		`eval "$(setup)"`:                                      true,
		`if then (`:                                            true,
	} {
		if may := mayTrapInterrupt([]byte(script)); may != want {
			t.Errorf("%q may trap SIGINT: %v", script, may)
		}
	}
}

// The trainer stands in for a step in Python, whose default handler the kernel shows as it does any other.
func TestAnInterruptSparesAStepBeneathTrapsOnItAndOnExit(t *testing.T) {
	if signalled(t, unix.SIGINT, `trap : EXIT; trap 'touch noticed' INT; bash trainer; :`, "bash") {
		t.Error("the step was signalled")
	}
}

func TestAnInterruptGetsPastATrapThatOnlyExits(t *testing.T) {
	told := signalled(t, unix.SIGINT, `trap : EXIT; trap 'exit 130' INT; bash trainer; :`, "bash")
	openbug.Expect(t, "a trainer that saves on SIGINT cannot be told from a step that dies of it", !told, "the trainer was not signalled")
}

func TestAnInterruptGetsPastAFileOfDashThatReadsAnother(t *testing.T) {
	if _, err := exec.LookPath("dash"); err != nil {
		t.Skip("there is no dash")
	}
	told := signalled(t, unix.SIGINT, `. /dev/null; bash trainer; :`, "dash")
	openbug.Expect(t, "dash's traps cannot be read", !told, "the trainer was not signalled")
}
